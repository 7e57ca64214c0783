#include "unit/access/fixtures.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using access::Ace;
using access::Acl;
using access::DescriptorParts;
using access::DescriptorUpdate;
using access::kAlice;
using access::kBob;
using access::kEngineers;
using access::MakeAllowEntry;
using access::MakeDenyEntry;
using enum AccessMask;
using enum Status;

constexpr AccessMask kFileModify = kFileAll & ~(kDeleteChild | kWritePermissions | kWriteOwner);

// Alice owns /share/directory, in which she has created "plan". Both users are engineers.
class PermissionsTest : public FileClusterTest {
 protected:
  PermissionsTest() {
    GetMetadata("").mode = 0777;
    GetMetadata("/directory").uid = 1001;
    GetMetadata("/directory").gid = 2001;
    GetMetadata("/directory").mode = 0770;
    EXPECT_EQ(alice.Create("directory/plan"), kSuccess);
  }

  FileMetadata& GetMetadata(const std::string& path) {
    return volume.FindInode("/share" + path)->metadata;
  }

  static Task<Status> StartSetDacl(Client& client, std::string_view path, Acl dacl) {
    return client.service.SetPathDescriptor(
        *client.tree, path, {DescriptorParts::kDacl, {.dacl = std::move(dacl)}}, false);
  }
  Status SetDacl(Client& client, std::string_view path, Acl dacl) {
    return simulation.RunTask(StartSetDacl(client, path, std::move(dacl)));
  }
  access::SecurityDescriptor GetDescriptor(Client& client, std::string_view path) {
    return *simulation.RunTask(client.service.QueryPathDescriptor(*client.tree, path)).value();
  }

  Client alice = Connect(0, {.root_path = "/share", .credentials = Credentials{1001, 2001}});
  Client bob = Connect(1, {.root_path = "/share", .credentials = Credentials{1002, 2001}});
};

TEST_F(PermissionsTest, DaclDecidesOpensWhateverTheMode) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kBob, kFileRead)}), kSuccess);
  EXPECT_EQ(GetMetadata("/directory/plan").mode, 0600);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("r")), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("w")), kAccessDenied);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("t")), kAccessDenied);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("r", "rwd", Disposition::kOverwrite)),
            kAccessDenied);
  EXPECT_EQ(alice.TryOpen("directory/plan", MakeOptions("r")), kAccessDenied);
  EXPECT_EQ(SetDacl(bob, "directory/plan", {}), kAccessDenied);
}

// The creator's storage calls stall after each of its events.
TEST_F(PermissionsTest, CreationFollowsADaclThatWasSetBeforeItsFileExisted) {
  Ace for_bob = MakeAllowEntry(kBob, kFileAll);
  for_bob.flags = Ace::kInheritable;
  bool is_complete = false;
  for (int event_count = 0; !is_complete; ++event_count) {
    const std::string path = fmt::format("directory/{}", event_count);
    SCOPED_TRACE(path);
    ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kAlice, kFileAll), for_bob}), kSuccess);
    Future creation(bob.StartOpen(path, {.disposition = Disposition::kCreate}));
    int remaining_count = event_count;
    ASSERT_TRUE(simulation.RunUntil([&] { return creation.IsReady() || remaining_count-- == 0; }));
    is_complete = creation.IsReady();
    const auto stall = simulation.StallStorage(
        [](const FileCall& call) { return ToInteger(call.caller.id) == 1; });
    Future change(StartSetDacl(alice, "directory", {MakeAllowEntry(kAlice, kFileAll)}));
    RunUntilIdle();
    const bool is_change_first = change.IsReady() && !volume.FindInode("/share/" + path);
    simulation.EndStall(stall);
    RunUntilIdle();
    EXPECT_EQ(change.GetResult(), kSuccess);
    const Status status = GetStatus(creation.GetResult());
    EXPECT_TRUE(status == kAccessDenied || (status == kSuccess && !is_change_first));
  }
}

