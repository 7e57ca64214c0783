#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "files/file_service.h"
#include "files/handles/handle.h"
#include "godwit/proto/durable.pb.h"
#include "records/leases/lease_codec.h"
#include "records/leases/lease_table.h"
#include "records/master/handle_end.h"
#include "sessions/continuity/durable_request.h"
#include "sessions/handle_extension.h"
#include "sessions/ids.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

using proto::durable::HandleSet;
using proto::handover::Durability;
using proto::handover::HandleState;
using records::DecodeLease;
using records::HandleEnd;

struct LockOrder {
  bool operator()(locking::RangeLock left, locking::RangeLock right) const {
    return std::tie(left.range.offset, left.range.length, left.mode) <
           std::tie(right.range.offset, right.range.length, right.mode);
  }
};
using LockSet = absl::btree_multiset<locking::RangeLock, LockOrder>;

// A lock request of a durable handle.
struct LockChange {
  bool IsUnlock() const {
    return !elements.empty() && (elements[0].flags & files::LockElement::kUnlock) != 0;
  }
  // Adds its ranges to `locks`, or removes those that are there.
  void ApplyTo(LockSet& locks) const;
  // Without elements, it has failed, and erases the number of its sequence index.
  void Encode(proto::durable::LockChange& message) const;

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

  // Keeps it from reconnecting. The first cause counts.
  void MarkDiscarded(HandleEnd cause) {
    is_discarded = true;
    end_cause = end_cause.value_or(cause);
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
  LockSet ListLocks() const;

  // Copies the present paths of `handle` to `durability`.
  void UpdatePaths(const files::FileService& files);
  void ExportState(files::FileService& files, Time now, HandleState& state);
  // Has the answered lock requests and the announced unlocks, and the caching that no break can
  // have ended.
  void ExportBackup(files::FileService& files, Time now, HandleSet& backup);
  // Returns true if a path or the fixed time has changed since ExportState.
  bool IsExportOutdated(const files::FileService& files) const;

  HandleId id{};
  Durability durability;
  files::Handle* handle = nullptr;              // Null once it is closed.
  records::HandleClaim* claim = nullptr;        // Null once it is removed.
  std::optional<FileTime> exported_fixed_time;  // See files::Handle::fixed_modification_time.
  Phase phase = Phase::kAttached;
  std::optional<HandleEnd> end_cause;  // Absent for a copy of a handle that continues elsewhere.
  bool is_discarded = false;           // The server is closing it.
  bool is_moving = false;              // With its connection.
  bool is_opening = false;             // No break may precede the answer to its create.
  // This host's cache may have acknowledged writes, so no backup may restore the handle.
  bool has_volatile_writes = false;
  std::uint32_t change_event_count = 0;  // The starts and ends of such changes.
  bool has_restored_lease = false;       // It has been an orphan, so others of its lease can join.
  // The handle cannot reconnect until these have stored their sequence numbers, or are undone.
  int running_lock_request_count = 0;
  // Those of them whose effect on the claim may be ahead of `durability.lock_sequences`.
  int unsequenced_request_count = 0;
  // The locks that agree with the sequences: during those requests, and also between them beyond
  // kMaxResentLockCount. Absent if they are too many.
  std::optional<LockSet> answered_locks;
  // Those that a backup shows as successful, although they are in progress.
  std::vector<const LockChange*> announced_changes;

  std::vector<NodeId> backup_nodes;    // Those that have been sent its latest copy, by rank.
  std::vector<NodeId> outdated_nodes;  // Those that have not confirmed the removal of theirs.
  std::uint32_t backup_version = 0;
  bool can_append_to_backups = false;     // The cluster version allows that.
  std::size_t appended_change_count = 0;  // Since its first node has got a whole copy.
  // The first of `backup_nodes` has just joined or returned, and the others are its substitutes.
  bool has_substitute_backups = false;
  // The nodes on whose copies later ones rely, in that order. Each keeps its copy, even an outdated
  // one, until the later ones are gone.
  std::vector<NodeId> anchors;
  std::uint32_t anchor_version = 0;  // Counts the changes of `anchors`.
  int withdrawal_count = 0;          // In progress.
  int caching_withdrawal_count = 0;  // In progress.
  int upgrade_count = 0;  // Opens in progress that are about to give its lease write caching.
  bool has_exported_write_caching = false;  // In its latest backup.
  int acknowledgement_count = 0;            // In progress. Its client has sent its cached writes.
  bool is_backup_suspended = false;         // During a move, its copies can only be withdrawn.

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
  // Returns the target of a rename in progress, or an empty string.
  std::string GetNextPath() const;
  // Returns true if each request that conflicts with it breaks its lease first.
  bool CanYieldToConflicts() const;
  Duration GetGracePeriod() const;
};

using DurableHandlePointer = std::shared_ptr<DurableHandle>;
using HandleFilter = absl::FunctionRef<bool(const Durability&)>;

// Moves the `lock_changes` of `backup` into its handle's state.
void ApplyLockChanges(HandleSet& backup);

// Returns the path by which a client of `tree` names a link, or nullopt if that is outside of it.
std::optional<std::string> FindClientPath(const files::Tree& tree, std::string_view link_path);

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
