#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <ranges>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "locking/range_request.h"

namespace godwit::locking {

// One file's waiting requests, in order. It stores why each one waits; RangeTable decides that.
//
// A waiter names one *cause*: a range or an earlier waiter that alone is reason enough to wait. It
// is *woken*, that is, due for a new decision, only when that cause changes. The cause is a
// pseudo-random one of the n candidates, so in whatever order they end, the waiter is woken
// O(log n) times on average.
class WaiterQueue {
 public:
  // Increases along the queue, and is never reused.
  using Rank = std::uint64_t;
  static constexpr Rank kEndRank = std::numeric_limits<Rank>::max();

  struct Waiter {
    RangeRequest request;
    Rank rank = 0;
    EntryId cause{};
    bool is_delayed = false;  // See RangeTable.
  };
  using Filter = absl::FunctionRef<bool(const Waiter&)>;

  // Adds a waiter without a cause. The caller must call SetCause or Wake.
  const Waiter& Append(RangeRequest request) { return Insert(std::move(request), ++last_rank_); }
  // The same at the rank of a waiter that was just extracted.
  const Waiter& Insert(RangeRequest request, Rank rank);
  // Wakes the waiters of which `waiter` was the cause.
  RangeRequest Extract(const Waiter& waiter);

  void SetCause(const Waiter& waiter, EntryId cause, bool is_delayed);
  void MakeNonBlocking(const Waiter& waiter);

  void Wake(const Waiter& waiter);
  // Wakes the waiters that have this cause. Takes O(log n) time.
  void WakeDependents(EntryId cause) { AddWakeUp(cause, /*min_rank=*/0); }
  bool HasWokenWaiter() const { return !wake_ups_.empty(); }
  // Returns the first woken waiter up to `max_rank`, which is then no longer woken; or null.
  const Waiter* TakeWokenWaiter(Rank max_rank = kEndRank);

  const Waiter* Find(EntryId id) const;
  std::size_t GetSize() const { return waiters_.size(); }
  auto GetWaiters() const { return std::views::values(waiters_); }

  // These return a waiter before `rank` that conflicts with `request` and that `is_match` accepts.
  const Waiter* FindBlocking(const RangeRequest& request, Rank rank, Filter is_match) const {
    return FindConflict(blocking_, request, rank, is_match);
  }
  const Waiter* FindDelayed(const RangeRequest& request, Rank rank, Filter is_match) const {
    return FindConflict(delayed_, request, rank, is_match);
  }

 private:
  struct IndexEntry {
    Rank GetSummary() const { return rank; }
    static Rank MergeSummaries(Rank left, Rank right) { return std::min(left, right); }

    ByteRange range;
    EntryId id{};
    Rank rank = 0;
    const Waiter* waiter = nullptr;
  };
  using Indexes = std::array<RangeIndex<IndexEntry>, kRangeModes.size()>;  // By mode.

  static const Waiter* FindConflict(const Indexes& indexes, const RangeRequest& request, Rank rank,
                                    Filter is_match);
  static void InsertRanges(const Waiter& waiter, Indexes& indexes);
  static void EraseRanges(const Waiter& waiter, Indexes& indexes);
  void AddWakeUp(EntryId cause, Rank min_rank);

  std::map<Rank, Waiter> waiters_;
  Rank last_rank_ = 0;
  absl::btree_map<EntryId, Waiter*> waiters_by_id_;
  Indexes blocking_;
  Indexes delayed_;
  absl::btree_map<std::pair<EntryId, Rank>, Waiter*> waiters_by_cause_;
  // Each element wakes the waiters with that cause, from that rank on.
  absl::btree_set<std::pair<Rank, EntryId>> wake_ups_;
};

}  // namespace godwit::locking
