#include "membership/record_loop_monitor.h"

namespace godwit::membership {

void RecordLoopMonitor::HandleTick() {
  const Duration now = node_.running_clock.GetElapsed();
  if (!pending_probe_) {
    if (now - probe_time_ >= kRenewalInterval) SendProbe(now);
    return;
  }
  SampleThread(now);
  if (now - probe_time_ > kOverloadThreshold) overload_end_time_ = now + kOverloadHoldTime;
}

bool RecordLoopMonitor::IsStuck() const {
  return pending_probe_ &&
         (pending_probe_->unresponsive_time > kRecordLoopTimeout ||
          node_.running_clock.GetElapsed() - pending_probe_->progress_time > kStarvationTimeout);
}

void RecordLoopMonitor::SendProbe(Duration now) {
  probe_time_ = now;
  pending_probe_ = Probe{.sample_time = now, .progress_time = now};
  record_scheduler_.Post(
      [this] { environment_.scheduler.Post([this] { pending_probe_.reset(); }); });
}

void RecordLoopMonitor::SampleThread(Duration now) {
  Probe& probe = *pending_probe_;
  const auto [is_runnable, cpu_time, step_count] = host_.GetRecordThreadActivity();
  const Duration interval = now - std::exchange(probe.sample_time, now);
  // The difference is arbitrary if the loop has moved to another thread.
  const Duration run_time = cpu_time - std::exchange(probe.cpu_time, cpu_time).value_or(cpu_time);
  probe.unresponsive_time += is_runnable ? std::clamp(run_time, {}, interval) : interval;
  if (std::exchange(probe.step_count, step_count).value_or(step_count) == step_count) return;
  probe.unresponsive_time = {};
  probe.progress_time = now;
}

}  // namespace godwit::membership
