#include "membership/status_report.h"

#include <map>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

NodeState GetMemberState(const proto::Heartbeat& heartbeat) {
  return heartbeat.has_lease() ? NodeState::kActive : NodeState::kSuspended;
}

NodeState GetPeerState(const FailureDetector& detector, const FailureDetector::Peer& peer,
                       bool is_suspected) {
  if (is_suspected || detector.GetSilence(peer) >= kSilenceTimeout) return NodeState::kUnreachable;
  return peer.was_heard ? GetMemberState(peer.message.heartbeat()) : NodeState::kJoining;
}

// `generation` is that in which the node sent `heartbeat`.
void AddMoveState(const cluster_log::View& view, Generation generation,
                  const proto::Heartbeat& heartbeat, NodeStatus& node) {
  node.max_version = cluster_log::ClusterVersion{heartbeat.max_cluster_version()};
  node.has_pending_moves = generation != view.generation || heartbeat.has_pending_moves();
  node.disconnection_count = heartbeat.disconnection_count();
  node.degradation_cause = heartbeat.degradation_cause();
  if (node.state != NodeState::kActive || !view.modes.contains(node.id)) return;
  if (view.GetMode(node.id) == cluster_log::NodeMode::kUnhealthy) {
    node.state = NodeState::kUnhealthy;
  } else {
    const bool is_drained = heartbeat.is_vacant() && !node.has_pending_moves;
    node.state = is_drained ? NodeState::kDrained : NodeState::kDraining;
  }
}

}  // namespace

ClusterStatus BuildClusterStatus(const LocalNode& local, const Options& options,
                                 const FailureDetector& detector,
                                 const std::vector<Member>& suspects, const Admission& admission,
                                 const proto::Heartbeat& own_heartbeat) {
  const cluster_log::View& view = local.GetView();
  std::map<NodeId, NodeStatus> nodes;
  const proto::Heartbeat* master_heartbeat = &own_heartbeat;
  for (const auto& [member, peer] : detector.GetPeers()) {
    nodes[member.id] = {member.id,
                        GetPeerState(detector, peer, std::ranges::binary_search(suspects, member)),
                        peer.message.process_id()};
    AddMoveState(view, Generation{peer.message.generation()}, peer.message.heartbeat(),
                 nodes[member.id]);
    if (member.id == view.recovery_master) master_heartbeat = &peer.message.heartbeat();
  }
  nodes[local.self.id] = {local.self.id,
                          local.IsMember() ? GetMemberState(own_heartbeat) : NodeState::kJoining,
                          local.identity.process_id};
  AddMoveState(view, view.generation, own_heartbeat, nodes[local.self.id]);
  for (const Member member : view.evicted) {
    NodeStatus& node = nodes[member.id] = {member.id, NodeState::kFencing};
    for (const proto::FencingError& error : master_heartbeat->fencing_errors()) {
      if (error.node_id() == ToInteger(member.id)) node.fencing_error = error.message();
    }
  }

  // An evicted node keeps its locks also after it was deleted from the configuration.
  std::vector<NodeId> ids = options.node_ids;
  for (const Member member : view.evicted) {
    if (std::ranges::count(ids, member.id) == 0)
      ids.insert(std::ranges::find_if(ids, [&](NodeId id) { return id > member.id; }), member.id);
  }
  ClusterStatus status{.view = view};
  for (const NodeId id : ids) {
    if (nodes.contains(id)) {
      status.nodes.push_back(nodes.at(id));
    } else if (view.GetMode(id) == cluster_log::NodeMode::kRemoved) {
      continue;
    } else if (view.IsExcluded(id)) {
      status.nodes.push_back({id, NodeState::kBanned, admission.FindProcessId(id).value_or(0)});
    } else if (const auto process_id = admission.FindProcessId(id)) {
      status.nodes.push_back({id, NodeState::kJoining, *process_id});
    } else {
      status.nodes.push_back({id, NodeState::kDown});
    }
  }
  return status;
}

}  // namespace godwit::membership
