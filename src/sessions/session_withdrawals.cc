// The methods of Session that withdraw waiting requests.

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

Interruption Session::MakeInterruption(const InterruptionCondition& is_orphaned,
                                       Withdrawals min_withdrawals) {
  // A client that ends its session or tree in order need not await its last writes.
  Interruption interruption = MakeCloseInterruption([this, &is_orphaned, min_withdrawals] {
    return is_abandoned_ || withdrawals_ >= min_withdrawals ||
           (context_.files.GetLockService().HasEvictedNode() && is_orphaned());
  });
  interruption.is_abandoned = [this] { return is_abandoned_; };
  return interruption;
}

Interruption Session::MakeCloseInterruption(Function<bool()> is_requested) {
  return {.scheduler = context_.environment.scheduler,
          .abandoned_tasks = context_.files.GetLockService().GetBackgroundTasks(),
          .is_requested = std::move(is_requested),
          .has_withdrawn_predecessor = [this] { return !withdrawn_request_ids_.empty(); },
          .is_urgent = [this] { return IsMoveUrgent(); }};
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
