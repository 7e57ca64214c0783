#include "records/protocol/bucket_map.h"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace godwit::records {
namespace {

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

}  // namespace

bool IsRebuildRequest(const cluster_log::View& previous_view, const cluster_log::View& view) {
  cluster_log::View repeated = previous_view;
  repeated.generation = view.generation;
  return view.AreEvictedNodesFenced() && view == repeated;
}

std::vector<NodeId> BucketMap::ApplyView(const cluster_log::View& view) {
  if (!IsInitialized() && !view.AreEvictedNodesFenced()) return {};
  const bool rebuilds_all = !IsInitialized() || IsRebuildRequest(view_, view);
  std::vector<NodeId> dead_nodes = UpdateParticipants(view);
  view_ = view;

  const std::vector<NodeId> previous_masters = std::exchange(masters_, {});
  for (const auto& [node, participant] : participants_) {
    if (view.HasMember({node, participant.incarnation})) masters_.push_back(node);
  }
  if (!rebuilds_all && masters_ == previous_masters && dead_nodes.empty()) return {};

  buckets_.resize(kBucketCount);
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    Bucket& bucket = buckets_[index];
    const NodeId master = SelectMaster(index, masters_);
    if (rebuilds_all || master != bucket.master || std::ranges::binary_search(dead_nodes, master)) {
      bucket = {view.generation, master, bucket.master};
      last_move_generation_ = view.generation;
    }
  }
  return dead_nodes;
}

std::vector<NodeId> BucketMap::GetParticipants() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, participant] : participants_) nodes.push_back(node);
  return nodes;
}

bool BucketMap::IsFromParticipant(NodeId sender, Generation generation) const {
  const auto entry = participants_.find(sender);
  return entry != participants_.end() && generation >= entry->second.first_generation;
}

std::optional<NodeId> BucketMap::FindWitness(NodeId node) const {
  if (masters_.size() < 2) return std::nullopt;
  const auto next = std::ranges::upper_bound(masters_, node);
  return next != masters_.end() ? *next : masters_.front();
}

std::vector<NodeId> BucketMap::ListSuccessors(const RecordKey& key, NodeId excluded_node,
                                              std::size_t max_count) const {
  const std::size_t index = hash_value(key) % kBucketCount;
  std::vector<NodeId> nodes = masters_;
  std::erase(nodes, excluded_node);
  const auto end = nodes.begin() + std::min<std::ptrdiff_t>(std::ssize(nodes), max_count);
  std::ranges::partial_sort(nodes, end, std::greater(),
                            [index](NodeId node) { return GetRank(index, node); });
  nodes.erase(end, nodes.end());
  return nodes;
}

std::vector<NodeId> BucketMap::UpdateParticipants(const cluster_log::View& view) {
  std::vector<NodeId> dead_nodes;
  for (const auto& [node, participant] : participants_) {
    const Member member{node, participant.incarnation};
    if (!view.HasMember(member) && std::ranges::count(view.evicted, member) == 0) {
      dead_nodes.push_back(node);
    }
  }
  for (const NodeId node : dead_nodes) participants_.erase(node);
  if (view.AreEvictedNodesFenced()) {
    const Generation first_generation = IsInitialized() ? view.generation : Generation{};
    for (const auto& [node, incarnation] : view.members) {
      participants_.try_emplace(node, Participant{incarnation, first_generation});
    }
  }
  return dead_nodes;
}

}  // namespace godwit::records
