#include "membership/lease_monitor.h"

#include <algorithm>

#include "membership/incarnation_file.h"
#include "membership/lease_file.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// A longer gap between reads is a storage stall, which stops the members' counters too.
constexpr Duration kMaxCountedReadGap = 500ms;

}  // namespace

void LeaseMonitor::HandleView() {
  std::map<Member, Observation> previous = std::exchange(observations_, {});
  for (const Member member : node_.GetView().members) observations_[member] = previous[member];
  for (const Member member : node_.GetView().evicted) {
    Observation& observation = observations_[member] = previous[member];
    if (!observation.eviction_time) observation.eviction_time = node_.GetTime();
  }
  poll_timer_.Expire();
}

void LeaseMonitor::RestartTakeoverTimeout() {
  for (auto& [member, observation] : observations_) observation.unchanged_duration = {};
}

void LeaseMonitor::HandleAnnouncement(Member member, std::uint64_t counter) {
  std::optional<Sample>& announced = observations_.at(member).announced;
  if (!announced || counter > announced->counter) announced = {counter, node_.GetTime()};
}

void LeaseMonitor::HandleFence(Member member) {
  std::optional<Time>& fence_time = observations_.at(member).fence_time;
  if (!fence_time) fence_time = node_.GetTime();
}

bool LeaseMonitor::HasLeaseEnded(Member member) const {
  const Observation& observation = observations_.at(member);
  if (!observation.eviction_time) return false;
  std::optional<Time> time = observation.last_renewal_time;
  // MooseFS blocks the file for minutes also after the fence.
  if (!time && observation.fence_time) {
    time = std::max(*observation.fence_time, *observation.eviction_time);
  }
  return time && node_.GetTime() >= *time + kLeaseDuration + kFencingMargin;
}

bool LeaseMonitor::HasCounterStopped(Member member) const {
  const Observation& observation = observations_.at(member);
  return IsTarget(member, observation) && observation.unchanged_duration >= kTakeoverTimeout;
}

bool LeaseMonitor::IsCounterAdvancing(Member member) const {
  return node_.GetTime() - kSilenceTimeout < observations_.at(member).advance_time;
}

Task<> LeaseMonitor::PollLeaseFiles() {
  while (!node_.is_stopped) {
    SelectProbes();
    if (!probes_.empty()) {
      read_start_time_ = node_.GetTime();
      // One job, because a FUSE server has too few threads for a blocked call per silent host.
      co_await storage_.Run([this](FileSystem& file_system) {
        for (auto& [member, probe] : probes_) RunProbe(file_system, member, probe);
      });
      read_start_time_.reset();
    }
    for (const auto& [member, probe] : probes_) {
      if (!observations_.contains(member)) continue;
      if (probe.counter) {
        RecordCounter(observations_.at(member), *probe.counter, probe.should_revoke);
      } else {
        warning_.Log(probe.counter.error().message);
      }
    }
    co_await poll_timer_.WaitFor(kIncarnationPollInterval);
  }
}

void LeaseMonitor::SelectProbes() {
  std::map<Member, Probe> previous = std::exchange(probes_, {});
  for (const auto& [member, observation] : observations_) {
    if (!IsTarget(member, observation)) continue;
    probes_[member] = {.should_revoke = observation.eviction_time.has_value(),
                       .file = std::exchange(previous[member].file, std::nullopt)};
  }
  for (const auto& [member, probe] : previous) {
    if (probe.file) incarnations_.CloseFile(*probe.file);
  }
}

bool LeaseMonitor::IsTarget(Member member, const Observation& observation) const {
  if (member == node_.self) return false;
  return observation.eviction_time ? !observation.last_renewal_time
                                   : detector_.MayHaveFailed(member);
}

void LeaseMonitor::RunProbe(FileSystem& file_system, Member member, Probe& probe) const {
  const std::string name = GetIncarnationFileName(member);
  const auto describe_error = [&](std::errc error) {
    return Directory::DescribeError(error, "access",
                                    fmt::format("{}/{}/{}", options_.cluster_directory,
                                                cluster_log::kIncarnationDirectory, name));
  };
  if (!probe.file) {
    const auto file =
        Directory::Open(file_system, options_.cluster_directory, cluster_log::kIncarnationDirectory)
            .and_then([&](const Directory& directory) {
              return OpenLeaseFile(file_system, directory.GetDescriptor(), name)
                  .map_error(describe_error);
            });
    if (!file) {
      probe.counter = Fail(file.error());
      return;
    }
    probe.file = *file;
  }
  const SystemResult<> revoked =
      probe.should_revoke ? RevokeLease(file_system, *probe.file) : SystemResult<>();
  probe.counter = revoked.and_then([&] { return ReadLeaseCounter(file_system, *probe.file); })
                      .map_error(describe_error);
  if (!probe.counter) std::ignore = file_system.CloseFile(*std::exchange(probe.file, std::nullopt));
}

void LeaseMonitor::RecordCounter(Observation& observation, std::uint64_t counter, bool is_revoked) {
  const Time now = node_.GetTime();
  if (observation.stored && observation.stored->counter == counter) {
    observation.unchanged_duration +=
        std::min(now - observation.last_read_time, kMaxCountedReadGap);
  } else {
    // A value from an earlier period of polling says nothing about the present.
    if (observation.stored && now - observation.last_read_time < kSilenceTimeout) {
      observation.advance_time = now;
    }
    observation.stored = {counter, now};
    observation.unchanged_duration = {};
  }
  observation.last_read_time = now;
  if (!is_revoked) return;
  // A renewal with a higher counter writes it after this read, and so finds the revocation. The
  // others began before this node first saw `counter` or a higher value.
  Time time = observation.stored->first_seen_time;
  if (observation.announced && observation.announced->counter >= counter) {
    time = std::min(time, observation.announced->first_seen_time);
  }
  observation.last_renewal_time = time;
  environment_.counters.Increment("membership.revocation");
}

}  // namespace godwit::membership
