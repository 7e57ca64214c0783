#pragma once

#include <optional>
#include <vector>

#include "node/node.h"
#include "simulation/cluster/address_backend.h"
#include "simulation/cluster/delayed_replica.h"
#include "simulation/cluster/lock_history.h"
#include "simulation/cluster/movable_sockets.h"
#include "simulation/fake_cryptography.h"
#include "simulation/process.h"

namespace godwit::simulation {

class Cluster;

// What the simulator knows of an incarnation. The views are read from the cluster log, not
// reported by any node.
struct DaemonHistory {
  Duration admission_time = kNever;
  Duration eviction_time = kNever;
  Duration lease_end_time = kNever;  // The first view that states it, for an evicted node.
  Duration death_time = kNever;      // The first view that does not even list it as evicted.
  std::optional<Generation> death_generation;
  // After all nodes had failed, a joiner's agent powered its host off to fence its predecessor.
  bool was_fenced_by_joiner = false;
  bool is_stopping = false;            // It has begun a graceful stop.
  bool has_stopped_clocks = false;     // They have omitted a pause.
  Duration stop_time = kNever;         // When the process crashed or was killed.
  std::vector<Duration> return_times;  // When it learned that it had been absent.
  std::vector<Duration> fault_times;   // When a fault of its node began.
};

// One simulated godwitd: a Node, and the operating system services that it uses.
class Daemon final : membership::Host {
 public:
  Daemon(Cluster& cluster, NodeId id, membership::ProcessIdentity identity);
  ~Daemon() override;

  NodeId GetId() const { return process_.GetMember().id; }
  Process& GetProcess() { return process_; }
  node::Node& GetNode() { return node_; }
  const AddressBackend& GetAddressBackend() const { return address_backend_; }
  MovableSockets& GetSockets() { return sockets_; }
  DaemonHistory& GetHistory() { return history_; }

  // SIGKILL. The peers see their connections close.
  void Kill();
  // The host stops: no write in its kernel takes effect, and the peers notice only silence.
  void Halt();
  // The host's clocks and the kill timer omit the next `duration`, for which the process is paused.
  void StopClocks(Duration duration);
  void HangLoop(Loop loop, Duration duration);
  // The storage rejects this incarnation's mount from now on, and the process keeps running.
  void FenceMount();
  std::optional<FileFault> GetFenceFault(const FileCall& call);
  void RecordLeaseRead(const FileCall& call);
  Duration GetLeaseReadTime() const { return lease_read_time_; }
  // Returns true if the node may answer a request that it began at `start_time`: it is not dead, or
  // it was paused between the read that confirmed its lease and this answer, perhaps after its hung
  // control loop had held that confirmation back. No server can prevent that, and the client cannot
  // tell it from an answer that the network has delayed.
  bool MayAnswer(Duration start_time);

  membership::ProcessIdentity GetIdentity() const override { return identity_; }

 private:
  void ArmKillTimer(Time deadline) override;
  membership::ThreadActivity GetRecordThreadActivity() const override { return {}; }
  bool IsLinkUp() const override { return true; }
  void IdentifyMounts(MountCompletion completion) override;
  Duration GetFenceAgentTimeout() const override { return 2s; }
  void RunFenceAgent(membership::AgentAction action, Member target,
                     const membership::MountNames& mounts, Duration timeout,
                     FenceCompletion completion) override;
  // The process dies before its clean exit is complete.
  void StopServing(Callback /*completion*/) override { Kill(); }
  void RestartProcess() override { Kill(); }
  void ExitProcess(const std::string& reason) override;
  // For a fenced mount whose process has stopped.
  void DiscardPendingWrites();
  void PowerOffTarget(Member target, bool is_joiner);
  std::string GetMountName() const;
  std::uint64_t GetConfirmationCount();
  void RecordControlStall(Duration duration);
  void FenceMounts(const membership::MountNames& mounts);
  void DelayReplicaWrite();

  Cluster& cluster_;
  membership::ProcessIdentity identity_;
  DaemonHistory history_;
  std::optional<EventQueue::EventId> kill_timer_;
  Time kill_deadline_;
  // The last read of its lease file before its death, in virtual time and by its own clock.
  Duration lease_read_time_{};
  Time lease_read_clock_time_;
  std::uint64_t lease_read_confirmation_count_ = 0;
  // In virtual time, the latest period in which the control loop could not run without a break.
  Duration control_stall_start_time_{};
  Duration control_stall_end_time_{};
  bool is_fenced_ = false;
  // The log entries that the fenced mount has in its cache.
  Inode::Entries cached_log_entries_;
  Process process_;
  FiberStorage& record_storage_ = process_.GetStorage();
  DelayedReplica replica_;
  FakeCryptography cryptography_;
  AddressBackend address_backend_{cluster_, process_};
  MovableSockets sockets_{cluster_, *this};
  node::Node node_;
};

}  // namespace godwit::simulation
