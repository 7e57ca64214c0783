#include "godwit/proto/handover.pb.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;
using LinkStateTest = EagerRecordCluster;

Task<Status> SetDeletePending(Handle handle, bool is_delete_pending) {
  return handle.service.UpdateLink(handle.claim, {.is_delete_pending = is_delete_pending});
}

TEST_F(LinkStateTest, ClosingHandleInheritsTheDutyToUnlink) {
  const Handle dead = Open(0);
  const Handle survivor = Open(1);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(dead, true)), Status::kSuccess);
  CrashNode(0);
  Future close(StartClose(survivor));
  RunUntilIdle();
  EXPECT_EQ(unlink_count, 0);
  Recover();
  EXPECT_EQ(close.GetResult(), Status::kSuccess);
  EXPECT_EQ(unlink_count, 1);
  EXPECT_EQ(Probe(2), Status::kSuccess);
}

TEST_F(LinkStateTest, ExactlyOneOfConcurrentClosesUnlinks) {
  const Handle first = Open(0);
  const Handle second = Open(1);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(first, true)), Status::kSuccess);
  Recover();
  EXPECT_EQ(Probe(2, {}), Status::kDeletePending);
  const Future first_close(StartClose(first));
  const Future second_close(StartClose(second));
  RunUntilIdle();
  EXPECT_EQ(unlink_count, 1);
}

TEST_F(LinkStateTest, UnfinishedUpdateThatAnOpenObservedIsNotReverted) {
  const Handle dead = Open(0);
  const Handle survivor = Open(3);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(dead, true)), Status::kSuccess);
  RunUntilIdle();
  HoldLink(0, 3);
  const Future update(SetDeletePending(dead, false));
  Future open(GetRecords(2).GetLockService().Open(key, {kShareAll}));
  RunUntilIdle();
  ASSERT_FALSE(update.IsReady());
  CrashNode(0);
  Recover();
  Close({GetRecords(2).GetLockService(), *open.GetResult().value().claim});
  Close(survivor);
  EXPECT_EQ(unlink_count, 0);
}

TEST_F(LinkStateTest, RefusalWaitsUntilTheDeletionIsDurable) {
  const Handle deleter = Open(0);
  HoldLink(0, 1);  // Node 1 is one of its backup nodes.
  const Future update(SetDeletePending(deleter, true));
  Future probe(GetRecords(2).GetLockService().ProbeOpen(key, {}));
  RunUntilIdle();
  EXPECT_FALSE(update.IsReady());
  EXPECT_FALSE(probe.IsReady());
  CrashNode(0);
  Recover();
  // The other backup nodes have the deletion, so it takes effect.
  EXPECT_NE(probe.GetResult(), Status::kDeletePending);
  EXPECT_EQ(unlink_count, 1);
}

// The master has granted node 2's open, whose answer is delayed, before the deleter closes.
class UnansweredOpenTest : public EagerRecordCluster {
 protected:
  void DeleteDuringOpen() {
    const Handle deleter = Open(1);
    HoldLink(kLocationMaster, 2);
    open.emplace(GetRecords(2).GetLockService().Open(key, {kShareAll}));
    RunUntilIdle();
    bool is_only_open = true;
    ASSERT_EQ(simulation.RunTask(deleter.service.UpdateLinkBeforeClose(
                  deleter.claim, {.is_delete_pending = true}, &is_only_open)),
              Status::kSuccess);
    ASSERT_FALSE(is_only_open);
    Close(deleter);
    RunUntilIdle();
    ASSERT_FALSE(open->IsReady());
    ASSERT_EQ(unlink_count, 0);
  }

  std::optional<Future<Result<records::OpenGrant>>> open;
};

TEST_F(UnansweredOpenTest, DeletionSurvivesTheMastersFailure) {
  DeleteDuringOpen();
  CrashNode(kLocationMaster);
  Recover();
  RunUntilIdle();
  EXPECT_EQ(unlink_count, 1);
}

TEST_F(UnansweredOpenTest, DeletionSurvivesTheMastersAbsence) {
  DeleteDuringOpen();
  SilenceNode(kLocationMaster);
  EXPECT_EQ(unlink_count, 1);
}

TEST_F(UnansweredOpenTest, OpenThatIsAnsweredLaterGetsTheDutyToUnlink) {
  DeleteDuringOpen();
  ReleaseLink(kLocationMaster, 2);
  RunUntilIdle();
  EXPECT_EQ(GetRecords(1).GetClaims().Find(key), nullptr);
  EXPECT_EQ(unlink_count, 0);
  Close({GetRecords(2).GetLockService(), *open->GetResult().value().claim});
  EXPECT_EQ(unlink_count, 1);
}

// A handle moves from node 3 to node 2. The master has executed the adoption, whose answer is
// delayed, before node 1 deletes the file and closes its own handle.
class UnansweredAdoptionTest : public EagerRecordCluster {
 protected:
  void DeleteDuringAdoption() {
    const Handle deleter = Open(1);
    const Handle moving = Open(3);
    proto::handover::Claim state;
    moving.service.ExportClaim(moving.claim, state);
    source_claim = &moving.claim;
    imported_claim = &GetRecords(2).GetLockService().ImportClaim(state);
    records::LockService::YieldClaim(moving.claim, NodeId{2});
    HoldLink(kLocationMaster, 2);
    adoption.emplace(GetRecords(2).GetLockService().Adopt(*imported_claim));
    RunUntilIdle();
    deletion.emplace(DeleteAndClose(deleter));
    RunUntilIdle();
  }

