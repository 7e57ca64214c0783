#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using testing::HasSubstr;
using enum FencingMethod;

// Starts node 0, then node 1, and returns why node 1 refused to serve.
std::string GetJoinRefusal(TestCluster& cluster) {
  cluster.StartNode(0);
  EXPECT_TRUE(cluster.WaitForMembers({0}, 1s));
  cluster.StartNode(1);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view.generation, Generation{1});
  return cluster.GetDaemon(1).exit_reason;
}

TEST(AdmissionTest, ColdStartTakesFewViews) {
  for (const int node_count : {1, 3, 24, 128}) {
    TestCluster cluster(node_count);
    cluster.StartAllNodes();
    EXPECT_LE(cluster.latest_view.generation, Generation{3}) << "node_count=" << node_count;
  }
}

TEST(AdmissionTest, RestartsAtOnceAfterCrashOfAllNodesAndRemovesOldFiles) {
  TestCluster cluster(24);
  cluster.StartAllNodes();
  for (const int index : MakeRange(0, 24)) cluster.CrashNode(index);
  cluster.StartAllNodes();
  EXPECT_EQ(cluster.GetVolume().FindInode("/shared/cluster/incarnations")->entries.size(), 2 * 24);
}

TEST(AdmissionTest, NodeThatIsNotReadyNeitherJoinsNorTakesOver) {
  TestCluster cluster(2);
  cluster.StartNode(0);
  ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
  cluster.StartNode(1);
  cluster.GetDaemon(1).membership->SetReadyToJoin(false);
  cluster.RunFor(60s);
  EXPECT_EQ(cluster.latest_view.generation, Generation{1});
  cluster.GetDaemon(1).membership->SetReadyToJoin(true);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 1s));
}

TEST(AdmissionTest, NodeThatIsNotReadyLeavesAStoppedClusterToTheOthers) {
  TestCluster cluster(2);
  cluster.StartAllNodes();
  for (const int index : {0, 1}) cluster.CrashNode(index);
  const Generation generation = cluster.latest_view.generation;
  cluster.StartNode(0);
  cluster.GetDaemon(0).membership->SetReadyToJoin(false);
  cluster.RunFor(60s);
  EXPECT_EQ(cluster.latest_view.generation, generation);
  cluster.StartNode(1);
  EXPECT_TRUE(cluster.WaitForMembers({1}, 1s));
  cluster.GetDaemon(0).membership->SetReadyToJoin(true);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 1s));
}

TEST(AdmissionTest, RebootProvesDeathOfEveryNodeOnTheHost) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  for (const int index : {0, 1, 2}) cluster.PowerOffNode(index);
  cluster.GetVolume().LoseUnsyncedState();
  cluster.StartNode(2);
  EXPECT_TRUE(cluster.WaitForMembers({2}, 100ms));
}

TEST(AdmissionTest, RebootProvesDeathOfANodeFromABootInWhichThisNodeDidNotRun) {
  TestCluster cluster(2);
  cluster.StartAllNodes();
  for (const int index : {0, 1}) cluster.PowerOffNode(index);
  cluster.StartNode(1);
  ASSERT_TRUE(cluster.WaitForMembers({1}, 1s));
  cluster.PowerOffNode(1);
  cluster.nodes[0].identity.boot_id = cluster.nodes[1].identity.boot_id;
  cluster.StartNode(0);
  EXPECT_TRUE(cluster.WaitForMembers({0}, 1s));
}

TEST(AdmissionTest, ClonedHostIdIsNoProofOfDeath) {
  TestCluster cluster(3, kCephFs);
  for (TestCluster::Node& node : cluster.nodes) node.identity.host_id = "clone";
  cluster.StartAllNodes();
  EXPECT_EQ(cluster.GetCount("membership.proof_of_death"), 0);
}

TEST(AdmissionTest, NonMemberTakesOverOnlyAfterCountersHaveStopped) {
  TestCluster cluster(3, kCephFs);
  cluster.StartAllNodes();
  for (const int index : {0, 1, 2}) cluster.PowerOffNode(index);
  const cluster_log::View view = cluster.latest_view;
  cluster.StartNode(1);
  cluster.RunFor(3900ms);
  EXPECT_EQ(cluster.latest_view, view);
  EXPECT_TRUE(cluster.WaitForMembers({1}, 1s));
}

