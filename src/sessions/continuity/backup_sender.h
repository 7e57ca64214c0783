#pragma once

#include <map>

#include "membership/member_poll.h"
#include "sessions/continuity/durable_handle.h"

namespace godwit::sessions {

using DurablePoll = membership::MemberPoll<proto::durable::Message>;
using BackupChange = proto::durable::Message::Backups::Change;

// Keeps a copy of each restorable handle on the node that could restore it if this node died.
//
// A new copy is sent without waiting: if it is lost, so is only the handle. An outdated copy could
// restore too much, so whatever outdates it waits until it is replaced or withdrawn.
class BackupSender {
 public:
  BackupSender(Environment environment, files::FileService& files, DurablePoll& poll)
      : environment_(environment), files_(files), poll_(poll) {}

  // Does nothing unless the handle can have a backup.
  void Store(DurableHandle& handle);
  // Does the same if the backup is not on the right node.
  void Relocate(DurableHandle& handle);
  // Updates the backup of a handle whose create can no longer be replayed.
  void EndReplay(DurableHandle& handle);
  // For a lock request whose grant would end the backup: withdraws that while the request is in
  // progress, so that the two share a round trip. A refusal brings it back.
  void WithdrawDuringLockRequest(DurableHandlePointer handle);
  // Completes when no node has an older copy than the handle's present state.
  Task<> Synchronize(DurableHandlePointer handle);
  // Completes when no node has a copy.
  Task<> Withdraw(DurableHandlePointer handle);
  // Does not wait, for a handle that its client closes.
  void Abandon(DurableHandle& handle);
  // Returns true if the handle's present state may be restored.
  static bool CanRestore(const DurableHandle& handle);

  // The methods for handles that move with their connections, in their order.

  // At the source: adds a copy on `destination`, which thus learns of each break before it is sent.
  void StoreOnDestination(DurableHandle& handle, NodeId destination);
  // At the source, after the adoption. Completes when only `destination` can have copies.
  Task<> WithdrawFromOtherNodes(std::vector<DurableHandlePointer> handles, NodeId destination);
  // At the destination: makes the source's copies its own backups. Completes when they are stored.
  Task<> StoreCopies(std::vector<BackupChange> copies, std::vector<DurableHandlePointer> handles);

 private:
  static bool CanStore(const DurableHandle& handle) {
    return !handle.is_moving && handle.withdrawal_count == 0 && CanRestore(handle);
  }
  void SendBackup(DurableHandle& handle, NodeId node);
  std::optional<NodeId> FindBackupNode(const DurableHandle& handle) const;
  // The changes of one iteration of the event loop share a message.
  BackupChange& AddChange(NodeId node, HandleId id);
  Task<> WaitForNodes(std::vector<NodeId> nodes);
  Task<> WithdrawAndStore(DurableHandlePointer handle);
  void SendBatches();

  Environment environment_;
  files::FileService& files_;
  DurablePoll& poll_;
  std::map<NodeId, proto::durable::Message> batches_;
  TaskScope tasks_;
};

}  // namespace godwit::sessions
