#include "unit/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;
using LinkStateTest = RecordClusterInEveryMode;
INSTANTIATE_TEST_SUITE_P(, LinkStateTest, LinkStateTest::GetModes());

Task<Status> SetDeletePending(Handle handle, bool is_delete_pending) {
  return handle.service.UpdateLink(handle.claim, {.is_delete_pending = is_delete_pending});
}

TEST_P(LinkStateTest, ClosingHandleInheritsTheDutyToUnlink) {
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

TEST_P(LinkStateTest, ExactlyOneOfConcurrentClosesUnlinks) {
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

TEST_P(LinkStateTest, UnfinishedUpdateThatAnOpenObservedIsNotReverted) {
  const Handle dead = Open(0);
  const Handle survivor = Open(1);
  ASSERT_EQ(simulation.RunTask(SetDeletePending(dead, true)), Status::kSuccess);
  RunUntilIdle();
  HoldLink(0, 1);
  const Future update(SetDeletePending(dead, false));
  Close(Open(2));
  ASSERT_FALSE(update.IsReady());
  CrashNode(0);
  Recover();
  Close(survivor);
  EXPECT_EQ(unlink_count, 0);
}

}  // namespace
}  // namespace godwit::recovery
