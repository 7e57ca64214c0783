#pragma once

#include <cstdint>

#include "cluster_log/cluster_log.h"
#include "effects/poll_timer.h"
#include "membership/context.h"
#include "membership/failure_detector.h"

namespace godwit::membership {

// Follows the log, renews the lease and maintains the kill timer.
class LeaseRenewer {
 public:
  LeaseRenewer(const Context& context, const FailureDetector& detector,
               Function<void(cluster_log::ClusterState)> handle_state,
               Function<void(Time expiry)> handle_lease);

  // Requires: the incarnation file exists, and the context has a state.
  void Start();

  // Starts a renewal now, or as soon as the current one ends.
  void RequestRenewal() { poll_timer_.Expire(); }

  // Keeps a node alive through a storage outage, where that is safe.
  void PostponeKillTimer();

  // A joiner can stop after the view that admits it and before its first renewal. Its death can
  // then be proven only if its timer is already armed.
  void ArmJoinerKillTimer() { ArmKillTimer(context_.GetTime() + kLeaseDuration + kKillDelay); }

 private:
  Task<> RenewPeriodically();
  Task<> RenewLease();
  void ArmKillTimer(Time deadline);

  const Context& context_;
  const FailureDetector& detector_;
  Function<void(cluster_log::ClusterState)> handle_state_;
  Function<void(Time)> handle_lease_;
  cluster_log::Cursor cursor_;
  std::uint64_t counter_ = 0;
  Time kill_deadline_ = Time::max();
  PollTimer poll_timer_;
  ThrottledWarning warning_;
  TaskScope tasks_;
};

}  // namespace godwit::membership
