#include "unit/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

// Node 0 is the data master. It refuses an open of node 2 because of a handle of node 1, and node 2
// freezes after that result has arrived, but before the task of the open has resumed.
class RefusalTest : public RecordCluster {
 protected:
  void SetUp() override {
    StartCluster({});
    Open(0, {});
    Open(1);
  }

  void RunUntilRefusal() {
    open.emplace(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
    const records::RecordLocator& locator = GetRecords(2).GetRouter().GetLocator();
    ASSERT_TRUE(simulation.RunUntil([&] { return locator.FindCachedDataMaster(key).has_value(); }));
  }

  std::optional<simulation::Future<Result<records::OpenGrant>>> open;
};

TEST_F(RefusalTest, OpenDoesNotWaitForADeadBlocker) {
  RunUntilRefusal();
  CrashNode(1);
  Recover();
  ASSERT_TRUE(open->IsReady());
  EXPECT_TRUE(open->GetResult());
}

// A data master takes a record message as proof that the recovery is complete.
TEST_F(RefusalTest, LateWaitersDoNotThawADataMasterThatLacksClaims) {
  const records::RecordKey refused_key = key;
  const records::RecordLocator& locator = GetRecords(0).GetRouter().GetLocator();
  while (locator.GetLocationMaster(key) != NodeId{0}) ++key.inode;
  const Handle contender = Open(1);
  ASSERT_TRUE(TryLock(Open(3)));
  const Handle late_handle = Open(4);
  key = refused_key;
  RunUntilRefusal();

  // Node 3 gets its assignment late, so only its claims and later messages to node 1 are held.
  GetCounters(0).SetObserver([this](std::string_view name) {
    if (name == "recovery.select") HoldLink(0, 3);
  });
  StartRecovery();
  RunUntilIdle();
  HoldLink(3, 1);
  ReleaseLink(0, 3);
  RunUntilIdle();
  Waiter& waiter = StartWaiter(contender);
  for (int index = 0; index < 3; ++index) StartWaiter(late_handle);
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  EXPECT_TRUE(GetRecords(1).IsFrozen());
}

using PendingRefusalTest = RecordCluster;

// Ending a granted waiter confirms the refusals that it caused, which ends those requests too.
TEST_F(PendingRefusalTest, CloseEndsEachRequestOnce) {
  StartCluster({.migration_mode = records::MigrationMode::kAlways});
  const Handle holder = Open(0);
  ASSERT_TRUE(TryLock(holder));
  const Handle handle = Open(1);
  StartWaiter(handle);
  ASSERT_EQ(Probe(0), Status::kSharingViolation);
  RunUntilIdle();
  HoldLink(0, 1);
  Unlock(holder);
  ASSERT_EQ(Probe(2), Status::kSharingViolation);
  Waiter& refused = StartWaiter(handle, 1ms);
  Waiter& last = StartWaiter(handle);
  ASSERT_EQ(refused.GetStatus(), Status::kPending);
  Close(handle);
  RunUntilIdle();
  EXPECT_EQ(last.GetStatus(), Status::kRangeNotLocked);
}

}  // namespace
}  // namespace godwit::recovery
