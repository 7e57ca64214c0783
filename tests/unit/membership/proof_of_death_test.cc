#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using enum FencingMethod;

const MountInfo kLocalMount{.type = "xfs", .is_local = true};
const MountInfo kFuseMount{.type = "fuse.ceph-fuse"};
const MountInfo kKernelMount{.type = "nfs4"};

void StartWithFailingAgent(TestCluster& cluster, const MountInfo& mount) {
  cluster.GetVolume().SetMountInfo(mount);
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) {
    completion(Fail("failed"));
  };
  cluster.StartAllNodes();
}

void UsePhysicalMachines(TestCluster& cluster) {
  for (TestCluster::Node& node : cluster.nodes) {
    node.identity.hardware_id = "UUID of " + node.identity.host_id;
    node.identity.is_physical_machine = true;
  }
}

// A host that the agent powers off stays off until the agent powers it on.
void UsePowerSwitch(TestCluster& cluster, Duration boot_duration) {
  cluster.fence_agent = [&cluster](Member target, Host::FenceCompletion completion) {
    cluster.PowerOffNode(ToInteger(target.id));
    completion({});
  };
  cluster.power_on_host = [&cluster, boot_duration](NodeId id) {
    TestCluster::Node& node = cluster.nodes[ToInteger(id)];
    cluster.Schedule(boot_duration, [&cluster, &node, id, boot_id = node.identity.boot_id] {
      if (!node.is_supervised && node.identity.boot_id == boot_id) cluster.StartNode(ToInteger(id));
    });
  };
}

TEST(ProofOfDeathTest, FreeLockCountsOnlyWhereNoWriteOutlivesItsProcess) {
  struct TestCase {
    FencingMethod method;
    MountInfo mount;
    bool is_proof;
  };
  for (const auto& [method, mount, is_proof] : {TestCase{kProcess, kLocalMount, true},
                                                {kProcess, kFuseMount, true},
                                                {kProcess, kKernelMount, false},
                                                {kCommand, kLocalMount, true},
                                                {kCommand, kFuseMount, false},
                                                {kCommand, kKernelMount, false}}) {
    SCOPED_TRACE(fmt::format("{} on {}", GetFencingMethodName(method), mount.type));
    TestCluster cluster(3, method);
    StartWithFailingAgent(cluster, mount);
    cluster.CrashNode(2);
    cluster.StartNode(2);
    EXPECT_EQ(cluster.WaitForMembers({0, 1, 2}, 30s), is_proof);
  }
}

TEST(ProofOfDeathTest, FreeLockIsNoProofAfterTheUseOfAShareOnNetworkStorage) {
  for (const MountInfo& share_mount : {kLocalMount, kKernelMount}) {
    TestCluster cluster(3, kCommand);
    StartWithFailingAgent(cluster, kLocalMount);
    bool is_recorded = false;
    cluster.GetDaemon(2).membership->AdmitMount(
        /*device=*/1, share_mount, [&](const auto& result) { is_recorded = result.has_value(); });
    ASSERT_TRUE(cluster.RunUntil([&] { return is_recorded; }));
    cluster.CrashNode(2);
    cluster.StartNode(2);
    EXPECT_EQ(cluster.WaitForMembers({0, 1, 2}, 30s), share_mount.is_local);
  }
}

TEST(ProofOfDeathTest, EvictedNodeNeedsNoAgentOnlyAfterACleanExit) {
  for (const bool can_exit_cleanly : {true, false}) {
    TestCluster cluster(3, kCommand);
    StartWithFailingAgent(cluster, kKernelMount);
    TestDaemon& daemon = cluster.GetDaemon(2);
    daemon.can_exit_cleanly = can_exit_cleanly;
    cluster.Partition({0, 1}, {2});
    EXPECT_EQ(cluster.WaitForMembers({0, 1}, 30s), can_exit_cleanly);
    EXPECT_TRUE(daemon.process.HasExited());
  }
}

