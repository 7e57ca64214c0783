#include "fault/recorder/recording_session.h"

#include <algorithm>
#include <atomic>

namespace godwit::fault {
namespace {

constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

}  // namespace

RecordingSession::Outcome RecordingSession::SendRequest(const Success& open, Operation operation) {
  if (operation.object == Object{}) {
    operation.object = context_.history.GetOperation(open.index).object;
  }
  operation.open_index = open.index;
  return SendAttempts(operation, {.handle_id = open.handle_id});
}

RecordingSession::Outcome RecordingSession::SendForcedClose(const RecordingSession& target,
                                                            std::uint64_t session_id,
                                                            const std::optional<Success>& open) {
  const OperationIndex target_index = open ? open->index : target.connect_index_;
  return SendAttempts({.kind = OperationKind::kForceClose,
                       .object = context_.history.GetOperation(target_index).object,
                       .target_index = target_index},
                      {.handle_id = open ? open->handle_id : 0, .session_id = session_id});
}

RecordingSession::Outcome RecordingSession::SendAttempts(Operation operation, Arguments arguments) {
  Scheduler& scheduler = context_.scheduler;
  const std::string path = operation.kind == OperationKind::kList
                               ? context_.data_set.GetDirectory(operation.object)
                               : context_.data_set.GetPath(operation.object, operation.value);
  operation.protocol = protocol_;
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
    if (answer.status != Status::kRetry) break;
    co_await SleepFor(scheduler, delay);
  }
  co_return std::nullopt;
}

void RecordingSession::RecordAnswer(const Answer& answer, Operation& record) {
  record.receive_time = context_.scheduler.GetTime();
  record.node = answer.node;
  record.value = answer.value.value_or(record.value);
  record.fencing_token = answer.fencing_token;
  // The status is stored last, so a kill leaves a complete answer or an unknown outcome.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  record.status = answer.status;
  is_lost_ = answer.status == Status::kSessionLost;
}

}  // namespace godwit::fault
