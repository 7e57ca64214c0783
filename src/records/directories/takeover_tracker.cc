#include "records/directories/takeover_tracker.h"

#include <algorithm>
#include <ranges>

namespace godwit::names {

std::vector<NodeId> TakeoverTracker::HandleView(const cluster_log::View& view) {
  std::vector<NodeId> dead_nodes;
  for (const auto* members : {&view_.members, &view_.evicted}) {
    for (const Member member : *members) {
      if (view.HasMember(member) || std::ranges::count(view.evicted, member) != 0) continue;
      dead_nodes.push_back(member.id);
      StopAwaiting(member.id, epoch_);
    }
  }
  has_just_lost_peers_ = !std::ranges::includes(view.members, view_.members) &&
                         std::ranges::none_of(buckets_.GetMasters(), [this](NodeId node) {
                           return node != self_ && buckets_.IsActive(node);
                         });
  if (has_just_lost_peers_) ++peer_loss_count_;
  view_ = view;
  return dead_nodes;
}

std::vector<NodeId> TakeoverTracker::HandleBucketChange() {
  records::Epoch previous_epoch = std::exchange(epoch_, buckets_.GetEpoch());
  if (std::exchange(has_just_lost_peers_, false)) previous_epoch = {};
  if (buckets_.GetLastMoveEpoch() <= previous_epoch) return {};
  std::vector<NodeId> nodes = buckets_.GetParticipants();
  takeovers_.push_back({previous_epoch, epoch_, {nodes.begin(), nodes.end()}});
  return nodes;
}

void TakeoverTracker::HandleMarker(NodeId sender, records::Epoch epoch) {
  StopAwaiting(sender, epoch);
}

std::size_t TakeoverTracker::CountOutdatedNodes(const records::RecordKey& key) const {
  const Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr) return 0;
  return static_cast<std::size_t>(std::ranges::count_if(
      takeover->missing_nodes, [this](NodeId node) { return CanAnswerClients(node); }));
}

bool TakeoverTracker::CanAnswerClients(NodeId node) const {
  return IsMember(node) || (view_.CanEvictedNodeAnswer() &&
                            std::ranges::count(view_.evicted, node, &Member::id) != 0);
}

const TakeoverTracker::Takeover* TakeoverTracker::FindTakeover(
    const records::RecordKey& key) const {
  for (const Takeover& takeover : takeovers_ | std::views::reverse) {
    const records::Epoch moved = buckets_.GetMoveEpoch(key);
    if (takeover.previous_epoch < moved && moved <= takeover.epoch) return &takeover;
  }
  return nullptr;
}

void TakeoverTracker::StopAwaiting(NodeId node, records::Epoch epoch) {
  for (Takeover& takeover : takeovers_) {
    if (takeover.epoch <= epoch) takeover.missing_nodes.erase(node);
  }
  std::erase_if(takeovers_,
                [](const Takeover& takeover) { return takeover.missing_nodes.empty(); });
}

}  // namespace godwit::names
