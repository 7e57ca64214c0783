#pragma once

#include <algorithm>

#include "base/task.h"
#include "base/time.h"
#include "effects/scheduler.h"
#include "effects/wait_queue.h"
#include "membership/timing.h"

namespace godwit::membership {

// The record loop's copy of the node's lease. While it is valid, the node has not been declared
// dead. An answer that depends on cluster state is sent only after a check made after the state
// was read.
//
// The boot clock of a paused virtual machine can stop, so that the lease seems to outlast the
// node's death. A forward step of the wall clock is the only local evidence of such a pause, and
// invalidates the lease until a renewal that began after the step has succeeded.
class NodeLease {
 public:
  explicit NodeLease(Scheduler& scheduler)
      : scheduler_(scheduler), renewal_(scheduler), clock_offset_(ReadClocks().offset) {}

  bool IsValid() const {
    const ClockSample sample = ReadClocks();
    return sample.time < expiry_ && expiry_ > step_time_ + kLeaseDuration && !IsStep(sample);
  }
  // Ignores steps of the wall clock, so it must not permit an answer.
  bool HasExpired() const { return scheduler_.GetTime() >= expiry_; }
  Duration GetRemainingTime() const {
    const Time now = scheduler_.GetTime();
    return std::max(expiry_, now) - now;
  }
  Time GetExpiry() const { return expiry_; }

  Task<> WaitUntilValid() {
    while (!IsValid()) co_await renewal_.Wait();
  }

  // `expiry` is kLeaseDuration after the start of a successful renewal.
  void ExtendTo(Time expiry) {
    const ClockSample sample = ReadClocks();
    if (IsStep(sample)) step_time_ = sample.time;
    clock_offset_ = sample.offset;
    expiry_ = std::max(expiry_, expiry);
    renewal_.NotifyAll();
  }

 private:
  struct ClockSample {
    Time time;
    Duration offset;  // Of the wall clock from the boot clock. Slewing does not change it.
  };

  // In this order, a preemption between the two reads does not increase the offset.
  ClockSample ReadClocks() const {
    const WallTime wall_time = scheduler_.GetWallTime();
    const Time time = scheduler_.GetTime();
    return {time, wall_time.time_since_epoch() - time.time_since_epoch()};
  }
  bool IsStep(ClockSample sample) const {
    return sample.offset > clock_offset_ + kClockStepTolerance;
  }

  Scheduler& scheduler_;
  Time expiry_ = Time::min();
  WaitQueue renewal_;
  Duration clock_offset_;         // At the latest ExtendTo.
  Time step_time_ = Time::min();  // When ExtendTo last found a step.
};

}  // namespace godwit::membership