// The clone has the node's ID and host ID, a new boot ID, and the storage but no network.
TEST(ProofOfDeathTest, CloneDoesNotDeclareThePausedOriginalDead) {
  for (const MountInfo& mount : {kLocalMount, kKernelMount}) {
    TestCluster cluster(3, kCommand);
    cluster.has_kill_timer = false;
    StartWithFailingAgent(cluster, mount);
    const Member original = cluster.GetDaemon(2).process.GetMember();
    cluster.GetDaemon(2).process.Pause();
    cluster.RunFor(10s);
    ASSERT_EQ(cluster.latest_view.evicted, std::vector{original});

    simulation::Process clone(cluster, NodeId{9});
    const auto directory = Directory::Open(clone.GetFileSystem(), kClusterDirectory,
                                           cluster_log::kIncarnationDirectory);
    ProcessIdentity identity = cluster.nodes[2].identity;
    identity.boot_id = "clone";
    const auto registration =
        RegisterIncarnation(*directory, {NodeId{2}, Incarnation{1}}, identity, kCommand);
    ASSERT_TRUE(registration);
    EXPECT_EQ(FindDeathEvidence(*directory, original, *registration).value(),
              mount.is_local ? DeathEvidence::kNone : DeathEvidence::kEarlierBoot);
    EXPECT_TRUE(RemovePredecessors(*directory, *registration));
    EXPECT_TRUE(directory->HasFile(GetIncarnationFileName(original)).value());
    EXPECT_FALSE(cluster.WaitForMembers({0, 1}, 10s));
  }
}

// The peers cannot tell it from a clone of a host whose lock the storage has dropped.
TEST(ProofOfDeathTest, NewBootDoesNotReplaceTheAgentOfASurvivor) {
  TestCluster cluster(3, kCommand);
  StartWithFailingAgent(cluster, kKernelMount);
  cluster.PowerOffNode(2);
  cluster.StartNode(2);
  EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2}, 30s));
  EXPECT_EQ(cluster.GetCount("membership.proof_of_death"), 0);
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 6s));
}

TEST(ProofOfDeathTest, RebootOfAPhysicalMachineReplacesTheAgentButNotTheLeaseEnd) {
  TestCluster cluster(3, kCommand);
  UsePhysicalMachines(cluster);
  StartWithFailingAgent(cluster, kKernelMount);
  cluster.PowerOffNode(2);
  cluster.StartNode(2);
  cluster.RunFor(kLeaseDuration);
  EXPECT_EQ(cluster.GetCount("membership.proof_of_death"), 0);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 6s));
}

TEST(ProofOfDeathTest, CopyOfAPhysicalMachineIsNoReboot) {
  for (const bool is_physical_copy : {true, false}) {
    TestCluster cluster(3, kCommand);
    UsePhysicalMachines(cluster);
    StartWithFailingAgent(cluster, kKernelMount);
    cluster.PowerOffNode(2);
    if (is_physical_copy) cluster.nodes[2].identity.hardware_id = "copy";
    cluster.nodes[2].identity.is_physical_machine = is_physical_copy;
    cluster.StartNode(2);
    EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2}, 30s));
  }
}

TEST(ProofOfDeathTest, RebootOfTheOnlyHostDoesNotReplaceTheLeaseEnd) {
  TestCluster cluster(3, kProcess);
  StartWithFailingAgent(cluster, kFuseMount);
  for (const int index : {0, 1, 2}) cluster.PowerOffNode(index);
  for (const int index : {0, 1, 2}) cluster.StartNode(index);
  cluster.RunFor(kLeaseDuration);
  EXPECT_EQ(cluster.GetCount("membership.proof_of_death"), 0);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 6s));
}

TEST(ProofOfDeathTest, NewBootOnOtherHardwareIsNoReboot) {
  TestCluster cluster(1, kProcess);
  cluster.nodes[0].identity.hardware_id = "original";
  StartWithFailingAgent(cluster, kFuseMount);
  cluster.PowerOffNode(0);
  cluster.nodes[0].identity.hardware_id = "copy";
  cluster.StartNode(0);
  EXPECT_FALSE(cluster.WaitForMembers({0}, 30s));
}

TEST(ProofOfDeathTest, ClusterStartsAfterACrashOfAllDaemonsByFencingEach) {
  TestCluster cluster(3, kCommand);
  cluster.StartAllNodes();
  for (const int index : {0, 1, 2}) cluster.CrashNode(index);
  for (const int index : {0, 1, 2}) cluster.StartNode(index);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 15s));
  EXPECT_EQ(cluster.GetCount("membership.fence_agent_success"), 3);
}

