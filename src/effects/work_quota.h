#pragma once

#include <cstddef>

#include "effects/scheduler.h"

namespace godwit {

// Lets a long loop give the event loop's other work a turn after each batch of steps:
//
//   if (quota.Consume()) co_await quota.Yield();
class WorkQuota {
 public:
  WorkQuota(Scheduler& scheduler, std::size_t batch_size)
      : scheduler_(scheduler), batch_size_(batch_size) {}

  // Counts one step. Returns true at the end of a batch.
  [[nodiscard]] bool Consume() { return ++step_count_ % batch_size_ == 0; }
  // A timer, because posted callbacks can run before the sockets are polled again.
  Task<> Yield() { return SleepFor(scheduler_, 1us); }

 private:
  Scheduler& scheduler_;
  std::size_t batch_size_;
  std::size_t step_count_ = 0;
};

}  // namespace godwit
