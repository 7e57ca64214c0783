#pragma once

#include <algorithm>

#include "effects/scheduler.h"
#include "membership/timing.h"

namespace godwit::membership {

// Counts only the time during which the control loop ran. Peers are judged by this clock, so that
// a node that resumes from a pause does not suspect them because of it.
class RunningClock {
 public:
  explicit RunningClock(Scheduler& scheduler)
      : scheduler_(scheduler), tick_time_(scheduler.GetTime()) {}

  Duration GetElapsed() const {
    return elapsed_ + std::min(scheduler_.GetTime() - tick_time_, kMaxStep);
  }

  // Heartbeats that were queued during a pause seem new, so for kSilenceTimeout after one, a dead
  // peer can seem alive.
  bool HasResumedRecently() const {
    return GetElapsed() < stale_period_end_ || scheduler_.GetTime() - tick_time_ > kMinPause;
  }

  void HandleTick() {
    elapsed_ = GetElapsed();
    if (scheduler_.GetTime() - tick_time_ > kMinPause) {
      stale_period_end_ = elapsed_ + kSilenceTimeout + kTickInterval;
    }
    tick_time_ = scheduler_.GetTime();
  }

 private:
  static constexpr Duration kMaxStep = 200ms;
  static constexpr Duration kMinPause = 500ms;

  Scheduler& scheduler_;
  Time tick_time_;
  Duration elapsed_{};
  Duration stale_period_end_{};
};

}  // namespace godwit::membership
