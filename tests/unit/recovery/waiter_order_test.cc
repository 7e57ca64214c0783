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

  std::vector<Handle> handles;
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

TEST_P(WaiterOrderTest, RefusesWaitersFromTheQueueStepUntilThawAcrossAttempts) {
  GetCounters(1).SetObserver([&](std::string_view name) {
    if (name == "recovery.thaw") HoldLink(0, 1);
  });
  StartRecovery();
  RunUntilIdle();
  GetCounters(1).SetObserver(nullptr);
  EXPECT_EQ(StartWaiter(handles[1]).GetStatus(), Status::kRetry);
  StartRecovery();
  EXPECT_EQ(StartWaiter(handles[1]).GetStatus(), Status::kRetry);
  ReleaseLink(0, 1);
  RunUntilIdle();
  EXPECT_EQ(StartWaiter(handles[1]).GetStatus(), Status::kPending);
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
  EXPECT_EQ(GetCounters(1).GetCount("records.resolution_after_close"), 1U);
  EXPECT_TRUE(TryLock(handles[2]));
  Recover();
  EXPECT_FALSE(TryLock(handles[3]));
}

TEST_P(WaiterOrderTest, CancelBeforeTheTicketTakesEffectAfterRecovery) {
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
