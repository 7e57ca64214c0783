#include "membership/fencer.h"

#include <algorithm>
#include <functional>

#include "effects/wait_queue.h"
#include "membership/lease_file.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// An evicted node that still runs exits cleanly within this time, so its host is not fenced.
constexpr Duration kAgentStartDelay = 500ms;
// From the eviction until a second member runs the agent too. The master can fail just before its
// agent succeeds, and an agent that started only then would exceed P3's 15 s.
constexpr Duration kBackupAgentStartDelay = 1250ms;
// The same until every member does, if the agent only blocklists mounts. A power switch would queue
// those commands ahead of the next node's fence; see journal/limits-of-failover.md.
constexpr Duration kAllAgentsStartDelay = 3s;
constexpr Duration kAgentRetryDelay = 1s;
// Bounds the time for which a hanging agent delays the next attempt.
constexpr int kMaxAgentTimeoutFactor = 8;
// Between the turns of non-members to run an agent.
constexpr Duration kNonMemberTurnInterval = 6s;
// A non-member has no lease that would show its view to be current. After a pause, it would fence a
// host whose next incarnation has joined meanwhile.
constexpr Duration kMaxNonMemberViewAge = 2s;
// After a power loss, the other hosts get this time to prove their own reboots.
constexpr Duration kRebootGracePeriod = 5s;
// A member stops after these, because its agent delays the target's admission.
constexpr int kMemberPowerOnAttemptCount = 10;
// A reboot that has timed out can have taken effect, and its repetition would interrupt the boot.
// So a non-member, which never stops, doubles its delay up to this.
constexpr Duration kMaxPowerOnRetryDelay = 600s;
constexpr Duration kWarningInterval = 10s;
// A node that can still write renews its lease several times in this time.
constexpr Duration kTestDuration = 1500ms;

}  // namespace

void Fencer::HandleView() {
  const cluster_log::View& view = node_.GetView();
  view_time_ = node_.GetTime();
  std::erase_if(targets_, [&](const auto& entry) {
    return !view.HasMember(entry.first) && std::ranges::count(view.evicted, entry.first) == 0;
  });
  for (const Member member : view.evicted) {
    Target& target = targets_[member];
    if (target.eviction_time) continue;
    target.eviction_time = node_.GetTime();
    target.next_warning_time = node_.GetTime() + kWarningInterval;
    target.should_power_on = !was_member_ && options_.fencing_method == FencingMethod::kCommand;
  }
  was_member_ = node_.IsMember();
}

void Fencer::HandleTick() {
  const Time now = node_.GetTime();
  if (targets_.empty() && agent_target_ids_.empty()) agent_timeout_factor_ = 1;
  for (auto& [member, target] : targets_) {
    if (!target.eviction_time || !IsResponsibleFor(member) || deaths_.IsProvenDead(member) ||
        CanDeclareDead(member))
      continue;
    if (now >= target.next_warning_time) {
      target.next_warning_time = now + kWarningInterval;
      environment_.logger.warn(
          "node {0} is evicted but not fenced, so its locks remain; once it cannot write, run "
          "`godwit node confirm-dead {0}` or create the file {1}",
          member.id, GetDeathFilePath(options_.cluster_directory, member));
    }
    if (target.should_power_on && now < deaths_.GetRebootEvidenceTime() + kRebootGracePeriod)
      continue;
    if (now >= *target.eviction_time + kAgentStartDelay || leases_.HasLeaseEnded(member)) {
      StartAgentIfDue(member, target);
    }
  }
}

void Fencer::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  if (heartbeat.fenced_incarnations().empty()) return;
  for (const auto* members : {&node_.GetView().members, &node_.GetView().evicted}) {
    for (const Member member : *members) {
      const bool is_reported =
          std::ranges::count(heartbeat.fenced_incarnations(), ToInteger(member.incarnation)) > 0;
      if (is_reported && member != node_.self) RecordFence(member);
    }
  }
}

void Fencer::FenceBeforeEviction(Member member) { StartAgentIfDue(member, targets_[member]); }

bool Fencer::IsFenced(Member member) const {
  const auto entry = targets_.find(member);
  return entry != targets_.end() && entry->second.is_fenced;
}

bool Fencer::CanDeclareDead(Member member) const {
  if (deaths_.IsProvenDead(member) && deaths_.HasClientLease(member))
    return leases_.HasLeaseEnded(member);
  if (deaths_.IsProvenDead(member)) return true;
  return IsFenced(member) && leases_.HasLeaseEnded(member);
}

