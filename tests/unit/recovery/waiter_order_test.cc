#include "unit/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

// Every node has the file open. Node 0 holds the lock and is the data master.
class WaiterOrderTest : public RecordClusterInEveryMode {
 protected:
  void SetUp() override {
    RecordClusterInEveryMode::SetUp();
    for (int node = 0; node < kNodeCount; ++node) handles.push_back(Open(node));
    ASSERT_TRUE(TryLock(handles[0]));
    RunUntilIdle();
  }

  void MoveRecordToHolder() {
    ASSERT_EQ(Probe(0), Status::kSharingViolation);
    RunUntilIdle();
    ASSERT_TRUE(IsDataMaster(0));
  }

  // Starts a recovery in which the link is held from when `observed_node` enters the last step.
  void StartRecoveryAndHoldThaw(int observed_node, int sender, int recipient) {
    GetCounters(observed_node).SetObserver([=, this](std::string_view name) {
      if (name == "recovery.thaw") HoldLink(sender, recipient);
    });
    StartRecovery();
    RunUntilIdle();
    GetCounters(observed_node).SetObserver(nullptr);
    ASSERT_TRUE(GetRecords(observed_node).IsFrozen());
  }

  // Afterwards the recovery master, node 0, does not use the file.
  void PassLockTo(int node) {
    for (const Handle& handle : handles) Close(handle);
    handles.clear();
    const Handle holder = Open(node);
    handles.push_back(holder);
    for (int other = 1; other < kNodeCount; ++other) handles.push_back(Open(other));
    ASSERT_TRUE(TryLock(holder));
    ASSERT_TRUE(IsDataMaster(node));
  }

  std::vector<Handle> handles;  // The first holds the lock.
};
INSTANTIATE_TEST_SUITE_P(, WaiterOrderTest, WaiterOrderTest::GetModes());

