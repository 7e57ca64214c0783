#include <gtest/gtest.h>

#include "membership/incarnation_file.h"
#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using enum FencingMethod;

TEST(FencingTest, ProcessFencingWaitsForWriteInKernel) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  const auto stall = cluster.StallStorage(
      [](const simulation::FileCall& call) { return call.path == "/shared/late"; });
  simulation::Process& process = cluster.GetDaemon(2).process;
  process.GetStorage().Submit(
      [](FileSystem& file_system) {
        std::ignore = file_system.CreateFile(*file_system.OpenRoot("/shared"), "late", 0600);
      },
      [] {});
  cluster.RunFor(10ms);
  process.Pause();
  cluster.RunFor(30s);
  EXPECT_FALSE(process.IsRunning());
  EXPECT_EQ(cluster.latest_view.evicted, std::vector{process.GetMember()});
  cluster.EndStall(stall);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 1s));
}

TEST(FencingTest, RemovedLeaseFileProvesNoDeath) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  TestDaemon& master = cluster.GetDaemon(ToInteger(cluster.latest_view.recovery_master));
  const Member member = master.process.GetMember();
  simulation::Process administrator(cluster, NodeId{9});
  FileSystem& file_system = administrator.GetFileSystem();
  const std::string& cluster_directory = cluster.nodes[0].options.cluster_directory;
  const auto directory = file_system.OpenRoot(
      fmt::format("{}/{}", cluster_directory, cluster_log::kIncarnationDirectory));
  ASSERT_TRUE(file_system.UnlinkFile(*directory, GetIncarnationFileName(member)));
  master.process.Pause();
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.latest_view.evicted, std::vector{member});
  cluster.GetVolume().WriteFile(GetDeathFilePath(cluster_directory, member), "");
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 15s));
}

TEST(FencingTest, NodeThatHasNotVerifiedItsReplicaPowersOffNoHost) {
  TestCluster cluster(2, kCommand);
  int agent_count = 0;
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    ++agent_count;
    completion({});
  };
  cluster.StartAllNodes();
  const Member predecessor = cluster.GetDaemon(0).process.GetMember();
  for (const int index : {0, 1}) cluster.PowerOffNode(index);
  cluster.GetVolume().WriteFile(GetDeathFilePath(kClusterDirectory, predecessor), "");
  cluster.StartNode(0);
  cluster.GetDaemon(0).membership->SetReadyToJoin(false);
  cluster.RunFor(30s);
  EXPECT_EQ(agent_count, 0);
  cluster.GetDaemon(0).membership->SetReadyToJoin(true);
  EXPECT_TRUE(cluster.WaitForMembers({0}, 10s));
  EXPECT_EQ(agent_count, 1);
}

TEST(FencingTest, AgentThatExceedsItsTimeoutGetsMoreTime) {
  for (const Duration run_time : {11s, 70s}) {
    TestCluster cluster(3, kCommand);
    cluster.StartAllNodes();
    cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
      Result<void, std::string> result;
      if (run_time > cluster.agent_timeout) result = Fail(std::string("timed out"));
      cluster.Schedule(std::min(run_time, cluster.agent_timeout),
                       std::bind_front(std::move(completion), result));
    };
    cluster.PowerOffNode(2);
    EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 3 * run_time));
  }
}

TEST(FencingTest, HangingAgentIsRepeatedWithinTheConfiguredTimeout) {
  TestCluster cluster(3, kCommand);
  cluster.StartAllNodes();
  bool is_agent_working = false;
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    if (is_agent_working) return completion({});
    cluster.Schedule(cluster.agent_timeout,
                     std::bind_front(std::move(completion), Fail(std::string("timed out"))));
  };
  cluster.PowerOffNode(2);
  cluster.RunFor(90s);
  is_agent_working = true;
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 12s));
}

TEST(FencingTest, BlockedCounterFileDelaysAFencedNodeByOneLease) {
  TestCluster cluster(3, kCommand);
  bool is_agent_working = false;
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    is_agent_working ? completion({}) : completion(Fail("failed"));
  };
  cluster.StartAllNodes();
  const std::string name = GetIncarnationFileName(cluster.GetDaemon(2).process.GetMember());
  cluster.PowerOffNode(2);
  cluster.StallStorage([&](const simulation::FileCall& call) {
    return call.operation == simulation::FileOperation::kRead && call.path.ends_with(name);
  });
  cluster.RunFor(5s);
  is_agent_working = true;
  cluster.nodes[2].identity.boot_id = "next boot";
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 2s + kLeaseDuration));
}

