#include "records/migration_policy.h"

#include <algorithm>

namespace godwit::records {
namespace {

// Another node's operation cancels this many of the dominant node's, so dominance grows only for a
// node with over three quarters of the traffic.
constexpr int kDominancePenalty = 3;

// A node that only releases or probes has no further use for the record.
bool IsAcquiring(const wire::BatchRequest& request) {
  return std::ranges::any_of(request.operations(), [](const wire::Operation& operation) {
    return operation.has_open() || operation.has_acquire();
  });
}

bool HasOtherUser(const Record& record, NodeId node) {
  return HasOtherOpener(record, node) ||
         (record.delegations && record.delegations->scopes.HasOtherHolder(node));
}

// Returns what a migration costs, in operations: a record is sent whole, and each of its
// delegations is recalled, returned and granted again.
std::size_t GetMigrationCost(const Record& record) {
  return record.table.GetSize() +
         (record.delegations ? 3 * record.delegations->scopes.GetSize() : 0);
}

// A record is one peer message. At this limit it occupies each event loop for a few milliseconds.
bool IsTooLargeToSend(const Record& record) {
  constexpr std::size_t kMaxEntryCount = 4096;
  constexpr std::size_t kEntriesPerLinkState = 256;  // It can have three paths.
  return record.table.GetSize() +
             kEntriesPerLinkState * std::ranges::distance(record.table.GetOpens().GetLinkStates()) >
         kMaxEntryCount;
}

}  // namespace

bool MigrationPolicy::ShouldMigrate(Record& record, const wire::BatchRequest& request) {
  if (IsTooLargeToSend(record)) return false;
  if (options_.migration_mode != MigrationMode::kAdaptive) return true;
  const auto requester = static_cast<NodeId>(request.requester());
  if (!HasOtherUser(record, requester)) return IsAcquiring(request);

  if (!record.usage) {
    record.usage = std::make_unique<RecordUsage>();
    environment_.counters.Increment("records.pinned");
  }
  RecordUsage& usage = *record.usage;
  if (usage.next_data_master == requester) return true;
  UpdateDominance(usage, requester, request.operations_size());
  if (std::cmp_greater(usage.dominance, options_.dominance_threshold + GetMigrationCost(record))) {
    environment_.counters.Increment("records.migrated_to_dominant_node");
    return true;
  }
  const Time now = environment_.scheduler.GetTime();
  load_.CountOperations(now, request.operations_size());
  usage.load.CountOperations(now, request.operations_size());
  return TryShedLoad(usage, requester);
}

std::uint32_t MigrationPolicy::GetLoad() {
  load_.CountOperations(environment_.scheduler.GetTime(), 0);
  return load_.GetLoad();
}

void MigrationPolicy::UpdateDominance(RecordUsage& usage, NodeId node, int operation_count) {
  usage.dominance +=
      node == usage.dominant_node ? operation_count : -kDominancePenalty * operation_count;
  if (usage.dominance <= 0) {
    usage.dominant_node = node;
    usage.dominance = 1;
  }
}

// The record's own load does not count as imbalance; otherwise a single hot record would circulate.
bool MigrationPolicy::TryShedLoad(RecordUsage& usage, NodeId requester) {
  const std::uint32_t record_load = usage.load.GetLoad();
  std::uint32_t& requester_load = peer_loads_[ToInteger(requester)];
  const std::uint32_t tolerance = options_.load_imbalance_threshold + requester_load / 2;
  if (record_load == 0 ||
      load_.GetLoad() - record_load < requester_load + record_load / 2 + tolerance) {
    return false;
  }
  load_.Subtract(std::exchange(usage.load, {}));
  requester_load += record_load;
  environment_.counters.Increment("records.migrated_for_balance");
  return true;
}

}  // namespace godwit::records