TEST_F(PermissionsTest, OpenNeedsEveryRequestedRight) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kBob, kFileRead)}), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", {.access = kReadData}), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", {.access = kReadData | kWriteData}), kAccessDenied);
}

TEST_F(PermissionsTest, AdministratorCanChangePermissionsButNotReadData) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {}), kSuccess);
  const auto token = std::make_shared<access::Token>(
      access::TokenOptions{.uid = 1000, .gid = 2001, .is_administrator = true});
  Client administrator =
      Connect(2, {.root_path = "/share", .credentials = Credentials{1000, 2001}, .token = token});
  EXPECT_EQ(administrator.TryOpen("directory/plan", {.access = kWritePermissions | kWriteOwner}),
            kSuccess);
  EXPECT_EQ(administrator.TryOpen("directory/plan", {.access = kReadData}), kAccessDenied);
}

TEST_F(PermissionsTest, DirectoryWithoutTraversalHidesItsContents) {
  ASSERT_EQ(SetDacl(alice, "directory",
                    {MakeDenyEntry(kBob, kFileAll), MakeAllowEntry(kEngineers, kFileAll)}),
            kSuccess);
  for (const char* path :
       {"directory/plan", "DIRECTORY/PLAN", "directory/absent", "directory/plan/x"}) {
    EXPECT_EQ(bob.Stat(path), kAccessDenied) << path;
  }
  EXPECT_EQ(GetStatus(simulation.RunTask(bob.service.ListPath(*bob.tree, "directory", {}))),
            kAccessDenied);
  EXPECT_EQ(bob.Stat("directory"), kSuccess);

  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kBob, kExecute)}), kSuccess);
  EXPECT_EQ(bob.TryOpen("DIRECTORY/PLAN", MakeOptions("rw")), kSuccess);
  EXPECT_EQ(bob.Stat("directory/absent"), kObjectNameNotFound);
  EXPECT_EQ(bob.Create("directory/new"), kAccessDenied);
}

TEST_F(PermissionsTest, GuestDoesNotTraverseWhereOnlyTheModeAllowsIt) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(access::kAuthenticatedUsersSid, kFileAll)}),
            kSuccess);
  ASSERT_EQ(GetMetadata("/directory").mode, 0777);
  const auto token =
      std::make_shared<access::Token>(access::TokenOptions{.uid = 9, .gid = 9, .is_guest = true});
  Client guest =
      Connect(2, {.root_path = "/share", .credentials = Credentials{9, 9}, .token = token});
  EXPECT_EQ(guest.Stat("file"), kSuccess);
  EXPECT_EQ(guest.Stat("directory/plan"), kAccessDenied);
}

TEST_F(PermissionsTest, NewFilesInheritAndBelongToTheirCreator) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kBob, kFileModify, Ace::kInheritable)}),
            kSuccess);
  ASSERT_EQ(simulation.RunTask(bob.service.CreateDirectory(*bob.tree, "directory/child")),
            kSuccess);
  ASSERT_EQ(bob.Create("directory/child/new"), kSuccess);
  const access::SecurityDescriptor descriptor = GetDescriptor(bob, "directory/child/new");
  EXPECT_EQ(descriptor.dacl, Acl{MakeAllowEntry(kBob, kFileModify)});
  EXPECT_EQ(descriptor.owner, kBob);
  EXPECT_EQ(GetMetadata("/directory/child").uid, 1002);
  EXPECT_EQ(GetMetadata("/directory/child/new").mode, 0600);
}

