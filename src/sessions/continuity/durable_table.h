#pragma once

#include <map>
#include <span>
#include <string>

#include <absl/container/btree_map.h>

#include "sessions/continuity/backup_sender.h"

namespace godwit::sessions {

// The durable handles of this node, with or without a connection.
class DurableTable {
 public:
  DurableTable(Environment environment, files::FileService& files, DurablePoll& poll)
      : environment_(environment),
        files_(files),
        backups_(environment, files, poll, caching_ends_) {}

  BackupSender& GetBackups() { return backups_; }
  WriteCachingEnds& GetCachingEnds() { return caching_ends_; }
  DurableHandlePointer Find(HandleId id) const;
  std::vector<HandleId> ListHandleIds() const;
  // Returns DurableHandle::FindCachingKey of the client's present and lost handles.
  std::vector<records::LeaseKey> ListCachingKeys(const records::Guid& client) const;

  // A create ID names its handle until the client uses that, and zero while the create runs.
  std::optional<HandleId> FindCreate(const std::string& create_id) const;
  void BeginCreate(const std::string& create_id) { creates_[create_id] = {}; }
  void CancelCreate(const std::string& create_id) { creates_.erase(create_id); }
  void EndReplay(DurableHandle& handle);

  // The methods for a handle that has a connection.

  DurableHandlePointer AddHandle(proto::durable::Handle state, files::Handle& handle);
  // Stores the backups of the lease's handles, after a change of the lease.
  void StoreBackups(const records::HandleClaim& claim);
  // The same, but completes when they have arrived.
  Task<> SynchronizeBackups(const records::HandleClaim& claim);
  Task<> WithdrawBackups(const records::HandleClaim& claim);
  // Completes when the backups of the lease's handles have their paths and fixed times.
  Task<> UpdateBackups(const records::HandleClaim& claim);
  // Precedes the loss of its connection. Its lease is not broken for kRetentionTimeout, or until it
  // has reconnected.
  void AwaitReconnection(DurableHandle& handle);
  // For a close that the client has requested. Any other follows BackupSender::Withdraw.
  void Remove(DurableHandle& handle);

  // The methods for a busy handle.

  // Makes its data and name durable, as a close would. Discards it if that fails.
  Task<Status> SyncHandle(DurableHandlePointer handle);
  // Keeps it as disconnected if it is restorable, and closes it otherwise.
  void Settle(const DurableHandlePointer& handle);
  void Connect(DurableHandle& handle, SessionId session);
  // Returns busy placeholders for the handles, or none if they conflict with this node's.
  std::vector<DurableHandlePointer> AddPlaceholders(const proto::durable::Lease& lease);
  // Closes the handle and keeps its lease, so that another node can open it.
  Task<> ReplaceWithPlaceholder(DurableHandlePointer handle);
  // The reverse, with its locks. Discards the handle if that fails.
  Task<> Reopen(DurableHandle& handle, const files::Tree& tree, SessionId session);
  // Requires: it has a placeholder, and no backup.
  void RemovePlaceholder(DurableHandle& handle);

  // Adds the file's present state to the WriteCachingEnds, for a handle that is about to be lost.
  Task<> RecordCachingEnd(DurableHandlePointer handle);
  // Closes the handle unless it has a connection. Calls no other module before it returns.
  void Discard(HandleId id);
  // Keeps the handles that `filter` selects from reconnecting.
  void DiscardHandles(HandleFilter filter);
  // `client` is as in Message::returning_client. Its write caching is not broken for 5 s, or until
  // it has reconnected the handle.
  void ExpectReconnections(const std::string& client);
  bool IsReconnectionExpected(HandleId id) const;
  void StartWithdrawal(HandleId id);
  // See records::LeaseAdopter::ChangeHandler.
  void HandleChange(std::span<const NodeId> dead_nodes);

 private:
  struct PathPin {
    records::ScopedLock pin;
    std::unique_ptr<Timer> timeout;
  };

  records::LeaseTable& GetLeases() const { return files_.GetLockService().GetLeases(); }
  DurableHandlePointer Insert(proto::durable::Handle state, records::HandleClaim& claim);
  // Refuses the renames of the directories above a placeholder while its reconnection is awaited.
  void PinPath(const DurableHandle& handle);
  Task<> WaitUntilIdle(const DurableHandle& handle);
  Task<> SettleHandle(DurableHandlePointer handle);
  Task<> CloseHandle(DurableHandlePointer handle);
  Task<bool> RestoreLocks(DurableHandle& handle);
  Task<> RelocateBackups();

  Environment environment_;
  files::FileService& files_;
  WriteCachingEnds caching_ends_;
  BackupSender backups_;
  absl::btree_map<HandleId, DurableHandlePointer> handles_;
  absl::btree_map<std::string, HandleId> creates_;
  absl::btree_map<std::string, Time> reconnection_deadlines_;  // By client.
  std::map<HandleId, PathPin> path_pins_;
  TaskScope tasks_;
};

}  // namespace godwit::sessions
