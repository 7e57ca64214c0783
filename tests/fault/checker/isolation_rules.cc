#include <algorithm>

#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

constexpr Duration kMaxUnrelatedLatency = 500ms;

}  // namespace

bool IsSessionSpared(const CheckContext& context, OperationIndex index) {
  const Operation& operation = context.history.operations[index];
  const Operation& connection = context.history.operations[operation.connect_index];
  if (operation.kind == OperationKind::kConnect || connection.can_move) return false;
  return std::ranges::none_of(context.faults, [&](const Fault& fault) {
    return (fault.nodes.contains(connection.node) ||
            fault.clients.contains(context.history.GetProcessName(index))) &&
           fault.AffectsInterval(operation.first_send_time, operation.receive_time);
  });
}

void CheckIsolation(const CheckContext& context) {
  for (OperationIndex index = 0; index < context.history.operations.size(); ++index) {
    const Operation& operation = context.history.operations[index];
    const Time start = operation.first_send_time;
    const Time end = operation.receive_time;
    if (end <= start + kMaxUnrelatedLatency || !IsSessionSpared(context, index)) continue;
    if (operation.is_unrelated && MayHaveNodeFailure(context.faults, start, end)) {
      context.report.AddViolation("unrelated_request_delayed", operation);
    }
    if (operation.queue_time == kNever && end > GetDeadline(context.faults, start)) {
      context.report.AddViolation("late_release", operation);
    }
  }
}

}  // namespace godwit::fault
