#include "records/master/location_master.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "records/master/migration_policy.h"

namespace godwit::records {

LocationMaster::LocationMaster(Environment environment, const Options& options,
                               const BucketMap& buckets, const ClusterClock& clock, Outbox& outbox,
                               DataMaster& data_master, Registrations& registrations)
    : environment_(environment),
      options_(options),
      buckets_(buckets),
      clock_(clock),
      outbox_(outbox),
      data_master_(data_master),
      registrations_(registrations),
      store_(data_master.GetStore()),
      delegator_(environment, options, outbox),
      pause_detector_(environment.scheduler, [this] { ResumeAllWork(); }) {}

void LocationMaster::SubmitOperation(const RecordKey& key, PendingOperation pending) {
  const bool is_registered = pending.operation.has_probe() || registrations_.RegisterKey(key);
  Record* record = PrepareRecord(key, IsWaiter(pending.operation));
  if (!is_registered) record = nullptr;
  if (record == nullptr || MustSuspend(key, *record, pending.operation)) {
    if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
    if (record == nullptr) {
      deferred_work_[key].emplace_back(std::move(pending));
    } else {
      suspended_[key].Append({.origin = environment_.self.id, .pending = std::move(pending)});
    }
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
  for (const RecordKey& key : registrations_.HandleMessage(sender, message)) ResumeWork(key);
  std::set<RecordKey> returned_keys;
  visit_current_items(message.returns(), [&](const RecordKey& key, const auto& item) {
    Delegator::HandleReturn(*store_.Find(key), item);
    returned_keys.insert(key);
  });
  for (const RecordKey& key : returned_keys) ResumeWork(key);
  visit_current_items(message.requests(), [&](const RecordKey& key, const auto& item) {
    HandleRequest(sender, key, item);
  });
}

void LocationMaster::ResumeWork(const RecordKey& key) {
  ResumeSuspendedOperations(key);
  const auto entry = deferred_work_.find(key);
  if (entry == deferred_work_.end() || !IsServing(key)) return;
  if (pause_detector_.IsInReorderWindow() && std::ranges::any_of(entry->second, HasWaiter)) return;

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
  std::set<RecordKey> keys;
  for (const auto& [key, items] : deferred_work_) keys.insert(key);
  for (const auto& [key, operations] : suspended_) keys.insert(key);
  for (const RecordKey& key : keys) ResumeWork(key);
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

bool LocationMaster::MustSuspend(const RecordKey& key, Record& record,
                                 const wire::Operation& operation) {
  const auto entry = suspended_.find(key);
  const bool has_predecessor = entry != suspended_.end() && entry->second.HasPredecessor(operation);
  return delegator_.RecallConflicts(key, record, operation) || has_predecessor;
}

void LocationMaster::ResumeSuspendedOperations(const RecordKey& key) {
  const auto operations = suspended_.find(key);
  if (operations == suspended_.end()) return;
  Record& record = store_.FindOrCreate(key);
  if (!record.table.IsComplete()) return data_master_.ScheduleWork(key);
  operations->second.ExecuteEntries([&](SuspendedOperations::Entry& entry) {
    auto& [operation, handler, arrival_time] = entry.pending;
    if (delegator_.RecallConflicts(key, record, operation)) return false;
    wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
    if (entry.origin != environment_.self.id) {
      wire::BatchReply& reply = *outbox_.GetMessage(entry.origin).add_replies();
      Encode(key, *reply.mutable_key());
      reply.set_suspension_id(entry.suspension_id);
      *reply.add_results() = std::move(result);
    } else if (handler) {
      handler(result);
    }
    return true;
  });
  if (operations->second.IsEmpty()) suspended_.erase(operations);
}

void LocationMaster::HandleRequest(NodeId requester, const RecordKey& key,
                                   const wire::BatchRequest& request) {
  // The requester sent this batch before the record reached it, and has executed it itself.
  if (FindUser(key) == requester) {
    environment_.counters.Increment("records.batch_crossed_record");
    return;
  }
  Record* record = PrepareRecord(key, std::ranges::any_of(request.operations(), IsWaiter));
  if (record == nullptr) {
    deferred_work_[key].emplace_back(RemoteBatch{requester, request});
  } else if (ShouldMigrate(*record, requester, request, options_) && !suspended_.contains(key)) {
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
    if (MustSuspend(key, record, operation)) {
      suspended_[key].Append({requester, ++last_suspension_id_, {operation}});
      reply.add_results()->set_suspension_id(last_suspension_id_);
    } else {
      *reply.add_results() = data_master_.ExecuteOperation(key, record, operation);
    }
  }
  *outbox_.GetMessage(requester).add_replies() = std::move(reply);
  environment_.counters.Increment("records.forwarded_operations", request.operations_size());
  if (!record.usage) return;
  for (const wire::Operation& operation : request.operations()) {
    delegator_.OfferDelegations(key, record, requester, operation);
  }
}

void LocationMaster::HandleReturnedRecord(const RecordKey& key, const wire::Record& message) {
  const auto entry = migrations_.find(key);
  // The sender returned it while it withheld its report, which will have the claims instead.
  if (entry == migrations_.end()) return;
  const Migration migration = entry->second;
  migrations_.erase(entry);
  const std::optional<locking::TableContents> closing_claims = ExtractClosingClaims(key);
  if (!message.has_contents() && !migration.is_recalled && !closing_claims) {
    store_.ObserveSequenceNumber(SequenceNumber{message.sequence_number()});
    return ResumeWork(key);
  }
  Record& record = data_master_.ImportRecord(message);
  if (closing_claims) record.table.ImportContents(*closing_claims);
  if (environment_.scheduler.GetTime() < migration.time + options_.min_migration_time) {
    record.usage = std::make_unique<RecordUsage>();
  }
  ResumeWork(key);
}

// A takeover can rebuild a record here although its user retains it. The old master has applied
// node A's close and migrated the record to node B, but the view overtook its reply, so A still
// reports its closing handle. An adopted deletion is such a handle too.
std::optional<locking::TableContents> LocationMaster::ExtractClosingClaims(const RecordKey& key) {
  const Record* record = store_.Find(key);
  if (record == nullptr) return std::nullopt;
  locking::TableContents contents = record->table.ExportContents();
  store_.Erase(key);
  const auto is_closing = [](const locking::OpenEntry& open) {
    return open.state == locking::OpenState::kClosing;
  };
  GODWIT_CHECK(contents.ranges.empty() && contents.waiters.empty() &&
                   std::ranges::all_of(contents.opens, is_closing),
               "a migrated record had a second user: inode={}", key.inode);
  return contents;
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
