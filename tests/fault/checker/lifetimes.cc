#include "fault/checker/lifetimes.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

namespace godwit::fault {
namespace {

struct SessionSummary {
  const Operation* last_answered = nullptr;
  const Operation* last_sent = nullptr;
  bool can_move = false;
  Time forced_close_time = kNever;  // When an administrator first asked to end it.
};

// After a reset, or 2 s without an answer, a native client tries to resume, and can find that its
// own logoff has ended the session.
bool MayHaveCausedResume(const Operation& logoff, const FaultSchedule& faults) {
  const auto may_have_reset = [&](const Fault& fault) {
    return fault.resets_connections && fault.AffectsInterval(logoff.send_time, logoff.receive_time);
  };
  return logoff.protocol == Protocol::kNative && logoff.status == Status::kSessionLost &&
         (logoff.receive_time - logoff.send_time >= 2s ||
          std::ranges::any_of(faults, may_have_reset));
}

// A moving session can end with a node that its client has not reached yet.
bool MayFailSessionNode(const Fault& fault, NodeId node, bool can_move) {
  return can_move ? !fault.nodes.empty() : fault.nodes.contains(node);
}

void LimitBounds(EndBounds& bounds, const EndBounds& limit) {
  bounds.earliest = std::min(bounds.earliest, limit.earliest);
  bounds.latest = std::min(bounds.latest, limit.latest);
}

EndBounds GetSessionEnd(const SessionSummary& session, const std::string& process_name,
                        const FaultSchedule& faults, Report& report) {
  const Operation& answered = *session.last_answered;
  const Operation& last = *session.last_sent;
  if (answered.kind == OperationKind::kLogOff) return {answered.send_time, answered.receive_time};

  const Time loss_time = last.status == Status::kSessionLost ? last.receive_time : kNever;
  const bool was_force_closed = session.forced_close_time < loss_time;
  if (!was_force_closed) ++report.lost_session_count;
  EndBounds end;
  for (const Fault& fault : faults) {
    const bool is_client_failure = fault.clients.contains(process_name);
    if (!is_client_failure && !MayFailSessionNode(fault, answered.node, session.can_move)) continue;
    if (!fault.AffectsInterval(answered.send_time, loss_time)) continue;
    end.earliest = std::min(end.earliest, std::max(fault.start_time, answered.send_time));
    end.latest = std::max(end.earliest, GetDeadline(faults, fault.start_time));
    if (is_client_failure) break;
  }
  if (last.kind == OperationKind::kLogOff &&
      (end.earliest != kNever || MayHaveCausedResume(last, faults))) {
    LimitBounds(end, {last.send_time, GetDeadline(faults, last.send_time)});
  }
  // The session may have survived the faults until its forced close.
  if (was_force_closed) {
    const Time deadline = GetDeadline(faults, session.forced_close_time);
    return {end.earliest, end.latest == kNever ? deadline : std::max(end.latest, deadline)};
  }
  if (end.earliest != kNever) return end;
  report.AddViolation("session_lost_without_fault", last);
  return {answered.send_time, kNever};
}

EndBounds GetReleaseBounds(const Operation& release) {
  // A close releases the handle even if it reports a storage error.
  const bool is_confirmed =
      release.status != Status::kSessionLost && release.status != Status::kPending;
  return {release.send_time, is_confirmed ? release.receive_time : kNever};
}

EndBounds GetUngrantedLockBounds(const Operation& lock) {
  return {lock.should_cancel ? lock.send_time : GetEarliestTimeout(lock),
          lock.MayHaveEffect() ? kNever : lock.receive_time};
}

}  // namespace

std::vector<EndBounds> ComputeEndBounds(const History& history, const FaultSchedule& faults,
                                        Report& report) {
  const std::vector<Operation>& operations = history.operations;
  std::vector<EndBounds> bounds(operations.size());
  boost::unordered_flat_map<OperationIndex, SessionSummary> sessions;
  for (const Operation& operation : operations) {
    SessionSummary& session = sessions[operation.connect_index];
    session.last_sent = &operation;
    session.can_move |= operation.can_move;
    if (ProvesSessionExists(operation)) session.last_answered = &operation;
    if (MayHaveForcedClose(operation, history, faults)) {
      LimitBounds(
          bounds[operation.target_index],
          {operation.send_time, operation.IsSuccessful() ? operation.receive_time : kNever});
    }
    if (!operation.MayHaveEffect()) continue;
    if (operation.kind == OperationKind::kClose) {
      LimitBounds(bounds[operation.open_index], GetReleaseBounds(operation));
    } else if (operation.kind == OperationKind::kUnlock) {
      LimitBounds(bounds[operation.lock_index], GetReleaseBounds(operation));
    }
  }
  for (auto& [index, session] : sessions) {
    if (session.last_answered == nullptr) continue;
    session.forced_close_time = bounds[index].earliest;
    LimitBounds(bounds[index],
                GetSessionEnd(session, history.GetProcessName(index), faults, report));
  }
  // A handle ends with its session, and a lock with its handle.
  for (OperationIndex index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if (operation.kind == OperationKind::kOpen) {
      LimitBounds(bounds[index], bounds[operation.connect_index]);
    } else if (operation.kind == OperationKind::kReplace) {
      bounds[index] = bounds[operation.open_index];
    } else if (operation.kind == OperationKind::kLock) {
      LimitBounds(bounds[index], bounds[operation.open_index]);
      if (!operation.IsSuccessful()) LimitBounds(bounds[index], GetUngrantedLockBounds(operation));
    }
  }
  return bounds;
}

bool ProvesSessionExists(const Operation& operation) {
  return operation.kind != OperationKind::kCommit &&
         (operation.IsSuccessful() || operation.IsRefused() ||
          (operation.HasStorageError() && operation.kind != OperationKind::kConnect));
}

bool MayHaveForcedClose(const Operation& operation, const History& history,
                        const FaultSchedule& faults) {
  if (operation.kind != OperationKind::kForceClose) return false;
  if (!operation.IsRefused()) return operation.MayHaveEffect();
  // If the target's node dies before it confirms the close, no remaining node has the target.
  const Operation& target = history.operations[operation.target_index];
  const bool can_move = history.operations[target.connect_index].can_move;
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return MayFailSessionNode(fault, target.node, can_move) &&
           fault.AffectsInterval(operation.send_time, operation.receive_time);
  });
}

Time GetEarliestTimeout(const Operation& lock) {
  // The documented assumption is that clock rates agree within 7%.
  return lock.send_time + lock.timeout_ms * 930us;
}

}  // namespace godwit::fault
