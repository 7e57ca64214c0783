#pragma once

#include <map>
#include <optional>
#include <vector>

#include "effects/poll_timer.h"
#include "membership/context.h"
#include "membership/failure_detector.h"
#include "membership/incarnation_file.h"

namespace godwit::membership {

// Polls the incarnation files of evicted nodes and of members that are late or suspended, to learn
// that they are dead or that their leases have ended.
class DeathMonitor {
 public:
  // `handle_death` runs whenever a new proof of death is found.
  DeathMonitor(const Context& context, const FailureDetector& detector, Callback handle_death);

  void Start(Registration registration);
  void HandleView();
  // For each new state in the log: a takeover may rely only on later observations.
  void RestartTakeoverTimeout();

  // Polls the view's incarnation of `id` now, and at short intervals for a moment.
  void ExpectDeath(NodeId id);

  // These require that the view lists `member`.
  bool IsProvenDead(Member member) const;
  bool HasLeaseEnded(Member member) const;
  bool HasCounterStopped(Member member) const;

 private:
  struct Observation {
    bool is_dead = false;
    std::optional<std::uint64_t> counter;
    Time first_read_time;  // The end of the first read that returned `counter`.
    Time last_read_time;
    Duration unchanged_duration{};
    Time fast_poll_deadline = Time::min();
    Time eviction_time = Time::max();  // When this node saw the eviction.
    Time lease_end = Time::max();      // Includes the fencing margin.
  };

  Task<> PollIncarnations(Registration registration);
  Task<> FindProofs(const Registration& registration);
  Task<> ReadCounters();
  // Runs `probe(directory, target)` for all targets in one job. Omits those for which it fails, and
  // those that the view no longer lists.
  template <typename Value, typename Probe>
  Task<std::map<Member, Value>> ProbeTargets(Probe probe);
  bool IsTarget(Member member, const Observation& observation) const;
  Duration GetPollInterval() const;
  void RecordCounter(Observation& observation, std::uint64_t counter, Time read_start_time);

  const Context& context_;
  const FailureDetector& detector_;
  Callback handle_death_;
  std::map<Member, Observation> observations_;
  bool is_reading_counters_ = false;
  PollTimer poll_timer_;
  ThrottledWarning warning_;
  TaskScope tasks_;
};

}  // namespace godwit::membership
