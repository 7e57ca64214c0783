#include "locking/range_table.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::locking {
namespace {

// Bounds the size of a Resolution. One hand-off in this many goes through the data master.
constexpr std::size_t kMaxSuccessorCount = 16;

// Symmetric: a shared lock must not overtake its own handle's exclusive request, which it would
// block.
bool HasConflict(const RangeRequest& request, const RangeRequest& earlier) {
  const bool is_same_owner = request.owner == earlier.owner;
  for (const RangeLock& requested : request.locks) {
    for (const RangeLock& held : earlier.locks) {
      if (HasOverlap(requested.range, held.range) &&
          (HasModeConflict(requested.mode, held.mode, is_same_owner) ||
           HasModeConflict(held.mode, requested.mode, is_same_owner))) {
        return true;
      }
    }
  }
  return false;
}

bool IsWaitingFor(const RangeRequest& request, const RangeEntry& held) {
  const RangeLock& lock = request.locks.front();
  return request.is_blocking && HasOverlap(lock.range, held.lock.range) &&
         HasModeConflict(lock.mode, held.lock.mode, request.owner == held.owner);
}

}  // namespace

RangeOutcome RangeTable::Acquire(RangeRequest request) {
  Waiter waiter{std::move(request)};
  const RangeOutcome outcome = TryGrant(waiter, waiters_.end());
  if (outcome == RangeOutcome::kWaiting) {
    const auto position = waiters_.insert(waiters_.end(), std::move(waiter));
    waiters_by_id_.emplace(position->request.id, position);
  }
  return outcome;
}

void RangeTable::Release(const RangeEntry& entry, std::vector<Resolution>& resolutions) {
  if (!granted_.Erase(entry)) {
    Cancel(entry.id, resolutions);
  } else if (MayBlockWaiter(entry.id)) {
    ResolveWaiters(resolutions);
  }
}

bool RangeTable::Cancel(EntryId id, std::vector<Resolution>& resolutions) {
  const auto waiter = FindWaiter(id);
  if (waiter == waiters_.end()) return false;
  RemoveWaiter(waiter);
  if (MayBlockWaiter(id)) ResolveWaiters(resolutions);
  return true;
}

void RangeTable::Expire(EntryId id, std::vector<Resolution>& resolutions) {
  const auto waiter = FindWaiter(id);
  if (waiter == waiters_.end()) return;
  if (!MayBlockWaiter(id)) {
    resolutions.push_back({.id = id, .blocker = FindConflictingLock(waiter->request)});
    RemoveWaiter(waiter);
    return;
  }
  waiter->request.is_blocking = false;
  ResolveWaiters(resolutions);
}

void RangeTable::CompleteHandOff(EntryId id, std::vector<Resolution>& resolutions) {
  for (auto waiter = FindWaiter(id); waiter != waiters_.end(); waiter = FindWaiter(id)) {
    const auto predecessor = granted_.FindLock(waiter->request.locks.front().range);
    GODWIT_CHECK(predecessor.has_value(), "the successor id={} has no predecessor", id);
    Release(*predecessor, resolutions);
  }
}

void RangeTable::Restore(const RangeEntry& entry) {
  GODWIT_CHECK(!granted_.HasForeignConflict(entry),
               "restored range id={} offset={} length={} conflicts", entry.id,
               entry.lock.range.offset, entry.lock.range.length);
  granted_.Insert(entry);
}

std::optional<EntryId> RangeTable::FindConflictingLock(const RangeRequest& request) const {
  for (const RangeLock& lock : request.locks) {
    if (const auto id = granted_.FindConflictingLock(request.owner, lock)) return id;
  }
  return std::nullopt;
}

bool RangeTable::IsUncontended(RangeLock lock) const {
  const RangeRequest request{.locks = {lock}};
  return !granted_.HasForeignConflict(request.GetEntry(0)) &&
         std::ranges::none_of(
             waiters_, [&](const Waiter& waiter) { return HasConflict(request, waiter.request); });
}

std::vector<RangeRequest> RangeTable::GetWaiters() const {
  std::vector<RangeRequest> requests;
  requests.reserve(waiters_.size());
  for (const Waiter& waiter : waiters_) requests.push_back(waiter.request);
  return requests;
}

