#pragma once

#include <deque>
#include <map>
#include <set>

#include "membership/member_poll.h"
#include "membership/node_lease.h"
#include "sessions/continuity/durable_handle.h"

namespace godwit::sessions {

using DurablePoll = membership::MemberPoll<proto::durable::Message>;

// Keeps a copy of each restorable handle on the node that would be its record's master if this node
// died. A handle that has not changed for some seconds gets further copies, on that node's
// successors. Each relies on the nodes before it, its *anchors*. Those learn of it before it is
// sent, and lose their copies after it.
//
// A new copy is sent without waiting: if it is lost, so is only the handle. An outdated copy could
// restore too much, so whatever outdates it waits until it is replaced or withdrawn, or until its
// node can be bypassed; see records::BackupBypass.
class BackupSender {
 public:
  BackupSender(Environment environment, const membership::NodeLease& lease,
               files::FileService& files, DurablePoll& poll)
      : environment_(environment), lease_(lease), files_(files), poll_(poll) {}

  // Does nothing unless the handle can have a backup.
  void Store(DurableHandle& handle);
  // Does the same if the copies are not on the right nodes.
  void Relocate(DurableHandle& handle);
  // Adds a copy for a node that has joined or returned. The other copies stay until the commit,
  // because that node obtains the guard from their reports if this one dies before it is active.
  void CopyToNewMaster(DurableHandle& handle);
  void SendAllBatches();
  // Updates the backup of a handle whose create can no longer be replayed.
  void EndReplay(DurableHandle& handle);
  // Completes when no node has an older copy than the handle's present state.
  Task<> Synchronize(DurableHandlePointer handle);
  // Does the same after `change`, which is all that the copies lack. Beyond kMaxResentLockCount, it
  // sends only that.
  Task<> SynchronizeLocks(DurableHandlePointer handle, LockChange change);
  bool CanAppendToBackups() const {
    return poll_.GetView().cluster_version >= cluster_log::kRelease05Version;
  }
  // Sends the further copies without the delay that follows a change.
  void ScheduleImmediateReplication(DurableHandle& handle);
  // Completes when no node has a copy from which it would restore the lease's caching. A persistent
  // handle's keeps its write caching until DurableTable::PrepareAcknowledgement, or the timeout.
  Task<> WithdrawCaching(DurableHandlePointer handle);
  // Completes when no node has a copy.
  Task<> Withdraw(DurableHandlePointer handle);
  // Does not wait, for a handle that its client closes.
  void Abandon(DurableHandle& handle);

  // The steps of a move, in their order. Each takes one message per node, and leaves the backups
  // suspended. The source's copies first become orphans at either node's death.
  void StoreForDestination(std::span<const DurableHandlePointer> handles, NodeId destination);
  // Completes when the nodes have applied all changes so far.
  Task<> ConfirmChanges(std::span<const DurableHandlePointer> handles);
  // At the destination, after the adoption, and then at the source. Both confirm their changes.
  Task<> StoreAndSuspend(std::vector<DurableHandlePointer> handles);
  Task<> WithdrawAndSuspend(std::vector<DurableHandlePointer> handles);

  // While there are any, the members get a heartbeat, from which their enforcement is timed.
  void AdjustPersistentHandleCount(int amount);
  // The successor of a dead node has its ID, but not its copies.
  void DiscardBatch(NodeId dead_node) { batches_.erase(dead_node); }

 private:
  using Change = proto::durable::Message::Backups::Change;

  struct Replication {
    Time time;
    std::weak_ptr<DurableHandle> handle;
    std::uint32_t backup_version = 0;
  };

  static bool CanStore(const DurableHandle& handle);
  std::vector<NodeId> ListBackupNodes(const DurableHandle& handle, std::size_t max_count) const;
  bool CanBypass(NodeId node) const;
  // Returns false if the handle gets no copy.
  bool SendFirstCopy(DurableHandle& handle);
  void AddCopies(DurableHandle& handle, std::span<const NodeId> nodes,
                 std::optional<NodeId> destination = std::nullopt,
                 const Change& links = Change::default_instance());
  // Keeps the first `kept_count`. An anchor's removal is sent by RemoveAnchors.
  void RemoveCopies(DurableHandle& handle, std::size_t kept_count = 0);
  static bool HasOutdatedAnchor(const DurableHandle& handle);
  void RemoveLastAnchor(DurableHandle& handle);
  // Completes when none of `handles` has an outdated anchor whose removal is not sent.
  Task<> RemoveAnchors(std::vector<DurableHandlePointer> handles);
  Task<> ConfirmChanges(DurableHandle& handle);
  void AppendToCopies(const DurableHandle& handle, const HandleSet& suffix);
  Task<> AppendLockChange(DurableHandlePointer handle, LockChange change);
  // Completes when the copies that have just been sent are confirmed, or later ones are.
  Task<> ConfirmCopies(DurableHandlePointer handle);
  void ScheduleReplication(DurableHandle& handle);
  void ReplicateHandles();
  Task<> SendFurtherCopies(std::vector<DurableHandlePointer> handles);
  void SendHeartbeats();

  // A change waits for the next message to `node`, for a limited time.
  Change& AddChange(NodeId node, HandleId id);
  // Sends the changes for `node` at the end of this iteration of the event loop.
  void ScheduleBatch(NodeId node);
  void SendBatch(NodeId node);
  proto::durable::Message TakeBatch(NodeId node);
  Task<> WaitForNodes(std::set<NodeId> nodes);

  Environment environment_;
  const membership::NodeLease& lease_;
  files::FileService& files_;
  DurablePoll& poll_;
  std::map<NodeId, proto::durable::Message> batches_;
  std::vector<NodeId> scheduled_nodes_;
  std::deque<Replication> replications_;  // In time order.
  int persistent_handle_count_ = 0;
  Time lease_expiry_;  // As TakeBatch has last seen it.
  Time renewal_time_;  // When it first saw that value.
  Timer batch_timer_{environment_.scheduler};
  Timer replication_timer_{environment_.scheduler};
  Timer heartbeat_timer_{environment_.scheduler};
  TaskScope tasks_;
};

}  // namespace godwit::sessions
