#pragma once

#include "records/master/record.h"

// The data master's part in file leases. It knows no client's lease: each node has one *caching
// entry* that covers all of its clients', and arbitrates among those itself (see LeaseTable).
//
// The master never waits for a break. An operation's result names the other nodes whose entries
// conflict with it, and the operation's origin asks those to break their leases.
namespace godwit::records {

// Adds to the node's entry what no other node's entry or delegation conflicts with, and returns
// that.
locking::Caching AcquireCaching(Record& record, const wire::Operation::Caching& request);

// Returns true if `open` must follow a lease break, unless its share mode is refused anyway.
bool HasLeaseConflict(const Record& record, const wire::Operation::Open& open);

// Adds the nodes whose leases `operation` must break to its otherwise complete `result`.
void DescribeCachingConflicts(Record& record, const wire::Operation& operation,
                              wire::OperationResult& result);

// Returns the other nodes' delegations that keep `request` from getting read caching, or an
// adoption from getting all of its caching. Requires: the record has delegations.
std::vector<locking::EntryId> FindDelegationsAgainstCaching(
    Record& record, const wire::Operation::Caching& request);

// Returns false if a grant under `scope` would have to break a lease on a node other than `node`.
bool IsCompatibleWithCaching(const Record& record, NodeId node,
                             const locking::DelegationScope& scope);

}  // namespace godwit::records
