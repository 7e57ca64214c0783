#include <gmock/gmock.h>

#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;
using RecoveryTest = EagerRecordCluster;

TEST_F(RecoveryTest, KeepsSurvivorsGrantsAndDropsTheDeadDataMasters) {
  const Handle dead = Open(0);
  const Handle survivor = Open(1);
  ASSERT_TRUE(TryLock(dead));
  ASSERT_TRUE(IsDataMaster(0));
  CrashNode(kLocationMaster);
  Recover();
  EXPECT_EQ(Probe(2), Status::kSharingViolation);
  EXPECT_TRUE(TryLock(survivor));
  Close(survivor);
  EXPECT_EQ(Probe(2), Status::kSuccess);
}

TEST_F(RecoveryTest, KeepsAnOpenMadeBetweenTwoRecoveriesWithoutMigration) {
  const Handle first = Open(0, kDenyAll);
  Recover();
  Close(first);
  EXPECT_GT(Open(0, kDenyAll).version, first.version);
  Recover();
  EXPECT_EQ(Probe(1), Status::kSharingViolation);
}

TEST_F(RecoveryTest, ImpliedRecordKeepsItsOpensAndItsVersion) {
  const Handle first = Open(0);
  const Handle second = Open(0);
  EXPECT_GT(second.version, first.version);
  Close(first);
  RunUntilIdle();
  EXPECT_EQ(Probe(1), Status::kSharingViolation);
  EXPECT_GT(Open(1).version, second.version);
}

TEST_F(RecoveryTest, ClosedFileStaysClosedWhenVacuumIsInterrupted) {
  const Handle handle = Open(1, kDenyAll);
  HoldLink(1, kLocationMaster);
  Close(handle);
  RunUntilIdle();
  ASSERT_EQ(GetCounters(1).GetCount("records.vacuumed"), 1U);
  ReleaseLink(1, kLocationMaster);
  Recover();
  EXPECT_EQ(GetCounters(kLocationMaster).GetCount("records.stale_message_dropped"), 1U);
  Open(2, kDenyAll);
  EXPECT_EQ(Probe(3), Status::kSharingViolation);
}

TEST_F(RecoveryTest, RejoinedDataMasterRestoresNoClosedFile) {
  Open(0);
  const Handle survivor = Open(1);
  ASSERT_TRUE(TryLock(Open(0)));
  ASSERT_TRUE(IsDataMaster(0));
  CrashNode(0);
  Recover();
  Close(survivor);
  RunUntilIdle();
  StartNode(0);
  Recover();
  for (int node = 0; node < kNodeCount; ++node) EXPECT_EQ(Probe(node), Status::kSuccess);
}

