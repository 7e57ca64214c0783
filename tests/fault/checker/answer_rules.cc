#include <algorithm>

#include "fault/checker/lost_write_rules.h"
#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

// A drain or a failback is no fault, and can give these requests kRetry.
bool MayMeetPlannedMove(const Operation& operation) {
  using enum OperationKind;
  return operation.kind == kConnect || operation.kind == kFindSession ||
         operation.kind == kForceClose;
}

bool IsStatusExpected(const CheckContext& context, const LostWriteRules& lost_writes,
                      const Operation& operation) {
  const FaultSchedule& faults = context.faults;
  const Operation& connection = context.history.operations[operation.connect_index];
  const auto is_concurrent = [&](const Fault& fault) {
    return fault.blocked_files.empty() &&
           (!fault.is_recovery || operation.kind == OperationKind::kLock) &&
           fault.AffectsInterval(operation.send_time, operation.receive_time);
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
      return MayMeetPlannedMove(operation) || std::ranges::any_of(faults, is_concurrent);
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

// Whether, kReleaseTimeout before its answer, `lock` overlapped a pending write without a lock,
// directly or through pending locks that can precede it in the queue.
bool IsBehindUnlockedWrite(const History& history, const Operation& lock) {
  const Time time = lock.receive_time - kReleaseTimeout;
  std::uint64_t delayed_slots = 0;
  std::vector<std::uint64_t> lock_masks;
  for (const Operation& other : history.operations) {
    if (other.object != lock.object || other.first_send_time > time || other.receive_time < time) {
      continue;
    }
    if (other.kind == OperationKind::kLock && other.send_time < lock.queue_time) {
      lock_masks.push_back(other.GetSlotMask());
    }
    if (other.kind == OperationKind::kWritePadding && other.MayHaveEffect()) {
      delayed_slots |= other.GetSlotMask();
    }
  }
  for (std::uint64_t previous = 0; std::exchange(previous, delayed_slots) != delayed_slots;) {
    for (const std::uint64_t mask : lock_masks) {
      if ((mask & delayed_slots) != 0) delayed_slots |= mask;
    }
  }
  return (lock.GetSlotMask() & delayed_slots) != 0;
}

}  // namespace

bool MustWaitForEndOfFault(const History& history, const Operation& operation, const Fault& fault) {
  // A connection to a particular node has to wait for its return.
  if (operation.kind == OperationKind::kConnect) return fault.blocked_files.empty();
  if (!fault.blocked_files.contains(FormatObject(operation.object))) return false;
  switch (operation.kind) {
    case OperationKind::kRead:
    case OperationKind::kWrite:
    case OperationKind::kWritePadding:
    case OperationKind::kFlush:
      return true;
    case OperationKind::kLock:
      return IsBehindUnlockedWrite(history, operation);
    default:
      return false;
  }
}

bool IsAnswerLate(const CheckContext& context, OperationIndex index) {
  const Operation& operation = context.history.operations[index];
  const Time answer_time = operation.receive_time;
  if (answer_time <= operation.first_send_time + kReleaseTimeout) return false;
  const std::string& process_name = context.history.GetProcessName(index);
  Time deadline = GetDeadline(context.faults, operation.first_send_time, process_name);
  for (const Fault& fault : context.faults) {
    if (fault.start_time > deadline) break;
    if (fault.clients.contains(process_name)) return false;
    if (fault.is_recovery) continue;
    const bool must_wait = MustWaitForEndOfFault(context.history, operation, fault);
    if (!must_wait && !fault.blocked_files.empty()) continue;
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