TEST_F(PermissionsTest, DeletionNeedsARightOfTheFileOrOfItsParent) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kEngineers, kFileRead)}), kSuccess);
  ASSERT_EQ(SetDacl(alice, "directory",
                    {MakeAllowEntry(kBob, kFileModify, Ace::kInheritable),
                     MakeAllowEntry(kAlice, kFileAll)}),
            kSuccess);
  ASSERT_EQ(bob.Create("directory/own"), kSuccess);
  EXPECT_EQ(bob.Delete("directory/plan"), kAccessDenied);
  EXPECT_EQ(bob.Rename("directory/plan", "moved"), kAccessDenied);
  EXPECT_EQ(bob.Rename("directory/own", "directory/plan", true), kAccessDenied);
  EXPECT_EQ(bob.Link("directory/own", "directory/plan", true), kAccessDenied);
  EXPECT_EQ(bob.Link("directory/plan", "link"), kAccessDenied);
  EXPECT_EQ(bob.Delete("directory/own"), kSuccess);
  EXPECT_EQ(alice.Delete("directory/plan"), kSuccess);
}

TEST_F(PermissionsTest, RenameAndLinkNeedTheRightToAddAName) {
  ASSERT_EQ(bob.Create("own"), kSuccess);
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kBob, kFileAll & ~kWriteData)}), kSuccess);
  EXPECT_EQ(bob.Rename("own", "directory/own"), kAccessDenied);
  EXPECT_EQ(bob.Link("own", "directory/own"), kAccessDenied);
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kBob, kWriteData | kExecute)}), kSuccess);
  EXPECT_EQ(bob.Rename("own", "directory/own"), kSuccess);
}

TEST_F(PermissionsTest, DeletionFromAReadOnlyPosixDirectoryNeedsAStoredRight) {
  GetMetadata("/directory").mode = 0550;
  EXPECT_EQ(alice.Delete("directory/plan"), kAccessDenied);
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kBob, kFileAll)}), kSuccess);
  EXPECT_EQ(alice.Delete("directory/plan"), kAccessDenied);
  EXPECT_EQ(bob.Delete("directory/plan"), kSuccess);
}

TEST_F(PermissionsTest, MaximumAllowedOpensWithTheGrantedRights) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kBob, kFileRead)}), kSuccess);
  OpenFile file = bob.Open("directory/plan", {.access = kMaximumAllowed});
  EXPECT_EQ(file.GetInfo().access, kFileRead | kDelete);
  EXPECT_EQ(file.Read(), Fail(kEndOfFile));
  EXPECT_EQ(file.Write("x"), kAccessDenied);
}

TEST_F(PermissionsTest, MaximumAllowedOmitsWritingIfTheStorageRefusesIt) {
  // The first open is the one for writing.
  volume.SetFaultInjector(
      [count = 0](const FileCall& call) mutable -> std::optional<simulation::FileFault> {
        if (call.operation != FileOperation::kOpen || call.path != "/share/file")
          return std::nullopt;
        ++count;
        return count == 1 ? std::optional(simulation::FileFault{std::errc::read_only_file_system})
                          : std::nullopt;
      });
  OpenFile file = alice.Open("file", {.access = kMaximumAllowed});
  EXPECT_FALSE(HasAny(file.GetInfo().access, kWriteData));
  EXPECT_EQ(file.Read(), "old");
}

TEST_F(PermissionsTest, DescriptorOfAnOpenAppliesOnlyToANewFile) {
  const DescriptorUpdate update{DescriptorParts::kDacl,
                                {.dacl = Acl{MakeAllowEntry(kAlice, kFileAll)}}};
  const OpenOptions options{.disposition = Disposition::kOverwriteIf, .descriptor = &update};
  ASSERT_EQ(alice.TryOpen("directory/plan", options), kSuccess);
  ASSERT_EQ(alice.TryOpen("directory/new", options), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("r")), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/new", MakeOptions("r")), kAccessDenied);
}

TEST_F(PermissionsTest, NewEntryIsPrivateUntilItsDescriptorIsStoredAndRemovedIfThatFails) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kEngineers, kFileAll, Ace::kInheritable)}),
            kSuccess);
  std::vector<std::uint32_t> modes;
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kSetAttributes) return std::nullopt;
    modes.push_back(GetMetadata("/directory/new").mode & 0777);
    return simulation::FileFault{std::errc::no_space_on_device};
  });
  EXPECT_EQ(alice.Create("directory/new"), kDiskFull);
  EXPECT_EQ(simulation.RunTask(alice.service.CreateDirectory(*alice.tree, "directory/new")),
            kDiskFull);
  EXPECT_THAT(modes, ElementsAre(0600, 0600, 0600));
  EXPECT_EQ(volume.FindInode("/share/directory/new"), nullptr);
}

