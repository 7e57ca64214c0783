#pragma once

#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/function.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "locking/byte_range.h"
#include "locking/entry_id.h"
#include "locking/link.h"
#include "locking/share_mode.h"
#include "records/leases/lease_types.h"
#include "records/lock_wait.h"
#include "records/record_key.h"

namespace godwit::records {

// One granted open and its locks. Owned by the LockService; valid until Close completes.
struct HandleClaim;

enum class Epoch : std::uint64_t;

// Identifies an interval in which no client of the cluster changes a file's data. Zero is none.
enum class StablePeriod : std::uint64_t {};

class ClaimCloser;
class ClaimMover;
class ClaimTable;
class Delegate;
class DeletionLogger;
class DeletionStore;
class LeaseBreaker;
class LeaseConflicts;
class LeaseTable;
class LinkPathObserver;
class LinkPropagator;
class LinkUpdater;
class BackupBypass;
class OrphanGuards;
class RangeRequests;
class RefusalVerifier;
class Router;

inline constexpr locking::RangeLock kNameLock{{0, 1}, locking::RangeMode::kExclusive};

struct OpenRequest {
  locking::ShareMode mode;
  locking::NameHash name{};  // The directory entry through which the file is opened.
  // For the target of a replacing rename: fails with kAccessDenied if the file has any handle,
  // even an attribute-only one. While it is held, other opens fail with kRetry.
  bool is_replacing = false;
  // With `is_replacing`: the handle only learns the link's state. It delays no open and no removal.
  bool is_closing = false;
  // The open and the handle's locks return their versions instead of zero, for a client that needs
  // fencing tokens. Off because only the data master assigns versions, so such a handle gains
  // nothing from delegations and hand-offs. See journal/delegations.md.
  bool needs_versions = false;
  // The handles of one session pass a waiter that one of them blocks; see locking::RangeTable.
  // Without it, the handle is a session of its own.
  std::optional<SessionId> session;
  LeaseOptions lease;
};

struct OpenGrant {
  HandleClaim* claim = nullptr;
  Version version;
  bool may_have_other_open = true;  // Of the file, at the grant.
};

// Holds an I/O reservation or a name lock. Destruction starts the release and does not wait for it.
class [[nodiscard]] ScopedLock {
 public:
  ScopedLock() = default;
  explicit ScopedLock(Callback release) : release_(std::move(release)) {}
  ScopedLock(ScopedLock&& other) noexcept : release_(std::exchange(other.release_, nullptr)) {}
  ScopedLock& operator=(ScopedLock&& other) noexcept {
    std::swap(release_, other.release_);
    return *this;
  }
  ~ScopedLock() {
    if (release_) release_();
  }

 private:
  Callback release_;
};

// The cluster-wide lock table, as the sessions of one node use it. Operations are linearizable.
// Overlapping ones of one handle take effect in call order, unless their bucket moves: its releases
// then take effect first. Operations wait while their bucket is being taken over. The service
// does not check the lease: the caller does, before it answers a client.
//
// At an Interruption of its task, an open, a probe, a reservation, a lock request without a queue
// position and a withdrawable link update fail with kWithdrawn.
class LockService {
 public:
  LockService(Router& router, Delegate& delegate, ClaimTable& claims, RangeRequests& ranges,
              LinkPropagator& links, DeletionLogger& deletions, RefusalVerifier& verifier,
              LeaseTable& leases, LeaseBreaker& breaker, OrphanGuards& guards, BackupBypass& bypass,
              LeaseConflicts& conflicts, LinkUpdater& updater, ClaimCloser& closer,
              ClaimMover& mover)
      : router_(router),
        delegate_(delegate),
        claims_(claims),
        ranges_(ranges),
        links_(links),
        deletions_(deletions),
        verifier_(verifier),
        leases_(leases),
        breaker_(breaker),
        guards_(guards),
        bypass_(bypass),
        conflicts_(conflicts),
        updater_(updater),
        closer_(closer),
        mover_(mover) {}

  // Fails with kDeletePending, kSharingViolation, or as OpenRequest::is_replacing and LeaseOptions
  // describe. A lease key that belongs to another file gives kInvalidParameter.
  Task<Result<OpenGrant>> Open(RecordKey key, OpenRequest request);

  // Returns the status that Open would, without opening.
  Task<Status> ProbeOpen(RecordKey key, OpenRequest request);

