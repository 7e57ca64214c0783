#include "simulation/cluster/fault_generator.h"

#include <algorithm>
#include <array>

namespace godwit::simulation {
namespace {

using enum Fault::Severity;
using membership::FencingMethod;
using Link = std::pair<NodeId, NodeId>;

constexpr std::array kRecoveryTriggers = {
    "membership.proposal",  "membership.proposal_won", "membership.fence_agent_success",
    "recovery.freeze",      "recovery.select",         "recovery.merge",
    "recovery.queue",       "recovery.thaw",           "recovery.completed",
    "recovery.suspicions",  "recovery.returns",        "recovery.served_with_bounds",
    "addresses.assignment", "addresses.release"};
constexpr std::array kRequestTriggers = {
    "records.migrated",          "records.vacuumed",
    "records.returned",          "records.delegated_grants",
    "records.recalls",           "records.forwarded_operations",
    "records.link_notices",      "files.creations",
    "files.renames_announced",   "files.renames",
    "files.deletions",           "persistent.batch_prepared",
    "persistent.group_prepared", "persistent.group_appended",
    "persistent.batch_applied",  "persistent.group_applied"};

constexpr std::array kHandoverTriggers = {"handover.quiesced",
                                          "handover.copied",
                                          "handover.prepared",
                                          "handover.committed",
                                          "handover.imported",
                                          "handover.yielded",
                                          "handover.adopted",
                                          "handover.completed",
                                          "handover.connections_exported",
                                          "handover.connections_restored"};

// Returns the links of a symmetric, one-way or partial partition.
std::vector<Link> DrawPartition(Random& random, std::span<const NodeId> nodes, NodeId target) {
  std::vector<NodeId> side{target};
  if (random.DrawBool(0.5)) {
    std::ranges::copy_if(nodes, std::back_inserter(side),
                         [&](NodeId node) { return node != target && random.DrawBool(0.4); });
  }
  const auto [outbound_probability, inbound_probability] =
      random.DrawOneOf<std::pair<double, double>>({{1, 1}, {1, 1}, {1, 0}, {0, 1}, {0.5, 0.5}});
  const double pair_probability = random.DrawOneOf({1.0, 1.0, 0.5});
  std::vector<Link> links;
  for (const NodeId inner : side) {
    for (const NodeId outer : nodes) {
      if (std::ranges::count(side, outer) > 0 || !random.DrawBool(pair_probability)) continue;
      if (random.DrawBool(outbound_probability)) links.emplace_back(inner, outer);
      if (random.DrawBool(inbound_probability)) links.emplace_back(outer, inner);
    }
  }
  return links;
}

}  // namespace

FaultGenerator::FaultGenerator(Cluster& cluster)
    : cluster_(cluster), simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
  std::vector<Injector> injectors = {
      &FaultGenerator::KillProcess,        &FaultGenerator::KillAllOthers,
      &FaultGenerator::PowerOffHost,       &FaultGenerator::PowerOffAll,
      &FaultGenerator::PauseBriefly,       &FaultGenerator::PauseBeyondLease,
      &FaultGenerator::HangEventLoop,      &FaultGenerator::PartitionNetwork,
      &FaultGenerator::PartitionNetwork,   &FaultGenerator::HoldMessages,
      &FaultGenerator::FailLogCalls,       &FaultGenerator::StepWallClock,
      &FaultGenerator::ReplaceLocalDisk,   &FaultGenerator::FillLocalDisk,
      &FaultGenerator::ArmCounterTrigger,  &FaultGenerator::ArmCounterTrigger,
      &FaultGenerator::DrainNode,          &FaultGenerator::StopGracefully,
      &FaultGenerator::ArmHandoverTrigger, &FaultGenerator::ArmHandoverTrigger,
      &FaultGenerator::SuspectNodes,       &FaultGenerator::SuspectNodes,
      &FaultGenerator::DegradeNode};
  if (!cluster_.GetScenario().is_fence_agent_inert) {
    injectors.insert(injectors.end(),
                     {&FaultGenerator::StallNodeStorage, &FaultGenerator::StallAllStorage,
                      &FaultGenerator::ArmWriteTrigger});
  }
  if (cluster_.GetFencingMethod() != FencingMethod::kProcess) {
    injectors.insert(injectors.end(),
                     {&FaultGenerator::FailFenceAgent, &FaultGenerator::CloneHost});
  }
  if (cluster_.GetScenario().has_network_storage) {
    injectors.insert(injectors.end(), 3, &FaultGenerator::ArmWriteTrigger);
  }
  if (cluster_.GetFencingMethod() == FencingMethod::kCephFs) {
    injectors.insert(injectors.end(), 2, &FaultGenerator::FenceLiveNode);
  }
  injectors_.resize(random_.DrawBetween(1, 6));
  for (Injector& injector : injectors_) injector = random_.DrawElement(injectors);
  if (cluster_.GetScenario().is_about_moves) {
    injectors_.insert(injectors_.end(), 6, &FaultGenerator::DrainNode);
    injectors_.insert(injectors_.end(), 3, &FaultGenerator::ArmHandoverTrigger);
  }
}