// NFS would give an open file another name instead of removing it.
TEST_F(PermissionsTest, NewFileWhoseDescriptorIsNotStoredIsClosedBeforeItsRemoval) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kEngineers, kFileAll, Ace::kInheritable)}),
            kSuccess);
  std::vector<int> open_counts;
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation == FileOperation::kUnlink && call.path.starts_with("/share")) {
      open_counts.push_back(volume.FindInode(call.path)->open_count);
    }
    if (call.operation != FileOperation::kSetAttributes) return std::nullopt;
    return simulation::FileFault{std::errc::no_space_on_device};
  });
  EXPECT_EQ(alice.Create("directory/new"), kDiskFull);
  EXPECT_THAT(open_counts, ElementsAre(0));
}

TEST_F(PermissionsTest, OthersWaitForTheDescriptorOfANewEntry) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kEngineers, kFileAll, Ace::kInheritable)}),
            kSuccess);
  const auto stall = StallCalls(0, FileOperation::kSetAttributes);
  Future directory(alice.service.CreateDirectory(*alice.tree, "directory/child"));
  Future file(alice.StartOpen("directory/new", {.disposition = Disposition::kCreate}));
  RunUntilIdle();
  Future nested(bob.service.CreateDirectory(*bob.tree, "directory/child/nested"));
  Future opened(bob.StartOpen("directory/new", MakeOptions("rw")));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(directory.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(file.GetResult()), kSuccess);
  EXPECT_EQ(nested.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(opened.GetResult()), kSuccess);
}

// The creator's node crashes after each of its events.
TEST_F(PermissionsTest, CreatorCompletesItsInterruptedDirectory) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kEngineers, kFileAll, Ace::kInheritable)}),
            kSuccess);
  const TreeOptions options{.root_path = "/share", .credentials = Credentials{1001, 2001}};
  Client survivor = Connect(2, options);
  bool is_complete = false;
  for (int event_count = 0; !is_complete; ++event_count) {
    const std::string path = fmt::format("directory/{}", event_count);
    SCOPED_TRACE(path);
    Client creator = Connect(0, options);
    Future creation(creator.service.CreateDirectory(*creator.tree, path));
    int remaining_count = event_count;
    ASSERT_TRUE(simulation.RunUntil([&] { return creation.IsReady() || remaining_count-- == 0; }));
    is_complete = creation.IsReady();
    CrashNode(0);
    StartNode(0);
    PublishView();
    RunUntilIdle();
    if (!volume.FindInode("/share/" + path)) continue;
    std::ignore = bob.Create(path + "/early");  // This caches the incomplete directory.
    if (event_count % 2 == 0) {
      EXPECT_EQ(survivor.TryOpen(path, MakeOptions("r")), kSuccess);
    } else {
      EXPECT_EQ(simulation.RunTask(survivor.service.CreateDirectory(*survivor.tree, path)),
                kObjectNameCollision);
    }
    EXPECT_EQ(bob.Create(path + "/file"), kSuccess);
    EXPECT_EQ(GetMetadata("/" + path).mode & 0777, 0770);
    EXPECT_EQ(GetDescriptor(bob, path).owner, kAlice);
  }
}

