#include "records/lock_service.h"

#include <algorithm>

#include "effects/interruption.h"
#include "records/leases/lease_breaker.h"
#include "records/origin/claim_table.h"
#include "records/origin/delegate.h"
#include "records/origin/deletion_logger.h"
#include "records/origin/link_propagator.h"
#include "records/origin/range_requests.h"
#include "records/origin/router.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

using locking::Access;
using locking::OpenState;

void EncodeOpen(const OpenRequest& request, wire::Operation::Open& message) {
  message.set_name(ToInteger(request.name));
  EncodeShareMode(request.mode, message);
  message.set_is_replacing(request.is_replacing);
  message.set_is_closing(request.is_closing);
}

struct ProbeResult {
  Status status{};
  std::optional<locking::EntryId> blocker;
};

Task<ProbeResult> ExecuteProbe(Router& router, RefusalVerifier& verifier, RecordKey key,
                               OpenRequest request, locking::EntryId request_id,
                               bool verifies_blocker) {
  wire::Operation operation;
  EncodeOpen(request, *operation.mutable_probe());
  operation.mutable_probe()->set_request_id(ToInteger(request_id));
  while (true) {
    ProbeResult probe;
    Epoch epoch{};
    probe.status = co_await router.ExecuteInterruptibly(key, operation,
                                                        [&](const wire::OperationResult& result) {
                                                          probe.blocker = DecodeBlocker(result);
                                                          epoch = router.GetEpoch();
                                                        });
    if (probe.status == Status::kWithdrawn) co_return probe;
    const auto is_verified = co_await AwaitInterruptibly(
        verifier.VerifyRefusal(key, verifies_blocker ? probe.blocker : std::nullopt, epoch));
    if (!is_verified) co_return ProbeResult{is_verified.error()};
    if (*is_verified) co_return probe;
  }
}

std::optional<locking::RangeEntry> FindLock(const HandleClaim& handle, locking::ByteRange range,
                                            bool prefers_shared) {
  return handle.ranges ? handle.ranges->FindLock(range, prefers_shared) : std::nullopt;
}

}  // namespace

