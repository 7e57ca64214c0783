#include "files/handles/range_locker.h"

#include <boost/container/small_vector.hpp>

#include "effects/interruption.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/handle_table.h"
#include "files/io/cache_owners.h"
#include "locking/range_set.h"
#include "records/leases/lease_table.h"
#include "records/lock_service.h"

namespace godwit::files {
namespace {

using RangeLocks = boost::container::small_vector<locking::RangeLock, 1>;

Result<RangeLocks> ParseLocks(std::span<const LockElement> elements) {
  RangeLocks locks;
  for (const auto& [range, flags, prefers_shared] : elements) {
    const std::uint32_t mode = flags & ~LockElement::kFailImmediately;
    const bool is_blocking = mode == flags;
    if ((mode != LockElement::kShared && mode != LockElement::kExclusive) ||
        (is_blocking && elements.size() > 1)) {
      return Fail(Status::kInvalidParameter);
    }
    if (!range.IsValid()) return Fail(Status::kInvalidLockRange);
    locks.push_back({range, mode == LockElement::kShared ? locking::RangeMode::kShared
                                                         : locking::RangeMode::kExclusive});
  }
  return locks;
}

// The lock table compares a request's ranges with those of other requests only.
bool HasInternalConflict(const RangeLocks& locks) {
  if (locks.size() == 1) return false;
  constexpr locking::EntryId kOwner{};
  locking::RangeSet earlier_locks;
  for (const locking::RangeLock& lock : locks) {
    if (earlier_locks.HasLockConflict(kOwner, lock)) return true;
    earlier_locks.Insert({locking::EntryId{earlier_locks.GetSize()}, kOwner, lock});
  }
  return false;
}

}  // namespace

// Requires: no other unlock of the handle has set `is_unlocking`.
Task<Status> RangeLocker::UnlockRanges(Handle& handle, std::span<const LockElement> elements) {
  const HandleTable::Call call(handles_, handle);
  // I/O in progress may rely on a lock, so later calls are held back until the last release. A
  // single release that need not wait takes effect at once, and holds nothing back.
  const bool is_exclusive = handle.io_count > 0 || elements.size() > 1;
  if (is_exclusive) handle.is_unlocking = true;
  Status status = Status::kSuccess;
  if (handle.io_count > 0) {
    while (handle.io_count > 0) co_await handles_.WaitForProgress();
    if (HasWithdrawnPredecessor(co_await GetInterruption())) status = Status::kWithdrawn;
  }

  for (const auto& [range, flags, prefers_shared] : elements) {
    if (status != Status::kSuccess) break;
    if (flags != LockElement::kUnlock) {
      status = Status::kInvalidParameter;
    } else if (!range.IsValid()) {
      status = Status::kInvalidLockRange;
    } else {
      status = co_await locks_.Unlock(GetDataClaim(handle), range, prefers_shared);
    }
  }
  if (is_exclusive) {
    handle.is_unlocking = false;
    handles_.NotifyProgress();
  }
  co_return status;
}

Task<Result<Version>> RangeLocker::ChangeLocks(Handle& handle,
                                               std::span<const LockElement> elements,
                                               records::LockWait* wait) {
  if (elements.empty() || (handle.is_directory && !handle.stream))
    co_return Fail(Status::kInvalidParameter);
  if (!HasAny(GetDataAccess(handle), AccessMask::kReadData | AccessMask::kWriteData)) {
    co_return Fail(Status::kAccessDenied);
  }
  if (handle.is_unlocking) {
    const HandleTable::Call call(handles_, handle);
    if (!co_await handles_.WaitForUnlock(handle)) co_return Fail(Status::kWithdrawn);
  }

  profiler_.CountRequest(&FileActivity::lock_count, handle);
  if ((elements.front().flags & LockElement::kUnlock) != 0) {
    const Status status = co_await UnlockRanges(handle, elements);
    if (status != Status::kSuccess) co_return Fail(status);
    co_return Version{};
  }
  const auto locks = ParseLocks(elements);
  if (!locks) co_return Fail(locks.error());
  if (HasInternalConflict(*locks)) co_return Fail(Status::kLockNotGranted);
  if ((elements.front().flags & LockElement::kFailImmediately) != 0) wait = nullptr;
  if (handle.claim->must_record_lock && !handle.stream) {
    const HandleTable::Call call(handles_, handle);
    const auto lease = records::LeaseTable::GetState(*handle.claim);
    const Status status =
        co_await cache_owners_.RecordLock(handle, lease ? lease->key : std::nullopt);
    if (status == Status::kWithdrawn) co_return Fail(status);
    // Storage that refuses the record, such as a snapshot, must not prevent locks.
    handle.claim->must_record_lock = false;
    if (handle.is_closing) co_return Fail(Status::kFileClosed);
  }
  // Close does not wait for this request, so `handle` may be destroyed before it ends.
  co_return co_await locks_.Lock(GetDataClaim(handle), {locks->data(), locks->size()}, wait);
}

}  // namespace godwit::files
