#include "simulation/cluster/daemon.h"

#include "membership/incarnation_file.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {
namespace {

constexpr std::string_view kLogDirectory = "/storage/cluster/log";
static_assert(kLogDirectory.starts_with(kClusterDirectory));
// The callbacks from a confirmation's read to its answers take at most this long.
constexpr Duration kMaxConfirmationDelay = 200us;

}  // namespace

Daemon::Daemon(Cluster& cluster, NodeId id, membership::ProcessIdentity identity)
    : cluster_(cluster),
      identity_(std::move(identity)),
      process_(cluster.GetSimulation(), id),
      replica_(cluster.GetReplica(id), [this] { DelayReplicaWrite(); }),
      cryptography_(cluster.GetSimulation().GetRandom()),
      node_(
          {.environment = process_.GetEnvironment(Loop::kControl),
           .storage = process_.GetStorage(Loop::kControl),
           .transport = process_.GetDatagramTransport(),
           .host = *this,
           .extend_storage_lease = [this](Time expiry) { record_storage_.SetLeaseExpiry(expiry); }},
          {.environment = process_.GetEnvironment(),
           .storage = record_storage_,
           .transport = process_.GetReliableTransport(),
           .replica = replica_,
           .cryptography = cryptography_,
           .address_backend = &address_backend_},
          cluster.GetScenario().node_options) {
  record_storage_.SetLeaseExpiry(Time::min());
  node_.GetSessionManager().SetMovableConnections(sockets_);
}

// A posted task can hold the last reference to a session, whose destructor uses `node_`.
Daemon::~Daemon() {
  process_.Crash();
  process_.GetEventLoop().DiscardPosts();
}

void Daemon::DelayReplicaWrite() {
  const Duration max_delay = cluster_.GetScenario().max_replica_write_delay;
  if (max_delay == Duration::zero()) return;
  record_storage_.DelayRunningJob(cluster_.GetSimulation().GetRandom().DrawDuration({}, max_delay));
}

void Daemon::Kill() {
  if (!process_.IsRunning()) return;
  Simulation& simulation = cluster_.GetSimulation();
  history_.stop_time = simulation.GetTime();
  process_.Kill();
  if (is_fenced_) DiscardPendingWrites();
  simulation.Schedule(cluster_.GetScenario().max_network_latency, [this] {
    for (Daemon* peer : cluster_.GetRunningDaemons()) {
      peer->process_.GetEventLoop(Loop::kControl).Post([this, peer] {
        peer->node_.HandleConnectionLoss(GetId());
      });
    }
  });
}

void Daemon::Halt() {
  history_.stop_time = std::min(history_.stop_time, cluster_.GetSimulation().GetTime());
  process_.Crash();
}

void Daemon::StopClocks(Duration duration) {
  Simulation& simulation = cluster_.GetSimulation();
  history_.has_stopped_clocks = true;
  RecordControlStall(duration);
  if (kill_timer_) simulation.GetEventQueue().Cancel(*kill_timer_);
  simulation.Schedule(duration, [this, duration] {
    if (!process_.IsRunning()) return;
    HostClock& clock = cluster_.GetSimulation().GetHostClock(GetId());
    clock.boot_offset -= duration;
    clock.wall_offset -= duration;
    if (kill_timer_) ArmKillTimer(kill_deadline_);
    if (history_.death_generation) cluster_.RecordEvent("host.dead_node_resumed_unaware", GetId());
  });
}

void Daemon::HangLoop(Loop loop, Duration duration) {
  if (loop == Loop::kControl) RecordControlStall(duration);
  EventLoop& event_loop = process_.GetEventLoop(loop);
  event_loop.Pause();
  cluster_.GetSimulation().Schedule(duration, [&event_loop] { event_loop.Resume(); });
}

void Daemon::RecordControlStall(Duration duration) {
  const Duration now = cluster_.GetSimulation().GetTime();
  if (now > control_stall_end_time_) control_stall_start_time_ = now;
  control_stall_end_time_ = std::max(control_stall_end_time_, now + duration);
}

void Daemon::FenceMount() {
  if (std::exchange(is_fenced_, true)) return;
  cluster_.RecordEvent("host.mount_fence", GetId());
  Volume& volume = cluster_.GetSimulation().GetVolume();
  cached_log_entries_ = volume.FindInode(kLogDirectory)->entries;
  if (!process_.HasExited()) volume.LoseCachedData(GetId());
  if (!process_.IsRunning()) DiscardPendingWrites();
}

void Daemon::DiscardPendingWrites() {
  process_.Crash();
  cluster_.GetSimulation().GetVolume().DiscardLateWrites(GetId());
}

