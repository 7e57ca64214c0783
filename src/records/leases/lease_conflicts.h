#pragma once

#include "records/leases/lease_breaker.h"
#include "records/leases/lease_revocation.h"
#include "records/leases/lease_table.h"
#include "records/lock_service.h"
#include "records/origin/claim_table.h"
#include "records/origin/router.h"

namespace godwit::records {

// What an operation through `handle` takes from the other leases of its file.
Revocation MakeRevocation(const HandleClaim& handle, Caching revoked, Caching cause);

// Breaks the leases with which an operation of this node conflicts.
class LeaseConflicts {
 public:
  LeaseConflicts(Router& router, ClaimTable& claims, LeaseTable& leases, LeaseBreaker& breaker)
      : router_(router), claims_(claims), leases_(leases), breaker_(breaker) {}

  Status CheckLeaseKey(const RecordKey& key, const OpenRequest& request) const;
  bool HasOwnLeaseConflict(const RecordKey& key, const OpenRequest& request) const;
  void EncodeLeaseConflicts(const RecordKey& key, const OpenRequest& request,
                            wire::Operation::Open& message) const;
  // Returns the status of the refused open, which is kRetry if a break may remove the cause.
  Status BreakConflictingLeases(const RecordKey& key, const OpenRequest& request,
                                const wire::OperationResult& refusal);
  // Completes when every other lease of the file has been sent the break of its read caching.
  Task<Result<void>> BreakReadCaching(RecordKey key, Revocation revocation);
  // Does not wait, because a rename holds its entry locks. It reaches the leases that were granted
  // since BreakHandleLeases.
  void StartHandleBreak(const HandleClaim& handle, const wire::OperationResult& result);
  // For a handle that leaves this node, whose leases it has so far restricted locally.
  void ExcludeCachingAfterMove(const HandleClaim& handle);
  // See LockService::BreakHandleLeases.
  Task<Status> BreakHandleLeases(HandleClaim& handle, bool is_closing = false);

 private:
  Router& router_;
  ClaimTable& claims_;
  LeaseTable& leases_;
  LeaseBreaker& breaker_;
};

}  // namespace godwit::records
