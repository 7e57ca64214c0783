// Changes of names that a crash interrupts after each of their events.

#include "intent_log/log_file.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;
using testing::AnyOf;

// Calls `interrupt(event_count)` with increasing counts until it returns true.
void InterruptAfterEachEvent(const std::function<bool(int)>& interrupt) {
  bool is_complete = false;
  for (int event_count = 0; !is_complete && !testing::Test::HasFailure(); ++event_count) {
    SCOPED_TRACE(fmt::format("event_count={}", event_count));
    is_complete = interrupt(event_count);
  }
}

// Returns true if `request` had completed before the crash of node 0, or of all nodes.
bool CrashDuringRequest(FileCluster& cluster, Task<Status> request, int event_count,
                        bool crashes_all_nodes) {
  Future result(std::move(request));
  EXPECT_TRUE(cluster.simulation.RunUntil([&] { return result.IsReady() || event_count-- == 0; }));
  const int node_count = crashes_all_nodes ? FileCluster::kNodeCount : 1;
  for (int node = 0; node < node_count; ++node) cluster.CrashNode(node);
  for (int node = 0; crashes_all_nodes && node < node_count; ++node) cluster.StartNode(node);
  cluster.PublishView();
  if (result.IsReady()) EXPECT_EQ(result.GetResult(), kSuccess);
  return result.IsReady();
}

void ExpectNoLeftovers(FileCluster& cluster) {
  cluster.RunUntilIdle();
  EXPECT_FALSE(cluster.volume.FindInode("/share/.godwit:links"));
  // A dead node's log is deleted once its intents have ended.
  cluster.simulation.RunFor(5s);
  const auto& logs = cluster.volume.FindInode("/cluster/intent-logs")->entries;
  for (const auto& [name, log] : logs)
    EXPECT_TRUE(intent_log::ParseLogFile(log->data).value().intents.IsEmpty()) << name;
}

class NameRecoveryTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CrashesAllNodes, NameRecoveryTest, testing::Bool());

TEST_P(NameRecoveryTest, SaveOverAHardLinkedFileOnCephFuseKeepsTheName) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "fuse.ceph-fuse"});
    cluster.volume.WriteFile("/share/temporary", "new");
    Client saver = cluster.Connect(0);
    EXPECT_EQ(saver.Link("file", "link"), kSuccess);
    const bool is_complete =
        CrashDuringRequest(cluster, saver.StartRename("temporary", "FILE", /*can_replace=*/true),
                           event_count, GetParam());
    Client reader = cluster.Connect(1);
    EXPECT_THAT(reader.ListNames(""), AnyOf(ElementsAre("directory", "file", "link", "temporary"),
                                            ElementsAre("directory", "FILE", "link")));
    ExpectNoLeftovers(cluster);
    EXPECT_EQ(cluster.volume.ReadFile("/share/file").value_or("old"), "old");
    EXPECT_EQ(cluster.volume.ReadFile("/share/FILE").value_or("new"), "new");
    return is_complete;
  });
}

TEST_P(NameRecoveryTest, RenameByLinkAndUnlinkLeavesOneName) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
    cluster.volume.DisableNoReplaceRename();
    Client renamer = cluster.Connect(0);
    const bool is_complete =
        CrashDuringRequest(cluster, renamer.StartRename("file", "new"), event_count, GetParam());
    EXPECT_THAT(cluster.Connect(1).ListNames(""),
                AnyOf(ElementsAre("directory", "file"), ElementsAre("directory", "new")));
    ExpectNoLeftovers(cluster);
    return is_complete;
  });
}

