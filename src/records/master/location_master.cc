#include "records/master/location_master.h"

#include <algorithm>
#include <set>

#include "records/master/migration_policy.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

// The node of a conflicting open knows each acknowledged rename and deletion of its link, so a
// bound hides no state that would give another status.
bool IsRefusedByRecord(Record& record, const wire::Operation& operation) {
  if (operation.has_open() && !operation.open().is_replacing()) {
    return record.table.GetOpens().CheckOpen(
               locking::NameHash{operation.open().name()}, DecodeShareMode(operation.open()),
               locking::OpenState::kOpen) == Status::kSharingViolation;
  }
  return operation.has_acquire() && !IsWaiter(operation) &&
         record.table.GetRanges().FindConflictingLock(Decode(operation.acquire()));
}

// Returns true for the probe of a stat, which only a link's state can refuse.
bool IsProbeWithoutAccess(const wire::Operation& operation) {
  const wire::Operation::Open& probe = operation.probe();
  return operation.has_probe() && probe.id() == 0 && probe.access() == 0 && !probe.is_replacing() &&
         probe.conflicting_caching() == 0;
}

}  // namespace

LocationMaster::LocationMaster(Environment environment, const Options& options,
                               const BucketMap& buckets, const ClusterClock& clock, Outbox& outbox,
                               DataMaster& data_master, Registrations& registrations,
                               BoundTable& bounds, OrphanGuards& guards)
    : environment_(environment),
      options_(options),
      buckets_(buckets),
      clock_(clock),
      outbox_(outbox),
      data_master_(data_master),
      registrations_(registrations),
      bounds_(bounds),
      guards_(guards),
      store_(data_master.GetStore()),
      delegator_(environment, options, buckets, outbox),
      pause_detector_(environment.scheduler, [this] { ResumeAllWork(); }) {}

void LocationMaster::SubmitOperation(const RecordKey& key, PendingOperation pending) {
  Record* record = PrepareRecord(key, IsWaiter(pending.operation));
  if (record == nullptr || MustSuspend(key, *record, environment_.self.id, pending.operation)) {
    if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
    if (record == nullptr) {
      // The registration and the recall share one round trip time.
      if (const locking::Scope scope = GetScope(pending.operation); !scope.IsEmpty()) {
        registrations_.RegisterScope(key, scope, /*is_only_user=*/false);
      }
      deferred_work_[key].emplace_back(std::move(pending));
    } else {
      const Duration arrival_time = clock_.ConvertTime(pending.arrival_time);
      suspended_[key].Insert({.origin = environment_.self.id,
                              .arrival_time = arrival_time,
                              .pending = std::move(pending)});
    }
    return;
  }
  if (record->usage) record->usage->consecutive_batch_count = 0;
  const wire::OperationResult result = ExecuteOperation(key, *record, pending.operation);
  if (pending.handler) pending.handler(result);
}

