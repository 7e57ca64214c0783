#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;
using MigrationTest = RecordCluster;

TEST_F(MigrationTest, RecordOfOneNodeMovesThereAndTakesNoMessages) {
  StartCluster({});
  Close(Open(2));
  Close(Open(1));
  record_message_count = 0;
  const Handle handle = Open(1);
  EXPECT_TRUE(TryLock(handle));
  Close(handle);
  EXPECT_EQ(record_message_count, 0);
}

TEST_F(MigrationTest, SecondUserReturnsTheRecordUntilOneRemains) {
  StartCluster({.has_delegations = false});
  const std::vector<Handle> handles = {Open(1), Open(2)};
  record_message_count = 0;
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(TryLock(handles[1]));
    Unlock(handles[1]);
  }
  EXPECT_TRUE(IsDataMaster(kLocationMaster));
  EXPECT_EQ(record_message_count, 400);

  Close(handles[0]);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(TryLock(handles[1]));
    Unlock(handles[1]);
  }
  EXPECT_TRUE(IsDataMaster(2));
}

TEST_F(MigrationTest, RecordThatNodesUseInQuickSuccessionStaysAtItsLocationMaster) {
  StartCluster({.has_delegations = false});
  for (int round = 0; round < 20; ++round) {
    records::LockService& service = GetRecords(1 + round % 2).GetLockService();
    Close({service, *simulation.RunTask(service.Open(key, {kDenyAll})).value().claim});
  }
  EXPECT_EQ(GetCounters(kLocationMaster).GetCount("records.migrated"), 1U);
}

TEST_F(MigrationTest, RecordsThatMigrateAtOnceDisplaceNoCachedRecord) {
  StartCluster({.recent_record_capacity = 4});
  const records::RecordKey cached_key = key;
  Close(Open(kLocationMaster));
  for (int count = 0; count < 10; ++count) {
    SelectKeyOf(kLocationMaster);
    Open(1);
  }
  SelectKeyOf(kLocationMaster);
  Open(kLocationMaster);
  EXPECT_TRUE(GetRecords(kLocationMaster).GetStore().Contains(cached_key));
}

// Several keys, so that the new master is the closing node, the user, and a third node.
TEST_F(MigrationTest, UnansweredCloseMeetsARetainedRecord) {
  StartCluster({.min_consecutive_batch_count = 1, .has_delegations = false});
  std::vector<Handle> closing_handles;
  for (int count = 0; count < 16; ++count) {
    SelectKeyOf(kLocationMaster);
    const Handle own_handle = Open(kLocationMaster);
    closing_handles.push_back(Open(1));
    Close(own_handle);
  }
  HoldLink(kLocationMaster, 1);
  std::deque<Future<Status>> closes;
  std::vector<Handle> retained_handles;
  for (const Handle& handle : closing_handles) {
    key = handle.claim.file->key;
    closes.emplace_back(StartClose(handle));
    RunUntilIdle();
    retained_handles.push_back(Open(2));
    ASSERT_TRUE(IsDataMaster(2));
  }

  CrashNode(kLocationMaster);
  Recover();
  for (Future<Status>& close : closes) EXPECT_TRUE(close.IsReady());
  for (const Handle& handle : retained_handles) {
    key = handle.claim.file->key;
    EXPECT_EQ(Probe(3), Status::kSharingViolation);
    Close(handle);
    EXPECT_EQ(Probe(3), Status::kSuccess);
  }
}

TEST_F(MigrationTest, LargeRecordReturnsToItsLocationMaster) {
  StartCluster({.max_migration_size = 1});
  for (int count = 0; count < 5; ++count) Open(1);
  EXPECT_TRUE(IsDataMaster(kLocationMaster));
  EXPECT_EQ(Probe(1), Status::kSharingViolation);
}

TEST_F(MigrationTest, OperationsOfOneIterationShareOneRoundTrip) {
  StartCluster({});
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
  StartCluster({});
  Open(0);
  const Handle handle = Open(1);
  HoldLink(0, 1);
  const std::vector<Waiter*> waiters = {&StartWaiter(handle), &StartWaiter(handle)};
  EXPECT_EQ(GetCounters(0).GetCount("records.forwarded_operations"), 3U);
  ReleaseLink(0, 1);
  ExpectGrantOrder(waiters);
}

TEST_F(MigrationTest, BatchThatCrossesTheRecordRunsOnceAndBeforeTheRecall) {
  StartCluster({});
  HoldLink(0, 1);
  const auto start_open = [this](int node) {
    auto open = std::make_unique<Future<Result<records::OpenGrant>>>(
        GetRecords(node).GetLockService().Open(key, {kShareAll}));
    RunUntilIdle();
    return open;
  };
  const std::array opens = {start_open(1), start_open(1)};
  Future other(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_EQ(GetCounters(0).GetCount("records.batch_crossed_record"), 1U);
  ReleaseLink(0, 1);
  RunUntilIdle();
  EXPECT_EQ(other.GetResult().error(), Status::kSharingViolation);
  for (const auto& open : opens) Close({GetRecords(1).GetLockService(), *open->GetResult()->claim});
  EXPECT_EQ(Probe(2), Status::kSuccess);
}

TEST_F(MigrationTest, RequestThatRacesWithVacuumGetsAHigherVersion) {
  StartCluster({.recent_record_capacity = 0});
  const Handle handle = Open(2);
  HoldLink(2, kLocationMaster);
  Close(handle);
  Future open(GetRecords(1).GetLockService().Open(key, {.mode = kDenyAll, .needs_versions = true}));
  RunUntilIdle();
  ReleaseLink(2, kLocationMaster);
  RunUntilIdle();
  EXPECT_EQ(GetCounters(2).GetCount("records.vacuumed"), 1U);
  EXPECT_GT(open.GetResult()->version, handle.version);
}

}  // namespace
}  // namespace godwit::recovery
