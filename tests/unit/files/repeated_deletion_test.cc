// A deletion is replayed after a node's death, unless it has ended.

#include <gtest/gtest-spi.h>

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class RepeatedDeletionTest : public testing::TestWithParam<int>, public FileCluster {
 protected:
  // The records of these files have different masters.
  static constexpr int kFileCount = 12;

  std::vector<std::string> CreateFiles() {
    std::vector<std::string> paths;
    for (int index = 0; index < kFileCount; ++index) {
      paths.push_back(fmt::format("file{}", index));
      volume.WriteFile("/share/" + paths.back(), "old");
    }
    return paths;
  }

  // Node 0 deletes the files or streams, and closes them while the parameter's node is isolated.
  void DeleteDuringIsolation(const std::vector<std::string>& paths) {
    std::vector<OpenFile> files;
    for (const std::string& path : paths) {
      files.push_back(deleter.Open(path, options));
      ASSERT_EQ(files.back().SetDeletePending(), kSuccess);
    }
    SetIsolated(GetParam(), true);
    RunUntilIdle();
    for (OpenFile& file : files) ASSERT_EQ(file.Close(), kSuccess);
  }

  void CrashDeleterAndEndIsolation() {
    CrashNode(0);
    PublishView();
    RunUntilIdle();
    SetIsolated(GetParam(), false);
    simulation.RunFor(5s);
  }

  void SaveFile(const std::string& path) {
    OpenFile file = saver.Open(path, options);
    ASSERT_EQ(file.Write("new"), kSuccess);
    ASSERT_EQ(file.Close(), kSuccess);
  }

  void ExpectSavedContent(const std::vector<std::string>& paths) {
    options.disposition = Disposition::kOpen;
    for (const std::string& path : paths) {
      ASSERT_EQ(saver.TryOpen(path, options), kSuccess) << path;
      EXPECT_EQ(saver.Open(path, options).Read(), "new");
    }
  }

  Client deleter = Connect(0);
  Client saver = Connect(3 - GetParam());
  OpenOptions options = MakeOptions("rwd", "rwd", Disposition::kOpenIf);
};