TEST(AdmissionTest, IsolatedNonMemberDoesNotTakeOverAfterStorageOutage) {
  for (const bool is_stall : {true, false}) {
    TestCluster cluster(2, kCephFs);
    cluster.Partition({0}, {1});
    cluster.StartNode(0);
    ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
    cluster.StartNode(1);
    cluster.RunFor(10s);

    // The non-member gets its storage back first, and finds the counter unchanged after 10 s.
    const auto member_stall = cluster.StallStorage(NodeId{0});
    cluster.RunFor(500ms);
    const auto stall = cluster.StallStorage([is_stall](const FileCall&) { return is_stall; });
    cluster.GetVolume().SetFaultInjector([](const FileCall&) { return FileFault{}; });
    cluster.RunFor(10s);
    cluster.GetVolume().SetFaultInjector(nullptr);
    cluster.EndStall(stall);
    cluster.RunFor(2s);
    cluster.EndStall(member_stall);
    cluster.RunFor(10s);
    EXPECT_EQ(cluster.latest_view.generation, Generation{1}) << "is_stall=" << is_stall;
  }
}

// Simulator seed 152098.
TEST(AdmissionTest, DelayedTakeoverDoesNotEvictMemberThatHasRecovered) {
  TestCluster cluster(2, kCephFs);
  cluster.has_kill_timer = false;
  cluster.Partition({0}, {1});
  cluster.StartNode(0);
  ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
  const cluster_log::View view = cluster.latest_view;
  const auto stall = cluster.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{1} && call.operation == FileOperation::kLink;
  });
  cluster.StartNode(1);
  cluster.GetDaemon(0).process.Pause();
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetCount("membership.proposal") == 2; }, 6s));
  // Without new readings of the counter, the proposer must not repeat its proposal either.
  const std::string counter_name = GetIncarnationFileName(view.members.front());
  cluster.StallStorage([&](const FileCall& call) {
    return call.caller.id == NodeId{1} && call.operation == FileOperation::kRead &&
           call.path.ends_with(counter_name);
  });
  cluster.GetDaemon(0).process.Resume();
  cluster.RunFor(10s);
  cluster.EndStall(stall);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view, view);
  EXPECT_TRUE(cluster.GetDaemon(0).HasLease());
}

TEST(AdmissionTest, RefusesMountThatCachesMissingNames) {
  TestCluster cluster(2, kCephFs);
  cluster.GetVolume().SetFaultInjector([](const FileCall& call) -> std::optional<FileFault> {
    if (call.caller.id != NodeId{1} || !call.path.ends_with(".created")) return std::nullopt;
    return FileFault{std::errc::no_such_file_or_directory};
  });
  EXPECT_THAT(GetJoinRefusal(cluster), HasSubstr("caches missing names"));
}

TEST(AdmissionTest, RefusesMountThatCachesData) {
  TestCluster cluster(2, kCephFs);
  cluster.GetVolume().SetFaultInjector([&](const FileCall& call) {
    if (call.operation == FileOperation::kRead && call.path.ends_with(".written")) {
      const auto inode = cluster.GetVolume().FindInode(call.path);
      inode->data = inode->synced_data;
    }
    return std::nullopt;
  });
  EXPECT_THAT(GetJoinRefusal(cluster), HasSubstr("caches file data"));
}

// `fail_master` also ends the master's access to the storage.
void ExpectNoRefusalAfterLostChallenge(absl::FunctionRef<void(TestCluster&)> fail_master) {
  TestCluster cluster(2, kCephFs);
  cluster.StartNode(0);
  ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
  std::string challenge_path;
  const auto stall = cluster.StallStorage([&](const FileCall& call) {
    if (call.operation != FileOperation::kRead ||
        cluster.GetVolume().ReadFile(call.path) != "master")
      return false;
    challenge_path = call.path;
    return true;
  });
  cluster.StartNode(1);
  const TestDaemon& joiner = cluster.GetDaemon(1);
  cluster.RunFor(500ms);
  fail_master(cluster);
  const auto challenge = cluster.GetVolume().FindInode(challenge_path);
  ASSERT_NE(challenge->data, challenge->synced_data);
  challenge->data = challenge->synced_data;
  cluster.EndStall(stall);
  cluster.RunFor(100ms);
  cluster.RestoreLinks();
  cluster.RunFor(3s);
  cluster.PowerOffNode(0);
  EXPECT_TRUE(cluster.WaitForMembers({1}, 10s));
  EXPECT_EQ(joiner.exit_reason, "");
}

TEST(AdmissionTest, MasterPowerLossAfterChallengeIsNoIncoherence) {
  ExpectNoRefusalAfterLostChallenge([](TestCluster& cluster) { cluster.PowerOffNode(0); });
}

TEST(AdmissionTest, MasterFenceAfterChallengeIsNoIncoherence) {
  ExpectNoRefusalAfterLostChallenge([](TestCluster& cluster) { cluster.StallStorage(NodeId{0}); });
}

