#include "file_store/location.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

// The save runs while the request's node is stalled, after each number of the request's events.
TEST_F(FileClusterTest, RenameOrLinkByPathThatOverlapsASaveSucceeds) {
  for (const auto method : {&FileService::RenamePath, &FileService::LinkPath}) {
    const bool is_link = method == &FileService::LinkPath;
    bool is_complete = false;
    for (int event_count = 0; !is_complete; ++event_count) {
      const std::string path = fmt::format("document-{}-{}", is_link, event_count);
      const std::string draft_path = path + ".tmp";
      const std::string backup_path = path + ".bak";
      SCOPED_TRACE(path);
      ASSERT_EQ(second.Create(path), kSuccess);
      ASSERT_EQ(second.Create(draft_path), kSuccess);
      RunUntilIdle();
      Future request(
          (first.service.*method)(*first.tree, path, backup_path, false, std::nullopt, nullptr));
      int remaining_count = event_count;
      ASSERT_TRUE(simulation.RunUntil([&] { return request.IsReady() || remaining_count-- == 0; }));
      is_complete = request.IsReady();
      const auto stall = simulation.StallStorage(NodeId{0});
      Future save(second.StartRename(draft_path, path, /*can_replace=*/true));
      RunUntilIdle();
      simulation.EndStall(stall);
      ASSERT_TRUE(simulation.RunUntil([&] { return request.IsReady() && save.IsReady(); }));
      EXPECT_EQ(request.GetResult(), kSuccess);
      EXPECT_EQ(save.GetResult(), kSuccess);
      EXPECT_EQ(second.Stat(backup_path), kSuccess);
    }
  }
}

// The rename that holds the directory's name lock waits, through another, for its addition lock.
TEST_F(FileClusterTest, DeletionDuringADirectorysRenameDoesNotDeadlock) {
  Client third = Connect(2);
  OpenFile directory = first.Open("directory", "d");
  const auto stall = StallCalls(1, FileOperation::kRename);
  Future rename(second.StartRename("directory", "DIRECTORY"));
  RunUntilIdle();
  const auto deleter_stall = simulation.StallStorage([count = 0](const FileCall& call) mutable {
    return ToInteger(call.caller.id) == 0 && call.operation == FileOperation::kList && count++ > 0;
  });
  Future deletion(first.service.SetDeletePending(directory.handle, true));
  RunUntilIdle();
  std::deque<std::string> paths;
  std::deque<Future<Status>> renames;
  const Directory root{.metadata = volume.FindInode("/share")->metadata};
  for (int index = 0; renames.size() < 32; ++index) {
    const std::string& path = paths.emplace_back(fmt::format("file{}", index));
    if (root.GetNameKey(path) < root.GetNameKey("directory")) continue;  // It is locked first.
    ASSERT_EQ(third.Create(path), kSuccess);
    renames.emplace_back(third.StartRename(path, paths.emplace_back("directory/" + path)));
    RunUntilIdle();
    renames.emplace_back(third.StartRename(path, "directory"));
    RunUntilIdle();
  }
  simulation.EndStall(deleter_stall);
  RunUntilIdle();
  ASSERT_FALSE(deletion.IsReady());
  simulation.EndStall(stall);
  simulation.RunFor(5s);
  ASSERT_TRUE(deletion.IsReady());
  EXPECT_EQ(deletion.GetResult(), kSuccess);
  EXPECT_EQ(rename.GetResult(), kSuccess);
  for (const auto& each : renames) EXPECT_TRUE(each.IsReady());
}

TEST_P(SemanticsTest, StateStaysWithARenamedFile) {
  OpenFile reader = second.Open("file", "r", "rd");
  EXPECT_EQ(reader.Rename("moved"), kAccessDenied);
  EXPECT_EQ(first.Rename("file", "DIRECTORY\\moved"), kSuccess);
  EXPECT_EQ(reader.GetInfo().path, "directory/moved");
  EXPECT_EQ(first.TryOpen("directory/moved", MakeOptions("w")), kSharingViolation);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w", "", Disposition::kCreate)), kSuccess);
  EXPECT_EQ(first.Delete("directory/moved"), kSuccess);
  EXPECT_EQ(reader.Read(), "old");
  EXPECT_EQ(reader.Close(), kSuccess);
  EXPECT_THAT(first.ListNames("directory"), ElementsAre());
  EXPECT_EQ(first.Stat("file"), kSuccess);
}

