#pragma once

#include "records/leases/lease_table.h"
#include "records/lock_service.h"
#include "records/origin/claim_table.h"
#include "records/origin/delegate.h"
#include "records/origin/deletion_logger.h"
#include "records/origin/link_updater.h"
#include "records/origin/range_requests.h"
#include "records/origin/refusal_verifier.h"
#include "records/origin/router.h"

namespace godwit::records {

// Closes claims, and removes a deleted link after its last one, also through failures.
class ClaimCloser {
 public:
  ClaimCloser(Router& router, Delegate& delegate, ClaimTable& claims, RangeRequests& ranges,
              DeletionLogger& deletions, RefusalVerifier& verifier, LeaseTable& leases,
              LinkUpdater& updater)
      : router_(router),
        delegate_(delegate),
        claims_(claims),
        ranges_(ranges),
        deletions_(deletions),
        verifier_(verifier),
        leases_(leases),
        updater_(updater) {}

  void SetOrphanRemover(LockService::OrphanRemover remover, LockService::OrphanPinner pinner) {
    remove_orphan_ = std::move(remover);
    pin_orphan_ = std::move(pinner);
  }

  // See LockService::Close.
  Task<Status> Close(HandleClaim& handle, Function<Task<Status>(const locking::LinkState&)> unlink);
  // The steps of Close for an entry that the record has retained.
  Task<Status> CompleteClose(HandleClaim& handle,
                             Function<Task<Status>(const locking::LinkState&)> unlink);
  Task<> CloseOrphanedHandle(HandleClaim& handle);

 private:
  // Keeps the closed handle's claim on a delete-pending link until the grant of `other_open` has
  // reached its origin. A takeover discards an unanswered grant, and would otherwise find the
  // deletion in no claim. `epoch` is that of the close's result.
  Task<> CompleteCloseAfterGrant(HandleClaim& handle, locking::EntryId other_open, Epoch epoch);
  // Keeps the closed handle's claim until every opener has the deletion or is dead.
  Task<> CloseAfterPropagation(HandleClaim& handle);
  Task<> RepeatUnlink(HandleClaim& handle);
  // The steps of CompleteClose after the unlink. After a storage error, it keeps the claim.
  Task<Status> TryReleaseClosedHandle(HandleClaim& handle, bool is_removed);
  Task<> RepeatRelease(HandleClaim& handle, bool is_removed);

  Router& router_;
  Delegate& delegate_;
  ClaimTable& claims_;
  RangeRequests& ranges_;
  DeletionLogger& deletions_;
  RefusalVerifier& verifier_;
  LeaseTable& leases_;
  LinkUpdater& updater_;
  LockService::OrphanRemover remove_orphan_;
  LockService::OrphanPinner pin_orphan_;
};

}  // namespace godwit::records
