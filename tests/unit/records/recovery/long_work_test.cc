// Large records, and the order of requests across pauses and sessions.

#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::RangeLock;
using locking::RangeMode;

class LongWorkTest : public RecordCluster {
 protected:
  static constexpr std::uint64_t kLockCount = 20'000;

  void SetUp() override { StartCluster({}); }

  Status Lock(Handle handle, const std::vector<RangeLock>& locks) {
    const auto result = simulation.RunTask(handle.service.Lock(handle.claim, locks));
    return result ? Status::kSuccess : result.error();
  }

  // The first of them conflicts with kLock.
  void LockManyRanges(Handle handle) {
    std::vector<RangeLock> locks;
    locks.reserve(kLockCount);
    for (std::uint64_t offset = 0; offset < kLockCount; ++offset) {
      locks.push_back({{offset * kLock.range.length, 1}, RangeMode::kExclusive});
    }
    ASSERT_EQ(Lock(handle, locks), Status::kSuccess);
  }

  std::size_t GetRecordSize(int node) {
    return GetRecords(node).GetStore().Find(key)->table.GetSize();
  }
};

TEST_F(LongWorkTest, CloseReleasesManyLocksInPortions) {
  const Handle holder = Open(0);
  const Handle other = Open(1);
  LockManyRanges(holder);
  Waiter& waiter = StartWaiter(other);
  ASSERT_TRUE(IsDataMaster(0));

  const simulation::Future close(StartClose(holder));
  EXPECT_GT(GetRecordSize(0), kLockCount / 2);
  RunUntilIdle();
  EXPECT_TRUE(close.IsReady());
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
  EXPECT_EQ(GetRecordSize(0), 2);
}

TEST_F(LongWorkTest, LargeLockRequestsReachTheirMasterInPortions) {
  constexpr std::size_t kRequestCount = 12;
  Open(0);
  const Handle handle = Open(1);
  std::vector<RangeLock> locks(kLockCount);
  for (std::uint64_t offset = 0; offset < kLockCount; ++offset)
    locks[offset] = {{offset, 1}, RangeMode::kShared};
  std::deque<simulation::Future<Result<Version>>> results;
  while (results.size() < kRequestCount)
    results.emplace_back(handle.service.Lock(handle.claim, locks));
  ASSERT_TRUE(simulation.RunUntil([this] { return GetRecordSize(0) > kLockCount; }));
  EXPECT_LT(GetRecordSize(0), kRequestCount * kLockCount / 2);
  RunUntilIdle();
  for (auto& result : results) EXPECT_TRUE(result.IsReady() && result.GetResult());
}

TEST_F(LongWorkTest, DeathErasesManyLocksInPortions) {
  const Handle other = Open(0);
  LockManyRanges(Open(2));
  Waiter& waiter = StartWaiter(other);
  CrashNode(2);
  StartRecovery();
  EXPECT_GT(GetRecordSize(0), kLockCount / 2);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
  EXPECT_EQ(GetRecordSize(0), 2);
}

TEST_F(LongWorkTest, DeathOfAnotherOpenerRebuildsNoLargeRecord) {
  LockManyRanges(Open(0));
  Open(2);
  CrashNode(2);
  StartRecovery();
  EXPECT_TRUE(GetRecords(0).GetStore().Find(key)->table.IsComplete());
  EXPECT_EQ(GetRecordSize(0), kLockCount + 1);
}