void Fencer::ReportResults(proto::Heartbeat& heartbeat) const {
  for (const NodeId id : agent_target_ids_) heartbeat.add_agent_target_ids(ToInteger(id));
  if (!agent_target_ids_.empty()) {
    heartbeat.set_agent_timeout_ms(GetAgentTimeout() / 1ms);
  }
  for (const auto& [member, target] : targets_) {
    if (target.is_fenced) heartbeat.add_fenced_incarnations(ToInteger(member.incarnation));
    if (target.is_fenced || target.error.empty()) continue;
    proto::FencingError& error = *heartbeat.add_fencing_errors();
    error.set_node_id(ToInteger(member.id));
    error.set_message(target.error);
  }
}

Task<Result<void, std::string>> Fencer::ConfirmDeath(NodeId id) {
  const std::vector<Member>& evicted = node_.GetView().evicted;
  const auto entry = std::ranges::find(evicted, id, &Member::id);
  if (entry == evicted.end()) {
    co_return Fail(fmt::format("node {} is not in state \"fencing\"", id));
  }
  const Member member = *entry;
  environment_.logger.warn("an administrator confirmed that node {} is dead", id);
  leases_.HandleFence(member);
  // Even after a mistaken confirmation, the node must not answer from its old lock state.
  while (targets_.contains(member) && !leases_.HasLeaseEnded(member)) {
    co_await SleepFor(environment_.scheduler, kTickInterval);
  }
  if (!targets_.contains(member)) co_return {};
  const auto published = co_await incarnations_.RunJob(
      [member](const Directory& directory) { return PublishDeath(directory, member); });
  if (!published) co_return Fail(published.error().message);
  deaths_.ExpectDeath(id);
  co_return {};
}

// The result is not recorded as a fence. The eviction that followed would stop the node even if the
// agent did nothing, and the test would pass.
Task<Result<void, std::string>> Fencer::TestAgent(NodeId id) {
  const cluster_log::View& view = node_.GetView();
  const auto entry = std::ranges::find(view.members, id, &Member::id);
  if (options_.fencing_method == FencingMethod::kProcess) {
    co_return Fail(R"(cluster.fencing="process" has no agent)");
  }
  if (entry == view.members.end()) co_return Fail(fmt::format("node {} is no member", id));
  const cluster_log::NodeMode mode = view.GetMode(id);
  if (id == node_.self.id || view.GetServingNodes().contains(id) ||
      (mode != cluster_log::NodeMode::kDrained && mode != cluster_log::NodeMode::kDrainedByForce) ||
      !detector_.GetPeers().at(*entry).message.heartbeat().is_vacant()) {
    co_return Fail(fmt::format(
        "the test would end node {0}'s sessions; first run `godwit node drain {0}`", id));
  }
  const Member member = *entry;
  // A node that has stopped by itself would pass with any agent.
  if (detector_.MayHaveFailed(member))
    co_return Fail(fmt::format("node {} is not renewing its lease", id));

  environment_.logger.warn("running the fence agent for node {}, as an administrator's test", id);
  const auto target = agent_target_ids_.insert(id);
  const auto result = co_await RunAgentAction(AgentAction::kFence, member);
  agent_target_ids_.erase(target);
  if (!result) co_return Fail("the agent failed: " + result.error());

  const auto first_counter = co_await ReadCounter(member);
  co_await SleepFor(environment_.scheduler, kTestDuration);
  const auto second_counter = co_await ReadCounter(member);
  // Its successor deletes the file, but only after the proof of its death.
  if (!second_counter && second_counter.error().code == cluster_log::LogErrorCode::kMissing)
    co_return {};
  if (!first_counter || !second_counter)
    co_return Fail((first_counter ? second_counter : first_counter).error().message);
  if (*first_counter == *second_counter) co_return {};
  co_return Fail(
      fmt::format("the agent reported success, but node {} still writes to the storage", id));
}

Task<cluster_log::LogResult<std::uint64_t>> Fencer::ReadCounter(Member member) const {
  return incarnations_.RunJob([member](const Directory& directory) {
    FileSystem& file_system = directory.GetFileSystem();
    const std::string name = GetIncarnationFileName(member);
    const auto counter =
        OpenLeaseFile(file_system, directory.GetDescriptor(), name).and_then([&](Descriptor file) {
          return ReadLeaseCounter(file_system, *ScopedDescriptor(file_system, file));
        });
    return directory.AddContext(counter, "read", name);
  });
}

