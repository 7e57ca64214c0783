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

void DeathMonitor::RestartTakeoverTimeout() {
  for (auto& [member, observation] : observations_) observation.unchanged_duration = {};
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
    co_await FindProofs(registration);
    if (!is_reading_counters_) tasks_.Spawn(ReadCounters());
    co_await poll_timer_.WaitFor(GetPollInterval());
  }
}

Task<> DeathMonitor::FindProofs(const Registration& registration) {
  const auto proofs = co_await ProbeTargets<bool>([&](const Directory& directory, Member target) {
    return FindProofOfDeath(directory, target, context_.identity, registration);
  });
  bool has_new_proof = false;
  for (const auto& [member, is_dead] : proofs) {
    if (!is_dead) continue;
    context_.counters.Increment("membership.proof_of_death");
    has_new_proof = observations_.at(member).is_dead = true;
  }
  if (has_new_proof) handle_death_();
}

// While a read blocks, leases end at the time that follows from the eviction alone.
Task<> DeathMonitor::ReadCounters() {
  is_reading_counters_ = true;
  const Time start_time = context_.GetTime();
  const auto counters = co_await ProbeTargets<std::uint64_t>(ReadCounter);
  for (const auto& [member, counter] : counters) {
    RecordCounter(observations_.at(member), counter, start_time);
  }
  is_reading_counters_ = false;
}

template <typename Value, typename Probe>
Task<std::map<Member, Value>> DeathMonitor::ProbeTargets(Probe probe) {
  std::map<Member, LogResult<Value>> results;
  for (const auto& [member, observation] : observations_) {
    if (IsTarget(member, observation)) results.try_emplace(member);
  }
  std::map<Member, Value> values;
  if (results.empty()) co_return values;
  const auto opened = co_await context_.RunIncarnationJob([&](const Directory& directory) {
    for (auto& [target, result] : results) result = probe(directory, target);
    return LogResult<>();
  });
  for (const auto& [target, result] : results) {
    if (!observations_.contains(target)) continue;
    if (opened && result) {
      values[target] = *result;
    } else {
      warning_.Log(context_, (opened ? result.error() : opened.error()).message);
    }
  }
  co_return values;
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