TEST_P(NameRecoveryTest, FileThatOpensAfterAnInterruptedDeletionIsNotDeletedLater) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster;
    Client deleter = cluster.Connect(0);
    OpenFile file = deleter.Open("file", "d");
    const bool is_complete = CrashDuringRequest(
        cluster, file.service.SetDeletePending(file.handle, true), event_count, GetParam());
    const bool exists = cluster.Connect(1).TryOpen("file", MakeOptions("rw")) == kSuccess;
    EXPECT_FALSE(exists && is_complete);
    cluster.CrashNode(2);
    cluster.PublishView();
    ExpectNoLeftovers(cluster);
    EXPECT_EQ(cluster.volume.FindInode("/share/file") != nullptr, exists);
    return is_complete;
  });
}

void FailCalls(simulation::Volume& volume, FileOperation operation, std::string_view prefix) {
  volume.SetFaultInjector([=](const FileCall& call) {
    const bool should_fail = call.operation == operation && call.path.starts_with(prefix);
    return should_fail ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
}

void ExpectRequestsForFileFail(Client& client) {
  EXPECT_EQ(client.TryOpen("file", MakeOptions("w", "", Disposition::kOverwriteIf)),
            kUnexpectedIoError);
  EXPECT_EQ(client.Rename("directory/draft", "file", /*can_replace=*/true), kUnexpectedIoError);
}

TEST_F(FileClusterTest, NoSavePrecedesARenamesFailingRecovery) {
  ASSERT_EQ(first.Create("directory/draft"), kSuccess);
  volume.DisableNoReplaceRename();
  FailCalls(volume, FileOperation::kUnlink, "/share");
  ASSERT_EQ(first.Rename("file", "backup"), kUnexpectedIoError);
  simulation.RunFor(20s);
  ExpectRequestsForFileFail(second);
  EXPECT_EQ(second.Create("unrelated"), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_THAT(second.ListNames(""), ElementsAre("backup", "directory", "unrelated"));
}

TEST_F(FileClusterTest, NoSaveAtANewMemberPrecedesARenamesFailingRecovery) {
  ASSERT_EQ(first.Create("directory/draft"), kSuccess);
  volume.DisableNoReplaceRename();
  FailCalls(volume, FileOperation::kUnlink, "/share");
  ASSERT_EQ(first.Rename("file", "backup"), kUnexpectedIoError);
  CrashNode(2);
  StartNode(2);
  PublishView();
  Client joiner = Connect(2);
  ExpectRequestsForFileFail(joiner);
  CrashNode(0);
  PublishView();
  ExpectRequestsForFileFail(joiner);
  volume.SetFaultInjector(nullptr);
  EXPECT_THAT(joiner.ListNames(""), ElementsAre("backup", "directory"));
  ExpectNoLeftovers(*this);
}

TEST_F(FileClusterTest, OpenThatIsGrantedAtARenamersDeathFollowsTheRecovery) {
  volume.DisableNoReplaceRename();
  StallCalls(0, FileOperation::kUnlink);
  const Future rename(first.StartRename("file", "backup"));
  RunUntilIdle();
  PublishView(/*evicted_node=*/0, /*has_lease_ended=*/true);
  Future save(second.StartOpen("file", MakeOptions("w", "", Disposition::kOverwriteIf)));
  RunUntilIdle();
  ASSERT_FALSE(save.IsReady());
  const auto stall = simulation.StallStorage(
      [](const FileCall& call) { return call.operation == FileOperation::kUnlink; });
  CrashNode(0);
  PublishView();
  RunUntilIdle();
  simulation.EndStall(stall);
  simulation.RunFor(1s);
  EXPECT_EQ(GetStatus(save.GetResult()), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "");
  EXPECT_EQ(volume.ReadFile("/share/backup"), "old");
}

TEST(SplitRenameTest, SaveUnderTheNewNameSurvivesTheSecondStep) {
  for (const bool has_links : {true, false}) {
    for (const std::errc error : {std::errc(), std::errc::io_error, std::errc::permission_denied}) {
      SCOPED_TRACE(fmt::format("has_links={} error={}", has_links, ToInteger(error)));
      FileCluster cluster;
      cluster.volume.DisableNoReplaceRename();
      Client renamer = cluster.Connect(0);
      Client saver = cluster.Connect(1);
      const auto is_second_step = [&](const FileCall& call) {
        return call.operation == (has_links ? FileOperation::kUnlink : FileOperation::kRename) &&
               cluster.volume.FindInode("/share/report");
      };
      bool should_fail = error != std::errc();
      cluster.volume.SetFaultInjector(
          [&](const FileCall& call) -> std::optional<simulation::FileFault> {
            if (!has_links && call.operation == FileOperation::kLink)
              return {{std::errc::operation_not_permitted}};
            if (is_second_step(call) && std::exchange(should_fail, false)) return {{error}};
            return std::nullopt;
          });
      const auto stall = cluster.simulation.StallStorage(is_second_step);
      const Future rename(renamer.StartRename("file", "report"));
      cluster.RunUntilIdle();
      Future open(saver.StartOpen("report", MakeOptions("w", "rd", Disposition::kOverwriteIf)));
      cluster.RunUntilIdle();
      cluster.simulation.EndStall(stall);
      cluster.simulation.RunFor(1s);
      ASSERT_EQ(GetStatus(open.GetResult()), kSuccess);
      OpenFile file{cluster.simulation, saver.service, *open.GetResult()->handle};
      EXPECT_EQ(file.Write("saved"), kSuccess);
      EXPECT_EQ(file.Close(), kSuccess);
      EXPECT_EQ(cluster.volume.ReadFile("/share/report"), "saved");
      EXPECT_EQ(cluster.volume.ReadFile("/share/file").value_or("old"), "old");
      cluster.volume.SetFaultInjector(nullptr);
    }
  }
}

TEST_F(FileClusterTest, FailedChangeOfCaseKeepsTheFileWhereRenamesAreSplit) {
  volume.DisableNoReplaceRename();
  ASSERT_EQ(first.Rename("file", "plan"), kSuccess);
  FailCalls(volume, FileOperation::kRename, "/share");
  ASSERT_EQ(first.Rename("plan", "PLAN"), kUnexpectedIoError);
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(5s);
  EXPECT_THAT(second.ListNames(""), ElementsAre("directory", "plan"));
}

TEST(FailingRecoveryTest, NoSavePrecedesADeletionsRestoration) {
  for (const FileOperation operation : {FileOperation::kList, FileOperation::kRead}) {
    FileCluster cluster;
    Client deleter = cluster.Connect(0);
    ASSERT_EQ(deleter.Create("directory/draft"), kSuccess);
    OpenFile file = deleter.Open("file", "d");
    FailCalls(cluster.volume, operation, "/cluster/intent-logs");
    ASSERT_TRUE(CrashDuringRequest(cluster, file.service.SetDeletePending(file.handle, true),
                                   /*event_count=*/-1, /*crashes_all_nodes=*/true));
    Client saver = cluster.Connect(1);
    cluster.simulation.RunFor(20s);
    ExpectRequestsForFileFail(saver);
    cluster.volume.SetFaultInjector(nullptr);
    EXPECT_EQ(saver.Create("file"), kSuccess);
    cluster.simulation.RunFor(5s);
    EXPECT_EQ(saver.Stat("file"), kSuccess);
  }
}

TEST_P(NameRecoveryTest, NodeThatCannotReadTheIntentsServesRecoveredNames) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
    cluster.volume.DisableNoReplaceRename();
    cluster.volume.WriteFile("/share/deleted", "");
    Client renamer = cluster.Connect(0);
    OpenFile file = renamer.Open("deleted", "d");
    EXPECT_EQ(cluster.simulation.RunTask(file.service.SetDeletePending(file.handle, true)),
              kSuccess);
    cluster.volume.SetFaultInjector([](const FileCall& call) {
      const bool should_fail =
          ToInteger(call.caller.id) == 1 && call.path.starts_with("/cluster/intent-logs") &&
          (call.operation == FileOperation::kList || call.operation == FileOperation::kRead);
      return should_fail ? std::optional(simulation::FileFault{}) : std::nullopt;
    });
    const bool is_complete =
        CrashDuringRequest(cluster, renamer.StartRename("file", "new"), event_count, GetParam());
    Client reader = cluster.Connect(1);
    EXPECT_EQ(reader.Create("directory/saved"), kSuccess);
    EXPECT_NE(reader.TryOpen("deleted", MakeOptions("r")), kSuccess);
    cluster.simulation.RunFor(2s);
    EXPECT_THAT(reader.ListNames(""),
                AnyOf(ElementsAre("directory", "file"), ElementsAre("directory", "new")));
    EXPECT_EQ(reader.Create("deleted"), kSuccess);
    cluster.volume.SetFaultInjector(nullptr);
    cluster.simulation.RunFor(5s);
    EXPECT_EQ(reader.Stat("deleted"), kSuccess);
    ExpectNoLeftovers(cluster);
    return is_complete;
  });
}

