#include "simulation/cluster/fault_history.h"

#include <algorithm>

namespace godwit::simulation {
namespace {

constexpr Duration kReleaseTimeout = 15s;

// The time in which the cluster finishes reacting to a fault that has ended.
constexpr Duration kReactionTime = 8s;

bool OverlapsInterval(const Fault& fault, Duration start_time, Duration end_time) {
  return fault.start_time <= end_time && start_time <= fault.end_time;
}

bool CanCauseEviction(const Fault& fault, std::span<const Fault> faults) {
  return fault.severity != Fault::Severity::kTolerated ||
         std::ranges::any_of(faults, [&](const Fault& other) {
           return &other != &fault && OverlapsInterval(other, fault.start_time - kReactionTime,
                                                       fault.end_time + kReactionTime);
         });
}

// Returns true if a fault in the interval affected `node` and satisfies `predicate`.
bool HasFault(std::span<const Fault> faults, NodeId node, Duration start_time, Duration end_time,
              absl::FunctionRef<bool(const Fault&)> predicate) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return std::ranges::count(fault.target_nodes, node) > 0 &&
           OverlapsInterval(fault, start_time, end_time) && predicate(fault);
  });
}

}  // namespace

bool CanFaultDelayMessage(std::span<const Fault> faults, Duration start_time, Duration end_time) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    // A killed node stays silent until its eviction.
    const bool is_tolerated = fault.severity == Fault::Severity::kTolerated;
    return OverlapsInterval(fault, is_tolerated ? start_time : start_time - kReactionTime,
                            end_time);
  });
}

void CheckEvictionCauses(Cluster& cluster, std::span<const Fault> faults) {
  for (Daemon& daemon : cluster.GetDaemons()) {
    const DaemonHistory& history = daemon.GetHistory();
    const Duration time = std::min(history.eviction_time, history.stop_time);
    if (time == kNever || history.admission_time > time || history.was_fenced_by_joiner) continue;
    const auto is_cause = [&](const Fault& fault) { return CanCauseEviction(fault, faults); };
    if (!HasFault(faults, daemon.GetId(), time - kReactionTime, time, is_cause)) {
      cluster.ReportViolation(
          fmt::format("a member was evicted or killed without a fault: node={} time_ms={}",
                      daemon.GetId(), ToMilliseconds(time)));
    }
  }
}

void CheckReleaseDeadlines(Cluster& cluster, std::span<const Fault> faults) {
  const Duration now = cluster.GetSimulation().GetTime();
  const Duration start_time = now - kReleaseTimeout;
  int further_fault_count = 0;
  for (const Fault& fault : faults) {
    if (fault.can_block_recovery && OverlapsInterval(fault, start_time, now)) return;
    further_fault_count += fault.start_time > start_time;
  }

  for (Daemon& failed : cluster.GetDaemons()) {
    const DaemonHistory& history = failed.GetHistory();
    const bool is_silent =
        HasFault(faults, failed.GetId(), now, start_time, [&](const Fault& fault) {
          return fault.severity == Fault::Severity::kFailure &&
                 fault.start_time >= history.admission_time;
        });
    if (history.admission_time > start_time || (history.stop_time > start_time && !is_silent)) {
      continue;
    }
    for (Daemon* survivor : cluster.GetRunningDaemons()) {
      // Each further failure postpones the thaw of all buckets, but not the view that releases.
      const node::Node& node = survivor->GetNode();
      const Generation generation =
          further_fault_count > 1 ? node.GetView().generation : node.GetThawedGeneration();
      const bool has_released = history.death_generation && generation >= history.death_generation;
      if (has_released || survivor->GetHistory().admission_time > start_time ||
          HasFault(faults, survivor->GetId(), start_time, now, [](const Fault&) { return true; })) {
        continue;
      }
      cluster.ReportViolation(
          fmt::format("a failed node's locks were not released within 15 s: failed_node={} "
                      "survivor={} time_ms={}",
                      failed.GetId(), survivor->GetId(), ToMilliseconds(now)));
    }
  }
}

}  // namespace godwit::simulation
