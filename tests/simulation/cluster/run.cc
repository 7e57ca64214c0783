#include "simulation/cluster/run.h"

#include "simulation/cluster/clients.h"
#include "simulation/cluster/fault_generator.h"
#include "simulation/cluster/fault_history.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

// It covers the longest fault, the longest readmission backoff and a full lock queue.
constexpr Duration kLivenessTimeout = 300s;
constexpr Duration kMonitorInterval = 250ms;
// The final checks start once the cluster has been healthy for this long.
constexpr Duration kQuiescenceTime = 5s;
constexpr Duration kAdministratorDelay = 30s;
constexpr std::uint64_t kMaxEventCount = 20'000'000;

Scenario DrawMoveScenario(Random& random) {
  Scenario scenario = DrawScenario(random);
  scenario.is_about_moves = true;
  scenario.max_fault_interval = std::min<Duration>(scenario.max_fault_interval, 3s);
  node::Options& options = scenario.node_options;
  for (const NodeId id : options.membership.node_ids) {
    for (const char* subnet : {"192.0.2", "198.51.100"})
      options.addresses.home_nodes[fmt::format("{}.{}", subnet, id)] = id;
  }
  return scenario;
}

class Run {
 public:
  Run(Simulation& simulation, bool is_about_moves)
      : simulation_(simulation),
        random_(simulation.GetRandom()),
        cluster_(simulation, is_about_moves ? DrawMoveScenario(random_) : DrawScenario(random_)) {
    if (is_about_moves) {
      workloads_.push_back(CreateCacheWorkload(cluster_));
      if (random_.DrawBool(0.4)) workloads_.push_back(CreateListingWorkload(cluster_));
      return;
    }
    if (random_.DrawBool(0.1)) {
      workloads_.push_back(CreateQueueWorkload(cluster_));  // Alone, so that the queue is long.
      return;
    }
    for (const auto create_workload :
         {CreateCacheWorkload, CreateListingWorkload, CreateLockWorkload, CreateCounterWorkload,
          CreateDeletionWorkload, CreateDocumentWorkload, CreateNameWorkload,
          CreateOverwriteWorkload, CreatePartWorkload, CreateTransactionWorkload,
          CreateTreeWorkload, CreateWatchWorkload}) {
      if (random_.DrawBool(0.4)) workloads_.push_back(create_workload(cluster_));
    }
    if (workloads_.empty()) workloads_.push_back(CreateLockWorkload(cluster_));
  }

  RunResult Execute() {
    RunPhases();
    CheckEvictionCauses(cluster_);
    const auto has_fault = [this](Duration start_time, Duration end_time) {
      return CanFaultDelayMessage(cluster_, start_time, end_time);
    };
    for (std::string& violation : clients_.CheckHistory(has_fault)) {
      cluster_.ReportViolation(std::move(violation));
    }
    const EventQueue& events = simulation_.GetEventQueue();
    return {cluster_.GetViolations(), cluster_.SumCounters(), events.GetTraceHash(),
            events.GetEventCount(), events.GetTime()};
  }

 private:
  void RunPhases() {
    if (!WaitUntil("the cluster starts", [this] { return cluster_.IsHealthy(); })) return;
    const Scenario& scenario = cluster_.GetScenario();
    const Duration end_time = simulation_.GetTime() + scenario.fault_phase_duration;
    faults_.Start(scenario.fault_phase_duration);
    cluster_.GetShareFaults().Start(scenario.fault_phase_duration);
    for (std::size_t index = 0; index < scenario.client_count; ++index) {
      tasks_.Spawn(RunClient(end_time));
    }

    const auto is_idle = [this] { return tasks_.IsEmpty(); };
    if (!WaitUntil("all requests are answered", is_idle)) return;
    const auto is_quiescent = [this] {
      // The last node serves during its stop, whose end would interrupt the final requests.
      const auto is_stopping = [](Daemon& daemon) {
        return daemon.GetProcess().IsRunning() && daemon.GetHistory().is_stopping;
      };
      return GetHealthyDuration() >= kQuiescenceTime && clients_.AreAllReleased() &&
             std::ranges::none_of(cluster_.GetDaemons(), is_stopping);
    };
    if (!WaitUntil("all nodes serve again", is_quiescent)) return;
    CheckAddressesAreHeld(cluster_);
    tasks_.Spawn(CheckFinalState());
    WaitUntil("the final requests are answered", is_idle);
  }