  // The update needs no backup node, of which node 2 could be one.
  Task<Status> DeleteAndClose(Handle deleter) {
    locking::LinkUpdate update{.is_delete_pending = true};
    std::ignore = co_await deleter.service.UpdateLinkBeforeClose(deleter.claim, std::move(update));
    co_return co_await StartClose(deleter);
  }

  void ExpectMovedHandleUnlinks() {
    RunUntilIdle();
    ASSERT_TRUE(deletion->IsReady() && adoption->IsReady());
    ASSERT_EQ(adoption->GetResult(), Status::kSuccess);
    GetRecords(3).GetLockService().DiscardClaim(*source_claim);
    records::LockService::CompleteAdoption(*imported_claim);
    RunUntilIdle();
    EXPECT_EQ(unlink_count, 0);
    Close({GetRecords(2).GetLockService(), *imported_claim});
    EXPECT_EQ(unlink_count, 1);
  }

  records::HandleClaim* source_claim = nullptr;
  records::HandleClaim* imported_claim = nullptr;
  std::optional<Future<Status>> adoption;
  std::optional<Future<Status>> deletion;
};

TEST_F(UnansweredAdoptionTest, MovedHandleKeepsTheLinkStateThroughTheMastersAbsence) {
  DeleteDuringAdoption();
  SilenceNode(kLocationMaster);
  ExpectMovedHandleUnlinks();
}

TEST_F(UnansweredAdoptionTest, UpdateCompletesWithTheAdoptionsAnswer) {
  DeleteDuringAdoption();
  ReleaseLink(kLocationMaster, 2);
  ExpectMovedHandleUnlinks();
}

// The parameters are the nodes of the deleter and of the last reader, and whether all buckets are
// rebuilt before the reader's node crashes. Node 0 is the location master.
class LastReaderCrashTest : public EagerRecordCluster,
                            public testing::WithParamInterface<std::tuple<int, int, bool>> {
 protected:
  void DeleteAndCrash(bool is_undeleted) {
    const auto [deleter_node, reader_node, has_rebuild] = GetParam();
    Open(reader_node);
    const Handle deleter = Open(deleter_node);
    ASSERT_EQ(simulation.RunTask(SetDeletePending(deleter, true)), Status::kSuccess);
    if (has_rebuild) Recover();
    if (is_undeleted) {
      ASSERT_EQ(simulation.RunTask(SetDeletePending(deleter, false)), Status::kSuccess);
    }
    Close(deleter);
    ASSERT_EQ(unlink_count, 0);
    for (int node = 0; node < kNodeCount; ++node) HoldLink(reader_node, node);
    CrashNode(reader_node);
    Recover();
  }
};
INSTANTIATE_TEST_SUITE_P(, LastReaderCrashTest,
                         testing::Combine(testing::Range(0, 3), testing::Range(0, 3),
                                          testing::Bool()));

TEST_P(LastReaderCrashTest, SurvivorRemovesTheLinkOnce) {
  DeleteAndCrash(/*is_undeleted=*/false);
  EXPECT_EQ(unlink_count, 1);
  EXPECT_EQ(Probe(3), Status::kSuccess);
  Recover();
  EXPECT_EQ(unlink_count, 1);
}

TEST_P(LastReaderCrashTest, WithdrawnDeletionRemovesNothing) {
  DeleteAndCrash(/*is_undeleted=*/true);
  EXPECT_EQ(unlink_count, 0);
  EXPECT_EQ(Probe(3), Status::kSuccess);
}

// The parameters are the last reader's node, the only survivor, and whether the nodes are declared
// dead one by one. In that case the survivor hears nothing of the others in between.
class SimultaneousCrashTest : public EagerRecordCluster,
                              public testing::WithParamInterface<std::tuple<int, int, bool>> {};
INSTANTIATE_TEST_SUITE_P(, SimultaneousCrashTest,
                         testing::Combine(testing::Range(0, 2), testing::Range(2, 5),
                                          testing::Bool()));

TEST_P(SimultaneousCrashTest, OneSurvivorOfFiveCompletesTheDeletion) {
  const auto [reader_node, survivor, has_separate_views] = GetParam();
  Open(reader_node);
  const Handle deleter = Open(1);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(deleter, true)), Status::kSuccess);
  Close(deleter);
  for (int node = 0; node < kNodeCount; ++node) {
    if (node == survivor) continue;
    CrashNode(node);
    if (has_separate_views) StartRecovery();
  }
  Recover();
  EXPECT_EQ(unlink_count, 1);
}

TEST_F(LinkStateTest, DeletionGetsNewBackupNodesWhenAllOthersAreReplaced) {
  ASSERT_EQ(simulation.RunTask(SetDeletePending(Open(0), true)), Status::kSuccess);
  for (int node = 1; node < kNodeCount; ++node) {
    CrashNode(node);
    StartNode(node);
    Recover();
  }
  EXPECT_EQ(unlink_count, 0);
  CrashNode(0);
  Recover();
  EXPECT_EQ(unlink_count, 1);
}

// Node 3 keeps the dead deleter's copy until the commit, which the held link prevents.
TEST_F(LinkStateTest, CopyOfADeadNodeDoesNotRestoreAClearedDeletion) {
  const Handle reader = Open(2);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(Open(1), true)), Status::kSuccess);
  HoldLink(4, 3);
  CrashNode(1);
  StartRecovery();
  ASSERT_EQ(simulation.RunTask(SetDeletePending(reader, false)), Status::kSuccess);
  Close(reader);
  ReleaseLink(4, 3);
  CrashNode(kLocationMaster);
  Recover();
  EXPECT_EQ(unlink_count, 0);
}

}  // namespace
}  // namespace godwit::recovery