Task<Result<OpenGrant>> LockService::Open(RecordKey key, OpenRequest request) {
  if (const Status status = CheckLeaseKey(key, request); status != Status::kSuccess) {
    co_return Fail(status);
  }
  OpenGrant grant{.claim = &claims_.AddHandle(key)};
  HandleClaim& handle = *grant.claim;
  handle.needs_versions = request.needs_versions;
  handle.session = request.session.value_or(SessionId{ToInteger(handle.open.id)});
  handle.open.mode = request.mode;
  handle.open.state = request.is_replacing ? OpenState::kReplacing : OpenState::kOpen;
  if (request.is_closing) handle.open.state = OpenState::kClosing;
  handle.intent = request.lease.intent;
  const std::optional<Version> delegation_version =
      HasOwnLeaseConflict(key, request) ? std::nullopt : delegate_.TryOpen(handle, request.name);
  if (delegation_version) {
    handle.StoreOpen(locking::LinkId{ToInteger(request.name)}, /*has_link_state=*/false,
                     *delegation_version);
  }
  if (request.lease.request != nullptr) {
    leases_.PrepareGrant(handle, *request.lease.request, delegation_version.has_value());
  }
  if (delegation_version) {
    if (handle.awaits_lease) co_await leases_.WaitForClaim(key);
    co_return grant;
  }

  wire::Operation operation;
  EncodeOpen(request, *operation.mutable_open());
  EncodeLeaseConflicts(key, request, *operation.mutable_open());
  operation.mutable_open()->set_id(ToInteger(handle.open.id));
  std::optional<wire::OperationResult> refusal;
  Epoch epoch{};
  bool has_link_state = false;
  bool is_confirmation_delayed = false;
  verifier_.AddPendingRequest(handle.open.id, 1);
  const Status execution_status = co_await router_.ExecuteInterruptibly(
      key, std::move(operation), [&](const wire::OperationResult& result) {
        // A closing handle keeps a deletion until this open is confirmed, and so has stored it.
        is_confirmation_delayed =
            Status{result.status()} == Status::kSuccess &&
            (result.link_state().is_delete_pending() ||
             std::ranges::any_of(handle.file->links, [](const LinkClaim& link) {
               return link.state.is_delete_pending;
             }));
        if (!is_confirmation_delayed) verifier_.RemovePendingRequest(handle.open.id);
        epoch = router_.GetEpoch();
        has_link_state = result.has_link_state();
        if (Status{result.status()} != Status::kSuccess) {
          refusal = result;
          return;
        }
        breaker_.StartReadBreak(key, result);
        const Version version = GetVersion(result);
        if (handle.needs_versions) grant.version = version;
        grant.may_have_other_open = result.may_have_other_open();
        handle.StoreOpen(locking::LinkId{result.link()}, result.has_link_state(), version);
        links_.StartPropagation(*grant.claim, result);
      });
  if (refusal) {
    leases_.RemoveHandle(handle);
    claims_.RemoveHandle(handle);
    if (execution_status == Status::kWithdrawn) co_return Fail(execution_status);
    const Status status = BreakConflictingLeases(key, request, *refusal);
    const std::optional<locking::EntryId> blocker = DecodeBlocker(*refusal);
    const bool is_final = blocker || status == Status::kDeletePending;
    if (!is_final || status != Status{refusal->status()}) co_return Fail(status);
    // An evicted node never reports again, so its open stays in force until its death.
    const bool is_blocker_evicted =
        status == Status::kSharingViolation && blocker && router_.IsEvicted(GetOrigin(*blocker));
    const auto is_verified = co_await AwaitInterruptibly(
        verifier_.VerifyRefusal(key, is_blocker_evicted ? std::nullopt : blocker, epoch));
    if (is_verified == false) co_return co_await Open(key, request);
    co_return Fail(is_verified ? status : is_verified.error());
  }
  if (is_confirmation_delayed) {
    std::ignore = co_await deletions_.LogLink(key, handle.open.link);
    verifier_.RemovePendingRequest(handle.open.id);
  }
  const std::optional<Epoch> link_epoch = has_link_state ? std::optional(epoch) : std::nullopt;
  const Status status = co_await CompleteOpen(handle, link_epoch);
  if (status == Status::kSuccess) co_return grant;
  co_await AbandonOpen(handle);
  co_return Fail(status);
}

Task<Status> LockService::CompleteOpen(HandleClaim& handle, std::optional<Epoch> link_epoch) {
  const RecordKey key = handle.file->key;
  if (link_epoch) {
    const auto is_propagated =
        co_await AwaitInterruptibly(links_.WaitUntilPropagated(handle.open.id, *link_epoch));
    if (!is_propagated) co_return is_propagated.error();
    if (!*is_propagated) {
      locking::LinkUpdate update{.is_withdrawable = true};
      const Status status = co_await UpdateLink(handle, std::move(update));
      if (status == Status::kWithdrawn) co_return status;
    }
  }
  // Otherwise a crash could restore a cancelled deletion after this handle has saved the file.
  if (!handle.file->links.empty()) {
    const Status status = co_await deletions_.LogLink(key, handle.open.link);
    if (status != Status::kSuccess && !FindLinkState(handle)->is_delete_pending) co_return status;
  }
  co_return Status::kSuccess;
}

Task<> LockService::AbandonOpen(HandleClaim& handle) {
  links_.AbandonPropagation(handle.open.id);
  leases_.RemoveHandle(handle);
  // The close can wait for a silent node, and the share mode would refuse the repeated open.
  co_await ReduceAccess(handle, Access::kNone);
  orphan_tasks_->Spawn(CloseOrphanedHandle(handle));
}

bool LockService::HasAbsentNode() const { return router_.HasAbsentNode(); }

bool LockService::HasEvictedNode() const { return router_.HasEvictedNode(); }

bool LockService::IsFenceLate() const { return router_.IsFenceLate(); }

Task<Status> LockService::ProbeOpen(RecordKey key, OpenRequest request) {
  const ProbeResult probe = co_await ExecuteProbe(
      router_, verifier_, key, request, claims_.AllocateIds(1), /*verifies_blocker=*/true);
  co_return probe.status;
}

