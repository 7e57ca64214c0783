#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

// Every node has the file open. Node 0 holds the lock and is the data master.
class WaiterOrderTest : public EagerRecordCluster {
 protected:
  void SetUp() override {
    EagerRecordCluster::SetUp();
    for (int node = 0; node < kNodeCount; ++node) handles.push_back(Open(node));
    ASSERT_TRUE(TryLock(handles[0]));
    RunUntilIdle();
  }

  // Starts to rebuild the bucket, whose master then lacks only the report of node 1.
  void StartIncompleteTakeover() {
    HoldLink(1, 0);
    StartRecovery();
    RunUntilIdle();
    ASSERT_TRUE(GetRecovery(0).IsRecovering());
  }

  std::vector<Handle> handles;  // The first holds the lock.
};

TEST_F(WaiterOrderTest, KeepsRequestOrderBeforeAndDuringOutageAndFreeze) {
  std::vector<Waiter*> waiters = {&StartWaiter(handles[3]), &StartWaiter(handles[1])};
  CrashNode(0);
  for (const int node : {4, 2, 3}) waiters.push_back(&StartWaiter(handles[node]));
  HoldLink(2, 1);
  StartRecovery();
  for (const int node : {2, 1}) waiters.push_back(&StartWaiter(handles[node]));
  ReleaseLink(2, 1);
  Recover();
  waiters.push_back(&StartWaiter(handles[4]));
  Recover();
  ExpectGrantOrder(waiters);
}

TEST_F(WaiterOrderTest, KeepsRequestOrderDuringATakeover) {
  std::vector<Waiter*> waiters = {&StartWaiter(handles[2])};
  StartIncompleteTakeover();
  for (const int node : {4, 0, 1, 2, 3, 1, 4, 0}) waiters.push_back(&StartWaiter(handles[node]));
  ReleaseLink(1, 0);
  RunUntilIdle();
  for (const Waiter* waiter : waiters) EXPECT_EQ(waiter->interim_answer_count, 1);
  waiters.push_back(&StartWaiter(handles[1]));
  Recover();
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_F(WaiterOrderTest, KeepsRequestOrderWhenTheDataMasterFailsDuringATakeover) {
  StartIncompleteTakeover();
  std::vector<Waiter*> waiters;
  for (const int node : {3, 1, 2}) waiters.push_back(&StartWaiter(handles[node]));
  CrashNode(0);
  for (const int node : {4, 2}) waiters.push_back(&StartWaiter(handles[node]));
  Recover();
  ExpectGrantOrder(waiters);
}

// The view that ends the bound precedes the announcement that the master's buckets have moved. Its
// answers to the other nodes would be dropped, so it must not give its own waiter a position.
TEST_F(WaiterOrderTest, KeepsRequestOrderWhenAReplacedMasterResumesWithAView) {
  const int master = ToInteger(GetRecords(1).GetBuckets().ListSuccessors(key, NodeId{0}, 1)[0]);
  const int other = master == 1 ? 2 : 1;
  const Handle second_handle = Open(master);
  std::vector<Waiter*> waiters = {&StartWaiter(handles[master])};
  SilenceNode(0);
  waiters.push_back(&StartWaiter(handles[other]));
  waiters.push_back(&StartWaiter(second_handle));
  SilenceNode(master);
  CrashNode(0);
  StartRecovery();
  RunUntilIdle();
  ResumeNode(master);
  ExpectGrantOrder(waiters);
}

TEST_F(WaiterOrderTest, WaiterOfATakeoverCanBeCancelledOrClosed) {
  StartIncompleteTakeover();
  Waiter& cancelled = StartWaiter(handles[2]);
  Waiter& closed = StartWaiter(handles[3]);
  cancelled.wait.Cancel();
  const simulation::Future close(StartClose(handles[3]));
  ReleaseLink(1, 0);
  RunUntilIdle();
  EXPECT_EQ(cancelled.GetStatus(), Status::kCancelled);
  EXPECT_EQ(closed.GetStatus(), Status::kRangeNotLocked);
  Unlock(handles[0]);
  EXPECT_TRUE(TryLock(handles[4]));
}

TEST_F(WaiterOrderTest, GrantThatRacesWithCancelIsHeld) {
  Waiter& waiter = StartWaiter(handles[1]);
  Unlock(handles[0]);
  waiter.wait.Cancel();
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
  EXPECT_FALSE(TryLock(handles[2]));
}

TEST_F(WaiterOrderTest, GrantThatARecoveryDiscardsRefusesNobody) {
  Waiter& waiter = StartWaiter(handles[1]);
  HoldLink(0, 1);
  HoldLink(1, 0);
  Unlock(handles[0]);
  simulation::Future lock(handles[2].service.Lock(handles[2].claim, {&kLock, 1}));
  RunUntilIdle();
  EXPECT_FALSE(lock.IsReady());
  waiter.wait.Cancel();
  ReleaseLink(0, 1);
  ReleaseLink(1, 0);
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kCancelled);
  EXPECT_TRUE(lock.GetResult());
}

TEST_F(WaiterOrderTest, GrantForAClosedHandleIsNotClaimed) {
  Waiter& waiter = StartWaiter(handles[1]);
  Unlock(handles[0]);
  Close(handles[1]);
  EXPECT_EQ(waiter.GetStatus(), Status::kRangeNotLocked);
  EXPECT_EQ(GetCounters(1).GetCount("records.resolution_after_end"), 1U);
  EXPECT_TRUE(TryLock(handles[2]));
  Recover();
  EXPECT_FALSE(TryLock(handles[3]));
}

TEST_F(WaiterOrderTest, CancelBeforeTheQueuePositionTakesEffectAfterRecovery) {
  HoldLink(1, 0);
  Waiter& waiter = StartWaiter(handles[1]);
  waiter.wait.Cancel();
  ReleaseLink(1, 0);
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kCancelled);
  Unlock(handles[0]);
  EXPECT_TRUE(TryLock(handles[2]));
}

TEST_F(WaiterOrderTest, RecoveryDoesNotRestoreWaiterWhoseCancelWasApplied) {
  Waiter& waiter = StartWaiter(handles[1]);
  for (int sender = 0; sender < kNodeCount; ++sender) HoldLink(sender, 1);
  waiter.wait.Cancel();
  RunUntilIdle();
  CrashNode(0);
  StartRecovery();
  for (int sender = 0; sender < kNodeCount; ++sender) ReleaseLink(sender, 1);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kCancelled);
}

TEST_F(WaiterOrderTest, GrantLostToATakeoverIsNoRefusal) {
  Waiter& waiter = StartWaiter(handles[1], 1s);
  HoldLink(0, 1);
  Unlock(handles[0]);
  simulation.RunFor(1s);
  CrashNode(0);
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kRetry);
}

TEST_F(WaiterOrderTest, WaiterThatIsQueuedAfterItsTimeoutGetsItsInterimAnswer) {
  StartIncompleteTakeover();
  Waiter& waiter = StartWaiter(handles[1], 1ms);
  ReleaseLink(1, 0);
  RunUntilIdle();
  EXPECT_EQ(waiter.interim_answer_count, 1);
}

TEST_F(WaiterOrderTest, TimeoutDuringOutageIsNoRefusalWithoutConflict) {
  CrashNode(0);
  Waiter& first = StartWaiter(handles[1], 1ms);
  Waiter& second = StartWaiter(handles[2], 1ms);
  Recover();
  EXPECT_EQ(first.GetStatus(), Status::kSuccess);
  EXPECT_EQ(second.GetStatus(), Status::kLockNotGranted);
}

}  // namespace
}  // namespace godwit::recovery
