#include <algorithm>

#include "fault/checker/lost_write_rules.h"
#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

// A scope outlasts its use by up to 10 s, and an eviction follows the silence by up to 6 s.
constexpr Duration kMaxBoundAge = 16s;

// Whether a client of a node that `eviction` names may have left a bound on the file of `lock`.
bool MayWaitForBound(const CheckContext& context, const Operation& lock, const Fault& eviction) {
  const std::vector<Operation>& operations = context.history.operations;
  for (OperationIndex index = 0; index < operations.size(); ++index) {
    const Operation& open = operations[index];
    if (open.kind != OperationKind::kOpen || open.object != lock.object) continue;
    const Operation& connection = operations[open.connect_index];
    if (open.connect_index != lock.connect_index && open.send_time < eviction.start_time &&
        context.end_bounds[index].latest >= eviction.start_time - kMaxBoundAge &&
        (connection.can_move || eviction.evicted_nodes.contains(connection.node) ||
         eviction.evicted_nodes.contains(open.node))) {
      return true;
    }
  }
  return false;
}

bool MayCauseRetry(const CheckContext& context, const Operation& operation, const Fault& fault) {
  using enum OperationKind;
  if (!fault.AffectsInterval(operation.send_time, operation.receive_time)) return false;
  if (fault.is_move) {
    return operation.kind == kConnect || operation.kind == kFindSession ||
           operation.kind == kForceClose;
  }
  if (!fault.is_recovery) return true;
  return operation.kind == kLock &&
         (fault.evicted_nodes.empty() || MayWaitForBound(context, operation, fault));
}

bool IsStatusExpected(const CheckContext& context, const LostWriteRules& lost_writes,
                      const Operation& operation) {
  const FaultSchedule& faults = context.faults;
  const Operation& connection = context.history.operations[operation.connect_index];
  const auto is_concurrent = [&](const Fault& fault) {
    return fault.IsInjected() && fault.AffectsInterval(operation.send_time, operation.receive_time);
  };
  switch (operation.status) {
    case Status::kSuccess:
    case Status::kPending:
      return true;
    case Status::kSessionLost:  // ComputeEndBounds checks the sessions that were established.
      return operation.kind != OperationKind::kConnect ||
             std::ranges::any_of(faults, is_concurrent);
    case Status::kRetry:  // A blocking lock keeps its position until its timeout.
      if (operation.receive_time < GetEarliestTimeout(operation)) return false;
      return std::ranges::any_of(
          faults, [&](const Fault& fault) { return MayCauseRetry(context, operation, fault); });
    case Status::kCancelled:
      return operation.should_cancel;
    case Status::kBadNetworkName:
      return std::ranges::any_of(faults, [&](const Fault& fault) {
        return fault.unmounts_share && is_concurrent(fault) &&
               fault.AffectsStorage(connection, operation.node);
      });
    case Status::kDiskFull:
    case Status::kUnexpectedIoError:
      return MayHaveStorageError(faults, connection, operation.node, operation.send_time,
                                 operation.receive_time) ||
             lost_writes.MayReportLoss(operation);
    default:
      return operation.IsRefused() || ReportsClosedHandle(operation);
  }
}

bool HasReachedFile(const Operation& read) {
  return read.IsSuccessful() || read.status == Status::kFileLockConflict ||
         read.status == Status::kAccessDenied;
}

}  // namespace

bool IsAnswerLate(const CheckContext& context, OperationIndex index) {
  const Operation& operation = context.history.operations[index];
  const Time answer_time = operation.receive_time;
  if (answer_time <= operation.first_send_time + kReleaseTimeout) return false;
  const std::string& process_name = context.history.GetProcessName(index);
  Time deadline = GetDeadline(context.faults, operation.first_send_time, process_name);
  for (const Fault& fault : context.faults) {
    if (fault.start_time > deadline) break;
    if (fault.clients.contains(process_name)) return false;
    if (!fault.IsInjected()) continue;
    // A connection to a particular node has to wait for its return.
    const bool must_wait = operation.kind == OperationKind::kConnect;
    const Time start_time = must_wait ? fault.end_time : fault.start_time;
    deadline = std::max(deadline, GetDeadline(context.faults, start_time, process_name));
  }
  return answer_time > deadline;
}

void CheckAnswers(const CheckContext& context) {
  Report& report = context.report;
  const LostWriteRules lost_writes(context);
  for (OperationIndex index = 0; index < context.history.operations.size(); ++index) {
    const Operation& operation = context.history.operations[index];
    ++report.answer_counts[{operation.protocol, operation.kind, operation.status}];
    if (operation.kind == OperationKind::kUseOldHandle && HasReachedFile(operation)) {
      report.AddViolation("old_handle_accepted", operation);
    } else if (!IsStatusExpected(context, lost_writes, operation)) {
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
