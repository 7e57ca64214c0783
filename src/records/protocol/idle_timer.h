#pragma once

#include "effects/scheduler.h"
#include "records/protocol/bucket_map.h"

namespace godwit::records {

// While a node is absent, unused scopes are given up this many times sooner. A request that waits
// for that node would otherwise also wait for the unused scopes of a node that fails meanwhile.
inline constexpr int kAbsenceIdleTimeDivisor = 5;

// Expires after `idle_time`, or after the shorter one of an absence.
class IdleTimer {
 public:
  IdleTimer(Scheduler& scheduler, const BucketMap& buckets, Duration idle_time, Callback callback)
      : buckets_(buckets),
        idle_time_(idle_time),
        callback_(std::move(callback)),
        timer_(scheduler) {}

  // Does nothing if it is pending.
  void Start() {
    if (!timer_.IsPending()) StartInterval(kAbsenceIdleTimeDivisor);
  }

 private:
  void StartInterval(int remaining_count) {
    timer_.Start(idle_time_ / kAbsenceIdleTimeDivisor, [this, remaining_count] {
      if (remaining_count == 1 || buckets_.HasAbsentNode()) return callback_();
      StartInterval(remaining_count - 1);
    });
  }

  const BucketMap& buckets_;
  Duration idle_time_;
  Callback callback_;
  Timer timer_;
};

}  // namespace godwit::records
