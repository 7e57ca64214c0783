#include "records/protocol/bucket_map.h"

#include <algorithm>
#include <ranges>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace godwit::records {
namespace {

// A version's sequence number has the number of counter changes above this bit, and the record's
// own number below. So a new master's versions exceed those of a silent one, which it cannot know.
constexpr int kCounterSumShift = 42;
// Suspicions end here, which leaves room for the joins and evictions of any cluster's lifetime.
constexpr std::uint64_t kMaxSuspicionCounterSum = std::uint64_t{1} << (63 - kCounterSumShift);

// With two, each could hold the other absent and know its bounds.
constexpr std::size_t kMinSuspectingMasterCount = 3;
// A third of the smallest cluster can be degraded, and this part of a large one.
constexpr std::size_t kMembersPerDegradedNode = 6;

using Rank = std::pair<std::uint64_t, NodeId>;

Rank GetRank(std::uint64_t bucket_index, NodeId node) {
  const std::uint64_t pair = bucket_index * kMaxNodeCount + ToInteger(node);
  return {XXH3_64bits(&pair, sizeof pair), node};
}

NodeId SelectMaster(std::uint64_t bucket_index, std::span<const NodeId> nodes) {
  Rank highest;
  for (const NodeId node : nodes) highest = std::max(highest, GetRank(bucket_index, node));
  return highest.second;
}

bool IsRebuildRequest(const cluster_log::View& previous_view, const cluster_log::View& view) {
  cluster_log::View repeated = previous_view;
  repeated.generation = view.generation;
  return view.AreEvictedNodesFenced() && view == repeated;
}

}  // namespace

BucketMap::Change BucketMap::ApplyView(const cluster_log::View& view, bool has_outdated_backups) {
  Change change{.is_rebuild = IsRebuildRequest(view_, view),
                .awaits_backups = has_outdated_backups};
  Presence presence = presence_;
  for (const auto& [node, participant] : participants_) {
    const Member member{node, participant.incarnation};
    if (change.is_rebuild)
      presence.RaiseCounter(node, presence.GetCounter(node) + Presence::kCycleLength);
    if (view.HasMember(member) || std::ranges::count(view.evicted, member) != 0) continue;
    change.dead_nodes.push_back(node);
    // An inactive node starts no guard from its own backups.
    change.awaits_backups |=
        CanValidateGuards() && (LacksBackupsOf(participant) || !IsActive(self_));
    presence.SetAbsent(node);
  }
  if (change.awaits_backups)
    presence.RaiseCounter(self_, presence.GetCounter(self_) + Presence::kCycleLength);
  for (const NodeId node : change.dead_nodes) participants_.erase(node);

  const Generation first_generation = IsInitialized() ? view.generation : Generation{};
  for (const auto* members : {&view.members, &view.evicted}) {
    for (const auto& [node, incarnation] : *members) {
      if (participants_.try_emplace(node, Participant{incarnation, first_generation}).second) {
        presence.SetPresent(node);
      }
    }
  }
  view_ = view;
  change.nodes = ApplyPresence(std::move(presence));
  return change;
}

std::optional<BucketMap::Change> BucketMap::ApplyAnnouncement(NodeId sender, Epoch epoch,
                                                              const Presence& presence) {
  Participant& peer = participants_.at(sender);
  peer.change_epochs.resize(presence.GetCounters().size());
  for (const NodeId node : presence.ListAdvancedNodes(peer.presence)) {
    peer.change_epochs[ToInteger(node)] = epoch;
  }
  peer.presence = presence;

  if (presence_.Includes(presence)) return std::nullopt;
  Presence merged = presence_;
  for (const NodeId node : presence.ListAdvancedNodes(presence_)) {
    merged.RaiseCounter(node, presence.GetCounter(node));
  }
  return Change{ApplyPresence(std::move(merged))};
}

// A degraded node has no bucket to lose, and each of its returns would stop some for its marker.
std::optional<BucketMap::Change> BucketMap::ApplySuspicion(Member suspect) {
  if (!view_.HasMember(suspect) || !IsPresent(suspect.id) || presence_.IsDegraded(suspect.id) ||
      suspect.id == self_ || masters_.size() < kMinSuspectingMasterCount ||
      counter_sum_ >= kMaxSuspicionCounterSum) {
    return std::nullopt;
  }
  Presence presence = presence_;
  presence.SetAbsent(suspect.id);
  return Change{ApplyPresence(std::move(presence))};
}

std::optional<BucketMap::Change> BucketMap::ApplyDegradation(bool is_degraded) {
  if (std::exchange(is_degraded_, is_degraded) == is_degraded || !IsInitialized())
    return std::nullopt;
  return Change{ApplyPresence(presence_)};
}

bool BucketMap::CanDegradeNode() const {
  const auto is_degraded = [this](NodeId node) { return presence_.IsDegraded(node); };
  return static_cast<std::size_t>(std::ranges::count_if(masters_, is_degraded)) <
             std::max<std::size_t>(view_.members.size() / kMembersPerDegradedNode, 1) &&
         counter_sum_ < kMaxSuspicionCounterSum;
}

const Presence& BucketMap::GetAnnouncedPresence(NodeId node) const {
  return node == self_ ? presence_ : participants_.at(node).presence;
}