TEST_P(SemanticsTest, ReplacesOnlyAWritableFileWhoseHandlesShareDeletion) {
  volume.WriteFile("/share/target", "target");
  OpenFile target = second.Open("target", "r", "rw");
  EXPECT_EQ(first.Rename("file", "TARGET"), kObjectNameCollision);
  EXPECT_EQ(first.Rename("file", "TARGET", /*can_replace=*/true), kAccessDenied);
  EXPECT_EQ(first.Rename("file", "directory", /*can_replace=*/true), kAccessDenied);
  EXPECT_EQ(target.Close(), kSuccess);
  volume.FindInode("/share/target")->metadata.mode = 0444;
  EXPECT_EQ(first.Rename("file", "TARGET", /*can_replace=*/true), kAccessDenied);
  volume.FindInode("/share/target")->metadata.mode = 0644;
  ExpireCaches();
  EXPECT_EQ(first.Rename("file", "TARGET", /*can_replace=*/true), kSuccess);
  EXPECT_THAT(second.ListNames(""), ElementsAre("directory", "TARGET"));
  EXPECT_EQ(second.Open("target", "r").Read(), "old");
}

TEST_P(SemanticsTest, RenameChangesTheStoredCase) {
  EXPECT_EQ(first.Rename("file", "file"), kSuccess);
  EXPECT_EQ(first.Rename("file", "File"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "Directory"), kSuccess);
  EXPECT_THAT(second.ListNames(""), ElementsAre("Directory", "File"));
}

TEST_P(SemanticsTest, RenameOpensTheDestinationDirectory) {
  struct TestCase {
    const char* access;
    const char* share;
    Status expected;
  };
  constexpr TestCase kTestCases[] = {{"d", "rwd", kSharingViolation},
                                     {"r", "", kSharingViolation},
                                     {"rw", "rwd", kSuccess},
                                     {"", "", kSuccess}};
  for (const auto& [access, share, expected] : kTestCases) {
    volume.WriteFile("/share/file", "");
    OpenFile directory = second.Open("directory", access, share);
    EXPECT_EQ(first.Rename("file", "directory/file", /*can_replace=*/true), expected) << access;
    EXPECT_EQ(directory.Close(), kSuccess);
  }
}