TEST(FencingTest, ResumedNodeGetsNoLeaseWithoutKillTimerOrEffectiveAgent) {
  TestCluster cluster(3, kCommand);
  cluster.has_kill_timer = false;
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
  cluster.StartAllNodes();
  TestDaemon& paused = cluster.GetDaemon(2);
  paused.process.Pause();
  cluster.Partition({0, 1}, {2});
  ASSERT_TRUE(cluster.WaitForMembers({0, 1}, 4500ms));
  paused.process.Resume();
  EXPECT_FALSE(cluster.RunUntil([&] { return paused.HasLease(); }, 1s));
  EXPECT_TRUE(paused.process.HasExited());
}

TEST(FencingTest, SuccessfulAgentDoesNotShortenLease) {
  TestCluster cluster(3, kCommand);
  cluster.has_kill_timer = false;
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
  cluster.StartAllNodes();
  // Node 2 renews until just before its eviction, of which it then cannot learn.
  cluster.Partition({0, 1}, {2});
  cluster.RunFor(2700ms);
  cluster.StallStorage(NodeId{2});
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.GetDaemon(2).HasLease(); }));
  EXPECT_EQ(cluster.GetCount("membership.fence_agent_success"), 1);
  EXPECT_FALSE(cluster.latest_view.AreEvictedNodesFenced());
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 1s));
}

TEST(FencingTest, FreeLockOfAnotherHostIsNoProofAndFailingAgentIsRetried) {
  TestCluster cluster(3, kCommand);
  cluster.GetVolume().SetMountInfo({.is_local = true});
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) {
    completion(Fail(std::string("exit status 1")));
  };
  cluster.StartAllNodes();
  cluster.CrashNode(2);
  cluster.RunFor(20s);
  EXPECT_GT(cluster.GetCount("membership.fence_agent_failure"), 10);
  for (const int index : {0, 1}) {
    const NodeStatus status = cluster.GetDaemon(index).membership->GetStatus().nodes[2];
    EXPECT_EQ(status.state, NodeState::kFencing);
    EXPECT_EQ(status.fencing_error, "exit status 1");
  }
  // The restarted daemon publishes the proof.
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 1s));
}

TEST(FencingTest, ViewStatesTheLeaseEndOfAnUnfencedNodeOnlyAfterIt) {
  TestCluster cluster(3, kCommand);
  cluster.has_kill_timer = false;
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) {
    completion(Fail("failed"));
  };
  cluster.StartAllNodes();
  TestDaemon& daemon = cluster.GetDaemon(2);
  cluster.Partition({0, 1}, {2});
  cluster.RunFor(2700ms);
  daemon.process.Pause();
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.have_evicted_leases_ended; }, 4s));
  EXPECT_FALSE(daemon.HasLease());
  const cluster_log::View view = cluster.latest_view;
  EXPECT_EQ(view.evicted, std::vector{daemon.process.GetMember()});
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.latest_view, view);
}

TEST(FencingTest, ViewStatesTheLeaseEndWithoutDelayAndModesChangeBeforeTheFence) {
  TestCluster cluster(4, kCommand);
  std::vector<Host::FenceCompletion> agents;
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    agents.push_back(std::move(completion));
  };
  cluster.StartAllNodes();
  cluster.PowerOffNode(3);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.have_evicted_leases_ended; },
                               kLeaseDuration + kFencingMargin + 2 * kTickInterval));
  cluster.RunFor(100ms);
  cluster.GetDaemon(2).membership->RequestNewView(
      cluster.latest_view.generation, ModeChange{NodeId{2}, cluster_log::NodeMode::kDrained});
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.latest_view.GetMode(NodeId{2}), cluster_log::NodeMode::kDrained);
  EXPECT_TRUE(cluster.latest_view.have_evicted_leases_ended);
}

