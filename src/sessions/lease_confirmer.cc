#include "sessions/lease_confirmer.h"

#include <algorithm>

#include "effects/wait_queue.h"

namespace godwit::sessions {

Task<bool> LeaseConfirmer::PublishUse(Duration send_time) {
  relies_on_lease_ = true;
  // The file must not be removed while ConfirmLease waits for a renewal.
  do {
    if (MeasureLease(send_time) == Duration{}) co_await lease_.WaitUntilValid();
    if (!co_await marker_->Publish()) co_return false;
  } while (MeasureLease(send_time) == Duration{});
  co_return true;
}

Task<Duration> LeaseConfirmer::Confirm(Duration send_time) {
  Duration remaining_time = MeasureLease(send_time);
  if (remaining_time == Duration{} || lease_.NeedsConfirmations()) {
    co_await lease_.WaitUntilValid();
    remaining_time = MeasureLease(send_time);
  }
  if (relies_on_lease_) RecordUse();
  co_return remaining_time;
}

Duration LeaseConfirmer::MeasureLease(Duration send_time) {
  const Duration remaining_time = lease_.GetRemainingTime();
  if (send_time <= Duration{}) return remaining_time;
  const Time now = scheduler_.GetTime();
  const Time expiry = lease_.GetExpiry();
  client_clock_.AddSample(send_time, now, expiry);
  return std::max(remaining_time, client_clock_.GetRemainingTime(send_time, now, expiry));
}

void LeaseConfirmer::RecordUse() {
  constexpr Duration kClientReactionTime = 500ms;
  use_end_time_ = std::max(scheduler_.GetTime(), lease_.GetExpiry()) + kClientReactionTime;
}

}  // namespace godwit::sessions