void LocationMaster::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const auto visit_current_items = [&](const auto& items, const auto& visitor) {
    for (const auto& item : items) {
      const RecordKey key = Decode(item.key());
      if (buckets_.IsCurrent(key, sender, Epoch{message.epoch()})) {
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
  visit_current_items(message.withdrawals(), [&](const RecordKey& key, const auto& item) {
    WithdrawRequest(key, locking::EntryId{item.request_id()});
  });
}

// A deferred waiter can be older than a suspended one, so it joins those before they resume.
void LocationMaster::ResumeWork(const RecordKey& key) {
  ResumeDeferredWork(key);
  ResumeSuspendedOperations(key);
}

void LocationMaster::ResumeDeferredWork(const RecordKey& key) {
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
  if (!suspended_.empty() || !deferred_work_.empty()) pause_detector_.ObserveSilence();
  inactive_batches_.remove_if([this](auto& item) {
    auto& [key, batch] = item;
    if (!buckets_.IsActive(batch.requester)) return false;
    deferred_work_[key].emplace_back(std::move(batch));
    return true;
  });
  std::set<RecordKey> keys;
  for (const auto& [key, items] : deferred_work_) keys.insert(key);
  for (const auto& [key, operations] : suspended_) keys.insert(key);
  for (const RecordKey& key : keys) ResumeWork(key);
}

std::optional<NodeId> LocationMaster::FindUser(const RecordKey& key) const {
  const Migration* migration = migrations_.Find(key);
  return migration == nullptr ? std::nullopt : std::optional(migration->user);
}

std::optional<NodeId> LocationMaster::RecallRecord(const RecordKey& key) {
  Migration* const migration = migrations_.Find(key);
  if (migration == nullptr) return std::nullopt;
  if (!std::exchange(migration->is_recalled, true)) {
    Encode(key, *outbox_.GetMessage(migration->user).add_recalled_records());
    environment_.counters.Increment("records.record_recalls");
  }
  return migration->user;
}

Record* LocationMaster::PrepareRecord(const RecordKey& key, bool has_waiter) {
  if (!IsServing(key)) return nullptr;
  if (const auto user = RecallRecord(key); user && buckets_.IsPresent(*user)) return nullptr;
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

bool LocationMaster::MustSuspend(const RecordKey& key, Record& record, NodeId origin,
                                 const wire::Operation& operation) {
  const auto entry = suspended_.find(key);
  // The close of a handle releases its undecided requests too. They are withdrawn later, because
  // the reply that announces their suspension can be under construction.
  if (const locking::EntryId id{operation.release().id()};
      entry != suspended_.end() && entry->second.HasRequest(id)) {
    environment_.scheduler.Post([this, key, id] { WithdrawRequest(key, id); });
  }
  const bool has_predecessor =
      entry != suspended_.end() &&
      entry->second.HasPredecessor(operation, record.table.GetRanges(), CanWaitForDeath(key));
  return MustWait(key, record, origin, operation) || has_predecessor;
}

bool LocationMaster::MustWait(const RecordKey& key, Record& record, NodeId origin,
                              const wire::Operation& operation) {
  if (guards_.HasGuard(key) && guards_.MustWait(key, record, operation)) return true;
  const bool omits_absent_nodes = operation.update_link().passes_ended_leases() &&
                                  buckets_.IsFenceLate() &&
                                  buckets_.GetMasters().size() == buckets_.GetMembers().size();
  const bool is_bounded =
      FindConflictingBound(key, record, operation) || FollowsHeldWaiter(key, record, operation) ||
      (operation.update_link().is_withdrawable() && !omits_absent_nodes && HasAbsentOpener(record));
  // Whatever the bound's node holds, this request is refused.
  if (is_bounded && IsRefusedByRecord(record, operation)) return false;
  const bool has_recall = delegator_.RecallConflicts(key, record, operation);
  // A registration would put the operation into this node's own bound while it only waits.
  if (is_bounded || (has_recall && buckets_.HasAbsentNode())) return true;
  return !RegisterOperation(key, record, origin, operation) || has_recall ||
         (operation.has_acquire() && record.table.IsThrottled());
}

// An executed update of a link cannot be withdrawn, and must reach every opener.
bool LocationMaster::HasAbsentOpener(const Record& record) const {
  return buckets_.HasAbsentNode() &&
         std::ranges::any_of(GetOpenerNodes(record), [this](NodeId node) {
           return buckets_.IsParticipant(node) && !buckets_.IsPresent(node);
         });
}

// Another node's operation needs a registration too if it gives this node's handles a link state.
bool LocationMaster::RegisterOperation(const RecordKey& key, const Record& record, NodeId origin,
                                       const wire::Operation& operation) {
  const NodeId self = environment_.self.id;
  const bool involves_link_state = operation.has_update_link() || operation.open().is_replacing() ||
                                   ((operation.has_open() || operation.has_adopt()) &&
                                    !record.table.GetOpens().GetLinkStates().empty());
  if (origin != self && !(involves_link_state && HasOpener(record, self))) return true;
  locking::Scope scope = origin == self ? GetScope(operation) : locking::Scope();
  scope.has_link_state = involves_link_state;
  const bool is_only_user = origin == self && !record.usage && !HasOtherOpener(record, self);
  return scope.IsEmpty() || registrations_.RegisterScope(key, scope, is_only_user);
}

wire::OperationResult LocationMaster::ExecuteOperation(const RecordKey& key, Record& record,
                                                       const wire::Operation& operation) {
  // A new file can get the inode number, and must not wait if this node becomes silent.
  if (operation.has_remove() || operation.open().is_replacing())
    registrations_.WithdrawUnclaimedScope(key);
  if (RemoveHeldWaiter(key, operation)) return MakeCancelledResult();
  if (guards_.HasGuard(key) || IsRestoration(operation)) {
    if (auto result = guards_.InterceptOperation(key, record, operation)) return *std::move(result);
  }
  const auto caching = static_cast<locking::Caching>(operation.acquire_caching().caching());
  // An adoption has its own proof that nothing conflicts; see HandleMover.
  if (!HasAny(caching, locking::Caching::kAll) || operation.acquire_caching().is_adoption() ||
      !HasBound(key)) {
    wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
    if (!result.ended_waiter_ids().empty()) AdoptHeldWaiters(key, operation.adopt(), result);
    if (result.is_only_open() && HasBound(key)) result.set_is_only_open(false);
    return result;
  }
  // A lease is optional, so its request gets nothing instead of waiting for the bound's node.
  wire::Operation reduced = operation;
  reduced.mutable_acquire_caching()->clear_caching();
  wire::OperationResult result = data_master_.ExecuteOperation(key, record, reduced);
  // The bound's node can have byte-range locks that the record does not show.
  if (!operation.acquire_caching().live_open_ids().empty()) result.set_may_have_read_break(true);
  return result;
}

void LocationMaster::ResumeSuspendedOperations(const RecordKey& key) {
  const auto operations = suspended_.find(key);
  if (operations == suspended_.end()) return;
  RecallRecord(key);  // The late report of an omitted node can have made that node its user.
  Record& record = store_.FindOrCreate(key);
  if (!record.table.IsComplete() || record.table.IsThrottled()) {
    return data_master_.ScheduleWork(key);
  }
  operations->second.ExecuteEntries(
      record.table.GetRanges(), CanWaitForDeath(key), [&](auto& entry) {
        const wire::Operation& operation = entry.pending.operation;
        if (IsWaiter(operation) && pause_detector_.IsInReorderWindow()) return false;
        if (!buckets_.IsActive(entry.origin) || MustWait(key, record, entry.origin, operation)) {
          return false;
        }
        AnswerSuspendedOperation(key, entry, ExecuteOperation(key, record, operation));
        // A lock's own recall has prevented this offer at its arrival.
        if (entry.origin != environment_.self.id && PrecedesLockedWrites(operation) &&
            record.usage && !IsPinned(key)) {
          delegator_.OfferDelegations(key, record, entry.origin, operation);
        }
        return true;
      });
  if (operations->second.IsEmpty()) suspended_.erase(operations);
}

void LocationMaster::AnswerSuspendedOperation(const RecordKey& key,
                                              SuspendedOperations::Entry& entry,
                                              wire::OperationResult result) {
  if (entry.origin != environment_.self.id) {
    wire::BatchReply& reply = *outbox_.GetMessage(entry.origin).add_replies();
    Encode(key, *reply.mutable_key());
    reply.set_suspension_id(entry.suspension_id);
    *reply.add_results() = std::move(result);
  } else if (entry.pending.handler) {
    entry.pending.handler(result);
  }
}

void LocationMaster::WithdrawRequest(const RecordKey& key, locking::EntryId id) {
  const auto operations = suspended_.find(key);
  auto entry =
      operations == suspended_.end() ? std::nullopt : operations->second.ExtractRequest(id);
  if (!entry) return WithdrawDeferredRequest(key, id);
  environment_.counters.Increment("records.withdrawn");
  ScheduleResumption(key);
  AnswerSuspendedOperation(key, *entry, MakeCancelledResult());
}

// Only a takeover without complete bounds defers work until a node's death.
void LocationMaster::WithdrawDeferredRequest(const RecordKey& key, locking::EntryId id) {
  const auto items = deferred_work_.find(key);
  if (items == deferred_work_.end() || IsServing(key)) return;
  for (auto work = items->second.begin(); work != items->second.end(); ++work) {
    if (auto* batch = std::get_if<RemoteBatch>(&*work)) {
      auto& operations = *batch->request.mutable_operations();
      const auto operation = std::find_if(operations.begin(), operations.end(),
                                          [id](auto& each) { return GetRequestId(each) == id; });
      if (operation == operations.end()) continue;
      MarkWithdrawn(*operation);
      wire::Withdrawal& notice = *outbox_.GetMessage(batch->requester).add_completed_withdrawals();
      Encode(key, *notice.mutable_key());
      notice.set_request_id(ToInteger(id));
    } else {
      auto& pending = std::get<PendingOperation>(*work);
      if (GetRequestId(pending.operation) != id) continue;
      ResultHandler handler = std::move(pending.handler);
      items->second.erase(work);
      handler(MakeCancelledResult());
    }
    return environment_.counters.Increment("records.withdrawn_in_takeover");
  }
}

void LocationMaster::ScheduleResumption(const RecordKey& key) {
  if (!resumable_keys_.insert(key).second) return;
  environment_.scheduler.Post([this, key] {
    resumable_keys_.erase(key);
    RestoreHeldWaiters(key);
    ResumeWork(key);
  });
}

void LocationMaster::HandleRequest(NodeId requester, const RecordKey& key,
                                   const wire::BatchRequest& request) {
  // The requester sent this batch before the record reached it, and has executed it itself.
  if (FindUser(key) == requester) {
    environment_.counters.Increment("records.batch_crossed_record");
    return;
  }
  if (!buckets_.IsActive(requester)) {
    inactive_batches_.emplace_back(key, RemoteBatch{requester, request});
    return;
  }
  // A record that is absent, or at a user without link state in its scope, has no such state.
  const auto may_have_link_state = [&] {
    return store_.Contains(key) || !IsServing(key) || guards_.HasGuard(key) ||
           HasDeferredWork(key) ||
           FindBound(key, [](NodeId /*node*/, const auto& bound) { return bound.has_link_state; });
  };
  if (std::ranges::all_of(request.operations(), IsProbeWithoutAccess) && !may_have_link_state()) {
    wire::BatchReply& reply = *outbox_.GetMessage(requester).add_replies();
    *reply.mutable_key() = request.key();
    for (int index = 0; index < request.operations_size(); ++index) reply.add_results();
    return environment_.counters.Increment("records.probes_without_record");
  }
  Record* record = PrepareRecord(key, std::ranges::any_of(request.operations(), IsWaiter));
  if (record == nullptr) {
    deferred_work_[key].emplace_back(RemoteBatch{requester, request});
  } else if (ShouldMigrate(*record, requester, request, options_) && !suspended_.contains(key) &&
             !IsPinned(key) && !buckets_.GetPresence().IsDegraded(requester)) {
    MigrateRecord(requester, key, *record, request);
  } else {
    ExecuteBatch(requester, key, *record, request);
  }
}

void LocationMaster::MigrateRecord(NodeId requester, const RecordKey& key, const Record& record,
                                   const wire::BatchRequest& request) {
  locking::Scope scope;
  if (record.table.GetSize() > 0) scope = SummarizeRecord(record)[requester];
  if (request.has_previous_scope()) scope.AddScope(Decode(request.previous_scope()));
  for (const wire::Operation& operation : request.operations()) scope.AddScope(GetScope(operation));
  WidenScope(scope);
  registrations_.WithdrawUnclaimedScope(key);  // The user can remove the file without this node.
  wire::Record& message = *outbox_.GetMessage(requester).add_replies()->mutable_record();
  data_master_.ExportRecord(key, message);
  Encode(scope, *message.mutable_scope());
  migrations_.FindOrCreate(key) = {
      .time = environment_.scheduler.GetTime(), .user = requester, .scope = std::move(scope)};
  environment_.counters.Increment("records.migrated");
}

void LocationMaster::ExecuteBatch(NodeId requester, const RecordKey& key, Record& record,
                                  const wire::BatchRequest& request) {
  // This node is no longer the only user, so its silence must not block the whole file.
  if (record.usage && registrations_.IsWidened(key)) {
    registrations_.ReplaceScope(key, GetOwnScope(key, record));
  }
  wire::BatchReply reply;
  *reply.mutable_key() = request.key();
  for (const wire::Operation& operation : request.operations()) {
    if (MustSuspend(key, record, requester, operation)) {
      suspended_[key].Insert(
          {requester, ++last_suspension_id_, Duration(request.arrival_time()), {operation}});
      reply.add_results()->set_suspension_id(last_suspension_id_);
    } else {
      *reply.add_results() = ExecuteOperation(key, record, operation);
    }
  }
  *outbox_.GetMessage(requester).add_replies() = std::move(reply);
  environment_.counters.Increment("records.forwarded_operations", request.operations_size());
  if (!record.usage || IsPinned(key)) return;
  for (const wire::Operation& operation : request.operations()) {
    delegator_.OfferDelegations(key, record, requester, operation);
  }
}

void LocationMaster::HandleReturnedRecord(const RecordKey& key, const wire::Record& message) {
  Migration* const migration = migrations_.Find(key);
  // The sender returned it while it withheld its report, which will have the claims instead.
  if (migration == nullptr) return;
  const bool is_recalled = migration->is_recalled;
  const Time migration_time = migration->time;
  migrations_.Erase(key);
  // The key can have a record here too. That has what was granted within the sender's absence, or a
  // closing handle from a takeover: the previous master had applied node A's close and migrated the
  // record to the sender, but the takeover overtook its reply, so A reported the handle.
  if (!message.has_contents() && !is_recalled && !store_.Contains(key)) {
    store_.ObserveSequenceNumber(SequenceNumber{message.sequence_number()});
    return ResumeWork(key);
  }
  Record& record = data_master_.ImportRecord(message);
  if (is_recalled && !record.usage &&
      environment_.scheduler.GetTime() < migration_time + options_.min_migration_time) {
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