TEST(ProofOfDeathTest, ResumedNonMemberFencesNoHostFromAnOutdatedView) {
  TestCluster cluster(3, kCommand);
  cluster.has_kill_timer = false;
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
  cluster.StartAllNodes();
  for (const int index : {0, 1, 2}) cluster.CrashNode(index);
  for (const int index : {0, 1, 2}) cluster.StartNode(index);
  cluster.RunFor(6s);  // All have read the view without members, and no turn has begun.
  ASSERT_EQ(cluster.GetCount("membership.fence_agent_success"), 0);
  cluster.GetDaemon(2).process.Pause();
  ASSERT_TRUE(cluster.WaitForMembers({0, 1}, 20s));
  cluster.RunFor(30s);

  cluster.GetDaemon(2).process.Resume();
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 15s));
  EXPECT_EQ(cluster.GetCount("membership.fence_agent_success"), 3);
}

TEST(ProofOfDeathTest, ClusterThatTheFirstVersionStoppedStartsWithoutAnAgent) {
  for (const FencingMethod method : {kCommand, kCephFs}) {
    TestCluster cluster(2, method);
    StartWithFailingAgent(cluster, kKernelMount);
    for (const Member member : std::vector(cluster.latest_view.members)) {
      cluster.CrashNode(ToInteger(member.id));
      const std::string path = "/shared/cluster/incarnations/" + GetIncarnationFileName(member);
      proto::HostFile host_file;
      ASSERT_TRUE(host_file.ParseFromString(cluster.GetVolume().ReadFile(path + ".host").value()));
      host_file.clear_hardware_id();
      cluster.GetVolume().WriteFile(path + ".host", host_file.SerializeAsString());
      cluster.GetVolume().WriteFile(path, cluster.GetVolume().ReadFile(path).value().substr(0, 9));
    }
    for (const int index : {0, 1}) cluster.StartNode(index);
    EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 7s));
  }
}

TEST(ProofOfDeathTest, PhysicalMachinesStartAfterAPowerLossWithoutAnAgent) {
  for (const int node_count : {1, 3}) {
    TestCluster cluster(node_count, kCommand);
    UsePhysicalMachines(cluster);
    StartWithFailingAgent(cluster, kKernelMount);
    const NodeIndexes indexes = MakeRange(0, node_count);
    for (const int index : indexes) cluster.PowerOffNode(index);
    for (const int index : indexes) {
      cluster.StartNode(index);
      cluster.RunFor(2s);
    }
    EXPECT_TRUE(cluster.WaitForMembers(indexes, 7s));
    EXPECT_EQ(cluster.GetCount("membership.fence_agent_failure"), 0);
  }
}

TEST(ProofOfDeathTest, AllHostsServeAfterAPowerLossIfTheAgentControlsPower) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const int node_count = 2 + static_cast<int>(seed % 4);
    TestCluster cluster(node_count, kCommand, seed);
    if (cluster.GetRandom().DrawBool(0.3)) UsePhysicalMachines(cluster);
    UsePowerSwitch(cluster, cluster.GetRandom().DrawDuration(0s, 30s));
    cluster.StartAllNodes();
    const NodeIndexes indexes = MakeRange(0, node_count);
    for (const int index : indexes) cluster.PowerOffNode(index);
    for (const int index : indexes) {
      cluster.Schedule(cluster.GetRandom().DrawDuration(0s, 20s),
                       [&cluster, index] { cluster.power_on_host(static_cast<NodeId>(index)); });
    }
    EXPECT_TRUE(cluster.WaitForMembers(indexes, 180s));
  }
}

TEST(ProofOfDeathTest, RebootThatTimesOutLeavesItsHostTimeToBoot) {
  TestCluster cluster(2, kCommand);
  UsePowerSwitch(cluster, 60s);
  cluster.StartAllNodes();
  cluster.is_reboot_timing_out = true;
  const Generation generation = cluster.latest_view.generation;
  for (const int index : {0, 1}) cluster.PowerOffNode(index);
  for (const int index : {0, 1}) cluster.StartNode(index);
  const cluster_log::View& view = cluster.latest_view;
  EXPECT_TRUE(cluster.RunUntil(
      [&] { return view.generation > generation && view.members.size() == 2; }, 900s));
}

