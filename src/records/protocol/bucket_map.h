#pragma once

#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>

#include "cluster_log/view.h"
#include "records/protocol/presence.h"
#include "records/record_key.h"

namespace godwit::records {

// The view's generation plus the sum of the presence counters. It increases with each change of one
// node's BucketMap. A peer's map is never ahead of the one that handles its message, so the two are
// equal if their epochs are.
enum class Epoch : std::uint64_t {};

// Assigns each key a location master: keys hash to buckets, and rendezvous hashing gives each
// bucket to a present member, so a change moves only the buckets that it must.
//
// A member becomes absent when any node suspects it, and for good when it is evicted. It makes
// itself present again as soon as it learns of that. Each node *announces* every change of its
// Presence to all members before it sends them anything else, and they merge it. A bucket has
// *moved* if the counter has changed of its master, or of a node that ranks higher for it. A view
// that repeats its predecessor raises all counters, and so rebuilds every bucket where it is.
//
// A silent node cannot send its backups to a master that joins or returns. At its death, that
// master therefore raises its own counter, and obtains the guards from the reports.
//
// A member can make itself degraded, and then has buckets only if all present members are degraded.
class BucketMap {
 public:
  // What one call has changed.
  struct Change {
    std::vector<NodeId> nodes;  // Those whose counters have changed.
    std::vector<NodeId> dead_nodes;
    bool is_rebuild = false;  // A repeated view has changed the counters, so no node was absent.
    // This node has raised its own counter, because a dead node's backups are on other nodes.
    bool awaits_backups = false;
  };

  explicit BucketMap(NodeId self) : self_(self) {}

  // Requires: this node is a member. `has_outdated_backups` implies Change::awaits_backups.
  Change ApplyView(const cluster_log::View& view, bool has_outdated_backups = false);
  // The other methods require this.
  bool IsInitialized() const { return !buckets_.empty(); }

  // These return nullopt if nothing has changed. Requires: `sender` is a member.
  std::optional<Change> ApplyAnnouncement(NodeId sender, Epoch epoch, const Presence& presence);
  std::optional<Change> ApplySuspicion(Member suspect);
  std::optional<Change> ApplyDegradation(bool is_degraded);

  const cluster_log::View& GetView() const { return view_; }
  Generation GetGeneration() const { return view_.generation; }
  Epoch GetEpoch() const { return Epoch{ToInteger(view_.generation) + counter_sum_}; }
  const Presence& GetPresence() const { return presence_; }
  const Presence& GetAnnouncedPresence(NodeId node) const;
  // Returns a version above those that any earlier map has given the key.
  Version MakeVersion(SequenceNumber sequence_number) const;
  // Exceeds all versions so far, and none of a master to which a bucket moves later.
  Version GetMaxVersion() const;

  NodeId GetMaster(const RecordKey& key) const { return GetBucket(key).master; }
  // Returns the epoch in which the key's bucket last moved.
  Epoch GetMoveEpoch(const RecordKey& key) const { return GetBucket(key).epoch; }
  // Returns the epoch of the latest change of a counter.
  Epoch GetLastMoveEpoch() const { return last_move_epoch_; }
  bool HasJustMoved(const RecordKey& key) const { return GetMoveEpoch(key) == GetEpoch(); }
  // Requires: HasJustMoved.
  NodeId GetPreviousMaster(const RecordKey& key) const { return GetBucket(key).previous_master; }

  // Returns true if `node`, which is absent, can still take itself for the key's master.
  bool MayActAsMaster(const RecordKey& key, NodeId node) const;
  bool CanValidateGuards() const { return view_.cluster_version >= cluster_log::kRelease05Version; }

  // Returns false if the key's bucket has moved since this node was in `epoch`.
  bool IsCurrent(const RecordKey& key, Epoch epoch) const {
    return epoch >= last_move_epoch_ || epoch >= GetMoveEpoch(key);
  }
  // Returns false if it has moved since `sender` was in `epoch`, or if that node is no member.
  bool IsCurrent(const RecordKey& key, NodeId sender, Epoch epoch) const;
  // Returns true if `sender` had this node's counters in `epoch`.
  bool HasSamePresence(NodeId sender, Epoch epoch) const;

