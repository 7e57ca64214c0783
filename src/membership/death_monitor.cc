#include "membership/death_monitor.h"

#include <algorithm>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

constexpr Duration kPollInterval = 100ms;
// An exiting process closes its connections and its locked file in no particular order.
constexpr Duration kFastPollInterval = 5ms;
constexpr Duration kFastPollDuration = 250ms;
constexpr Duration kHeartbeatTolerance = 200ms;
// A longer gap between reads is a storage stall, which stops the members' counters too.
constexpr Duration kMaxCountedReadGap = 500ms;

}  // namespace

DeathMonitor::DeathMonitor(const Context& context, const FailureDetector& detector,
                           Callback handle_death)
    : context_(context),
      detector_(detector),
      handle_death_(std::move(handle_death)),
      poll_timer_(context.scheduler) {}

void DeathMonitor::Start(Registration registration) {
  tasks_.Spawn(PollIncarnations(std::move(registration)));
}

void DeathMonitor::HandleView() {
  std::map<Member, Observation> previous = std::exchange(observations_, {});
  for (const Member member : context_.GetView().members) observations_[member] = previous[member];
  for (const Member member : context_.GetView().evicted) {
    Observation& observation = observations_[member] = previous[member];
    if (observation.eviction_time != Time::max()) continue;
    observation.eviction_time = context_.GetTime();
    observation.lease_end = observation.eviction_time + kLeaseDuration + kFencingMargin;
  }
  poll_timer_.Expire();
}

void DeathMonitor::ExpectDeath(NodeId id) {
  const auto entry = observations_.lower_bound(Member{id});
  if (entry == observations_.end() || entry->first.id != id) return;
  entry->second.fast_poll_deadline = context_.GetTime() + kFastPollDuration;
  poll_timer_.Expire();
}

bool DeathMonitor::IsProvenDead(Member member) const { return observations_.at(member).is_dead; }

bool DeathMonitor::HasLeaseEnded(Member member) const {
  return context_.GetTime() >= observations_.at(member).lease_end;
}

bool DeathMonitor::HasCounterStopped(Member member) const {
  const Observation& observation = observations_.at(member);
  return IsTarget(member, observation) && observation.unchanged_duration >= kTakeoverTimeout;
}

Task<> DeathMonitor::PollIncarnations(Registration registration) {
  while (!context_.is_stopped) {
    std::vector<Member> targets;
    for (const auto& [member, observation] : observations_) {
      if (IsTarget(member, observation)) targets.push_back(member);
    }
    if (!targets.empty()) co_await ProbeTargets(std::move(targets), registration);
    co_await poll_timer_.WaitFor(GetPollInterval());
  }
}

Task<> DeathMonitor::ProbeTargets(std::vector<Member> targets, const Registration& registration) {
  using Probes = std::map<Member, LogResult<ProbeResult>>;
  const Time start_time = context_.GetTime();
  const auto probes =
      co_await context_.RunIncarnationJob([&](const Directory& directory) -> LogResult<Probes> {
        Probes results;
        for (const Member target : targets) {
          results[target] = ProbeIncarnation(directory, target, context_.identity, registration);
        }
        return results;
      });
  if (!probes) co_return warning_.Log(context_, probes.error().message);

  bool has_new_proof = false;
  for (const auto& [member, probe] : *probes) {
    const auto entry = observations_.find(member);
    if (entry == observations_.end()) continue;
    if (!probe) {
      warning_.Log(context_, probe.error().message);
    } else if (probe->is_dead) {
      context_.counters.Increment("membership.proof_of_death");
      has_new_proof = entry->second.is_dead = true;
    } else {
      RecordCounter(entry->second, probe->counter, start_time);
    }
  }
  if (has_new_proof) handle_death_();
}

bool DeathMonitor::IsTarget(Member member, const Observation& observation) const {
  if (observation.is_dead || member == context_.self) return false;
  if (!context_.GetView().HasMember(member)) return true;
  const FailureDetector::Peer& peer = detector_.GetPeers().at(member);
  const Duration interval = GetHeartbeatInterval(context_.GetView().members.size());
  if (detector_.GetSilence(peer) > interval + kHeartbeatTolerance) return true;
  if (context_.GetTime() < observation.fast_poll_deadline) return true;
  return context_.IsMember() ? peer.suspended_since.has_value() : !peer.was_heard;
}

Duration DeathMonitor::GetPollInterval() const {
  const Time now = context_.GetTime();
  const bool expects_death = std::ranges::any_of(observations_, [now](const auto& entry) {
    return !entry.second.is_dead && now < entry.second.fast_poll_deadline;
  });
  return expects_death ? kFastPollInterval : kPollInterval;
}

void DeathMonitor::RecordCounter(Observation& observation, std::uint64_t counter,
                                 Time read_start_time) {
  const Time now = context_.GetTime();
  if (observation.counter == counter) {
    observation.unchanged_duration +=
        std::min(now - observation.last_read_time, kMaxCountedReadGap);
  } else {
    observation.counter = counter;
    observation.first_read_time = now;
    observation.unchanged_duration = {};
  }
  observation.last_read_time = now;
  // The renewal that wrote `counter` began before `first_read_time`. Any later one advances the
  // counter after this read, and then finds the eviction.
  if (read_start_time > observation.eviction_time) {
    observation.lease_end = std::min(observation.lease_end,
                                     observation.first_read_time + kLeaseDuration + kFencingMargin);
  }
}

}  // namespace godwit::membership
