#pragma once

#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>

#include "cluster_log/view.h"
#include "records/record_key.h"

namespace godwit::records {

// Returns true for a view that repeats a settled one. It rebuilds every bucket, so that a handover
// can move claims between nodes.
bool IsRebuildRequest(const cluster_log::View& previous_view, const cluster_log::View& view);

// Assigns each key a location master: keys hash to buckets, and rendezvous hashing gives each
// bucket to a member, so a membership change moves only the buckets that it must.
//
// An evicted node loses its buckets at once. A joiner *participates* from its first settled view
// on. Such a view alone determines the map, so all participants agree on it without a message.
class BucketMap {
 public:
  // Returns the participants that `view` declares dead.
  std::vector<NodeId> ApplyView(const cluster_log::View& view);

  // The other methods require this.
  bool IsInitialized() const { return !buckets_.empty(); }

  Generation GetGeneration() const { return view_.generation; }
  NodeId GetMaster(const RecordKey& key) const { return GetBucket(key).master; }
  // Returns the generation in which the key's bucket last moved, or was rebuilt where it is.
  Generation GetMoveGeneration(const RecordKey& key) const { return GetBucket(key).generation; }
  // Returns the latest of those, of any bucket.
  Generation GetLastMoveGeneration() const { return last_move_generation_; }
  bool HasJustMoved(const RecordKey& key) const {
    return GetMoveGeneration(key) == GetGeneration();
  }
  // Requires: HasJustMoved.
  NodeId GetPreviousMaster(const RecordKey& key) const { return GetBucket(key).previous_master; }

  // Returns false if a message of `generation` was sent before the key's bucket moved.
  bool IsCurrent(const RecordKey& key, Generation generation) const {
    return generation >= last_move_generation_ || generation >= GetMoveGeneration(key);
  }

  // Participants are members, or evicted and not yet declared dead.
  std::vector<NodeId> GetParticipants() const;
  bool IsParticipant(NodeId node) const { return participants_.contains(node); }
  // Returns false if a message of `generation` is from no participant, or from its predecessor.
  bool IsFromParticipant(NodeId sender, Generation generation) const;
  // Returns the participants that are members, in ascending order.
  std::span<const NodeId> GetMasters() const { return masters_; }
  // Returns the master that follows `node`, cyclically, unless there is no other.
  std::optional<NodeId> FindWitness(NodeId node) const;
  // Returns the key's master, and then those that would take its bucket over, in that order.
  std::vector<NodeId> ListSuccessors(const RecordKey& key, NodeId excluded_node,
                                     std::size_t max_count) const;

 private:
  static constexpr std::size_t kBucketCount = 8192;

  struct Bucket {
    Generation generation{};
    NodeId master{};
    NodeId previous_master{};
  };

  struct Participant {
    Incarnation incarnation{};
    Generation first_generation{};  // Zero if it participated before this node.
  };

  const Bucket& GetBucket(const RecordKey& key) const {
    return buckets_[hash_value(key) % kBucketCount];
  }
  std::vector<NodeId> UpdateParticipants(const cluster_log::View& view);

  cluster_log::View view_;
  absl::btree_map<NodeId, Participant> participants_;
  std::vector<NodeId> masters_;
  std::vector<Bucket> buckets_;
  Generation last_move_generation_{};
};

}  // namespace godwit::records
