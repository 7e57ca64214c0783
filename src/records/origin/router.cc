#include "records/origin/router.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "effects/interruption.h"
#include "effects/wait_queue.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

// These bound the time for which one batch occupies its master.
constexpr std::size_t kMaxBatchSize = 1024;
constexpr std::size_t kMaxBatchRangeCount = 4096;  // The last operation can exceed it.
// A master orders batches, not operations, so the waiters of one batch arrived within this time.
constexpr Duration kMaxWaiterTimeSpan = 1ms;

auto FindFirstWaiter(std::span<const PendingOperation> operations) {
  return std::ranges::find_if(operations, IsWaiter, &PendingOperation::operation);
}

locking::EntryId GetPendingRequestId(const PendingOperation& pending) {
  return GetRequestId(pending.operation);
}

}  // namespace

void Router::Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler) {
  RouteOperation(key, {std::move(operation), std::move(handler)});
}

void Router::RouteOperation(const RecordKey& key, PendingOperation pending) {
  if (!is_frozen_ && TrySubmitLocally(key, pending)) return;
  if (pending.arrival_time == Time()) pending.arrival_time = environment_.scheduler.GetTime();
  const bool is_waiter = IsWaiter(pending.operation);
  OperationQueue& queue = queues_[key];
  queue.operations.push_back(std::move(pending));
  if (is_waiter || queue.operations.size() == queue.sent_count + 1) ScheduleBatches(key);
}

Task<Status> Router::Execute(RecordKey key, wire::Operation operation, ResultHandler handler) {
  return ExecuteInterruptibly(key, std::move(operation), std::move(handler))
      .WithInterruption(nullptr);
}

Task<Status> Router::ExecuteInterruptibly(RecordKey key, wire::Operation operation,
                                          ResultHandler handler) {
  const locking::EntryId id = GetRequestId(operation);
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
  if (call.status) co_return *call.status;
  Interruption* const interruption = co_await GetInterruption();
  const InterruptionMonitor monitor(interruption, [&] {
    if (!call.status) Withdraw(key, id);
  });
  co_await call.completion.Wait();
  co_return interruption != nullptr&& call.status == Status::kCancelled ? Status::kWithdrawn
                                                                        : *call.status;
}

void Router::Withdraw(RecordKey key, locking::EntryId id) {
  if (is_frozen_) return;
  const NodeId master = buckets_.GetMaster(key);
  if (master == environment_.self.id) return location_master_.WithdrawRequest(key, id);
  const auto queue = queues_.find(key);
  if (queue == queues_.end()) return;
  std::vector<PendingOperation>& operations = queue->second.operations;
  const auto unsent =
      std::ranges::find(operations.begin() + static_cast<std::ptrdiff_t>(queue->second.sent_count),
                        operations.end(), id, GetPendingRequestId);
  if (unsent != operations.end()) {
    ResultHandler handler = std::move(unsent->handler);
    operations.erase(unsent);
    if (queue->second.IsEmpty()) queues_.erase(queue);
    return handler(MakeCancelledResult());
  }
  wire::Withdrawal& withdrawal = *outbox_.GetMessage(master).add_withdrawals();
  Encode(key, *withdrawal.mutable_key());
  withdrawal.set_request_id(ToInteger(id));
}

// The master's notice precedes its reply to the batch, and is sent once.
void Router::CompleteWithdrawal(const RecordKey& key, locking::EntryId id) {
  std::vector<PendingOperation>& operations = queues_.at(key).operations;
  const auto pending = std::ranges::find(operations, id, GetPendingRequestId);
  GODWIT_CHECK(pending != operations.end(), "the withdrawn request id={} is not pending", id);
  MarkWithdrawn(pending->operation);
  std::exchange(pending->handler, nullptr)(MakeCancelledResult());
}