TEST_F(PermissionsTest, DirectoryThatIsMadePrivateOnTheStorageStaysPrivate) {
  ASSERT_EQ(SetDacl(alice, "directory", {MakeAllowEntry(kEngineers, kFileAll, Ace::kInheritable)}),
            kSuccess);
  ASSERT_EQ(simulation.RunTask(alice.service.CreateDirectory(*alice.tree, "directory/new")),
            kSuccess);
  EXPECT_EQ(GetMetadata("/directory/new").mode, 0770);
  const auto expect_private = [&](std::uint32_t mode) {
    GetMetadata("/directory/new").mode = mode;
    ExpireCaches();
    EXPECT_EQ(simulation.RunTask(alice.service.CreateDirectory(*alice.tree, "directory/new")),
              kObjectNameCollision);
    EXPECT_EQ(bob.Create("directory/new/file"), kAccessDenied);
    EXPECT_EQ(GetMetadata("/directory/new").mode, mode);
  };
  expect_private(0600);
  expect_private(01600);
  volume.FindInode("/share/directory/new")->extended_attributes.clear();
  volume.WriteFile("/share/directory/new/document", "");
  expect_private(01600);
}

TEST_F(PermissionsTest, UndecodableDescriptorDeniesAccess) {
  volume.FindInode("/share/directory/plan")->extended_attributes["security.NTACL"] = "corrupt";
  EXPECT_EQ(alice.TryOpen("directory/plan", MakeOptions("r")), kAccessDenied);
  EXPECT_EQ(first.TryOpen("directory/plan", MakeOptions("r")), kAccessDenied);
}

TEST_F(PermissionsTest, DirectChmodSupersedesTheDescriptorUnlessItOpensTheFileToAll) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kEngineers, kFileRead)}), kSuccess);
  GetMetadata("/directory/plan").mode = 0600;
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("r")), kAccessDenied);
  GetMetadata("/directory/plan").mode = 0666;
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("r")), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("w")), kAccessDenied);
}

// Each iteration fails the calls from `call_index` on: all, as a crash does, or only that one.
TEST_F(PermissionsTest, DirectChmodSupersedesTheDescriptorOfAnIncompleteChange) {
  for (const bool fails_later_calls : {true, false}) {
    for (int call_index = 1, call_count = 2; call_index < call_count; ++call_index) {
      const std::string path = fmt::format("directory/{}-{}", fails_later_calls, call_index);
      SCOPED_TRACE(path);
      ASSERT_EQ(alice.Create(path), kSuccess);
      call_count = 0;
      volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
        if (call.operation != FileOperation::kSetAttributes) return std::nullopt;
        const int index = call_count++;
        if (fails_later_calls ? index < call_index : index != call_index) return std::nullopt;
        return simulation::FileFault{std::errc::no_space_on_device};
      });
      std::ignore = SetDacl(alice, path, {MakeAllowEntry(kEngineers, kFileRead)});
      volume.SetFaultInjector(nullptr);
      EXPECT_EQ(bob.TryOpen(path, MakeOptions("r")), kSuccess);
      EXPECT_EQ(bob.TryOpen(path, MakeOptions("w")), kAccessDenied);
      GetMetadata("/" + path).mode = 0600;
      EXPECT_EQ(bob.TryOpen(path, MakeOptions("r")), kAccessDenied);
    }
  }
}

TEST_F(PermissionsTest, SaveKeepsThePermissionsOfTheReplacedFile) {
  const auto save_plan = [](Client& client) {
    ASSERT_EQ(client.Create("directory/temporary"), kSuccess);
    ASSERT_EQ(client.Rename("directory/temporary", "directory/plan", true), kSuccess);
  };
  GetMetadata("/directory/plan").mode = 0600;
  save_plan(alice);
  EXPECT_EQ(GetMetadata("/directory/plan").mode, 0600);

  const Acl dacl{MakeAllowEntry(kAlice, kFileAll), MakeAllowEntry(kBob, kFileModify)};
  ASSERT_EQ(SetDacl(alice, "directory/plan", dacl), kSuccess);
  save_plan(bob);
  EXPECT_EQ(GetDescriptor(bob, "directory/plan").dacl, dacl);
  EXPECT_EQ(GetDescriptor(bob, "directory/plan").owner, kAlice);

  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kAlice, kFileAll)}), kSuccess);
  save_plan(bob);
  EXPECT_EQ(GetDescriptor(alice, "directory/plan").owner, kBob);
}

