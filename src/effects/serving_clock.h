#pragma once

#include <map>

#include "effects/scheduler.h"

namespace godwit {

// Counts only the time during which the node could serve a client, which excludes a storage outage,
// a recovery and a pause of the process. Every deadline that a client must meet uses this clock.
// Node leases, kill timers and the timeouts of locks must not; see journal/serving-clock.md.
//
// Its times are comparable only with each other. Its timers expire at multiples of kResolution.
class ServingClock final : public Scheduler {
 public:
  static constexpr Duration kResolution = 100ms;
  // Of the time between two calls of `can_serve`, no more than this counts.
  static constexpr Duration kMaxStep = 2 * kResolution;

  // The first call of `can_serve` follows the constructor's return.
  ServingClock(Scheduler& scheduler, Function<bool()> can_serve);

  Time GetTime() const override;
  WallTime GetWallTime() const override { return scheduler_.GetWallTime(); }
  void Post(Callback callback) override { scheduler_.Post(std::move(callback)); }
  TimerId StartTimer(Time deadline, Callback callback) override;
  void CancelTimer(TimerId id) override { std::ignore = callbacks_.extract(id); }

 private:
  void HandleTick();

  Scheduler& scheduler_;
  Function<bool()> can_serve_;
  Time tick_time_ = scheduler_.GetTime();  // By `scheduler_`.
  Time serving_time_ = tick_time_;         // At `tick_time_`.
  bool is_serving_ = false;                // Likewise.
  std::uint64_t timer_count_ = 0;
  std::map<TimerId, Callback> callbacks_;
  Timer tick_timer_{scheduler_};
};

}  // namespace godwit
