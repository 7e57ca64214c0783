#include "records/router.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "effects/wait_queue.h"

namespace godwit::records {
namespace {

// Bounds the time for which one batch occupies its data master.
constexpr std::size_t kMaxBatchSize = 1024;

// Returns true for a client's blocking lock request, whose order across nodes is promised.
bool IsWaiter(const wire::Operation& operation) {
  return operation.acquire().is_blocking() && operation.acquire().session() != 0;
}

}  // namespace

Router::Router(Environment environment, const Options& options, const ClaimTable& claims,
               const ClusterClock& clock, Outbox& outbox, MigrationPolicy& policy,
               ResolutionHandler resolution_handler)
    : environment_(environment),
      pipeline_depth_(options.migration_mode == MigrationMode::kAdaptive ? options.pipeline_depth
                                                                         : 1),
      clock_(clock),
      outbox_(outbox),
      locator_(environment, claims, outbox, options.location_cache_capacity),
      data_master_(environment, options, claims, outbox, policy, locator_,
                   std::move(resolution_handler), std::bind_front(&Router::HandleRequest, this),
                   std::bind_front(&Router::ResumeWork, this)),
      pause_detector_(environment.scheduler, [this] { ResumeAllWork(); }) {}

void Router::Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler) {
  SubmitPending(key, {std::move(operation), std::move(handler)});
}

void Router::SubmitPending(const RecordKey& key, PendingOperation pending) {
  if (Record* record = is_frozen_ ? nullptr : GetStore().Find(key)) {
    ExecuteLocally(key, *record, pending);
    return;
  }
  if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
  const bool is_waiter = IsWaiter(pending.operation);
  OperationQueue& queue = queues_[key];
  queue.operations.push_back(std::move(pending));
  if (!is_frozen_ && (is_waiter || queue.GetUnsentOperations().size() == 1)) ScheduleBatch(key);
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
  pause_detector_.ObserveMessageAge(clock_.GetTime() - Duration(message.clock()));
  locator_.HandleAnnouncements(message);
  for (const wire::BatchReply& reply : message.replies()) {
    if (reply.has_record()) {
      HandleRecord(reply);
    } else {
      HandleResults(sender, reply);
    }
  }
  for (const wire::BatchRejection& rejection : message.rejections()) HandleRejection(rejection);
  data_master_.HandleResolutions(message);
  for (const wire::DelegationReturn& entry : message.returns()) HandleReturn(entry);
  for (const wire::BatchRequest& request : message.requests()) HandleRequest(request);
}

void Router::Freeze(Generation generation, std::span<const Member> members) {
  is_frozen_ = true;
  locator_.SetMembers(members);
  data_master_.StartGeneration(generation);
  unsent_keys_.clear();
  for (auto& [key, items] : std::exchange(deferred_work_, {})) {
    for (DeferredWork& work : items) {
      if (auto* pending = std::get_if<PendingOperation>(&work)) {
        queues_[key].operations.push_back(std::move(*pending));
      }
    }
  }
  boost::unordered::erase_if(queues_, [](auto& entry) {
    OperationQueue& queue = entry.second;
    queue.batches.clear();
    queue.sent_count = 0;
    queue.early_requests.clear();
    std::erase_if(queue.operations, [](const PendingOperation& pending) {
      return pending.operation.acquire().is_blocking();
    });
    return queue.operations.empty();
  });
}

void Router::Thaw() {
  is_frozen_ = false;
  for (auto& [key, queue] : std::exchange(queues_, {})) {
    for (PendingOperation& pending : queue.operations) SubmitPending(key, std::move(pending));
  }
}

