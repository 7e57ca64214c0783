#include "effects/interruption.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

// Every change overlaps the file's first three bytes, and leaves a content of its own.
struct Change {
  const char* name;
  FileOperation operation;
  std::string_view content;
  Task<Status> (*start)(Client&, Handle&);
};

Task<Status> Overwrite(Client& client, Handle& /*handle*/) {
  co_return GetStatus(
      co_await client.StartOpen("file", MakeOptions("w", "rwd", Disposition::kOverwrite)));
}

const std::array<Change, 5> kChanges = {{
    {"write", FileOperation::kWrite, "new",
     [](Client& client, Handle& handle) { return client.service.Write(handle, 0, "new"); }},
    {"zeroing", FileOperation::kWrite, std::string_view("\0\0\0", 3),
     [](Client& client, Handle& handle) { return client.service.ZeroRange(handle, {0, 3}); }},
    {"truncation", FileOperation::kTruncate, "",
     [](Client& client, Handle& handle) { return client.service.SetSize(handle, 0); }},
    {"allocation", FileOperation::kTruncate, "",
     [](Client& client, Handle& handle) { return client.service.SetAllocationSize(handle, 0); }},
    {"overwrite", FileOperation::kTruncate, "", Overwrite},
}};

// Blocks the first call of `operation`, and no later one.
simulation::Simulation::StallId StallFirstCall(FileCluster& cluster, FileOperation operation) {
  return cluster.simulation.StallStorage(
      [operation, first = static_cast<const FileCall*>(nullptr)](const FileCall& call) mutable {
        if (call.operation == operation && first == nullptr) first = &call;
        return &call == first;
      });
}

// Blocks `earlier` in the storage, and expects that `later` waits for it.
void ExpectOrder(FileCluster& cluster, FileOperation operation, Task<Status> earlier,
                 Task<Status> later) {
  const auto stall = StallFirstCall(cluster, operation);
  Future earlier_result(std::move(earlier));
  cluster.RunUntilIdle();
  Future later_result(std::move(later));
  cluster.RunUntilIdle();
  EXPECT_FALSE(earlier_result.IsReady());
  EXPECT_FALSE(later_result.IsReady());
  cluster.simulation.EndStall(stall);
  cluster.RunUntilIdle();
  EXPECT_EQ(earlier_result.GetResult(), kSuccess);
  EXPECT_EQ(later_result.GetResult(), kSuccess);
}

TEST_P(SemanticsTest, OverlappingChangesLandInOrder) {
  OpenFile file = first.Open("file", "w");
  OpenFile other = second.Open("file", "w");
  for (const Change& change : kChanges) {
    SCOPED_TRACE(change.name);
    ASSERT_EQ(file.Write("old"), kSuccess);
    ExpectOrder(*this, change.operation, change.start(first, file.handle),
                second.service.Write(other.handle, 0, "end"));
    EXPECT_EQ(volume.ReadFile("/share/file"), "end");
    ExpectOrder(*this, FileOperation::kWrite, second.service.Write(other.handle, 0, "old"),
                change.start(first, file.handle));
    EXPECT_EQ(volume.ReadFile("/share/file"), change.content);
  }
}

TEST_P(SemanticsTest, ChangesOfAHandleThatSharesNothingLandInOrder) {
  OpenFile file = first.Open("file", "w", "");
  for (const Change& change : std::span(kChanges).first(kChanges.size() - 1)) {
    SCOPED_TRACE(change.name);
    ExpectOrder(*this, change.operation, change.start(first, file.handle),
                first.service.Write(file.handle, 0, "end"));
    EXPECT_EQ(volume.ReadFile("/share/file"), "end");
  }
}

TEST_P(SemanticsTest, WritesUnderALockAreOrderedWithTruncations) {
  OpenFile other = second.Open("file", "w");
  OpenFile holder = first.Open("file", "w");
  ASSERT_EQ(holder.ChangeLocks({{{0, 3}, LockElement::kExclusive}}), kSuccess);
  for (const Change& change : std::span(kChanges).subspan(2)) {
    SCOPED_TRACE(change.name);
    ExpectOrder(*this, FileOperation::kWrite, first.service.Write(holder.handle, 0, "old"),
                change.start(second, other.handle));
    EXPECT_EQ(volume.ReadFile("/share/file"), "");
    ASSERT_EQ(holder.Write("old"), kSuccess);
    ExpectOrder(*this, change.operation, change.start(second, other.handle),
                first.service.Write(holder.handle, 0, "end"));
    EXPECT_EQ(volume.ReadFile("/share/file"), "end");
  }
}

