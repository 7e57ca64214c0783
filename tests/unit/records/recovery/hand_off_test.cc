#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

constexpr locking::RangeLock kSharedPart{{0, 5}, locking::RangeMode::kShared};

// Node 0 is the data master. Node 1 holds the lock, and knows that node 2's waiter is next.
class HandOffTest : public RecordCluster {
 protected:
  void SetUp() override {
    needs_versions = false;
    StartCluster({});
    const Handle first_holder = Open(0);
    ASSERT_TRUE(TryLock(first_holder));
    holder = &StartWaiter(Open(1));
    successor = &StartWaiter(Open(2));
    last = &StartWaiter(Open(3));
    Unlock(first_holder);
    RunUntilIdle();
    HoldLink(1, 0);
  }

  void StartUnlock() {
    unlock.emplace(holder->handle.service.Unlock(holder->handle.claim, kLock.range));
    RunUntilIdle();
  }

  Waiter* holder = nullptr;
  Waiter* successor = nullptr;
  Waiter* last = nullptr;
  std::optional<simulation::Future<Status>> unlock;
};

TEST_F(HandOffTest, SuccessorNeedsNoMessageFromTheHolderToTheDataMaster) {
  StartUnlock();
  ExpectGrantOrder({successor, last});
}

TEST_F(HandOffTest, GrantSurvivesADataMasterThatNeverKnewIt) {
  CrashNode(0);
  StartUnlock();
  EXPECT_EQ(successor->GetStatus(), Status::kSuccess);
  Recover();
  ExpectGrantOrder({successor, last});
}

// The successor's next incarnation would take it for one of its own requests.
TEST_F(HandOffTest, NoHandOffFollowsAView) {
  CrashNode(2);
  ReleaseLink(1, 0);
  Recover();
  StartUnlock();
  EXPECT_EQ(GetCounters(3).GetCount("records.hand_offs"), 0U);
  ExpectGrantOrder({last});
}

TEST_F(HandOffTest, GrantSurvivesAPredecessorWhoseReleaseIsLost) {
  StartUnlock();
  ASSERT_EQ(successor->GetStatus(), Status::kSuccess);
  CrashNode(1);
  Recover();
  ExpectGrantOrder({successor, last});
}

TEST_F(HandOffTest, CancelledSuccessorIsNotGranted) {
  HoldLink(0, 2);
  successor->wait.Cancel();
  RunUntilIdle();
  ReleaseLink(1, 0);
  StartUnlock();
  EXPECT_EQ(last->GetStatus(), Status::kSuccess);
  ReleaseLink(0, 2);
  RunUntilIdle();
  EXPECT_EQ(successor->GetStatus(), Status::kCancelled);
}

TEST_F(HandOffTest, HoldersSharedLockStillBlocksTheSuccessor) {
  ReleaseLink(1, 0);
  const locking::RangeLock shared{kLock.range, locking::RangeMode::kShared};
  ASSERT_TRUE(simulation.RunTask(holder->handle.service.Lock(holder->handle.claim, {&shared, 1})));
  StartUnlock();
  EXPECT_EQ(successor->GetStatus(), Status::kPending);
  Unlock(holder->handle);
  ExpectGrantOrder({successor, last});
}

TEST_F(HandOffTest, HoldersPendingRequestPreventsTheHandOff) {
  const Handle& handle = holder->handle;
  const simulation::Future lock(handle.service.Lock(handle.claim, {&kSharedPart, 1}));
  StartUnlock();
  ReleaseLink(1, 0);
  RunUntilIdle();
  ASSERT_EQ(successor->GetStatus(), Status::kPending);
  Close(handle);
  ExpectGrantOrder({successor, last});
}

// The successor's report would find a lock in the record that it cannot release.
TEST_F(HandOffTest, HoldersUnansweredReleasePreventsTheHandOff) {
  const Handle& handle = holder->handle;
  ReleaseLink(1, 0);
  ASSERT_TRUE(simulation.RunTask(handle.service.Lock(handle.claim, {&kSharedPart, 1})));
  HoldLink(1, 0);
  const simulation::Future release(handle.service.Unlock(handle.claim, kSharedPart.range));
  StartUnlock();
  ASSERT_EQ(successor->GetStatus(), Status::kPending);
  ReleaseLink(1, 0);
  RunUntilIdle();
  ExpectGrantOrder({successor, last});
}

TEST_F(HandOffTest, PredecessorsDelayedReleaseRefusesNoRequestOfTheSuccessor) {
  StartUnlock();
  const Handle& handle = successor->handle;
  EXPECT_TRUE(simulation.RunTask(handle.service.Lock(handle.claim, {&kSharedPart, 1})));
}

}  // namespace
}  // namespace godwit::recovery
