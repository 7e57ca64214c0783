#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::RangeLock;
using locking::RangeMode;
using simulation::Future;

constexpr RangeLock kRead{{0, 10}, RangeMode::kRead};
constexpr Duration kIdleTime = 5s;

// Node 0 is the data master, and delegates at the first opportunity.
class DelegationTest : public RecordCluster {
 protected:
  void SetUp() override {
    needs_versions = false;
    StartCluster({.delegation_threshold = 1,
                  .recall_penalty = 0,
                  .min_consecutive_release_count = 1,
                  .delegation_idle_time = kIdleTime});
    Open(0);
  }

  // Returns a handle of which only `node` knows.
  Handle OpenDelegated(int node) {
    Close(Open(node));
    record_message_count = 0;
    const Handle handle = Open(node);
    EXPECT_EQ(record_message_count, 0);
    return handle;
  }

  Handle LockDelegated(int node) {
    const Handle handle = OpenDelegated(node);
    EXPECT_TRUE(TryLock(handle));
    Unlock(handle);
    record_message_count = 0;
    EXPECT_TRUE(TryLock(handle));
    RunUntilIdle();
    EXPECT_EQ(record_message_count, 0);
    return handle;
  }

  bool HasDelegations() { return GetRecords(0).GetStore().Find(key)->delegations != nullptr; }
};

TEST_F(DelegationTest, ConflictingLockFindsTheDelegatedGrant) {
  const Handle other = Open(2);
  const Handle holder = LockDelegated(1);
  EXPECT_FALSE(TryLock(other));
  Unlock(holder);
  EXPECT_TRUE(TryLock(other));
  EXPECT_FALSE(TryLock(holder));
}

TEST_F(DelegationTest, ConflictOnTheDelegateIsQueuedByTheDataMaster) {
  const Handle holder = LockDelegated(1);
  const std::vector<Waiter*> waiters = {&StartWaiter(Open(1)), &StartWaiter(Open(2))};
  Unlock(holder);
  ExpectGrantOrder(waiters);
}

TEST_F(DelegationTest, DelegatedReadDelaysALock) {
  const Handle reader = OpenDelegated(1);
  auto reservation = simulation.RunTask(reader.service.ReserveRange(reader.claim, kRead));
  EXPECT_EQ(record_message_count, 0);
  const Handle locker = Open(2);
  Future lock(locker.service.Lock(locker.claim, {&kLock, 1}));
  RunUntilIdle();
  EXPECT_FALSE(lock.IsReady());
  *reservation = {};
  RunUntilIdle();
  EXPECT_TRUE(lock.GetResult());
  EXPECT_EQ(simulation.RunTask(reader.service.ReserveRange(reader.claim, kRead)).error(),
            Status::kFileLockConflict);
}

TEST_F(DelegationTest, LinkUpdateReachesDelegatedOpensAndEndsThem) {
  const Handle handle = OpenDelegated(1);
  const Handle deleter = OpenDelegated(2);
  ASSERT_EQ(
      simulation.RunTask(deleter.service.UpdateLink(deleter.claim, {.is_delete_pending = true})),
      Status::kSuccess);
  EXPECT_TRUE(handle.service.FindLinkState(handle.claim)->is_delete_pending);
  EXPECT_EQ(simulation.RunTask(handle.service.Open(key, {kShareAll})).error(),
            Status::kDeletePending);
}

TEST_F(DelegationTest, DelegatedCloseWaitsForTheReleaseOfItsLocks) {
  const Handle handle = OpenDelegated(1);
  ASSERT_TRUE(TryLock(handle));
  HoldLink(1, 0);
  Future close(StartClose(handle));
  RunUntilIdle();
  EXPECT_FALSE(close.IsReady());
  ReleaseLink(1, 0);
  RunUntilIdle();
  EXPECT_EQ(close.GetResult(), Status::kSuccess);
}

TEST_F(DelegationTest, GrantSurvivesTheDataMaster) {
  LockDelegated(1);
  CrashNode(0);
  Recover();
  EXPECT_EQ(Probe(2), Status::kSharingViolation);
  EXPECT_FALSE(TryLock(Open(2)));
}

TEST_F(DelegationTest, RecoveryEndsEveryDelegation) {
  const Handle handle = LockDelegated(1);
  Unlock(handle);
  Recover();
  ASSERT_TRUE(TryLock(Open(2)));
  EXPECT_FALSE(TryLock(handle));
}

TEST_F(DelegationTest, RequestsBehindASilentDelegateKeepTheirOrder) {
  const std::vector<Handle> handles = {Open(3), Open(0), Open(2)};
  LockDelegated(1);
  CrashNode(1);
  const std::vector<Waiter*> waiters = {&StartWaiter(handles[0]), &StartWaiter(handles[1]),
                                        &StartWaiter(handles[2])};
  Future probe(handles[1].service.ProbeOpen(key, {kDenyAll}));
  Recover();
  EXPECT_EQ(probe.GetResult(), Status::kSharingViolation);
  ExpectGrantOrder(waiters);
}

