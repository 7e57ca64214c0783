#pragma once

#include <map>

#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "membership/failure_detector.h"
#include "membership/host.h"
#include "membership/incarnation_file.h"
#include "membership/incarnation_storage.h"
#include "membership/lease_monitor.h"
#include "membership/local_node.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

// Looks for proof of the death of evicted nodes, and of members that are late or suspended.
class DeathMonitor {
 public:
  // `handle_death` runs whenever a new proof is found.
  DeathMonitor(Environment environment, const LocalNode& node,
               const IncarnationStorage& incarnations, Host& host, const FailureDetector& detector,
               LeaseMonitor& leases, Callback handle_death);

  void Start(Registration registration);
  void HandleView();

  // Polls the view's incarnation of `id` now, and at short intervals for a moment.
  void ExpectDeath(NodeId id);

  // Requires: the view lists `member`.
  bool IsProvenDead(Member member) const { return observations_.at(member).is_dead; }
  // Returns true if a client may have relied on its lease when it died. Requires: IsProvenDead.
  bool HasClientLease(Member member) const { return observations_.at(member).has_client_lease; }
  bool IsFromEarlierBoot(Member member) const {
    return observations_.at(member).is_from_earlier_boot;
  }
  // Returns when a probe last found DeathEvidence::kReboot.
  Time GetRebootEvidenceTime() const { return reboot_evidence_time_; }

 private:
  struct Observation {
    bool is_dead = false;
    bool has_client_lease = false;
    bool is_from_earlier_boot = false;   // Of this host, or of its original if this is a clone.
    std::optional<Time> agent_deadline;  // Of a non-member's agent that began before the proof.
    Time fast_poll_deadline = Time::min();
  };

  Task<> PollIncarnations(Registration registration);
  Task<> FindProofs(const Registration& registration);
  bool IsTarget(Member member, const Observation& observation) const;
  Duration GetPollInterval() const;

  Environment environment_;
  const LocalNode& node_;
  const IncarnationStorage& incarnations_;
  Host& host_;
  const FailureDetector& detector_;
  LeaseMonitor& leases_;
  Callback handle_death_;
  std::map<Member, Observation> observations_;
  Time reboot_evidence_time_ = Time::min();
  PollTimer poll_timer_;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
