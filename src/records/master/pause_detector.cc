#include "records/master/pause_detector.h"

#include <algorithm>

namespace godwit::records {

void PauseDetector::ObserveMessageAge(Duration age) {
  last_message_time_ = scheduler_.GetTime();
  ObserveDelay(age);
}

void PauseDetector::ObserveDelay(Duration delay) {
  if (delay <= kMaxMessageAge) return;
  const Time now = scheduler_.GetTime();
  if (!IsInReorderWindow()) {
    if (now < min_start_time_) return;
    max_end_time_ = now + kMaxDuration;
  }
  timer_.Start(std::min(kQuietTime, max_end_time_ - now), [this] {
    min_start_time_ = scheduler_.GetTime() + kMinInterval;
    on_window_end_();
  });
}

}  // namespace godwit::records
