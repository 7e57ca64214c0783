#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/leases/break_history.h"
#include "records/leases/caching_claim.h"
#include "records/leases/file_lease.h"
#include "records/options.h"

namespace godwit::records {

inline constexpr Duration kReconnectionPollInterval = 10ms;
// The time that Linux gets to apply the lease of a reconnection's response.
inline constexpr Duration kLeaseApplicationDelay = 500ms;

inline bool IsStream(const RecordKey& key) { return key.name_hash != 0; }
inline RecordKey GetFileKey(const RecordKey& stream) {
  return MakeFileKey(stream.file_system_id, stream.inode);
}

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
  Time break_deadline;                      // On Environment::serving_clock.
  Duration break_delay{};                   // Excluded from the timeout since its latest start.
  std::unique_ptr<Timer> read_break_timer;  // Exists while a change waits for that break.
  std::list<LeaseEntry>::iterator position;
  std::unique_ptr<LeaseBreak> last_break;  // Null once the client has acknowledged it.
  // From a Linux client's reconnection until a break is repeated; see linux_client/linux_breaks.h.
  std::optional<Time> reconnection_time;
  // Until then, its file has a record of the lease's changes; see files::CacheOwners.
  Time change_period_end = Time::min();
  Time next_watch_time;  // After a refusal of PrepareWatch.
  // It is moving between nodes, or has only handle caching, so no open may share it.
  bool is_provisional = false;
  bool is_arriving = false;  // Its previous node still has its connection, so a break waits.
};

// This node's leases of one file.
struct LeasedFile {
  // Returns all that any lease enforces.
  Caching GetEnforcedCaching() const;
  // Returns the sum, over the kinds in `caching`, of the leases that enforce that kind.
  int CountEnforcements(Caching caching) const;
  void CountLease(const FileLease& lease, int amount);

