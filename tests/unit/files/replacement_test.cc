#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr char kHiddenDirectory[] = "/share/.godwit:links";

Task<Status> StartSave(Client& client, std::string_view content, bool is_hard_link = false) {
  client.simulation.GetVolume().WriteFile("/share/temporary", content);
  if (!is_hard_link) return client.StartRename("temporary", "file", /*can_replace=*/true);
  return client.service.LinkPath(*client.tree, "temporary", "file", /*can_replace=*/true);
}

Status Save(Client& client, std::string_view content) {
  return client.simulation.RunTask(StartSave(client, content));
}

TEST_P(SemanticsTest, HandlesOfAReplacedFileKeepItsContent) {
  OpenFile oldest = second.Open("file", "rwd");
  OpenFile attribute_only = first.Open("file", "", "");
  EXPECT_EQ(Save(first, "newer"), kSuccess);
  OpenFile older = second.Open("file", "r");
  EXPECT_EQ(Save(first, "newest"), kSuccess);

  EXPECT_EQ(oldest.Write("O"), kDeletePending);
  EXPECT_EQ(oldest.Read(), "old");
  EXPECT_EQ(older.Read(), "newer");
  EXPECT_EQ(first.Open("file", "rwd", "").Read(), "newest");
  EXPECT_EQ(oldest.GetInfo().path, "file");
  EXPECT_TRUE(oldest.GetInfo().is_delete_pending);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file"));
  EXPECT_EQ(first.Stat(".godwit\uF022links"), kObjectNameNotFound);

  EXPECT_EQ(oldest.Close(), kSuccess);
  EXPECT_EQ(older.Close(), kSuccess);
  EXPECT_EQ(volume.FindInode(kHiddenDirectory)->entries.size(), 1);
  EXPECT_EQ(attribute_only.Close(), kSuccess);
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
}

TEST_P(SemanticsTest, HandleOfAReplacedFileCannotAffectAnyName) {
  OpenFile file = second.Open("file", {.access = AccessMask::kDelete, .is_delete_on_close = true});
  EXPECT_EQ(Save(first, "new"), kSuccess);
  EXPECT_EQ(file.Rename("moved"), kAccessDenied);
  EXPECT_EQ(simulation.RunTask(file.service.CreateHardLink(file.handle, "link", false)),
            kAccessDenied);
  EXPECT_EQ(file.SetDeletePending(false), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
}

// The Linux client deletes the target after a refused rename, and then renames again.
TEST_P(SemanticsTest, ReplacesADeletePendingFile) {
  OpenFile reader = second.Open("file", "r");
  EXPECT_EQ(first.Delete("file"), kSuccess);
  EXPECT_EQ(Save(first, "new"), kSuccess);
  EXPECT_EQ(reader.Read(), "old");
  EXPECT_EQ(reader.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
}

TEST_P(SemanticsTest, ReplacementLeavesOtherHardLinksAlone) {
  EXPECT_EQ(first.Link("file", "link"), kSuccess);
  OpenFile link = second.Open("link", "r");
  EXPECT_EQ(first.Rename("link", "file", /*can_replace=*/true), kAccessDenied);
  ExpireCaches();
  EXPECT_EQ(Save(first, "new"), kSuccess);
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
  EXPECT_FALSE(link.GetInfo().is_delete_pending);
  EXPECT_EQ(link.Read(), "old");
}

TEST_P(SemanticsTest, FailedReplacementLeavesTheTargetAsItWas) {
  struct TestCase {
    FileOperation operation;
    std::errc error;
    Status expected;
  };
  constexpr TestCase kTestCases[] = {
      {FileOperation::kRename, std::errc::no_space_on_device, kDiskFull},
      {FileOperation::kCreateDirectory, std::errc::no_space_on_device, kDiskFull},
      {FileOperation::kLink, std::errc::cross_device_link, kSharingViolation}};
  OpenFile file = second.Open("file", "rd");
  for (const TestCase& test_case : kTestCases) {
    volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
      if (call.operation != test_case.operation) return std::nullopt;
      return simulation::FileFault{.error = test_case.error};
    });
    EXPECT_EQ(Save(first, "new"), test_case.expected);
    EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
    EXPECT_FALSE(file.GetInfo().is_delete_pending);
  }
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(file.Rename("moved"), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/moved"), "old");
}

class CephFuseReplacementTest : public FileClusterTest {
 protected:
  CephFuseReplacementTest() : FileClusterTest({}, MountInfo{.type = "fuse.ceph-fuse"}) {
    volume.WriteFile("/share/temporary", "new");
    EXPECT_EQ(first.Link("file", "link"), kSuccess);
  }
};

TEST_F(CephFuseReplacementTest, NoClientSeesTheUnlinkedTargetAsAbsent) {
  const auto stall = StallCalls(0, FileOperation::kRename);
  Future save(first.StartRename("temporary", "file", /*can_replace=*/true));
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode("/share/file"));
  Future stat(second.service.StatPath(*second.tree, "file"));
  Future listing(second.service.ListPath(*second.tree, "", {}));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(save.GetResult(), kSuccess);
  EXPECT_EQ(stat.GetResult().value().link_count, 1);
  EXPECT_THAT(listing.GetResult().value().entries,
              testing::Contains(testing::Field(&ListEntry::name, "file")));
  EXPECT_EQ(volume.ReadFile("/share/link"), "old");
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
}

