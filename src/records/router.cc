#include "records/router.h"

#include <algorithm>

#include "base/check.h"
#include "effects/wait_queue.h"
#include "records/origin.h"

namespace godwit::records {
namespace {

void EncodeLocation(const RecordKey& key, const Location& location, wire::RecordLocation& message) {
  Encode(key, *message.mutable_key());
  message.set_sequence_number(ToInteger(location.sequence_number));
  message.set_transfer_batch_id(location.transfer_batch_id);
  message.set_data_master(ToInteger(location.data_master));
}

Location DecodeLocation(const wire::RecordLocation& message) {
  return {SequenceNumber{message.sequence_number()}, message.transfer_batch_id(),
          static_cast<NodeId>(message.data_master())};
}

}  // namespace

Router::Router(Environment environment, const Options& options, const ClaimTable& claims,
               Outbox& outbox, MigrationPolicy& policy, ResolutionHandler resolution_handler)
    : environment_(environment),
      options_(options),
      outbox_(outbox),
      policy_(policy),
      resolution_handler_(std::move(resolution_handler)),
      location_cache_(options.location_cache_capacity),
      store_(claims, options.recent_record_capacity),
      vacuum_timer_(environment.scheduler) {}

void Router::Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler) {
  PendingOperation pending{std::move(operation), std::move(handler)};
  if (Record* record = is_frozen_ ? nullptr : store_.Find(key)) {
    ExecuteLocally(*record, pending);
    return;
  }
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.operations.push_back(std::move(pending));
  if (is_new && !is_frozen_) ScheduleBatch(key);
}

Task<Status> Router::Execute(RecordKey key, wire::Operation operation, ResultHandler handler) {
  struct {
    ResultHandler handler;
    WaitQueue completion;
    std::optional<Status> status;
  } call{std::move(handler), WaitQueue(environment_.scheduler)};
  Submit(key, std::move(operation), [&call](const wire::OperationResult& result) {
    if (call.handler) call.handler(result);
    call.status = Status{result.status()};
    call.completion.NotifyAll();
  });
  if (!call.status) co_await call.completion.Wait();
  co_return *call.status;
}

void Router::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::RecordLocation& migration : message.migrations()) {
    directory_.HandleMigration(Decode(migration.key()), DecodeLocation(migration));
  }
  for (const wire::RecordLocation& hint : message.location_hints()) {
    location_cache_.Store(Decode(hint.key()), DecodeLocation(hint).data_master);
  }
  for (const wire::RecordLocation& vacuumed : message.vacuumed()) {
    directory_.HandleVacuum(Decode(vacuumed.key()), SequenceNumber{vacuumed.sequence_number()});
  }
  for (const wire::BatchReply& reply : message.replies()) {
    if (reply.has_record()) {
      HandleRecord(reply);
    } else {
      HandleResults(sender, reply);
    }
  }
  for (const wire::Resolution& resolution : message.resolutions()) {
    resolution_handler_({locking::EntryId{resolution.id()}, resolution.is_granted()},
                        {generation_, SequenceNumber{resolution.sequence_number()}});
  }
  for (const wire::BatchRequest& request : message.requests()) HandleRequest(request);
}

void Router::Freeze(Generation generation, std::span<const Member> members) {
  generation_ = generation;
  is_frozen_ = true;
  location_map_ = LocationMap(members);
  directory_.Clear();
  location_cache_.Clear();
  store_.Clear();
  vacuum_timer_.Cancel();
  pindowns_.clear();
  unsent_keys_.clear();
  boost::unordered::erase_if(queues_, [](auto& entry) {
    OperationQueue& queue = entry.second;
    queue.batch_id = 0;
    queue.early_requests.clear();
    std::erase_if(queue.operations, [](const PendingOperation& pending) {
      return pending.operation.acquire().is_blocking();
    });
    return queue.operations.empty();
  });
}

void Router::RestoreWaiter(const RecordKey& key, locking::RangeRequest request) {
  Record& record = *store_.Find(key);
  const locking::EntryId id = request.id;
  record.IncrementSequenceNumber();
  if (record.table.GetRanges().Acquire(std::move(request)) == locking::RangeOutcome::kGranted) {
    SendResolution({.id = id, .is_granted = true}, record.sequence_number);
  }
}

void Router::Thaw() {
  is_frozen_ = false;
  for (auto& [key, queue] : std::exchange(queues_, {})) {
    for (PendingOperation& pending : queue.operations) {
      Submit(key, std::move(pending.operation), std::move(pending.handler));
    }
  }
}

