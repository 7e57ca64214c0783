#pragma once

#include "effects/scheduler.h"
#include "effects/wait_queue.h"

namespace godwit {

// Paces one polling task, and lets an event start its next iteration early.
class PollTimer {
 public:
  explicit PollTimer(Scheduler& scheduler) : timer_(scheduler), waiter_(scheduler) {}

  // Returns after `delay`, or once Expire has been called since the previous return.
  Task<> WaitFor(Duration delay) {
    timer_.Start(delay, [this] { Expire(); });
    if (!is_expired_) co_await waiter_.Wait();
    timer_.Cancel();
    is_expired_ = false;
  }

  void Expire() {
    is_expired_ = true;
    waiter_.NotifyAll();
  }

 private:
  Timer timer_;
  WaitQueue waiter_;
  bool is_expired_ = false;
};

}  // namespace godwit
