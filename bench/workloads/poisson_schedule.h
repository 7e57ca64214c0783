#pragma once

#include <cmath>
#include <optional>
#include <random>

#include "bench/history/operation.h"

namespace godwit::bench {

// A period in which the clients ask for `factor` times their rate, after a geometric rise.
struct Surge {
  static constexpr Duration kLeadDuration = 5s;
  static constexpr Duration kRiseDuration = 10s;
  static constexpr Duration kTrailDuration = 10s;

  Surge(Interval measured_interval, double rate_factor)
      : rise_time(measured_interval.start + kLeadDuration),
        interval{rise_time + kRiseDuration, measured_interval.end - kTrailDuration},
        factor(rate_factor) {}

  double GetFactor(Timestamp time) const {
    if (time < rise_time || time >= interval.end) return 1;
    return std::pow(factor, std::min(1.0 * (time - rise_time) / kRiseDuration, 1.0));
  }

  Timestamp rise_time;
  Interval interval;
  double factor;
};

// The times at which one client of an open-loop workload starts its steps.
class PoissonSchedule {
 public:
  PoissonSchedule(Interval run, double steps_per_second, std::minstd_rand& random)
      : time_(run.start), end_time_(run.end), gap_seconds_(steps_per_second), random_(random) {}

  // A client that is behind at the surge's end omits the rest of it, as a user does.
  void SetSurge(const Surge& surge) { surge_ = surge; }

  // Moves to the next step. Returns false if that is after the run's end.
  bool Advance() {
    const double factor = surge_ ? surge_->GetFactor(time_) : 1;
    const Duration gap = std::chrono::round<Duration>(gap_seconds_(random_) / factor * 1s);
    if (surge_ && time_ < surge_->interval.end &&
        std::max(time_ + gap, Clock::now()) >= surge_->interval.end) {
      time_ = surge_->interval.end;
      return Advance();
    }
    time_ += gap;
    return time_ < end_time_;
  }

  Timestamp GetTime() const { return time_; }
  Timestamp GetEndTime() const { return end_time_; }

  // Returns true if the cluster is so far behind that the remaining steps are recorded as unsent.
  bool IsAbandoned() const { return Clock::now() >= end_time_ + kMaxOverrun; }

 private:
  static constexpr Duration kMaxOverrun = 5s;

  Timestamp time_;
  Timestamp end_time_;
  std::exponential_distribution<> gap_seconds_;
  std::minstd_rand& random_;
  std::optional<Surge> surge_;
};

}  // namespace godwit::bench
