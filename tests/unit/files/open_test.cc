#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

using enum Disposition;

TEST_P(SemanticsTest, AppliesEachDisposition) {
  using enum CreateAction;
  struct TestCase {
    Disposition disposition;
    Result<CreateAction> if_absent;
    Result<CreateAction> if_present;
    const char* content;
  };
  const TestCase test_cases[] = {
      {kOpen, Fail(kObjectNameNotFound), kOpened, "old"},
      {kCreate, kCreated, Fail(kObjectNameCollision), "old"},
      {kOpenIf, kCreated, kOpened, "old"},
      {kOverwrite, Fail(kObjectNameNotFound), kOverwritten, ""},
      {kOverwriteIf, kCreated, kOverwritten, ""},
      {kSupersede, kCreated, kSuperseded, ""},
  };
  for (const auto& [disposition, if_absent, if_present, content] : test_cases) {
    SCOPED_TRACE(ToInteger(disposition));
    const auto get_action = [&](const std::string& path) {
      return simulation.RunTask(first.StartOpen(path, MakeOptions("r", "rwd", disposition)))
          .map([](const OpenResult& opened) { return opened.action; });
    };
    volume.WriteFile("/share/file", "old");
    EXPECT_EQ(get_action(fmt::format("new{}", ToInteger(disposition))), if_absent);
    EXPECT_EQ(get_action("FILE"), if_present);
    EXPECT_EQ(volume.ReadFile("/share/file"), content);
    EXPECT_EQ(get_action("absent/new"), Fail(kObjectPathNotFound));
    EXPECT_EQ(get_action("file/new"), Fail(kObjectPathNotFound));
  }
}

TEST_P(SemanticsTest, ReducesAccessRightsToShareClasses) {
  OpenFile file = first.Open("file", "w", "w");
  EXPECT_EQ(second.TryOpen("file", MakeOptions("x")), kSharingViolation);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("d")), kSharingViolation);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("p")), kSuccess);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("p", "r")), kSharingViolation);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("t", "")), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("rwd", "")), kSuccess);
}

TEST_P(SemanticsTest, TruncationHoldsWriteAccessOnlyWhileItRuns) {
  OpenFile reader = first.Open("file", "r", "r");
  EXPECT_EQ(second.TryOpen("file", MakeOptions("", "rwd", kOverwrite)), kSharingViolation);
  EXPECT_EQ(reader.Read(), "old");
  EXPECT_EQ(reader.Close(), kSuccess);

  first.Open("file", "r", "rw");
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w", "rwd", kSupersede)), kSharingViolation);
  EXPECT_EQ(second.Open("file", MakeOptions("r", "rwd", kOverwrite)).Write("x"), kAccessDenied);
  EXPECT_EQ(first.TryOpen("file", MakeOptions("r", "r")), kSuccess);
}

TEST_P(SemanticsTest, ReadOnlyAttributePrecedesTheShareCheck) {
  OpenFile file = first.Open("file", "rt", "rd");
  const auto set_attributes = [&](AttributeUpdate update) {
    return simulation.RunTask(file.service.SetAttributes(file.handle, update));
  };
  EXPECT_EQ(set_attributes({.modification_time = WallTime(5s), .is_read_only = true}), kSuccess);
  const FileInfo info = simulation.RunTask(second.service.StatPath(*second.tree, "file")).value();
  EXPECT_TRUE(info.is_read_only);
  EXPECT_EQ(info.modification_time, WallTime(5s));
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w")), kAccessDenied);
  EXPECT_EQ(second.Delete("file"), kCannotDelete);
  EXPECT_EQ(set_attributes({.is_read_only = false}), kSuccess);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w")), kSharingViolation);
}

TEST_F(FileClusterTest, ChecksTheFileKind) {
  EXPECT_EQ(first.TryOpen("directory", {.kind = FileKind::kRegular}), kFileIsADirectory);
  EXPECT_EQ(first.TryOpen("file", {.kind = FileKind::kDirectory}), kNotADirectory);
  EXPECT_EQ(first.TryOpen("new", {.disposition = kOverwriteIf, .kind = FileKind::kDirectory}),
            kInvalidParameter);
  EXPECT_EQ(first.TryOpen("", MakeOptions("rwd")), kSuccess);
  EXPECT_EQ(first.Create(""), kObjectNameCollision);
}

// A save that deletes the old file first could otherwise not give the new one its name.
TEST_F(FileClusterTest, CreatesDeviceNamesAndNamesWithATrailingPeriodOrSpace) {
  for (const char* name : {"CON", "AUX.xlsx", "com1.cfg", "name.", "name "}) {
    EXPECT_EQ(first.Create(name), kSuccess) << name;
    EXPECT_EQ(first.Rename(name, "backup"), kSuccess) << name;
    EXPECT_EQ(first.Rename("backup", name), kSuccess) << name;
    EXPECT_EQ(volume.ReadFile(fmt::format("/share/{}", name)), "") << name;
  }
}

