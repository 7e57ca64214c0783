#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using enum FencingMethod;

bool IsLogCall(const FileCall& call) { return call.path.starts_with("/shared/cluster/log"); }

bool IsLeaseFileCall(const FileCall& call, Member owner) {
  return call.path.ends_with(GetIncarnationFileName(owner));
}

// Nothing but its lease stops node 2: it has no kill timer, and its agent does nothing.
class LeaseTest : public testing::Test {
 protected:
  LeaseTest() {
    cluster_.has_kill_timer = false;
    cluster_.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
    cluster_.GetVolume().EnableCloseToOpen();
    cluster_.StartAllNodes();
    cluster_.nodes[2].is_supervised = false;
    target_ = &cluster_.GetDaemon(2);
    target_->can_exit_cleanly = false;
    member_ = target_->process.GetMember();
  }

  // The target's reads of the log never return, as if a cache hid its eviction.
  void HideEviction() {
    cluster_.Partition({0, 1}, {2});
    cluster_.StallStorage(
        [this](const FileCall& call) { return call.caller == member_ && IsLogCall(call); });
  }

  TestCluster cluster_{3, kCommand};
  TestDaemon* target_ = nullptr;
  Member member_;
};

TEST_F(LeaseTest, RenewalAccessesOnlyTheOpenLeaseFile) {
  const cluster_log::View view = cluster_.latest_view;
  cluster_.StallStorage([](const FileCall& call) {
    return IsLogCall(call) ||
           (call.operation != FileOperation::kRead && call.operation != FileOperation::kWrite);
  });
  EXPECT_FALSE(cluster_.RunUntil([&] { return !target_->HasLease(); }, 30s));
  EXPECT_EQ(cluster_.latest_view, view);
}

TEST_F(LeaseTest, RevocationEndsTheLeaseOfANodeThatDoesNotSeeItsEviction) {
  HideEviction();
  ASSERT_TRUE(cluster_.WaitForMembers({0, 1}, 8s));
  EXPECT_FALSE(target_->HasLease());
  EXPECT_FALSE(target_->process.IsRunning());
}

TEST_F(LeaseTest, DelayedRevocationDelaysTheLeaseEnd) {
  HideEviction();
  const auto stall = cluster_.StallStorage([this](const FileCall& call) {
    return call.caller != member_ && call.operation == FileOperation::kWrite &&
           IsLeaseFileCall(call, member_);
  });
  ASSERT_TRUE(cluster_.RunUntil([&] { return !cluster_.latest_view.evicted.empty(); }));
  cluster_.RunFor(2s);
  cluster_.EndStall(stall);
  target_->process.Pause();
  cluster_.RunFor(2500ms);
  ASSERT_TRUE(target_->HasLease());
  EXPECT_FALSE(cluster_.latest_view.AreEvictedNodesFenced());
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1}, 1500ms));
}

TEST_F(LeaseTest, AnnouncedCounterLetsTheLeaseEndDuringDetection) {
  cluster_.PowerOffNode(2);
  const auto stall = cluster_.StallStorage(
      [this](const FileCall& call) { return IsLeaseFileCall(call, member_); });
  cluster_.RunFor(4s);
  ASSERT_FALSE(cluster_.latest_view.AreEvictedNodesFenced());
  cluster_.EndStall(stall);
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1}, 300ms));
}

TEST_F(LeaseTest, LeaseEndsAfterTheFenceIfItsFileStaysBlocked) {
  cluster_.PowerOffNode(2);
  cluster_.StallStorage([this](const FileCall& call) { return IsLeaseFileCall(call, member_); });
  ASSERT_TRUE(
      cluster_.RunUntil([&] { return cluster_.GetCount("membership.fence_agent_success"); }));
  EXPECT_FALSE(cluster_.WaitForMembers({0, 1}, kLeaseDuration));
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1}, 1s));
}

TEST_F(LeaseTest, ExpiredLeaseIsRenewedWithoutAnEviction) {
  const cluster_log::View view = cluster_.latest_view;
  const auto stall = cluster_.StallStorage();
  cluster_.RunFor(10s);
  ASSERT_FALSE(target_->HasLease());
  cluster_.EndStall(stall);
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1, 2}, 1s));
  EXPECT_EQ(cluster_.latest_view, view);
}

TEST_F(LeaseTest, NodeThatCannotReadTheLogIsSuspendedAndEvicted) {
  cluster_.GetVolume().SetFaultInjector([this](const FileCall& call) {
    return call.caller == member_ && IsLogCall(call) ? std::optional(FileFault{}) : std::nullopt;
  });
  EXPECT_TRUE(cluster_.RunUntil([&] { return !target_->HasLease(); }, 4s));
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1}, 8s));
}

TEST_F(LeaseTest, NodeExitsWhenTheStorageReportsItsFence) {
  cluster_.GetVolume().SetFaultInjector([](const FileCall& call) {
    return call.caller.id == NodeId{2} ? std::optional(FileFault{std::errc{ESHUTDOWN}})
                                       : std::nullopt;
  });
  EXPECT_TRUE(cluster_.RunUntil([&] { return !target_->process.IsRunning(); }, 1500ms));
  // A successor on the same mount exits too, so that its supervisor replaces the mount.
  cluster_.StartNode(2);
  cluster_.RunFor(100ms);
  EXPECT_NE(cluster_.GetDaemon(2).exit_reason, "");
}

TEST_F(LeaseTest, FullVolumeStopsNeitherRenewalsNorTheRevocation) {
  cluster_.GetVolume().SetFaultInjector([](const FileCall& call) {
    const bool is_new_file = call.operation == FileOperation::kCreate &&
                             call.path.starts_with("/shared/cluster/incarnations");
    return is_new_file ? std::optional(FileFault{std::errc::no_space_on_device}) : std::nullopt;
  });
  const auto lease_file = cluster_.GetVolume().FindInode("/shared/cluster/incarnations/" +
                                                         GetIncarnationFileName(member_));
  const std::size_t size = lease_file->data.size();
  cluster_.PowerOffNode(2);
  EXPECT_TRUE(cluster_.WaitForMembers({0, 1}, 4500ms));
  EXPECT_EQ(lease_file->data.size(), size);
}

}  // namespace
}  // namespace godwit::membership
