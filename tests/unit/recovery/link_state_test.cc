#include "unit/recovery/record_cluster.h"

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
  Close(Open(2));
  ASSERT_FALSE(update.IsReady());
  CrashNode(0);
  Recover();
  Close(survivor);
  EXPECT_EQ(unlink_count, 0);
}

TEST_F(LinkStateTest, RefusalWaitsUntilTheDeletionIsDurable) {
  const Handle deleter = Open(0);
  HoldLink(0, 1);  // Node 1 is its witness.
  const Future update(SetDeletePending(deleter, true));
  Future probe(GetRecords(2).GetLockService().ProbeOpen(key, {}));
  RunUntilIdle();
  EXPECT_FALSE(update.IsReady());
  EXPECT_FALSE(probe.IsReady());
  CrashNode(0);
  Recover();
  EXPECT_EQ(probe.GetResult(), Status::kSuccess);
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

TEST_F(LinkStateTest, DeletionGetsANewWitnessAfterTheFirstHasCrashed) {
  ASSERT_EQ(simulation.RunTask(SetDeletePending(Open(0), true)), Status::kSuccess);
  for (const int node : {1, 0}) {
    EXPECT_EQ(unlink_count, 0);
    CrashNode(node);
    Recover();
  }
  EXPECT_EQ(unlink_count, 1);
}

}  // namespace
}  // namespace godwit::recovery
