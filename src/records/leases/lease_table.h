#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>

#include <absl/container/btree_map.h>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/leases/break_history.h"
#include "records/leases/caching_claim.h"
#include "records/leases/file_lease.h"
#include "records/options.h"

namespace godwit::records {

// One handle of a lease.
struct LeaseHandle {
  bool CanWrite() const { return HasAny(claim->open.mode.access, locking::Access::kWrite); }

  HandleClaim* claim = nullptr;
  std::uint64_t id = 0;       // Opaque here.
  bool has_backup = false;    // Another node may have a copy of the handle.
  bool is_backed_up = false;  // It may restore the lease's caching from that.
};

struct LeasedFile;

// A lease and its handles. It ends with the last of those.
struct LeaseEntry {
  LeasedFile& file;
  FileLease lease;
  boost::container::small_vector<LeaseHandle, 1> handles;
  std::unique_ptr<Timer> timeout;           // Exists during a break.
  Time break_deadline;                      // Of `timeout`.
  std::unique_ptr<Timer> read_break_timer;  // Exists while a change waits for that break.
  std::list<LeaseEntry>::iterator position;
  std::unique_ptr<LeaseBreak> last_break;  // Null once the client has acknowledged it.
  bool is_provisional = false;             // It is moving between nodes, so no open may share it.
  bool is_arriving = false;  // Its previous node still has its connection, so a break waits.
};

// This node's leases of one file.
struct LeasedFile {
  // Returns all that any lease enforces.
  Caching GetEnforcedCaching() const;
  void CountLease(const FileLease& lease, int amount);

  RecordKey key;
  CachingClaim claim;
  WaitQueue change;  // Of a lease or of the claim.
  std::list<LeaseEntry> leases;
  std::array<int, 3> counts{};  // Of the leases that enforce each kind of caching.
  int oplock_count = 0;         // Of those with any caching.
  int backup_count = 0;         // Of the handles that are backed up.
  int request_count = 0;        // The opens in progress that will ask for a lease.
  std::map<const HandleClaim*, LeaseKey> truncation_keys;  // Of those opens that truncate.
  // The file's streams whose handles a client may cache. Those keep the file open, so its claim has
  // handle caching for them, and its breaks of that extend to them.
  std::set<RecordKey> cached_streams;
  std::set<const HandleClaim*> closing_stream_handles;  // Whose streams were among those.
  bool may_have_locks = true;  // False only if no handle of this node has or awaits a lock.
  // An open under a delegation takes no message, so the claim is kept for the next one until then.
  Time retention_end;
  Time next_request_time;  // For such an open, after the data master has refused.
};

// What one operation takes from other clients' leases.
struct Revocation {
  Caching revoked = Caching::kNone;
  // A lease that has none of this is left alone. Unless it is kRead, the operation waits.
  Caching cause = Caching::kNone;
  // If present, so is a lease none of whose handles conflicts with this mode.
  std::optional<locking::ShareMode> mode;
  std::optional<LeaseKey> own_key;
  locking::EntryId own_handle{};  // Its oplock is broken only if that has just read caching.
  bool is_for_oplocks = false;
};

// Returns the lease without caching, in its next epoch.
LeaseState RemoveCaching(LeaseState state);

// Returns true if `revocation` takes something from the lease.
bool MustRevoke(const LeaseEntry& entry, const Revocation& revocation);

// The leases of this node's clients. Each file's are covered by one CachingClaim, so the record
// arbitrates between nodes, and this table among the handles of this node.
class LeaseTable {
 public:
  // Neither may call the LockService or change this table.
  struct Handlers {
    // Sends a notification through one of `handles`.
    Function<void(std::span<const LeaseHandle> handles, const LeaseBreak&)> send_break;
    // Starts what ends with SetBackedUp. It can be repeated meanwhile.
    Function<void(const LeaseHandle&)> withdraw_backup;
    // Starts to withdraw the backups of the handles that have lost a write.
    Function<void()> check_backups;
  };

  LeaseTable(Environment environment, const Options& options, ClaimTable& claims, Router& router)
      : environment_(environment), options_(options), claims_(claims), router_(router) {}

  void SetHandlers(Handlers handlers) { handlers_ = std::move(handlers); }

  // `predicate` returns true if the handle has no connection, and its client is about to reconnect
  // it. A break of its write or handle caching waits meanwhile.
  void SetReconnectionPredicate(Function<bool(const LeaseHandle&)> predicate) {
    is_reconnection_expected_ = std::move(predicate);
  }

  // The methods for sessions.

