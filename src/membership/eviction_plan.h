#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "base/time.h"

namespace godwit::membership {

// What one node knows about one member of its view.
struct MemberHealth {
  NodeId id{};
  bool is_dead = false;      // Proven dead.
  bool has_failed = false;   // To be evicted whoever can reach it.
  bool is_renewing = false;  // Its heartbeats or its counter show that it reaches the storage.
  bool has_report = false;   // It is heard, so the lists below are current.
  bool is_degraded = false;  // By its report.
  std::vector<NodeId> late_ids;
  std::vector<NodeId> lossy_ids;      // Those of `late_ids` that one pause does not explain.
  std::vector<NodeId> silent_ids;     // A subset of `late_ids`.
  std::vector<NodeId> evictable_ids;  // A subset of `silent_ids`.
};

struct EvictionPlan {
  std::vector<NodeId> evicted_ids;  // Sorted.
  Duration delay{};                 // The wait before `self` proposes it.
  // The wait before `self` may fence those nodes without the log's arbitration, if that is its
  // task.
  std::optional<Duration> fence_delay;
  // The master stays a member, and `delay` includes its time to propose this eviction itself.
  bool is_master_task = false;
};

// Chooses a large side that contains `self` and whose members all reach each other, and evicts the
// other members that have failed or are evictable. The plan is empty if there are none, or if
// the master stays and may disagree. `members` is sorted by ID, and `self` has a report.
// `is_link_up` tests the link of `self`, and is called only for a side without a majority.
EvictionPlan PlanEvictions(const std::vector<MemberHealth>& members, NodeId self, NodeId master,
                           absl::FunctionRef<bool()> is_link_up);

// Returns the member that has lossy links to most others, if exactly one has.
std::optional<NodeId> FindLossyMember(const std::vector<MemberHealth>& members);

}  // namespace godwit::membership
