#include "records/data_master.h"

#include "records/codec.h"
#include "records/origin.h"

namespace godwit::records {

DataMaster::DataMaster(Environment environment, const Options& options, const ClaimTable& claims,
                       Outbox& outbox, MigrationPolicy& policy, RecordLocator& locator,
                       ResolutionHandler resolution_handler,
                       RequestHandler deferred_request_handler)
    : environment_(environment),
      options_(options),
      outbox_(outbox),
      policy_(policy),
      locator_(locator),
      resolution_handler_(std::move(resolution_handler)),
      deferred_request_handler_(std::move(deferred_request_handler)),
      store_(claims, options.recent_record_capacity),
      delegator_(environment, options, outbox),
      vacuum_timer_(environment.scheduler) {}

void DataMaster::StartGeneration(Generation generation) {
  generation_ = generation;
  vacuum_timer_.Cancel();
  pindowns_.clear();
}

Record& DataMaster::ImportRecord(const RecordKey& key, const wire::BatchReply& reply) {
  Record& record = store_.Create(key);
  record.sequence_number = SequenceNumber{reply.sequence_number()};
  record.table.ImportContents(Decode(reply.record()));
  if (reply.is_contended() && options_.migration_mode == MigrationMode::kSticky) StartPindown(key);
  return record;
}

void DataMaster::RestoreWaiter(const RecordKey& key, locking::RangeRequest request) {
  Record& record = *store_.Find(key);
  const locking::EntryId id = request.id;
  record.IncrementSequenceNumber();
  if (record.table.GetRanges().Acquire(std::move(request)) == locking::RangeOutcome::kGranted) {
    SendResolution({.id = id, .is_granted = true}, record.sequence_number);
  }
}

std::optional<wire::OperationResult> DataMaster::TryLocalOperation(
    const RecordKey& key, Record& record, const wire::Operation& operation) {
  delegator_.RecallConflicts(key, record, operation);
  if (record.HasRecalls()) return std::nullopt;
  policy_.CountLocalOperation(record);
  return ExecuteOperation(record, operation);
}

bool DataMaster::TryServeRequest(const RecordKey& key, Record& record,
                                 const wire::BatchRequest& request) {
  if (const auto pindown = pindowns_.find(key); pindown != pindowns_.end()) {
    pindown->second.deferred_requests.push_back(request);
    environment_.counters.Increment("records.deferred_by_pindown");
    return true;
  }
  for (const wire::Operation& operation : request.operations()) {
    delegator_.RecallConflicts(key, record, operation);
  }
  if (record.HasRecalls()) return false;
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
    *reply.add_results() = ExecuteOperation(record, operation);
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

wire::OperationResult DataMaster::ExecuteOperation(Record& record,
                                                   const wire::Operation& operation) {
  std::vector<locking::Resolution> resolutions;
  wire::OperationResult result = ApplyOperation(record, generation_, operation, resolutions);
  for (const locking::Resolution& resolution : resolutions) {
    record.IncrementSequenceNumber();
    SendResolution(resolution, record.sequence_number);
  }
  if (store_.NeedsVacuum() && !vacuum_timer_.IsPending()) {
    vacuum_timer_.Start({}, [this] { VacuumRecords(); });
  }
  return result;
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