void FaultGenerator::Start(Duration duration) {
  end_time_ = simulation_.GetTime() + duration;
  cluster_.SetFaultHooks(
      {.handle_counter = std::bind_front(&FaultGenerator::HandleCounter, this),
       .handle_call_start = std::bind_front(&FaultGenerator::HandleCallStart, this),
       .inject_error = std::bind_front(&FaultGenerator::DrawFileFault, this)});
  simulation_.Schedule(duration, [this] { cluster_.SetFaultHooks({}); });
  ScheduleFault(4s);
}

bool FaultGenerator::IsFaultActive() const {
  return std::ranges::any_of(cluster_.GetFaults(), [this](const Fault& fault) {
    return fault.end_time >= simulation_.GetTime();
  });
}

void FaultGenerator::ScheduleFault(Duration max_delay) {
  simulation_.Schedule(random_.DrawDuration({}, max_delay), [this] {
    if (simulation_.GetTime() >= end_time_) return;
    if (const auto daemons = cluster_.GetRunningDaemons(); !daemons.empty()) {
      const Injector injector = random_.DrawElement(injectors_);
      (this->*injector)(*random_.DrawElement(daemons));
    }
    ScheduleFault(cluster_.GetScenario().max_fault_interval);
  });
}

Fault& FaultGenerator::AddFault(std::string_view counter, Fault::Severity severity, Daemon& target,
                                Duration duration) {
  cluster_.RecordEvent(counter, target.GetId());
  simulation_.Schedule(duration, [this, counter, node = target.GetId()] {
    cluster_.GetLogger().info("{} ends: node={}", counter, node);
  });
  const Duration now = simulation_.GetTime();
  return cluster_.AddFault({.name = counter,
                            .severity = severity,
                            .target_nodes = {target.GetId()},
                            .start_time = now,
                            .end_time = now + duration});
}

// Half of the outages end near the timeouts of failure detection, where they race with eviction.
Duration FaultGenerator::DrawOutageDuration() {
  return random_.DrawBool(0.5) ? random_.DrawDuration(2500ms, 4500ms)
                               : random_.DrawDuration(2s, 20s);
}

void FaultGenerator::HandleCounter(Daemon& daemon, std::string_view counter) {
  if (counter != trigger_counter_ || !random_.DrawBool(0.5)) return;
  trigger_counter_ = {};
  cluster_.RecordEvent("fault.counter_trigger", daemon.GetId());
  const Injector injector =
      random_.DrawOneOf({&FaultGenerator::KillProcess, &FaultGenerator::PowerOffHost,
                         &FaultGenerator::PauseBriefly, &FaultGenerator::PauseBeyondLease});
  const bool fails_peer =
      std::exchange(is_trigger_target_a_peer_, false) && daemon.GetProcess().IsRunning();
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  (this->*injector)(fails_peer ? *random_.DrawElement(daemons) : daemon);
}

