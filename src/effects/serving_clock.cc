#include "effects/serving_clock.h"

#include <algorithm>

namespace godwit {

ServingClock::ServingClock(Scheduler& scheduler, Function<bool()> can_serve)
    : scheduler_(scheduler), can_serve_(std::move(can_serve)) {
  tick_timer_.Start({}, [this] { HandleTick(); });
}

Time ServingClock::GetTime() const {
  return is_serving_ ? serving_time_ + std::min(scheduler_.GetTime() - tick_time_, kMaxStep)
                     : serving_time_;
}

Scheduler::TimerId ServingClock::StartTimer(Time deadline, Callback callback) {
  return callbacks_.emplace(TimerId{deadline, ++timer_count_}, std::move(callback)).first->first;
}

void ServingClock::HandleTick() {
  serving_time_ = GetTime();
  tick_time_ = scheduler_.GetTime();
  is_serving_ = can_serve_();
  tick_timer_.Start(kResolution, [this] { HandleTick(); });
  // A timer that a callback starts belongs to a later tick, even if it has no delay.
  const TimerId last_id{serving_time_, timer_count_};
  while (!callbacks_.empty() && callbacks_.begin()->first <= last_id)
    callbacks_.extract(callbacks_.begin()).mapped()();
}

}  // namespace godwit
