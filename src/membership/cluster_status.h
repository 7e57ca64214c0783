#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cluster_log/view.h"

namespace godwit::membership {

enum class NodeState : std::uint8_t {
  kActive,       // A member with a lease.
  kSuspended,    // A member without a lease.
  kUnreachable,  // A member whose heartbeats are missing.
  kFencing,      // Evicted and not yet declared dead.
  kJoining,      // Running and not yet admitted.
  kDown,
  kDraining,  // A member that is handing its sessions and addresses over.
  kDrained,
  kUnhealthy,  // A member that drains itself because a check fails, or it is degraded.
  kBanned,
};

// Returns "active", "suspended" and so on.
std::string_view GetNodeStateName(NodeState state);

// What a node reports on its planned moves.
struct MoveProgress {
  Generation idle_generation{};  // In which it has no session or address to move; zero if none.
  bool is_vacant = false;        // It has no session and no address.
  std::uint64_t disconnection_count = 0;  // The sessions that its drains have ended.
};

struct NodeStatus {
  NodeId id{};
  NodeState state = NodeState::kDown;
  std::uint32_t process_id = 0;           // Zero if unknown.
  std::string fencing_error;              // The fence agent's latest failure, in state kFencing.
  bool has_pending_moves = false;         // Of sessions or addresses.
  std::uint64_t disconnection_count = 0;  // See MoveProgress.
  std::string degradation_cause;
  cluster_log::ClusterVersion max_version{};  // That its program implements; zero if unknown.
};

// The cluster as one node sees it.
struct ClusterStatus {
  cluster_log::View view;
  // Those of Options::node_ids that are not removed, in that order, and all evicted ones.
  std::vector<NodeStatus> nodes;
};

}  // namespace godwit::membership