TEST_F(LongWorkTest, RecoveryIndexesALargeRecordAfterTheThawAndGrantsNothingBefore) {
  const Handle other = Open(0);
  const Handle holder = Open(1);
  LockManyRanges(holder);
  Waiter& waiter = StartWaiter(other);

  StartRecovery();
  ASSERT_TRUE(simulation.RunUntil([this] { return !GetRecovery(0).IsRecovering(); }));
  EXPECT_FALSE(GetRecords(0).GetStore().Find(key)->table.IsComplete());
  const RangeLock last{{(kLockCount - 1) * kLock.range.length, 1}, RangeMode::kShared};
  EXPECT_EQ(Lock(other, {last}), Status::kLockNotGranted);
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  Close(holder);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

using MasterCapacityTest = RecordCluster;

TEST_F(MasterCapacityTest, FilesOfOneMasterHaveALimitedNumberOfLocksTogether) {
  StartCluster({.master_lock_limit = 200});
  const auto lock_new_file = [this](std::uint64_t count) -> Result<Handle> {
    SelectKeyOf(kLocationMaster);
    Open(kLocationMaster);
    const Handle handle = Open(1);
    std::vector<RangeLock> locks(count, kLock);
    for (std::uint64_t index = 0; index < count; ++index) locks[index].range = {index, 1};
    return simulation.RunTask(handle.service.Lock(handle.claim, locks)).map([&](Version) {
      return handle;
    });
  };
  const Handle first = lock_new_file(200).value();
  EXPECT_EQ(lock_new_file(65), Fail(Status::kInsufficientResources));
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(lock_new_file(45));
  const Handle last = lock_new_file(20).value();
  EXPECT_EQ(lock_new_file(1), Fail(Status::kInsufficientResources));
  Close(first);
  Close(last);
  RunUntilIdle();
  EXPECT_TRUE(lock_new_file(65));
}

class RequestOrderTest : public LongWorkTest {};

TEST_F(RequestOrderTest, WaitersThatWereSentDuringAPauseOfTheDataMasterKeepTheirOrder) {
  Open(0);
  const Handle holder = Open(1);
  const std::array handles = {Open(2), Open(3)};
  ASSERT_TRUE(TryLock(holder));
  ASSERT_TRUE(IsDataMaster(0));

  HoldLink(2, 0);
  HoldLink(3, 0);
  std::vector<Waiter*> waiters(16);  // More per node than the pipeline has stages.
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    waiters[index] = &StartWaiter(handles[index % 2]);
  }
  ReleaseLink(3, 0);
  ReleaseLink(2, 0);
  RunUntilIdle();
  Recover();
  Unlock(holder);
  ExpectGrantOrder(waiters);
}

// Node 1 is the master's witness. The master's own waiter awaits its registration there, and that
// of node 2 is suspended behind it.
TEST_F(RequestOrderTest, DelayedWaiterPrecedesYoungerSuspendedOnesOfSeveralNodes) {
  const std::array handles = {Open(1), Open(0), Open(2)};
  const Handle holder = Open(3);
  ASSERT_TRUE(TryLock(holder));
  ASSERT_TRUE(IsDataMaster(0));

  HoldLink(1, 0);
  std::vector<Waiter*> waiters;
  waiters.reserve(handles.size());
  for (const Handle handle : handles) waiters.push_back(&StartWaiter(handle));
  for (const Waiter* waiter : waiters) ASSERT_EQ(waiter->interim_answer_count, 0);
  ReleaseLink(1, 0);
  RunUntilIdle();
  Unlock(holder);
  ExpectGrantOrder(waiters);
}

TEST_F(RequestOrderTest, RecoveryKeepsWhichLocksOfASessionPrecedeAWaiter) {
  const Handle writer = Open(0);
  session = SessionId{7};
  const std::array readers = {Open(1), Open(1)};
  const RangeLock first{{0, 1}, RangeMode::kShared};
  const RangeLock second{{1, 1}, RangeMode::kShared};
  ASSERT_EQ(Lock(readers[0], {first}), Status::kSuccess);
  Waiter& waiter = StartWaiter(writer);

  Recover();
  EXPECT_EQ(Lock(readers[1], {second}), Status::kSuccess);
  EXPECT_EQ(simulation.RunTask(readers[0].service.Unlock(readers[0].claim, first.range)),
            Status::kSuccess);
  Recover();
  EXPECT_EQ(Lock(readers[0], {first}), Status::kLockNotGranted);
  Close(readers[1]);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

}  // namespace
}  // namespace godwit::recovery