TEST(SplitRenameTest, SaveUnderTheNewNameOfAnUndoneRenameKeepsTheSource) {
  for (const bool does_renamer_crash : {false, true}) {
    SCOPED_TRACE(does_renamer_crash);
    FileCluster cluster;
    cluster.volume.DisableNoReplaceRename();
    Client renamer = cluster.Connect(0);
    Client saver = cluster.Connect(1);
    std::ignore = saver.Open("file", "r");  // The record then survives the renamer.
    FailCalls(cluster.volume, FileOperation::kUnlink, "/share/file");
    const auto stall = cluster.StallCalls(0, FileOperation::kUnlink);
    const Future rename(renamer.StartRename("file", "report"));
    cluster.RunUntilIdle();
    Future open(saver.StartOpen("report", MakeOptions("w", "rwd", Disposition::kOverwriteIf)));
    cluster.RunUntilIdle();
    if (does_renamer_crash) {
      cluster.CrashNode(0);
      cluster.PublishView();
    }
    cluster.simulation.EndStall(stall);
    cluster.simulation.RunFor(4s);
    ASSERT_EQ(GetStatus(open.GetResult()), kSuccess);
    EXPECT_EQ(cluster.volume.ReadFile("/share/report"), "");
    EXPECT_EQ(cluster.volume.ReadFile("/share/file"), "old");
  }
}

