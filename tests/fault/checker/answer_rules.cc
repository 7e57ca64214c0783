#include <algorithm>

#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

bool IsStatusExpected(const Operation& operation, const FaultSchedule& faults) {
  const auto is_concurrent = [&](const Fault& fault) {
    return fault.AffectsInterval(operation.send_time, operation.receive_time);
  };
  switch (operation.status) {
    case Status::kSuccess:
    case Status::kPending:
      return true;
    case Status::kSessionLost:  // ComputeEndBounds checks the sessions that were established.
      return operation.kind != OperationKind::kConnect ||
             std::ranges::any_of(faults, is_concurrent);
    case Status::kRetry:  // A queued request keeps its position until its timeout.
      return operation.queue_time == kNever ||
             operation.receive_time >= GetEarliestTimeout(operation);
    case Status::kCancelled:
      return operation.should_cancel;
    case Status::kDiskFull:
    case Status::kUnexpectedIoError:
      return std::ranges::any_of(faults, [&](const Fault& fault) {
        return fault.causes_storage_errors && is_concurrent(fault);
      });
    default:
      return operation.IsRefused();
  }
}

}  // namespace

bool IsAnswerLate(const CheckContext& context, OperationIndex index) {
  const Operation& operation = context.history.operations[index];
  const Time answer_time = operation.receive_time;
  if (answer_time <= operation.first_send_time + kReleaseTimeout) return false;
  Time deadline = GetDeadline(context.faults, operation.first_send_time);
  for (const Fault& fault : context.faults) {
    if (fault.start_time > deadline) break;
    if (fault.clients.contains(context.history.GetProcessName(index))) return false;
    // A connection to a particular node has to wait for its return.
    const bool is_connect = operation.kind == OperationKind::kConnect;
    deadline = std::max(
        deadline, GetDeadline(context.faults, is_connect ? fault.end_time : fault.start_time));
  }
  return answer_time > deadline;
}

void CheckAnswers(const CheckContext& context) {
  Report& report = context.report;
  for (OperationIndex index = 0; index < context.history.operations.size(); ++index) {
    const Operation& operation = context.history.operations[index];
    ++report.answer_counts[{operation.protocol, operation.kind, operation.status}];
    if (!IsStatusExpected(operation, context.faults)) {
      report.AddViolation("unexpected_status", operation);
    }
    if (operation.queue_time != kNever) {
      ++report.queued_lock_count;
    } else if (IsAnswerLate(context, index)) {
      report.AddViolation("late_answer", operation);
    }
    if (operation.kind != OperationKind::kConnect && operation.receive_time != kNever) {
      report.max_latency =
          std::max(report.max_latency, operation.receive_time - operation.first_send_time);
    }
  }
}

}  // namespace godwit::fault