TEST_F(PermissionsTest, FailedSaveLeavesThePermissionsOfItsSource) {
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kEngineers, kFileAll)}), kSuccess);
  ASSERT_EQ(bob.Create("directory/temporary"), kSuccess);
  const access::SecurityDescriptor expected = GetDescriptor(bob, "directory/temporary");
  const std::uint32_t expected_mode = GetMetadata("/directory/temporary").mode;
  volume.SetFaultInjector([](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kRename) return std::nullopt;
    return simulation::FileFault{.error = std::errc::no_space_on_device};
  });
  EXPECT_EQ(bob.Rename("directory/temporary", "directory/plan", true), kDiskFull);
  EXPECT_EQ(GetDescriptor(bob, "directory/temporary"), expected);
  EXPECT_EQ(GetMetadata("/directory/temporary").uid, 1002);
  EXPECT_EQ(GetMetadata("/directory/temporary").mode, expected_mode);
}

TEST_F(PermissionsTest, RenameOverAnOwnFileDoesNotExposeAnUnreadableFile) {
  ASSERT_EQ(SetDacl(alice, "directory",
                    {MakeAllowEntry(kEngineers, kFileAll),
                     MakeAllowEntry(access::kCreatorOwnerSid, kFileAll, Ace::kInheritable)}),
            kSuccess);
  ASSERT_EQ(alice.Create("directory/private"), kSuccess);
  ASSERT_EQ(bob.Create("directory/own"), kSuccess);
  ASSERT_EQ(bob.TryOpen("directory/private", MakeOptions("r")), kAccessDenied);

  ASSERT_EQ(bob.Rename("directory/private", "directory/own", true), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/own", MakeOptions("r")), kAccessDenied);
  EXPECT_EQ(alice.TryOpen("directory/own", MakeOptions("r")), kSuccess);
}

TEST_F(PermissionsTest, ReplacingFileKeepsPermissionsThatWereSetOnIt) {
  const Acl dacl{MakeAllowEntry(kAlice, kFileAll)};
  ASSERT_EQ(alice.Create("directory/private"), kSuccess);
  ASSERT_EQ(SetDacl(alice, "directory/private", dacl), kSuccess);
  ASSERT_EQ(alice.Rename("directory/private", "directory/plan", true), kSuccess);
  EXPECT_EQ(GetDescriptor(alice, "directory/plan").dacl, dacl);
}

TEST_F(PermissionsTest, ConcurrentChangesOfAttributesAndPermissionsAllTakeEffect) {
  const WallTime creation_time{1s};
  const Acl dacl{MakeAllowEntry(kEngineers, kFileAll)};
  OpenFile alice_file = alice.Open("directory/plan", "t");
  OpenFile bob_file = bob.Open("directory/plan", "t");
  const auto stall = StallCalls(1, FileOperation::kSetAttributes);
  Future time_change(bob.service.SetAttributes(bob_file.handle, {.creation_time = creation_time}));
  RunUntilIdle();
  Future flag_change(alice.service.SetAttributes(alice_file.handle, {.is_read_only = true}));
  Future dacl_change(StartSetDacl(alice, "directory/plan", dacl));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  for (auto* change : {&time_change, &flag_change, &dacl_change})
    EXPECT_EQ(change->GetResult(), kSuccess);

  const FileInfo info =
      simulation.RunTask(bob.service.StatPath(*bob.tree, "directory/plan")).value();
  EXPECT_TRUE(info.is_read_only);
  EXPECT_TRUE(info.creation_time == creation_time);
  EXPECT_EQ(GetDescriptor(bob, "directory/plan").dacl, dacl);
}

TEST_F(PermissionsTest, ReadOnlyModeSurvivesANewDacl) {
  GetMetadata("/directory/plan").mode = 0460;
  ASSERT_EQ(SetDacl(alice, "directory/plan", {MakeAllowEntry(kEngineers, kFileAll)}), kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("w")), kAccessDenied);
  OpenFile file = bob.Open("directory/plan", "t");
  ASSERT_EQ(simulation.RunTask(bob.service.SetAttributes(file.handle, {.is_read_only = false})),
            kSuccess);
  EXPECT_EQ(bob.TryOpen("directory/plan", MakeOptions("w")), kSuccess);
}

