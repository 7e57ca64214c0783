#include <algorithm>

#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

constexpr Duration kMaxUnrelatedLatency = 500ms;

// Whether no fault has touched the request's client, its session's node or its file.
bool IsRequestSpared(const CheckContext& context, OperationIndex index) {
  const Operation& operation = context.history.operations[index];
  if (operation.kind == OperationKind::kConnect) return false;
  const Operation& connection = context.history.operations[operation.connect_index];
  const auto may_fail_node = [&](const Fault& fault, NodeId node) {
    return MayFailSessionNode(context.faults, fault, connection, node);
  };
  return std::ranges::none_of(context.faults, [&](const Fault& fault) {
    if (!fault.AffectsInterval(operation.first_send_time, operation.receive_time)) return false;
    // The library may repeat a commit in a new session, on any node.
    const bool has_unknown_node = connection.can_move && !ProvesSessionExists(operation);
    return may_fail_node(fault, connection.node) || may_fail_node(fault, operation.node) ||
           (has_unknown_node && !fault.nodes.empty()) ||
           fault.clients.contains(context.history.GetProcessName(index)) ||
           fault.blocked_files.contains(FormatObject(operation.object));
  });
}

}  // namespace

bool IsSparedRequestLate(const CheckContext& context, OperationIndex index, Time time) {
  const Time start = context.history.operations[index].first_send_time;
  return time > start + kReleaseTimeout &&
         time > GetDeadline(context.faults, start, context.history.GetProcessName(index)) &&
         IsRequestSpared(context, index);
}

void CheckIsolation(const CheckContext& context) {
  for (OperationIndex index = 0; index < context.history.operations.size(); ++index) {
    const Operation& operation = context.history.operations[index];
    const Time start = operation.first_send_time;
    const Time end = operation.receive_time;
    if (operation.is_unrelated && end > start + kMaxUnrelatedLatency &&
        MayHaveNodeFailure(context.faults, start, end) && IsRequestSpared(context, index)) {
      context.report.AddViolation("unrelated_request_delayed", operation);
    }
    if (operation.queue_time == kNever && IsSparedRequestLate(context, index, end) &&
        !IsAnswerLate(context, index)) {
      context.report.AddViolation("late_release", operation);
    }
  }
}

}  // namespace godwit::fault