Task<std::optional<locking::EntryId>> LockService::FindConflictingOpen(RecordKey key,
                                                                       OpenRequest request) {
  const auto [status, blocker] = co_await ExecuteProbe(
      router_, verifier_, key, request, claims_.AllocateIds(1), /*verifies_blocker=*/false);
  co_return status == Status::kDeletePending ? std::nullopt : blocker;
}

Task<> LockService::ReduceAccess(HandleClaim& handle, Access access) {
  handle.open.mode.access = access;
  if (delegate_.HasGrant(handle.open.id)) co_return;
  wire::Operation operation;
  operation.mutable_reduce_access()->set_id(ToInteger(handle.open.id));
  operation.mutable_reduce_access()->set_access(ToInteger(access));
  std::ignore = co_await router_.Execute(handle.file->key, std::move(operation));
}

Task<Status> LockService::Close(HandleClaim& handle,
                                Function<Task<Status>(const locking::LinkState&)> unlink) {
  const RecordKey key = handle.file->key;
  const auto id = ToInteger(handle.open.id);
  handle.EndGuard();
  if (RangeRequests::HasManyRanges(handle)) co_await ranges_.ReleaseInPortions(handle);
  if (ranges_.ReleaseAll(handle) && delegate_.HasGrant(handle.open.id)) {
    wire::Operation probe;  // Its answer follows those of the releases.
    probe.mutable_probe()->set_id(id);
    std::ignore = co_await router_.Execute(key, std::move(probe));
  }
  leases_.RemoveHandle(handle);
  if (delegate_.TryClose(handle.open.id)) {
    claims_.RemoveHandle(handle);
    co_return Status::kSuccess;
  }
  // The claim no longer conflicts with anything, but still carries the link state: if the other
  // handles are lost with their nodes, the repeated close gets the duty to unlink.
  handle.open.mode = {};
  const bool is_replacing =
      std::exchange(handle.open.state, OpenState::kClosing) == OpenState::kReplacing;

  wire::Operation close;
  close.set_close(id);
  bool is_retained = false;
  bool has_evicted_opener = false;
  std::optional<locking::EntryId> unconfirmed_open;
  Epoch epoch{};
  const Status status =
      co_await router_.Execute(key, std::move(close), [&](const wire::OperationResult& result) {
        is_retained = result.has_retained_state();
        if (is_retained) {
          handle.open.state = static_cast<OpenState>(result.retained_state());
          claims_.StoreLink(*handle.file, Decode(result.link_state()));
          has_evicted_opener = std::ranges::any_of(result.opener_nodes(), [this](auto node) {
            return router_.IsEvicted(static_cast<NodeId>(node));
          });
          const std::optional<locking::EntryId> other_open = DecodeBlocker(result);
          if (other_open && !verifier_.IsConfirmed(*other_open)) unconfirmed_open = other_open;
          epoch = router_.GetEpoch();
        } else {
          claims_.RemoveHandle(handle);
        }
      });
  // An evicted opener may not know the deletion, so a takeover could find it in no other claim.
  if (has_evicted_opener && handle.open.state == OpenState::kClosing &&
      FindLinkState(handle)->is_delete_pending) {
    std::ignore = co_await deletions_.LogLink(key, handle.open.link);
    orphan_tasks_->Spawn(CloseAfterPropagation(handle));
    co_return status;
  }
  if (unconfirmed_open) {
    orphan_tasks_->Spawn(CompleteCloseAfterGrant(handle, *unconfirmed_open, epoch));
    co_return status;
  }
  if (is_retained) co_return co_await CompleteClose(handle, std::move(unlink));
  if (is_replacing) router_.ReturnRecord(key);  // As for a removed file.
  co_return status;
}

Task<Status> LockService::Unlock(HandleClaim& handle, locking::ByteRange range,
                                 bool prefers_shared) {
  const auto entry = FindLock(handle, range, prefers_shared);
  if (!entry) co_return Status::kRangeNotLocked;
  std::optional<wire::Operation> release = ranges_.PrepareRelease(handle, *entry);
  if (release) std::ignore = co_await router_.Execute(handle.file->key, *std::move(release));
  if (ranges_.IsYieldDue()) co_await ranges_.YieldToEventLoop();
  co_return Status::kSuccess;
}