// Alice can read /share/directory and its files with an even number.
class PermissionCostTest : public FileClusterTest {
 protected:
  PermissionCostTest() : FileClusterTest({}, MountInfo{.type = "fuse.simulated"}) {
    for (int index = 0; index < 20; ++index) {
      const std::string path = fmt::format("directory/{:02}", index);
      EXPECT_EQ(first.Create(path), kSuccess);
      GrantReading(path, index % 2 == 0 ? kAlice : kBob);
    }
    GrantReading("directory", kAlice);
    volume.SetFaultInjector([this](const FileCall& call) {
      ++call_count;
      if (call.path.starts_with("/share/directory/")) ++entry_call_count;
      return std::nullopt;
    });
  }
  ~PermissionCostTest() override { volume.SetFaultInjector(nullptr); }

  void GrantReading(std::string_view path, const access::Sid& sid) {
    const DescriptorUpdate update{DescriptorParts::kDacl,
                                  {.dacl = Acl{MakeAllowEntry(sid, kFileRead | kFileExecute)}}};
    EXPECT_EQ(simulation.RunTask(first.service.SetPathDescriptor(*first.tree, path, update, false)),
              kSuccess);
  }

  Client ConnectUser(int node, access::TokenOptions user, TreeOptions options = {}) {
    options.root_path = "/share";
    options.credentials = Credentials{user.uid, user.gid};
    options.token = std::make_shared<access::Token>(std::move(user));
    return Connect(node, std::move(options));
  }

  // Of a repeated open.
  int CountCalls(Client& client, std::string_view path, AccessMask access) {
    for (int round = 0; round < 2; ++round) {
      call_count = 0;
      EXPECT_EQ(client.TryOpen(path, {.access = access}), kSuccess);
      RunUntilIdle();
    }
    return call_count;
  }

  int call_count = 0;
  int entry_call_count = 0;
};

TEST_F(PermissionCostTest, RepeatedListingReadsNoEntryOnAnyNode) {
  const access::TokenOptions& alice = access::kAliceToken.GetOptions();
  // This leaves values without permissions in the directory's record.
  ExpireCaches();
  EXPECT_EQ(ConnectUser(0, alice).ListNames("directory").size(), 20);
  for (int node = 0; node < kNodeCount; ++node) {
    entry_call_count = 0;
    EXPECT_THAT(ConnectUser(node, alice, {.hides_unreadable_entries = true}).ListNames("directory"),
                ElementsAre("00", "02", "04", "06", "08", "10", "12", "14", "16", "18"));
    EXPECT_EQ(entry_call_count > 0, node == 0);
    RunUntilIdle();
  }
}

TEST_F(PermissionCostTest, BypassAndBackupIntentAddNoStorageCall) {
  const access::TokenOptions& bob = access::kBobToken.GetOptions();
  EXPECT_EQ(ConnectUser(1, bob).TryOpen("directory/01", {.access = kFileRead}), kAccessDenied);
  Client alice = ConnectUser(1, access::kAliceToken.GetOptions());
  Client bypassing = ConnectUser(1, bob, {.traverse_bypass_time = std::chrono::sys_seconds()});
  Client backup = ConnectUser(1, {.uid = 1003, .gid = 2001, .is_backup_operator = true});
  const int expected = CountCalls(alice, "directory/00", kFileRead);
  EXPECT_GT(expected, 0);
  EXPECT_EQ(CountCalls(bypassing, "directory/01", kFileRead), expected);
  EXPECT_EQ(CountCalls(backup, "directory/01", kFileRead | kBackupIntent), expected);
}

}  // namespace
}  // namespace godwit::files
