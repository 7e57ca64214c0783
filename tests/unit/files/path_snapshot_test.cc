#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using PathSnapshotTest = FileClusterTest;

TEST_F(PathSnapshotTest, LeavesOpensWithAnEffectToTheCaller) {
  const auto take_snapshot = [&](const OpenOptions& options) {
    return GetStatus(simulation.RunTask(first.service.TakeSnapshot(*first.tree, "file", options)));
  };
  EXPECT_EQ(take_snapshot(MakeOptions("")), Status::kSuccess);
  EXPECT_EQ(first.service.GetHandleCount(), 0);
  EXPECT_EQ(take_snapshot(MakeOptions("r")), Status::kRetry);
  EXPECT_EQ(take_snapshot(MakeOptions("d")), Status::kRetry);
  EXPECT_EQ(take_snapshot(MakeOptions("", "rwd", Disposition::kOpenIf)), Status::kRetry);
}

// The reader's node pauses after each event of its call, while another node removes the file.
TEST(PathSnapshotRaceTest, NeverShowsAFileThatWasDeletePending) {
  for (int node = 0; node < FileCluster::kNodeCount; ++node) {
    for (int event_count = 0; event_count < 60; ++event_count) {
      FileCluster cluster;
      Client reader = cluster.Connect(node);
      Client deleter = cluster.Connect((node + 1) % FileCluster::kNodeCount);
      OpenFile file = deleter.Open("file", "d");
      ASSERT_EQ(file.SetDeletePending(), Status::kSuccess);
      const OpenOptions options = MakeOptions("");
      Future snapshot(reader.service.TakeSnapshot(*reader.tree, "file", options));
      int step_count = 0;
      std::ignore = cluster.simulation.RunUntil(
          [&] { return step_count++ >= event_count || snapshot.IsReady(); });
      reader.process.Pause();
      const Future close(deleter.service.Close(file.handle));
      cluster.RunUntilIdle();
      reader.process.Resume();
      cluster.RunUntilIdle();
      ASSERT_FALSE(snapshot.GetResult()) << "node=" << node << " event_count=" << event_count;
    }
  }
}

}  // namespace
}  // namespace godwit::files
