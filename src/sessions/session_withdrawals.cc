// The methods of Session that withdraw requests which would otherwise wait for a fence.

#include <algorithm>

#include "sessions/session.h"

namespace godwit::sessions {

Task<> Session::WaitForRepetition(RequestId request_id) {
  context_.environment.counters.Increment("sessions.withdrawn_requests");
  const auto position = withdrawn_request_ids_.insert(request_id);
  while (is_quiesced_ || position != withdrawn_request_ids_.begin()) co_await state_change_.Wait();
  withdrawn_request_ids_.erase(position);
  state_change_.NotifyAll();
}

Interruption Session::MakeInterruption(const InterruptionCondition& condition) {
  records::LockService& locks = context_.files.GetLockService();
  return {.scheduler = context_.environment.scheduler,
          .abandoned_tasks = locks.GetBackgroundTasks(),
          .is_requested = [&locks, &condition] { return locks.HasEvictedNode() && condition(); },
          .has_withdrawn_predecessor = [this] { return !withdrawn_request_ids_.empty(); },
          .is_urgent = [this] { return IsMoveUrgent(); },
          .is_moving = [this] { return withdrawals_ != Withdrawals::kNone; }};
}

bool Session::HasUndecidedLockRequest() const {
  return context_.files.GetLockService().HasAbsentNode() &&
         std::ranges::any_of(waiters_, [](const auto& entry) {
           return !entry.second.is_queued && !entry.second.outcome;
         });
}

bool Session::IsMoveUrgent() const {
  constexpr Duration kDrainTimeout = 2s;
  const bool is_drain_late =
      drain_time_ && context_.environment.scheduler.GetTime() >= *drain_time_ + kDrainTimeout;
  const bool is_urgent = (withdrawals_ == Withdrawals::kAll || is_drain_late) &&
                         context_.files.GetLockService().IsFenceLate();
  if (is_urgent) context_.environment.counters.Increment("sessions.urgent_interruptions");
  return is_urgent;
}

}  // namespace godwit::sessions
