#include "records/data_master.h"

#include "records/codec.h"
#include "records/origin.h"

namespace godwit::records {
namespace {

// An operation does this much of its table's work itself, which is usually all. It includes the
// grant to the first waiter, on which a hand-off relies.
constexpr std::size_t kImmediateStepCount = 16;
// One iteration of the event loop does this much of the rest, in about 1 ms.
constexpr std::size_t kScheduledStepCount = 1024;

}  // namespace

DataMaster::DataMaster(Environment environment, const Options& options, const ClaimTable& claims,
                       Outbox& outbox, MigrationPolicy& policy, RecordLocator& locator,
                       ResolutionHandler resolution_handler,
                       RequestHandler deferred_request_handler,
                       CompletionHandler completion_handler)
    : environment_(environment),
      options_(options),
      outbox_(outbox),
      policy_(policy),
      locator_(locator),
      resolution_handler_(std::move(resolution_handler)),
      deferred_request_handler_(std::move(deferred_request_handler)),
      completion_handler_(std::move(completion_handler)),
      store_(claims, options.recent_record_capacity),
      delegator_(environment, options, outbox),
      vacuum_timer_(environment.scheduler),
      work_timer_(environment.scheduler) {}

void DataMaster::StartGeneration(Generation generation) {
  generation_ = generation;
  vacuum_timer_.Cancel();
  keys_with_work_.clear();
  work_timer_.Cancel();
  pindowns_.clear();
}

Record& DataMaster::ImportRecord(const RecordKey& key, const wire::BatchReply& reply) {
  Record& record = store_.Create(key);
  record.sequence_number = SequenceNumber{reply.sequence_number()};
  record.table.ImportContents(Decode(reply.record()));
  ContinueWork(key, record, kScheduledStepCount);
  if (reply.is_contended() && options_.migration_mode == MigrationMode::kSticky) StartPindown(key);
  return record;
}

void DataMaster::RestoreWaiter(const RecordKey& key, locking::RangeRequest request) {
  Record& record = *store_.Find(key);
  record.table.GetRanges().Restore(std::move(request));
  ContinueWork(key, record, kImmediateStepCount);
}

std::optional<wire::OperationResult> DataMaster::TryLocalOperation(
    const RecordKey& key, Record& record, const wire::Operation& operation) {
  if (!PrepareOperation(key, record, operation)) return std::nullopt;
  policy_.CountLocalOperation(record);
  return ExecuteOperation(key, record, operation);
}

bool DataMaster::TryServeRequest(const RecordKey& key, Record& record,
                                 const wire::BatchRequest& request) {
  if (const auto pindown = pindowns_.find(key); pindown != pindowns_.end()) {
    pindown->second.deferred_requests.push_back(request);
    environment_.counters.Increment("records.deferred_by_pindown");
    return true;
  }
  for (const wire::Operation& operation : request.operations()) {
    PrepareOperation(key, record, operation);
  }
  if (!record.IsReady()) return false;
  if (!policy_.ShouldMigrate(record, request)) {
    ExecuteBatch(key, record, request);
    return true;
  }
  if (record.delegations) {
    record.usage->next_data_master = static_cast<NodeId>(request.requester());
    delegator_.RecallAll(key, record);
    return false;
  }
  MigrateRecord(key, record, request);
  return true;
}

void DataMaster::HandleResolutions(const wire::RecordMessage& message) {
  for (const wire::Resolution& resolution : message.resolutions()) {
    resolution_handler_(Decode(resolution),
                        {generation_, SequenceNumber{resolution.sequence_number()}});
  }
}

void DataMaster::ExecuteBatch(const RecordKey& key, Record& record,
                              const wire::BatchRequest& request) {
  wire::BatchReply reply;
  Encode(key, *reply.mutable_key());
  for (const wire::Operation& operation : request.operations()) {
    *reply.add_results() = ExecuteOperation(key, record, operation);
  }
  const auto requester = static_cast<NodeId>(request.requester());
  *outbox_.GetMessage(requester).add_replies() = std::move(reply);
  environment_.counters.Increment("records.forwarded_operations", request.operations_size());
  if (!record.usage) return;
  record.usage->last_batch_ids[requester] = request.batch_id();
  for (const wire::Operation& operation : request.operations()) {
    delegator_.OfferDelegations(key, record, requester, operation);
  }
}

void DataMaster::MigrateRecord(const RecordKey& key, Record& record,
                               const wire::BatchRequest& request) {
  const auto requester = static_cast<NodeId>(request.requester());
  record.IncrementSequenceNumber();
  wire::BatchReply& reply = *outbox_.GetMessage(requester).add_replies();
  Encode(key, *reply.mutable_key());
  Encode(record.table.ExportContents(), *reply.mutable_record());
  reply.set_sequence_number(ToInteger(record.sequence_number));
  reply.set_is_contended(request.hop_count() > 1);

  locator_.AnnounceMigration(key, {record.sequence_number, request.batch_id(), requester},
                             GetOpenerNodes(record));
  store_.Erase(key);
  environment_.counters.Increment("records.migrated");
}

void DataMaster::StartPindown(const RecordKey& key) {
  Pindown& pindown = pindowns_.try_emplace(key, environment_.scheduler).first->second;
  pindown.timer.Start(options_.pindown_time, [this, key] {
    const auto expired = pindowns_.extract(key);
    for (const wire::BatchRequest& request : expired.mapped().deferred_requests) {
      deferred_request_handler_(request);
    }
  });
}

wire::OperationResult DataMaster::ExecuteOperation(const RecordKey& key, Record& record,
                                                   const wire::Operation& operation) {
  std::vector<locking::Resolution> resolutions;
  wire::OperationResult result = ApplyOperation(record, generation_, operation, resolutions);
  ContinueWork(key, record, kImmediateStepCount, std::move(resolutions));
  if (store_.NeedsVacuum() && !vacuum_timer_.IsPending()) {
    vacuum_timer_.Start({}, [this] { VacuumRecords(); });
  }
  return result;
}

bool DataMaster::PrepareOperation(const RecordKey& key, Record& record,
                                  const wire::Operation& operation) {
  if (record.table.IsComplete()) {
    delegator_.RecallConflicts(key, record, operation);
  } else {
    ScheduleWork(key);
  }
  return record.IsReady();
}

void DataMaster::ContinueWork(const RecordKey& key, Record& record, std::size_t step_count,
                              std::vector<locking::Resolution> resolutions) {
  if (record.table.HasWork()) {
    record.table.GetRanges().ContinueWork(step_count, {generation_, record.sequence_number},
                                          resolutions);
    if (record.table.HasWork()) ScheduleWork(key);
  }
  for (const locking::Resolution& resolution : resolutions) {
    record.IncrementSequenceNumber();
    SendResolution(resolution, record.sequence_number);
  }
}

void DataMaster::ScheduleWork(const RecordKey& key) {
  keys_with_work_.insert(key);
  if (!work_timer_.IsPending()) work_timer_.Start(1us, [this] { RunScheduledWork(); });
}

// The records take turns, so that a large one does not delay the others.
void DataMaster::RunScheduledWork() {
  auto next = keys_with_work_.upper_bound(last_work_key_);
  if (next == keys_with_work_.end()) next = keys_with_work_.begin();
  const RecordKey key = last_work_key_ = keys_with_work_.extract(next).value();
  if (!keys_with_work_.empty()) ScheduleWork(*keys_with_work_.begin());
  Record* record = store_.Find(key);
  if (record == nullptr) return;  // It has migrated with its work.
  ContinueWork(key, *record, kScheduledStepCount);
  environment_.counters.Increment("records.work_continued");
  if (record->table.IsComplete()) completion_handler_(key);
}

void DataMaster::SendResolution(const locking::Resolution& resolution,
                                SequenceNumber sequence_number) {
  const NodeId origin = GetOrigin(resolution.id);
  if (origin == environment_.self.id) {
    resolution_handler_(resolution, {generation_, sequence_number});
    return;
  }
  wire::Resolution& message = *outbox_.GetMessage(origin).add_resolutions();
  Encode(resolution, message);
  message.set_sequence_number(ToInteger(sequence_number));
}

void DataMaster::VacuumRecords() {
  for (const auto& [key, sequence_number] : store_.Vacuum()) {
    locator_.AnnounceVacuum(key, sequence_number);
    environment_.counters.Increment("records.vacuumed");
  }
}

}  // namespace godwit::records