bool Router::HasUnansweredRelease(const RecordKey& key, locking::EntryId owner) const {
  const auto queue = queues_.find(key);
  if (queue == queues_.end()) return deferred_work_.contains(key);
  return std::ranges::any_of(queue->second.operations, [owner](const PendingOperation& pending) {
    return pending.operation.release().owner() == ToInteger(owner);
  });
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
  const auto entry = queues_.find(key);
  if (entry == queues_.end()) return;
  OperationQueue& queue = entry->second;
  const bool is_pipelined = !queue.batches.empty();
  std::span unsent = queue.GetUnsentOperations();
  if (unsent.empty() || (is_pipelined && !queue.pipeline_recipient)) return;
  if (is_pipelined && (pipeline_depth_ == 1 || queue.sent_count >= kMaxBatchSize * pipeline_depth_))
    return;
  unsent = unsent.first(std::min(unsent.size(), kMaxBatchSize));
  // A waiter does not wait for a free pipeline stage: if its data master is paused, it must be
  // among the requests that this sorts when it resumes.
  const auto first_waiter = std::ranges::find_if(unsent, IsWaiter, &PendingOperation::operation);
  if (queue.batches.size() >= pipeline_depth_ && first_waiter == unsent.end()) return;
  const Time arrival_time =
      (first_waiter != unsent.end() ? *first_waiter : unsent.back()).arrival_time;

  last_batch_id_ = std::max(last_batch_id_ + 1, 1U);
  wire::BatchRequest request;
  Encode(key, *request.mutable_key());
  request.set_requester(ToInteger(environment_.self.id));
  request.set_batch_id(last_batch_id_);
  request.set_arrival_time(clock_.ConvertTime(arrival_time).count());
  for (const PendingOperation& pending : unsent) *request.add_operations() = pending.operation;
  if (is_pipelined) {
    request.set_previous_batch_id(queue.batches.back().id);
  } else {
    queue.pipeline_recipient = locator_.FindCachedDataMaster(key);
  }
  queue.batches.push_back({last_batch_id_, unsent.size()});
  queue.sent_count += unsent.size();

  const NodeId recipient =
      queue.pipeline_recipient ? *queue.pipeline_recipient : locator_.GetLocationMaster(key);
  if (recipient == environment_.self.id) {
    RouteRequest(key, request);
  } else {
    *outbox_.GetMessage(recipient).add_requests() = std::move(request);
  }
}

void Router::HandleResults(NodeId data_master, const wire::BatchReply& reply) {
  const RecordKey key = Decode(reply.key());
  locator_.GetCache().Store(key, data_master);
  // A handler can submit operations, which invalidates references into `queues_`.
  for (int index = 0; index < reply.results_size(); ++index) {
    ResultHandler handler = std::move(queues_.at(key).operations[index].handler);
    if (handler) handler(reply.results(index));
  }
  OperationQueue& queue = queues_.at(key);
  queue.batches.erase(queue.batches.begin());
  queue.sent_count -= reply.results_size();
  queue.operations.erase(queue.operations.begin(), queue.operations.begin() + reply.results_size());
  if (queue.operations.empty()) {
    queues_.erase(key);
  } else {
    ScheduleBatch(key);
  }
}

// The batches after a rejected one are rejected too. Their operations are sent again once the
// earlier batches have been answered.
void Router::HandleRejection(const wire::BatchRejection& rejection) {
  const auto entry = queues_.find(Decode(rejection.key()));
  if (entry == queues_.end()) return;
  auto& [key, queue] = *entry;
  const auto batch = queue.FindBatch(rejection.batch_id());
  if (batch == queue.batches.end()) return;
  for (const Batch& rejected : std::ranges::subrange(batch, queue.batches.end())) {
    queue.sent_count -= rejected.operation_count;
  }
  queue.batches.erase(batch, queue.batches.end());
  queue.pipeline_recipient.reset();
  ScheduleBatch(key);
}

// The operations that asked for the record run before it can leave again.
void Router::HandleRecord(const wire::BatchReply& reply) {
  const RecordKey key = Decode(reply.key());
  OperationQueue queue = std::move(queues_.at(key));
  queues_.erase(key);
  locator_.GetCache().Erase(key);

  Record& record = data_master_.ImportRecord(key, reply);
  for (PendingOperation& pending : queue.operations) ExecuteLocally(key, record, pending);
  for (const wire::BatchRequest& request : queue.early_requests) HandleRequest(request);
}