void FaultGenerator::HandleCallStart(Daemon& daemon, const FileCall& call) {
  const bool is_lease_renewal =
      call.operation == FileOperation::kWrite && call.path.starts_with(kClusterDirectory);
  if (call.operation != trigger_operation_ || is_lease_renewal) return;
  trigger_operation_.reset();
  if (cluster_.GetScenario().has_network_storage && random_.DrawBool(0.7)) {
    // The storage can apply the call after the process has exited.
    cluster_.RecordEvent("fault.kill_after_lease_check", daemon.GetId());
    simulation_.Schedule({}, [this, &daemon] { KillProcess(daemon); });
    return;
  }
  cluster_.RecordEvent("fault.pause_after_lease_check", daemon.GetId());
  PauseBeyondLease(daemon);
}

std::optional<FileFault> FaultGenerator::DrawFileFault(const FileCall& call) {
  if (simulation_.GetTime() >= log_error_end_times_[call.caller.id] ||
      !call.path.starts_with(kClusterDirectory) ||
      !random_.DrawBool(call.operation == FileOperation::kLink ? 0.5 : 0.02)) {
    return std::nullopt;
  }
  cluster_.RecordEvent(
      call.operation == FileOperation::kLink ? "fault.link_error" : "fault.io_error",
      call.caller.id);
  return FileFault{.is_applied = random_.DrawBool(0.5)};
}

void FaultGenerator::KillProcess(Daemon& target) {
  AddFault("fault.kill", kFailure, target, {});
  target.Kill();
  if (random_.DrawBool(0.5)) cluster_.DelayRestart(target.GetId(), DrawOutageDuration());
}

// This is no Fault: a false suspicion excuses no delay, eviction or lost session.
void FaultGenerator::SuspectNodes(Daemon& /*target*/) {
  const Duration duration = random_.DrawOneOf({10ms, 300ms, 3000ms});
  for (auto count = random_.DrawBetween(1, 8); count > 0; --count) {
    simulation_.Schedule(random_.DrawDuration({}, duration), [this] {
      const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
      if (daemons.empty()) return;
      Daemon& observer = *random_.DrawElement(daemons);
      const Member suspect = random_.DrawElement(daemons)->GetProcess().GetMember();
      cluster_.RecordEvent("fault.false_suspicion", suspect.id);
      observer.GetProcess().GetEnvironment().scheduler.Post([&observer, suspect] {
        observer.GetNode().HandleSuspicion({suspect});
        observer.GetNode().HandleSuspicion({});
      });
    });
  }
}

