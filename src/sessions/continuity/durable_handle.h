#pragma once

#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "files/file_service.h"
#include "files/handles/handle.h"
#include "godwit/proto/durable.pb.h"
#include "records/leases/lease_codec.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_request.h"
#include "sessions/handle_extension.h"
#include "sessions/ids.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

using proto::durable::HandleSet;
using proto::handover::Durability;
using proto::handover::HandleState;
using records::DecodeLease;

// A lock request of a durable handle.
struct LockChange {
  bool IsUnlock() const {
    return !elements.empty() && (elements[0].flags & files::LockElement::kUnlock) != 0;
  }
  // Adds its ranges to `locks`, or removes those that are there.
  void ApplyTo(std::vector<locking::RangeLock>& locks) const;

  std::span<const files::LockElement> elements;
  LockSequence sequence;
};

// A handle that outlives its connection, or whose create can be replayed.
//
// A disconnection changes nothing in its file's record, whatever its lease is. Only its node's
// death does: its backup then becomes an orphan (see BackupStore).
struct DurableHandle : std::enable_shared_from_this<DurableHandle> {
  enum class Phase : std::uint8_t {
    kAttached,  // To a session.
    kDisconnected,
    kBusy,      // One task owns it, and ends with DurableTable::Settle or Attach.
    kImported,  // The same for a copy of another node's handle, until that node has discarded it.
    kYielded,   // To another node. It can only be discarded.
  };

  std::optional<records::LeaseState> GetLease() const {
    return records::LeaseTable::GetState(*claim);
  }
  bool HasCaching(records::Caching kinds) const;
  // Returns true if its client follows a failed reconnection with a new open, through which it
  // sends what it has cached.
  bool MayResendCachedWrites() const {
    return durability.is_always_reconnected() && claim != nullptr &&
           HasAny(claim->open.mode.access, locking::Access::kWrite);
  }

  // Returns true if it stays open when a drain disconnects it.
  bool CanReconnect() const;
  // Returns true if it stays open without a connection, given the cause of its disconnection.
  bool IsKept() const;
  // Returns true if a backup may restore it after this node's death.
  bool IsRestorable() const;
  // Returns true in its *grace period*, in which other clients' lease breaks wait for its client.
  bool IsAwaited(Time now) const;
  // Requires: `disconnection_time` is set.
  Time GetExpiryTime() const;
  bool HasRequests() const {
    return handle->call_count > 0 || claim->pending_request_count > 0 ||
           running_lock_request_count > 0;
  }
  bool HasBackup() const { return !backup_nodes.empty() || !outdated_nodes.empty(); }
  // Returns true if no backup can have its locks.
  bool HasTooManyLocks() const;
  // Returns the locks of its claim, or those that an adoption is going to give that.
  std::vector<locking::RangeLock> ListLocks() const;

  // Copies the present paths of `handle` to `durability`.
  void UpdatePaths(const files::FileService& files);
  void ExportState(files::FileService& files, Time now, HandleState& state);
  // Has the answered lock requests and the announced unlocks, and the caching that no break can
  // have ended.
  void ExportBackup(files::FileService& files, Time now, HandleSet& backup);
  // Returns true if the path or the fixed time has changed since ExportState.
  bool IsExportOutdated(const files::FileService& files) const;

  HandleId id{};
  Durability durability;
  files::Handle* handle = nullptr;              // Null once it is closed.
  records::HandleClaim* claim = nullptr;        // Null once it is removed.
  std::optional<FileTime> exported_fixed_time;  // See files::Handle::fixed_modification_time.
  Phase phase = Phase::kAttached;
  bool is_discarded = false;  // The server is closing it.
  bool is_moving = false;     // With its connection.
  bool is_opening = false;    // No break may precede the answer to its create.
  // This host's cache may have acknowledged writes, so no backup may restore the handle.
  bool has_volatile_writes = false;
  std::uint32_t change_event_count = 0;  // The starts and ends of such changes.
  bool has_restored_lease = false;       // It has been an orphan, so others of its lease can join.
  // The handle cannot reconnect until these have stored their sequence numbers, or are undone.
  int running_lock_request_count = 0;
  // Those of them whose effect on the claim may be ahead of `durability.lock_sequences`.
  int unsequenced_request_count = 0;
  // During those: the locks that agree with the sequences. Absent if they are too many.
  std::optional<std::vector<locking::RangeLock>> answered_locks;
  // Those that a backup shows as successful, although they are in progress.
  std::vector<const LockChange*> announced_changes;

  std::vector<NodeId> backup_nodes;    // Those that have been sent its latest copy, by rank.
  std::vector<NodeId> outdated_nodes;  // Those that have not confirmed the removal of theirs.
  std::uint32_t backup_version = 0;
  // The first of `backup_nodes` has just joined or returned, and the others are its substitutes.
  bool has_substitute_backups = false;
  // The nodes on whose copies later ones rely, in that order. Each keeps its copy, even an outdated
  // one, until the later ones are gone.
  std::vector<NodeId> anchors;
  std::uint32_t anchor_version = 0;  // Counts the changes of `anchors`.
  int withdrawal_count = 0;          // In progress.
  int caching_withdrawal_count = 0;  // In progress.
  int acknowledgement_count = 0;     // In progress. Its client has sent its cached writes.
  bool is_backup_suspended = false;  // During a move, its copies can only be withdrawn.

  // These exist while it has no connection.
  // Absent until its session's changes have ended. It and each `now` of this class are times of
  // Environment::serving_clock.
  std::optional<Time> disconnection_time;
  bool has_moved = false;
  bool has_imported_locks = false;  // Its claim gets them only with the adoption.
  std::unique_ptr<Timer> timeout;
  std::unique_ptr<HandleExtension> extension;
  std::unique_ptr<ResourceCharge> charge;

 private:
  bool HasLocks() const {
    return has_imported_locks || (claim->ranges && claim->ranges->HasLocks());
  }
  bool DeletesFile() const;
  // Returns true if each request that conflicts with it breaks its lease first.
  bool CanYieldToConflicts() const;
  Duration GetGracePeriod() const;
};

using DurableHandlePointer = std::shared_ptr<DurableHandle>;
using HandleFilter = absl::FunctionRef<bool(const Durability&)>;

// Requires: `handle` has a lease.
void EncodeLease(const records::HandleClaim& handle, proto::handover::Lease& message);

// For a lease that cannot continue on another node. Returns kSuccess if the handles can move
// without its caching, and kPending if its write caching must await the end of a conflict.
Status CheckCachingCanEnd(const HandleSet& set);

// Requires: `set` has a handle.
records::RecordKey GetFileKey(const HandleSet& set);
locking::ShareMode GetShareMode(const HandleState& state);

// Returns true if the death of this host can lose the writes that `handle` has acknowledged.
bool CanLoseWrites(const files::Handle& handle);

}  // namespace godwit::sessions
