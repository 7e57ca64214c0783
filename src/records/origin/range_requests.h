#pragma once

#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_set.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/interruption.h"
#include "effects/wait_queue.h"
#include "records/lock_wait.h"
#include "records/origin/claim_table.h"
#include "records/origin/delegate.h"
#include "records/origin/hand_offs.h"
#include "records/origin/refusal_verifier.h"
#include "records/origin/router.h"

namespace godwit::records {

class LeaseBreaker;

struct WaiterClaim {
  RecordKey key;
  locking::RangeRequest request;  // Its version is its queue position, or zero if it has none.
};

// This node's undecided requests for locks and reservations. Only the data master decides between
// a grant and a timeout or cancel, and a hand-off counts only before either, so a request has
// exactly one outcome.
class RangeRequests {
 public:
  RangeRequests(Environment environment, Router& router, Outbox& outbox, Delegate& delegate,
                ClaimTable& claims, RefusalVerifier& verifier, LeaseBreaker& breaker,
                const BucketMap& buckets)
      : environment_(environment),
        router_(router),
        delegate_(delegate),
        claims_(claims),
        verifier_(verifier),
        breaker_(breaker),
        buckets_(buckets),
        hand_offs_(buckets, router, outbox) {}

  struct Grant {
    locking::EntryId id{};
    Version version;
  };

  // See LockService::Lock. Reservations are accepted too.
  Task<Result<Grant>> Acquire(HandleClaim& handle, std::span<const locking::RangeLock> locks,
                              LockWait* wait);

  // Removes the claim, and returns the operation that releases it, unless it was delegated.
  std::optional<wire::Operation> PrepareRelease(HandleClaim& handle,
                                                const locking::RangeEntry& entry);

  // Releases those locks of a granted request that its handle, if still open, holds.
  void ReleaseGrant(const RecordKey& key, const locking::RangeRequest& granted);

  // Ends the handle's requests with kRangeNotLocked, then releases its ranges. Returns true if that
  // submitted an operation.
  bool ReleaseAll(HandleClaim& handle);

  // Does the same for a handle of which one ReleaseAll would occupy the event loop for too long.
  static bool HasManyRanges(const HandleClaim& handle);
  Task<> ReleaseInPortions(HandleClaim& handle);

  // Counts one unlock. Those that take no message never suspend, so a caller that makes thousands
  // must yield when this returns true.
  bool IsYieldDue();
  Task<> YieldToEventLoop();

  void HandleResolution(locking::Resolution resolution, Version version);
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Returns the blocking requests that have a queue position, in any order.
  std::vector<WaiterClaim> ListWaiters() const;

  // Requires: the router is frozen.
  void HandleChange();
  // Returns true for an unanswered operation that must not be repeated on a rebuilt record.
  bool IsObsolete(const wire::Operation& operation) const;

  // An imported request with a queue position is in no record until its handle is adopted.
  void EncodeImportedWaiters(const HandleClaim& handle, wire::Operation::Adopt& message) const;
  void HandleAdoption(const HandleClaim& handle, const wire::OperationResult& result);

  // Both require that the request of `wait` has no outcome.
  WaiterClaim GetWaiterClaim(const LockWait& wait) const;
  std::optional<Duration> GetRemainingTime(const LockWait& wait) const;

 private:
  struct Request {
    HandleClaim& handle;
    locking::RangeRequest ranges;
    LockWait* wait;
    WaitQueue completion;
    Timer timeout;
    Time arrival_time;
    std::optional<QueuePosition> position;
    bool is_queued = false;               // The data master has it, and will send a resolution.
    std::optional<Status> cancel_status;  // The outcome if the cancel takes effect.
    std::optional<Result<Grant>> result;
    bool is_refused = false;  // The refusal is being verified.
    bool awaits_failed_fence = false;
    Interruption* interruption = nullptr;
    std::optional<InterruptionMonitor> monitor;
  };

  // A lock that came by a hand-off, until the data master's resolution brings its version.
  struct UnversionedLock {
    RecordKey key;
    locking::RangeEntry entry;
  };

  static WaiterClaim MakeWaiterClaim(const Request& request);
  // Forgets that the data master has the request, and repeats or ends it unless it has a position.
  void RestartRequest(Request& request);
  void HandleHandOff(const wire::HandOff& message);
  void StoreHandOffVersion(locking::EntryId id, Version version);
  // Ends the handle's requests with kRangeNotLocked, and returns their ranges.
  std::vector<locking::RangeEntry> EndRequests(HandleClaim& handle);
  void HandleGrant(Request& request, Version grant_version);
  void StartWait(Request& request);
  void Submit(Request& request);
  void HandleResult(locking::EntryId id, const wire::OperationResult& result);
  void HandleRefusal(Request& request, std::optional<locking::EntryId> blocker);
  void HandleQueued(Request& request);
  void StartCancel(Request& request, Status status);
  void InterruptRequest(Request& request);
  void ScheduleWithdrawal(Request& request);
  void WithdrawNonblockingLocks();
  void SubmitCancel(const Request& request);
  // For a request that its master has removed without a decision.
  void CompleteUndecided(locking::EntryId id);
  void Complete(Request& request, Result<Grant> result);
  Request* FindRequest(locking::EntryId id) const;
  std::vector<locking::EntryId> GetSortedIds() const;
  std::vector<locking::EntryId> ListImportedRequests(const HandleClaim& handle) const;

  Environment environment_;
  Router& router_;
  Delegate& delegate_;
  ClaimTable& claims_;
  RefusalVerifier& verifier_;
  LeaseBreaker& breaker_;
  const BucketMap& buckets_;
  HandOffs hand_offs_;
  boost::unordered_flat_map<locking::EntryId, Request*> requests_;  // Owned by their tasks.
  absl::btree_set<std::pair<locking::EntryId, locking::EntryId>> request_ids_by_handle_;
  boost::unordered_flat_map<locking::EntryId, UnversionedLock> unversioned_locks_;
  std::size_t unlock_count_ = 0;
  Timer fence_timer_{environment_.scheduler};  // Pending while a fence is late.
};

}  // namespace godwit::records
