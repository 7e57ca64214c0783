#pragma once

#include "base/function.h"
#include "effects/scheduler.h"

namespace godwit::records {

// Detects that this node is reading a backlog of peer messages, as after a pause of its process or
// of its network. It reads that backlog peer by peer, so lock requests would be queued by origin
// and not by time. During a short *reorder window*, the LocationMaster therefore collects and sorts
// them.
//
// No collected request has its interim answer yet, so any order keeps the promised one. A wrong
// clock can thus delay a request by kMaxDuration, but cannot make it overtake a queued waiter.
class PauseDetector {
 public:
  PauseDetector(Scheduler& scheduler, Callback on_window_end)
      : scheduler_(scheduler), on_window_end_(std::move(on_window_end)), timer_(scheduler) {}

  // `age` is the time since a message was sent, by the ClusterClock.
  void ObserveMessageAge(Duration age);
  // Precedes work that no peer message has caused, such as that of a view. If none has arrived
  // lately, this node may have been paused, and its backlog can say that its buckets have moved.
  void ObserveSilence() { ObserveDelay(scheduler_.GetTime() - last_message_time_); }
  bool IsInReorderWindow() const { return timer_.IsPending(); }

 private:
  // An older message is late.
  static constexpr Duration kMaxMessageAge = 50ms;
  // A window ends this long after the last late message, or at its maximum duration.
  static constexpr Duration kQuietTime = 10ms;
  static constexpr Duration kMaxDuration = 50ms;
  // Between windows, so that they take a fifth of the time at most if all messages are late.
  static constexpr Duration kMinInterval = 200ms;

  void ObserveDelay(Duration delay);

  Scheduler& scheduler_;
  Callback on_window_end_;
  Timer timer_;
  Time last_message_time_ = scheduler_.GetTime();
  Time max_end_time_;
  Time min_start_time_ = Time::min();
};

}  // namespace godwit::records