// Sending from the scheduler lets the operations of one event loop iteration share a batch.
void Router::ScheduleBatch(const RecordKey& key) {
  unsent_keys_.push_back(key);
  if (unsent_keys_.size() > 1) return;
  environment_.scheduler.Post([this] {
    for (const RecordKey& unsent_key : std::exchange(unsent_keys_, {})) SendBatch(unsent_key);
  });
}

void Router::SendBatch(const RecordKey& key) {
  OperationQueue& queue = queues_.at(key);
  last_batch_id_ = std::max(last_batch_id_ + 1, 1U);
  queue.batch_id = last_batch_id_;

  wire::BatchRequest request;
  Encode(key, *request.mutable_key());
  request.set_requester(ToInteger(environment_.self.id));
  request.set_batch_id(queue.batch_id);
  for (const PendingOperation& pending : queue.operations)
    *request.add_operations() = pending.operation;

  NodeId recipient = location_cache_.Find(key).value_or(environment_.self.id);
  if (IsSelf(recipient)) recipient = GetLocationMaster(key);
  if (IsSelf(recipient)) {
    LocateRecord(key, request);
  } else {
    *outbox_.GetMessage(recipient).add_requests() = std::move(request);
  }
}

void Router::HandleResults(NodeId data_master, const wire::BatchReply& reply) {
  const RecordKey key = Decode(reply.key());
  location_cache_.Store(key, data_master);
  // A handler can submit operations, which invalidates references into `queues_`.
  for (int index = 0; index < reply.results_size(); ++index) {
    ResultHandler handler = std::move(queues_.at(key).operations[index].handler);
    if (handler) handler(reply.results(index));
  }
  OperationQueue& queue = queues_.at(key);
  queue.batch_id = 0;
  queue.operations.erase(queue.operations.begin(), queue.operations.begin() + reply.results_size());
  if (queue.operations.empty()) {
    queues_.erase(key);
  } else {
    ScheduleBatch(key);
  }
}

// The operations that asked for the record run before it can leave again.
void Router::HandleRecord(const wire::BatchReply& reply) {
  const RecordKey key = Decode(reply.key());
  OperationQueue queue = std::move(queues_.at(key));
  queues_.erase(key);
  location_cache_.Erase(key);

  Record& record = store_.Create(key);
  record.sequence_number = SequenceNumber{reply.sequence_number()};
  record.table.ImportContents(Decode(reply.record()));
  for (PendingOperation& pending : queue.operations) ExecuteLocally(record, pending);

  if (reply.is_contended() && options_.migration_mode == MigrationMode::kSticky) StartPindown(key);
  for (const wire::BatchRequest& request : queue.early_requests) HandleRequest(request);
}

void Router::ExecuteLocally(Record& record, PendingOperation& pending) {
  policy_.CountLocalOperation(record);
  const wire::OperationResult result = Apply(record, pending.operation);
  if (pending.handler) pending.handler(result);
}

void Router::HandleRequest(const wire::BatchRequest& request) {
  const RecordKey key = Decode(request.key());
  if (Record* record = store_.Find(key)) {
    ServeRequest(key, *record, request);
    return;
  }
  const auto queue = request.transfer_batch_id() == 0 ? queues_.end() : queues_.find(key);
  if (queue != queues_.end() && queue->second.batch_id == request.transfer_batch_id()) {
    queue->second.early_requests.push_back(request);
    environment_.counters.Increment("records.request_overtook_record");
  } else if (const NodeId location_master = GetLocationMaster(key); IsSelf(location_master)) {
    LocateRecord(key, request);
  } else {
    ForwardRequest(request, location_master, /*transfer_batch_id=*/0);
    environment_.counters.Increment("records.redirected");
  }
}

void Router::LocateRecord(const RecordKey& key, const wire::BatchRequest& request) {
  const auto requester = static_cast<NodeId>(request.requester());
  const auto [location, is_created] = directory_.FindOrCreate(key, requester, request.batch_id());
  if (!is_created) {
    // A record that comes here shares a message with its migration notice.
    GODWIT_CHECK(!IsSelf(location.data_master), "the record of inode={} is missing", key.inode);
    ForwardRequest(request, location.data_master, location.transfer_batch_id);
    return;
  }
  environment_.counters.Increment("records.created");
  wire::BatchReply reply;
  Encode(key, *reply.mutable_key());
  reply.mutable_record();
  reply.set_sequence_number(ToInteger(location.sequence_number));
  if (IsSelf(requester)) {
    HandleRecord(reply);
  } else {
    *outbox_.GetMessage(requester).add_replies() = std::move(reply);
  }
}

