#pragma once

#include "cluster_log/entry.h"
#include "membership/host.h"
#include "membership/running_clock.h"

namespace godwit::membership {

// What this node knows about its own membership. Only Membership modifies it.
struct LocalNode {
  Time GetTime() const { return scheduler.GetTime(); }
  const cluster_log::View& GetView() const { return cluster.view; }
  bool IsMember() const { return cluster.view.HasMember(self); }
  bool IsMaster() const { return IsMember() && cluster.view.recovery_master == self.id; }
  bool HasLease() const { return GetTime() < lease_expiry; }
  // Returns whether a renewal that began after `time` has succeeded.
  bool HasRenewedSince(Time time) const { return lease_expiry > time + kLeaseDuration; }

  const Member self;
  const ProcessIdentity identity;
  Scheduler& scheduler;

  RunningClock running_clock{scheduler};
  cluster_log::ClusterState cluster;  // The latest that this node has read.
  MountNames mounts;                  // This incarnation's.
  Time lease_expiry = Time::min();
  std::string degradation_cause;  // Empty unless it is degraded.
  bool is_ready_to_join = true;
  bool is_log_blocked = false;  // For an append of its record loop; see kLogCallTimeout.
  bool is_record_loop_overloaded = false;
  bool is_record_loop_stuck = false;
  bool is_stopped = false;  // The process is about to restart or exit.
};

}  // namespace godwit::membership