TEST_F(FileClusterTest, WriterExcludesReadersInADirectoryThatItCannotWrite) {
  volume.FindInode("/share")->metadata.mode = 0755;
  volume.FindInode("/share/file")->metadata.mode = 0666;
  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  user.Open("file", "rw", "");
  EXPECT_EQ(first.TryOpen("file", MakeOptions("r")), kSharingViolation);
}

TEST_F(FileClusterTest, ReadOnlyTreeModifiesNothingAndAlwaysSharesRead) {
  Client reader = Connect(2, {.root_path = "/share", .is_read_only = true});
  for (const char* access : {"w", "p", "d", "t"}) {
    EXPECT_EQ(reader.TryOpen("file", MakeOptions(access)), kAccessDenied) << access;
  }
  EXPECT_EQ(reader.TryOpen("file", MakeOptions("r", "rwd", kOverwrite)), kAccessDenied);
  EXPECT_EQ(reader.Create("new"), kAccessDenied);
  EXPECT_EQ(reader.Link("file", "new"), kAccessDenied);
  reader.Open("file", "r", "");
  EXPECT_EQ(first.TryOpen("file", MakeOptions("r")), kSuccess);
}

TEST_F(FileClusterTest, AccessesStorageWithTheCallersCredentials) {
  Client owner = Connect(0, {.root_path = "/share", .credentials = Credentials{7, 7}});
  Client other = Connect(1, {.root_path = "/share", .credentials = Credentials{8, 8}});
  volume.FindInode("/share")->metadata.mode = 0755;
  volume.FindInode("/share/file")->metadata.mode = 0644;
  volume.FindInode("/share/directory")->metadata.mode = 01777;
  EXPECT_EQ(owner.TryOpen("file", MakeOptions("w")), kAccessDenied);
  EXPECT_EQ(owner.Delete("file"), kAccessDenied);
  EXPECT_EQ(owner.Create("new"), kAccessDenied);
  EXPECT_EQ(owner.TryOpen("file", MakeOptions("t")), kAccessDenied);
  owner.Open("file", "r", "");
  EXPECT_EQ(other.TryOpen("file", MakeOptions("r")), kSuccess);

  EXPECT_EQ(owner.Create("directory/new"), kSuccess);
  EXPECT_EQ(volume.FindInode("/share/directory/new")->metadata.uid, 7);
  EXPECT_EQ(volume.FindInode("/share/directory/new")->metadata.mode, 0666);
  EXPECT_EQ(other.Delete("directory/new"), kAccessDenied);
  EXPECT_EQ(owner.Delete("directory/new"), kSuccess);
}

TEST_F(FileClusterTest, FollowsOnlySymbolicLinksInsideTheShare) {
  volume.WriteFile("/private/secret", "secret");
  volume.CreateSymbolicLink("/share/directory/relative", "../file");
  volume.CreateSymbolicLink("/share/directory/root", "/share");
  volume.CreateSymbolicLink("/share/directory/up", "../../private");
  volume.CreateSymbolicLink("/share/directory/absolute", "/private/secret");
  volume.CreateSymbolicLink("/share/directory/loop", "loop");
  for (const char* name : {"up/secret", "up/new", "absolute", "loop", "loop/a"}) {
    EXPECT_EQ(first.TryOpen(fmt::format("directory/{}", name), MakeOptions("r", "r", kOpenIf)),
              kAccessDenied)
        << name;
  }
  EXPECT_EQ(first.TryOpen("directory/relative", MakeOptions("rd")), kAccessDenied);
  EXPECT_EQ(first.Rename("file", "directory/up/file"), kAccessDenied);
  EXPECT_THAT(first.ListNames("directory"),
              ElementsAre("absolute", "loop", "relative", "root", "up"));
  EXPECT_EQ(first.Open("DIRECTORY/ROOT/FILE", "r", "").GetInfo().path, "file");
  EXPECT_EQ(second.TryOpen("directory/relative", MakeOptions("r")), kSharingViolation);
}

TEST_F(FileClusterTest, OpenForWritingTakesThreeJobsAndCloseNone) {
  volume.WriteFile("/share/directory/file", "");
  ASSERT_EQ(first.Stat("directory/file"), kSuccess);
  RunUntilIdle();
  const int job_count = GetJobCount(0);
  const std::size_t descriptor_count = first.process.GetDescriptorCount();
  EXPECT_EQ(first.TryOpen("directory/file", MakeOptions("rw", "", kOpenIf)), kSuccess);
  EXPECT_EQ(GetJobCount(0), job_count + 3);
  RunUntilIdle();
  EXPECT_EQ(first.process.GetDescriptorCount(), descriptor_count);
}