TEST_P(NameRecoveryTest, SaveOnNfsNeedsNoSpaceOnTheClusterVolume) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
    cluster.volume.WriteFile("/share/temporary", "new");
    Client saver = cluster.Connect(0);
    cluster.RunUntilIdle();
    cluster.volume.SetCapacity(3 * 2 * intent_log::kMinSegmentSize);
    const bool is_complete =
        CrashDuringRequest(cluster, saver.StartRename("temporary", "FILE", /*can_replace=*/true),
                           event_count, GetParam());
    if (GetParam()) cluster.volume.SetCapacity(1 << 30);  // A new incarnation needs space.
    EXPECT_THAT(
        cluster.Connect(1).ListNames(""),
        AnyOf(ElementsAre("directory", "file", "temporary"), ElementsAre("directory", "FILE")));
    ExpectNoLeftovers(cluster);
    return is_complete;
  });
}

// The test takes the NFS client's first step: it gives the target a temporary name.
TEST(NfsTest, InterruptedSaveOverAFileInUseKeepsTheName) {
  FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
  cluster.volume.WriteFile("/share/temporary", "new");
  Client saver = cluster.Connect(0);
  Client reader = cluster.Connect(1);
  cluster.StallCalls(0, FileOperation::kRename);
  const Future save(saver.StartRename("temporary", "file", /*can_replace=*/true));
  cluster.RunUntilIdle();
  auto& entries = cluster.volume.FindInode("/share")->entries;
  entries[".nfs00000000000000a100000001"] = entries.extract("file").mapped();
  Future stat(reader.service.StatPath(*reader.tree, "file"));
  cluster.RunUntilIdle();
  cluster.CrashNode(0);
  cluster.PublishView();
  EXPECT_THAT(reader.ListNames(""), ElementsAre("directory", "file", "temporary"));
  ExpectNoLeftovers(cluster);
  EXPECT_EQ(GetStatus(stat.GetResult()), kSuccess);
  EXPECT_EQ(cluster.volume.ReadFile("/share/file"), "old");
}

