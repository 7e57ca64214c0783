#include "fault/recorder/recording_session.h"

#include <algorithm>
#include <atomic>

#include "effects/wait_queue.h"

namespace godwit::fault {
namespace {

constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

// An application's user repeats a save that failed. The second answer must not hide lost data.
bool IsRepeatable(const Operation& attempt) {
  using enum OperationKind;
  return attempt.HasStorageError() &&
         (attempt.kind == kWrite || attempt.kind == kFlush || attempt.kind == kReplace);
}

}  // namespace

RecordingSession::Outcome RecordingSession::SendRequest(const Success& open, Operation operation) {
  if (operation.object == Object{}) {
    operation.object = context_.history.GetOperation(open.index).object;
  }
  operation.open_index = open.index;
  return SendAttempts(operation, {.handle_id = open.handle_id});
}

Task<> RecordingSession::SendPipelined(std::optional<Success> open,
                                       std::vector<Operation> operations) {
  WaitQueue completion(context_.scheduler);
  const auto send_request = [&](Operation operation) -> Task<> {
    co_await (open ? SendRequest(*open, operation) : SendRequest(operation));
    completion.NotifyAll();
  };
  TaskScope requests;
  for (const Operation& operation : operations) requests.Spawn(send_request(operation));
  while (!requests.IsEmpty()) co_await completion.Wait();
}

RecordingSession::Outcome RecordingSession::SendForcedClose(const RecordingSession& target,
                                                            std::uint64_t session_id,
                                                            const std::optional<Success>& open) {
  const OperationIndex target_index = open ? open->index : target.connect_index_;
  return SendAttempts({.kind = OperationKind::kForceClose,
                       .object = context_.history.GetOperation(target_index).object,
                       .target_index = target_index},
                      {.handle_id = open ? open->handle_id : HandleId{}, .session_id = session_id});
}

RecordingSession::Outcome RecordingSession::SendAttempts(Operation operation, Arguments arguments) {
  Scheduler& scheduler = context_.scheduler;
  const std::string path = context_.data_set.GetRequestPath(operation);
  bool is_repetition = false;
  operation.protocol = protocol_;
  operation.is_unrelated = is_unrelated_;
  operation.connect_index = connect_index_;
  operation.first_send_time = scheduler.GetTime();
  for (Duration delay = kMinRetryDelay; !is_lost_; delay = std::min(2 * delay, kMaxRetryDelay)) {
    operation.send_time = scheduler.GetTime();
    const OperationIndex index = context_.history.AppendOperation(operation);
    if (operation.kind == OperationKind::kConnect) connect_index_ = index;
    Operation& record = context_.history.GetOperation(index);
    const Answer answer = co_await session_->SendRequest(
        {.operation = operation,
         .path = path,
         .handle_id = arguments.handle_id,
         .session_id = arguments.session_id,
         .expected_value = arguments.expected_value,
         .queued_handler = [&] { record.queue_time = scheduler.GetTime(); }});
    RecordAnswer(answer, record);
    if (answer.status == Status::kSuccess) {
      co_return Success{index, record.value, answer.handle_id, answer.session_id};
    }
    if (IsRepeatable(record) && !std::exchange(is_repetition, true)) continue;
    if (answer.status != Status::kRetry) break;
    co_await SleepFor(scheduler, delay);
  }
  co_return std::nullopt;
}

void RecordingSession::RecordAnswer(const Answer& answer, Operation& record) {
  record.receive_time = context_.scheduler.GetTime();
  record.node = answer.node;
  record.address_index = answer.address_index;
  record.value = answer.value.value_or(record.value);
  record.fencing_token = answer.fencing_token;
  record.infos = answer.infos;
  // The status is stored last, so a kill leaves a complete answer or an unknown outcome.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  record.status = answer.status;
  has_storage_error_ |= record.HasStorageError();
  is_lost_ |= answer.status == Status::kSessionLost;
}

}  // namespace godwit::fault
