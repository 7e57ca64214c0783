#pragma once

#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_breaker.h"
#include "records/leases/lease_conflicts.h"
#include "records/leases/lease_table.h"
#include "records/lock_service.h"
#include "records/origin/claim_closer.h"
#include "records/origin/claim_table.h"
#include "records/origin/delegate.h"
#include "records/origin/deletion_logger.h"
#include "records/origin/link_propagator.h"
#include "records/origin/link_updater.h"
#include "records/origin/range_requests.h"
#include "records/origin/router.h"

namespace godwit::records {

// Moves claims between nodes.
class ClaimMover {
 public:
  ClaimMover(Router& router, Delegate& delegate, ClaimTable& claims, RangeRequests& ranges,
             LinkPropagator& links, DeletionLogger& deletions, LeaseTable& leases,
             LeaseBreaker& breaker, LeaseConflicts& conflicts, LinkUpdater& updater,
             ClaimCloser& closer)
      : router_(router),
        delegate_(delegate),
        claims_(claims),
        ranges_(ranges),
        links_(links),
        deletions_(deletions),
        leases_(leases),
        breaker_(breaker),
        conflicts_(conflicts),
        updater_(updater),
        closer_(closer) {}

  // Requires: the handle has no call in progress other than a blocking Lock.
  void ExportClaim(const HandleClaim& handle, proto::handover::Claim& state) const;

  // These move a claim to another node, in this order. Only Adopt changes the record.

  // At the source. Requires: the request has no outcome.
  void ExportWaiter(const LockWait& wait, proto::handover::QueuedLock& state) const;
  // At the destination. The claim holds nothing yet.
  HandleClaim& ImportClaim(const proto::handover::Claim& state);
  // Continues the request with its queue position and timeout. Uses `state` until its first
  // suspension.
  Task<Result<Version>> ImportWaiter(HandleClaim& handle, const proto::handover::QueuedLock& state,
                                     LockWait& wait);
  // At the source, which can then only discard the claim, even if `destination` dies.
  static void YieldClaim(HandleClaim& handle, NodeId destination);
  // At the destination. Makes the source's open, locks and waiters this node's, where they are in
  // the record. Fails with kFileClosed if the source has been declared dead first.
  Task<Status> Adopt(HandleClaim& handle);
  // At the source, or at a destination that does not keep the claim. Releases whatever the record
  // still has of it, without waiting. Its requests end with kRangeNotLocked.
  void DiscardClaim(HandleClaim& handle);
  // At the destination, once the source has discarded its claim or is dead. The handle can be used.
  static void CompleteAdoption(HandleClaim& handle);
  // Undoes YieldClaim after the destination's death. Fails with kFileClosed if that had adopted it.
  Task<Status> Reclaim(HandleClaim& handle);

 private:
  Task<> ReleaseAdoptedClaim(HandleClaim& handle, NodeId destination);

  Router& router_;
  Delegate& delegate_;
  ClaimTable& claims_;
  RangeRequests& ranges_;
  LinkPropagator& links_;
  DeletionLogger& deletions_;
  LeaseTable& leases_;
  LeaseBreaker& breaker_;
  LeaseConflicts& conflicts_;
  LinkUpdater& updater_;
  ClaimCloser& closer_;
};

}  // namespace godwit::records
