#include "fault/checker/lifetimes.h"

#include <algorithm>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

namespace godwit::fault {
namespace {

struct SessionSummary {
  const Operation* last_answered = nullptr;
  const Operation* last_sent = nullptr;
  const Operation* connection = nullptr;
  std::vector<Time> forced_close_times;  // When the requests that may have ended it were sent.
};

void LimitBounds(EndBounds& bounds, const EndBounds& limit) {
  bounds.earliest = std::min(bounds.earliest, limit.earliest);
  bounds.latest = std::min(bounds.latest, limit.latest);
}

// A native session returns to the node at which it began, possibly while its request waits. Returns
// true if `fault` fails that node, and a move to it has ended since `answer_time`.
bool MayFailAfterReturn(const FaultSchedule& faults, const Fault& fault,
                        const Operation& connection, Time answer_time) {
  // The source logs an interrupted move when its destination is declared dead.
  constexpr Duration kMaxLogDelay = 1s;
  const auto is_return = [&](const Fault& move) {
    return move.destination == connection.node && answer_time <= move.end_time &&
           move.end_time <= fault.end_time + kMaxLogDelay;
  };
  return connection.protocol == Protocol::kNative && fault.nodes.contains(connection.node) &&
         std::ranges::any_of(faults, is_return);
}

EndBounds GetSessionEnd(const SessionSummary& session, const std::string& process_name,
                        const FaultSchedule& faults, Report& report) {
  const Operation& answered = *session.last_answered;
  const Operation& last = *session.last_sent;
  if (answered.kind == OperationKind::kLogOff) return {answered.send_time, answered.receive_time};

  const Time loss_time = last.status == Status::kSessionLost ? last.receive_time : kNever;
  std::optional<Time> close_time;
  for (const Time time : session.forced_close_times) {
    if (time < loss_time && time > close_time) close_time = time;
  }
  if (!close_time) ++report.lost_session_count;
  EndBounds end;
  for (const Fault& fault : faults) {
    const bool is_client_failure = fault.clients.contains(process_name);
    if (!is_client_failure &&
        !MayFailSessionNode(faults, fault, *session.connection, answered.node) &&
        !MayFailAfterReturn(faults, fault, *session.connection, answered.send_time)) {
      continue;
    }
    if (!fault.AffectsInterval(answered.send_time, loss_time)) continue;
    if (answered.send_time > fault.stop_time) continue;
    // A node with a lossy link still answers, so it has failed only since its last answer.
    const Time failure_time = std::max(fault.start_time, answered.send_time);
    end.earliest = std::min(end.earliest, failure_time);
    end.latest = std::max(end.earliest, GetDeadline(faults, failure_time, process_name));
    if (is_client_failure) break;
  }
  if (last.kind == OperationKind::kLogOff && end.earliest != kNever) {
    LimitBounds(end, {last.send_time, GetDeadline(faults, last.send_time, process_name)});
  }
  // The session may have survived the faults until its forced close.
  if (close_time) {
    const Time deadline = GetDeadline(faults, *close_time, process_name);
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
    session.connection = &operations[operation.connect_index];
    if (ProvesSessionExists(operation)) session.last_answered = &operation;
    if (!operation.MayHaveEffect()) continue;
    if (operation.kind == OperationKind::kClose) {
      LimitBounds(bounds[operation.open_index], GetReleaseBounds(operation));
    } else if (operation.kind == OperationKind::kUnlock) {
      LimitBounds(bounds[operation.lock_index], GetReleaseBounds(operation));
    }
  }
  for (const Operation& close : operations) {
    if (!MayHaveForcedClose(close, history, faults)) continue;
    const OperationIndex target = close.target_index;
    if (const auto session = sessions.find(target); session != sessions.end()) {
      // An unconfirmed close has had no effect if the session outlives its deadline.
      const Operation* answered = session->second.last_answered;
      const Time deadline = GetDeadline(faults, close.send_time, history.GetProcessName(target));
      if (!close.IsSuccessful() && answered != nullptr && answered->send_time > deadline) continue;
      session->second.forced_close_times.push_back(close.send_time);
    }
    LimitBounds(bounds[target],
                {close.send_time, close.IsSuccessful() ? close.receive_time : kNever});
  }
  for (const auto& [index, session] : sessions) {
    if (session.last_answered == nullptr) continue;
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

bool MayFailSessionNode(const FaultSchedule& faults, const Fault& fault,
                        const Operation& connection, NodeId node) {
  const bool is_smb = connection.protocol == Protocol::kSmb;
  if (!connection.can_move)
    return fault.nodes.contains(node) || (is_smb && fault.smb_nodes.contains(node));
  // An SMB session stays on the node that has its address.
  if (is_smb)
    return (!fault.nodes.empty() || !fault.smb_nodes.empty()) && fault.AffectsAddress(connection);
  // Failback moves a session to a node that has returned, possibly before its client notices.
  const auto has_returned = [&](NodeId destination) {
    return std::ranges::any_of(faults, [&](const Fault& earlier) {
      return &earlier != &fault && earlier.start_time <= fault.end_time &&
             earlier.nodes.contains(destination);
    });
  };
  return fault.nodes.contains(node) || std::ranges::any_of(fault.nodes, has_returned);
}

bool MayHaveForcedClose(const Operation& operation, const History& history,
                        const FaultSchedule& faults) {
  if (operation.kind != OperationKind::kForceClose) return false;
  if (!operation.IsRefused()) return operation.MayHaveEffect();
  // If the target's node dies before it confirms the close, no remaining node has the target.
  const Operation& target = history.operations[operation.target_index];
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return MayFailSessionNode(faults, fault, history.operations[target.connect_index],
                              target.node) &&
           fault.AffectsInterval(operation.send_time, operation.receive_time);
  });
}

Time GetEarliestTimeout(const Operation& lock) {
  // The documented assumption is that clock rates agree within 7%.
  return lock.send_time + lock.timeout_ms * 930us;
}

}  // namespace godwit::fault
