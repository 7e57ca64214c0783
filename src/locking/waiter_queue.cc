#include "locking/waiter_queue.h"

namespace godwit::locking {
namespace {

// Symmetric: a shared lock must not overtake its own handle's exclusive request, which it would
// block.
bool HasQueueConflict(RangeMode first, RangeMode second, bool is_same_owner) {
  return HasModeConflict(first, second, is_same_owner) ||
         HasModeConflict(second, first, is_same_owner);
}

}  // namespace

const WaiterQueue::Waiter& WaiterQueue::Insert(RangeRequest request, Rank rank) {
  Waiter& waiter =
      waiters_.emplace_hint(waiters_.end(), rank, Waiter{std::move(request), rank})->second;
  waiters_by_id_.emplace(waiter.request.id, &waiter);
  if (waiter.request.is_blocking) InsertRanges(waiter, blocking_);
  return waiter;
}

RangeRequest WaiterQueue::Extract(const Waiter& waiter) {
  if (waiter.request.is_blocking) EraseRanges(waiter, blocking_);
  if (waiter.is_delayed) EraseRanges(waiter, delayed_);
  waiters_by_cause_.erase({waiter.cause, waiter.rank});
  waiters_by_id_.erase(waiter.request.id);
  WakeDependents(waiter.request.id);
  return std::move(waiters_.extract(waiter.rank).mapped().request);
}

void WaiterQueue::SetCause(const Waiter& waiter, EntryId cause, bool is_delayed) {
  Waiter& stored = *waiters_by_id_.at(waiter.request.id);
  waiters_by_cause_.erase({std::exchange(stored.cause, cause), waiter.rank});
  waiters_by_cause_.emplace(std::pair(cause, waiter.rank), &stored);
  if (std::exchange(stored.is_delayed, is_delayed) == is_delayed) return;
  if (is_delayed) return InsertRanges(waiter, delayed_);
  EraseRanges(waiter, delayed_);
  WakeDependents(waiter.request.id);
}

void WaiterQueue::MakeNonBlocking(const Waiter& waiter) {
  if (!std::exchange(waiters_by_id_.at(waiter.request.id)->request.is_blocking, false)) return;
  EraseRanges(waiter, blocking_);
  WakeDependents(waiter.request.id);
  Wake(waiter);
}

void WaiterQueue::Wake(const Waiter& waiter) {
  constexpr EntryId kNoCause{};
  SetCause(waiter, kNoCause, waiter.is_delayed);
  WakeDependents(kNoCause);
}

const WaiterQueue::Waiter* WaiterQueue::TakeWokenWaiter(Rank max_rank) {
  while (!wake_ups_.empty() && wake_ups_.begin()->first <= max_rank) {
    const auto [rank, cause] = wake_ups_.extract(wake_ups_.begin()).value();
    AddWakeUp(cause, rank + 1);
    const auto entry = waiters_by_cause_.find({cause, rank});
    if (entry != waiters_by_cause_.end()) return entry->second;
  }
  return nullptr;
}

const WaiterQueue::Waiter* WaiterQueue::Find(EntryId id) const {
  const auto entry = waiters_by_id_.find(id);
  return entry == waiters_by_id_.end() ? nullptr : entry->second;
}

const WaiterQueue::Waiter* WaiterQueue::FindConflict(const Indexes& indexes,
                                                     const RangeRequest& request, Rank rank,
                                                     Filter is_match) {
  if (std::ranges::all_of(indexes, &RangeIndex<IndexEntry>::IsEmpty)) return nullptr;
  const auto is_earlier = [rank](Rank other) { return other < rank; };
  for (const LockQuery& lock : MakeLockQueries({request.locks.data(), request.locks.size()})) {
    for (const RangeMode mode : kRangeModes) {
      if (!HasQueueConflict(lock.mode, mode, /*is_same_owner=*/false)) continue;
      const IndexEntry* match =
          indexes[ToInteger(mode)].Find(lock.query, is_earlier, [&](const IndexEntry& entry) {
            return is_earlier(entry.rank) &&
                   HasQueueConflict(lock.mode, mode,
                                    entry.waiter->request.owner == request.owner) &&
                   is_match(*entry.waiter);
          });
      if (match != nullptr) return match->waiter;
    }
  }
  return nullptr;
}

void WaiterQueue::InsertRanges(const Waiter& waiter, Indexes& indexes) {
  for (std::size_t index = 0; index < waiter.request.locks.size(); ++index) {
    const RangeEntry entry = waiter.request.GetEntry(index);
    indexes[ToInteger(entry.lock.mode)].Insert({entry.lock.range, entry.id, waiter.rank, &waiter});
  }
}

void WaiterQueue::EraseRanges(const Waiter& waiter, Indexes& indexes) {
  for (std::size_t index = 0; index < waiter.request.locks.size(); ++index) {
    const RangeEntry entry = waiter.request.GetEntry(index);
    indexes[ToInteger(entry.lock.mode)].Erase(entry.lock.range, entry.id);
  }
}

void WaiterQueue::AddWakeUp(EntryId cause, Rank min_rank) {
  const auto first = waiters_by_cause_.lower_bound({cause, min_rank});
  if (first != waiters_by_cause_.end() && first->first.first == cause) {
    wake_ups_.emplace(first->first.second, cause);
  }
}

}  // namespace godwit::locking