// As ceph-fuse does, the mount still answers lookups in the log from its cache.
std::optional<FileFault> Daemon::GetFenceFault(const FileCall& call) {
  if (!is_fenced_ || call.path == "/") return std::nullopt;  // The host's root is not on the mount.
  // The examination of a share also reads its ancestors.
  if (!call.path.starts_with(kClusterDirectory)) {
    cluster_.GetShareFaults().RecordError("host.fenced_call", GetId());
  }
  const bool is_lookup =
      call.operation == FileOperation::kOpen || call.operation == FileOperation::kGetMetadata;
  if (!is_lookup || !call.path.starts_with(kClusterDirectory)) {
    return FileFault{.error = std::errc{ESHUTDOWN}};
  }
  const std::size_t slash = call.path.rfind('/');
  if (call.path.substr(0, slash) != kLogDirectory ||
      cached_log_entries_.contains(call.path.substr(slash + 1))) {
    return std::nullopt;
  }
  return FileFault{.error = std::errc::no_such_file_or_directory};
}

void Daemon::RecordLeaseRead(const FileCall& call) {
  if (call.operation != FileOperation::kRead || history_.death_generation ||
      !call.path.ends_with("/" + membership::GetIncarnationFileName(process_.GetMember()))) {
    return;
  }
  lease_read_time_ = cluster_.GetSimulation().GetTime();
  lease_read_clock_time_ = process_.GetEventLoop().GetTime();
  lease_read_confirmation_count_ = GetConfirmationCount();
}

std::uint64_t Daemon::GetConfirmationCount() {
  return process_.GetCounters(Loop::kControl).GetCount("membership.lease_confirmation");
}

bool Daemon::MayAnswer(Duration start_time) {
  if (!history_.death_generation) return true;
  const bool follows_read =
      process_.GetEventLoop().GetTime() <= lease_read_clock_time_ + kMaxConfirmationDelay;
  const bool follows_held_confirmation =
      control_stall_start_time_ <= lease_read_time_ + kMaxConfirmationDelay &&
      GetConfirmationCount() > lease_read_confirmation_count_ &&
      cluster_.GetSimulation().GetTime() <= control_stall_end_time_ + kMaxConfirmationDelay;
  if (!history_.has_stopped_clocks || start_time > lease_read_time_ ||
      !(follows_read || follows_held_confirmation)) {
    return false;
  }
  cluster_.RecordEvent("host.answer_confirmed_before_death", GetId());
  return true;
}

void Daemon::ArmKillTimer(Time deadline) {
  if (!cluster_.GetScenario().has_kill_timer) return;
  EventQueue& events = cluster_.GetSimulation().GetEventQueue();
  if (kill_timer_) events.Cancel(*kill_timer_);
  kill_deadline_ = deadline;
  const Duration delay = deadline - process_.GetEventLoop().GetTime();
  kill_timer_ = events.Schedule(std::max(delay, Duration::zero()), [this] {
    if (process_.IsRunning()) cluster_.RecordEvent("host.kill_timer_expiry", GetId());
    Kill();
  });
}

void Daemon::IdentifyMounts(MountCompletion completion) {
  process_.GetEventLoop(Loop::kControl)
      .Post(std::bind_front(std::move(completion), membership::MountNames{GetMountName()}));
}

void Daemon::RunFenceAgent(membership::AgentAction action, Member target,
                           const membership::MountNames& mounts, Duration /*timeout*/,
                           FenceCompletion completion) {
  Simulation& simulation = cluster_.GetSimulation();
  const Duration run_time = simulation.GetRandom().DrawDuration(10ms, 1500ms);
  const bool is_joiner = history_.admission_time == kNever;
  simulation.Schedule(run_time, [this, action, target, mounts, is_joiner,
                                 report = std::move(completion)]() mutable {
    if (!process_.IsRunning()) return;
    Result<void, std::string> result;
    if (cluster_.IsFenceAgentFailing()) {
      result = Fail(std::string("the power switch is unreachable"));
    } else if (action != membership::AgentAction::kCheckPowerControl &&
               !cluster_.GetScenario().is_fence_agent_inert) {
      mounts.empty() ? PowerOffTarget(target, is_joiner) : FenceMounts(mounts);
    }
    process_.GetEventLoop(Loop::kControl).Post(std::bind_front(std::move(report), result));
  });
}

void Daemon::ExitProcess(const std::string& reason) {
  if (!is_fenced_ && !cluster_.HasRunningClone()) {
    cluster_.ReportViolation(
        fmt::format("a node refused to serve: node={} reason={}", GetId(), reason));
  }
  Kill();
}

void Daemon::PowerOffTarget(Member target, bool is_joiner) {
  for (Daemon* daemon : cluster_.GetRunningDaemons()) {
    const Member member = daemon->process_.GetMember();
    if (member.id != target.id || member == target) continue;
    daemon->history_.was_fenced_by_joiner = is_joiner;
  }
  cluster_.PowerOffHost(target.id);
}

std::string Daemon::GetMountName() const { return fmt::to_string(identity_.process_id); }

// The supervisor has given each later incarnation a new mount, which the fence does not affect.
void Daemon::FenceMounts(const membership::MountNames& mounts) {
  for (Daemon& daemon : cluster_.GetDaemons()) {
    if (mounts.contains(daemon.GetMountName())) daemon.FenceMount();
  }
}

}  // namespace godwit::simulation
