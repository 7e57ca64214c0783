#pragma once

#include <cstdint>
#include <string_view>

#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "effects/storage.h"
#include "membership/failure_detector.h"
#include "membership/host.h"
#include "membership/incarnation_file.h"
#include "membership/local_node.h"
#include "membership/log_follower.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

// Renews the lease and maintains the kill timer.
class LeaseRenewer {
 public:
  struct Handlers {
    Callback announce_counter;  // A renewal begins.
    Function<void(Time expiry, WallTime wall_expiry)> handle_lease;
    Function<void(std::string_view reason)> handle_loss;  // No renewal can succeed again.
  };

  LeaseRenewer(Environment environment, const LocalNode& node, Storage& storage, Host& host,
               const FailureDetector& detector, const LogFollower& log_follower, Handlers handlers);

  void Start(const Registration& registration);

  // Starts a renewal now, or as soon as the current one ends.
  void RequestRenewal() { poll_timer_.Expire(); }

  // Implements NodeLease::Confirmer.
  void ConfirmLease(Callback completion) { tasks_.Spawn(AwaitConfirmation(std::move(completion))); }

  // No lease from this value or a lower one lasts beyond kLeaseDuration from now.
  std::uint64_t GetCounter() const { return counter_; }

  // Keeps a node alive through an outage of the whole storage.
  // Returns the new deadline.
  std::optional<Time> PostponeKillTimer();

  // A joiner can stop after the view that admits it and before its first renewal. Its death can
  // then be proven only if its timer is already armed.
  void ArmJoinerKillTimer() { ArmKillTimer(node_.GetTime() + kLeaseDuration + kKillDelay); }

 private:
  Task<> RenewPeriodically();
  Task<> RenewLease();
  Task<> AwaitConfirmation(Callback completion);
  void ArmKillTimer(Time deadline);

  Environment environment_;
  const LocalNode& node_;
  Storage& storage_;
  Host& host_;
  const FailureDetector& detector_;
  const LogFollower& log_follower_;
  Handlers handlers_;
  Descriptor lease_file_{};
  bool is_storage_local_ = false;
  std::uint64_t counter_ = 0;
  Time kill_deadline_ = Time::max();
  PollTimer poll_timer_;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
