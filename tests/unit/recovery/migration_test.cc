#include "unit/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using enum records::MigrationMode;
using simulation::Future;
using MigrationTest = RecordCluster;

TEST_F(MigrationTest, RecordOfOneNodeMovesThereAndTakesNoMessages) {
  StartCluster({.migration_mode = kAdaptive});
  Close(Open(0));
  Close(Open(1));
  record_message_count = 0;
  const Handle handle = Open(1);
  EXPECT_TRUE(TryLock(handle));
  Close(handle);
  EXPECT_EQ(record_message_count, 0);
}

TEST_F(MigrationTest, SharedRecordStaysPinnedUntilOneNodeDominates) {
  StartCluster({.migration_mode = kAdaptive});
  const std::vector<Handle> handles = {Open(0), Open(1), Open(2)};
  record_message_count = 0;
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(TryLock(handles[1 + round % 2]));
    Unlock(handles[1 + round % 2]);
  }
  EXPECT_TRUE(IsDataMaster(0));
  EXPECT_EQ(record_message_count, 400);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(TryLock(handles[2]));
    Unlock(handles[2]);
  }
  EXPECT_TRUE(IsDataMaster(2));
}

TEST_F(MigrationTest, OperationsOfOneIterationShareOneRoundTrip) {
  StartCluster({.migration_mode = kAdaptive});
  Open(0);
  const Handle handle = Open(1);
  record_message_count = 0;
  Waiter first(handle, std::nullopt);
  Waiter second(handle, std::nullopt);
  RunUntilIdle();
  EXPECT_EQ(record_message_count, 2);
  ExpectGrantOrder({&first, &second});
}

TEST_F(MigrationTest, PipelinedBatchNeedsNoReplyToItsPredecessor) {
  StartCluster({.migration_mode = kAdaptive});
  Open(0);
  const Handle handle = Open(1);
  HoldLink(0, 1);
  const std::vector<Waiter*> waiters = {&StartWaiter(handle), &StartWaiter(handle)};
  EXPECT_EQ(GetCounters(0).GetCount("records.forwarded_operations"), 3U);
  ReleaseLink(0, 1);
  ExpectGrantOrder(waiters);
}

TEST_F(MigrationTest, PipelinedBatchesKeepTheirOrderWhenTheRecordHasMoved) {
  StartCluster({.migration_mode = kAdaptive});
  ASSERT_TRUE(TryLock(Open(0)));
  const std::vector<Handle> handles = {Open(1), Open(1), Open(1), Open(2)};
  HoldLink(1, 0);
  const std::vector<Waiter*> waiters = {&StartWaiter(handles[0]), &StartWaiter(handles[1]),
                                        &StartWaiter(handles[2])};
  while (!IsDataMaster(2)) ASSERT_FALSE(TryLock(handles[3]));
  ReleaseLink(1, 0);
  RunUntilIdle();
  EXPECT_EQ(GetCounters(0).GetCount("records.pipelined_batch_rejected"), 2U);
  CrashNode(0);
  Recover();
  ExpectGrantOrder(waiters);
}

TEST_F(MigrationTest, PinnedRecordsSpreadOverTheNodes) {
  StartCluster({.migration_mode = kAdaptive, .load_imbalance_threshold = 10});
  std::vector<Handle> handles;
  for (key.inode = 0; key.inode < 20; ++key.inode) {
    for (int node = 0; node < kNodeCount; ++node) handles.push_back(Open(node));
  }
  for (int round = 0; round < 50; ++round) {
    for (const Handle& handle : handles) {
      ASSERT_TRUE(TryLock(handle));
      Unlock(handle);
    }
  }
  for (int node = 0; node < kNodeCount; ++node)
    EXPECT_LE(GetRecords(node).GetRouter().GetStore().GetSize(), 7U);
}

TEST_F(MigrationTest, RequestThatOvertakesTheRecordRunsAfterTheRequestersOperations) {
  StartCluster({.migration_mode = kAlways});
  Close(Open(0));
  HoldLink(0, 1);
  Future first(GetRecords(1).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  Future second(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_EQ(GetCounters(1).GetCount("records.request_overtook_record"), 1U);
  ReleaseLink(0, 1);
  RunUntilIdle();
  EXPECT_TRUE(first.GetResult());
  EXPECT_EQ(second.GetResult().error(), Status::kSharingViolation);
}

TEST_F(MigrationTest, RequestThatRacesWithVacuumGetsAHigherVersion) {
  StartCluster({.migration_mode = kAlways, .recent_record_capacity = 0});
  const Handle handle = Open(0);
  HoldLink(0, kLocationMaster);
  Close(handle);
  Future open(GetRecords(1).GetLockService().Open(key, {.mode = kDenyAll, .needs_versions = true}));
  RunUntilIdle();
  ReleaseLink(0, kLocationMaster);
  RunUntilIdle();
  EXPECT_EQ(GetCounters(0).GetCount("records.redirected"), 1U);
  EXPECT_GT(open.GetResult()->version, handle.version);
}

}  // namespace
}  // namespace godwit::recovery
