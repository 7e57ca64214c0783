#pragma once

#include "cluster_log/cluster_log.h"
#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "effects/storage.h"
#include "membership/local_node.h"
#include "membership/options.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

// Polls the log for new states. A silent host can block these reads, so no renewal waits for one.
class LogFollower {
 public:
  // `handle_loss` runs if this incarnation cannot go on following the log.
  LogFollower(Environment environment, const LocalNode& node, const Options& options,
              Storage& storage, Function<void(cluster_log::ClusterState)> handle_state,
              Function<void(std::string_view reason)> handle_loss)
      : environment_(environment),
        node_(node),
        options_(options),
        storage_(storage),
        handle_state_(std::move(handle_state)),
        handle_loss_(std::move(handle_loss)),
        poll_timer_(environment_.scheduler) {}

  // Requires: `node` has a cluster state.
  void Start();

  // Starts a read now, or as soon as the current one ends or has taken kLogCallTimeout.
  void RequestRead() { poll_timer_.Expire(); }

  // Returns whether the latest read that has ended failed.
  bool HasReadFailed() const { return has_read_failed_; }

  // `node` has every state that was committed before this time.
  Time GetStateTime() const { return state_time_; }

 private:
  Task<> ReadPeriodically();
  Task<> ReadStates(std::uint64_t read_id);

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  Storage& storage_;
  Function<void(cluster_log::ClusterState)> handle_state_;
  Function<void(std::string_view)> handle_loss_;
  cluster_log::Cursor cursor_;
  std::uint64_t last_read_id_ = 0;
  std::uint64_t applied_read_id_ = 0;  // The result of an earlier read is outdated.
  int read_count_ = 0;                 // Of those in progress.
  WaitQueue read_end_{environment_.scheduler};
  bool has_read_failed_ = false;
  Time state_time_ = Time::min();
  PollTimer poll_timer_;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
