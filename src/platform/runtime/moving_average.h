#pragma once

#include <algorithm>

#include "base/time.h"

namespace godwit::platform {

// An exponential average of about the last `SampleCount` durations. A sample counts as at most
// `max_sample`, which bounds the influence of an outlier.
template <int SampleCount>
class MovingAverage {
 public:
  explicit MovingAverage(Duration max_sample, Duration initial_average = 0s)
      : max_sample_(max_sample), average_(initial_average) {}

  void AddSample(Duration sample) {
    average_ += (std::min(sample, max_sample_) - average_) / SampleCount;
  }
  Duration GetAverage() const { return average_; }

 private:
  Duration max_sample_;
  Duration average_;
};

}  // namespace godwit::platform
