#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

// Node 0 is the data master. It refuses an open of node 2 because of a handle of node 1, which has
// not confirmed it yet.
class RefusalTest : public RecordCluster {
 protected:
  void SetUp() override {
    StartCluster({});
    Open(0, {});
    Open(1);
  }

  void RunUntilRefusal() {
    open.emplace(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
    HoldLink(1, 2);
    RunUntilIdle();
    ASSERT_EQ(GetCounters(2).GetCount("records.blocker_queries"), 1U);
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

using PendingRefusalTest = RecordCluster;

// The grant of the first request, and the refusal that it caused, arrive after the close.
TEST_F(PendingRefusalTest, CloseEndsEachRequestOnce) {
  StartCluster({});
  const Handle holder = Open(0);
  ASSERT_TRUE(TryLock(holder));
  const Handle handle = Open(1);
  Waiter& first = StartWaiter(handle);
  Waiter& last = StartWaiter(handle, 1s);
  HoldLink(0, 1);
  Unlock(holder);
  simulation.RunFor(2s);
  const simulation::Future close(StartClose(handle));
  ReleaseLink(0, 1);
  RunUntilIdle();
  EXPECT_TRUE(close.IsReady());
  EXPECT_EQ(first.GetStatus(), Status::kRangeNotLocked);
  EXPECT_EQ(last.GetStatus(), Status::kRangeNotLocked);
}

}  // namespace
}  // namespace godwit::recovery