RangeTable::Queue::iterator RangeTable::FindWaiter(EntryId id) {
  const auto entry = waiters_by_id_.find(id);
  return entry == waiters_by_id_.end() ? waiters_.end() : entry->second;
}

RangeTable::Queue::iterator RangeTable::RemoveWaiter(Queue::iterator waiter) {
  waiters_by_id_.erase(waiter->request.id);
  return waiters_.erase(waiter);
}

RangeOutcome RangeTable::TryGrant(Waiter& waiter, Queue::const_iterator position) {
  const RangeRequest& request = waiter.request;
  EntryId blocker{};
  std::tie(waiter.reason, blocker) = FindWaitReason(request, position);
  if (waiter.reason == WaitReason::kBlocked && !request.is_blocking) return RangeOutcome::kRefused;
  if (waiter.reason == WaitReason::kBlocked) blockers_.insert(blocker);
  has_delayed_waiter_ |= waiter.reason == WaitReason::kDelayed;
  if (waiter.reason != WaitReason::kNone) return RangeOutcome::kWaiting;
  for (std::size_t index = 0; index < request.locks.size(); ++index) {
    granted_.Insert(request.GetEntry(index));
  }
  return RangeOutcome::kGranted;
}

std::pair<RangeTable::WaitReason, EntryId> RangeTable::FindWaitReason(
    const RangeRequest& request, Queue::const_iterator position) const {
  if (const auto lock = FindConflictingLock(request)) return {WaitReason::kBlocked, *lock};
  bool is_delayed = std::ranges::any_of(request.locks, [&](RangeLock lock) {
    return granted_.HasReservationConflict(request.owner, lock);
  });
  for (auto earlier = waiters_.begin(); earlier != position; ++earlier) {
    if (!HasConflict(request, earlier->request)) continue;
    if (request.IsReservation() || !earlier->request.is_blocking) {
      is_delayed |= earlier->reason == WaitReason::kDelayed;
    } else if (!HasLockConflict(earlier->request, request.owner)) {
      return {WaitReason::kBlocked, earlier->request.id};
    }
  }
  return {is_delayed ? WaitReason::kDelayed : WaitReason::kNone, {}};
}

bool RangeTable::HasLockConflict(const RangeRequest& request, std::optional<EntryId> holder) const {
  return std::ranges::any_of(request.locks, [&](RangeLock lock) {
    return granted_.HasLockConflict(request.owner, lock, holder);
  });
}

std::vector<EntryId> RangeTable::FindSuccessors(const RangeEntry& held) const {
  std::vector<EntryId> ids;
  for (const auto& [request, reason] : waiters_) {
    const bool is_same_lock = request.locks.size() == 1 && request.locks.front() == held.lock;
    if (!is_same_lock || !IsWaitingFor(request, held) || ids.size() == kMaxSuccessorCount) break;
    ids.push_back(request.id);
  }
  return ids;
}

// One pass suffices, because a grant never changes the wait reason of an earlier waiter.
void RangeTable::ResolveWaiters(std::vector<Resolution>& resolutions) {
  std::optional<RangeEntry> last_grant;  // In a long queue it usually blocks all later waiters.
  blockers_.clear();
  has_delayed_waiter_ = false;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (last_grant && IsWaitingFor(waiter->request, *last_grant)) {
      waiter++->reason = WaitReason::kBlocked;
      continue;
    }
    const RangeOutcome outcome = TryGrant(*waiter, waiter);
    if (outcome == RangeOutcome::kWaiting) {
      ++waiter;
    } else {
      const bool is_granted = outcome == RangeOutcome::kGranted;
      if (is_granted && !waiter->request.IsReservation()) {
        last_grant = waiter->request.GetEntry(0);
        blockers_.insert(last_grant->id);
      }
      resolutions.push_back({waiter->request.id, is_granted,
                             is_granted ? std::nullopt : FindConflictingLock(waiter->request)});
      waiter = RemoveWaiter(waiter);
    }
  }
  if (last_grant && resolutions.back().id == last_grant->id) {
    resolutions.back().successors = FindSuccessors(*last_grant);
  }
}

}  // namespace godwit::locking