  // Returns an open that Open would conflict with. It may not have reached its origin yet.
  Task<std::optional<locking::EntryId>> FindConflictingOpen(RecordKey key, OpenRequest request);

  // Requires: `access` is a subset of the handle's access.
  Task<> ReduceAccess(HandleClaim& handle, locking::Access access);

  // Ends the handle's pending lock requests with kRangeNotLocked, and releases its locks and share
  // mode. If it was the last handle of a delete-pending link, awaits `unlink`, during which opens
  // of the link still fail, and returns its status. If that is kRetry, the OrphanRemover continues
  // in the background, and the status is kUnexpectedIoError.
  // Requires: the handle has no reservation, and no call in progress other than Lock.
  Task<Status> Close(HandleClaim& handle, Function<Task<Status>(const locking::LinkState&)> unlink);

  // Acquires all of `locks` or none. Without `wait`, a conflict fails with kLockNotGranted. With
  // it, the request queues, and can fail with kLockNotGranted (timeout, or a deadlock with its own
  // session), kCancelled, kRangeNotLocked (handle closed) or kRetry (a recovery interrupted the
  // timeout). A grant follows the breaks of read caching.
  // Requires: at least one lock, exactly one with `wait`; valid ranges; no reservation modes.
  Task<Result<Version>> Lock(HandleClaim& handle, std::span<const locking::RangeLock> locks,
                             LockWait* wait = nullptr);

  // Releases one lock on exactly `range`, an exclusive one first unless `prefers_shared` is set, or
  // fails with kRangeNotLocked. A lock whose request is still pending does not count.
  // Requires: the handle has no I/O in progress, since that may rely on the lock.
  Task<Status> Unlock(HandleClaim& handle, locking::ByteRange range, bool prefers_shared = false);

  // Keeps conflicting locks from being granted during one request, or fails with
  // kFileLockConflict. A write or a change of the size also waits for, and then excludes, the
  // overlapping ones of other handles; the caller orders those of this handle. It breaks other
  // clients' read caching, keeps new leases from being granted, and fails with kUnexpectedIoError
  // if HasOutdatedWrites. It needs no message under the handle's own lock, or if that shares
  // nothing. Requires: a valid range, and kRead, kWrite or kResize.
  Task<Result<ScopedLock>> ReserveRange(HandleClaim& handle, locking::RangeLock reservation);
  // Returns the file's current period, if the handle denies writing or its client may cache reads.
  // The period lasts while this node has one of the handles that asked for it and deny writing, or
  // has read caching, and until this node reserves a write.
  StablePeriod GetStablePeriod(HandleClaim& handle);
  bool IsStable(RecordKey key, StablePeriod period) const;
  // See FileLease::HasOutdatedWrites. A client caches changes of the size too.
  static bool HasOutdatedWrites(const HandleClaim& handle);

  // The caller of these two holds no entry lock, because a client can take 35 s to answer. Both
  // fail with kCancelled. Requires: `wait` is pending.
  Task<Status> WaitForLeaseBreak(BreakWait& wait);
  // Lets other clients close the handles that they only cache, for a rename or a deletion.
  // `is_closing` ends the handle's own lease first.
  Task<Status> BreakHandleLeases(HandleClaim& handle, bool is_closing = false);
  // For a probe of `request` that has failed with kSharingViolation. Starts to break the handle
  // caching of the opens that conflict, and returns kRetry with `wait` pending, or else the probe's
  // status.
  Task<Status> BreakCachedBlockers(RecordKey key, OpenRequest request, BreakWait& wait);
  // For a stream that is about to be removed, and whose opens the caller delays. A handle without
  // data access conflicts with no share mode, but can keep its client's cache.
  Task<Status> BreakReadLeases(RecordKey key);
  static SessionId GetSession(const HandleClaim& handle);
  // Returns true while a wait can last until a fence, which can fail for any time.
  bool HasEvictedNode() const;
  bool HasAbsentNode() const;  // Also true before the eviction.
  bool IsFenceLate() const;    // Only true once the evicted nodes' leases have ended.
  bool CanUseRelease05Formats() const;
  // For Interruption::abandoned_tasks. Requires: SetOrphanRemover was called.
  TaskScope& GetBackgroundTasks();
  ClaimMover& GetClaimMover() { return mover_; }
  LeaseTable& GetLeases() { return leases_; }
  OrphanGuards& GetOrphanGuards() const { return guards_; }
  BackupBypass& GetBackupBypass() const { return bypass_; }
  LinkPropagator& GetLinkPropagator() { return links_; }
  LeaseBreaker& GetLeaseBreaker() { return breaker_; }

