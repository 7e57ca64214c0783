#pragma once

#include <optional>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/wait_queue.h"
#include "records/claim_table.h"
#include "records/cluster_clock.h"
#include "records/lock_wait.h"
#include "records/router.h"

namespace godwit::records {

// A waiter's position in its queue. Its origin keeps it, so the order survives any failure.
struct Ticket {
  // The record's version when the request was queued. A request that reached no data master
  // follows all those of its origin's last thawed generation.
  Version version;
  Duration arrival_time{};  // Orders such requests, by the ClusterClock.

  friend auto operator<=>(const Ticket&, const Ticket&) = default;
};

struct WaiterClaim {
  RecordKey key;
  Ticket ticket;
  locking::RangeRequest request;
};

// This node's undecided requests for locks and reservations. Only the data master decides between
// a grant and a timeout or cancel, so a request has exactly one outcome.
class RangeRequests {
 public:
  RangeRequests(Environment environment, Router& router, ClaimTable& claims,
                const ClusterClock& clock)
      : environment_(environment),
        router_(router),
        claims_(claims),
        clock_(clock),
        thaw_(environment.scheduler) {}

  struct Grant {
    locking::EntryId id{};
    Version version;
  };

  // See LockService::Lock. Reservations are accepted too.
  Task<Result<Grant>> Acquire(HandleClaim& handle, std::span<const locking::RangeLock> locks,
                              LockWait* wait);

  // Removes the claim, and returns the operation that releases it.
  static wire::Operation PrepareRelease(HandleClaim& handle, const locking::RangeEntry& entry);

  // Ends the handle's requests with kRangeNotLocked, then releases its ranges.
  void ReleaseAll(HandleClaim& handle);

  void HandleResolution(locking::Resolution resolution, Version version);

  void HandleFreeze();

  // Gives every blocking request a ticket and returns them all. From then until HandleThaw, new
  // ones fail with kRetry: a node that thaws earlier could otherwise overtake them.
  std::vector<WaiterClaim> SealWaiters();

  void HandleThaw();
  Task<> WaitUntilThawed();

 private:
  struct Request;

  void Submit(Request& request);
  void HandleResult(locking::EntryId id, const wire::OperationResult& result);
  void HandleQueued(Request& request);
  void StartCancel(Request& request, Status status);
  void SubmitCancel(const Request& request);
  void Complete(Request& request, Result<Grant> result);
  Request* FindRequest(locking::EntryId id) const;
  std::vector<locking::EntryId> GetSortedIds() const;

  Environment environment_;
  Router& router_;
  ClaimTable& claims_;
  const ClusterClock& clock_;
  boost::unordered_flat_map<locking::EntryId, Request*> requests_;  // Owned by their tasks.
  Generation thawed_generation_{};
  bool is_sealed_ = false;
  WaitQueue thaw_;
};

}  // namespace godwit::records