TEST_F(FileClusterTest, CreatorKeepsItsOpenAgainstANodeThatSeesTheName) {
  const auto stall = simulation.StallStorage([this](const FileCall& call) {
    return call.caller.id == NodeId{0} && volume.FindInode("/share/new");
  });
  Future creation(first.StartOpen("new", MakeOptions("rw", "", kCreate)));
  RunUntilIdle();
  ASSERT_TRUE(volume.FindInode("/share/new"));
  Future open(second.StartOpen("new", MakeOptions("rw", "")));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
  EXPECT_EQ(GetStatus(open.GetResult()), kSharingViolation);
}

TEST_F(FileClusterTest, CreatorOfADirectoryKeepsItsOpenAgainstANodeThatSeesTheName) {
  const auto stall = simulation.StallStorage([this](const FileCall& call) {
    return call.caller.id == NodeId{0} && volume.FindInode("/share/new");
  });
  OpenOptions options = MakeOptions("r", "", kCreate);
  options.kind = FileKind::kDirectory;
  Future creation(first.StartOpen("new", options));
  RunUntilIdle();
  Future open(second.StartOpen("new", MakeOptions("r")));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
  EXPECT_EQ(GetStatus(open.GetResult()), kSharingViolation);
}

TEST_F(FileClusterTest, OpenReturnsTheTimesOfTheNextQuery) {
  volume.SetTimestampResolution(Duration(1));
  for (const auto attributes : {DosAttributes::kNone, DosAttributes::kHidden}) {
    for (const Disposition disposition : {kCreate, kOverwrite}) {
      OpenOptions options = MakeOptions("rw", "rwd", disposition);
      options.dos_attributes = attributes;
      const std::string path = fmt::format("new{}", ToInteger(attributes));
      const OpenResult opened = simulation.RunTask(first.StartOpen(path, options)).value();
      const FileInfo info = simulation.RunTask(first.service.QueryInfo(*opened.handle)).value();
      EXPECT_EQ(opened.info.creation_time, info.creation_time);
      EXPECT_EQ(opened.info.modification_time, info.modification_time);
      EXPECT_EQ(opened.info.change_time, info.change_time);
    }
  }
}

TEST(OpenTest, IgnoresTheAnswerOfAFileThatLostTheName) {
  for (const char* share : {"", "rwd"}) {
    FileCluster cluster({}, /*seed=*/1, kLocalFuseMount);
    OpenFile renamed = cluster.Connect(0).Open("file", "rwd", share);
    Client client = cluster.Connect(1);
    // Stalls the lookup after it has opened the old file.
    const auto stall = cluster.simulation.StallStorage([](const FileCall& call) {
      return call.caller.id == NodeId{1} && call.operation == FileOperation::kGetMetadata &&
             call.path == "/share/file";
    });
    Future open(client.StartOpen("file", MakeOptions("w", "rwd", kOverwriteIf)));
    cluster.RunUntilIdle();
    EXPECT_EQ(renamed.Rename("backup"), kSuccess);
    cluster.simulation.EndStall(stall);
    cluster.RunUntilIdle();
    EXPECT_EQ(open.GetResult().value().action, CreateAction::kCreated);
    EXPECT_EQ(client.GetCount("files.retries"), 1);
    EXPECT_EQ(renamed.Read(), "old");
  }
}

TEST_F(FileClusterTest, RefusalThroughAHardLinkAwaitsNoOtherFileOrNode) {
  ASSERT_EQ(first.Link("file", "link"), kSuccess);
  ASSERT_EQ(first.Create("directory/blocked"), kSuccess);
  first.Open("file", "rw", "");
  simulation.StallStorage([](const FileCall& call) { return call.path.ends_with("blocked"); });
  const Future blocked(first.StartOpen("directory/blocked", MakeOptions("r")));
  PublishView(/*evicted_node=*/2);
  RunUntilIdle();
  Future open(second.StartOpen("link", MakeOptions("r")));
  RunUntilIdle();
  ASSERT_TRUE(open.IsReady());
  EXPECT_EQ(GetStatus(open.GetResult()), kSharingViolation);
  CrashNode(0);
}

TEST_F(FileClusterTest, OverwriteThatHasEmptiedItsFileReportsNoDefiniteFailure) {
  volume.SetFaultInjector([&](const FileCall& call) {
    const bool should_fail = call.path == "/share/file" && volume.ReadFile("/share/file") == "";
    return should_fail ? std::optional(simulation::FileFault{std::errc::no_space_on_device})
                       : std::nullopt;
  });
  EXPECT_EQ(first.TryOpen("file", MakeOptions("w", "", Disposition::kOverwrite)),
            kUnexpectedIoError);
}

}  // namespace
}  // namespace godwit::files