  RecordKey key;
  CachingClaim claim;
  WaitQueue change;  // Of a lease or of the claim.
  std::list<LeaseEntry> leases;
  std::array<int, 3> counts{};  // Of the leases that enforce each kind of caching.
  int oplock_count = 0;         // Of those with any caching.
  int breaking_count = 0;       // Of the leases that await an acknowledgement.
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

// Returns the lease without caching, in its next epoch.
LeaseState RemoveCaching(LeaseState state);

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
    // Returns true if this node keeps the client from acknowledging `notification`.
    Function<bool(std::span<const LeaseHandle> handles, const LeaseBreak& notification)>
        is_break_delayed = [](std::span<const LeaseHandle>, const LeaseBreak&) { return false; };
  };

  LeaseTable(Environment environment, const Options& options, ClaimTable& claims, Router& router)
      : environment_(environment), options_(options), claims_(claims), router_(router) {}

  void SetHandlers(Handlers handlers) { handlers_ = std::move(handlers); }

  // `predicate` returns true if the handle has no connection, and its client is about to reconnect
  // it. A break of its write or handle caching waits meanwhile.
  void SetReconnectionPredicate(Function<bool(const LeaseHandle&)> predicate) {
    is_reconnection_expected_ = std::move(predicate);
  }

  // `predicate` returns true if the handle is kept without a connection.
  void SetDisconnectionPredicate(Function<bool(const LeaseHandle&)> predicate) {
    is_disconnected_ = std::move(predicate);
  }

  // These two return the lease's caching, or fail as FileLease::Acknowledge describes. An unknown
  // key gives kObjectNameNotFound.
  Result<Caching> Acknowledge(const LeaseKey& key, Caching retained);
  Result<Caching> Acknowledge(const HandleClaim& handle, Caching retained);
  static std::optional<LeaseState> GetState(const HandleClaim& handle);
  // For a handle whose session has ended. Sends the lease's last break through another session,
  // because the client may not have received it.
  void RepeatBreak(const HandleClaim& handle);
  // For a change of the file through `handle`. A client that is writing its cache back is not
  // silent, so the timeout of its break starts again.
  void NoteWriteBack(const HandleClaim& handle);
  // Ignores a deleted or replaced file, because a client derives its keys from paths.
  std::optional<RecordKey> FindFileKey(const LeaseKey& key) const;

  static std::span<const LeaseHandle> GetHandles(const HandleClaim& handle);
  // Returns any handle of the lease, or null.
  const HandleClaim* FindHandle(const LeaseKey& key) const;
  static void SetProvisional(const HandleClaim& handle, bool is_provisional) {
    if (handle.lease != nullptr) handle.lease->is_provisional = is_provisional;
  }
  // Ends the caching and the break of a lease whose client has no connection and no cached writes.
  void EndCaching(const HandleClaim& handle);
  static void SetBackedUp(const HandleClaim& handle, bool has_backup, bool has_caching);
  static bool IsBackedUp(const HandleClaim& handle);
  // For a lease that is about to lose its connections; see FileLease::WithdrawBreak. The requests
  // that waited for the break start another.
  void WithdrawBreak(const HandleClaim& handle);
  void CheckBackups();  // See Handlers.

  bool IsContended(const RecordKey& key) const {
    return history_.IsContended(key, environment_.scheduler.GetTime());
  }

  // Ends the handle's request or its share in a lease. Does nothing if it has neither.
  void RemoveHandle(HandleClaim& handle);
  // Precedes the close of `stream`. Breaks of its file then also wait for RemoveHandle of `handle`.
  void NoteStreamClose(const HandleClaim& handle, const HandleClaim& stream);
  // For a handle that has moved to another node. Only its claim kept this node from granting all
  // that the caching entry has.
  void WithholdCaching(const RecordKey& key);
  // Forgets what would affect a new file that gets the inode number.
  void NoteDeletion(const RecordKey& key);

  // For lease_grants.h, lease_revocation.h and lease_moves.h.

  const Environment& GetEnvironment() const { return environment_; }
  ClaimTable& GetClaims() const { return claims_; }
  BreakHistory& GetHistory() { return history_; }
  void WithdrawBackup(const LeaseHandle& handle) { handlers_.withdraw_backup(handle); }
  // Also true while a Linux client may not have applied the response to its reconnection.
  bool IsReconnectionExpected(const LeaseHandle& handle);
  bool IsDisconnected(const LeaseHandle& handle) { return is_disconnected_(handle); }
  LeasedFile* FindFile(const RecordKey& key) const;
  LeasedFile& FindOrCreateFile(const RecordKey& key);
  LeaseEntry& AddLease(LeasedFile& file, const FileLease& lease);
  // Applies `change` to the lease, and sends the notification that it returns.
  void ChangeLease(LeaseEntry& entry,
                   absl::FunctionRef<std::optional<LeaseBreak>(FileLease&)> change);
  void StartBreakTimeout(LeaseEntry& entry, Duration timeout);
  // Updates LeasedFile::cached_streams of the stream's file.
  void SetStreamCached(const RecordKey& stream, bool is_cached);
  void RetainClaim(LeasedFile& file);
  // Reduces the claim to what is still needed. May destroy `file`.
  void UpdateFile(LeasedFile& file);

 private:
  struct LeaseKeyHash {
    std::size_t operator()(const LeaseKey& key) const;
  };

  std::span<LeaseEntry* const> FindLeases(const LeaseKey& key) const;
  Result<Caching> AcknowledgeEntry(LeaseEntry& entry, Caching retained);
  void ScheduleBreakCheck(LeaseEntry& entry);
  void CheckBreak(LeaseEntry& entry, Time previous_time);
  void ExpireLease(LeaseEntry& entry);
  void ReleaseIdleClaims();

  Environment environment_;
  Options options_;
  ClaimTable& claims_;
  Router& router_;
  Handlers handlers_;
  Function<bool(const LeaseHandle&)> is_reconnection_expected_ = [](const LeaseHandle&) {
    return false;
  };
  Function<bool(const LeaseHandle&)> is_disconnected_ = [](const LeaseHandle&) { return false; };
  BreakHistory history_;
  std::size_t closing_stream_count_ = 0;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<LeasedFile>> files_;
  // A key has several leases only if moves have united connections of one client. Never iterated:
  // its hash is seeded, because clients choose the keys.
  absl::flat_hash_map<LeaseKey, absl::InlinedVector<LeaseEntry*, 1>, LeaseKeyHash> leases_by_key_;
  std::deque<std::pair<Time, RecordKey>> retentions_;  // In time order.
  Timer retention_timer_{environment_.scheduler};
};

}  // namespace godwit::records