// Likewise. Any number of nodes can be degraded, also all of them.
void FaultGenerator::DegradeNode(Daemon& target) {
  cluster_.RecordEvent("fault.false_degradation", target.GetId());
  const auto set_cause = [&target](const char* cause) {
    target.GetProcess().GetEnvironment().scheduler.Post(
        [&target, cause] { target.GetNode().SetDegradation(cause); });
  };
  set_cause("simulated");
  simulation_.Schedule(random_.DrawDuration({}, random_.DrawOneOf({10ms, 300ms, 10'000ms})),
                       [set_cause] { set_cause(""); });
}

void FaultGenerator::KillAllOthers(Daemon& survivor) {
  cluster_.RecordEvent("fault.single_survivor", survivor.GetId());
  const Injector injector =
      random_.DrawOneOf({&FaultGenerator::KillProcess, &FaultGenerator::PowerOffHost});
  for (Daemon* daemon : cluster_.GetRunningDaemons()) {
    if (daemon != &survivor) (this->*injector)(*daemon);
  }
}

void FaultGenerator::PowerOffHost(Daemon& target) {
  if (cluster_.GetFencingMethod() == FencingMethod::kProcess) return KillProcess(target);
  AddFault("fault.power_loss", kFailure, target, {});
  cluster_.PowerOffHost(target.GetId());
  if (random_.DrawBool(0.7)) cluster_.DelayRestart(target.GetId(), DrawOutageDuration());
}

void FaultGenerator::PowerOffAll(Daemon& target) {
  AddFault("fault.total_power_loss", kFailure, target, {}).target_nodes = cluster_.GetNodeIds();
  cluster_.PowerOffAll();
}

void FaultGenerator::PauseBriefly(Daemon& target) {
  PauseProcess(target, kTolerated, random_.DrawDuration(10ms, 2s));
}

void FaultGenerator::PauseBeyondLease(Daemon& target) {
  PauseProcess(target, kFailure, DrawOutageDuration());
}

void FaultGenerator::PauseProcess(Daemon& target, Fault::Severity severity, Duration duration) {
  Process& process = target.GetProcess();
  if (process.IsPaused()) return;
  if (cluster_.GetScenario().is_fence_agent_inert && process.GetStorage().GetWriteCount() > 0) {
    return;
  }
  AddFault(severity == kTolerated ? kShortPause : "fault.long_pause", severity, target, duration);
  process.Pause();
  // Only a fence stops the writes of a node whose clocks omit its pause.
  const Scenario& scenario = cluster_.GetScenario();
  if (scenario.node_options.membership.needs_lease_confirmations &&
      !scenario.is_fence_agent_inert && severity == kFailure && random_.DrawBool(0.7)) {
    target.StopClocks(duration);
  }
  simulation_.Schedule(duration, [this, &target, &process] {
    if (process.IsRunning() && target.GetHistory().death_generation) {
      cluster_.RecordEvent("host.dead_node_resumed", target.GetId());
    }
    process.Resume();
  });
}

void FaultGenerator::HangEventLoop(Daemon& target) {
  const Duration duration = DrawOutageDuration();
  const Loop loop = random_.DrawOneOf({Loop::kRecord, Loop::kControl});
  AddFault(loop == Loop::kRecord ? "fault.hung_record_loop" : "fault.hung_control_loop", kFailure,
           target, duration);
  target.HangLoop(loop, duration);
}

void FaultGenerator::PartitionNetwork(Daemon& target) {
  const Duration duration = DrawOutageDuration();
  Fault& fault = AddFault("fault.partition", kDisruptive, target, duration);
  Network& network = simulation_.GetNetwork();
  for (const Link& link : DrawPartition(random_, cluster_.GetNodeIds(), target.GetId())) {
    cluster_.GetLogger().info("link cut: {} -> {}", link.first, link.second);
    fault.target_nodes.insert(fault.target_nodes.end(), {link.first, link.second});
    network.CutLink(link.first, link.second);
    simulation_.Schedule(duration,
                         [&network, link] { network.RestoreLink(link.first, link.second); });
  }
}

// A lost connection: the reliable transport reconnects while heartbeats continue.
void FaultGenerator::HoldMessages(Daemon& target) {
  const Link link{target.GetId(), random_.DrawElement(cluster_.GetNodeIds())};
  const Duration duration = random_.DrawDuration(10ms, 2s);
  Fault& fault = AddFault("fault.held_link", kTolerated, target, duration);
  fault.target_nodes = cluster_.GetNodeIds();
  Network& network = simulation_.GetNetwork();
  network.HoldLink(link.first, link.second);
  simulation_.Schedule(duration,
                       [&network, link] { network.ReleaseLink(link.first, link.second); });
}

void FaultGenerator::StallNodeStorage(Daemon& target) {
  const Duration duration = DrawOutageDuration();
  AddFault("fault.node_storage_stall", kDisruptive, target, duration).violates_assumption = true;
  simulation_.Schedule(duration, [this, stall = simulation_.StallStorage(target.GetId())] {
    simulation_.EndStall(stall);
  });
}

void FaultGenerator::StallAllStorage(Daemon& target) {
  const Duration duration = DrawOutageDuration();
  Fault& fault = AddFault(kTotalStorageStall, kTolerated, target, duration);
  fault.target_nodes = cluster_.GetNodeIds();
  fault.violates_assumption = true;
  simulation_.Schedule(duration,
                       [this, stall = simulation_.StallStorage()] { simulation_.EndStall(stall); });
}

void FaultGenerator::FailLogCalls(Daemon& target) {
  Fault& fault = AddFault("fault.log_errors", kDisruptive, target, DrawOutageDuration());
  fault.violates_assumption = true;
  log_error_end_times_[target.GetId()] = fault.end_time;
}

// The node restarts with an empty disk the first time, and later with an old one.
void FaultGenerator::ReplaceLocalDisk(Daemon& target) {
  cluster_.RecordEvent("fault.replaced_local_disk", target.GetId());
  KillProcess(target);
  std::swap(cluster_.GetReplica(target.GetId()), old_replicas_[target.GetId()]);
}

void FaultGenerator::FillLocalDisk(Daemon& target) {
  cluster_.RecordEvent("fault.full_local_disk", target.GetId());
  MemoryReplica& replica = cluster_.GetReplica(target.GetId());
  replica.is_full = true;
  simulation_.Schedule(DrawOutageDuration(), [&replica] { replica.is_full = false; });
}

// It is not added to the history, because it excuses nothing.
void FaultGenerator::StepWallClock(Daemon& target) {
  cluster_.RecordEvent("fault.clock_step", target.GetId());
  simulation_.GetHostClock(target.GetId()).wall_offset += random_.DrawDuration({}, 7200s) - 3600s;
}

void FaultGenerator::FailFenceAgent(Daemon& target) {
  const Duration duration = DrawOutageDuration();
  AddFault("fault.fence_agent_failure", kTolerated, target, duration).violates_assumption = true;
  cluster_.FailFenceAgentFor(duration);
  PauseBeyondLease(target);
}

// A mount that cannot reach the storage learns of its fence only later, so its calls block first.
void FaultGenerator::FenceLiveNode(Daemon& target) {
  const Duration duration = random_.DrawBool(0.5) ? DrawOutageDuration() : Duration::zero();
  AddFault("fault.fence", kFailure, target, duration);
  target.FenceMount();
  simulation_.Schedule(duration, [this, stall = simulation_.StallStorage(target.GetId())] {
    simulation_.EndStall(stall);
  });
  if (random_.DrawBool(0.3)) PartitionNetwork(target);
}

// Only the pause is added to the history, because a clone excuses nothing.
void FaultGenerator::CloneHost(Daemon& target) {
  cluster_.RecordEvent("fault.clone", target.GetId());
  const Duration duration = random_.DrawDuration({}, 3s);
  cluster_.RunClone(target.GetId(), duration);
  simulation_.Schedule(std::min(duration, end_time_ - simulation_.GetTime()),
                       [this, &target] { PauseBriefly(target); });
}

// It is not added to the history, because it excuses nothing.
void FaultGenerator::DrainNode(Daemon& target) {
  cluster_.RecordEvent("fault.drain", target.GetId());
  const auto set_healthy = [&target](bool is_healthy) {
    target.GetProcess().GetEventLoop().Post(
        [&target, is_healthy] { target.GetNode().SetHealthy(is_healthy); });
  };
  set_healthy(false);
  simulation_.Schedule(std::min(random_.DrawDuration({}, 4s), end_time_ - simulation_.GetTime()),
                       std::bind_front(set_healthy, true));
}

void FaultGenerator::StopGracefully(Daemon& target) {
  cluster_.RecordEvent("fault.graceful_stop", target.GetId());
  target.GetProcess().GetEventLoop().Post([this, &target] {
    target.GetHistory().is_stopping = true;
    target.GetNode().PrepareToStop([this, &target] { KillProcess(target); });
  });
}

void FaultGenerator::ArmHandoverTrigger(Daemon& target) {
  trigger_counter_ = random_.DrawElement(kHandoverTriggers);
  is_trigger_target_a_peer_ = random_.DrawBool(0.5);
  DrainNode(target);
}

void FaultGenerator::ArmCounterTrigger(Daemon& target) {
  if (random_.DrawBool(0.4)) {
    trigger_counter_ = random_.DrawElement(kRequestTriggers);
    return;
  }
  trigger_counter_ = random_.DrawElement(kRecoveryTriggers);
  random_.DrawBool(0.5) ? KillProcess(target) : PowerOffHost(target);
}

void FaultGenerator::ArmWriteTrigger(Daemon& /*target*/) {
  using enum FileOperation;
  trigger_operation_ = random_.DrawOneOf({kWrite, kWrite, kRename, kUnlink, kLink});
}

}  // namespace godwit::simulation
