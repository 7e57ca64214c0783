#include "sessions/request_withdrawer.h"

#include <utility>

namespace godwit::sessions {

Task<> RequestWithdrawer::WaitForRepetition(RequestId request_id) {
  session_.environment.counters.Increment("sessions.withdrawn_requests");
  const auto position = withdrawn_request_ids_.insert(request_id);
  while (session_.is_quiesced || position != withdrawn_request_ids_.begin())
    co_await session_.change.Wait();
  withdrawn_request_ids_.erase(position);
  session_.change.NotifyAll();
}

Interruption RequestWithdrawer::MakeInterruption(const Condition& is_orphaned,
                                                 Withdrawals min_withdrawals) {
  // A client that ends its session or tree in order need not await its last writes.
  Interruption interruption = MakeCloseInterruption([this, &is_orphaned, min_withdrawals] {
    return session_.is_abandoned || withdrawals_ >= min_withdrawals ||
           (locks_.HasEvictedNode() && is_orphaned());
  });
  interruption.is_abandoned = [this] { return session_.is_abandoned; };
  return interruption;
}

Interruption RequestWithdrawer::MakeCloseInterruption(Function<bool()> is_requested) {
  return {.scheduler = session_.environment.scheduler,
          .abandoned_tasks = locks_.GetBackgroundTasks(),
          .is_requested = std::move(is_requested),
          .has_withdrawn_predecessor = [this] { return !withdrawn_request_ids_.empty(); },
          .is_urgent = [this] { return IsMoveUrgent(); }};
}

bool RequestWithdrawer::IsMoveUrgent() const {
  constexpr Duration kDrainTimeout = 2s;
  const bool is_drain_late = session_.drain_time && session_.environment.scheduler.GetTime() >=
                                                        *session_.drain_time + kDrainTimeout;
  const bool is_urgent =
      (withdrawals_ == Withdrawals::kAll || is_drain_late) && locks_.IsFenceLate();
  if (is_urgent) session_.environment.counters.Increment("sessions.urgent_interruptions");
  return is_urgent;
}

}  // namespace godwit::sessions
