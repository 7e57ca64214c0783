#pragma once

#include <algorithm>

#include "effects/scheduler.h"

namespace godwit::records {

// A hybrid logical clock, which orders requests that arrived at different nodes and reached no
// data master. It runs with the monotonic clock and jumps forward to any later reading in a peer
// message, so nodes agree to within a message delay, whatever their wall clocks do.
class ClusterClock {
 public:
  explicit ClusterClock(Scheduler& scheduler)
      : scheduler_(scheduler), offset_(scheduler.GetWallTime().time_since_epoch()) {
    offset_ -= scheduler.GetTime().time_since_epoch();
  }

  // Uses the current offset, which is more accurate than the one at `local_time`.
  Duration ConvertTime(Time local_time) const { return local_time.time_since_epoch() + offset_; }
  Duration GetTime() const { return ConvertTime(scheduler_.GetTime()); }
  void ObserveTime(Duration peer_time) { offset_ += std::max(Duration{}, peer_time - GetTime()); }

 private:
  Scheduler& scheduler_;
  Duration offset_;
};

}  // namespace godwit::records