void Router::HandleReplies(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::Withdrawal& withdrawal : message.completed_withdrawals()) {
    const RecordKey key = Decode(withdrawal.key());
    if (buckets_.IsCurrent(key, sender, Epoch{message.epoch()}))
      CompleteWithdrawal(key, locking::EntryId{withdrawal.request_id()});
  }
  for (const wire::BatchReply& reply : message.replies()) {
    const RecordKey key = Decode(reply.has_record() ? reply.record().key() : reply.key());
    if (!buckets_.IsCurrent(key, sender, Epoch{message.epoch()})) {
      environment_.counters.Increment("records.stale_message_dropped");
    } else if (reply.has_record()) {
      HandleRecord(key, reply.record());
    } else if (reply.suspension_id() != 0) {
      HandleSuspendedResult(key, reply);
    } else {
      HandleResults(key, reply);
    }
  }
}

void Router::HandleMove(std::vector<std::pair<RecordKey, PendingOperation>> local_operations,
                        absl::FunctionRef<bool(const wire::Operation&)> is_obsolete) {
  for (auto& [key, pending] : local_operations)
    queues_[key].operations.push_back(std::move(pending));
  boost::unordered::erase_if(queues_, [&](auto& entry) {
    auto& [key, queue] = entry;
    if (!buckets_.HasJustMoved(key)) return false;
    std::vector<PendingOperation> operations;
    operations.reserve(queue.suspended.size() + queue.operations.size());
    for (auto& [id, pending] : queue.suspended) operations.push_back(std::move(pending));
    std::ranges::move(queue.operations, std::back_inserter(operations));
    queue = {std::move(operations)};
    std::erase_if(queue.operations,
                  [&](const PendingOperation& pending) { return is_obsolete(pending.operation); });
    return queue.operations.empty();
  });
}

void Router::Thaw() {
  is_frozen_ = false;
  const auto queued_keys = std::views::keys(queues_);
  for (const RecordKey& key : std::vector(queued_keys.begin(), queued_keys.end())) {
    if (buckets_.GetMaster(key) != environment_.self.id && !data_master_.GetStore().Contains(key)) {
      SendBatches(key);
      continue;
    }
    std::vector<PendingOperation> operations = std::move(queues_.at(key).operations);
    queues_.erase(key);
    for (PendingOperation& pending : operations) RouteOperation(key, std::move(pending));
    SendBatches(key);
  }
}

bool Router::HasUnansweredRelease(const RecordKey& key, locking::EntryId owner) const {
  if (location_master_.HasDeferredWork(key)) return true;
  const auto queue = queues_.find(key);
  if (queue == queues_.end()) return false;
  const auto is_release = [owner](const PendingOperation& pending) {
    return pending.operation.release().owner() == ToInteger(owner);
  };
  return std::ranges::any_of(queue->second.operations, is_release) ||
         std::ranges::any_of(std::views::values(queue->second.suspended), is_release);
}

bool Router::TrySubmitLocally(const RecordKey& key, PendingOperation& pending) {
  if (buckets_.GetMaster(key) == environment_.self.id) {
    location_master_.SubmitOperation(key, std::move(pending));
    return true;
  }
  Record* record = data_master_.GetStore().Find(key);
  if (record == nullptr) return false;
  if (!record->scope.Covers(GetScope(pending.operation))) {
    queues_[key].previous_scope = std::make_unique<locking::Scope>(record->scope);
    data_master_.ReturnRecord(key);
    environment_.counters.Increment("records.scope_exceeded");
    return false;
  }
  const wire::OperationResult result =
      data_master_.ExecuteOperation(key, *record, pending.operation);
  if (pending.handler) pending.handler(result);
  return true;
}

// Sending from the scheduler lets the operations of one event loop iteration share a batch.
void Router::ScheduleBatches(const RecordKey& key) {
  unsent_keys_.push_back(key);
  if (unsent_keys_.size() > 1) return;
  environment_.scheduler.Post([this] {
    for (const RecordKey& unsent_key : std::exchange(unsent_keys_, {})) SendBatches(unsent_key);
  });
}

