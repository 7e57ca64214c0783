#include "records/master/migration_policy.h"

#include <algorithm>

namespace godwit::records {
namespace {

// A node that only releases or probes has no further use for the record.
bool IsAcquiring(const wire::BatchRequest& request) {
  return std::ranges::any_of(request.operations(), [](const wire::Operation& operation) {
    return operation.has_open() || operation.has_acquire();
  });
}

// A range belongs to an open in the record, or to one under a delegation, unless it is a name lock.
bool MayHaveOtherUser(const Record& record, NodeId node) {
  const bool is_name_lock = record.table.GetOpens().GetSize() == 0 && record.table.GetSize() > 0;
  return is_name_lock || record.delegations || HasOtherOpener(record, node);
}

}  // namespace

bool ShouldMigrate(Record& record, NodeId requester, const wire::BatchRequest& request,
                   const Options& options) {
  if (MayHaveOtherUser(record, requester) || record.table.GetSize() > options.max_migration_size) {
    if (!record.usage) record.usage = std::make_unique<RecordUsage>();
    record.usage->consecutive_batch_count = 0;
    return false;
  }
  if (!IsAcquiring(request) || !record.table.GetOpens().GetLinkStates().empty()) return false;
  if (!record.usage) return true;
  RecordUsage& usage = *record.usage;
  if (std::exchange(usage.last_requester, requester) != requester) {
    usage.consecutive_batch_count = 0;
  }
  return ++usage.consecutive_batch_count >= options.min_consecutive_batch_count;
}

}  // namespace godwit::records