  // Waits for the name lock `key`, from MakeNameKey.
  // A shared one only excludes changes of the name. Those of disjoint ranges are independent.
  Task<ScopedLock> LockName(RecordKey key, locking::RangeMode mode = locking::RangeMode::kExclusive,
                            locking::ByteRange range = kNameLock.range);
  // LockName for a key that contains a file's inode number. Its release ends this node's
  // registration, for which a later file with that number would wait if this node became silent.
  Task<ScopedLock> LockInodeName(RecordKey key);
  // Fails instead of waiting.
  Task<Result<ScopedLock>> TryLockName(RecordKey key, locking::RangeMode mode);

  // Completes when every node that has the file open and a lease knows the update, and has stored
  // a deletion or its end. Fails with kDeletePending if it adds a name to a delete-pending link,
  // with kRetry while another link with that name is being removed, and with kOtherLinkConflict
  // while one is open. After kUnexpectedIoError, a crash can change whether the link is
  // delete-pending.
  Task<Status> UpdateLink(HandleClaim& handle, locking::LinkUpdate update);
  // The same if Close follows before the client is answered. The only handle then stores nothing.
  // Sets `is_only_open` if the link had no other handle at the update.
  Task<Status> UpdateLinkBeforeClose(HandleClaim& handle, locking::LinkUpdate update,
                                     bool* is_only_open = nullptr);

  // These precede the first update of a link. The objects outlive the tasks of SetOrphanRemover.
  void SetDeletionStore(DeletionStore& store);
  void SetPathObserver(LinkPathObserver& observer);
  // `remover` removes a delete-pending link whose last claim belongs to no client. Its calls run in
  // `tasks`, so that they are destroyed before the state that they use.
  using OrphanRemover = Function<Task<Status>(RecordKey, const locking::LinkState&)>;
  // `pinner` keeps the link's directories from being renamed, while such a claim has its deletion.
  using OrphanPinner = Function<ScopedLock(const locking::LinkState&)>;
  void SetOrphanRemover(OrphanRemover remover, TaskScope& tasks, OrphanPinner pinner = nullptr);

  // Starts to give the record's state of `link` to all of its openers. Returns a request ID that
  // is pending until they have stored it.
  locking::EntryId RepeatPropagation(RecordKey key, const locking::LinkState& link);

  // Returns this node's copy, which includes every completed update, or null if there was none.
  // The pointer is valid until the caller suspends.
  const locking::LinkState* FindLinkState(const HandleClaim& handle) const;

  // Visits this node's handles whose link state lists names and is selected, closing ones included,
  // until `visitor` returns false. Takes no time for other handles. It must not change the claims.
  using RenamedLinkVisitor = Function<bool(HandleClaim&, const locking::LinkState&, bool is_open)>;
  void VisitRenamedLinks(absl::FunctionRef<bool(const locking::LinkState&)> is_selected,
                         RenamedLinkVisitor visitor) const;

 private:
  // The steps of Open after the grant. `link_epoch` is that of the grant, if it had a link state.
  Task<Status> CompleteOpen(HandleClaim& handle, std::optional<Epoch> link_epoch);
  // Closes a granted open whose request is withdrawn.
  Task<> AbandonOpen(HandleClaim& handle);
  Task<> OpenAndCloseLink(RecordKey key, locking::NameHash name, locking::EntryId request_id);
  ScopedLock ReleaseOnExit(HandleClaim& name_handle);
  Task<Result<ScopedLock>> AcquireReservation(HandleClaim& handle, locking::RangeLock reservation);

  Task<Result<ScopedLock>> ReserveWrite(HandleClaim& handle, locking::RangeLock reservation);

  Router& router_;
  Delegate& delegate_;
  ClaimTable& claims_;
  RangeRequests& ranges_;
  LinkPropagator& links_;
  DeletionLogger& deletions_;
  RefusalVerifier& verifier_;
  LeaseTable& leases_;
  LeaseBreaker& breaker_;
  OrphanGuards& guards_;
  BackupBypass& bypass_;
  LeaseConflicts& conflicts_;
  LinkUpdater& updater_;
  ClaimCloser& closer_;
  ClaimMover& mover_;
};

}  // namespace godwit::records
