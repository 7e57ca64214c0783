#include <algorithm>

#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

constexpr Duration kMaxUnrelatedLatency = 500ms;

// Whether `fault` has touched the request's client or its session's node.
bool IsOwnFault(const CheckContext& context, OperationIndex index, const Fault& fault) {
  const Operation& operation = context.history.operations[index];
  if (!fault.AffectsInterval(operation.first_send_time, operation.receive_time)) return false;
  const Operation& connection = context.history.operations[operation.connect_index];
  const auto may_fail_node = [&](NodeId node) {
    return MayFailSessionNode(context.faults, fault, connection, node);
  };
  if (fault.clients.contains(context.history.GetProcessName(index))) return true;
  // A session that outlives a stopped process was not on it.
  if (ProvesSessionExists(operation))
    return fault.stop_time == kNever && may_fail_node(operation.node);
  // The library may repeat a commit in a new session, on any node.
  return may_fail_node(connection.node) || may_fail_node(operation.node) ||
         (connection.can_move && connection.protocol == Protocol::kNative && !fault.nodes.empty());
}

}  // namespace

bool IsOwnDeadlineMissed(const CheckContext& context, OperationIndex index, Time time) {
  const Operation& operation = context.history.operations[index];
  const Time start = operation.first_send_time;
  if (time <= start + kReleaseTimeout || operation.kind == OperationKind::kConnect) return false;
  const std::string& process_name = context.history.GetProcessName(index);
  Time deadline = GetDeadline(context.faults, start, process_name);
  for (const Fault& fault : context.faults) {
    if (fault.start_time > deadline) break;
    if (fault.clients.contains(process_name)) return false;
    if (IsOwnFault(context, index, fault)) {
      deadline = std::max(deadline, GetDeadline(context.faults, fault.start_time, process_name));
    }
  }
  return time > deadline;
}

void CheckIsolation(const CheckContext& context) {
  for (OperationIndex index = 0; index < context.history.operations.size(); ++index) {
    const Operation& operation = context.history.operations[index];
    const Time start = operation.first_send_time;
    const Time end = operation.receive_time;
    const auto is_own_fault = [&](const Fault& fault) { return IsOwnFault(context, index, fault); };
    if (operation.is_unrelated && operation.kind != OperationKind::kConnect &&
        end > start + kMaxUnrelatedLatency && MayHaveNodeFailure(context.faults, start, end) &&
        std::ranges::none_of(context.faults, is_own_fault)) {
      context.report.AddViolation("unrelated_request_delayed", operation);
    }
    if (operation.queue_time == kNever && IsOwnDeadlineMissed(context, index, end) &&
        !IsAnswerLate(context, index)) {
      context.report.AddViolation("late_release", operation);
    }
  }
}

}  // namespace godwit::fault