TEST_P(RepeatedDeletionTest, SparesANewStream) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) SaveFile(path);
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesAHardLinkThatHasTakenTheName) {
  const std::vector<std::string> paths = CreateFiles();
  for (const std::string& path : paths)
    volume.CreateHardLink("/share/" + path + "~", "/share/" + path);
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) {
    ASSERT_EQ(saver.Rename(path + "~", path), kSuccess);
    SaveFile(path);
  }
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesANewFileOnStorageWithoutBirthTimes) {
  volume.DisableBirthTimes();
  const std::vector<std::string> paths = CreateFiles();
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) SaveFile(path);
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesANewStreamThatIsStillOpen) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  std::vector<OpenFile> streams;
  for (const std::string& path : paths) {
    SaveFile(path);
    streams.push_back(saver.Open(path, options));
  }
  CrashDeleterAndEndIsolation();
  for (OpenFile& stream : streams) EXPECT_EQ(stream.Close(), kSuccess);
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, AdmitsAnotherOpenOfANewStreamThatIsStillOpen) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) saver.Open(path, options);
  CrashDeleterAndEndIsolation();
  const auto refusal_count = std::ranges::count_if(paths, [&](const std::string& path) {
    return saver.TryOpen(path, options) == kDeletePending;
  });
  EXPECT_EQ(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(IsolatedNodes, RepeatedDeletionTest, testing::Values(1, 2));

// The parameters are the nodes of the deleter and of the last reader, and the file's index, which
// selects the master of its record.
class LastReaderCrashTest : public testing::TestWithParam<std::tuple<int, int, int>>,
                            public FileCluster {
 protected:
  void DeleteFile(bool is_undeleted) {
    for (int index = 0; index <= std::get<2>(GetParam()); ++index)
      volume.WriteFile(fmt::format("/share/directory/{}", index), "old");
    Connect(reader_node).Open(path, "r");
    OpenFile file = Connect(deleter_node).Open(path, "d");
    ASSERT_EQ(file.SetDeletePending(), kSuccess);
    if (is_undeleted) ASSERT_EQ(file.SetDeletePending(false), kSuccess);
    ASSERT_EQ(file.Close(), kSuccess);
  }

  void RestartNode(int node) {
    CrashNode(node);
    StartNode(node);
    PublishView();
  }

  const int deleter_node = std::get<0>(GetParam());
  const int reader_node = std::get<1>(GetParam());
  const std::string path = fmt::format("directory/{}", std::get<2>(GetParam()));
};
INSTANTIATE_TEST_SUITE_P(, LastReaderCrashTest,
                         testing::Combine(testing::Range(0, 2), testing::Range(0, 2),
                                          testing::Range(0, 6)));

TEST_P(LastReaderCrashTest, SurvivorRemovesTheLinkOnce) {
  DeleteFile(/*is_undeleted=*/false);
  Client survivor = Connect(2);
  RestartNode(reader_node);
  EXPECT_NE(survivor.TryOpen(path), kSuccess);
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/" + path));
  volume.DisableBirthTimes();
  ASSERT_EQ(survivor.Create(path), kSuccess);
  for (int node = 0; node < kNodeCount; ++node) RestartNode(node);
  simulation.RunFor(5s);
  EXPECT_TRUE(volume.FindInode("/share/" + path));
}

TEST_P(LastReaderCrashTest, CancelledDeletionRemovesNothing) {
  DeleteFile(/*is_undeleted=*/true);
  RestartNode(reader_node);
  simulation.RunFor(5s);
  EXPECT_EQ(Connect(2).TryOpen(path), kSuccess);
}

TEST_P(LastReaderCrashTest, OnlySurvivorCompletesTheDeletion) {
  DeleteFile(/*is_undeleted=*/false);
  CrashNode(0);
  CrashNode(1);
  PublishView();
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/" + path));
}

TEST_P(LastReaderCrashTest, OnlySurvivorOfSeparateDeathsCompletesTheDeletion) {
  DeleteFile(/*is_undeleted=*/false);
  for (const int node : {0, 1}) {
    CrashNode(node);
    PublishView();
  }
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/" + path));
}

TEST_P(LastReaderCrashTest, DeletionOutlivesAllOtherNodes) {
  DeleteFile(/*is_undeleted=*/false);
  for (int node = 0; node < kNodeCount; ++node) {
    if (node != reader_node) RestartNode(node);
    simulation.RunFor(5s);
  }
  EXPECT_EQ(Connect(2).TryOpen(path), kDeletePending);
  RestartNode(reader_node);
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/" + path));
}

TEST_F(FileClusterTest, DeadNodesDeletionThatAnotherHasCancelledIsNotRestored) {
  OpenFile reader = second.Open("file", "d");
  ASSERT_EQ(first.Open("file", "d").SetDeletePending(), kSuccess);
  CrashNode(0);
  PublishView();
  ASSERT_EQ(reader.SetDeletePending(false), kSuccess);
  ASSERT_EQ(reader.Close(), kSuccess);
  CrashNode(1);
  PublishView();
  simulation.RunFor(5s);
  EXPECT_EQ(Connect(2).TryOpen("file"), kSuccess);
}

// The records of these files have different masters, so the crash moves some of them.
TEST_F(FileClusterTest, TakeoverRefusesNoOpenForADeletionThatIsNotStored) {
  std::vector<std::string> paths;
  std::vector<OpenFile> files;
  for (int index = 0; index < 12; ++index) {
    paths.push_back(fmt::format("file{}", index));
    ASSERT_EQ(second.Create(paths.back()), kSuccess);
    files.push_back(first.Open(paths.back(), "d"));
    ASSERT_EQ(second.TryOpen(paths.back()), kSuccess);  // The record returns to its master.
  }
  const auto stall = StallCalls(0, FileOperation::kWrite);
  std::deque<Future<Status>> deletions;
  for (OpenFile& file : files)
    deletions.emplace_back(first.service.SetDeletePending(file.handle, true));
  RunUntilIdle();
  CrashNode(2);
  PublishView();
  std::deque<Future<Result<OpenResult>>> opens;
  for (const std::string& path : paths)
    opens.emplace_back(second.StartOpen(path, MakeOptions("r")));
  simulation.RunFor(1s);
  for (const auto& open : opens) EXPECT_FALSE(open.IsReady());
  simulation.EndStall(stall);
  simulation.RunFor(1s);
  for (auto& open : opens) {
    ASSERT_TRUE(open.IsReady());
    EXPECT_EQ(GetStatus(open.GetResult()), kDeletePending);
  }
}

TEST_F(FileClusterTest, DeletionThatAnotherOpenerCannotStoreIsNotAcknowledged) {
  second.Open("file", "r");
  OpenFile file = first.Open("file", "d");
  volume.SetFaultInjector([](const FileCall& call) {
    const bool should_fail = call.caller.id == NodeId{1} && call.path.starts_with("/cluster");
    return should_fail ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  EXPECT_EQ(file.SetDeletePending(), kUnexpectedIoError);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(file.SetDeletePending(), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  CrashNode(1);
  PublishView();
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/file"));
}

TEST_F(FileClusterTest, FileIsNotUsedWhileItsCancellationCannotBeStored) {
  OpenFile file = first.Open("file", "d");
  ASSERT_EQ(file.SetDeletePending(), kSuccess);
  volume.SetFaultInjector([](const FileCall& call) {
    return call.path.starts_with("/cluster") ? std::optional(simulation::FileFault{})
                                             : std::nullopt;
  });
  EXPECT_EQ(file.SetDeletePending(false), kUnexpectedIoError);
  EXPECT_EQ(second.TryOpen("file"), kDeletePending);
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(5s);
  // The failed cancellation's tombstone has become durable, and must not end this deletion.
  EXPECT_EQ(file.SetDeletePending(), kSuccess);
  CrashNode(0);
  PublishView();
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/file"));
}

// An expected failure; see docs/known-issues.md.
TEST_F(FileClusterTest, DeadNodesDeletionAwaitsNoOtherNodesFence) {
  ASSERT_EQ(first.Open("file", "d").SetDeletePending(), kSuccess);
  CrashNode(0);
  PublishView(/*evicted_node=*/2, /*has_lease_ended=*/true);
  simulation.RunFor(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(volume.FindInode("/share/file")), "FindInode");
  CrashNode(2);
  PublishView();
  simulation.RunFor(2s);
  EXPECT_FALSE(volume.FindInode("/share/file"));
}

// Crashes all nodes, and starts them while the cluster directory's volume is full.
void RestartWithoutIntentLogs(FileCluster& cluster) {
  for (int node = 0; node < FileCluster::kNodeCount; ++node) cluster.CrashNode(node);
  cluster.volume.SetFaultInjector([](const FileCall& call) {
    const bool should_fail =
        call.operation == FileOperation::kWrite && call.path.starts_with("/cluster/intent-logs/");
    return should_fail ? std::optional(simulation::FileFault{std::errc::no_space_on_device})
                       : std::nullopt;
  });
  for (int node = 0; node < FileCluster::kNodeCount; ++node) cluster.StartNode(node);
  cluster.PublishView();
  cluster.simulation.RunFor(30s);
}

TEST_F(FileClusterTest, LinkToADeletedNameIsAnsweredWithoutAnIntentLog) {
  ASSERT_EQ(first.Link("file", "archive"), kSuccess);
  ASSERT_EQ(first.Open("file", "d").SetDeletePending(), kSuccess);
  RestartWithoutIntentLogs(*this);
  ASSERT_FALSE(volume.FindInode("/share/file"));
  Client client = Connect(1);
  Future link(client.service.LinkPath(*client.tree, "archive", "file", /*can_replace=*/false));
  simulation.RunFor(60s);
  ASSERT_TRUE(link.IsReady());
  EXPECT_EQ(link.GetResult(), kUnexpectedIoError);
  EXPECT_FALSE(volume.FindInode("/share/file"));
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(30s);
  EXPECT_EQ(client.Link("archive", "file"), kSuccess);
}

void FailIntentLogs(simulation::Volume& volume) {
  volume.SetFaultInjector([](const FileCall& call) {
    const bool should_fail =
        call.operation == FileOperation::kWrite && call.path.starts_with("/cluster/intent-logs/");
    return should_fail ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
}

TEST_F(FileClusterTest, LinkToANameWhoseDeletionCannotEndIsAnswered) {
  ASSERT_EQ(first.Link("file", "archive"), kSuccess);
  OpenFile file = first.Open("file", "d");
  ASSERT_EQ(file.SetDeletePending(), kSuccess);
  FailIntentLogs(volume);
  ASSERT_EQ(file.Close(), kUnexpectedIoError);
  Future link(first.service.LinkPath(*first.tree, "archive", "file", /*can_replace=*/false));
  simulation.RunFor(60s);
  EXPECT_TRUE(link.IsReady());
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(5s);
  EXPECT_EQ(first.Link("archive", "file"), kSuccess);
}

TEST_F(FileClusterTest, DeletionsAreRefusedWithoutAnEffectWhileTheIntentLogKeepsFailing) {
  ASSERT_EQ(first.Create("other"), kSuccess);
  FailIntentLogs(volume);
  // The first failure leaves the outcome unknown.
  ASSERT_EQ(first.Open("other", "d").SetDeletePending(), kUnexpectedIoError);
  OpenFile file = first.Open("file", "d");
  EXPECT_EQ(file.SetDeletePending(), kUnexpectedIoError);
  EXPECT_EQ(file.Close(), kSuccess);
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(5s);
  ASSERT_TRUE(volume.FindInode("/share/file"));
  EXPECT_EQ(first.Open("file", "d").SetDeletePending(), kSuccess);
}

// An expected failure; see docs/known-issues.md.
TEST_F(FileClusterTest, InterruptedRenameIsCompletedWithoutAnIntentLog) {
  volume.DisableNoReplaceRename();
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kUnlink ? std::optional(simulation::FileFault{})
                                                    : std::nullopt;
  });
  ASSERT_EQ(first.Rename("file", "new"), kUnexpectedIoError);
  ASSERT_TRUE(volume.FindInode("/share/file") && volume.FindInode("/share/new"));
  RestartWithoutIntentLogs(*this);
  Client client = Connect(1);
  const Status status = client.TryOpen("new");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, kSuccess), "kSuccess");
  EXPECT_EQ(status, kUnexpectedIoError);
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(30s);
  EXPECT_THAT(client.ListNames(""), ElementsAre("directory", "new"));
}

// The deleter dies between its unlink and the end of its intent, while a creator takes the name and
// the inode number.
TEST(RestoredDeletionTest, SparesANewEntryWithTheSameNameAndInodeNumber) {
  for (int index = 0; index < 24; ++index) {
    SCOPED_TRACE(index);
    const FileKind kind = index % 2 == 0 ? FileKind::kRegular : FileKind::kDirectory;
    FileCluster cluster;
    cluster.volume.DisableBirthTimes();
    for (int count = 0; count < index / 2; ++count)
      cluster.volume.WriteFile(fmt::format("/share/{}", count), "");
    const OpenOptions options{
        .access = AccessMask::kDelete, .disposition = Disposition::kCreate, .kind = kind};
    Client deleter = cluster.Connect(0);
    Client creator = cluster.Connect(1);
    OpenFile old_entry = deleter.Open("entry", options);
    ASSERT_EQ(old_entry.SetDeletePending(), kSuccess);
    cluster.StallCalls(0, FileOperation::kWrite);
    const Future close(deleter.service.Close(old_entry.handle));
    cluster.RunUntilIdle();
    ASSERT_FALSE(cluster.volume.FindInode("/share/entry"));
    Future creation(creator.StartOpen("entry", options));
    cluster.RunUntilIdle();
    cluster.CrashNode(0);
    cluster.PublishView();
    cluster.simulation.RunFor(5s);
    ASSERT_EQ(GetStatus(creation.GetResult()), kSuccess);
    EXPECT_FALSE(creator.service.GetHandleInfo(*creation.GetResult()->handle).is_delete_pending);
    EXPECT_EQ(cluster.simulation.RunTask(creator.service.Close(*creation.GetResult()->handle)),
              kSuccess);
    EXPECT_TRUE(cluster.volume.FindInode("/share/entry"));
  }
}

}  // namespace
}  // namespace godwit::files
