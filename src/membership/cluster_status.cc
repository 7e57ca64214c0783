#include "membership/cluster_status.h"

namespace godwit::membership {

std::string_view GetNodeStateName(NodeState state) {
  switch (state) {
    case NodeState::kActive:
      return "active";
    case NodeState::kSuspended:
      return "suspended";
    case NodeState::kUnreachable:
      return "unreachable";
    case NodeState::kFencing:
      return "fencing";
    case NodeState::kJoining:
      return "joining";
    case NodeState::kDown:
      return "down";
    case NodeState::kDraining:
      return "draining";
    case NodeState::kDrained:
      return "drained";
    case NodeState::kUnhealthy:
      return "unhealthy";
    case NodeState::kBanned:
      return "banned";
  }
  return "unknown";
}

}  // namespace godwit::membership