TEST_P(SemanticsTest, DirectoryRenameRequiresNoHandleBelowIt) {
  volume.CreateDirectories("/share/directory/inner");
  OpenFile directory = second.Open("directory", "r");
  OpenFile file = second.Open("file", "");
  EXPECT_EQ(first.Rename("directory", "directory/inner/moved"), kAccessDenied);
  EXPECT_EQ(first.Rename("file", "directory/inner/file"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
  EXPECT_EQ(first.Rename("directory/inner/file", "directory2"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
  EXPECT_EQ(directory.GetInfo().path, "moved");
  EXPECT_EQ(file.GetInfo().path, "directory2");
}

TEST_P(SemanticsTest, OverlappingSharesSeeOneFile) {
  volume.WriteFile("/share/directory/file", "inner");
  Client inner = Connect(2, {.root_path = "/share//directory/"});
  EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
  OpenFile file = inner.Open("file", "r", "d");
  EXPECT_EQ(first.TryOpen("directory/file", MakeOptions("r")), kSharingViolation);
  EXPECT_EQ(first.Rename("directory/file", "outside"), kSuccess);
  inner.Open("", "r");
  EXPECT_EQ(file.Read(), "inner");
  EXPECT_EQ(file.GetInfo().path, "file");
}

TEST_F(FileClusterTest, SurvivorFindsAFileWhoseRenamerDied) {
  OpenFile survivor = second.Open("file", "rd");
  first.process.GetCounters().SetObserver([this](std::string_view name) {
    if (name == "files.renames") CrashNode(0);
  });
  const Future rename(first.StartRename("file", "moved"));
  RunUntilIdle();
  PublishView();
  EXPECT_EQ(second.Link("moved", "file"), kSuccess);
  EXPECT_EQ(survivor.SetDeletePending(), kSuccess);
  EXPECT_EQ(second.TryOpen("moved"), kDeletePending);
  EXPECT_EQ(survivor.Close(), kSuccess);
  EXPECT_THAT(second.ListNames(""), ElementsAre("directory", "file"));
}

TEST_F(FileClusterTest, DirectoryRenameDelaysOpensOfMembersAndJoiners) {
  volume.WriteFile("/share/directory/file", "");
  CrashNode(2);
  PublishView();
  const auto stall = StallCalls(0, FileOperation::kRename);
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  StartNode(2);
  PublishView();
  Client joiner = Connect(2);
  Future member_open(second.StartOpen("DIRECTORY/file", {}));
  Future joiner_open(joiner.StartOpen("directory/file", {}));
  EXPECT_EQ(joiner.TryOpen("file"), kSuccess);
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(member_open.GetResult()), kObjectPathNotFound);
  EXPECT_EQ(GetStatus(joiner_open.GetResult()), kObjectPathNotFound);
}

TEST_F(FileClusterTest, JoinerWaitsForAnEvictedNodesDirectoryRename) {
  volume.WriteFile("/share/directory/file", "");
  CrashNode(2);
  PublishView();
  const auto stall = StallCalls(1, FileOperation::kRename);
  Future rename(second.StartRename("directory", "moved"));
  RunUntilIdle();
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  StartNode(2);
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  Client joiner = Connect(2);
  EXPECT_EQ(joiner.TryOpen("file"), kSuccess);
  Future open(joiner.StartOpen("directory/file", {}));
  simulation.RunFor(5s);
  EXPECT_FALSE(open.IsReady());
  EXPECT_GT(joiner.GetCount("files.use_lock_waits"), 0);
  CrashNode(1);
  simulation.EndStall(stall);
  PublishView();
  RunUntilIdle();
  EXPECT_TRUE(open.IsReady());
}

TEST_F(FileClusterTest, RefusedDirectoryRenameDelaysNoOpen) {
  volume.WriteFile("/share/directory/file", "");
  volume.WriteFile("/share/other/file", "");
  first.Open("directory/file", "r");
  Client third = Connect(2);
  const auto stall = StallCalls(1, FileOperation::kCreate);
  const Future creation(second.StartOpen("new", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  Future in_use(first.StartRename("directory", "moved"));
  Future collision(first.StartRename("other", "file"));
  Future cycle(first.StartRename("other", "other/inner"));
  RunUntilIdle();
  Future first_open(third.StartOpen("directory/file", {}));
  Future second_open(third.StartOpen("other/file", {}));
  RunUntilIdle();
  EXPECT_TRUE(first_open.IsReady() && second_open.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(in_use.GetResult(), kAccessDenied);
  EXPECT_EQ(collision.GetResult(), kObjectNameCollision);
  EXPECT_EQ(cycle.GetResult(), kAccessDenied);
  EXPECT_EQ(first.GetCount("files.directory_rename_locks"), 0);
}

TEST_F(FileClusterTest, DirectoryRenameWaitsOnlyForOperationsBelowIt) {
  volume.CreateDirectories("/share/other");
  const auto stall = StallCalls(1, FileOperation::kCreate);
  Future creation(second.StartOpen("directory/new", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  Future related(first.StartRename("directory", "moved"));
  Future unrelated(first.StartRename("other", "renamed"));
  RunUntilIdle();
  EXPECT_EQ(unrelated.GetResult(), kSuccess);
  EXPECT_FALSE(related.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
  EXPECT_EQ(related.GetResult(), kAccessDenied);
}

TEST_F(FileClusterTest, DirectoryRenameWaitsForTheUnlinkOfAFileThatWasMovedBelowIt) {
  OpenFile reader = second.Open("file", "r");
  ASSERT_EQ(first.Rename("file", "directory/file"), kSuccess);
  ASSERT_EQ(first.Delete("directory/file"), kSuccess);
  const auto stall = simulation.StallStorage(NodeId{1});
  Future close(second.service.Close(reader.handle));
  RunUntilIdle();
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(close.GetResult(), kSuccess);
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_THAT(first.ListNames("moved"), ElementsAre());
}

TEST_F(FileClusterTest, DirectoryRenameFindsOneOfManyHandlesWhileOthersClose) {
  volume.WriteFile("/share/directory/file", "");
  std::deque<Handle*> handles;
  for (int index = 0; index < 7000; ++index) handles.push_back(&first.Open("file", "").handle);
  OpenFile held = first.Open("directory/file", "");
  Future rename(first.StartRename("directory", "moved"));
  std::deque<Future<Status>> closes;
  EXPECT_TRUE(simulation.RunUntil([&] {
    for (int index = 0; index < 30 && !handles.empty(); ++index, handles.pop_front()) {
      closes.emplace_back(first.service.Close(*handles.front()));
    }
    return rename.IsReady();
  }));
  EXPECT_EQ(rename.GetResult(), kAccessDenied);
  EXPECT_EQ(held.Close(), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
}

TEST_F(FileClusterTest, DirectoryRenameDelaysOpensUntilItsNodeIsDeclaredDead) {
  volume.WriteFile("/share/directory/file", "");
  StallCalls(0, FileOperation::kRename);
  const Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  PublishView(/*evicted_node=*/0);
  Future open(second.StartOpen("directory/file", {}));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  CrashNode(0);
  PublishView();
  RunUntilIdle();
  EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
}

TEST_F(FileClusterTest, DirectoryRenameWaitsUntilAnEvictedNodeIsDeclaredDead) {
  second.Open("directory/file", MakeOptions("rw", "", Disposition::kCreate));
  PublishView(/*evicted_node=*/1);
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  EXPECT_FALSE(rename.IsReady());
  CrashNode(1);
  PublishView();
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
}

TEST_F(FileClusterTest, DirectoryRenameDoesNotAwaitANodeWhoseLeaseHasEnded) {
  second.Open("other", MakeOptions("rw", "", Disposition::kCreate));
  EXPECT_EQ(second.Stat("directory/absent"), kObjectNameNotFound);
  EXPECT_EQ(second.Stat("file"), kSuccess);
  PublishView(/*evicted_node=*/1);
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  EXPECT_FALSE(rename.IsReady());
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  RunUntilIdle();
  ASSERT_TRUE(rename.IsReady());
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(first.Rename("moved", "directory"), kSuccess);
}

TEST_F(FileClusterTest, DirectoryRenameAwaitsAnEvictedNodesDeletion) {
  OpenFile file = second.Open("directory/file", MakeOptions("d", "", Disposition::kCreate));
  EXPECT_EQ(file.SetDeletePending(), kSuccess);
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  Future rename(first.StartRename("directory", "moved"));
  simulation.RunFor(5s);
  EXPECT_FALSE(rename.IsReady());
  CrashNode(1);
  PublishView();
  simulation.RunFor(1s);
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_THAT(first.ListNames("moved"), testing::IsEmpty());
}

TEST_F(FileClusterTest, DirectoryRenameAwaitsAnEvictedNodesRenameOfASubdirectory) {
  volume.CreateDirectories("/share/directory/child");
  const auto stall = StallCalls(1, FileOperation::kRename);
  Future inner(second.StartRename("directory/child", "directory/other"));
  RunUntilIdle();
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  Future rename(first.StartRename("directory", "moved"));
  simulation.RunFor(5s);
  EXPECT_FALSE(rename.IsReady());
  CrashNode(1);
  simulation.EndStall(stall);
  PublishView();
  simulation.RunFor(1s);
  EXPECT_EQ(rename.GetResult(), kSuccess);
}

// An open of "file" on node 0 that denies write access, and that a rename overtakes.
class OvertakenOpenTest : public FileClusterTest {
 protected:
  OvertakenOpenTest() : FileClusterTest({}, kLocalFuseMount) {}

  // An open reads the file's metadata and attribute keys before its grant, and its metadata after.
  auto StallMetadataCalls(int unstalled_count) {
    return simulation.StallStorage([=, count = 0](const FileCall& call) mutable {
      return call.caller.id == NodeId{0} && call.operation == FileOperation::kGetMetadata &&
             call.path == "/share/file" && ++count > unstalled_count;
    });
  }

  Task<Result<OpenResult>> StartOpen() { return first.StartOpen("file", MakeOptions("r", "rd")); }

  // Starts `request` while an open that was granted after the rename to "moved" verifies its name.
  template <typename Value>
  Value RunDuringStaleGrant(Task<Value> request);
};

TEST_F(OvertakenOpenTest, OpenThatHasCausedRefusalFollowsTheFile) {
  const auto stall = StallMetadataCalls(2);
  Future open(StartOpen());
  RunUntilIdle();
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w")), kSharingViolation);
  EXPECT_EQ(second.Rename("file", "moved"), kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  ASSERT_EQ(GetStatus(open.GetResult()), kSuccess);
  EXPECT_EQ(first.service.GetHandleInfo(*open.GetResult()->handle).path, "moved");
}

template <typename Value>
Value OvertakenOpenTest::RunDuringStaleGrant(Task<Value> request) {
  const auto lookup_stall = StallMetadataCalls(0);
  Future stale_open(StartOpen());
  RunUntilIdle();
  EXPECT_EQ(second.Rename("file", "moved"), kSuccess);
  const auto verification_stall = simulation.StallStorage([this](const FileCall& call) {
    return call.caller.id == NodeId{0} && first.service.GetHandleCount() > 0;
  });
  simulation.EndStall(lookup_stall);
  RunUntilIdle();
  EXPECT_EQ(first.service.GetHandleCount(), 1);
  Future answer(std::move(request));
  RunUntilIdle();
  simulation.EndStall(verification_stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(stale_open.GetResult()), kObjectNameNotFound);
  return answer.GetResult();
}

TEST_F(OvertakenOpenTest, GrantAfterTheRenameRefusesNoOpen) {
  EXPECT_EQ(GetStatus(RunDuringStaleGrant(second.StartOpen("moved", MakeOptions("w")))), kSuccess);
}

// The second stale open starts after the request's drain, which therefore does not wait for it.
TEST_F(OvertakenOpenTest, GrantAfterASecondRenameRefusesNoOpen) {
  Client third = Connect(2);
  // Renames `name` to `new_name` during an open's lookup, and stalls the open after its grant.
  const auto start_stale_open = [&](Client& client, std::string_view name,
                                    std::string_view new_name,
                                    std::optional<Future<Result<OpenResult>>>& open) {
    const NodeId node = client.process.GetMember().id;
    const auto lookup_stall = simulation.StallStorage([=](const FileCall& call) {
      return call.caller.id == node && call.operation == FileOperation::kGetMetadata &&
             call.path.ends_with(name);
    });
    open.emplace(client.StartOpen(name, MakeOptions("r", "rd")));
    RunUntilIdle();
    EXPECT_EQ(second.Rename(name, new_name), kSuccess);
    const auto verification_stall = simulation.StallStorage([=, &client](const FileCall& call) {
      return call.caller.id == node && client.service.GetHandleCount() > 0;
    });
    simulation.EndStall(lookup_stall);
    RunUntilIdle();
    return verification_stall;
  };

  std::array<std::optional<Future<Result<OpenResult>>>, 2> stale_opens;
  const auto first_stall = start_stale_open(first, "file", "moved", stale_opens[0]);
  Future request(second.StartOpen("moved", MakeOptions("w")));
  RunUntilIdle();
  EXPECT_EQ(second.Rename("moved", "other"), kSuccess);
  const auto second_stall = start_stale_open(third, "other", "moved", stale_opens[1]);
  for (const auto stall : {first_stall, second_stall}) {
    simulation.EndStall(stall);
    RunUntilIdle();
  }
  for (auto& open : stale_opens) EXPECT_EQ(GetStatus(open->GetResult()), kObjectNameNotFound);
  EXPECT_EQ(GetStatus(request.GetResult()), kSuccess);
}

TEST_F(OvertakenOpenTest, GrantAfterTheRenameRefusesNoReplacement) {
  ASSERT_EQ(second.Create("new"), kSuccess);
  EXPECT_EQ(RunDuringStaleGrant(second.StartRename("new", "moved", /*can_replace=*/true)),
            kSuccess);
}

// The overwrite of "report" is granted between the link and the unlink of a rename that is undone.
TEST(UndoneRenameTest, OpenOfAnUndoneNameDoesNotFollowALaterRename) {
  int stalled_open_count = 0;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    FileCluster cluster({}, seed);
    Client first = cluster.Connect(0);
    Client second = cluster.Connect(1);
    cluster.volume.DisableNoReplaceRename();
    cluster.volume.SetFaultInjector([](const FileCall& call) {
      const bool should_fail =
          call.operation == FileOperation::kUnlink && call.path == "/share/file";
      return should_fail ? std::optional(simulation::FileFault{}) : std::nullopt;
    });
    const auto unlink_stall = cluster.StallCalls(0, FileOperation::kUnlink);
    const Future rename(first.StartRename("file", "report"));
    cluster.RunUntilIdle();
    Future open(second.StartOpen("report", MakeOptions("w", "rwd", Disposition::kOverwriteIf)));
    cluster.RunUntilIdle();
    ASSERT_FALSE(open.IsReady());
    const auto open_stall = cluster.simulation.StallStorage([](const FileCall& call) {
      return ToInteger(call.caller.id) == 1 && call.path == "/share/report" &&
             call.operation == FileOperation::kOpen;
    });
    cluster.simulation.EndStall(unlink_stall);
    cluster.simulation.RunFor(4s);
    cluster.volume.SetFaultInjector(nullptr);
    ASSERT_EQ(first.Rename("file", "final"), kSuccess);
    // If the link's names are resolved first, the open creates a file instead.
    stalled_open_count += open.IsReady() ? 0 : 1;
    cluster.simulation.EndStall(open_stall);
    cluster.RunUntilIdle();
    EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
    EXPECT_EQ(cluster.volume.ReadFile("/share/final"), "old");
    EXPECT_EQ(cluster.volume.ReadFile("/share/report"), "");
  }
  EXPECT_GT(stalled_open_count, 0);
}

}  // namespace
}  // namespace godwit::files