  // Decides on the request of the handle's open. The caller answers the client without suspending,
  // so no notification precedes the answer. Returns nullopt if the handle gets no lease.
  std::optional<LeaseState> Grant(LeaseHandle handle, const LeaseRequest& request);
  // Returns true if the handle's client could have cached writes after an immediate Grant.
  // Requires: `request` has a key, and replaces no lost lease.
  bool WouldCacheWrites(const HandleClaim& handle, const LeaseRequest& request);
  // These two return the lease's caching, or fail as FileLease::Acknowledge describes. An unknown
  // key gives kObjectNameNotFound.
  Result<Caching> Acknowledge(const LeaseKey& key, Caching retained);
  Result<Caching> Acknowledge(const HandleClaim& handle, Caching retained);
  static std::optional<LeaseState> GetState(const HandleClaim& handle);
  // For a handle whose session has ended. Sends the lease's last break through another session,
  // because the client may not have received it.
  void RepeatBreak(const HandleClaim& handle);
  // Ignores a deleted or replaced file, because a client derives its keys from paths.
  std::optional<RecordKey> FindFileKey(const LeaseKey& key) const;

  // The methods for durable handles, in lease_durability.cc.

  static std::span<const LeaseHandle> GetHandles(const HandleClaim& handle);
  // Returns any handle of the lease, or null.
  const HandleClaim* FindHandle(const LeaseKey& key) const;
  // Returns false if another node's lease conflicts with a handle of this node.
  bool CanImportLease(const RecordKey& key, const LeaseState& state) const;
  // Adds a handle of another node to the lease of `sibling`, which can be null, or to this node's
  // lease with that key, or to a new and provisional one. Requires: CanImportLease.
  void ImportLease(LeaseHandle handle, const LeaseState& state, const HandleClaim* sibling);
  // Adds an imported lease to this node's caching entry, beside that of its previous node. Returns
  // false if the record conflicts with it, or has done so since that node's death.
  Task<bool> AdoptCaching(HandleClaim& handle);
  static void SetProvisional(const HandleClaim& handle, bool is_provisional) {
    if (handle.lease != nullptr) handle.lease->is_provisional = is_provisional;
  }
  // RemoveHandle for one whose lease may continue on another node.
  void RemoveMovedHandle(HandleClaim& handle);
  // Ends the caching and the break of a lease whose client has no connection and no cached writes.
  void EndCaching(const HandleClaim& handle);
  static void SetBackedUp(const HandleClaim& handle, bool has_backup, bool has_caching);
  static bool IsBackedUp(const HandleClaim& handle);
  // For a lease that is about to lose its connections; see FileLease::WithdrawBreak. The requests
  // that waited for the break start another.
  void WithdrawBreak(const HandleClaim& handle);
  void CheckBackups();  // See Handlers.
  // Returns true if Grant could add write caching to an existing lease, once it has no backup.
  bool MayGainWriteCaching(const HandleClaim& handle, const LeaseRequest& request) const;

  // The methods for a lease that moves with its connection, in their order, in lease_moves.cc.
  // tests/model/live_lease.pml has the rules.
  //
  // The source goes on breaking the lease for as long as it has the connection, and then passes its
  // state on. The destination has added it to its caching entry by then, so each later conflict
  // waits there. Both nodes keep the handles open and unused meanwhile.

  // At the source, after SetProvisional, and again as its last step.
  void ExportLease(const HandleClaim& handle, proto::handover::LiveLease& message) const;
  // At the destination. `handles` are imported, and have no lease.
  void ImportLiveLease(std::span<const LeaseHandle> handles,
                       const proto::handover::LiveLease& message);
  // At the destination, before the adoption of the handles. Returns true if an earlier change of
  // the file may still need a break, which would reach only the source.
  Task<bool> AdoptLiveLease(const HandleClaim& handle);
  // At the source, for such a lease.
  Task<> BreakContendedLease(const HandleClaim& handle);
  // At the source: sends a break of read caching that waits for the end of another break.
  void SendDeferredBreak(const HandleClaim& handle);
  // At the destination, once that has the connection.
  void CompleteLiveLease(const HandleClaim& handle, const proto::handover::LiveLease& message);

  // The methods for files::DirectoryLeases.

  // Ends the caching of the directory's leases, except `spared_lease` and those that are arriving.
  // It waits for nothing, because a directory's lease has no backup. With `is_change`, each broken
  // lease counts towards IsContended.
  void BreakDirectoryLeases(const RecordKey& key, LeaseTag spared_lease, bool is_change);
  bool IsContended(const RecordKey& key) const {
    return history_.IsContended(key, environment_.scheduler.GetTime());
  }

  // The methods for the LockService.

