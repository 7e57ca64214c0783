#pragma once

#include <span>

#include "effects/environment.h"
#include "records/master/delegation_policy.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// The location master's side of delegations; Delegate is the other.
//
// A delegation conflicts with no entry, waiter or other delegation of its record. An operation
// whose result could depend on a grant under a delegation is suspended until that has been recalled
// and returned.
class Delegator {
 public:
  Delegator(Environment environment, const Options& options, const BucketMap& buckets,
            Outbox& outbox)
      : environment_(environment), buckets_(buckets), outbox_(outbox), policy_(options) {}

  // Sends `requester` the delegations that its `operation` suggests, where possible.
  // Requires: the record is shared, and has executed the operation.
  void OfferDelegations(const RecordKey& key, Record& record, NodeId requester,
                        const wire::Operation& operation);

  // Returns true if `operation` must wait for a return.
  bool RecallConflicts(const RecordKey& key, Record& record, const wire::Operation& operation);

  // Replaces the delegation with the grants that exist under it.
  static void HandleReturn(Record& record, const wire::DelegationReturn& message);

 private:
  void SendRecalls(const RecordKey& key, Record& record, std::span<const locking::EntryId> ids);

  Environment environment_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  DelegationPolicy policy_;
};

}  // namespace godwit::records
