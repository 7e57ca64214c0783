#include "godwit/proto/handover.pb.h"
#include "records/origin/claim_mover.h"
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
  GetDeletionStore(0).is_stalled = true;
  const Future update(SetDeletePending(deleter, true));
  Future probe(GetRecords(2).GetLockService().ProbeOpen(key, {}));
  RunUntilIdle();
  EXPECT_FALSE(update.IsReady());
  EXPECT_FALSE(probe.IsReady());
  GetDeletionStore(0).Resume();
  RunUntilIdle();
  EXPECT_EQ(probe.GetResult(), Status::kDeletePending);
}

TEST_F(LinkStateTest, EveryOpenerStoresADeletionAndItsEndBeforeTheAnswer) {
  Open(3);
  const Handle deleter = Open(1);
  for (const bool is_delete_pending : {true, false, true}) {
    GetDeletionStore(3).is_stalled = true;
    Future update(SetDeletePending(deleter, is_delete_pending));
    RunUntilIdle();
    EXPECT_FALSE(update.IsReady());
    GetDeletionStore(3).Resume();
    RunUntilIdle();
    EXPECT_EQ(update.GetResult(), Status::kSuccess);
    EXPECT_EQ(GetDeletionStore(1).HasDeletion(), is_delete_pending);
    EXPECT_EQ(GetDeletionStore(3).HasDeletion(), is_delete_pending);
  }
}

TEST_F(LinkStateTest, CancellationIsStoredBeforeAnOpenIsGranted) {
  const Handle deleter = Open(1);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(deleter, true)), Status::kSuccess);
  GetDeletionStore(1).is_stalled = true;
  const Future update(SetDeletePending(deleter, false));
  RunUntilIdle();
  EXPECT_EQ(Probe(2, {}), Status::kDeletePending);
  GetDeletionStore(1).Resume();
  RunUntilIdle();
  EXPECT_EQ(Probe(2, {}), Status::kSuccess);
}

TEST_F(LinkStateTest, OnlyHandleStoresNothingForItsClose) {
  const Handle deleter = Open(1);
  GetDeletionStore(1).is_stalled = true;
  ASSERT_EQ(simulation.RunTask(
                deleter.service.UpdateLinkBeforeClose(deleter.claim, {.is_delete_pending = true})),
            Status::kSuccess);
  Close(deleter);
  EXPECT_EQ(unlink_count, 1);
}

// The parameter is the deleter's node. Node 0 is the location master.
class InterruptedPropagationTest : public EagerRecordCluster,
                                   public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, InterruptedPropagationTest, testing::Values(0, 1));

TEST_P(InterruptedPropagationTest, DeletionReachesTheOpenerThatTheDeleterHadNotTold) {
  Open(2);
  const Handle reader = Open(3);
  const Handle deleter = Open(GetParam());
  if (GetParam() != kLocationMaster) HoldLink(GetParam(), 2);
  HoldLink(GetParam(), 3);
  const Future update(SetDeletePending(deleter, true));
  RunUntilIdle();
  ASSERT_EQ(reader.service.FindLinkState(reader.claim), nullptr);
  CrashNode(GetParam());
  Recover();
  RunUntilIdle();
  EXPECT_EQ(Probe(4, {}), Status::kDeletePending);
  EXPECT_TRUE(GetDeletionStore(2).HasDeletion());
  EXPECT_TRUE(GetDeletionStore(3).HasDeletion());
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
    moving.service.GetClaimMover().ExportClaim(moving.claim, state);
    source_claim = &moving.claim;
    imported_claim = &GetRecords(2).GetLockService().GetClaimMover().ImportClaim(state);
    records::ClaimMover::YieldClaim(moving.claim, NodeId{2});
    HoldLink(kLocationMaster, 2);
    adoption.emplace(GetRecords(2).GetLockService().GetClaimMover().Adopt(*imported_claim));
    RunUntilIdle();
    deletion.emplace(DeleteAndClose(deleter));
    RunUntilIdle();
  }

  Task<Status> DeleteAndClose(Handle deleter) {
    locking::LinkUpdate update{.is_delete_pending = true};
    std::ignore = co_await deleter.service.UpdateLinkBeforeClose(deleter.claim, std::move(update));
    co_return co_await StartClose(deleter);
  }

  void ExpectMovedHandleUnlinks() {
    RunUntilIdle();
    ASSERT_TRUE(deletion->IsReady() && adoption->IsReady());
    ASSERT_EQ(adoption->GetResult(), Status::kSuccess);
    GetRecords(3).GetLockService().GetClaimMover().DiscardClaim(*source_claim);
    records::ClaimMover::CompleteAdoption(*imported_claim);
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

}  // namespace
}  // namespace godwit::recovery