  // Precedes the open's operation, so that the request for the claim shares its batch.
  void PrepareGrant(HandleClaim& handle, const LeaseRequest& request, bool is_delegated);
  Task<> WaitForClaim(RecordKey key);
  // Returns this node's caching entry if that excludes other nodes' writes, and if the handle's
  // client may cache reads or has just asked to.
  HandleClaim* FindReadCachingClaim(const HandleClaim& handle) const;
  // Returns the key that the handle's open requests, while that is in progress and truncates.
  std::optional<LeaseKey> FindTruncationKey(const HandleClaim& handle) const;
  // Ends the handle's request or its share in a lease. Does nothing if it has neither.
  void RemoveHandle(HandleClaim& handle);
  // Precedes the close of `stream`. Breaks of its file then also wait for RemoveHandle of `handle`.
  void NoteStreamClose(const HandleClaim& handle, const HandleClaim& stream);
  void NoteLockRequest(const RecordKey& key);
  // The opens in progress may have read the file's size before the change that `changer` has made.
  void NoteCompletedChange(FileClaims& claims, locking::EntryId changer);
  // For a handle that has moved to another node. Only its claim kept this node from granting all
  // that the caching entry has.
  void WithholdCaching(const RecordKey& key);
  // Forgets what would affect a new file that gets the inode number.
  void NoteDeletion(const RecordKey& key);

  // Returns true if `revocation` concerns a lease.
  bool HasConflict(const RecordKey& key, const Revocation& revocation) const;
  // Completes when the clients are notified. `is_remote` also keeps the claim from covering new
  // leases. A break of read caching follows the end of a break that is in progress, or supersedes
  // that after kMaxReadBreakDelay.
  Task<> Revoke(RecordKey key, Revocation revocation, bool is_remote);
  // Completes when the leases that Revoke has notified are acknowledged, closed or timed out.
  Task<> WaitForAcknowledgements(RecordKey key, Revocation revocation);

 private:
  LeasedFile* FindFile(const RecordKey& key) const;
  LeasedFile& FindOrCreateFile(const RecordKey& key);
  LeaseEntry& AddLease(LeasedFile& file, const FileLease& lease);
  Task<> StartBreaks(RecordKey key, Revocation revocation, bool is_remote);
  bool CanCacheStreamHandle(const RecordKey& stream) const;
  // Returns those of the file's streams that must lose their handle caching too.
  std::vector<RecordKey> ListAffectedStreams(const RecordKey& key,
                                             const Revocation& revocation) const;
  // Updates LeasedFile::cached_streams of the stream's file.
  void SetStreamCached(const RecordKey& stream, bool is_cached);
  void ScheduleReadBreak(LeaseEntry& entry);
  // Returns true if `revocation` must wait for the client of a disconnected handle.
  bool IsReconnectionExpected(const LeasedFile& file, const Revocation& revocation);
  // Returns false if no lease that `revocation` concerns has a backup.
  bool WithdrawBackups(const RecordKey& key, const Revocation& revocation);
  // Returns the lease that the handle's open joins, null for a new one, or nullopt if it gets none.
  std::optional<LeaseEntry*> FindOwnLease(const LeasedFile& file,
                                          const LeaseRequest& request) const;
  Caching GetAllowedCaching(LeasedFile& file, const HandleClaim& handle,
                            const LeaseRequest& request, const LeaseEntry* own_entry);
  // Applies `change` to the lease, and sends the notification that it returns.
  void ChangeLease(LeaseEntry& entry,
                   absl::FunctionRef<std::optional<LeaseBreak>(FileLease&)> change);
  Result<Caching> AcknowledgeEntry(LeaseEntry& entry, Caching retained);
  void StartBreakTimeout(LeaseEntry& entry, Duration timeout);
  void ExpireLease(LeaseEntry& entry);
  // Reduces the claim to what is still needed. May destroy `file`.
  void UpdateFile(LeasedFile& file);
  void RetainClaim(LeasedFile& file);
  void ReleaseIdleClaims();

  Environment environment_;
  Options options_;
  ClaimTable& claims_;
  Router& router_;
  Handlers handlers_;
  Function<bool(const LeaseHandle&)> is_reconnection_expected_ = [](const LeaseHandle&) {
    return false;
  };
  BreakHistory history_;
  std::size_t closing_stream_count_ = 0;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<LeasedFile>> files_;
  // A key has several leases only if moves have united connections of one client.
  absl::btree_multimap<LeaseKey, LeaseEntry*> leases_by_key_;
  std::deque<std::pair<Time, RecordKey>> retentions_;  // In time order.
  Timer retention_timer_{environment_.scheduler};
};

}  // namespace godwit::records