TEST(AdmissionTest, RenewalsDuringAPartitionProveNoIncoherence) {
  ExpectNoRefusalAfterLostChallenge([](TestCluster& cluster) {
    cluster.Partition({0}, {1});
    cluster.RunFor(2s);
    cluster.StallStorage([](const FileCall& call) {
      return call.caller.id == NodeId{0} && call.operation == FileOperation::kWrite;
    });
  });
}

TEST(AdmissionTest, ViewIsDurableBeforeAnyNodeActsOnIt) {
  TestCluster cluster(1);
  bool has_failed = false;
  cluster.GetVolume().SetFaultInjector([&](const FileCall& call) {
    const bool is_log_sync = call.operation == FileOperation::kSync && call.path.ends_with("/log");
    return is_log_sync && !std::exchange(has_failed, true) ? std::optional(simulation::FileFault{})
                                                           : std::nullopt;
  });
  cluster.StartAllNodes();
  const Generation generation = cluster.GetDaemon(0).view.generation;
  cluster.PowerOffNode(0);
  cluster.GetVolume().LoseUnsyncedState();
  cluster.StartNode(0);
  cluster.RunFor(1s);
  EXPECT_TRUE(has_failed);
  EXPECT_GT(cluster.GetDaemon(0).view.generation, generation);
}

TEST(AdmissionTest, RefusesSecondHostUnderProcessFencing) {
  TestCluster cluster(2);
  cluster.nodes[1].identity = {"other host", "other boot"};
  EXPECT_THAT(GetJoinRefusal(cluster), HasSubstr("another host"));
}

TEST(AdmissionTest, RefusesDifferentFencingMethod) {
  TestCluster cluster(2, kCephFs);
  cluster.nodes[1].options.fencing_method = kCommand;
  EXPECT_THAT(GetJoinRefusal(cluster), HasSubstr(R"(node 0 has fencing="cephfs")"));
}

TEST(AdmissionTest, RefusesUnmountedStorage) {
  TestCluster cluster(2);
  cluster.nodes[1].options.cluster_directory = "/unmounted";
  EXPECT_THAT(GetJoinRefusal(cluster), HasSubstr("/unmounted"));
}

TEST(AdmissionTest, IgnoresHeartbeatsThatArriveBeforeRegistration) {
  TestCluster cluster(3, kCommand);
  cluster.GetVolume().SetMountInfo({.is_local = true});
  cluster.StartAllNodes();
  cluster.CrashNode(2);
  const auto stall = cluster.StallStorage(NodeId{2});
  cluster.StartNode(2);
  cluster.RunFor(1s);
  cluster.EndStall(stall);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 1s));
}

TEST(AdmissionTest, AdmitsNoJoinerDuringRecovery) {
  TestCluster cluster(2);
  cluster.completes_recoveries = false;
  EXPECT_EQ(GetJoinRefusal(cluster), "");
  Membership& master = *cluster.GetDaemon(0).membership;
  EXPECT_EQ(master.GetStatus().nodes[1].state, NodeState::kJoining);
  master.HandleRecoveryCompletion(Generation{1});
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 50ms));
}

TEST(AdmissionTest, DelayOfReadmissionGrowsWithTheFailover) {
  for (const auto& [failover_duration, expected_delay] :
       {std::pair{10ms, 300ms}, {30ms, 490ms}, {200ms, 1000ms}, {600ms, 1500ms}}) {
    SCOPED_TRACE(failover_duration / 1ms);
    TestCluster cluster(3);
    cluster.StartAllNodes();
    cluster.completes_recoveries = false;
    cluster.CrashNode(2);
    ASSERT_TRUE(cluster.WaitForMembers({0, 1}, 1s));
    cluster.StartNode(2);
    cluster.RunFor(failover_duration);
    cluster.GetDaemon(0).membership->HandleRecoveryCompletion(cluster.latest_view.generation);
    EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2}, expected_delay - 50ms));
    EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 300ms));
  }
}

TEST(AdmissionTest, MemberLearnsOfAViewWithoutReadingTheStorage) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  const auto stall = cluster.StallStorage(NodeId{1});
  cluster.CrashNode(2);
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetDaemon(1).view.members.size(), 2);
  cluster.EndStall(stall);
}

TEST(AdmissionTest, ReadmitsFlappingNodeWithBackoff) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  const auto measure_readmission = [&] {
    cluster.CrashNode(2);
    const Duration start_time = cluster.GetTime();
    cluster.StartNode(2);
    EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 10s));
    return std::chrono::floor<std::chrono::seconds>(cluster.GetTime() - start_time);
  };
  for (const Duration expected : {0s, 0s, 1s, 2s, 4s, 8s, 8s}) {
    EXPECT_EQ(measure_readmission(), expected);
  }
  cluster.RunFor(60s);
  EXPECT_EQ(measure_readmission(), 0s);
}

}  // namespace
}  // namespace godwit::membership