TEST_F(DelegationTest, SilentDelegateDelaysOnlyConflictingOperationsAndThoseOfTheirHandles) {
  constexpr RangeLock kOtherLock{{std::uint64_t{1} << 40, 1}, RangeMode::kExclusive};
  for (const int node : {0, 2}) {
    SCOPED_TRACE(node);
    const Handle delayed = Open(node);
    const Handle unrelated = Open(node);
    const Handle holder = LockDelegated(4);  // Node 1 is the master's witness.
    Unlock(holder);
    HoldLink(4, 0);
    Waiter& waiter = StartWaiter(delayed);
    Future later(delayed.service.Lock(delayed.claim, {&kOtherLock, 1}));
    RunUntilIdle();

    EXPECT_TRUE(simulation.RunTask(unrelated.service.Lock(unrelated.claim, {&kOtherLock, 1})));
    Close(Open(3));
    EXPECT_FALSE(later.IsReady());
    ReleaseLink(4, 0);
    RunUntilIdle();
    EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
    EXPECT_EQ(later.GetResult().error(), Status::kLockNotGranted);
    for (const Handle& handle : {delayed, unrelated, holder}) Close(handle);
  }
}

TEST_F(DelegationTest, FullDelegationIsReplaced) {
  records::LockService& service = OpenDelegated(1).service;
  for (int count = 0; count < 3000; ++count) {
    ASSERT_TRUE(simulation.RunTask(service.Open(key, {kShareAll})));
  }
  EXPECT_EQ(record_message_count, 2 * 3);  // A return, an open and its reply for each 1,024.
  EXPECT_EQ(GetRecords(0).GetStore().Find(key)->table.GetSize(), 1 + 2 * 1025);
}

TEST_F(DelegationTest, IdleDelegationIsReturnedWithItsGrants) {
  LockDelegated(2);
  simulation.RunFor(2 * kIdleTime);
  EXPECT_FALSE(HasDelegations());
  HoldLink(2, 0);
  EXPECT_FALSE(TryLock(Open(0)));
}

TEST_F(DelegationTest, CloseFollowsTheReturnOfItsDelegation) {
  const Handle handle = LockDelegated(1);
  HoldLink(1, 0);
  simulation.RunFor(2 * kIdleTime);
  Future close(StartClose(handle));
  RunUntilIdle();
  EXPECT_FALSE(close.IsReady());
  ReleaseLink(1, 0);
  RunUntilIdle();
  EXPECT_EQ(close.GetResult(), Status::kSuccess);
  EXPECT_TRUE(TryLock(Open(2)));
}

TEST_F(DelegationTest, HandleThatNeedsVersionsUsesTheDataMaster) {
  needs_versions = true;
  std::vector<Version> versions = {Open(1).version};
  const Handle handle = Open(1);
  versions.push_back(handle.version);
  for (int round = 0; round < 2; ++round) {
    versions.push_back(*simulation.RunTask(handle.service.Lock(handle.claim, {&kLock, 1})));
    Unlock(handle);
  }
  EXPECT_EQ(std::ranges::adjacent_find(versions, std::greater_equal()), versions.end());
}

class DelegationPolicyTest : public RecordCluster {
 protected:
  void SetUp() override { needs_versions = false; }
};

TEST_F(DelegationPolicyTest, RecallsAreRareUnderTheWorstPattern) {
  StartCluster({});
  const std::vector<Handle> handles = {Open(0), Open(1), Open(2)};
  for (int round = 0; round < 1000; ++round) {
    ASSERT_TRUE(TryLock(handles[1 + round / 3 % 2]));
    Unlock(handles[1 + round / 3 % 2]);
  }
  EXPECT_GT(GetCounters(0).GetCount("records.recalls"), 0U);
  EXPECT_LE(GetCounters(0).GetCount("records.recalls"), 2000U / 64 + 1);
}

TEST_F(DelegationPolicyTest, ConflictingOpenFindsTheDelegatedGrant) {
  StartCluster({.delegation_threshold = 1, .recall_penalty = 0});
  Open(0, {});
  Close(Open(1));
  const Handle handle = Open(1);
  ASSERT_EQ(GetCounters(1).GetCount("records.delegated_grants"), 1U);
  EXPECT_EQ(Probe(2), Status::kSharingViolation);
  Close(handle);
  Close(Open(1));
  EXPECT_EQ(Probe(2), Status::kSuccess);
}

}  // namespace
}  // namespace godwit::recovery
