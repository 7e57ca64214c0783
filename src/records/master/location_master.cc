#include "records/master/location_master.h"

#include <algorithm>
#include <ranges>

#include "records/master/migration_policy.h"

namespace godwit::records {

LocationMaster::LocationMaster(Environment environment, const Options& options,
                               const BucketMap& buckets, const ClusterClock& clock, Outbox& outbox,
                               DataMaster& data_master)
    : environment_(environment),
      options_(options),
      buckets_(buckets),
      clock_(clock),
      outbox_(outbox),
      data_master_(data_master),
      store_(data_master.GetStore()),
      delegator_(environment, options, outbox),
      pause_detector_(environment.scheduler, [this] { ResumeAllWork(); }) {}

void LocationMaster::SubmitOperation(const RecordKey& key, PendingOperation pending) {
  Record* record = PrepareRecord(key, IsWaiter(pending.operation));
  if (record != nullptr) delegator_.RecallConflicts(key, *record, pending.operation);
  if (record == nullptr || !record->IsReady()) {
    if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
    deferred_work_[key].emplace_back(std::move(pending));
    return;
  }
  if (record->usage) record->usage->consecutive_batch_count = 0;
  const wire::OperationResult result =
      data_master_.ExecuteOperation(key, *record, pending.operation);
  if (pending.handler) pending.handler(result);
}

void LocationMaster::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const auto visit_current_items = [&](const auto& items, const auto& visitor) {
    for (const auto& item : items) {
      const RecordKey key = Decode(item.key());
      if (buckets_.IsCurrent(key, Generation{message.generation()})) {
        visitor(key, item);
      } else {
        environment_.counters.Increment("records.stale_message_dropped");
      }
    }
  };
  visit_current_items(message.returned_records(), [&](const RecordKey& key, const auto& item) {
    HandleReturnedRecord(key, item);
  });
  visit_current_items(message.returns(), [&](const RecordKey& key, const auto& item) {
    Delegator::HandleReturn(*store_.Find(key), item);
    ResumeWork(key);
  });
  visit_current_items(message.requests(), [&](const RecordKey& key, const auto& item) {
    HandleRequest(sender, key, item);
  });
}

void LocationMaster::ResumeWork(const RecordKey& key) {
  const auto entry = deferred_work_.find(key);
  if (entry == deferred_work_.end() || !IsServing(key)) return;
  if (pause_detector_.IsInReorderWindow() && std::ranges::any_of(entry->second, HasWaiter)) return;
  if (const Record* record = store_.Find(key); record != nullptr && record->HasRecalls()) return;

  std::list<DeferredWork> items = std::move(deferred_work_.extract(entry).mapped());
  items.sort([this](const DeferredWork& left, const DeferredWork& right) {
    return GetArrivalTime(left) < GetArrivalTime(right);
  });
  for (DeferredWork& work : items) {
    if (auto* batch = std::get_if<RemoteBatch>(&work)) {
      HandleRequest(batch->requester, key, batch->request);
    } else {
      SubmitOperation(key, std::get<PendingOperation>(std::move(work)));
    }
  }
}

void LocationMaster::ResumeAllWork() {
  const auto keys = std::views::keys(deferred_work_);
  for (const RecordKey& key : std::vector(keys.begin(), keys.end())) ResumeWork(key);
}

std::optional<NodeId> LocationMaster::FindUser(const RecordKey& key) const {
  const auto entry = migrations_.find(key);
  return entry == migrations_.end() ? std::nullopt : std::optional(entry->second.user);
}

Record* LocationMaster::PrepareRecord(const RecordKey& key, bool has_waiter) {
  if (!IsServing(key)) return nullptr;
  if (const auto entry = migrations_.find(key); entry != migrations_.end()) {
    if (!std::exchange(entry->second.is_recalled, true)) {
      Encode(key, *outbox_.GetMessage(entry->second.user).add_recalled_records());
      environment_.counters.Increment("records.record_recalls");
    }
    return nullptr;
  }
  if (has_waiter && pause_detector_.IsInReorderWindow()) {
    environment_.counters.Increment("records.sorted_after_pause");
    return nullptr;
  }
  if (deferred_work_.contains(key)) return nullptr;
  Record& record = store_.FindOrCreate(key);
  if (record.table.IsComplete()) return &record;
  data_master_.ScheduleWork(key);
  return nullptr;
}

void LocationMaster::HandleRequest(NodeId requester, const RecordKey& key,
                                   const wire::BatchRequest& request) {
  // The requester sent this batch before the record reached it, and has executed it itself.
  if (FindUser(key) == requester) {
    environment_.counters.Increment("records.batch_crossed_record");
    return;
  }
  Record* record = PrepareRecord(key, std::ranges::any_of(request.operations(), IsWaiter));
  if (record != nullptr) {
    for (const wire::Operation& operation : request.operations()) {
      delegator_.RecallConflicts(key, *record, operation);
    }
  }
  if (record == nullptr || !record->IsReady()) {
    deferred_work_[key].emplace_back(RemoteBatch{requester, request});
  } else if (ShouldMigrate(*record, requester, request, options_)) {
    data_master_.ExportRecord(key, *outbox_.GetMessage(requester).add_replies()->mutable_record());
    migrations_[key] = {environment_.scheduler.GetTime(), requester};
    environment_.counters.Increment("records.migrated");
  } else {
    ExecuteBatch(requester, key, *record, request);
  }
}

void LocationMaster::ExecuteBatch(NodeId requester, const RecordKey& key, Record& record,
                                  const wire::BatchRequest& request) {
  wire::BatchReply reply;
  *reply.mutable_key() = request.key();
  for (const wire::Operation& operation : request.operations()) {
    *reply.add_results() = data_master_.ExecuteOperation(key, record, operation);
  }
  *outbox_.GetMessage(requester).add_replies() = std::move(reply);
  environment_.counters.Increment("records.forwarded_operations", request.operations_size());
  if (!record.usage) return;
  for (const wire::Operation& operation : request.operations()) {
    delegator_.OfferDelegations(key, record, requester, operation);
  }
}

void LocationMaster::HandleReturnedRecord(const RecordKey& key, const wire::Record& message) {
  const Migration migration = migrations_.at(key);
  migrations_.erase(key);
  if (!message.has_contents() && !migration.is_recalled) {
    store_.ObserveSequenceNumber(SequenceNumber{message.sequence_number()});
    return ResumeWork(key);
  }
  Record& record = data_master_.ImportRecord(message);
  if (environment_.scheduler.GetTime() < migration.time + options_.min_migration_time) {
    record.usage = std::make_unique<RecordUsage>();
  }
  ResumeWork(key);
}

bool LocationMaster::HasWaiter(const DeferredWork& work) {
  const auto* batch = std::get_if<RemoteBatch>(&work);
  return batch != nullptr ? std::ranges::any_of(batch->request.operations(), IsWaiter)
                          : IsWaiter(std::get<PendingOperation>(work).operation);
}

Duration LocationMaster::GetArrivalTime(const DeferredWork& work) const {
  const auto* batch = std::get_if<RemoteBatch>(&work);
  return batch != nullptr ? Duration(batch->request.arrival_time())
                          : clock_.ConvertTime(std::get<PendingOperation>(work).arrival_time);
}

}  // namespace godwit::records