  // Returns false after a violation, since later ones are usually its consequences.
  bool WaitUntil(std::string_view description, absl::FunctionRef<bool()> condition) {
    const Duration deadline = simulation_.GetTime() + kLivenessTimeout;
    const auto is_livelocked = [this] {
      return simulation_.GetEventQueue().GetEventCount() > kMaxEventCount;
    };
    while (cluster_.GetViolations().empty() && !condition()) {
      if (simulation_.RunUntil(is_livelocked, kMonitorInterval) ||
          simulation_.GetTime() > deadline) {
        cluster_.ReportViolation(
            fmt::format("no progress until {}: is_livelocked={}", description, is_livelocked()));
      }
      if (!cluster_.IsHealthy() || faults_.IsFaultActive()) {
        last_unhealthy_time_ = simulation_.GetTime();
      }
      if (NeedsAdministrator()) cluster_.ConfirmDeaths();
      clients_.RecordHealthyPeriod(last_unhealthy_time_);
      CheckReleaseDeadlines(cluster_);
    }
    return cluster_.GetViolations().empty();
  }

  // A crashed daemon on network storage must be fenced, and so must a clone that has taken over. No
  // node can power off its own host, so a cluster of one node waits for an administrator.
  bool NeedsAdministrator() {
    const auto has_recent_member = [this](Daemon& daemon) {
      const DaemonHistory& history = daemon.GetHistory();
      return history.admission_time != kNever &&
             history.stop_time > simulation_.GetTime() - kAdministratorDelay;
    };
    return cluster_.GetScenario().node_options.membership.node_ids.size() == 1 &&
           (cluster_.GetScenario().has_network_storage || cluster_.HasAdmittedClone()) &&
           cluster_.GetFencingMethod() == membership::FencingMethod::kCommand &&
           simulation_.GetTime() > kAdministratorDelay &&
           std::ranges::none_of(cluster_.GetDaemons(), has_recent_member);
  }

  Duration GetHealthyDuration() const { return simulation_.GetTime() - last_unhealthy_time_; }

  Task<> RunClient(Duration end_time) {
    std::uint64_t old_handle_id = 0;
    while (simulation_.GetTime() < end_time) {
      co_await SleepFor(clients_.GetScheduler(), random_.DrawDuration(1ms, 500ms));
      const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
      if (daemons.empty()) continue;
      ClientSession& session = clients_.CreateSession(*random_.DrawElement(daemons));
      session.GetConnection().EnableFailures();
      session.SetOldHandleId(old_handle_id);
      co_await session.Start();
      while (!session.IsLost() && simulation_.GetTime() < end_time && random_.DrawBool(0.95)) {
        co_await random_.DrawElement(workloads_)->RunIteration(session);
        co_await session.SleepForThinkTime();
      }
      co_await session.LogOff();
      old_handle_id = session.GetFirstHandleId();
    }
  }

  Task<> CheckFinalState() {
    const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
    ClientSession& session = clients_.CreateSession(*random_.DrawElement(daemons));
    co_await session.Start();
    for (const auto& workload : workloads_) co_await workload->CheckFinalState(session);
    co_await session.LogOff();
  }

  Simulation& simulation_;
  Random& random_;
  Cluster cluster_;
  FaultGenerator faults_{cluster_};
  Clients clients_{cluster_};
  std::vector<std::unique_ptr<Workload>> workloads_;
  Duration last_unhealthy_time_{};
  TaskScope tasks_;
};

}  // namespace

RunResult RunSeed(std::uint64_t seed, bool is_verbose) {
  Simulation simulation(seed);
  if (is_verbose) simulation.EnableLogging();
  return Run(simulation, seed >= kFirstMoveSeed).Execute();
}

}  // namespace godwit::simulation
