// A request that has waited for one failed node does not also wait for a later one's fence.

#include "effects/interruption.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;

class WithheldGrantTest : public RecordCluster {
 protected:
  static constexpr int kFirstNode = 4;
  static constexpr int kSecondNode = 3;

  void SetUp() override {
    needs_versions = false;
    StartCluster({});
  }

  void PublishView() {
    StartRecovery();
    RunUntilIdle();
  }

  void EndLeases() {
    have_evicted_leases_ended = true;
    PublishView();
  }

  void EvictWithLease(int node) {
    have_evicted_leases_ended = false;
    EvictNode(node);
    PublishView();
  }
};

TEST_F(WithheldGrantTest, WaitersOfAnEvictedNodeKeepTheirPositionsUntilItsLeaseEnds) {
  const std::array handles = {Open(kSecondNode), Open(kSecondNode), Open(1), Open(2)};
  ASSERT_TRUE(TryLock(Open(kFirstNode)));
  StartWaiter(handles[0]);
  StartWaiter(handles[1]);
  Waiter& first = StartWaiter(handles[2]);
  Waiter& second = StartWaiter(handles[3]);
  EvictWithLease(kFirstNode);
  EvictWithLease(kSecondNode);
  CrashNode(kFirstNode);
  PublishView();
  EXPECT_EQ(first.GetStatus(), Status::kPending);
  EndLeases();
  ExpectGrantOrder({&first, &second});
}

TEST_F(WithheldGrantTest, SuspectedNodeGetsItsGrantWhenItReturns) {
  const std::array handles = {Open(1), Open(kSecondNode), Open(2)};
  ASSERT_TRUE(TryLock(handles[0]));
  Waiter& first = StartWaiter(handles[1]);
  Waiter& second = StartWaiter(handles[2]);
  SilenceNode(kSecondNode);
  Unlock(handles[0]);
  ASSERT_EQ(GetCounters(kLocationMaster).GetCount("records.grants_withheld"), 1);
  ResumeNode(kSecondNode);
  RunUntilIdle();
  ExpectGrantOrder({&first, &second});
}

TEST_F(WithheldGrantTest, LockThatWasHandedOffRemainsUntilItsNodeIsDead) {
  const std::array handles = {Open(1), Open(kFirstNode), Open(kSecondNode), Open(2)};
  ASSERT_TRUE(TryLock(handles[0]));
  StartWaiter(handles[1]);
  Waiter& successor = StartWaiter(handles[2]);
  Waiter& last = StartWaiter(handles[3]);
  Unlock(handles[0]);
  HoldLink(kFirstNode, kLocationMaster);
  HoldLink(kSecondNode, kLocationMaster);
  Future unlock(handles[1].service.Unlock(handles[1].claim, kLock.range));
  RunUntilIdle();
  ASSERT_EQ(successor.GetStatus(), Status::kSuccess);
  EvictWithLease(kFirstNode);
  EvictWithLease(kSecondNode);
  CrashNode(kFirstNode);
  EndLeases();
  EXPECT_EQ(last.GetStatus(), Status::kPending);
  CrashNode(kSecondNode);
  PublishView();
  EXPECT_EQ(last.GetStatus(), Status::kSuccess);
}

TEST_F(WithheldGrantTest, FailedFenceEndsAClientsNonblockingLockButNoNameLock) {
  const Handle handle = Open(1);
  for (const int node : {kLocationMaster, kFirstNode}) EvictNode(node);
  EndLeases();
  Future lock(handle.service.Lock(handle.claim, {&kLock, 1}));
  records::RecordKey name_key = key;
  for (name_key.name_hash = 1; GetRecords(1).GetBuckets().GetMoveEpoch(name_key) !=
                               GetRecords(1).GetBuckets().GetLastMoveEpoch();)
    ++name_key.name_hash;
  Future name_lock(handle.service.TryLockName(name_key, locking::RangeMode::kShared));
  simulation.RunFor(10s);
  EXPECT_FALSE(lock.IsReady());
  simulation.RunFor(5s);
  ASSERT_TRUE(lock.IsReady());
  EXPECT_EQ(lock.GetResult(), Fail(Status::kRetry));
  EXPECT_FALSE(name_lock.IsReady());
}

TEST_F(WithheldGrantTest, OpenOfARenamedFileWaitsOnlyForTheLeaseOfASilentOpener) {
  const Handle renamer = Open(kFirstNode);
  Open(1);
  Future rename(renamer.service.UpdateLink(renamer.claim, {.names = {{{}, "new"}}}));
  RunUntilIdle();
  ASSERT_TRUE(rename.IsReady());
  SilenceNode(kFirstNode);
  TaskScope abandoned_tasks;
  Interruption interruption{GetScheduler(2), abandoned_tasks, [] { return false; }};
  Future open(
      GetRecords(2).GetLockService().Open(key, {kShareAll}).WithInterruption(&interruption));
  RunUntilIdle();
  EvictWithLease(kFirstNode);
  ASSERT_FALSE(open.IsReady());
  EndLeases();
  EXPECT_TRUE(open.IsReady());
}

TEST_F(WithheldGrantTest, SharingViolationNeedsNoConfirmationByAnEvictedNode) {
  Open(1, {});
  Open(2, {});
  HoldLink(kLocationMaster, kSecondNode);
  Future unanswered(GetRecords(kSecondNode).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  Future open(GetRecords(2).GetLockService().Open(key, {kShareAll}));
  RunUntilIdle();
  ASSERT_FALSE(open.IsReady());
  EvictWithLease(kSecondNode);
  ASSERT_TRUE(open.IsReady());
  EXPECT_EQ(open.GetResult().error(), Status::kSharingViolation);
}

}  // namespace
}  // namespace godwit::recovery
