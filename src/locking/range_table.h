#pragma once

#include <list>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <boost/container/small_vector.hpp>

#include "base/ids.h"
#include "locking/range_set.h"

namespace godwit::locking {

// Asks for several locks atomically, or for one reservation.
struct RangeRequest {
  EntryId id{};  // That of the first range; the others follow consecutively.
  EntryId owner{};
  boost::container::small_vector<RangeLock, 1> locks;
  bool is_blocking = false;

  bool IsReservation() const { return locking::IsReservation(locks.front().mode); }
  RangeEntry GetEntry(std::size_t index) const {
    return {EntryId{ToInteger(id) + index}, owner, locks[index]};
  }

  friend bool operator==(const RangeRequest&, const RangeRequest&) = default;
};

enum class RangeOutcome : std::uint8_t { kGranted, kRefused, kWaiting };

// The final outcome of a request that waited.
struct Resolution {
  EntryId id{};
  bool is_granted = false;
  std::optional<EntryId> blocker;  // Any one of the locks that caused a refusal.
  // The first few waiters, as long as they ask for the same exclusive lock. Only requests of its
  // predecessor's handle can keep one of them from being granted when that releases the lock.
  std::vector<EntryId> successors;

  friend bool operator==(const Resolution& left, const Resolution& right) {
    return left.id == right.id && left.is_granted == right.is_granted;
  }
};

// One file's byte-range locks, I/O reservations and FIFO queue.
//
// A lock request is *blocked* by a conflicting lock, or by an earlier conflicting blocking request
// that the requester's own locks do not block. It then waits if it is blocking, and is refused
// otherwise. Any request can also be *delayed*, which is brief and never a reason to refuse it: a
// lock by a conflicting reservation, held or waiting, and a reservation by a delayed lock, so that
// I/O cannot starve locks. A delayed non-blocking lock has no ticket and may never be granted, so
// it too only delays later locks.
class RangeTable {
 public:
  RangeTable() = default;
  RangeTable(RangeTable&&) = default;
  RangeTable& operator=(RangeTable&&) = default;

  RangeOutcome Acquire(RangeRequest request);

  // Removes a granted range, or the waiter that asked for it, if present.
  void Release(const RangeEntry& entry, std::vector<Resolution>& resolutions);

  // Removes a waiter. Returns false if `id` is not waiting.
  bool Cancel(EntryId id, std::vector<Resolution>& resolutions);

  // Makes the waiter `id`, if present, non-blocking: it is refused unless it is only delayed.
  void Expire(EntryId id, std::vector<Resolution>& resolutions);

  // Releases the lock of the successor `id` for each of its predecessors, if it is still waiting.
  void CompleteHandOff(EntryId id, std::vector<Resolution>& resolutions);

  // Adds a range that was granted elsewhere. Aborts if it conflicts with another handle's.
  void Restore(const RangeEntry& entry);

  std::optional<EntryId> FindConflictingLock(const RangeRequest& request) const;
  // Returns true if a handle without locks could have `lock` without affecting any range or waiter.
  bool IsUncontended(RangeLock lock) const;
  std::size_t GetSize() const { return granted_.GetSize() + waiters_.size(); }
  const RangeSet& GetGranted() const { return granted_; }
  std::vector<RangeRequest> GetWaiters() const;

 private:
  enum class WaitReason : std::uint8_t { kNone, kDelayed, kBlocked };

  struct Waiter {
    RangeRequest request;
    WaitReason reason = WaitReason::kNone;
  };
  using Queue = std::list<Waiter>;

  Queue::iterator FindWaiter(EntryId id);
  Queue::iterator RemoveWaiter(Queue::iterator waiter);  // Returns the next one.
  // Returns false if every other waiter would still be blocked without the range or waiter `id`.
  bool MayBlockWaiter(EntryId id) const { return has_delayed_waiter_ || blockers_.contains(id); }
  // Grants the request if it can, given the waiters before `position`.
  RangeOutcome TryGrant(Waiter& waiter, Queue::const_iterator position);
  // Also returns the lock or waiter that blocks the request.
  std::pair<WaitReason, EntryId> FindWaitReason(const RangeRequest& request,
                                                Queue::const_iterator position) const;
  bool HasLockConflict(const RangeRequest& request, std::optional<EntryId> holder) const;
  std::vector<EntryId> FindSuccessors(const RangeEntry& held) const;
  void ResolveWaiters(std::vector<Resolution>& resolutions);

  RangeSet granted_;
  Queue waiters_;
  absl::btree_map<EntryId, Queue::iterator> waiters_by_id_;
  // With these, most removals need no pass over the queue, so removing n waiters is not quadratic.
  absl::btree_set<EntryId> blockers_;  // Includes one for each blocked waiter.
  bool has_delayed_waiter_ = false;
};

}  // namespace godwit::locking
