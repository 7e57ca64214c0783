#include "simulation/cluster/cluster.h"

#include <algorithm>

#include "membership/incarnation_file.h"

namespace godwit::simulation {
namespace {

constexpr Duration kMaxLateWriteDelay = 10s;
constexpr std::string_view kIntentDirectory = "/storage/cluster/intent-logs";

}  // namespace

Cluster::Cluster(Simulation& simulation, Scenario scenario)
    : simulation_(simulation),
      scenario_(std::move(scenario)),
      logger_(simulation.CreateLogger("simulator")),
      descriptors_(simulation.GetVolume()),
      file_system_(simulation.GetVolume(), descriptors_, Member{}),
      log_(file_system_, std::string(kClusterDirectory)) {
  logger_.info("{}", FormatScenario(scenario_));
  simulation_.GetNetwork().SetLatency(20us, scenario_.max_network_latency);
  simulation_.SetStorageLatency(1us, scenario_.max_storage_latency);
  Volume& volume = simulation_.GetVolume();
  ConfigureVolume();
  volume.CreateDirectories(kIntentDirectory);
  volume.CreateDirectories(kShareDirectory);
  const auto result = log_.CreateCluster(simulation_.GetRandom().DrawBits());
  GODWIT_CHECK(result, "cannot create the cluster in {}", kClusterDirectory);
  volume.SetFaultInjector(std::bind_front(&Cluster::HandleFileCall, this));
  volume.SetLateWriteHandler([this](NodeId node, std::string_view path) {
    if (!path.starts_with(kShareDirectory) || path.find("/.godwit:") != std::string::npos) return;
    ReportViolation(fmt::format("a write landed after a later one: node={} path={}", node, path));
  });
  for (const NodeId node : GetNodeIds()) SuperviseDaemon(node);
}

std::vector<Daemon*> Cluster::GetRunningDaemons() {
  std::vector<Daemon*> daemons;
  for (const auto& [node, host] : hosts_) {
    if (host.daemon->GetProcess().IsRunning()) daemons.push_back(host.daemon);
  }
  return daemons;
}

bool Cluster::HasHiddenLinkSince(std::uint64_t inode, Duration time) const {
  const auto entry = hidden_link_times_.find(inode);
  return entry != hidden_link_times_.end() && entry->second >= time;
}

bool Cluster::IsHealthy() {
  return std::ranges::all_of(hosts_, [this](const auto& entry) {
    Daemon& daemon = *entry.second.daemon;
    return daemon.GetProcess().IsRunning() && daemon.GetNode().IsServing() &&
           daemon.GetNode().GetDegradationCause().empty() &&
           daemon.GetNode().GetThawedGeneration() == view_.generation;
  });
}

void Cluster::PowerOffHost(NodeId node) {
  RecordEvent("host.power_off", node);
  hosts_[node].daemon->Halt();
  ++hosts_[node].boot_count;
  // The replica is never synced, so a power loss can damage it.
  if (simulation_.GetRandom().DrawBool(0.3)) ++hosts_[node].replica.stored_checksum;
  simulation_.GetVolume().LoseCachedData(node);
}

void Cluster::PowerOffAll() {
  for (const NodeId node : GetNodeIds()) PowerOffHost(node);
  for (Clone& clone : clones_) clone.PowerOff();
  simulation_.GetVolume().LoseUnsyncedState();
  ++storage_power_loss_count_;
  // The log may have lost an entry that was never synced.
  log_cursor_ = log_.ReadStateChanges({}).value().cursor;
}

void Cluster::RunClone(NodeId original, Duration duration) {
  const auto host = static_cast<NodeId>(GetNodeIds().size() + clones_.size());
  Clone& clone =
      clones_.emplace_back(simulation_, host, original,
                           membership::ProcessIdentity{.host_id = GetHostId(original),
                                                       .boot_id = fmt::format("clone-{}", host)},
                           scenario_.node_options.membership);
  simulation_.Schedule(duration, [&clone] { clone.PowerOff(); });
}

bool Cluster::HasRunningClone() const { return std::ranges::any_of(clones_, &Clone::IsRunning); }

void Cluster::ConfirmDeaths() {
  const auto confirm_death = [this](Member member) {
    const std::string path = fmt::format("{}/incarnations/{}", kClusterDirectory,
                                         membership::GetIncarnationFileName(member));
    Volume& volume = simulation_.GetVolume();
    if (!volume.FindInode(path) || volume.FindInode(path + ".dead")) return;
    RecordEvent("host.confirmed_death", member.id);
    volume.WriteFile(path + ".dead", "");
  };
  for (Daemon& daemon : daemons_) {
    if (daemon.GetHistory().stop_time <= simulation_.GetTime() - kMaxLateWriteDelay) {
      confirm_death(daemon.GetProcess().GetMember());
    }
  }
  // A clone takes over a cluster whose members are all dead.
  for (const Clone& clone : clones_) {
    if (!clone.IsRunning()) confirm_death(clone.GetMember());
  }
}

void Cluster::DelayRestart(NodeId node, Duration delay) {
  hosts_[node].restart_time = simulation_.GetTime() + delay;
}

void Cluster::FailFenceAgentFor(Duration duration) {
  fence_agent_repair_time_ = std::max(fence_agent_repair_time_, simulation_.GetTime() + duration);
}

void Cluster::RecordEvent(std::string_view name, NodeId node) {
  logger_.info("{}: node={}", name, node);
  counters_.Increment(name);
  if (const auto host = hosts_.find(node);
      name.starts_with("fault.") && host != hosts_.end() && host->second.daemon != nullptr) {
    host->second.daemon->GetHistory().fault_times.push_back(simulation_.GetTime());
  }
}

std::map<std::string_view, std::uint64_t> Cluster::SumCounters() {
  auto counts = counters_.GetCounts();
  for (Daemon& daemon : daemons_) {
    for (const Loop loop : {Loop::kRecord, Loop::kControl}) {
      for (const auto& [name, count] : daemon.GetProcess().GetCounters(loop).GetCounts()) {
        counts[name] += count;
      }
    }
  }
  return counts;
}

void Cluster::ReportViolation(std::string description) {
  logger_.error("violation: {}", description);
  violations_.push_back(std::move(description));
}

void Cluster::ConfigureVolume() {
  Volume& volume = simulation_.GetVolume();
  if (!scenario_.has_birth_times) volume.DisableBirthTimes();
  if (!scenario_.has_no_replace_rename) volume.DisableNoReplaceRename();
  if (!scenario_.has_network_storage) return;
  if (scenario_.is_on_fuse) volume.SetMountInfo({.type = "fuse.simulated"});
  volume.EnableCloseToOpen();
  volume.EnableStaleHandles();
  volume.EnableLateWrites(kMaxLateWriteDelay);
}

std::string Cluster::GetHostId(NodeId node) const {
  const bool is_single_host = GetFencingMethod() == membership::FencingMethod::kProcess;
  return fmt::format("host-{}", is_single_host ? NodeId{0} : node);
}

void Cluster::SuperviseDaemon(NodeId node) {
  const Host& host = hosts_[node];
  const bool has_exited = host.daemon == nullptr || host.daemon->GetProcess().HasExited();
  if (has_exited && simulation_.GetTime() >= host.restart_time) StartDaemon(node);
  simulation_.Schedule(simulation_.GetRandom().DrawDuration(1ms, 300ms),
                       [this, node] { SuperviseDaemon(node); });
}

void Cluster::StartDaemon(NodeId node) {
  RecordEvent("host.daemon_start", node);
  const std::string host_id = GetHostId(node);
  Daemon& daemon = daemons_.emplace_back(
      *this, node,
      membership::ProcessIdentity{
          .host_id = host_id,
          .boot_id = fmt::format("{}-boot-{}", host_id, hosts_[node].boot_count),
          .process_id = static_cast<std::uint32_t>(daemons_.size() + 1)});
  hosts_[node].daemon = &daemon;
  for (const Loop loop : {Loop::kRecord, Loop::kControl}) {
    daemon.GetProcess().GetCounters(loop).SetObserver([this, &daemon](std::string_view name) {
      if (name != "node.message_sent") logger_.trace("counter {}: node={}", name, daemon.GetId());
      if (name == "handover.imported") RecordImports(daemon);
      if (name == "handover.adopted") RecordAdoptions(daemon);
      if (name == "recovery.returns")
        daemon.GetHistory().return_times.push_back(simulation_.GetTime());
      if (hooks_.handle_counter) hooks_.handle_counter(daemon, name);
    });
    daemon.GetProcess().GetStorage(loop).SetCallObserver([this, &daemon](const FileCall& call) {
      if (hooks_.handle_call_start) hooks_.handle_call_start(daemon, call);
    });
  }
}

std::optional<FileFault> Cluster::HandleFileCall(const FileCall& call) {
  if (call.caller == Member{} || !hosts_.contains(call.caller.id)) return std::nullopt;
  // A rename or deletion reports the failure of its intent, whose commit first creates
  // or reopens its log if that has failed. Both also open the cluster directory.
  const auto has_intent_log = [&] {
    const std::string prefix =
        fmt::format("{}.{:016x}.", call.caller.id, ToInteger(call.caller.incarnation));
    const auto directory = simulation_.GetVolume().FindInode(kIntentDirectory);
    return directory && std::ranges::any_of(directory->entries, [&](const auto& entry) {
             return entry.first.starts_with(prefix) && !entry.second->synced_data.empty() &&
                    entry.second->open_count > 0;
           });
  };
  const auto record_intent_error = [&](std::optional<FileFault> fault) {
    if (fault && (call.path.starts_with(kIntentDirectory) ||
                  (call.path == kClusterDirectory && !has_intent_log()))) {
      share_faults_.RecordError("fault.intent_error", call.caller.id);
    }
    return fault;
  };
  if (const auto fault = hosts_[call.caller.id].daemon->GetFenceFault(call)) {
    if (call.path.starts_with(kShareDirectory)) share_faults_.RecordFailedCall(call);
    return record_intent_error(fault);
  }
  hosts_[call.caller.id].daemon->RecordLeaseRead(call);
  if (call.operation == FileOperation::kLink) simulation_.Schedule({}, [this] { ReadViews(); });
  if (call.operation == FileOperation::kLink &&
      call.path.find("/.godwit:links/") != std::string::npos) {
    const std::string name(call.path.substr(call.path.rfind('/') + 1));
    hidden_link_times_[std::stoull(name, nullptr, 16)] = simulation_.GetTime();
  }
  if (call.IsModifying() && call.path.starts_with(kShareDirectory)) {
    logger_.trace("storage call: node={} operation={} path={}", call.caller.id,
                  ToInteger(call.operation), call.path);
    if (hosts_[call.caller.id].daemon->GetHistory().death_generation) {
      ReportViolation(
          fmt::format("a write took effect after its node was declared dead: node={} path={}",
                      call.caller.id, call.path));
    }
  }
  if (call.path.starts_with(kShareDirectory)) return share_faults_.DrawFault(call);
  return record_intent_error(hooks_.inject_error ? hooks_.inject_error(call) : std::nullopt);
}

void Cluster::RecordImports(Daemon& daemon) {
  daemon.GetNode().GetSessionManager().VisitSessions([&](const sessions::Session& session) {
    if (session.IsQuiesced() && session.IsMoveUnconfirmed()) {
      importers_[session.GetId()].push_back(&daemon);
      adoption_times_[session.GetId()] = kNever;
    }
  });
}

void Cluster::RecordAdoptions(Daemon& daemon) {
  for (auto& [id, time] : adoption_times_) {
    if (importers_[id].back() == &daemon) time = std::min(time, simulation_.GetTime());
  }
}

bool Cluster::HasTakeoverView(Generation start, Generation end) const {
  const auto generation = takeover_generations_.upper_bound(start);
  return generation != takeover_generations_.end() && *generation <= end;
}

void Cluster::ReadViews() {
  const auto changes = log_.ReadStateChanges(log_cursor_);
  GODWIT_CHECK(changes, "cannot read the log after index {}", log_cursor_.tail_index);
  log_cursor_ = changes->cursor;
  const Duration now = simulation_.GetTime();
  for (const cluster_log::ClusterState& state : changes->states) {
    cluster_log::View previous = std::exchange(view_, state.view);
    const bool is_new = std::exchange(previous.generation, view_.generation) != view_.generation;
    if (is_new && (previous.members != view_.members || previous.evicted != view_.evicted ||
                   previous == view_)) {
      takeover_generations_.insert(view_.generation);
    }
    for (const Clone& clone : clones_)
      has_admitted_clone_ |= state.view.HasMember(clone.GetMember());
    for (Daemon& daemon : daemons_) {
      DaemonHistory& history = daemon.GetHistory();
      const Member member = daemon.GetProcess().GetMember();
      if (state.view.HasMember(member)) {
        history.admission_time = std::min(history.admission_time, now);
      } else if (history.admission_time != kNever && !history.death_generation) {
        history.eviction_time = std::min(history.eviction_time, now);
        if (state.view.have_evicted_leases_ended)
          history.lease_end_time = std::min(history.lease_end_time, now);
        if (std::ranges::count(state.view.evicted, member) > 0) continue;
        history.death_time = now;
        history.death_generation = view_.generation;
      }
    }
  }
}

}  // namespace godwit::simulation
