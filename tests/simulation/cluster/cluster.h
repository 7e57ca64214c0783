#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "cluster_log/cluster_log.h"
#include "simulation/cluster/clone.h"
#include "simulation/cluster/daemon.h"
#include "simulation/cluster/fault.h"
#include "simulation/cluster/scenario.h"
#include "simulation/cluster/share_faults.h"
#include "simulation/memory_replica.h"

namespace godwit::simulation {

// The hosts of one run, each with a supervisor that restarts its daemon.
class Cluster {
 public:
  // Hooks for fault generators. Each runs inside the event that it reports.
  struct FaultHooks {
    Function<void(Daemon&, std::string_view counter)> handle_counter;
    Function<void(Daemon&, const FileCall&)> handle_call_start;
    Volume::FaultInjector inject_error;
  };

  // Creates the cluster directory and starts every node.
  Cluster(Simulation& simulation, Scenario scenario);

  Simulation& GetSimulation() { return simulation_; }
  const Scenario& GetScenario() const { return scenario_; }
  const std::vector<NodeId>& GetNodeIds() const {
    return scenario_.node_options.membership.node_ids;
  }
  membership::FencingMethod GetFencingMethod() const {
    return scenario_.node_options.membership.fencing_method;
  }
  spdlog::logger& GetLogger() { return logger_; }
  ShareFaults& GetShareFaults() { return share_faults_; }
  MemoryReplica& GetReplica(NodeId node) { return hosts_[node].replica; }

  // Every incarnation so far. None is destroyed before the cluster is.
  std::deque<Daemon>& GetDaemons() { return daemons_; }
  std::vector<Daemon*> GetRunningDaemons();

  // Returns the incarnations that have imported the session, in order.
  const std::vector<Daemon*>& GetSessionImporters(sessions::SessionId id) { return importers_[id]; }
  // Returns when the last of those had adopted it, or kNever.
  Duration GetAdoptionTime(sessions::SessionId id) const { return adoption_times_.at(id); }

  // Returns true if a node has tried to give the file a hidden link at or after `time`.
  bool HasHiddenLinkSince(std::uint64_t inode, Duration time) const;

  // Returns true if every node serves in the generation of the log's latest view.
  bool IsHealthy();

  // Returns true if a view after `start`, up to `end`, changes the participants or rebuilds.
  bool HasTakeoverView(Generation start, Generation end) const;

  // Halts the host, discards its cached writes and boots it again. Under `process` fencing all
  // nodes share one host, so only PowerOffAll applies.
  void PowerOffHost(NodeId node);
  void PowerOffAll();  // The storage too.
  std::uint32_t GetStoragePowerLossCount() const { return storage_power_loss_count_; }
  // Boots a copy of the host of `original`, and powers it off after `duration`.
  void RunClone(NodeId original, Duration duration);
  bool HasRunningClone() const;
  bool HasAdmittedClone() const { return has_admitted_clone_; }
  // Creates the proof of death of each process that can no longer write, as an administrator does.
  void ConfirmDeaths();
  void DelayRestart(NodeId node, Duration delay);
  void FailFenceAgentFor(Duration duration);
  bool IsFenceAgentFailing() const { return simulation_.GetTime() < fence_agent_repair_time_; }
  // The history of the faults that can excuse a delay or a loss.
  const std::vector<Fault>& GetFaults() const { return faults_; }
  Fault& AddFault(Fault fault) { return faults_.emplace_back(std::move(fault)); }
  void SetFaultHooks(FaultHooks hooks) { hooks_ = std::move(hooks); }

  // Counts and logs an event of the simulator. `name` must have static storage duration.
  void RecordEvent(std::string_view name, NodeId node);
  void CountAnswer(Status status) { counters_.Increment(GetStatusName(status)); }
  // Returns these counts together with those of all incarnations.
  std::map<std::string_view, std::uint64_t> SumCounters();

  void ReportViolation(std::string description);
  const std::vector<std::string>& GetViolations() const { return violations_; }

 private:
  struct Host {
    Daemon* daemon = nullptr;
    int boot_count = 0;
    Duration restart_time{};
    MemoryReplica replica;
  };

  void ConfigureVolume();
  std::string GetHostId(NodeId node) const;
  void SuperviseDaemon(NodeId node);
  void StartDaemon(NodeId node);
  std::optional<FileFault> HandleFileCall(const FileCall& call);
  void ReadViews();
  void RecordImports(Daemon& daemon);
  void RecordAdoptions(Daemon& daemon);

  Simulation& simulation_;
  Scenario scenario_;
  spdlog::logger logger_;
  Counters counters_;
  FaultHooks hooks_;
  std::vector<Fault> faults_;
  ShareFaults share_faults_{*this};
  std::vector<std::string> violations_;
  DescriptorTable descriptors_;
  SimulatedFileSystem file_system_;
  cluster_log::ClusterLog log_;
  cluster_log::Cursor log_cursor_;
  cluster_log::View view_;
  std::set<Generation> takeover_generations_;
  std::uint32_t storage_power_loss_count_ = 0;
  Duration fence_agent_repair_time_{};
  std::map<NodeId, Host> hosts_;
  std::map<sessions::SessionId, std::vector<Daemon*>> importers_;
  std::map<sessions::SessionId, Duration> adoption_times_;
  std::map<std::uint64_t, Duration> hidden_link_times_;  // The latest, by inode number.
  std::deque<Daemon> daemons_;
  std::deque<Clone> clones_;
  bool has_admitted_clone_ = false;
};

}  // namespace godwit::simulation