// After the death of all members, a node can join once its own predecessor is dead. If the agent
// acts on a host, no node can fence that one, so they take turns to fence another's.
bool Fencer::IsResponsibleFor(Member member) const {
  const cluster_log::View& view = node_.GetView();
  if (!view.members.empty()) {
    return node_.HasLease() && (node_.IsMaster() || IsBackupFor(member));
  }
  if (options_.fencing_method == FencingMethod::kCephFs) return member.id == node_.self.id;
  if (!IsViewRecent()) return false;
  // No further host is powered off while this node has yet to power one on.
  if (std::ranges::any_of(agent_target_ids_, [&](NodeId id) { return id != member.id; }))
    return false;
  const auto index =
      std::ranges::find(view.evicted, node_.self.id, &Member::id) - view.evicted.begin();
  return member.id != node_.self.id && member == view.evicted[(index + 1) % view.evicted.size()] &&
         node_.GetTime() >= view_time_ + (index + 1) * kNonMemberTurnInterval;
}

bool Fencer::IsViewRecent() const {
  return log_follower_.GetStateTime() >= node_.GetTime() - kMaxNonMemberViewAge;
}

// The backup is the working member with the lowest ID, apart from the master.
bool Fencer::IsBackupFor(Member member) const {
  if (node_.GetTime() < *targets_.at(member).eviction_time + kBackupAgentStartDelay ||
      node_.running_clock.HasResumedRecently()) {
    return false;
  }
  if (options_.fencing_method == FencingMethod::kCephFs &&
      node_.GetTime() >= *targets_.at(member).eviction_time + kAllAgentsStartDelay) {
    return true;
  }
  return std::ranges::none_of(detector_.GetPeers(), [this](const auto& entry) {
    const Member peer = entry.first;
    return peer.id < node_.self.id && peer.id != node_.GetView().recovery_master &&
           !detector_.MayHaveFailed(peer);
  });
}

void Fencer::StartAgentIfDue(Member member, Target& target) {
  if (options_.fencing_method == FencingMethod::kProcess || target.is_fenced ||
      node_.GetTime() < target.next_attempt_time) {
    return;
  }
  environment_.logger.info("running the fence agent for node {}{}", member.id,
                           target.eviction_time ? "" : ", whose eviction the storage blocks");
  if (!target.eviction_time) environment_.counters.Increment("membership.fence_before_eviction");
  target.next_attempt_time = Time::max();
  agent_target_ids_.insert(member.id);
  tasks_.Spawn(RunAgent(member));
}

Task<> Fencer::RunAgent(Member member) {
  const bool should_power_on = targets_.at(member).should_power_on;
  Result<void, std::string> result;
  if (!node_.IsMember() && options_.fencing_method == FencingMethod::kCommand) {
    result = co_await PrepareNonMemberAgent(member);
  }
  if (result) result = co_await RunAgentAction(AgentAction::kFence, member);
  // A member's clients wait for the declaration of death. A non-member delays it for one attempt,
  // so that the next turn repeats both steps if this process ends before the host is on.
  const bool is_member = node_.IsMember();
  if (is_member) HandleAgentResult(member, result);
  bool is_host_off = result && should_power_on && co_await CanPowerOn(member);
  // Whoever else has declared it dead also powers it on, and may admit its successor meanwhile.
  if (!is_member && !targets_.contains(member)) is_host_off = false;
  if (is_host_off) is_host_off = !co_await PowerOnHost(member);
  if (!is_member) HandleAgentResult(member, result);
  Duration retry_delay = kAgentRetryDelay;
  for (int attempt_count = 1;
       is_host_off && (!node_.IsMember() || attempt_count < kMemberPowerOnAttemptCount);
       ++attempt_count) {
    co_await SleepUnlessAdmitted(member.id, retry_delay);
    const Duration timeout = GetAgentTimeout();
    const Time deadline = node_.GetTime() + timeout;
    is_host_off = !co_await PowerOnHost(member);
    retry_delay = node_.GetTime() >= deadline && !node_.IsMember()
                      ? std::clamp(2 * retry_delay, std::min(timeout, kMaxPowerOnRetryDelay),
                                   kMaxPowerOnRetryDelay)
                      : kAgentRetryDelay;
  }
  agent_target_ids_.erase(agent_target_ids_.find(member.id));
}

