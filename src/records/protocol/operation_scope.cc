#include "records/protocol/operation_scope.h"

#include <algorithm>

namespace godwit::records {
namespace {

using locking::Access;
using locking::Caching;
using locking::RangeMode;
using locking::Scope;

bool HasOpenConflict(const Scope& bound, const wire::Operation::Open& open,
                     const locking::OpenTable& opens) {
  const locking::ShareMode mode = DecodeShareMode(open);
  // A handle that shares nothing writes without a reservation, so its open breaks read caching.
  const bool is_sole_writer =
      HasAny(mode.access, Access::kWrite) && !HasAny(mode.share, locking::kDataAccess);
  const bool involves_all_openers = open.is_replacing() || !opens.GetLinkStates().empty();
  return HasModeConflict(mode, bound.mode) || bound.has_link_state ||
         (involves_all_openers && bound.has_open) ||
         HasAny(bound.caching, static_cast<Caching>(open.conflicting_caching())) ||
         (is_sole_writer && HasAny(bound.caching, Caching::kRead));
}

bool HasRangeConflict(const Scope& bound, const wire::RangeRequest& request) {
  return std::ranges::any_of(request.entries(), [&](const wire::RangeEntry& entry) {
    const locking::RangeLock lock = Decode(entry).lock;
    return bound.HasRangeConflict(lock) ||
           (BreaksReadCaching(lock.mode) && HasAny(bound.caching, Caching::kRead));
  });
}

void AddAdoptedEntries(const wire::Operation::Adopt& adopt, Scope& scope) {
  scope.AddEntry(Decode(adopt.open()));
  for (const locking::RangeEntry& entry : Decode(adopt.previous_ranges())) {
    scope.AddRange(entry.lock);
  }
  for (const wire::Operation::Adopt::Waiter& waiter : adopt.waiters()) {
    scope.AddRange(Decode(waiter.request().entries(0)).lock);
  }
}

}  // namespace

bool PrecedesLockedWrites(const wire::Operation& operation) {
  if (!operation.has_acquire()) return false;
  // Office, SQLite and FoxPro signal by locks above this, where nobody writes. A delegation would
  // deny other nodes their leases; a first write there obtains it.
  constexpr std::uint64_t kMinSignalOffset = std::uint64_t{1} << 30;
  const auto [range, mode] = Decode(operation.acquire().entries(0)).lock;
  const bool is_name_lock = operation.acquire().session() == 0;
  return mode == RangeMode::kLockedWrite ||
         (mode == RangeMode::kExclusive && !is_name_lock && range.offset < kMinSignalOffset);
}

Scope GetScope(const wire::Operation& operation) {
  Scope scope;
  if (operation.has_open()) scope.AddOpen(DecodeShareMode(operation.open()));
  scope.has_link_state = operation.has_update_link() || operation.open().is_replacing();
  scope.caching = static_cast<Caching>(operation.acquire_caching().caching());
  for (const wire::RangeEntry& entry : operation.acquire().entries()) {
    scope.AddRange(Decode(entry).lock);
  }
  if (PrecedesLockedWrites(operation)) scope.AddUnlimitedRange(RangeMode::kLockedWrite);
  if (operation.has_adopt()) AddAdoptedEntries(operation.adopt(), scope);
  return scope;
}

void WidenScope(Scope& scope) {
  for (const locking::RangeLock lock : std::exchange(scope.ranges, {})) {
    scope.AddUnlimitedRange(lock.mode);
  }
  if (HasAny(scope.mode.access, Access::kRead)) scope.AddUnlimitedRange(RangeMode::kRead);
  if (HasAny(scope.mode.access, Access::kWrite)) scope.AddAllRanges();
  scope.has_link_state |= HasAny(scope.mode.access, Access::kDelete);
}

bool HasBoundConflict(const Scope& bound, const wire::Operation& operation,
                      const locking::OpenTable& opens) {
  switch (operation.kind_case()) {
    case wire::Operation::kOpen:
      return HasOpenConflict(bound, operation.open(), opens);
    case wire::Operation::kProbe:
      // With an ID, it asks only about caching, or only follows its handle's operations.
      return operation.probe().id() == 0
                 ? HasOpenConflict(bound, operation.probe(), opens)
                 : HasAny(bound.caching,
                          static_cast<Caching>(operation.probe().conflicting_caching()));
    case wire::Operation::kUpdateLink:
      return bound.has_open || bound.has_link_state || HasAny(bound.caching, Caching::kHandle);
    case wire::Operation::kClose: {  // It must know whether it is the last.
      const locking::LinkState* link = opens.FindLinkState(locking::EntryId{operation.close()});
      return bound.has_open && link != nullptr && link->NeedsUnlink();
    }
    case wire::Operation::kAcquire:
      return HasRangeConflict(bound, operation.acquire());
    case wire::Operation::kAcquireCaching:  // It gets nothing instead of waiting.
    case wire::Operation::kAdopt:           // It adds nothing that the record lacks.
    case wire::Operation::kReduceAccess:
    case wire::Operation::kReduceCaching:
    case wire::Operation::kRelease:
    case wire::Operation::kRemove:
    case wire::Operation::kCancel:
    case wire::Operation::kExpire:
    case wire::Operation::kWithdraw:
    case wire::Operation::kHandOff:
    case wire::Operation::KIND_NOT_SET:
      break;
  }
  return false;
}

bool IsBehindWaiter(const locking::WaiterQueue& waiters, const wire::Operation& operation,
                    const locking::RangeTable& ranges) {
  constexpr std::size_t kMaxStepCount = 256;  // Bounds the time of one call.
  if (waiters.GetSize() == 0 || !operation.has_acquire()) return false;
  const locking::RangeRequest request = Decode(operation.acquire());
  std::size_t step_count = 0;
  const auto must_precede = [&](const locking::WaiterQueue::Waiter& waiter) {
    step_count += request.locks.size();
    return step_count > kMaxStepCount || !ranges.CanPassWaiter(request, waiter.request);
  };
  return !request.IsReservation() &&
         waiters.FindBlocking(request, locking::WaiterQueue::kEndRank, must_precede) != nullptr;
}

}  // namespace godwit::records