TEST_P(SemanticsTest, DisjointChangesPassABlockedWrite) {
  OpenFile file = first.Open("file", "w");
  OpenFile other = second.Open("file", "w");
  for (int count = 0; count < 20; ++count) ASSERT_EQ(file.Write("old"), kSuccess);
  const auto stall = StallFirstCall(*this, FileOperation::kWrite);
  Future write(first.service.Write(file.handle, 0, "new"));
  RunUntilIdle();
  EXPECT_EQ(other.Write("45", 3), kSuccess);
  EXPECT_EQ(file.Write("6", 5), kSuccess);
  EXPECT_FALSE(write.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(volume.ReadFile("/share/file"), "new456");
}

// The parameter is the node of the blocked write. One of the three is the file's master.
class SilentWriterTest : public FileCluster, public testing::TestWithParam<int> {
 protected:
  Client silent = Connect(GetParam());
  Client survivor = Connect((GetParam() + 1) % kNodeCount);
};

TEST_P(SilentWriterTest, OnlyAnOverlappingWriteWaitsForTheFence) {
  OpenFile other = survivor.Open("file", "w");
  OpenFile file = silent.Open("file", "w");
  // These would give a sole writer a delegation.
  for (int count = 0; count < 20; ++count) ASSERT_EQ(file.Write("old"), kSuccess);
  StallCalls(GetParam(), FileOperation::kWrite);
  const Future blocked_write(silent.service.Write(file.handle, 0, "old"));
  RunUntilIdle();
  SetIsolated(GetParam(), true);
  PublishView(GetParam());
  simulation.RunFor(1s);
  Future write(survivor.service.Write(other.handle, 0, "new"));
  EXPECT_EQ(other.Write("4", 3), kSuccess);
  simulation.RunFor(20s);
  EXPECT_FALSE(write.IsReady());
  CrashNode(GetParam());
  PublishView();
  simulation.RunFor(1s);
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "new4");
}

INSTANTIATE_TEST_SUITE_P(EachNode, SilentWriterTest, testing::Range(0, FileCluster::kNodeCount));

class AbandonedWriteTest : public FileClusterTest {
 protected:
  bool is_abandoned = false;
  TaskScope background_tasks;
  Interruption interruption{.scheduler = first.process.GetEnvironment().scheduler,
                            .abandoned_tasks = background_tasks,
                            .is_requested = [this] { return is_abandoned; },
                            .is_abandoned = [this] { return is_abandoned; }};
  OpenFile file = first.Open("file", "w");
  OpenFile other = second.Open("file", "w");
};

TEST_F(AbandonedWriteTest, QueuedWriteIsWithdrawn) {
  const auto stall = StallCalls(1, FileOperation::kWrite);
  Future blocked_write(second.service.Write(other.handle, 0, "new"));
  RunUntilIdle();
  Future write(first.service.Write(file.handle, 0, "bad").WithInterruption(&interruption));
  RunUntilIdle();
  is_abandoned = true;
  simulation.RunFor(200ms);
  EXPECT_EQ(write.GetResult(), kWithdrawn);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
}

TEST_F(AbandonedWriteTest, RequestThatBlocksBeforeItsCommitLosesItsReservation) {
  const auto stall = StallCalls(0, FileOperation::kGetMetadata);
  Future truncation(
      first.service.SetAllocationSize(file.handle, 0).WithInterruption(&interruption));
  RunUntilIdle();
  is_abandoned = true;
  EXPECT_EQ(other.Write("new"), kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(truncation.GetResult(), kCancelled);
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
}

TEST_F(AbandonedWriteTest, CommittedWriteKeepsItsReservation) {
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future write(first.service.Write(file.handle, 0, "one").WithInterruption(&interruption));
  RunUntilIdle();
  is_abandoned = true;
  Future later_write(second.service.Write(other.handle, 0, "two"));
  simulation.RunFor(10s);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(later_write.GetResult(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "two");
}

}  // namespace
}  // namespace godwit::files
