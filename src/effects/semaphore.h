#pragma once

#include <cstddef>

#include "effects/wait_queue.h"

namespace godwit {

// Admits a bounded number of tasks at once, in FIFO order.
class Semaphore {
 public:
  Semaphore(Scheduler& scheduler, std::size_t permit_count)
      : permit_count_(permit_count), waiters_(scheduler) {}

  template <typename Value>
  Task<Value> RunWithPermit(Task<Value> task) {
    if (++task_count_ > permit_count_) co_await waiters_.Wait();
    Value result = co_await task;
    --task_count_;
    waiters_.NotifyOne();
    co_return result;
  }

  // Running and waiting.
  std::size_t GetTaskCount() const { return task_count_; }

 private:
  const std::size_t permit_count_;
  std::size_t task_count_ = 0;
  WaitQueue waiters_;
};

}  // namespace godwit