void Router::ForwardRequest(const wire::BatchRequest& request, NodeId recipient,
                            std::uint32_t transfer_batch_id) {
  wire::BatchRequest& forwarded = *outbox_.GetMessage(recipient).add_requests() = request;
  forwarded.set_hop_count(request.hop_count() + 1);
  forwarded.set_transfer_batch_id(transfer_batch_id);
}

void Router::ServeRequest(const RecordKey& key, Record& record, const wire::BatchRequest& request) {
  if (const auto pindown = pindowns_.find(key); pindown != pindowns_.end()) {
    pindown->second.deferred_requests.push_back(request);
    environment_.counters.Increment("records.deferred_by_pindown");
    return;
  }
  if (policy_.ShouldMigrate(record, request)) {
    MigrateRecord(key, record, request);
    return;
  }
  wire::BatchReply reply;
  Encode(key, *reply.mutable_key());
  for (const wire::Operation& operation : request.operations()) {
    *reply.add_results() = Apply(record, operation);
  }
  *outbox_.GetMessage(static_cast<NodeId>(request.requester())).add_replies() = std::move(reply);
  environment_.counters.Increment("records.forwarded_operations", request.operations_size());
}

void Router::MigrateRecord(const RecordKey& key, Record& record,
                           const wire::BatchRequest& request) {
  const auto requester = static_cast<NodeId>(request.requester());
  record.IncrementSequenceNumber();
  wire::BatchReply& reply = *outbox_.GetMessage(requester).add_replies();
  Encode(key, *reply.mutable_key());
  Encode(record.table.ExportContents(), *reply.mutable_record());
  reply.set_sequence_number(ToInteger(record.sequence_number));
  reply.set_is_contended(request.hop_count() > 1);

  const Location location{record.sequence_number, request.batch_id(), requester};
  if (const NodeId location_master = GetLocationMaster(key); IsSelf(location_master)) {
    directory_.HandleMigration(key, location);
  } else {
    EncodeLocation(key, location, *outbox_.GetMessage(location_master).add_migrations());
  }
  // With these hints a lock request needs no third node. If it went through a location master that
  // had just failed, later requests could reach the queue before it.
  for (const NodeId opener : GetOpenerNodes(record)) {
    if (IsSelf(opener)) {
      location_cache_.Store(key, requester);
    } else if (opener != requester) {
      EncodeLocation(key, location, *outbox_.GetMessage(opener).add_location_hints());
    }
  }
  store_.Erase(key);
  environment_.counters.Increment("records.migrated");
}

void Router::StartPindown(const RecordKey& key) {
  Pindown& pindown = pindowns_.try_emplace(key, environment_.scheduler).first->second;
  pindown.timer.Start(options_.pindown_time, [this, key] {
    const auto expired = pindowns_.extract(key);
    for (const wire::BatchRequest& request : expired.mapped().deferred_requests)
      HandleRequest(request);
  });
}

wire::OperationResult Router::Apply(Record& record, const wire::Operation& operation) {
  std::vector<locking::Resolution> resolutions;
  wire::OperationResult result = ApplyOperation(record, generation_, operation, resolutions);
  for (const locking::Resolution& resolution : resolutions) {
    record.IncrementSequenceNumber();
    SendResolution(resolution, record.sequence_number);
  }
  if (store_.NeedsVacuum() && !vacuum_timer_.IsPending())
    vacuum_timer_.Start({}, [this] { Vacuum(); });
  return result;
}

void Router::SendResolution(locking::Resolution resolution, SequenceNumber sequence_number) {
  const NodeId origin = GetOrigin(resolution.id);
  if (IsSelf(origin)) {
    resolution_handler_(resolution, {generation_, sequence_number});
    return;
  }
  wire::Resolution& message = *outbox_.GetMessage(origin).add_resolutions();
  message.set_id(ToInteger(resolution.id));
  message.set_is_granted(resolution.is_granted);
  message.set_sequence_number(ToInteger(sequence_number));
}

void Router::Vacuum() {
  for (const auto& [key, sequence_number] : store_.Vacuum()) {
    if (const NodeId location_master = GetLocationMaster(key); IsSelf(location_master)) {
      directory_.HandleVacuum(key, sequence_number);
    } else {
      EncodeLocation(key, {sequence_number}, *outbox_.GetMessage(location_master).add_vacuumed());
    }
    environment_.counters.Increment("records.vacuumed");
  }
}

}  // namespace godwit::records