TEST(FencingTest, OnlyItsOwnSuccessorWaitsForAnUnfencedNode) {
  TestCluster cluster(4, kCommand);
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) {
    completion(Fail("failed"));
  };
  for (const int index : {0, 1, 2}) cluster.StartNode(index);
  ASSERT_TRUE(cluster.WaitForMembers({0, 1, 2}, 2s));
  const Member unfenced = cluster.GetDaemon(2).process.GetMember();
  cluster.CrashNode(2);
  cluster.RunFor(6s);
  cluster.StartNode(2);
  cluster.StartNode(3);
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.GetDaemon(3).HasLease(); }, 1s));
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view.evicted, std::vector{unfenced});
  EXPECT_FALSE(cluster.latest_view.HasNode(NodeId{2}));
  EXPECT_FALSE(cluster.latest_view.CanEvictedNodeAnswer());
}

TEST(FencingTest, AgentsRunInParallelAndAdministratorOverridesHangingOne) {
  TestCluster cluster(5, kCommand);
  std::map<int, std::vector<Host::FenceCompletion>> agents;  // The master's, then the backup's.
  cluster.fence_agent = [&](Member target, Host::FenceCompletion completion) {
    agents[ToInteger(target.id)].push_back(std::move(completion));
  };
  cluster.StartAllNodes();
  cluster.PowerOffNode(3);
  cluster.PowerOffNode(4);
  cluster.RunFor(5s);
  ASSERT_EQ(agents.size(), 2);
  ASSERT_EQ(agents.at(3).size(), 2);
  for (Host::FenceCompletion& complete : agents.at(3)) complete({});
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view.evicted, std::vector{cluster.GetDaemon(4).process.GetMember()});

  std::vector<bool> results;
  for (const NodeId id : {NodeId{1}, NodeId{4}}) {
    cluster.GetDaemon(2).membership->ConfirmDeath(
        id, [&](const auto& result) { results.push_back(result.has_value()); });
  }
  ASSERT_TRUE(cluster.WaitForMembers({0, 1, 2}, 200ms));
  EXPECT_EQ(results, (std::vector{false, true}));

  // The hanging agent could still power off the new incarnation.
  cluster.StartNode(3);
  cluster.StartNode(4);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2, 3}, 1s));
  EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2, 3, 4}, 5s));
  ASSERT_EQ(agents.at(4).size(), 2);
  agents.at(4)[0](Fail(std::string("timeout")));
  EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2, 3, 4}, 1s));
  agents.at(4)[1](Fail(std::string("timeout")));
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2, 3, 4}, 200ms + GetHeartbeatInterval(4)));
}

TEST(FencingTest, SuspendedNodeThatHearsNoMajorityIsKilled) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  cluster.Partition({0, 1}, {2});
  cluster.StallStorage([](const simulation::FileCall& call) {
    return call.caller.id == NodeId{2} && !call.IsModifying();
  });
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 4500ms));
}

TEST(FencingTest, NodePausedBeforeItsFirstLeaseIsKilled) {
  TestCluster cluster(2);
  cluster.StartNode(0);
  ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
  cluster.StartNode(1);
  cluster.nodes[1].is_supervised = false;
  cluster.GetVolume().SetFaultInjector([&](const simulation::FileCall& call) {
    if (call.operation == simulation::FileOperation::kLink) cluster.GetDaemon(1).process.Pause();
    return std::nullopt;
  });
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.members.size() == 2; }));
  EXPECT_TRUE(cluster.WaitForMembers({0}, 5s));
}

TEST(FencingTest, NewMasterDoesNotRestartLeaseWait) {
  TestCluster cluster(5, kCephFs);
  cluster.StartAllNodes();
  const int master = ToInteger(cluster.latest_view.recovery_master);
  NodeIndexes survivors = MakeRange(0, 4);
  ASSERT_EQ(std::erase(survivors, master), 1);
  cluster.PowerOffNode(4);
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.latest_view.AreEvictedNodesFenced(); }));
  cluster.PowerOffNode(master);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.members.size() == 3; }));
  cluster.RunFor(2 * kTickInterval);  // For its agent.
  EXPECT_EQ(cluster.latest_view.evicted,
            std::vector{cluster.GetDaemon(master).process.GetMember()});
  EXPECT_TRUE(cluster.WaitForMembers(survivors, 1500ms));
}

}  // namespace
}  // namespace godwit::membership