Task<Result<ScopedLock>> LockService::ReserveRange(HandleClaim& handle,
                                                   locking::RangeLock reservation) {
  const bool is_write =
      reservation.mode != locking::RangeMode::kRead && reservation.range.length > 0;
  return is_write ? ReserveWrite(handle, reservation) : AcquireReservation(handle, reservation);
}

Task<Result<ScopedLock>> LockService::AcquireReservation(HandleClaim& handle,
                                                         locking::RangeLock reservation) {
  if (reservation.range.length == 0) co_return ScopedLock();
  if (handle.ranges) {
    if (handle.ranges->HasLockConflict(handle.open.id, reservation)) {
      co_return Fail(Status::kFileLockConflict);
    }
    if (reservation.mode != locking::RangeMode::kResize &&
        handle.ranges->HasCoveringLock(reservation.range)) {
      if (reservation.mode == locking::RangeMode::kRead) co_return ScopedLock();
      reservation.mode = locking::RangeMode::kLockedWrite;
    }
  }
  if (!HasAny(handle.open.mode.share, locking::kDataAccess)) co_return ScopedLock();

  const auto grant = co_await ranges_.Acquire(handle, {&reservation, 1}, nullptr);
  if (!grant) co_return Fail(grant.error());
  co_return ScopedLock([this, &handle, id = grant->id, reservation] {
    if (auto release = ranges_.PrepareRelease(handle, {id, handle.open.id, reservation})) {
      router_.Submit(handle.file->key, *std::move(release));
    }
  });
}

StablePeriod LockService::GetStablePeriod(HandleClaim& handle) {
  FileClaims& file = *handle.file;
  if (file.change_count > 0 || handle.transfer) return {};
  HandleClaim* guard = &handle;
  if (HasAny(handle.open.mode.share, Access::kWrite)) guard = leases_.FindReadCachingClaim(handle);
  if (guard == nullptr) return {};
  if (!std::exchange(guard->is_guard, true)) ++file.guard_count;
  if (file.stable_period == StablePeriod())
    file.stable_period = StablePeriod{ToInteger(claims_.AllocateIds(1))};
  return file.stable_period;
}

bool LockService::IsStable(RecordKey key, StablePeriod period) const {
  const FileClaims* file = claims_.Find(key);
  return file != nullptr && period != StablePeriod() && file->stable_period == period;
}

Task<ScopedLock> LockService::LockName(RecordKey key, locking::RangeMode mode,
                                       locking::ByteRange range) {
  HandleClaim& handle = claims_.AddHandle(key);
  LockWait wait(/*timeout=*/std::nullopt, /*on_queued=*/nullptr);
  const locking::RangeLock lock{range, mode};
  std::ignore = co_await ranges_.Acquire(handle, {&lock, 1}, &wait).WithInterruption(nullptr);
  co_return ReleaseOnExit(handle);
}

Task<ScopedLock> LockService::LockInodeName(RecordKey key) {
  co_return ScopedLock([this, key, lock = co_await LockName(key)]() mutable {
    lock = ScopedLock();
    router_.ReturnRecord(key);
  });
}

Task<Result<ScopedLock>> LockService::TryLockName(RecordKey key, locking::RangeMode mode) {
  const locking::RangeLock requested{kNameLock.range, mode};
  HandleClaim& handle = claims_.AddHandle(key);
  const auto grant = co_await ranges_.Acquire(handle, {&requested, 1}, nullptr);
  ScopedLock lock = ReleaseOnExit(handle);
  if (!grant) co_return Fail(grant.error());
  co_return lock;
}

ScopedLock LockService::ReleaseOnExit(HandleClaim& name_handle) {
  return ScopedLock([this, &name_handle] {
    ranges_.ReleaseAll(name_handle);
    claims_.RemoveHandle(name_handle);
  });
}

}  // namespace godwit::records
