#pragma once

#include "records/master/record.h"
#include "records/options.h"

namespace godwit::records {

// Counts `request`, and returns true if the location master should answer it with the record.
//
// A record migrates only if all of its entries are the requester's. So whoever loses a migrated
// record, to a crash or to a move of its bucket, loses no other node's entry. The other conditions
// affect only speed; see journal/migration-policy.md.
bool ShouldMigrate(Record& record, NodeId requester, const wire::BatchRequest& request,
                   const Options& options);

}  // namespace godwit::records
