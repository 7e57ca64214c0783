#pragma once

#include "cluster_log/cluster_log.h"
#include "effects/poll_timer.h"
#include "membership/context.h"

namespace godwit::membership {

// Polls the log for new states. A silent host can block these reads, so no renewal waits for one.
class LogFollower {
 public:
  // `handle_loss` runs if this incarnation cannot go on following the log.
  LogFollower(const Context& context, Function<void(cluster_log::ClusterState)> handle_state,
              Function<void(std::string_view reason)> handle_loss)
      : context_(context),
        handle_state_(std::move(handle_state)),
        handle_loss_(std::move(handle_loss)),
        poll_timer_(context.scheduler) {}

  // Requires: the context has a state.
  void Start();

  // Starts a read now, or as soon as the current one ends.
  void RequestRead() { poll_timer_.Expire(); }

  // Returns whether the latest read that has ended failed.
  bool HasReadFailed() const { return has_read_failed_; }

  // The context has every state that was committed before this time.
  Time GetStateTime() const { return state_time_; }

 private:
  Task<> ReadPeriodically();
  Task<> ReadStates();

  const Context& context_;
  Function<void(cluster_log::ClusterState)> handle_state_;
  Function<void(std::string_view)> handle_loss_;
  cluster_log::Cursor cursor_;
  bool has_read_failed_ = false;
  Time state_time_ = Time::min();
  PollTimer poll_timer_;
  ThrottledWarning warning_;
  TaskScope tasks_;
};

}  // namespace godwit::membership
