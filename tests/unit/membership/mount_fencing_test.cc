#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using testing::HasSubstr;

// Storage that behaves like CephFS. Until it is fenced, a client that is cut off blocks its lease
// file and the log for all others. Node 0 is the master.
class CephCluster : public TestCluster {
 public:
  static constexpr Duration kAgentTime = 1500ms;

  explicit CephCluster(int node_count) : TestCluster(node_count, FencingMethod::kCephFs) {
    fence_agent = [this](Member target, Host::FenceCompletion completion) {
      Schedule(kAgentTime, [this, target, completion = std::move(completion)]() mutable {
        fenced_members.insert(target);
        if (const auto stall = stalls_.extract(target)) EndStall(stall.mapped());
        completion({});
      });
    };
    GetVolume().SetFaultInjector([this](const FileCall& call) {
      return fenced_members.contains(call.caller) ? std::optional(FileFault{std::errc{ESHUTDOWN}})
                                                  : std::nullopt;
    });
    StartNode(0);
    EXPECT_TRUE(WaitForMembers({0}, 1s));
    for (const int index : MakeRange(1, node_count)) StartNode(index);
    EXPECT_TRUE(WaitForMembers(MakeRange(0, node_count), 1s));
    RunFor(1s);
  }

  Member DisconnectStorage(int index) {
    const Member member = GetDaemon(index).process.GetMember();
    nodes[index].is_supervised = false;
    StallStorage([member](const FileCall& call) { return call.caller == member; });
    stalls_[member] = StallStorage([member](const FileCall& call) {
      return call.operation == FileOperation::kLink ||
             call.path.ends_with(GetIncarnationFileName(member));
    });
    return member;
  }

  Member SilenceHost(int index) {
    Partition({index}, MakeRange(0, static_cast<int>(nodes.size())));
    return DisconnectStorage(index);
  }

  std::set<Member> fenced_members;

 private:
  std::map<Member, StallId> stalls_;
};

TEST(MountFencingTest, SilentHostIsFencedOnceBeforeItsEviction) {
  for (const int node_count : {2, 3, 24}) {
    for (const int index : {0, 1}) {
      SCOPED_TRACE(fmt::format("node_count={} index={}", node_count, index));
      CephCluster cluster(node_count);
      NodeIndexes survivors = MakeRange(0, node_count);
      std::erase(survivors, index);
      const Member member = cluster.SilenceHost(index);
      EXPECT_TRUE(cluster.WaitForMembers(survivors, node_count == 2 && index == 0 ? 7s : 5s));
      EXPECT_EQ(cluster.fenced_members, std::set{member});
      EXPECT_EQ(cluster.GetCount("membership.fence_agent_success"), 1);
    }
  }
}

TEST(MountFencingTest, NodeThatLosesOnlyTheStorageIsFenced) {
  CephCluster cluster(3);
  const Member member = cluster.DisconnectStorage(0);
  EXPECT_TRUE(cluster.WaitForMembers({1, 2}, 8500ms));
  EXPECT_EQ(cluster.fenced_members, std::set{member});
}

TEST(MountFencingTest, MinorityWithTheStorageFencesAMajorityWithoutIt) {
  CephCluster cluster(3);
  const std::set members{cluster.DisconnectStorage(0), cluster.DisconnectStorage(1)};
  cluster.Partition({0, 1}, {2});
  EXPECT_TRUE(cluster.WaitForMembers({2}, 8s));
  EXPECT_EQ(cluster.fenced_members, members);
}

TEST(MountFencingTest, MajorityFencesFirstIfBothSidesAreBlocked) {
  for (const auto& [winners, losers] :
       {std::pair(NodeIndexes{1, 2}, NodeIndexes{0}), {{0, 1}, {2, 3}}, {{0}, {1}}}) {
    CephCluster cluster(static_cast<int>(winners.size() + losers.size()));
    cluster.StallStorage([](const FileCall& call) {
      return call.operation != FileOperation::kRead && call.operation != FileOperation::kWrite;
    });
    cluster.Partition(winners, losers);
    std::set<Member> expected;
    for (const int index : losers) expected.insert(cluster.GetDaemon(index).process.GetMember());
    cluster.RunFor(20s);
    EXPECT_EQ(cluster.fenced_members, expected);
  }
}

TEST(MountFencingTest, NodeWhoseCounterAdvancesIsNotFencedBeforeItsEviction) {
  CephCluster cluster(3);
  cluster.StallStorage([](const FileCall& call) { return call.operation == FileOperation::kLink; });
  cluster.Partition({0, 1}, {2});
  cluster.RunFor(30s);
  EXPECT_TRUE(cluster.fenced_members.empty());
}

TEST(MountFencingTest, OutageOfTheStorageFencesNobodyEvenDuringAPartition) {
  CephCluster cluster(3);
  cluster.has_kill_timer = false;
  cluster.Partition({0, 1}, {2});
  cluster.RunFor(1s);
  cluster.StallStorage();
  cluster.RunFor(30s);
  EXPECT_TRUE(cluster.fenced_members.empty());
}

// Only node 2's client needs the metadata server for a renewal.
TEST(MountFencingTest, RestartOfTheMetadataServerEvictsNobody) {
  CephCluster cluster(3);
  const cluster_log::View view = cluster.latest_view;
  const auto stall = cluster.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{2} ||
           (call.operation != FileOperation::kRead && call.operation != FileOperation::kWrite);
  });
  cluster.RunFor(40s);
  cluster.EndStall(stall);
  cluster.RunFor(10s);
  EXPECT_TRUE(cluster.fenced_members.empty());
  EXPECT_EQ(cluster.latest_view, view);
}

TEST(MountFencingTest, FencedNodeReturnsWithNewMounts) {
  CephCluster cluster(3);
  const Member member = cluster.GetDaemon(2).process.GetMember();
  cluster.fenced_members.insert(member);
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.latest_view.HasMember(member); }));
  EXPECT_TRUE(cluster.latest_view.mounts.contains(member));
  EXPECT_TRUE(cluster.WaitForMembers({0, 1, 2}, 5s));
  EXPECT_EQ(cluster.latest_view.mounts.size(), 3);
  EXPECT_FALSE(cluster.latest_view.mounts.contains(member));
}

TEST(MountFencingTest, SoleNodeFencesItsOwnPredecessor) {
  CephCluster cluster(1);
  const Member member = cluster.GetDaemon(0).process.GetMember();
  cluster.CrashNode(0);
  cluster.StartNode(0);
  EXPECT_TRUE(cluster.WaitForMembers({0}, 7s));
  EXPECT_EQ(cluster.fenced_members, std::set{member});
}

TEST(MountFencingTest, NodeIsRefusedWithoutAVerifiedMountOfItsOwn) {
  CephCluster cluster(3);
  cluster.CrashNode(2);
  ASSERT_TRUE(cluster.WaitForMembers({0, 1}, 6s));
  const auto get_refusal = [&](Result<MountNames, std::string> mounts) {
    cluster.nodes[2].mounts = std::move(mounts);
    cluster.StartNode(2);
    EXPECT_FALSE(cluster.WaitForMembers({0, 1, 2}, 5s));
    return cluster.GetDaemon(2).exit_reason;
  };
  EXPECT_THAT(get_refusal(Fail("no session")), HasSubstr("no session"));
  EXPECT_THAT(get_refusal(cluster.latest_view.GetMounts(cluster.latest_view.members[1])),
              HasSubstr("shares a mount with node 1"));
}

}  // namespace
}  // namespace godwit::membership
