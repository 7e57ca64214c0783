#pragma once

#include <random>

#include "bench/history/operation.h"

namespace godwit::bench {

// The times at which one client of an open-loop workload starts its steps.
class PoissonSchedule {
 public:
  PoissonSchedule(Interval run, double steps_per_second, std::minstd_rand& random)
      : time_(run.start), end_time_(run.end), gap_seconds_(steps_per_second), random_(random) {}

  // Moves to the next step. Returns false if that is after the run's end.
  bool Advance() {
    time_ += std::chrono::round<Duration>(gap_seconds_(random_) * 1s);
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
};

}  // namespace godwit::bench
