#include "membership/upgrade_plan.h"

#include <algorithm>

#include <fmt/format.h>

namespace godwit::membership {

Result<cluster_log::ClusterVersion, std::string> PlanFinalization(const ClusterStatus& status,
                                                                  bool is_forced) {
  const cluster_log::ClusterVersion version =
      std::ranges::max(status.nodes, {}, &NodeStatus::max_version).max_version;
  if (version <= status.view.cluster_version) return status.view.cluster_version;
  for (const NodeStatus& node : status.nodes) {
    const std::string_view state = GetNodeStateName(node.state);
    if (node.state == NodeState::kFencing || node.state == NodeState::kUnreachable ||
        (status.view.HasNode(node.id) && node.state == NodeState::kJoining)) {
      return Fail(fmt::format("node {} is in the state {:?}; expected it to answer or to be down",
                              node.id, state));
    }
    if (!status.view.HasNode(node.id)) {
      if (is_forced) continue;
      return Fail(
          fmt::format("node {} is in the state {:?}, so its release is unknown; with "
                      "--force, it can return only after its upgrade",
                      node.id, state));
    }
    if (node.max_version < version) {
      return Fail(
          fmt::format("node {} has max_cluster_version={}; expected {}, so upgrade it first",
                      node.id, ToInteger(node.max_version), ToInteger(version)));
    }
  }
  return version;
}

}  // namespace godwit::membership
