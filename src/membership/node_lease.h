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
//
// The boot clock of a paused virtual machine can stop, so that the lease seems to outlast the
// node's death. The wall clock is the only local evidence of such a pause, so the lease also ends
// by that clock.
class NodeLease {
 public:
  explicit NodeLease(Scheduler& scheduler) : scheduler_(scheduler), renewal_(scheduler) {}

  bool IsValid() const { return !HasExpired() && scheduler_.GetWallTime() < wall_expiry_; }
  Duration GetRemainingTime() const {
    const Time now = scheduler_.GetTime();
    const WallTime wall_time = scheduler_.GetWallTime();
    return std::min(std::max(expiry_, now) - now, std::max(wall_expiry_, wall_time) - wall_time);
  }
  // These two ignore the wall clock, so they must not permit an answer.
  bool HasExpired() const { return scheduler_.GetTime() >= expiry_; }
  Time GetExpiry() const { return expiry_; }

  Task<> WaitUntilValid() {
    while (!IsValid()) co_await renewal_.Wait();
  }

  // `wall_expiry` replaces a later one too, because the wall clock can have stepped backward.
  void ExtendTo(Time expiry, WallTime wall_expiry = WallTime::max()) {
    expiry_ = std::max(expiry_, expiry);
    wall_expiry_ = wall_expiry;
    renewal_.NotifyAll();
  }

 private:
  Scheduler& scheduler_;
  Time expiry_ = Time::min();
  WallTime wall_expiry_;
  WaitQueue renewal_;
};

}  // namespace godwit::membership
