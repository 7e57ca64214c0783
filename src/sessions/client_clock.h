#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "membership/timing.h"

namespace godwit::sessions {

// Measures the node's lease on a client's monotonic clock, which a pause of the node cannot stop.
//
// A renewal that began after a request's arrival also began after that request was sent. So its
// lease lasts for kLeaseDuration from that send time, even if the node's clocks have omitted a
// pause since.
class ClientClock {
 public:
  // Records a request. `send_time` is by the client's clock, and the others are by the node's.
  void AddSample(Duration send_time, Time arrival_time, Time lease_expiry) {
    while (samples_.size() > 1 && samples_[1].PrecedesRenewal(lease_expiry)) {
      samples_.erase(samples_.begin());
    }
    if (samples_.empty() || (arrival_time < lease_expiry &&
                             arrival_time >= samples_.back().arrival_time + kMinSampleInterval)) {
      samples_.push_back({send_time, arrival_time});
    }
  }

  // Returns for how long the lease certainly lasts from a request's `send_time`, or zero.
  Duration GetRemainingTime(Duration send_time, Time now, Time lease_expiry) const {
    if (now >= lease_expiry || samples_.empty()) return {};
    const Sample& sample = samples_.front();
    if (!sample.PrecedesRenewal(lease_expiry) || now > sample.arrival_time + kMaxSampleAge)
      return {};
    const Duration elapsed_time = std::max(send_time - sample.send_time, now - sample.arrival_time);
    return std::max(lease_expiry - sample.arrival_time - elapsed_time, Duration{});
  }

 private:
  static constexpr Duration kMinSampleInterval = 50ms;  // Bounds the size of `samples_`.
  // Over a longer time, a difference of the clocks' rates could hide a pause.
  static constexpr Duration kMaxSampleAge = membership::kLeaseDuration + 500ms;

  struct Sample {
    bool PrecedesRenewal(Time lease_expiry) const {
      return arrival_time + membership::kLeaseDuration < lease_expiry;
    }

    Duration send_time{};
    Time arrival_time;
  };

  std::vector<Sample> samples_;  // In order of arrival. Only the first can precede the renewal.
};

}  // namespace godwit::sessions
