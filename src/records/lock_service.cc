#include "records/lock_service.h"

#include <algorithm>

#include "effects/interruption.h"
#include "records/leases/lease_breaker.h"
#include "records/leases/lease_grants.h"
#include "records/origin/claim_closer.h"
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
  if (const Status status = conflicts_.CheckLeaseKey(key, request); status != Status::kSuccess) {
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
  const std::optional<Version> delegation_version = conflicts_.HasOwnLeaseConflict(key, request)
                                                        ? std::nullopt
                                                        : delegate_.TryOpen(handle, request.name);
  if (delegation_version) {
    handle.StoreOpen(locking::LinkId{ToInteger(request.name)}, /*has_link_state=*/false,
                     *delegation_version);
  }
  if (request.lease.request != nullptr) {
    PrepareLeaseGrant(leases_, handle, *request.lease.request, delegation_version.has_value());
  }
  if (delegation_version) {
    if (handle.awaits_lease) co_await WaitForCachingClaim(leases_, key);
    co_return grant;
  }

  wire::Operation operation;
  EncodeOpen(request, *operation.mutable_open());
  conflicts_.EncodeLeaseConflicts(key, request, *operation.mutable_open());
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
    const Status status = conflicts_.BreakConflictingLeases(key, request, *refusal);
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
  updater_.GetBackgroundTasks().Spawn(closer_.CloseOrphanedHandle(handle));
}

bool LockService::HasAbsentNode() const { return router_.HasAbsentNode(); }

bool LockService::HasEvictedNode() const { return router_.HasEvictedNode(); }

bool LockService::CanUseRelease05Formats() const {
  return router_.GetView().cluster_version >= cluster_log::kRelease05Version;
}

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
  return closer_.Close(handle, std::move(unlink));
}

Task<Status> LockService::BreakHandleLeases(HandleClaim& handle, bool is_closing) {
  return conflicts_.BreakHandleLeases(handle, is_closing);
}

TaskScope& LockService::GetBackgroundTasks() { return updater_.GetBackgroundTasks(); }

void LockService::SetOrphanRemover(OrphanRemover remover, TaskScope& tasks, OrphanPinner pinner) {
  closer_.SetOrphanRemover(std::move(remover), std::move(pinner));
  updater_.SetBackgroundTasks(tasks);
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
  if (HasAny(handle.open.mode.share, Access::kWrite)) guard = FindReadCachingClaim(leases_, handle);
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

Task<Status> LockService::UpdateLink(HandleClaim& handle, locking::LinkUpdate update) {
  return updater_.ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/false);
}

Task<Status> LockService::UpdateLinkBeforeClose(HandleClaim& handle, locking::LinkUpdate update,
                                                bool* is_only_open) {
  return updater_.ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/true,
                                    is_only_open);
}

const locking::LinkState* LockService::FindLinkState(const HandleClaim& handle) const {
  return FindClaimedLink(handle);
}

void LockService::VisitRenamedLinks(absl::FunctionRef<bool(const locking::LinkState&)> is_selected,
                                    RenamedLinkVisitor visitor) const {
  for (const RecordKey& key : claims_.GetRenamedFiles()) {
    FileClaims& file = *claims_.Find(key);
    boost::unordered_flat_map<locking::LinkId, const locking::LinkState*> links;
    for (const LinkClaim& link : file.links) {
      if (!link.state.names.empty() && is_selected(link.state))
        links.emplace(link.state.id, &link.state);
    }
    if (links.empty()) continue;
    for (HandleClaim& handle : file.handles) {
      const auto link = links.find(handle.open.link);
      if (!handle.is_open_granted || link == links.end()) continue;
      if (!visitor(handle, *link->second, handle.open.state == locking::OpenState::kOpen)) return;
    }
  }
}

void LockService::SetDeletionStore(DeletionStore& store) { deletions_.SetStore(store); }

void LockService::SetPathObserver(LinkPathObserver& observer) {
  deletions_.SetPathObserver(observer);
}

locking::EntryId LockService::RepeatPropagation(RecordKey key, const locking::LinkState& link) {
  const locking::EntryId request_id = claims_.AllocateIds(1);
  if (link.IsReplaced()) return {};
  verifier_.AddPendingRequest(request_id, 1);
  updater_.GetBackgroundTasks().Spawn(
      OpenAndCloseLink(key, link.ListVisibleNames().front().hash, request_id));
  return request_id;
}