Version BucketMap::MakeVersion(SequenceNumber sequence_number) const {
  return {view_.generation,
          SequenceNumber{(change_count_ << kCounterSumShift) + ToInteger(sequence_number)}};
}

Version BucketMap::GetMaxVersion() const {
  return MakeVersion(SequenceNumber{(std::uint64_t{1} << kCounterSumShift) - 1});
}

bool BucketMap::IsCurrent(const RecordKey& key, NodeId sender, Epoch epoch) const {
  if (sender == self_) return IsCurrent(key, epoch);
  if (!IsPresent(sender) && !IsMember(sender)) return false;
  return epoch == GetEpoch() || !IsMovedBy(GetBucketIndex(key), ListChangedNodes(sender, epoch));
}

bool BucketMap::MayActAsMaster(const RecordKey& key, NodeId node) const {
  const NodeId master = GetMaster(key);
  return IsMovedBy(GetBucketIndex(key), {&node, 1}) ||
         GetAnnouncedPresence(node).GetCounter(master) != presence_.GetCounter(master);
}

bool BucketMap::HasSamePresence(NodeId sender, Epoch epoch) const {
  return epoch == GetEpoch() || ListChangedNodes(sender, epoch).empty();
}

std::vector<NodeId> BucketMap::GetParticipants() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, participant] : participants_) nodes.push_back(node);
  return nodes;
}

bool BucketMap::IsFromParticipant(NodeId node, Generation generation) const {
  const auto entry = participants_.find(node);
  return entry != participants_.end() && generation >= entry->second.first_generation;
}

std::optional<NodeId> BucketMap::FindWitness(NodeId node) const {
  std::vector<NodeId> others(masters_.size());
  std::ranges::rotate_copy(masters_, std::ranges::upper_bound(masters_, node), others.begin());
  std::erase(others, node);
  if (others.empty()) return std::nullopt;
  return std::ranges::min(others, {}, [this](NodeId peer) {
    return std::pair(!IsActive(peer), presence_.IsDegraded(peer));
  });
}

std::vector<NodeId> BucketMap::ListSuccessors(const RecordKey& key, NodeId excluded_node,
                                              std::size_t max_count) const {
  const std::size_t index = GetBucketIndex(key);
  std::vector<NodeId> nodes = masters_;
  std::erase(nodes, excluded_node);
  const auto end = nodes.begin() + std::ssize(nodes | std::views::take(max_count));
  std::ranges::partial_sort(nodes, end, std::greater(), [&](NodeId node) {
    return std::pair(!presence_.IsDegraded(node), GetRank(index, node));
  });
  nodes.erase(end, nodes.end());
  return nodes;
}

std::vector<NodeId> BucketMap::ListChangedNodes(NodeId sender, Epoch epoch) const {
  const Participant& peer = participants_.at(sender);
  std::vector<NodeId> nodes = presence_.ListAdvancedNodes(peer.presence);
  for (std::size_t index = 0; index < peer.change_epochs.size(); ++index) {
    if (peer.change_epochs[index] > epoch) nodes.push_back(static_cast<NodeId>(index));
  }
  return nodes;
}

bool BucketMap::LacksBackupsOf(const Participant& peer) const {
  // A peer that has joined later has no handle before its first announcement.
  if (peer.presence.GetCounters().empty()) return peer.first_generation == Generation{};
  return !is_degraded_ && (!peer.presence.IsPresent(self_) || peer.presence.IsDegraded(self_));
}

bool BucketMap::IsMovedBy(std::size_t index, std::span<const NodeId> changed_nodes) const {
  const NodeId master = buckets_[index].master;
  // Any node that stops being degraded takes a degraded master's buckets.
  const Rank master_rank = presence_.IsDegraded(master) ? Rank() : GetRank(index, master);
  return std::ranges::any_of(changed_nodes,
                             [&](NodeId node) { return GetRank(index, node) >= master_rank; });
}

std::vector<NodeId> BucketMap::ApplyPresence(Presence presence) {
  presence.SetPresent(self_, is_degraded_);
  masters_.clear();
  for (std::size_t index = 0; index < presence.GetCounters().size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (!IsMember(node)) presence.SetAbsent(node);
    if (presence.IsPresent(node)) masters_.push_back(node);
  }
  std::vector<NodeId> changed_nodes = presence.ListAdvancedNodes(presence_);
  if (changed_nodes.empty()) return {};
  presence_ = std::move(presence);
  counter_sum_ = presence_.GetSum();
  change_count_ = counter_sum_ - std::ranges::count_if(presence_.GetCounters(), std::identity());
  last_move_epoch_ = GetEpoch();

  std::vector<NodeId> candidates = masters_;
  std::erase_if(candidates, [this](NodeId node) { return presence_.IsDegraded(node); });
  if (candidates.empty()) candidates = masters_;
  const bool is_first_map = !IsInitialized();
  buckets_.resize(kBucketCount);
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    if (!is_first_map && !IsMovedBy(index, changed_nodes)) continue;
    buckets_[index] = {GetEpoch(), SelectMaster(index, candidates), buckets_[index].master};
  }
  return changed_nodes;
}

}  // namespace godwit::records