TEST_F(RecoveryTest, VacuumDuringMigrationGrantsOneOfTwoOpens) {
  for (int link = 0; link < kNodeCount * kNodeCount; ++link) {
    const int sender = link / kNodeCount;
    const int recipient = link % kNodeCount;
    if (sender == recipient) continue;
    SCOPED_TRACE(fmt::format("sender={} recipient={}", sender, recipient));
    const Handle handle = Open(3);
    record_message_count = 0;
    HoldLink(sender, recipient);
    Future first(GetRecords(1).GetLockService().Open(key, {kDenyAll}));
    Close(handle);
    Future second(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
    simulation.RunFor(1s);
    ReleaseLink(sender, recipient);
    simulation.RunFor(1s);
    EXPECT_LT(record_message_count, 30);
    ASSERT_NE(first.GetResult().has_value(), second.GetResult().has_value());
    const int winner = first.GetResult() ? 1 : 2;
    Close(
        {GetRecords(winner).GetLockService(), *(winner == 1 ? first : second).GetResult()->claim});
    RunUntilIdle();
  }
}

TEST_F(RecoveryTest, DropsAReplyOfThePreviousGeneration) {
  Open(0, {});
  HoldLink(0, 1);
  Future open(GetRecords(1).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  ReleaseLink(0, 1);
  StartRecovery();
  Future competing_open(GetRecords(0).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_EQ(GetCounters(1).GetCount("records.stale_message_dropped"), 1U);
  EXPECT_NE(open.GetResult().has_value(), competing_open.GetResult().has_value());
}

TEST_F(RecoveryTest, SurvivorReachesTheNewMaster) {
  const Handle owner = Open(0);
  const Handle other = Open(1);
  ASSERT_TRUE(TryLock(owner));
  CrashNode(0);
  Recover();
  EXPECT_TRUE(TryLock(other));
  Close(other);
  RunUntilIdle();
  EXPECT_EQ(Probe(1), Status::kSuccess);
}

TEST_F(RecoveryTest, SurvivesTheRecoveryMasterFailingInEachStep) {
  ASSERT_TRUE(TryLock(Open(1)));
  Waiter& waiter = StartWaiter(Open(2));
  for (const std::string_view step : {"recovery.freeze", "recovery.select", "recovery.merge",
                                      "recovery.queue", "recovery.thaw"}) {
    SCOPED_TRACE(step);
    GetCounters(0).SetObserver([this, step](std::string_view name) {
      if (name == step) CrashNode(0);
    });
    StartRecovery();
    RunUntilIdle();
    ASSERT_FALSE(IsRunning(0));
    Recover();
    StartNode(0);
    Recover();
    EXPECT_FALSE(TryLock(Open(0)));
    EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  }
}

TEST_F(RecoveryTest, NodeThatStopsAfterItsReportLosesItsLock) {
  const Handle survivor = Open(1);
  ASSERT_TRUE(TryLock(Open(3)));
  GetCounters(3).SetObserver([this](std::string_view name) {
    if (name == "recovery.merge") CrashNode(3);
  });
  StartRecovery();
  RunUntilIdle();
  ASSERT_FALSE(IsRunning(3));
  Recover();
  EXPECT_TRUE(TryLock(survivor));
}

TEST_F(RecoveryTest, RecoveryMasterEvictsOnlyTheStalledMember) {
  HoldLink(2, 3);
  StartRecovery();
  simulation.RunFor(7s);
  EXPECT_THAT(eviction_requests, testing::ElementsAre(NodeId{3}));
}

TEST_F(RecoveryTest, FailedLinkBetweenOtherMembersIsLeftToItsDetection) {
  HoldLink(2, 3);
  HoldLink(3, 2);
  StartRecovery();
  simulation.RunFor(11s);
  EXPECT_THAT(eviction_requests, testing::IsEmpty());
  simulation.RunFor(2s);
  EXPECT_THAT(eviction_requests, testing::ElementsAre(NodeId{2}, NodeId{3}));
}

TEST_F(RecoveryTest, OverloadPostponesTheEvictionOfAStalledMember) {
  HoldLink(2, 3);
  GetRecovery(0).SetOverloaded(true);
  StartRecovery();
  simulation.RunFor(29s);
  EXPECT_THAT(eviction_requests, testing::IsEmpty());
  simulation.RunFor(2s);
  EXPECT_THAT(eviction_requests, testing::ElementsAre(NodeId{3}));
}

TEST_F(RecoveryTest, ReservationAndNameLockSurvive) {
  const Handle writer = Open(1);
  const Handle locker = Open(2);
  const records::RecordKey name = records::MakeNameKey(0, 1, {});
  auto reservation = simulation.RunTask(
      writer.service.ReserveRange(writer.claim, {kLock.range, locking::RangeMode::kWrite}));
  records::ScopedLock name_lock = simulation.RunTask(writer.service.LockName(name));
  Future lock(locker.service.Lock(locker.claim, {&kLock, 1}));
  Future next_name_lock(locker.service.LockName(name));
  RunUntilIdle();
  Recover();
  EXPECT_FALSE(lock.IsReady());
  EXPECT_FALSE(next_name_lock.IsReady());
  *reservation = {};
  name_lock = {};
  RunUntilIdle();
  EXPECT_TRUE(lock.GetResult());
  EXPECT_TRUE(next_name_lock.IsReady());
}

}  // namespace
}  // namespace godwit::recovery
