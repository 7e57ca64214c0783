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

// The parameter selects local storage, on which a lookup does not ask the directory's master.
class PathSnapshotDeletionTest : public testing::TestWithParam<bool> {
 protected:
  static MountInfo GetMount() { return {.type = "simulated", .is_local = GetParam()}; }

  static Status TakeSnapshot(Client client, std::string_view path = "file") {
    const OpenOptions options = MakeOptions("");
    return GetStatus(
        client.simulation.RunTask(client.service.TakeSnapshot(*client.tree, path, options)));
  }

  // Calls `test` with a new cluster for each order of the nodes, so that each role is once on the
  // directory's master. Every node has seen the file.
  static void VisitRoles(absl::FunctionRef<void(FileCluster&, int, int, int)> test) {
    std::array nodes{0, 1, 2};
    do {
      SCOPED_TRACE(testing::PrintToString(nodes));
      FileCluster cluster({}, /*seed=*/1, GetMount());
      for (const int node : nodes) ASSERT_EQ(TakeSnapshot(cluster.Connect(node)), Status::kSuccess);
      test(cluster, nodes[0], nodes[1], nodes[2]);
    } while (std::ranges::next_permutation(nodes).found);
  }
};

INSTANTIATE_TEST_SUITE_P(, PathSnapshotDeletionTest, testing::Bool());

// The reader's node pauses after each event of its call, while another node removes the file.
TEST_P(PathSnapshotDeletionTest, NeverShowsAFileThatWasDeletePending) {
  for (int node = 0; node < FileCluster::kNodeCount; ++node) {
    for (int event_count = 0; event_count < 60; ++event_count) {
      FileCluster cluster({}, /*seed=*/1, GetMount());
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

TEST_P(PathSnapshotDeletionTest, SeesADeletionAfterItsDeleterHasClosed) {
  VisitRoles([](FileCluster& cluster, int deleter, int opener, int reader) {
    OpenFile other = cluster.Connect(opener).Open("file", "d");
    ASSERT_EQ(cluster.Connect(deleter).Delete("FILE"), Status::kSuccess);
    cluster.simulation.RunFor(200s);  // An unused directory record is evicted meanwhile.
    for (const int node : {deleter, opener, reader}) {
      EXPECT_EQ(TakeSnapshot(cluster.Connect(node), "File"), Status::kRetry);
      EXPECT_EQ(TakeSnapshot(cluster.Connect(node), "directory"), Status::kSuccess);
    }
    ASSERT_EQ(other.SetDeletePending(false), Status::kSuccess);
    EXPECT_EQ(TakeSnapshot(cluster.Connect(reader)), Status::kSuccess);
  });
}

TEST_P(PathSnapshotDeletionTest, SeesADeletionAfterItsDeleterHasDied) {
  VisitRoles([](FileCluster& cluster, int deleter, int opener, int reader) {
    OpenFile other = cluster.Connect(opener).Open("file", "r");
    ASSERT_EQ(cluster.Connect(deleter).Open("file", "d").SetDeletePending(), Status::kSuccess);
    cluster.CrashNode(deleter);
    cluster.PublishView();
    for (int index = 0; index < 2; ++index) {
      EXPECT_EQ(TakeSnapshot(cluster.Connect(reader)), Status::kRetry);
      cluster.simulation.RunFor(5s);
    }
    ASSERT_EQ(other.Close(), Status::kSuccess);
    EXPECT_EQ(TakeSnapshot(cluster.Connect(reader)), Status::kObjectNameNotFound);
  });
}

TEST_P(PathSnapshotDeletionTest, SeesADeletionAfterTheBucketsHaveMoved) {
  VisitRoles([](FileCluster& cluster, int deleter, int failed_node, int reader) {
    OpenFile file = cluster.Connect(deleter).Open("file", "d");
    ASSERT_EQ(file.Rename("directory/moved"), Status::kSuccess);
    ASSERT_EQ(file.SetDeletePending(), Status::kSuccess);
    cluster.CrashNode(failed_node);
    cluster.PublishView();
    cluster.simulation.RunFor(5s);
    EXPECT_EQ(TakeSnapshot(cluster.Connect(reader), "directory/moved"), Status::kRetry);
  });
}

// Only the file's master itself, which is one of the three nodes, still recalls the record.
TEST_P(PathSnapshotDeletionTest, RecallsNoRecordForAnotherNode) {
  int recall_count = 0;
  VisitRoles([&](FileCluster& cluster, int opener, int reader, int third_node) {
    cluster.Connect(opener).Open("file", "rw");
    EXPECT_EQ(TakeSnapshot(cluster.Connect(reader)), Status::kSuccess);
    recall_count +=
        static_cast<int>(cluster.Connect(third_node).GetCount("records.record_recalls"));
  });
  EXPECT_EQ(recall_count, 0);
}

}  // namespace
}  // namespace godwit::files
