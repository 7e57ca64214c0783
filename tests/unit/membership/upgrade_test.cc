// Members with different ranges of cluster versions.

#include <gmock/gmock.h>

#include "membership/upgrade_plan.h"
#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using cluster_log::ClusterVersion;
using testing::HasSubstr;

class UpgradeTest : public testing::Test, public TestCluster {
 protected:
  UpgradeTest() : TestCluster(3) { StartAllNodes(); }

  ClusterVersion GetVersion(int offset) const {
    return ClusterVersion{ToInteger(cluster_log::GetSupportedVersions().max) + offset};
  }

  void RestartNode(int index, int min_offset, int max_offset) {
    CrashNode(index);
    RunFor(10s);
    nodes[index].options.versions = {GetVersion(min_offset), GetVersion(max_offset)};
    StartNode(index);
    RunFor(10s);
  }

  // Makes the request without the administrator's check.
  void RequestVersion(int index, int offset) {
    GetDaemon(index).membership->RequestVersion(latest_view.generation, GetVersion(offset));
    RunFor(1s);
  }

  auto Plan(bool is_forced = false) {
    return PlanFinalization(GetDaemon(0).membership->GetStatus(), is_forced);
  }
};

TEST_F(UpgradeTest, VersionRisesOnlyOnRequestAndIfEveryMemberImplementsIt) {
  EXPECT_EQ(Plan(), GetVersion(0));
  RestartNode(0, 0, 1);
  RestartNode(1, 0, 1);
  EXPECT_THAT(Plan(/*is_forced=*/true).error(), HasSubstr("node 2 has max_cluster_version"));
  for (int index = 0; index < 3; ++index) RequestVersion(index, 1);
  RestartNode(2, 0, 1);
  ASSERT_TRUE(WaitForMembers({0, 1, 2}, 10s));
  EXPECT_EQ(latest_view.cluster_version, GetVersion(0));
  EXPECT_EQ(Plan(), GetVersion(1));
  RequestVersion((ToInteger(latest_view.recovery_master) + 1) % 3, 1);
  EXPECT_EQ(latest_view.cluster_version, GetVersion(1));
}

TEST_F(UpgradeTest, OldProgramIsRefusedAfterTheFinalization) {
  RestartNode(0, 0, 1);
  RestartNode(1, 0, 1);
  CrashNode(2);
  ASSERT_TRUE(WaitForMembers({0, 1}, 10s));
  EXPECT_THAT(Plan().error(), HasSubstr("node 2 is in the state \"down\""));
  EXPECT_EQ(Plan(/*is_forced=*/true), GetVersion(1));
  RequestVersion(0, 1);
  StartNode(2);
  RunFor(10s);
  EXPECT_THAT(GetDaemon(2).exit_reason, HasSubstr("cluster_version=6"));
  EXPECT_TRUE(WaitForMembers({0, 1}, 1s));

  // It does not take a stopped cluster over either.
  CrashNode(0);
  CrashNode(1);
  StartNode(2);
  RunFor(20s);
  EXPECT_THAT(GetDaemon(2).exit_reason, HasSubstr("cluster_version=6"));
  EXPECT_FALSE(latest_view.HasNode(NodeId{2}));
}

TEST_F(UpgradeTest, OldJoinerIsNotAdmittedToTheViewThatFinalizes) {
  for (int delay = 0; delay < 1000; delay += 25) {
    TestCluster cluster(3);
    for (const int index : {0, 1}) {
      cluster.nodes[index].options.versions.max = GetVersion(1);
      cluster.StartNode(index);
    }
    ASSERT_TRUE(cluster.WaitForMembers({0, 1}, 20s));
    cluster.RunFor(2s);
    cluster.StartNode(2);
    cluster.RunFor(std::chrono::milliseconds(delay));
    cluster.GetDaemon(0).membership->RequestVersion(cluster.latest_view.generation, GetVersion(1));
    cluster.RunFor(100ms);
    const cluster_log::View& view = cluster.latest_view;
    EXPECT_FALSE(view.HasNode(NodeId{2}) && view.cluster_version == GetVersion(1)) << delay;
    cluster.RunFor(10s);
    EXPECT_NE(view.HasNode(NodeId{2}), view.cluster_version == GetVersion(1)) << delay;
  }
}

TEST_F(UpgradeTest, ProgramWithoutTheCurrentVersionWaitsUntilAllNodesHaveStopped) {
  RestartNode(2, 1, 2);
  EXPECT_TRUE(WaitForMembers({0, 1}, 1s));
  CrashNode(0);
  CrashNode(1);
  ASSERT_TRUE(WaitForMembers({2}, 20s));
  EXPECT_EQ(latest_view.cluster_version, GetVersion(2));
}

}  // namespace
}  // namespace godwit::membership
