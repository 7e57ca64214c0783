#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr OpenOptions kDeleteOnClose{.access = AccessMask::kDelete, .is_delete_on_close = true};

TEST_P(SemanticsTest, DeletePendingLinkIsRemovedByItsLastClose) {
  OpenFile attribute_only = second.Open("file", "");
  OpenFile reader = second.Open("file", "r");
  EXPECT_EQ(first.Delete("file"), kSuccess);
  EXPECT_EQ(first.TryOpen("FILE"), kDeletePending);
  EXPECT_EQ(first.Create("file"), kDeletePending);
  EXPECT_TRUE(reader.GetInfo().is_delete_pending);
  EXPECT_EQ(reader.Read(), "old");
  EXPECT_EQ(reader.Close(), kSuccess);
  EXPECT_EQ(first.Stat("file"), kSuccess);
  EXPECT_EQ(attribute_only.Close(), kSuccess);
  EXPECT_EQ(first.Stat("file"), kObjectNameNotFound);
}

TEST_P(SemanticsTest, DeleteOnCloseIsPrivateToItsHandle) {
  OpenFile file = first.Open("file", kDeleteOnClose);
  OpenFile other = second.Open("file", "r");
  EXPECT_EQ(file.SetDeletePending(false), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(first.TryOpen("file"), kDeletePending);
  EXPECT_EQ(other.Close(), kSuccess);
  EXPECT_EQ(first.TryOpen("file"), kObjectNameNotFound);
}

TEST_P(SemanticsTest, AnotherHandleClearsTheDisposition) {
  OpenFile other = second.Open("file", "d");
  EXPECT_EQ(first.Delete("file"), kSuccess);
  EXPECT_EQ(other.SetDeletePending(false), kSuccess);
  EXPECT_EQ(other.Close(), kSuccess);
  EXPECT_EQ(first.TryOpen("file"), kSuccess);
}

TEST_F(FileClusterTest, RefusesInvalidDeletions) {
  EXPECT_EQ(first.Open("file", "rw").SetDeletePending(), kAccessDenied);
  EXPECT_EQ(first.TryOpen("file", {.is_delete_on_close = true}), kInvalidParameter);
  EXPECT_EQ(
      first.TryOpen("new", {.disposition = Disposition::kCreate, .is_created_read_only = true}),
      kSuccess);
  EXPECT_EQ(first.TryOpen("new", kDeleteOnClose), kCannotDelete);
  EXPECT_EQ(first.Delete(""), kAccessDenied);
  EXPECT_EQ(first.TryOpen("", kDeleteOnClose), kAccessDenied);
}

TEST_P(SemanticsTest, DeletesOnlyEmptyDirectories) {
  EXPECT_EQ(second.Create("directory/file"), kSuccess);
  EXPECT_EQ(first.Delete("directory"), kDirectoryNotEmpty);
  EXPECT_EQ(first.TryOpen("directory", kDeleteOnClose), kSuccess);
  EXPECT_EQ(second.Delete("directory/file"), kSuccess);

  OpenFile directory = first.Open("directory", "d");
  EXPECT_EQ(directory.SetDeletePending(), kSuccess);
  EXPECT_EQ(second.Create("directory/file"), kDeletePending);
  EXPECT_EQ(second.Rename("file", "directory/file"), kDeletePending);
  EXPECT_EQ(directory.Rename("other"), kAccessDenied);
  EXPECT_EQ(directory.Close(), kSuccess);
  EXPECT_THAT(second.ListNames(""), ElementsAre("file"));
}

TEST_P(SemanticsTest, HardLinksShareLocksButNotDeletion) {
  EXPECT_EQ(first.Link("directory", "link"), kFileIsADirectory);
  EXPECT_EQ(first.Create("Link"), kSuccess);
  EXPECT_EQ(first.Link("file", "link"), kObjectNameCollision);
  EXPECT_EQ(first.Link("file", "link", /*can_replace=*/true), kSuccess);
  OpenFile link = second.Open("link", "r", "rd");
  EXPECT_EQ(first.TryOpen("file", MakeOptions("w")), kSharingViolation);
  EXPECT_EQ(first.Delete("file"), kSuccess);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "Link"));
  EXPECT_EQ(link.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/Link"), "old");
  EXPECT_EQ(volume.FindInode("/share/Link")->metadata.link_count, 1);
}

