#pragma once

#include <span>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

struct Fault {
  enum class Severity : std::uint8_t {
    kTolerated,   // By itself it must cost no node its membership.
    kDisruptive,  // Its targets may be evicted.
    kFailure,     // Its targets are dead or silent throughout, so the 15 s promise applies.
  };

  Severity severity{};
  bool can_block_recovery = false;  // It affects the storage, the network or the fence agent.
  std::vector<NodeId> target_nodes;
  Duration start_time{};
  Duration end_time{};
};

// Returns true if a fault, or the cluster's reaction to it, overlaps the interval.
bool CanFaultDelayMessage(std::span<const Fault> faults, Duration start_time, Duration end_time);

// Reports each member that was evicted or killed without a fault that explains it.
void CheckEvictionCauses(Cluster& cluster, std::span<const Fault> faults);

// Reports a node that still enforces the locks of a member that failed over 15 s ago. The promise
// covers one further failure in that time, and requires that nothing blocked the recovery.
void CheckReleaseDeadlines(Cluster& cluster, std::span<const Fault> faults);

}  // namespace godwit::simulation
