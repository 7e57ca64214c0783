#pragma once

#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_set.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/wait_queue.h"
#include "records/claim_table.h"
#include "records/cluster_clock.h"
#include "records/delegate.h"
#include "records/hand_offs.h"
#include "records/lock_wait.h"
#include "records/refusal_verifier.h"
#include "records/router.h"

namespace godwit::records {

struct WaiterClaim {
  RecordKey key;
  QueuePosition position;
  locking::RangeRequest request;
};

// This node's undecided requests for locks and reservations. Only the data master decides between
// a grant and a timeout or cancel, and a hand-off counts only before either, so a request has
// exactly one outcome.
class RangeRequests {
 public:
  RangeRequests(Environment environment, Router& router, Outbox& outbox, Delegate& delegate,
                ClaimTable& claims, RefusalVerifier& verifier, const ClusterClock& clock)
      : environment_(environment),
        router_(router),
        delegate_(delegate),
        claims_(claims),
        verifier_(verifier),
        clock_(clock),
        hand_offs_(router, outbox),
        thaw_(environment.scheduler) {}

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
  void HandleHandOff(const wire::HandOff& message);

  // Returns the blocking requests that have a queue position, in any order.
  std::vector<WaiterClaim> ListWaiters() const;

  void HandleFreeze();

  // The latest generation in which any member is known to have thawed. No queue position has a
  // later one.
  Generation GetThawedGeneration() const { return thawed_generation_; }
  void ObserveThawedGeneration(Generation generation);

  // Gives every blocking request a queue position and returns them all. Each one that arrives
  // afterwards, before the thaw or another freeze, is a *late waiter*. `late_waiter_handler` must
  // send it to its data master at once, because a node that thaws earlier could otherwise overtake
  // it. Requires: every member's thawed generation was observed.
  using LateWaiterHandler = Function<void(const WaiterClaim&)>;
  std::vector<WaiterClaim> SealWaiters(LateWaiterHandler late_waiter_handler);

  // The data master was still frozen, so the queue position is valid.
  void AcceptLateWaiter(const WaiterClaim& waiter);
  // The data master had thawed. Requires: this node has too.
  void ResubmitLateWaiter(const WaiterClaim& waiter);

  // Both require that the request of `wait` has no outcome.
  WaiterClaim GetWaiterClaim(const LockWait& wait) const;
  std::optional<Duration> GetRemainingTime(const LockWait& wait) const;

  void HandleThaw();
  Task<> WaitUntilThawed();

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
  };

  QueuePosition MakeArrivalPosition(const Request& request, Generation generation) const;
  // Ends the handle's requests with kRangeNotLocked, and returns their ranges.
  std::vector<locking::RangeEntry> EndRequests(HandleClaim& handle);
  void HandleGrant(Request& request, Version grant_version);
  void StartWait(Request& request);
  void Submit(Request& request);
  void HandleResult(locking::EntryId id, const wire::OperationResult& result);
  void HandleRefusal(Request& request, std::optional<locking::EntryId> blocker);
  void HandleQueued(Request& request);
  void StartCancel(Request& request, Status status);
  void SubmitCancel(const Request& request);
  void Complete(Request& request, Result<Grant> result);
  Request* FindRequest(locking::EntryId id) const;
  std::vector<locking::EntryId> GetSortedIds() const;

  Environment environment_;
  Router& router_;
  Delegate& delegate_;
  ClaimTable& claims_;
  RefusalVerifier& verifier_;
  const ClusterClock& clock_;
  HandOffs hand_offs_;
  boost::unordered_flat_map<locking::EntryId, Request*> requests_;  // Owned by their tasks.
  absl::btree_set<std::pair<locking::EntryId, locking::EntryId>> request_ids_by_handle_;
  std::size_t unlock_count_ = 0;
  Generation thawed_generation_{};
  LateWaiterHandler late_waiter_handler_;
  WaitQueue thaw_;
};

}  // namespace godwit::records