TEST_F(FileClusterTest, OpenAwaitsTheOutcomeOfAnUnlink) {
  for (const Status expected : {kSuccess, kObjectNameNotFound}) {
    volume.SetFaultInjector([=](const FileCall& call) -> std::optional<simulation::FileFault> {
      if (call.operation != FileOperation::kUnlink || call.path != "/share/file" ||
          expected != kSuccess)
        return std::nullopt;
      return simulation::FileFault{};
    });
    const auto stall = StallCalls(0, FileOperation::kUnlink);
    const Future deletion(first.service.DeletePath(*first.tree, "file"));
    RunUntilIdle();
    Future open(second.StartOpen("file", {}));
    simulation.RunFor(10s);
    simulation.EndStall(stall);
    RunUntilIdle();
    ASSERT_EQ(GetStatus(open.GetResult()), expected);
    if (expected != kSuccess) continue;
    EXPECT_EQ(simulation.RunTask(second.service.Close(*open.GetResult()->handle)), kSuccess);
  }
}

TEST_F(FileClusterTest, SurvivorCompletesTheDeletionOfADeadNode) {
  OpenFile survivor = second.Open("file", "r");
  EXPECT_EQ(first.Open("file", "d").SetDeletePending(), kSuccess);
  CrashNode(0);
  PublishView();
  EXPECT_EQ(survivor.Close(), kSuccess);
  EXPECT_EQ(second.Stat("file"), kObjectNameNotFound);
}

TEST_F(FileClusterTest, SurvivorRemovesTheFilesOfACrashedReader) {
  constexpr int kFileCount = 12;  // Their records have different masters.
  Client survivor = Connect(1);
  Client reader = Connect(0);
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = fmt::format("directory/{}", index);
    volume.WriteFile("/share/" + name, "old");
    reader.Open(name, "r");
    ASSERT_EQ((index % 2 == 0 ? survivor : reader).Delete(name), kSuccess);
  }
  CrashNode(0);
  PublishView();
  RunUntilIdle();
  EXPECT_EQ(survivor.ListNames("directory"), std::vector<std::string>());
}

// Crashes the deleting node after `event_count` events, while another node creates the name again.
// Returns true if the deletion had completed.
bool InterruptDeletion(int creator_id, int event_count) {
  FileCluster cluster;
  cluster.volume.DisableBirthTimes();
  cluster.volume.WriteFile("/share/reused", "old");
  Client deleter = cluster.Connect(0);
  Client creator = cluster.Connect(creator_id);
  cluster.RunUntilIdle();
  OpenFile file = deleter.Open("reused", "d");
  EXPECT_EQ(file.SetDeletePending(), kSuccess);
  const Future close(file.service.Close(file.handle));
  EXPECT_TRUE(cluster.simulation.RunUntil([&] { return close.IsReady() || event_count-- == 0; }));
  const bool is_unlinked = !cluster.volume.FindInode("/share/reused");
  cluster.CrashNode(0);
  // The adopter opens the share's directory first. Until that ends, the creator gets ahead of it.
  const auto stall = cluster.simulation.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kOpen && call.path == "/share";
  });
  cluster.PublishView();
  std::optional<Future<Result<OpenResult>>> creation;
  if (is_unlinked)
    creation.emplace(creator.StartOpen("reused", {.disposition = Disposition::kCreate}));
  cluster.RunUntilIdle();
  cluster.simulation.EndStall(stall);
  cluster.simulation.RunFor(60s);
  if (creation) EXPECT_EQ(GetStatus(creation->GetResult()), kSuccess);
  EXPECT_EQ(cluster.volume.FindInode("/share/reused") != nullptr, is_unlinked);
  return close.IsReady();
}

TEST(DeletionTest, AdoptedDeletionSparesANewFileWithTheSameNameAndInodeNumber) {
  for (const int creator_id : {1, 2}) {
    bool is_complete = false;
    for (int event_count = 0; !is_complete && !HasFailure(); ++event_count) {
      SCOPED_TRACE(fmt::format("creator_id={} event_count={}", creator_id, event_count));
      is_complete = InterruptDeletion(creator_id, event_count);
    }
  }
}

