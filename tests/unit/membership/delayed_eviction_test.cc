#include <gtest/gtest.h>

#include "cluster_log/cluster_log.h"
#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using simulation::FileCall;
using simulation::FileOperation;

// Node 0 is the master of three, and its storage delays its proposal to evict node 2.
class DelayedEvictionTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.has_kill_timer = false;
    cluster_.fence_agent = [](Member, Host::FenceCompletion completion) {
      completion(Fail("failed"));
    };
    cluster_.StartNode(0);
    ASSERT_TRUE(cluster_.WaitForMembers({0}, 1s));
    cluster_.StartNode(1);
    cluster_.StartNode(2);
    ASSERT_TRUE(cluster_.WaitForMembers({0, 1, 2}, 1s));
    cluster_.RunFor(1s);
    view_ = cluster_.latest_view;
  }

  void WaitForProposal() {
    const std::uint64_t count = cluster_.GetCount("membership.proposal");
    ASSERT_TRUE(
        cluster_.RunUntil([&] { return cluster_.GetCount("membership.proposal") > count; }));
  }

  void ExpectNoEvictionAfter(TestCluster::StallId stall, Duration stall_duration = 10s) {
    cluster_.RunFor(stall_duration);
    cluster_.EndStall(stall);
    cluster_.RunFor(10s);
    EXPECT_EQ(cluster_.latest_view, view_);
  }

  TestCluster cluster_{3, FencingMethod::kCephFs};
  cluster_log::View view_;
};

TEST_F(DelayedEvictionTest, MasterWithdrawsItsProposalWhenThePartitionHeals) {
  const auto stall = cluster_.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{0} && call.path.find("/temporary") != std::string::npos;
  });
  cluster_.CutLinks({2}, {0, 1});
  WaitForProposal();
  cluster_.RestoreLinks();
  ExpectNoEvictionAfter(stall, kLogCallTimeout);
  EXPECT_EQ(cluster_.GetCount("membership.proposal_withdrawn"), 1);
}

TEST_F(DelayedEvictionTest, MasterWhoseAppendStaysBlockedIsReplaced) {
  const auto stall = cluster_.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{0} && call.operation == FileOperation::kLink;
  });
  cluster_.CutLinks({2}, {0, 1});
  WaitForProposal();
  cluster_.RestoreLinks();
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.latest_view.recovery_master, NodeId{1});
  EXPECT_EQ(cluster_.latest_view.members, view_.members);
  view_ = cluster_.latest_view;
  ExpectNoEvictionAfter(stall);
}

TEST_F(DelayedEvictionTest, MasterIsNotReplacedIfTheStorageIsSlowForAllNodes) {
  cluster_.SetStorageLatency(250ms, 250ms);
  cluster_.RunFor(5s);
  // As the record loop does while it appends a batch.
  cluster_.GetDaemon(0).membership->SetLogBlocked(true);
  cluster_.RunFor(6s);
  cluster_.GetDaemon(0).membership->SetLogBlocked(false);
  cluster_.RunFor(30s);
  EXPECT_EQ(cluster_.latest_view, view_);
}

TEST_F(DelayedEvictionTest, BlockedReadOfTheLogIsRepeated) {
  bool has_blocked = false;
  cluster_.StallStorage([&](const FileCall& call) {
    return call.caller.id == NodeId{2} && call.path.find("/log") != std::string::npos &&
           !std::exchange(has_blocked, true);
  });
  cluster_.RunFor(1s);
  ASSERT_TRUE(has_blocked);
  cluster_.GetDaemon(0).membership->RequestNewView(view_.generation);
  cluster_.RunFor(kLogCallTimeout);
  EXPECT_GT(cluster_.GetDaemon(2).view.generation, view_.generation);
}

TEST_F(DelayedEvictionTest, MemberThatMissedAStateDuringItsSuspensionStillVoidsTheProposal) {
  const auto is_log_read = [](const FileCall& call) {
    return call.caller.id == NodeId{2} && call.operation == FileOperation::kRead &&
           call.path.find("/log/") != std::string::npos;
  };
  const auto member_stall = cluster_.StallStorage(NodeId{2});
  cluster_.RunFor(1s);
  simulation::Process writer(cluster_, NodeId{3});
  cluster_log::ClusterLog log(writer.GetFileSystem(), kClusterDirectory);
  ASSERT_TRUE(log.AppendAddresses(log.ReadState().value(), {}));
  const auto master_stall = cluster_.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{0} && call.operation == FileOperation::kLink;
  });
  WaitForProposal();

  // Its renewal completes before it has read the new state.
  const auto read_stall = cluster_.StallStorage(is_log_read);
  cluster_.EndStall(member_stall);
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.GetDaemon(2).HasLease(); }));
  cluster_.RunFor(100ms);
  cluster_.EndStall(read_stall);
  ExpectNoEvictionAfter(master_stall, kLogCallTimeout);
}

}  // namespace
}  // namespace godwit::membership