// An open propagates the state that it finds.
Task<> LockService::OpenAndCloseLink(RecordKey key, locking::NameHash name,
                                     locking::EntryId request_id) {
  const OpenRequest request{.name = name, .is_replacing = true, .is_closing = true};
  auto grant = co_await Open(key, request);
  while (!grant && grant.error() == Status::kRetry) {
    co_await deletions_.WaitBeforeRetry();
    grant = co_await Open(key, request);
  }
  verifier_.RemovePendingRequest(request_id);
  if (grant) co_await closer_.CloseOrphanedHandle(*grant->claim);
}

Task<Status> LockService::WaitForLeaseBreak(BreakWait& wait) { return breaker_.WaitForBreak(wait); }

SessionId LockService::GetSession(const HandleClaim& handle) { return handle.session; }

Task<Status> LockService::BreakCachedBlockers(RecordKey key, OpenRequest request, BreakWait& wait) {
  const std::optional<locking::EntryId> blocker = co_await FindConflictingOpen(key, request);
  if (!blocker) co_return co_await ProbeOpen(key, request);
  if (!LeaseBreaker::RecordBlocker(wait, *blocker)) co_return Status::kSharingViolation;
  const Revocation revocation{
      .revoked = Caching::kHandle, .cause = Caching::kHandle, .mode = request.mode};
  const NodeId node = GetOrigin(*blocker);
  // An evicted node's open stays in force until its death.
  if (router_.IsEvicted(node)) co_return Status::kSharingViolation;
  co_return breaker_.StartBreak(key, revocation, {&node, 1}, &wait) ? Status::kRetry
                                                                    : Status::kCancelled;
}

Task<Status> LockService::BreakReadLeases(RecordKey key) {
  const auto grant = co_await Open(key, {.mode = {Access::kWrite, Access::kAll}});
  if (!grant) co_return grant.error();
  const Status status = (co_await ReserveWrite(*grant->claim, {locking::MakeUnboundedRange(0),
                                                               locking::RangeMode::kResize}))
                            .map([](const ScopedLock&) { return Status::kSuccess; })
                            .value_or(Status::kWithdrawn);
  co_await closer_.CloseOrphanedHandle(*grant->claim);
  co_return status;
}

Task<Result<Version>> LockService::Lock(HandleClaim& handle,
                                        std::span<const locking::RangeLock> locks, LockWait* wait) {
  // `handle` may be destroyed before the request ends.
  const RecordKey key = handle.file->key;
  const Revocation revocation = MakeRevocation(handle, Caching::kAll, Caching::kRead);
  NoteLockRequest(leases_, key);
  const auto grant = co_await ranges_.Acquire(handle, locks, wait);
  if (!grant) co_return Fail(grant.error());
  if (co_await conflicts_.BreakReadCaching(key, revocation)) co_return grant->version;
  ranges_.ReleaseGrant(key, {grant->id, revocation.own_handle, {locks.begin(), locks.end()}});
  co_return Fail(Status::kWithdrawn);
}

Task<Result<ScopedLock>> LockService::ReserveWrite(HandleClaim& handle,
                                                   locking::RangeLock reservation) {
  const auto check_cache = [&] {
    if (IsOutdatedTruncation(leases_, handle)) return Status::kInvalidParameter;
    return HasOutdatedWrites(handle) ? Status::kUnexpectedIoError : Status::kSuccess;
  };
  if (const Status status = check_cache(); status != Status::kSuccess) co_return Fail(status);
  leases_.NoteWriteBack(handle);
  Result<ScopedLock> reserved = co_await AcquireReservation(handle, reservation);
  if (!reserved) co_return reserved;
  FileClaims& file = *handle.file;
  ++file.change_count;
  file.stable_period = {};
  ScopedLock change([this, &file, id = handle.open.id, reserved = *std::move(reserved)] {
    --file.change_count;
    NoteCompletedChange(leases_, file, id);
  });
  Revocation revocation = MakeRevocation(handle, Caching::kAll, Caching::kRead);
  if (!revocation.own_key) revocation.own_key = FindTruncationKey(leases_, handle);
  const auto broken = co_await conflicts_.BreakReadCaching(file.key, revocation);
  if (!broken) co_return Fail(broken.error());
  // Another client's write can have completed during the waits.
  if (const Status status = check_cache(); status != Status::kSuccess) co_return Fail(status);
  co_return change;
}

bool LockService::HasOutdatedWrites(const HandleClaim& handle) {
  return handle.lease != nullptr && handle.lease->lease.HasOutdatedWrites();
}

}  // namespace godwit::records