TEST(ProofOfDeathTest, ClusterStartsOnceTheAgentPowersHostsOnAgain) {
  for (const int node_count : {2, 3, 6}) {
    SCOPED_TRACE(fmt::format("node_count={}", node_count));
    TestCluster cluster(node_count, kCommand);
    UsePowerSwitch(cluster, 20s);
    cluster.StartAllNodes();
    cluster.is_reboot_failing = true;
    const Generation generation = cluster.latest_view.generation;
    const NodeIndexes indexes = MakeRange(0, node_count);
    for (const int index : indexes) cluster.PowerOffNode(index);
    for (const int index : indexes) cluster.StartNode(index);
    cluster.RunFor(200s);
    EXPECT_GE(std::ranges::count(cluster.nodes, true, &TestCluster::Node::is_supervised),
              node_count / 2);
    cluster.is_reboot_failing = false;
    EXPECT_TRUE(cluster.RunUntil(
        [&] {
          return !cluster.latest_view.members.empty() &&
                 cluster.latest_view.AreEvictedNodesFenced() &&
                 cluster.latest_view.generation > generation;
        },
        60s));
  }
}

TEST(ProofOfDeathTest, HostThatFailsBesideMembersIsNotPoweredOn) {
  TestCluster cluster(3, kCommand);
  UsePowerSwitch(cluster, 1s);
  cluster.StartAllNodes();
  cluster.PowerOffNode(2);
  cluster.RunFor(30s);
  EXPECT_TRUE(cluster.WaitForMembers({0, 1}, 1s));
}

// Each may be a clone, and a host that the agent powered off would stay off.
TEST(ProofOfDeathTest, VirtualMachinesWithoutPowerControlWaitForAnAdministrator) {
  TestCluster cluster(3, kCommand);
  StartWithFailingAgent(cluster, kKernelMount);
  cluster.fence_agent = [](Member target, Host::FenceCompletion) {
    ADD_FAILURE() << "the agent powered off node " << ToInteger(target.id);
  };
  const std::vector<Member> members = cluster.latest_view.members;
  for (const int index : {0, 1, 2}) cluster.PowerOffNode(index);
  for (const int index : {0, 1, 2}) cluster.StartNode(index);
  EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2}, 30s));
  EXPECT_EQ(cluster.GetCount("membership.proof_of_death"), 0);
  for (const Member member : members) {
    cluster.GetVolume().WriteFile(GetDeathFilePath(kClusterDirectory, member), "");
  }
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 7s));
}

TEST(ProofOfDeathTest, MembersBootIsRecognizedAfterManyBootsWithoutAnAdmission) {
  TestCluster cluster(1, kProcess);
  StartWithFailingAgent(cluster, kFuseMount);
  for (int boot_count = 0; boot_count < 60; ++boot_count) {
    cluster.PowerOffNode(0);
    cluster.StartNode(0);
    cluster.RunFor(500ms);
  }
  EXPECT_TRUE(cluster.WaitForMembers({0}, 10s));
}

TEST(ProofOfDeathTest, BootThatThisNodeMissedHasEndedIfBothNodesRanInAnEarlierOne) {
  TestCluster cluster(2, kProcess);
  StartWithFailingAgent(cluster, kFuseMount);
  for (const int index : {0, 1}) cluster.PowerOffNode(index);
  for (int boot_count = 0; boot_count < 3; ++boot_count) {
    cluster.StartNode(1);
    ASSERT_TRUE(cluster.WaitForMembers({1}, 10s));
    cluster.RunFor(1s);  // It deletes its predecessor's files.
    cluster.PowerOffNode(1);
  }
  cluster.nodes[0].identity.boot_id = cluster.nodes[1].identity.boot_id;
  cluster.StartNode(0);
  EXPECT_TRUE(cluster.WaitForMembers({0}, 10s));
}

}  // namespace
}  // namespace godwit::membership