// The target has lost its name, and the replay that restores it keeps failing.
TEST(HiddenLinkTest, SweepThroughAnotherMountKeepsTheLinkThatAReplayNeeds) {
  FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "fuse.ceph-fuse"});
  cluster.volume.WriteFile("/share/temporary", "new");
  cluster.volume.CreateHardLink("/share/link", "/share/file");
  cluster.volume.FindInode("")->entries["alias"] = cluster.volume.FindInode("/share");
  Client saver = cluster.Connect(0);
  const auto stall = cluster.StallCalls(0, FileOperation::kRename);
  const Future save(saver.StartRename("temporary", "file", /*can_replace=*/true));
  cluster.RunUntilIdle();
  ASSERT_FALSE(cluster.volume.FindInode("/share/file"));
  FailCalls(cluster.volume, FileOperation::kLink, "/share/file");
  cluster.CrashNode(0);
  cluster.simulation.EndStall(stall);
  cluster.PublishView();
  cluster.RunUntilIdle();
  const Client sweeper = cluster.Connect(1, {.root_path = "/alias"});
  cluster.simulation.RunFor(10s);
  cluster.volume.SetFaultInjector(nullptr);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.volume.ReadFile("/share/file"), "old");
}

TEST_F(FileClusterTest, DeletionIsNotConfirmedByARepeatedSync) {
  bool should_fail = true;
  volume.SetFaultInjector([&](const FileCall& call) {
    const bool is_sync = call.operation == FileOperation::kSync && call.path == "/share" &&
                         !volume.FindInode("/share/file");
    return is_sync && std::exchange(should_fail, false) ? std::optional(simulation::FileFault{})
                                                        : std::nullopt;
  });
  EXPECT_EQ(first.Delete("file"), kUnexpectedIoError);
  EXPECT_EQ(second.Create("file"), kSuccess);
  volume.SetFaultInjector(nullptr);
}

// A stat is a lookup and a query of the file that it has found, as a client's open and query are.
TEST(StatTest, SizeFromAfterARenameIsNotServedForTheOldName) {
  InterruptAfterEachEvent([](int event_count) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "fuse.simulated"});
    Client reader = cluster.Connect(0);
    Client writer = cluster.Connect(1);
    Future stat(reader.service.StatPath(*reader.tree, "file"));
    EXPECT_TRUE(cluster.simulation.RunUntil([&] { return stat.IsReady() || event_count-- == 0; }));
    const bool is_complete = stat.IsReady();
    const auto stall = cluster.simulation.StallStorage(NodeId{0});
    EXPECT_EQ(writer.Rename("file", "moved"), kSuccess);
    OpenFile file = writer.Open("moved", "w");
    EXPECT_EQ(file.Write("a longer text"), kSuccess);
    EXPECT_EQ(file.Close(), kSuccess);
    cluster.simulation.EndStall(stall);
    cluster.RunUntilIdle();
    EXPECT_THAT(GetStatus(stat.GetResult()), AnyOf(kSuccess, kObjectNameNotFound));
    EXPECT_EQ(reader.Stat("file"), kObjectNameNotFound);
    EXPECT_EQ(writer.Stat("file"), kObjectNameNotFound);
    return is_complete;
  });
}

