#pragma once

#include <string_view>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// Injects faults at random intervals, independently of the workloads. Each run uses a random
// subset of the fault types, so that a rare type is not always masked by frequent ones.
class FaultGenerator {
 public:
  explicit FaultGenerator(Cluster& cluster);

  // Injects faults from now until `duration` has passed. Each one ends by itself.
  void Start(Duration duration);

  bool IsFaultActive() const;

 private:
  using Injector = void (FaultGenerator::*)(Daemon& target);

  void ScheduleFault(Duration max_delay);
  Fault& AddFault(std::string_view counter, Fault::Severity severity, Daemon& target,
                  Duration duration);
  Duration DrawOutageDuration();
  void HandleCounter(Daemon& daemon, std::string_view counter);
  void HandleCallStart(Daemon& daemon, const FileCall& call);
  std::optional<FileFault> DrawFileFault(const FileCall& call);

  void KillProcess(Daemon& target);
  void SuspectNodes(Daemon& target);
  void DegradeNode(Daemon& target);
  void KillAllOthers(Daemon& survivor);
  void PowerOffHost(Daemon& target);
  void PowerOffAll(Daemon& target);
  void PauseBriefly(Daemon& target);
  void PauseBeyondLease(Daemon& target);
  void PauseProcess(Daemon& target, Fault::Severity severity, Duration duration);
  void HangEventLoop(Daemon& target);
  void PartitionNetwork(Daemon& target);
  void HoldMessages(Daemon& target);
  void StallNodeStorage(Daemon& target);
  void StallAllStorage(Daemon& target);
  void FailLogCalls(Daemon& target);
  void ReplaceLocalDisk(Daemon& target);
  void FillLocalDisk(Daemon& target);
  void StepWallClock(Daemon& target);
  void FailFenceAgent(Daemon& target);
  void FenceLiveNode(Daemon& target);
  void CloneHost(Daemon& target);
  void DrainNode(Daemon& target);
  void StopGracefully(Daemon& target);
  void ArmHandoverTrigger(Daemon& target);
  void ArmCounterTrigger(Daemon& target);
  void ArmWriteTrigger(Daemon& target);

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  std::vector<Injector> injectors_;
  Duration end_time_{};
  std::string_view trigger_counter_;                // The next node to increment it fails.
  bool is_trigger_target_a_peer_ = false;           // Another node fails instead.
  std::optional<FileOperation> trigger_operation_;  // The next node to start it is paused.
  std::map<NodeId, Duration> log_error_end_times_;
  std::map<NodeId, MemoryReplica> old_replicas_;
};

}  // namespace godwit::simulation