TEST_P(WaiterOrderTest, KeepsRequestOrderBeforeAndDuringOutageAndFreeze) {
  std::vector<Waiter*> waiters = {&StartWaiter(handles[3]), &StartWaiter(handles[1])};
  MoveRecordToHolder();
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

TEST_P(WaiterOrderTest, DeadLocationMasterDelaysNoLockRequest) {
  CrashNode(kLocationMaster);
  const std::vector<Waiter*> waiters = {&StartWaiter(handles[1]), &StartWaiter(handles[2]),
                                        &StartWaiter(handles[1])};
  for (const Waiter* waiter : waiters) EXPECT_EQ(waiter->interim_answer_count, 1);
  Recover();
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, KeepsRequestOrderAfterTheQueueStep) {
  std::vector<Waiter*> waiters = {&StartWaiter(handles[2])};
  MoveRecordToHolder();
  StartRecoveryAndHoldThaw(1, 1, 0);
  for (const int node : {4, 0, 2, 3, 4, 0}) waiters.push_back(&StartWaiter(handles[node]));
  ReleaseLink(1, 0);
  RunUntilIdle();
  for (const Waiter* waiter : waiters) EXPECT_EQ(waiter->interim_answer_count, 1);
  waiters.push_back(&StartWaiter(handles[1]));
  Recover();
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, KeepsRequestOrderWhenTheDataMasterFailsAfterTheQueueStep) {
  StartRecoveryAndHoldThaw(1, 1, 0);
  std::vector<Waiter*> waiters;
  for (const int node : {3, 1, 2}) waiters.push_back(&StartWaiter(handles[node]));
  CrashNode(0);
  for (const int node : {4, 2}) waiters.push_back(&StartWaiter(handles[node]));
  Recover();
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, NodeThatThawsLateKeepsItsWaitersPositions) {
  PassLockTo(2);
  StartRecoveryAndHoldThaw(1, 0, 1);
  std::vector<Waiter*> waiters;
  for (const int node : {2, 1, 3, 1}) waiters.push_back(&StartWaiter(handles[node]));
  ReleaseLink(0, 1);
  Recover();
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, DataMasterThatThawsLateKeepsRequestOrder) {
  PassLockTo(1);
  StartRecoveryAndHoldThaw(1, 0, 1);
  std::vector<Waiter*> waiters;
  for (const int node : {1, 2, 1, 3}) waiters.push_back(&StartWaiter(handles[node]));
  ReleaseLink(0, 1);
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, NodeThatMissedAThawOvertakesNoWaiterOfThatGeneration) {
  StartRecoveryAndHoldThaw(1, 0, 1);
  std::vector<Waiter*> waiters = {&StartWaiter(handles[2]), &StartWaiter(handles[1])};
  StartRecovery();
  waiters.push_back(&StartWaiter(handles[1]));
  ReleaseLink(0, 1);
  RunUntilIdle();
  Unlock(handles[0]);
  ExpectGrantOrder(waiters);
}

TEST_P(WaiterOrderTest, LateWaiterCanBeCancelledOrClosed) {
  StartRecoveryAndHoldThaw(1, 1, 0);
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

TEST_P(WaiterOrderTest, GrantThatRacesWithCancelIsHeld) {
  Waiter& waiter = StartWaiter(handles[1]);
  MoveRecordToHolder();
  Unlock(handles[0]);
  waiter.wait.Cancel();
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
  EXPECT_FALSE(TryLock(handles[2]));
}

TEST_P(WaiterOrderTest, GrantThatARecoveryDiscardsRefusesNobody) {
  Waiter& waiter = StartWaiter(handles[1]);
  MoveRecordToHolder();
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

TEST_P(WaiterOrderTest, GrantForAClosedHandleIsNotClaimed) {
  Waiter& waiter = StartWaiter(handles[1]);
  MoveRecordToHolder();
  Unlock(handles[0]);
  Close(handles[1]);
  EXPECT_EQ(waiter.GetStatus(), Status::kRangeNotLocked);
  EXPECT_EQ(GetCounters(1).GetCount("records.resolution_after_end"), 1U);
  EXPECT_TRUE(TryLock(handles[2]));
  Recover();
  EXPECT_FALSE(TryLock(handles[3]));
}

TEST_P(WaiterOrderTest, CancelBeforeTheQueuePositionTakesEffectAfterRecovery) {
  HoldLink(1, 0);
  Waiter& waiter = StartWaiter(handles[1]);
  waiter.wait.Cancel();
  ReleaseLink(1, 0);
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kCancelled);
  Unlock(handles[0]);
  EXPECT_TRUE(TryLock(handles[2]));
}

TEST_P(WaiterOrderTest, RecoveryDoesNotRestoreWaiterWhoseCancelWasApplied) {
  Waiter& waiter = StartWaiter(handles[1]);
  MoveRecordToHolder();
  for (int sender = 0; sender < kNodeCount; ++sender) HoldLink(sender, 1);
  waiter.wait.Cancel();
  RunUntilIdle();
  CrashNode(0);
  StartRecovery();
  for (int sender = 0; sender < kNodeCount; ++sender) ReleaseLink(sender, 1);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kCancelled);
}

TEST_P(WaiterOrderTest, GrantLostToSecondRecoveryIsNoRefusal) {
  CrashNode(0);
  Waiter& waiter = StartWaiter(handles[1], 1ms);
  StartRecovery();
  ASSERT_TRUE(simulation.RunUntil([this] { return !GetRecords(1).IsFrozen(); }));
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kRetry);
}

TEST_P(WaiterOrderTest, WaiterThatIsQueuedAfterItsTimeoutGetsItsInterimAnswer) {
  CrashNode(0);
  Waiter& waiter = StartWaiter(handles[1], 1ms);
  StartRecovery();
  ASSERT_TRUE(simulation.RunUntil([this] { return !GetRecords(1).IsFrozen(); }));
  EXPECT_EQ(waiter.interim_answer_count, 1);
}

TEST_P(WaiterOrderTest, TimeoutDuringOutageIsNoRefusalWithoutConflict) {
  CrashNode(0);
  Waiter& first = StartWaiter(handles[1], 1ms);
  Waiter& second = StartWaiter(handles[2], 1ms);
  Recover();
  EXPECT_EQ(first.GetStatus(), Status::kSuccess);
  EXPECT_EQ(second.GetStatus(), Status::kLockNotGranted);
}

}  // namespace
}  // namespace godwit::recovery
