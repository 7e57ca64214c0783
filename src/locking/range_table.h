#pragma once

#include <forward_list>
#include <memory>
#include <span>
#include <vector>

#include <absl/container/btree_set.h>

#include "locking/session_lock_index.h"
#include "locking/waiter_queue.h"

namespace godwit::locking {

enum class RangeOutcome : std::uint8_t { kGranted, kRefused, kWaiting };

// The final outcome of a request that waited.
struct Resolution {
  EntryId id{};
  bool is_granted = false;
  std::optional<EntryId> blocker;  // Any one of the locks that caused a refusal.
  // The first few waiters, as long as they ask for the same exclusive lock. Only requests of its
  // predecessor's handle can keep one of them from being granted when that releases the lock.
  std::vector<EntryId> successors;
  std::optional<RangeLock> lock;  // Of a granted request with one range. Only its master has this.

  friend bool operator==(const Resolution& left, const Resolution& right) {
    return left.id == right.id && left.is_granted == right.is_granted;
  }
};

// One file's byte-range locks, I/O reservations and FIFO queue.
//
// A lock request is *blocked* by a conflicting lock, or by an earlier conflicting blocking request.
// It then waits if it is blocking, and is refused otherwise. Two rules keep a session from
// deadlocking with a waiter that its own lock blocks:
// - The request passes that waiter if the lock was granted before the waiter was queued. Only
//   finitely many locks were, so the waiter cannot starve.
// - Otherwise, if the lock was granted before the request arrived, and nothing but such waiters
//   blocks the request, it is refused even if it is blocking.
// A *downgrade*, which is a shared request within its handle's exclusive lock, passes all waiters.
//
// Any request can also be *delayed*, which is never a reason to refuse it: by a conflicting
// reservation, held or waiting, and by an earlier delayed lock. So overlapping writes are granted
// in order of arrival, and I/O cannot starve locks. A delayed non-blocking lock has no queue
// position and may never be granted, so it too only delays later locks.
//
// A change only wakes the waiters that it may affect. ContinueWork decides on them, in queue order
// and in portions; any other method can be called between those.
class RangeTable {
 public:
  // Requires: IsComplete, and `request.version` exceeds every version in the table.
  RangeOutcome Acquire(RangeRequest request);

  // Removes a granted range, or the waiter that asked for it, if present. Requires: IsComplete.
  void Release(const RangeEntry& entry);

  // Removes a waiter. Returns false if `id` is not waiting.
  bool Cancel(EntryId id);

  // Makes the waiter `id`, if present, non-blocking: it is refused unless it is only delayed.
  void Expire(EntryId id);

  // Releases the lock of the successor `id` for each of its predecessors, if it is still waiting.
  void CompleteHandOff(EntryId id, Version version, std::vector<Resolution>& resolutions);

  // These give a granted range, or a waiter, the ID and owner of another handle, and return false
  // if it is absent. Requires: IsComplete.
  bool ReassignRange(const RangeEntry& entry, EntryId new_id, EntryId new_owner);
  bool ReassignWaiter(EntryId id, EntryId new_id, EntryId new_owner);

  // Adds ranges that were granted elsewhere. Beyond the first few, ContinueWork indexes them. That
  // aborts if one conflicts with another handle's.
  void Restore(std::span<const RangeEntry> entries);
  // Appends a request that was queued elsewhere, and wakes it.
  void Restore(RangeRequest waiter);

  // Removes the ranges and waiters of the selected handles. Beyond the first few ranges,
  // ContinueWork does that.
  void EraseOwners(absl::FunctionRef<bool(EntryId owner)> is_selected);

  // A *barrier* blocks requests as a lock does, but has no holder, and so may overlap any range.
  // These have consecutive IDs, and must be compatible as the locks of one handle.
  void AddBarriers(EntryId first_id, std::span<const RangeLock> locks);
  void RemoveBarriers(EntryId first_id);

  // Returns false while restored ranges are not yet indexed, or erased ones still are.
  bool IsComplete() const { return unindexed_.empty() && erased_.empty(); }
  // Acquire takes a step for each waiter that its request passes. Returns true while further calls
  // should wait until ContinueWork has charged those steps to its portions.
  bool IsThrottled() const { return uncharged_step_count_ > kMaxUnchargedStepCount; }
  bool HasWork() const {
    return !IsComplete() || IsThrottled() || (queue_ && queue_->HasWokenWaiter());
  }
  // Performs about `step_count` steps of O(log n) time. `version` is the record's.
  void ContinueWork(std::size_t step_count, Version version, std::vector<Resolution>& resolutions);

  std::optional<EntryId> FindConflictingLock(const RangeRequest& request) const;
  // Returns true if `request` would be granted at once even if `waiter` were queued. A waiter
  // without a version counts as the last.
  bool CanPassWaiter(RangeRequest request, const RangeRequest& waiter) const;
  // Returns true if a handle without locks could have `lock` without affecting any range or waiter.
  bool IsUncontended(RangeLock lock) const;
  // Returns false if no granted range conflicts with `lock` of a handle without locks.
  bool MayHaveGrantedConflict(RangeLock lock) const {
    return !unindexed_.empty() || granted_.HasForeignConflict({.lock = lock});
  }
  bool HasWaiter() const { return queue_ && queue_->GetSize() > 0; }
  bool Contains(const RangeEntry& entry) const { return granted_.Contains(entry); }
  std::size_t GetSize() const;
  std::vector<RangeEntry> GetGranted() const;
  std::vector<RangeRequest> GetWaiters() const;

 private:
  using Waiter = WaiterQueue::Waiter;

  static constexpr std::size_t kMaxUnchargedStepCount = 16384;  // About 1 ms.

  struct Decision {
    RangeOutcome outcome = RangeOutcome::kGranted;
    EntryId cause{};  // Of a wait.
    bool is_delayed = false;
    std::size_t skipped_count = 0;  // Of the conflicting waiters that its own session blocks.
  };

  // Considers the waiters before `rank`.
  Decision DecideRequest(const RangeRequest& request, WaiterQueue::Rank rank) const;
  bool IsDowngrade(const RangeRequest& request) const;
  std::optional<EntryId> FindDelayCause(const RangeRequest& request, WaiterQueue::Rank rank) const;
  // Returns the number of steps that it took.
  std::size_t ResolveWaiter(const Waiter& waiter, Version version,
                            std::vector<Resolution>& resolutions);
  void StoreDecision(const Waiter& waiter, const Decision& decision);
  RangeRequest RemoveWaiter(const Waiter& waiter);
  const Waiter* FindWaiter(EntryId id) const { return queue_ ? queue_->Find(id) : nullptr; }
  WaiterQueue& GetQueue();
  void GrantRequest(const RangeRequest& request, Version version);
  void InsertRestored(const RangeEntry& entry);
  std::vector<EntryId> FindSuccessors(RangeLock held) const;

  RangeSet granted_;
  std::forward_list<std::pair<EntryId, RangeSet>> barriers_;  // By first ID.
  SessionLockIndex session_locks_;
  std::vector<std::vector<RangeEntry>> unindexed_;  // No element is empty.
  std::vector<RangeEntry> erased_;                  // Still in `granted_`.
  std::unique_ptr<WaiterQueue> queue_;              // Null until a request waits.
  std::size_t uncharged_step_count_ = 0;
  // The delayed waiters that have passed another. The release of a lock can block them again.
  absl::btree_set<std::pair<SessionId, EntryId>> passing_waiters_;
};

}  // namespace godwit::locking