// A member's pending action would delay the target's admission.
Task<> Fencer::SleepUnlessAdmitted(NodeId target, Duration duration) const {
  const Time end_time = node_.GetTime() + duration;
  do {
    co_await SleepFor(environment_.scheduler, kAgentRetryDelay);
  } while (node_.GetTime() < end_time && !node_.IsMember() && !node_.GetView().HasNode(target));
}

Task<Result<void, std::string>> Fencer::PrepareNonMemberAgent(Member member) {
  const std::vector<Member>& evicted = node_.GetView().evicted;
  const auto predecessor = std::ranges::find(evicted, node_.self.id, &Member::id);
  // After a power loss, the turns would otherwise only power off hosts that have just booted.
  if (predecessor != evicted.end() && deaths_.IsFromEarlierBoot(*predecessor)) {
    const auto checked = co_await RunAgentAction(AgentAction::kCheckPowerControl, member);
    if (!checked) {
      co_return Fail("it was not started, since it cannot power the host on: " + checked.error());
    }
  }
  const auto is_needed = co_await incarnations_.RunJob(
      [member](const Directory& directory) { return AnnounceAgent(directory, member); });
  if (!is_needed) co_return Fail(is_needed.error().message);
  if (!*is_needed || !targets_.contains(member) || !IsResponsibleFor(member)) {
    co_return Fail("it was not started: the node's state has changed");
  }
  co_return {};
}

Task<bool> Fencer::CanPowerOn(Member member) {
  const auto result = co_await RunAgentAction(AgentAction::kCheckPowerControl, member);
  if (result) co_return true;
  environment_.logger.warn("the fence agent cannot power on the host of node {}: {:?}", member.id,
                           result.error());
  co_return false;
}

Task<bool> Fencer::PowerOnHost(Member member) {
  // The reboot must not hit an admitted successor.
  while (!IsViewRecent()) co_await SleepFor(environment_.scheduler, kTickInterval);
  if (node_.is_stopped || node_.GetView().HasNode(member.id)) co_return true;
  const auto result = co_await RunAgentAction(AgentAction::kReboot, member);
  if (result) {
    environment_.logger.info("powered on the host of node {}", member.id);
  } else {
    environment_.logger.error("powering on the host of node {} failed: {:?}", member.id,
                              result.error());
  }
  co_return result.has_value();
}

// Those who find a non-member's announcement of an agent wait only for the configured timeout.
Duration Fencer::GetAgentTimeout() const {
  return host_.GetFenceAgentTimeout() * (node_.IsMember() ? agent_timeout_factor_ : 1);
}

Task<Result<void, std::string>> Fencer::RunAgentAction(AgentAction action, Member member) {
  const Duration timeout = GetAgentTimeout();
  const Time deadline = node_.GetTime() + timeout;
  const int timeout_factor = agent_timeout_factor_;
  Result<void, std::string> result;
  WaitQueue completion(environment_.scheduler);
  host_.RunFenceAgent(action, member, node_.GetView().GetMounts(member), timeout,
                      [&](auto agent_result) {
                        result = std::move(agent_result);
                        completion.NotifyAll();
                      });
  co_await completion.Wait();
  // The backup keeps the configured timeout, so that it soon repeats an agent that hangs.
  if (!result && action == AgentAction::kFence && node_.GetTime() >= deadline && node_.IsMaster() &&
      timeout_factor == agent_timeout_factor_) {
    agent_timeout_factor_ = std::min(2 * timeout_factor, kMaxAgentTimeoutFactor);
  }
  co_return result;
}

void Fencer::HandleAgentResult(Member member, Result<void, std::string> result) {
  environment_.counters.Increment(result ? "membership.fence_agent_success"
                                         : "membership.fence_agent_failure");
  const auto entry = targets_.find(member);
  if (entry == targets_.end()) return;
  if (result) {
    environment_.logger.info("node {} is fenced", member.id);
    RecordFence(member);
    return handle_fence_();
  }
  Target& target = entry->second;
  target.error = std::move(result.error());
  environment_.logger.error("the fence agent for node {} failed: {:?}", member.id, target.error);
  target.next_attempt_time = node_.GetTime() + kAgentRetryDelay;
}

void Fencer::RecordFence(Member member) {
  targets_[member].is_fenced = true;
  leases_.HandleFence(member);
}

}  // namespace godwit::membership
