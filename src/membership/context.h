#pragma once

#include <algorithm>
#include <string_view>

#include "cluster_log/directory.h"
#include "cluster_log/entry.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "godwit/proto/membership.pb.h"
#include "membership/host.h"
#include "membership/options.h"
#include "membership/timing.h"

namespace godwit::membership {

// Counts only the time during which the control loop ran. Peers are judged by this clock, so that
// a node that resumes from a pause does not suspect them because of it.
class RunningClock {
 public:
  explicit RunningClock(Scheduler& scheduler)
      : scheduler_(scheduler), tick_time_(scheduler.GetTime()) {}

  Duration GetElapsed() const {
    return elapsed_ + std::min(scheduler_.GetTime() - tick_time_, kMaxStep);
  }

  // Heartbeats that were queued during a pause seem new, so for kSilenceTimeout after one, a dead
  // peer can seem alive.
  bool HasResumedRecently() const {
    return GetElapsed() < stale_period_end_ || scheduler_.GetTime() - tick_time_ > kMinPause;
  }

  void HandleTick() {
    elapsed_ = GetElapsed();
    if (scheduler_.GetTime() - tick_time_ > kMinPause) {
      stale_period_end_ = elapsed_ + kSilenceTimeout + kTickInterval;
    }
    tick_time_ = scheduler_.GetTime();
  }

 private:
  static constexpr Duration kMaxStep = 200ms;
  static constexpr Duration kMinPause = 500ms;

  Scheduler& scheduler_;
  Time tick_time_;
  Duration elapsed_{};
  Duration stale_period_end_{};
};

// The effects and the facts that all parts of membership share. Only Membership modifies it.
struct Context : Environment {
  Time GetTime() const { return scheduler.GetTime(); }
  const cluster_log::View& GetView() const { return state.view; }
  bool IsMember() const { return state.view.HasMember(self); }
  bool IsMaster() const { return IsMember() && state.view.recovery_master == self.id; }
  bool HasLease() const { return GetTime() < lease_expiry; }
  // Returns whether a renewal that began after `time` has succeeded.
  bool HasRenewedSince(Time time) const { return lease_expiry > time + kLeaseDuration; }

  // Fills in the fields that every message has.
  std::string EncodeMessage(proto::MembershipMessage message) const {
    message.set_cluster_id(state.cluster_id);
    message.set_generation(ToInteger(state.view.generation));
    message.set_process_id(identity.process_id);
    return message.SerializeAsString();
  }

  // Runs `job` as a Storage job on the directory of incarnation files.
  template <typename Job, typename Value = std::invoke_result_t<Job, cluster_log::Directory&>>
  Task<Value> RunIncarnationJob(Job job) const {
    return storage.Run([this, job = std::move(job)](FileSystem& file_system) -> Value {
      auto directory = cluster_log::Directory::Open(file_system, options.cluster_directory,
                                                    cluster_log::kIncarnationDirectory);
      if (!directory) return Fail(directory.error());
      return job(*directory);
    });
  }

  void CloseFile(Descriptor file) const {
    storage.Submit([file](FileSystem& file_system) { file_system.CloseFile(file); }, [] {});
  }

  Options options;
  const ProcessIdentity identity;
  Storage& storage;
  DatagramTransport& transport;
  Host& host;

  RunningClock running_clock{scheduler};
  cluster_log::ClusterState state;  // The latest that this node has read.
  MountNames mounts;                // This incarnation's.
  Time lease_expiry = Time::min();
  bool is_ready_to_join = true;
  bool is_record_loop_overloaded = false;
  bool is_record_loop_stuck = false;
  bool is_stopped = false;  // The process is about to restart or exit.
};

// Logs a condition that persists, without a line for every retry.
class ThrottledWarning {
 public:
  void Log(const Context& context, std::string_view message) {
    if (context.GetTime() < next_time_) return;
    next_time_ = context.GetTime() + 5s;
    context.logger.warn("{}", message);
  }

 private:
  Time next_time_ = Time::min();
};

}  // namespace godwit::membership
