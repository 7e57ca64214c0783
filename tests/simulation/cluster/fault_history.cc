#include "simulation/cluster/fault_history.h"

#include <algorithm>
#include <map>

#include <fmt/ranges.h>

namespace godwit::simulation {
namespace {

using enum Fault::Severity;

constexpr Duration kReleaseTimeout = 15s;

// The time in which the cluster finishes reacting to a fault that has ended.
constexpr Duration kReactionTime = 8s;
// An eviction that was decided as a fault ended takes effect within this time.
constexpr Duration kMaxEvictionDelay = 4s;
// A node that has not run or not been heard is up to date again after this time.
constexpr Duration kCatchUpTime = 1s;

// Returns true if a fault in the interval affected `node` and satisfies `predicate`.
bool HasFault(const Cluster& cluster, NodeId node, Duration start_time, Duration end_time,
              absl::FunctionRef<bool(const Fault&)> predicate) {
  return std::ranges::any_of(cluster.GetFaults(), [&](const Fault& fault) {
    return fault.HasTarget(node) && fault.OverlapsInterval(start_time, end_time) &&
           predicate(fault);
  });
}

// A tolerated fault needs another one of the same node, which prolongs that node's silence. In an
// outage of the storage a node must also hear a majority, so a fault of any node counts.
bool CanCauseEviction(const Cluster& cluster, const Fault& fault, NodeId node) {
  const auto is_aggravating = [&](const Fault& other) {
    if (&other == &fault) return false;
    if (fault.name == kTotalStorageStall)
      return other.OverlapsInterval(fault.start_time - kReactionTime,
                                    fault.end_time + kCatchUpTime);
    return other.HasTarget(node) &&
           other.OverlapsInterval(fault.start_time - kCatchUpTime, fault.end_time + kCatchUpTime);
  };
  return fault.severity != kTolerated || std::ranges::any_of(cluster.GetFaults(), is_aggravating);
}

// Lists the faults in the interval, with their times in seconds, and a `*` for those of `node`.
std::string FormatFaults(const Cluster& cluster, NodeId node, Duration start_time,
                         Duration end_time) {
  std::vector<std::string> texts;
  for (const Fault& fault : cluster.GetFaults()) {
    if (!fault.OverlapsInterval(start_time, end_time)) continue;
    texts.push_back(fmt::format("{}{}[{:.1f},{:.1f}]", fault.HasTarget(node) ? "*" : "", fault.name,
                                ToMilliseconds(fault.start_time) / 1000,
                                ToMilliseconds(fault.end_time) / 1000));
  }
  return fmt::to_string(fmt::join(texts, ","));
}

}  // namespace

bool CanFaultDelayMessage(const Cluster& cluster, Duration start_time, Duration end_time) {
  return std::ranges::any_of(cluster.GetFaults(), [&](const Fault& fault) {
    // A killed node stays silent until its eviction.
    const bool is_tolerated = fault.severity == kTolerated;
    return fault.OverlapsInterval(is_tolerated ? start_time : start_time - kReactionTime, end_time);
  });
}

void CheckEvictionCauses(Cluster& cluster) {
  std::map<NodeId, Duration> stop_times;  // Of each node's previous process.
  for (Daemon& daemon : cluster.GetDaemons()) {
    const DaemonHistory& history = daemon.GetHistory();
    const Duration previous_stop_time =
        std::exchange(stop_times[daemon.GetId()], history.stop_time);
    const Duration time = std::min(history.eviction_time, history.stop_time);
    if (time == kNever || history.admission_time > time || history.was_fenced_by_joiner) continue;
    const Duration start_time = std::max(time - kMaxEvictionDelay, previous_stop_time + 1us);
    const auto is_cause = [&](const Fault& fault) {
      return CanCauseEviction(cluster, fault, daemon.GetId());
    };
    if (!HasFault(cluster, daemon.GetId(), start_time, time, is_cause)) {
      cluster.ReportViolation(fmt::format(
          "a member was evicted or killed without a fault: node={} time_ms={} faults={}",
          daemon.GetId(), ToMilliseconds(time),
          FormatFaults(cluster, daemon.GetId(), time - kReactionTime, time)));
    }
  }
}

void CheckReleaseDeadlines(Cluster& cluster) {
  const Duration now = cluster.GetSimulation().GetTime();
  const Duration start_time = now - kReleaseTimeout;
  int further_fault_count = 0;
  bool has_network_fault = false;
  for (const Fault& fault : cluster.GetFaults()) {
    if (!fault.OverlapsInterval(start_time, now)) continue;
    if (fault.violates_assumption) return;
    further_fault_count += fault.start_time > start_time;
    has_network_fault |= fault.severity == kDisruptive;
  }

  for (Daemon& failed : cluster.GetDaemons()) {
    const DaemonHistory& history = failed.GetHistory();
    const bool is_silent =
        HasFault(cluster, failed.GetId(), now, start_time, [&](const Fault& fault) {
          return fault.severity == kFailure && fault.start_time >= history.admission_time;
        });
    if (history.admission_time > start_time || (history.stop_time > start_time && !is_silent)) {
      continue;
    }
    for (Daemon* survivor : cluster.GetRunningDaemons()) {
      // Each further failure postpones the thaw of all buckets, but not the view that releases.
      const node::Node& node = survivor->GetNode();
      const Generation generation = further_fault_count > 1 || has_network_fault
                                        ? node.GetView().generation
                                        : node.GetThawedGeneration();
      const bool has_released = history.death_generation && generation >= history.death_generation;
      const auto has_failed = [&](const Fault& fault) {
        return fault.severity == kFailure ||
               (fault.name == kShortPause && fault.end_time + kCatchUpTime > now);
      };
      if (has_released || survivor->GetHistory().admission_time > start_time ||
          survivor->GetHistory().eviction_time != kNever ||
          HasFault(cluster, survivor->GetId(), start_time, now, has_failed)) {
        continue;
      }
      cluster.ReportViolation(
          fmt::format("a failed node's locks were not released within 15 s: failed_node={} "
                      "survivor={} time_ms={} faults={}",
                      failed.GetId(), survivor->GetId(), ToMilliseconds(now),
                      FormatFaults(cluster, survivor->GetId(), start_time, now)));
    }
  }
}

}  // namespace godwit::simulation
