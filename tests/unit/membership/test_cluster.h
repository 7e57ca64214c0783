#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "membership/membership.h"
#include "simulation/process.h"

namespace godwit::membership {

inline constexpr char kClusterDirectory[] = "/shared/cluster";

using NodeIndexes = std::vector<int>;

// Returns `begin` to `end - 1`.
NodeIndexes MakeRange(int begin, int end);

class TestCluster;

// One incarnation that runs membership alone. Its recoveries complete at once.
class TestDaemon final : public Host {
 public:
  TestDaemon(TestCluster& cluster, int index);

  ProcessIdentity GetIdentity() const override;
  void ArmKillTimer(Time deadline) override;
  ThreadActivity GetRecordThreadActivity() const override { return record_thread; }
  bool IsLinkUp() const override { return is_link_up; }
  void IdentifyMounts(MountCompletion completion) override;
  Duration GetFenceAgentTimeout() const override { return 10s; }
  void RunFenceAgent(AgentAction action, Member target, const MountNames& mounts, Duration timeout,
                     FenceCompletion completion) override;
  void StopServing(Callback completion) override;
  void RestartProcess() override { process.Kill(); }
  void ExitProcess(const std::string& reason) override;

  bool HasLease() { return GetTime() < lease_expiry_; }

  simulation::Process process;
  std::optional<Membership> membership;
  cluster_log::View view;
  bool is_link_up = true;
  bool can_exit_cleanly = true;
  ThreadActivity record_thread;
  bool is_any_member_overloaded = false;
  std::vector<Member> suspects;
  bool is_isolated = false;
  std::string exit_reason;

 private:
  Time GetTime() { return process.GetEventLoop().GetTime(); }
  void HandleView(const cluster_log::View& new_view);

  TestCluster& cluster_;
  int index_;
  Time lease_expiry_ = Time::min();
  Time kill_deadline_;
};

// A simulated cluster that fails the test if an incarnation has a lease after its declared death.
class TestCluster : public simulation::Simulation {
 public:
  struct Node {
    Options options;
    ProcessIdentity identity;
    std::optional<Result<MountNames, std::string>> mounts;  // Default: a new one at each start.
    TestDaemon* daemon = nullptr;                           // The latest incarnation.
    bool is_supervised = false;                             // It is restarted after it exits.
  };

  // With process fencing, all nodes share one host; otherwise each has its own, and the
  // storage is a network file system. Starts none.
  explicit TestCluster(int node_count, FencingMethod method = FencingMethod::kProcess,
                       std::uint64_t seed = 1);
  ~TestCluster();

  TestDaemon& GetDaemon(int index) { return *nodes.at(index).daemon; }
  TestDaemon& FindDaemon(Member member);

  void StartNode(int index);
  // Returns once all nodes are members and have exchanged heartbeats.
  void StartAllNodes();
  // These two end the node's supervision. After a crash, the peers see its connections close.
  void CrashNode(int index);
  void PowerOffNode(int index);

  void CutLinks(const NodeIndexes& senders, const NodeIndexes& recipients);
  void Partition(const NodeIndexes& left, const NodeIndexes& right);
  void RestoreLinks();

  // Waits until exactly `indexes` are the members of a settled view, and all have a lease in it.
  [[nodiscard]] bool WaitForMembers(const NodeIndexes& indexes, Duration timeout);

  // Sums a counter over all incarnations.
  std::uint64_t GetCount(std::string_view name);

  std::vector<Node> nodes;
  cluster_log::View latest_view;
  bool has_kill_timer = true;
  bool completes_recoveries = true;
  Function<void(Member target, Host::FenceCompletion)> fence_agent;
  Duration agent_timeout{};              // Of the latest run.
  Function<void(NodeId)> power_on_host;  // If it is empty, the agent has no power control.
  bool is_reboot_failing = false;
  bool is_reboot_timing_out = false;  // It takes effect all the same.

 private:
  friend class TestDaemon;

  void RestartExitedNodes();
  void CheckLeases();

  std::vector<std::unique_ptr<TestDaemon>> daemons_;
  std::vector<std::pair<NodeId, NodeId>> cut_links_;
};

}  // namespace godwit::membership
