#pragma once

#include <algorithm>

#include "base/task.h"
#include "base/time.h"
#include "effects/scheduler.h"
#include "effects/wait_queue.h"

namespace godwit::membership {

// The record loop's copy of the node's lease. While it is valid, the node has not been declared
// dead. An answer that depends on cluster state is sent only after a check made after the state
// was read.
class NodeLease {
 public:
  explicit NodeLease(Scheduler& scheduler) : scheduler_(scheduler), renewal_(scheduler) {}

  bool IsValid() const { return scheduler_.GetTime() < expiry_; }
  Duration GetRemainingTime() const {
    const Time now = scheduler_.GetTime();
    return std::max(expiry_, now) - now;
  }
  Time GetExpiry() const { return expiry_; }

  Task<> WaitUntilValid() {
    while (!IsValid()) co_await renewal_.Wait();
  }

  void ExtendTo(Time expiry) {
    expiry_ = std::max(expiry_, expiry);
    renewal_.NotifyAll();
  }

 private:
  Scheduler& scheduler_;
  Time expiry_ = Time::min();
  WaitQueue renewal_;
};

}  // namespace godwit::membership
