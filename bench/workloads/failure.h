#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/function.h"
#include "bench/checker/checker.h"
#include "bench/driver/workload.h"
#include "bench/workloads/options.h"

namespace godwit::bench {

// The roles and nodes of the clients of a run in which one node fails.
struct FailureLayout {
  // In the order of their client indexes.
  enum class Role : std::uint8_t {
    kOffice,        // Runs office-peak.
    kLockHolder,    // On the failed node. Holds the lock that the waiters request.
    kWaiter,        // On a survivor. They arrive one after another throughout the run.
    kRecordHolder,  // Holds records deny-all, and afterwards tries to open the next holder's.
  };

  FailureLayout(const WorkloadOptions& options, std::uint32_t nodes, std::uint32_t failed_node);

  Role GetRole(std::uint32_t client) const;
  std::uint32_t GetNodeIndex(std::uint32_t client) const;
  bool IsOnFailedNode(std::uint32_t client) const {
    return GetNodeIndex(client) == failed_node_index;
  }

  std::uint32_t node_count;
  std::uint32_t failed_node_index;  // Among the nodes that the clients use.
  std::uint32_t lock_holder;
  std::uint32_t waiter_count;
  std::uint32_t first_record_holder;
  std::uint32_t record_holder_count;  // A multiple of node_count.
};

struct FailureActions {
  Callback inject_fault;  // Optional. Runs once, in a worker.
  Function<boost::json::array() const> query_recoveries;
};

// Requires: layout.node_count >= 2.
std::unique_ptr<Workload> MakeFailureWorkload(const WorkloadOptions& options, FailureLayout layout,
                                              FailureActions actions);

// Adds the times that the clients saw from `fault_time` on. Without it, no node failed.
void AddFailureResults(const Measurement& measurement, const FailureLayout& layout,
                       std::optional<Timestamp> fault_time, boost::json::object& report);

}  // namespace godwit::bench
