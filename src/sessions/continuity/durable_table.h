#pragma once

#include <span>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "sessions/continuity/backup_sender.h"

namespace godwit::sessions {

// The durable handles of this node, with or without a connection.
class DurableTable {
 public:
  using SessionFilter = Function<bool(SessionId) const>;

  DurableTable(Environment environment, const membership::NodeLease& lease,
               files::FileService& files, DurablePoll& poll, SessionFilter is_session_open)
      : environment_(environment),
        files_(files),
        is_session_open_(std::move(is_session_open)),
        backups_(environment, lease, files, poll) {}

  BackupSender& GetBackups() { return backups_; }
  DurableHandlePointer Find(HandleId id) const;
  std::vector<HandleId> ListHandleIds() const;
  bool IsEmpty() const { return handles_.empty(); }
  // Returns the handles of its lease, or only `handle` if it has none. One that is not in this
  // table is null.
  std::vector<DurableHandlePointer> ListLeaseHandles(const DurableHandlePointer& handle) const;
  // Returns true if a session that has not ended has another handle of its lease.
  bool HasAttachedSibling(const DurableHandle& handle) const;

  // These count the handles of application instances that were yielded; see OwnerPoll.
  void CountDeparture(const DurableHandle& handle) {
    if (!handle.durability.application_instance_id().empty()) ++departure_count_;
  }
  std::uint64_t GetDepartureCount() const { return departure_count_; }

  // A create ID names its handle until the client uses that, and zero while the create runs.
  std::optional<HandleId> FindCreate(const std::string& create_id) const;
  void BeginCreate(const std::string& create_id) { creates_[create_id] = {}; }
  void CancelCreate(const std::string& create_id) { creates_.erase(create_id); }
  void EndReplay(DurableHandle& handle);

  // The methods for a handle that has a connection.

  DurableHandlePointer AddHandle(HandleId id, Durability durability, files::Handle& handle);
  // For a handle that arrives with its connection. It is moving until EndMove.
  DurableHandlePointer ImportLiveHandle(HandleId id, Durability durability, files::Handle& handle);
  void EndMove(DurableHandle& handle);
  // Stores the backups of the lease's handles, after a change of the lease.
  void StoreBackups(const records::HandleClaim& claim);
  // Lets the lease of `request` gain write caching with the open `claim`, if that is granted at
  // once and the lease has no persistent handle. Its backups get that first.
  Task<> PrepareWriteCaching(const records::HandleClaim& claim, records::LeaseRequest request);
  // These two concern `handle`, which can be null, and the other handles of the lease of `claim`.
  // Completes when those that had no backup have one.
  Task<> SynchronizeBackups(const records::HandleClaim& claim, DurableHandlePointer handle);
  // Completes when their backups have their paths and fixed times.
  Task<> UpdateBackups(const records::HandleClaim& claim, DurableHandlePointer handle);
  // Follows a change of a link by any node, which precedes a rename's storage call. Completes when
  // the file's restorable handles have backups with their possible paths.
  Task<> StoreLinks(const records::FileClaims& file);
  // Directly precedes an acknowledgement that gives write caching up.
  Task<> PrepareAcknowledgement(const records::HandleClaim& claim);
  // Makes it busy, or returns false if it must be closed with its session.
  bool Disconnect(const DurableHandlePointer& handle, bool is_drained);
  // For a close that the client has requested. Any other follows BackupSender::Withdraw. Counts the
  // handle's `end_cause`, or else `cause`, which is absent if the handle continues on another node.
  void Remove(DurableHandle& handle, std::optional<HandleEnd> cause);

  // The methods for a busy handle.

  // Keeps it as disconnected if it IsKept, and closes it otherwise.
  void Settle(const DurableHandlePointer& handle);
  // First makes its data and name durable, as a close would, and returns the status of that.
  Task<Status> SyncAndSettle(DurableHandlePointer handle);
  // Returns false if it must be settled instead.
  bool Attach(const DurableHandlePointer& handle, SessionId session);
  static void Yield(DurableHandle& handle, NodeId destination);

  // The methods for the handles of another node; see HandleMover.

  // `trees` are those of the handles' `options_index`. The result holds nothing yet. Fails with
  // kPending, or with kObjectNameNotFound.
  Result<std::vector<DurableHandlePointer>> ImportHandles(
      const HandleSet& set, std::span<const files::TreePointer> trees);
  // Settles the handles, which no other node has any more. Also for reclaimed ones.
  void CompleteImport(std::span<const DurableHandlePointer> handles);
  // For imported or yielded handles. Releases whatever the record still has of them.
  void DiscardCopies(std::span<const DurableHandlePointer> handles);

  // Closes the handle unless it has a connection. Calls no other module before it returns.
  void Discard(HandleId id, HandleEnd cause);
  // For each handle of a lease whose break is sent. Calls no other module before it returns.
  void HandleBreak(HandleId id);
  // Keeps the handles that `filter` selects from reconnecting.
  void DiscardHandles(HandleFilter filter);
  // `client_deadline` is BackupStore::GetReconnectionDeadline.
  bool IsReconnectionExpected(
      HandleId id,
      absl::FunctionRef<Time(const records::LeaseKey&, const std::string&)> client_deadline) const;
  // For records::LeaseTable::Handlers.
  void StartCachingWithdrawal(HandleId id);
  void CheckBackups();
  // See records::OrphanGuards::ChangeHandler.
  void HandleChange(std::span<const NodeId> dead_nodes);

 private:
  records::LeaseTable& GetLeases() const { return files_.GetLockService().GetLeases(); }
  DurableHandlePointer Insert(HandleId id, Durability durability, records::HandleClaim& claim);
  // Returns the lease with which the handles of `set` continue here. Fails as ImportHandles does.
  Result<std::optional<records::LeaseState>> SelectImportedLease(const HandleSet& set) const;
  // Ends a break that the handle's client cannot acknowledge. Returns false if the client can do so
  // through another handle.
  bool EndBreak(DurableHandle& handle);
  // Lets opens share the handle's lease. It loses the handle caching that a disconnected directory
  // handle can have without read caching, because that is no state for a client.
  void ResumeLease(DurableHandle& handle);
  Task<> WatchBreak(DurableHandlePointer handle);
  void StartExpiryTimer(DurableHandle& handle);
  Task<> WaitUntilIdle(const DurableHandle& handle);
  Task<> SettleHandle(DurableHandlePointer handle);
  Task<> CloseHandle(DurableHandlePointer handle);
  std::vector<DurableHandlePointer> ListRelatedHandles(const records::HandleClaim& claim,
                                                       const DurableHandlePointer& handle) const;
  Task<> VisitHandles(Function<void(const DurableHandlePointer&)> visitor);

  Environment environment_;
  files::FileService& files_;
  SessionFilter is_session_open_;
  BackupSender backups_;
  absl::btree_map<HandleId, DurableHandlePointer> handles_;
  absl::flat_hash_map<std::string, HandleId> creates_;  // Never iterated: its hash is seeded.
  absl::flat_hash_map<const records::HandleClaim*, HandleId> ids_by_claim_;  // Never iterated.
  std::uint64_t departure_count_ = 0;
  bool is_backup_check_scheduled_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::sessions