TEST(DeletionTest, CreationRejectsTheInodeNumberOfADirectoryThatAnUnfencedNodeIsRemoving) {
  for (int silent_id = 0; silent_id < FileCluster::kNodeCount; ++silent_id) {
    SCOPED_TRACE(silent_id);
    FileCluster cluster;
    Client deleter = cluster.Connect(silent_id);
    Client creator = cluster.Connect((silent_id + 1) % FileCluster::kNodeCount);
    OpenFile deleted = deleter.Open("directory", kDeleteOnClose);
    ASSERT_EQ(creator.TryOpen("directory"), kSuccess);  // The record returns to its master.
    cluster.StallCalls(silent_id, FileOperation::kSync);
    const Future close(deleted.service.Close(deleted.handle));
    cluster.RunUntilIdle();
    ASSERT_EQ(cluster.volume.FindInode("/share/directory"), nullptr);
    cluster.PublishView(silent_id, /*has_lease_ended=*/true);
    Future creation(creator.service.CreateDirectory(*creator.tree, "new"));
    cluster.simulation.RunFor(2s);
    ASSERT_TRUE(creation.IsReady());
    EXPECT_EQ(creation.GetResult(), kSuccess);
    EXPECT_EQ(creator.GetCount("files.rejected_inodes"), 1);
  }
}

TEST_F(FileClusterTest, DeletionDoesNotWaitForASilentNodeThatHasDeletedItsInodeNumber) {
  constexpr int kFileCount = 12;  // Their records have different masters.
  const auto create_files = [](Client& client) {
    std::vector<OpenFile> files;
    files.reserve(kFileCount);
    for (int index = 0; index < kFileCount; ++index) {
      files.push_back(
          client.Open(std::to_string(index), MakeOptions("wd", "", Disposition::kCreate)));
    }
    return files;
  };
  for (OpenFile& file : create_files(first)) {
    ASSERT_EQ(file.SetDeletePending(), kSuccess);
    ASSERT_EQ(file.Close(), kSuccess);
  }
  std::vector<OpenFile> files = create_files(second);
  RunUntilIdle();
  SetIsolated(0, true);
  for (OpenFile& file : files) {
    const Future deletion(file.service.SetDeletePending(file.handle, true));
    simulation.RunFor(500ms);
    ASSERT_TRUE(deletion.IsReady());
  }
}

TEST_F(FileClusterTest, SurvivorKeepsAnotherFileThatHasTakenTheName) {
  Client survivor = Connect(1);
  Connect(0).Open("file", "r");
  ASSERT_EQ(survivor.Delete("file"), kSuccess);
  CrashNode(0);
  volume.CreateHardLink("/share/directory/old", "/share/file");  // Its inode is not reused.
  volume.FindInode("/share")->entries.erase("file");
  volume.WriteFile("/share/file", "new");
  PublishView();
  RunUntilIdle();
  EXPECT_EQ(survivor.Open("file", "r").Read(), "new");
}

// Each close checks for a reused inode number while it waits, and those checks wait too.
TEST_F(FileClusterTest, RemovalThatWaitsThroughATakeoverIsCompleted) {
  Client third = Connect(2);
  std::deque<OpenFile> directories;
  for (const std::string name : {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}) {
    OpenOptions options = MakeOptions("d", "rwd", Disposition::kCreate);
    options.kind = FileKind::kDirectory;
    ASSERT_EQ(directories.emplace_back(first.Open(name, options)).SetDeletePending(),
              Status::kSuccess);
    ASSERT_NE(third.Stat(name + "/absent"), Status::kSuccess);  // The removal recalls this path.
  }
  simulation.GetNetwork().HoldLink(NodeId{2}, NodeId{0});
  simulation.GetNetwork().HoldLink(NodeId{2}, NodeId{1});
  std::deque<Future<Status>> closes;
  for (OpenFile& directory : directories)
    closes.emplace_back(first.service.Close(directory.handle));
  simulation.RunFor(500ms);
  SetIsolated(2, true);
  simulation.RunFor(500ms);
  CrashNode(2);
  PublishView();
  simulation.RunFor(1s);
  for (Future<Status>& close : closes) EXPECT_EQ(close.GetResult(), Status::kSuccess);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file"));
}

}  // namespace
}  // namespace godwit::files