void Router::SendBatches(const RecordKey& key) {
  const auto entry = queues_.find(key);
  if (is_frozen_ || entry == queues_.end()) return;
  OperationQueue& queue = entry->second;
  for (auto batch = SelectBatch(queue); !batch.empty(); batch = SelectBatch(queue)) {
    wire::BatchRequest& request = *outbox_.GetMessage(buckets_.GetMaster(key)).add_requests();
    Encode(key, *request.mutable_key());
    for (const PendingOperation& pending : batch) *request.add_operations() = pending.operation;
    if (const auto scope = std::move(queue.previous_scope)) {
      Encode(*scope, *request.mutable_previous_scope());
    }
    const auto waiter = FindFirstWaiter(batch);
    const Time arrival_time = (waiter != batch.end() ? *waiter : batch.back()).arrival_time;
    request.set_arrival_time(clock_.ConvertTime(arrival_time).count());
    queue.sent_count += batch.size();
    ++queue.batch_count;
  }
}

std::span<const PendingOperation> Router::SelectBatch(const OperationQueue& queue) const {
  if (queue.sent_count >= kMaxBatchSize * pipeline_depth_) return {};
  std::span batch = std::span(queue.operations).subspan(queue.sent_count);
  std::size_t size = 0;
  for (std::size_t range_count = 0;
       size < std::min(batch.size(), kMaxBatchSize) && range_count < kMaxBatchRangeCount; ++size) {
    range_count += batch[size].operation.acquire().entries_size();
  }
  batch = batch.first(size);
  const auto waiter = FindFirstWaiter(batch);
  if (waiter == batch.end())
    return batch.first(queue.batch_count < pipeline_depth_ ? batch.size() : 0);
  // A waiter does not wait for a free pipeline stage: if its master is paused, it must be among the
  // requests that this sorts when it resumes.
  return {batch.begin(), std::find_if(waiter, batch.end(), [&](const PendingOperation& later) {
            return later.arrival_time > waiter->arrival_time + kMaxWaiterTimeSpan &&
                   IsWaiter(later.operation);
          })};
}

void Router::HandleResults(const RecordKey& key, const wire::BatchReply& reply) {
  // A handler can submit operations, which invalidates references into `queues_`.
  for (int index = 0; index < reply.results_size(); ++index) {
    OperationQueue& queue = queues_.at(key);
    const wire::OperationResult& result = reply.results(index);
    if (result.suspension_id() != 0) {
      queue.suspended.emplace(result.suspension_id(), std::move(queue.operations[index]));
    } else if (ResultHandler handler = std::move(queue.operations[index].handler)) {
      handler(result);
    }
  }
  OperationQueue& queue = queues_.at(key);
  --queue.batch_count;
  queue.sent_count -= reply.results_size();
  queue.operations.erase(queue.operations.begin(), queue.operations.begin() + reply.results_size());
  if (queue.IsEmpty()) {
    queues_.erase(key);
  } else if (queue.operations.size() > queue.sent_count) {
    ScheduleBatches(key);
  }
}

void Router::HandleSuspendedResult(const RecordKey& key, const wire::BatchReply& reply) {
  OperationQueue& queue = queues_.at(key);
  ResultHandler handler =
      std::move(queue.suspended.extract(reply.suspension_id()).mapped().handler);
  if (queue.IsEmpty()) queues_.erase(key);
  if (handler) handler(reply.results(0));
}

// The operations that asked for the record run before it can leave again.
void Router::HandleRecord(const RecordKey& key, const wire::Record& message) {
  OperationQueue queue = std::move(queues_.at(key));
  queues_.erase(key);
  // The master drops the later batches only while it sees the record here. If one shared a message
  // with the record's return, which the master handles first, it would be executed twice.
  if (queue.batch_count > 1) outbox_.Flush();
  data_master_.ImportRecord(message);
  for (PendingOperation& pending : queue.operations) RouteOperation(key, std::move(pending));
}

}  // namespace godwit::records