void Router::HandleReturn(const wire::DelegationReturn& message) {
  const RecordKey key = Decode(message.key());
  Delegator::HandleReturn(*GetStore().Find(key), message);
  ResumeWork(key);
}

bool Router::MustDefer(const RecordKey& key, bool has_waiter) const {
  return deferred_work_.contains(key) || (has_waiter && pause_detector_.IsInReorderWindow());
}

void Router::ResumeWork(const RecordKey& key) {
  if (!deferred_work_.contains(key) || pause_detector_.IsInReorderWindow()) return;
  // A record that was empty can have been vacuumed meanwhile.
  if (const Record* record = GetStore().Find(key); record != nullptr && !record->IsReady()) return;
  std::list<DeferredWork> items = std::move(deferred_work_.extract(key).mapped());
  const auto get_arrival_time = [this](const DeferredWork& work) {
    const auto* pending = std::get_if<PendingOperation>(&work);
    return pending != nullptr ? clock_.ConvertTime(pending->arrival_time)
                              : Duration(std::get<wire::BatchRequest>(work).arrival_time());
  };
  items.sort([&](const DeferredWork& left, const DeferredWork& right) {
    return get_arrival_time(left) < get_arrival_time(right);
  });
  for (DeferredWork& work : items) {
    if (auto* pending = std::get_if<PendingOperation>(&work)) {
      SubmitPending(key, std::move(*pending));
    } else {
      HandleRequest(std::get<wire::BatchRequest>(work));
    }
  }
}

void Router::ResumeAllWork() {
  const auto keys = std::views::keys(deferred_work_);
  for (const RecordKey& key : std::vector(keys.begin(), keys.end())) {
    environment_.counters.Increment("records.sorted_after_pause");
    ResumeWork(key);
  }
}

void Router::ExecuteLocally(const RecordKey& key, Record& record, PendingOperation& pending) {
  std::optional<wire::OperationResult> result;
  if (!MustDefer(key, IsWaiter(pending.operation))) {
    result = data_master_.TryLocalOperation(key, record, pending.operation);
  }
  if (!result) {
    if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
    deferred_work_[key].emplace_back(std::move(pending));
  } else if (pending.handler) {
    pending.handler(*result);
  }
}

void Router::HandleRequest(const wire::BatchRequest& request) {
  const RecordKey key = Decode(request.key());
  Record* record = GetStore().Find(key);
  if (record != nullptr && MustDefer(key, std::ranges::any_of(request.operations(), IsWaiter))) {
    deferred_work_[key].emplace_back(request);
    return;
  }
  if (request.previous_batch_id() != 0 && (record == nullptr || !IsNextBatch(*record, request))) {
    auto& rejection =
        *outbox_.GetMessage(static_cast<NodeId>(request.requester())).add_rejections();
    *rejection.mutable_key() = request.key();
    rejection.set_batch_id(request.batch_id());
    environment_.counters.Increment("records.pipelined_batch_rejected");
    return;
  }
  if (record != nullptr) {
    if (!data_master_.TryServeRequest(key, *record, request)) {
      deferred_work_[key].emplace_back(request);
    }
    return;
  }
  const auto queue = request.transfer_batch_id() == 0 ? queues_.end() : queues_.find(key);
  if (queue != queues_.end() &&
      queue->second.FindBatch(request.transfer_batch_id()) != queue->second.batches.end()) {
    queue->second.early_requests.push_back(request);
    environment_.counters.Increment("records.request_overtook_record");
  } else {
    RouteRequest(key, request);
  }
}

void Router::RouteRequest(const RecordKey& key, const wire::BatchRequest& request) {
  std::optional<wire::BatchReply> reply = locator_.RouteRequest(key, request);
  if (!reply) return;
  const auto requester = static_cast<NodeId>(request.requester());
  if (requester == environment_.self.id) {
    HandleRecord(*reply);
  } else {
    *outbox_.GetMessage(requester).add_replies() = std::move(*reply);
  }
}

}  // namespace godwit::records