TEST_F(CephFuseReplacementTest, FailedRenameRestoresTheUnlinkedTarget) {
  volume.SetFaultInjector([](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kRename) return std::nullopt;
    return simulation::FileFault{.error = std::errc::no_space_on_device};
  });
  EXPECT_EQ(first.Rename("temporary", "file", /*can_replace=*/true), kDiskFull);
  EXPECT_EQ(second.Open("file", "r").Read(), "old");
  EXPECT_EQ(volume.FindInode("/share/file"), volume.FindInode("/share/link"));
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
}

// Crashes the saving node after `event_count` events. Returns true if the save had completed.
bool InterruptReplacement(bool is_hard_link, int event_count) {
  FileCluster cluster({.max_idle_descriptor_count = 0});
  Client saver = cluster.Connect(0);
  OpenFile reader = cluster.Connect(1).Open("file", "r");
  const Future save(StartSave(saver, "new", is_hard_link));
  EXPECT_TRUE(cluster.simulation.RunUntil([&] { return save.IsReady() || event_count-- == 0; }));
  cluster.CrashNode(0);
  cluster.PublishView();
  cluster.Connect(2);
  cluster.RunUntilIdle();

  EXPECT_EQ(reader.Read(), "old");
  EXPECT_EQ(reader.Close(), kSuccess);
  const auto content = cluster.volume.ReadFile("/share/file");
  EXPECT_TRUE(content == "new" || (content == "old" && !save.IsReady()));
  EXPECT_FALSE(cluster.volume.FindInode(kHiddenDirectory));
  return save.IsReady();
}

TEST(ReplacementTest, CrashAfterAnyEventKeepsTheNameAndTheReadersContent) {
  for (const bool is_hard_link : {false, true}) {
    bool is_complete = false;
    for (int event_count = 0; !is_complete && !HasFailure(); ++event_count) {
      SCOPED_TRACE(fmt::format("is_hard_link={} event_count={}", is_hard_link, event_count));
      is_complete = InterruptReplacement(is_hard_link, event_count);
    }
  }
}

TEST_F(FileClusterTest, RenameThatCanReplaceNeverShowsBothNames) {
  volume.DisableNoReplaceRename();
  volume.SetFaultInjector([this](const FileCall&) {
    EXPECT_FALSE(volume.FindInode("/share/file") && volume.FindInode("/share/new"));
    return std::nullopt;
  });
  EXPECT_EQ(first.Rename("file", "new", /*can_replace=*/true), kSuccess);
  volume.SetFaultInjector(nullptr);
}

