#include "membership/death_monitor.h"

#include <algorithm>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

// An exiting process closes its connections and its locked file in no particular order.
constexpr Duration kFastPollInterval = 5ms;
constexpr Duration kFastPollDuration = 250ms;

struct Probe {
  bool has_lease_ended = false;
  bool is_exiting = false;
  LogResult<DeathEvidence> evidence;
  bool has_client_lease = false;
  bool has_agent = false;
};

LogResult<DeathEvidence> RunProbe(const Directory& directory, Member target, const Probe& probe,
                                  const Registration& registration) {
  // An exiting process still has its connections, so its clients rely on its lease.
  auto evidence =
      FindDeathEvidence(directory, target, registration, probe.is_exiting && probe.has_lease_ended);
  if (evidence != DeathEvidence::kReboot || !probe.has_lease_ended) return evidence;
  return PublishDeath(directory, target).map([] { return DeathEvidence::kProof; });
}

}  // namespace

DeathMonitor::DeathMonitor(Environment environment, const LocalNode& node,
                           const IncarnationStorage& incarnations, Host& host,
                           const FailureDetector& detector, LeaseMonitor& leases,
                           Callback handle_death)
    : environment_(environment),
      node_(node),
      incarnations_(incarnations),
      host_(host),
      detector_(detector),
      leases_(leases),
      handle_death_(std::move(handle_death)),
      poll_timer_(environment_.scheduler) {}

void DeathMonitor::Start(Registration registration) {
  host_.RegisterProcess(node_.self.incarnation);
  tasks_.Spawn(PollIncarnations(std::move(registration)));
}

void DeathMonitor::HandleView() {
  std::map<Member, Observation> previous = std::exchange(observations_, {});
  for (const Member member : node_.GetView().members) observations_[member] = previous[member];
  for (const Member member : node_.GetView().evicted) observations_[member] = previous[member];
  poll_timer_.Expire();
}

void DeathMonitor::ExpectDeath(NodeId id) {
  const auto entry = observations_.lower_bound(Member{id});
  if (entry == observations_.end() || entry->first.id != id) return;
  entry->second.fast_poll_deadline = node_.GetTime() + kFastPollDuration;
  poll_timer_.Expire();
}

Task<> DeathMonitor::PollIncarnations(Registration registration) {
  while (!node_.is_stopped) {
    co_await FindProofs(registration);
    co_await poll_timer_.WaitFor(GetPollInterval());
  }
}

Task<> DeathMonitor::FindProofs(const Registration& registration) {
  std::map<Member, Probe> probes;
  for (const auto& [member, observation] : observations_) {
    if (IsTarget(member, observation))
      probes[member] = {leases_.HasLeaseEnded(member), host_.IsExiting(member.incarnation)};
  }
  if (probes.empty()) co_return;
  const auto opened = co_await incarnations_.RunJob([&](const Directory& directory) {
    for (auto& [target, probe] : probes) {
      probe.evidence = RunProbe(directory, target, probe, registration);
      // After the proof, because until then `target` can create this file.
      probe.has_client_lease = probe.evidence == DeathEvidence::kProof &&
                               HasClientLeaseUse(directory, target).value_or(true);
      probe.has_agent = probe.evidence == DeathEvidence::kProof &&
                        registration.fencing_method == FencingMethod::kCommand &&
                        IsAgentAnnounced(directory, target).value_or(false);
    }
    return LogResult<>();
  });
  if (!opened) co_return warning_.Log(opened.error().message);
  bool has_new_proof = false;
  for (const auto& [member, probe] : probes) {
    if (!observations_.contains(member)) continue;
    if (!probe.evidence) warning_.Log(probe.evidence.error().message);
    if (probe.evidence == DeathEvidence::kReboot) reboot_evidence_time_ = node_.GetTime();
    if (probe.evidence == DeathEvidence::kReboot || probe.has_client_lease)
      leases_.HandleFence(member);
    observations_.at(member).is_from_earlier_boot |= probe.evidence == DeathEvidence::kEarlierBoot;
    if (probe.evidence != DeathEvidence::kProof) continue;
    if (probe.has_agent) {  // It would power off the host of an admitted successor.
      std::optional<Time>& deadline = observations_.at(member).agent_deadline;
      if (!deadline) deadline = node_.GetTime() + host_.GetFenceAgentTimeout();
      if (node_.GetTime() < *deadline) continue;
    }
    environment_.counters.Increment("membership.proof_of_death");
    observations_.at(member).has_client_lease = probe.has_client_lease;
    has_new_proof = observations_.at(member).is_dead = true;
  }
  if (has_new_proof) handle_death_();
}

bool DeathMonitor::IsTarget(Member member, const Observation& observation) const {
  if (observation.is_dead || member == node_.self) return false;
  return !node_.GetView().HasMember(member) || detector_.MayHaveFailed(member) ||
         node_.GetTime() < observation.fast_poll_deadline;
}

Duration DeathMonitor::GetPollInterval() const {
  const Time now = node_.GetTime();
  const bool expects_death = std::ranges::any_of(observations_, [now](const auto& entry) {
    return !entry.second.is_dead && now < entry.second.fast_poll_deadline;
  });
  return expects_death ? kFastPollInterval : kIncarnationPollInterval;
}

}  // namespace godwit::membership