  // Participants are members, or evicted and not yet declared dead.
  std::vector<NodeId> GetParticipants() const;
  bool IsParticipant(NodeId node) const { return participants_.contains(node); }
  // Requires: `node` is a participant.
  Incarnation GetIncarnation(NodeId node) const { return participants_.at(node).incarnation; }
  // Returns false if `node` is no participant, or if its predecessor was the one in `generation`.
  bool IsFromParticipant(NodeId node, Generation generation) const;
  // An evicted node's announcements are ignored, and so are its other messages.
  bool IsFromMember(NodeId node, Generation generation) const {
    return IsFromParticipant(node, generation) && (IsPresent(node) || IsMember(node));
  }
  std::span<const Member> GetMembers() const { return view_.members; }
  bool IsMember(NodeId node) const { return view_.HasNode(node); }
  bool IsPresent(NodeId node) const { return presence_.IsPresent(node); }
  // Returns true if one more degraded member leaves enough others.
  bool CanDegradeNode() const;
  bool HasAbsentNode() const { return masters_.size() < participants_.size(); }
  bool HasEvictedNode() const { return !view_.evicted.empty(); }
  bool IsEvicted(NodeId node) const { return IsParticipant(node) && !IsMember(node); }
  // Returns true if the evicted nodes can answer no client, although they are not fenced yet.
  bool IsFenceLate() const { return HasEvictedNode() && view_.have_evicted_leases_ended; }
  bool HasLeaseEnded(NodeId node) const { return IsFenceLate() && IsEvicted(node); }
  // Returns the present members, in ascending order.
  std::span<const NodeId> GetMasters() const { return masters_; }

  // A node that has become present is *active* once every participant has announced that, or has
  // complete bounds. Until then it may obtain nothing, and witnesses nothing: a node that still
  // holds it absent could otherwise rely on bounds that it has exceeded.
  bool IsActive(NodeId node) const {
    return IsPresent(node) && presence_.GetCounter(node) == active_presence_.GetCounter(node);
  }
  // Returns true if the same holds for every change of a counter.
  bool IsActivated() const { return active_epoch_ >= last_move_epoch_; }
  // `presence` is the one of `epoch`.
  void ActivatePresence(Epoch epoch, const Presence& presence) {
    if (epoch <= active_epoch_) return;
    active_epoch_ = epoch;
    active_presence_ = presence;
  }

  // Returns another master, preferably an active one, and then one that is not degraded. The choice
  // spreads over the masters.
  std::optional<NodeId> FindWitness(NodeId node) const;
  // Returns the key's master, and then those that would take its bucket over, in that order.
  std::vector<NodeId> ListSuccessors(const RecordKey& key, NodeId excluded_node,
                                     std::size_t max_count) const;

 private:
  struct Bucket {
    Epoch epoch{};
    NodeId master{};
    NodeId previous_master{};
  };

  struct Participant {
    Incarnation incarnation{};
    Generation first_generation{};  // Zero if it participated before this node.
    Presence presence;              // In its latest announcement.
    // By node ID: its epoch when it announced that node's present counter.
    std::vector<Epoch> change_epochs;
  };

  const Bucket& GetBucket(const RecordKey& key) const { return buckets_[GetBucketIndex(key)]; }
  // Returns the nodes whose counters have changed since `sender`, a peer, was in `epoch`.
  std::vector<NodeId> ListChangedNodes(NodeId sender, Epoch epoch) const;
  // Returns true if this node has buckets for which `peer` has chosen other backup nodes.
  bool LacksBackupsOf(const Participant& peer) const;
  bool IsMovedBy(std::size_t index, std::span<const NodeId> changed_nodes) const;
  // Makes this node present and the non-members absent, then returns the nodes that have changed.
  std::vector<NodeId> ApplyPresence(Presence presence);

  NodeId self_;
  bool is_degraded_ = false;
  cluster_log::View view_;
  absl::btree_map<NodeId, Participant> participants_;
  Presence presence_;
  Presence active_presence_;
  Epoch active_epoch_{};
  std::uint64_t counter_sum_ = 0;
  std::uint64_t change_count_ = 0;  // Without each node's first admission, which is a view.
  std::vector<NodeId> masters_;
  std::vector<Bucket> buckets_;
  Epoch last_move_epoch_{};
};

}  // namespace godwit::records