TEST_F(FileClusterTest, RemovesAHiddenLinkWhoseHandlesHaveDied) {
  second.Open("file", "r");
  EXPECT_EQ(Save(first, "new"), kSuccess);
  CrashNode(1);
  PublishView();
  Connect(2);
  RunUntilIdle();
  EXPECT_FALSE(volume.FindInode(kHiddenDirectory));
}

TEST_F(FileClusterTest, ReplacingHardLinkNeedsTheUsersPermissions) {
  volume.WriteFile("/share/directory/source", "source");
  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  const auto link = [&](std::uint32_t directory_mode, std::uint32_t source_mode) {
    volume.FindInode("/share")->metadata.mode = directory_mode;
    volume.FindInode("/share/directory/source")->metadata.mode = source_mode;
    ExpireCaches();
    return user.Link("directory/source", "file", /*can_replace=*/true);
  };
  EXPECT_EQ(link(0755, 0666), kAccessDenied);
  EXPECT_EQ(link(01777, 0666), kAccessDenied);
  EXPECT_EQ(link(0777, 0644), kAccessDenied);
  EXPECT_EQ(link(0777, 0666), kSuccess);
}

TEST_F(FileClusterTest, RequestsWaitForASlowReplacement) {
  volume.CreateHardLink("/share/link", "/share/file");
  const auto stall = StallCalls(0, FileOperation::kRename);
  Future save(StartSave(first, "new"));
  RunUntilIdle();
  Future open(second.StartOpen("file", MakeOptions("r")));
  Future deletion(second.service.DeletePath(*second.tree, "link"));
  simulation.RunFor(30s);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(save.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
  EXPECT_EQ(deletion.GetResult(), kSuccess);
}

TEST_F(FileClusterTest, SaveRecreatesTheHiddenDirectoryThatAnotherHostRemoves) {
  volume.EnableStaleHandles();
  volume.WriteFile("/share/other", "other");
  OpenFile other = second.Open("other", "rd");
  volume.WriteFile("/share/next", "next");
  ASSERT_EQ(simulation.RunTask(second.StartRename("next", "other", /*can_replace=*/true)),
            kSuccess);

  OpenFile reader = second.Open("file", "rd");
  const auto stall = StallCalls(0, FileOperation::kLink);
  Future save(StartSave(first, "new"));
  RunUntilIdle();
  EXPECT_EQ(other.Close(), kSuccess);
  ASSERT_FALSE(volume.FindInode(kHiddenDirectory));
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(save.GetResult(), kSuccess);
  EXPECT_EQ(reader.Read(), "old");
}

// Each lookup of the reader is so slow that a save could complete during it.
TEST_F(FileClusterTest, SavesDoNotStarveAnOpen) {
  const auto is_lookup = [](const FileCall& call) {
    return call.caller.id == NodeId{1} && call.operation == FileOperation::kGetMetadata &&
           call.path == "/share/file";
  };
  int permitted_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) {
    if (is_lookup(call)) --permitted_count;
    return std::nullopt;
  });
  const auto stall_lookup = [&] {
    return simulation.StallStorage(
        [&](const FileCall& call) { return is_lookup(call) && permitted_count == 0; });
  };
  auto stall = stall_lookup();
  Future open(second.StartOpen("file", MakeOptions("r")));
  RunUntilIdle();
  std::optional<Future<Status>> save;
  while (!open.IsReady()) {
    if (!save || save->IsReady()) save.emplace(StartSave(first, "new"));
    RunUntilIdle();
    ++permitted_count;
    simulation.EndStall(std::exchange(stall, stall_lookup()));
    RunUntilIdle();
  }
  EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
  simulation.EndStall(stall);
  volume.SetFaultInjector(nullptr);
  RunUntilIdle();
}

}  // namespace
}  // namespace godwit::files