TEST(NfsTest, ClientsCannotUseATemporaryName) {
  FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
  Client client = cluster.Connect(0);
  const std::string name = ".nfs00000000000000a100000001";
  EXPECT_EQ(client.Create(name), kObjectNameInvalid);
  EXPECT_EQ(client.Rename("file", name), kObjectNameInvalid);
  EXPECT_EQ(client.Link("file", name), kObjectNameInvalid);
  EXPECT_EQ(client.Create(name + '0'), kSuccess);
}

TEST(NfsTest, DirectorysDeletionWaitsForATemporaryName) {
  FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4"});
  cluster.volume.WriteFile("/share/directory/.nfs00000000000000a100000001", "");
  Client client = cluster.Connect(0);
  EXPECT_EQ(client.Delete("directory"), kDirectoryNotEmpty);
  Future deletion(client.service.DeletePath(*client.tree, "directory"));
  cluster.RunUntilIdle();
  cluster.volume.FindInode("/share/directory")->entries.clear();
  cluster.simulation.RunFor(1s);
  EXPECT_EQ(deletion.GetResult(), kSuccess);
}

TEST_F(FileClusterTest, SaveBelowARenamedDirectoryFollowsTheRenamesSync) {
  ASSERT_EQ(second.Create("directory/other"), kSuccess);
  const auto stall = simulation.StallStorage([](const FileCall& call) {
    return ToInteger(call.caller.id) == 0 && call.operation == FileOperation::kSync &&
           call.path == "/share";
  });
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  ASSERT_TRUE(volume.FindInode("/share/moved"));
  Future creation(second.StartOpen("moved/new", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  EXPECT_FALSE(creation.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
}

TEST(RequestByPathTest, DeletionDoesNotFollowADirectorysRename) {
  InterruptAfterEachEvent([&](int event_count) {
    FileCluster cluster;
    Client renamer = cluster.Connect(0);
    Client deleter = cluster.Connect(1);
    Future deletion(deleter.service.DeletePath(*deleter.tree, "directory"));
    EXPECT_TRUE(
        cluster.simulation.RunUntil([&] { return deletion.IsReady() || event_count-- == 0; }));
    const bool is_complete = deletion.IsReady();
    const auto stall = cluster.simulation.StallStorage(NodeId{1});
    Future rename(renamer.StartRename("directory", "moved"));
    cluster.RunUntilIdle();
    cluster.simulation.EndStall(stall);
    cluster.simulation.RunFor(1s);
    EXPECT_NE(deletion.GetResult() == kSuccess, rename.GetResult() == kSuccess);
    return is_complete;
  });
}

TEST_F(FileClusterTest, DirectoryDeletionDoesNotAwaitEveryNode) {
  std::deque<OpenFile> directories;
  for (int index = 0; index < 32; ++index) {
    directories.push_back(
        first.Open(fmt::format("directory/{}", index), {.access = AccessMask::kDelete,
                                                        .disposition = Disposition::kCreate,
                                                        .kind = FileKind::kDirectory}));
  }
  PublishView(/*evicted_node=*/2);
  for (OpenFile& directory : directories) {
    Future deletion(first.service.SetDeletePending(directory.handle, true));
    RunUntilIdle();
    ASSERT_TRUE(deletion.IsReady());
    EXPECT_EQ(deletion.GetResult(), kSuccess);
  }
}

TEST_F(FileClusterTest, AdditionOfAnEvictedNodeDelaysOnlyTheDeletionOfItsDirectory) {
  OpenFile directory = first.Open("directory", "d");
  const auto stall = StallCalls(1, FileOperation::kCreate);
  const Future creation(second.StartOpen("directory/late", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  Future other_creation(first.StartOpen("directory/other", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  ASSERT_TRUE(other_creation.IsReady());
  ASSERT_EQ(simulation.RunTask(first.service.Close(*other_creation.GetResult()->handle)), kSuccess);
  ASSERT_EQ(first.Delete("directory/other"), kSuccess);
  Future deletion(first.service.SetDeletePending(directory.handle, true));
  simulation.RunFor(5s);
  ASSERT_FALSE(deletion.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  CrashNode(1);
  PublishView();
  RunUntilIdle();
  EXPECT_EQ(deletion.GetResult(), kDirectoryNotEmpty);
}

TEST_F(FileClusterTest, RecoveryThatWaitsForAnotherNodeFailsNoRequest) {
  constexpr int kFileCount = 12;  // Each node is the master of some.
  std::deque<OpenFile> files;
  for (int index = 0; index < kFileCount; ++index) {
    files.push_back(
        second.Open(std::to_string(index), MakeOptions("d", "rwd", Disposition::kCreate)));
    ASSERT_EQ(files.back().SetDeletePending(), kSuccess);
  }
  StallCalls(1, FileOperation::kUnlink);
  std::deque<Future<Status>> closes;
  for (OpenFile& file : files) closes.emplace_back(second.service.Close(file.handle));
  RunUntilIdle();
  CrashNode(2);
  PublishView();
  RunUntilIdle();
  std::deque<Future<Result<OpenResult>>> opens;
  for (int index = 0; index < kFileCount; ++index) {
    opens.emplace_back(
        first.StartOpen(std::to_string(index), MakeOptions("r", "rwd", Disposition::kOpen)));
  }
  simulation.RunFor(10s);
  ASSERT_TRUE(std::ranges::any_of(opens, [](auto& open) { return !open.IsReady(); }));
  CrashNode(1);
  PublishView();
  simulation.RunFor(3s);
  for (auto& open : opens) EXPECT_EQ(GetStatus(open.GetResult()), kObjectNameNotFound);
}

// The request's storage calls stall after each of its events, while another node saves the
// document.
TEST(RequestByPathTest, DoesNotFollowASave) {
  for (const bool is_deletion : {true, false}) {
    SCOPED_TRACE(fmt::format("is_deletion={}", is_deletion));
    InterruptAfterEachEvent([&](int event_count) {
      FileCluster cluster;
      Client saver = cluster.Connect(0);
      Client cleaner = cluster.Connect(1);
      EXPECT_EQ(saver.Create("draft"), kSuccess);
      Future request(is_deletion ? cleaner.service.DeletePath(*cleaner.tree, "draft")
                                 : cleaner.StartRename("draft", "discarded"));
      EXPECT_TRUE(
          cluster.simulation.RunUntil([&] { return request.IsReady() || event_count-- == 0; }));
      const bool is_complete = request.IsReady();
      const auto stall = cluster.simulation.StallStorage(
          [](const FileCall& call) { return ToInteger(call.caller.id) == 1; });
      Future save(saver.StartRename("draft", "file", /*can_replace=*/true));
      cluster.RunUntilIdle();
      cluster.simulation.EndStall(stall);
      cluster.simulation.RunFor(1s);
      EXPECT_NE(request.GetResult() == kSuccess, save.GetResult() == kSuccess);
      EXPECT_EQ(saver.Stat("file"), kSuccess);
      return is_complete;
    });
  }
}

TEST_F(FileClusterTest, ListingDoesNotAwaitTheDeletionOfAnEvictedNode) {
  OpenFile file = second.Open("directory/file", MakeOptions("d", "", Disposition::kCreate));
  ASSERT_EQ(file.SetDeletePending(), kSuccess);
  ASSERT_EQ(simulation.RunTask(first.service.CreateDirectory(*first.tree, "other")), kSuccess);
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  RunUntilIdle();
  CrashNode(2);
  PublishView(/*evicted_node=*/1, /*has_lease_ended=*/true);
  RunUntilIdle();
  EXPECT_THAT(first.ListNames("directory"), ElementsAre("file"));
  EXPECT_EQ(first.Rename("other", "moved"), kSuccess);
}

}  // namespace
}  // namespace godwit::files
