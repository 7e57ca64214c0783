// The storage calls that overlap other steps of a request, and what must still follow them.

#include "unit/access/fixtures.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using access::DescriptorParts;
using access::MakeAllowEntry;
using enum AccessMask;
using enum Status;

constexpr Duration kCallDuration = 10ms;  // Far longer than all round trips of a request.

// The share is on FUSE without birth times. Files in "directory" inherit a stored descriptor.
class OverlappedCallsTest : public testing::Test, public FileCluster {
 protected:
  OverlappedCallsTest() : FileCluster({}, /*seed=*/1, MountInfo{.type = "fuse.simulated"}) {
    volume.DisableBirthTimes();
    volume.FindInode("/share")->metadata.mode = 0777;
    volume.FindInode("/share/directory")->metadata.uid = 1001;
    access::Ace entry = MakeAllowEntry(access::kEveryoneSid, kFileAll);
    entry.flags = access::Ace::kInheritable;
    EXPECT_EQ(simulation.RunTask(alice.service.SetPathDescriptor(
                  *alice.tree, "directory", {DescriptorParts::kDacl, {.dacl = {{entry}}}}, false)),
              kSuccess);
    for (Client* client : {&alice, &bob}) client->ListNames("directory");
  }

  OpenFile CreateFile(std::string_view path) {
    return alice.Open(path, {.access = kFileAll, .disposition = Disposition::kCreate});
  }

  // Returns the length of the longest chain of storage calls for which Alice's `request` waits.
  template <typename Value>
  std::int64_t CountSerialCalls(Task<Value> request) {
    simulation::FiberStorage& storage = alice.process.GetStorage();
    std::map<const FileCall*, Duration> end_times;
    storage.SetCallObserver([&](const FileCall& call) {
      end_times[&call] = simulation.GetTime() + kCallDuration;
      simulation.Schedule(kCallDuration, [&storage] { storage.WakeBlockedJobs(); });
    });
    const auto stall = simulation.StallStorage(
        [&](const FileCall& call) { return simulation.GetTime() < end_times[&call]; });
    const Duration start_time = simulation.GetTime();
    const Value result = simulation.RunTask(std::move(request));
    const Duration duration = simulation.GetTime() - start_time;
    simulation.EndStall(stall);
    storage.SetCallObserver(nullptr);
    if constexpr (std::is_same_v<Value, Status>) {
      EXPECT_EQ(result, kSuccess);
    } else {
      EXPECT_EQ(GetStatus(result), kSuccess);
    }
    return duration / kCallDuration;
  }

  Client alice = Connect(0, {.root_path = "/share", .credentials = Credentials{1001, 2001}});
  Client bob = Connect(1, {.root_path = "/share", .credentials = Credentials{1002, 2001}});
};

// The creator loses its connections between the creation of the entry and its record's grant.
TEST_F(OverlappedCallsTest, NewFileKeepsItsMarkerUntilItsCreatorHasTheGrant) {
  int overlap_count = 0;
  for (int index = 0; index < 10; ++index) {
    const std::string path = fmt::format("directory/{}", index);
    SCOPED_TRACE(path);
    Future creation(alice.StartOpen(path, MakeOptions("rw", "", Disposition::kCreate)));
    ASSERT_TRUE(simulation.RunUntil([&] { return volume.FindInode("/share/" + path) != nullptr; }));
    SetIsolated(0, true);
    simulation.RunFor(20ms);
    const auto file = volume.FindInode("/share/" + path);
    EXPECT_TRUE(file->extended_attributes.contains(kNtaclKey));
    EXPECT_TRUE(file->extended_attributes.contains(kDosAttributeKey));
    if (!creation.IsReady()) {
      ++overlap_count;
      EXPECT_EQ(file->metadata.mode, kIncompleteMode | kCreationMarker);
    }
    Future other_open(bob.StartOpen(path, MakeOptions("rw", "")));
    SetIsolated(0, false);
    simulation.RunFor(2s);
    EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
    EXPECT_EQ(GetStatus(other_open.GetResult()), kSharingViolation);
    EXPECT_EQ(file->metadata.mode, 0666);
  }
  EXPECT_GT(overlap_count, 0);
}

TEST_F(OverlappedCallsTest, FileThatTheDaemonCreatesForAUserTakesOneMoreChange) {
  volume.FindInode("/share/directory")->metadata.mode = 0666;  // Nobody may traverse it.
  ASSERT_EQ(bob.Stat("directory/absent"), kObjectNameNotFound);
  int change_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) {
    change_count += call.operation == FileOperation::kSetAttributes ? 1 : 0;
    return std::nullopt;
  });
  EXPECT_EQ(bob.Create("directory/new"), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(change_count, 4);
  const FileMetadata& file = volume.FindInode("/share/directory/new")->metadata;
  EXPECT_EQ(std::tuple(file.uid, file.gid, file.mode), std::tuple(1002, 2001, 0666));
  ExpireCaches();
  EXPECT_EQ(alice.TryOpen("directory/new", MakeOptions("rwd")), kSuccess);
}

TEST_F(OverlappedCallsTest, CheckOfAPathLeavesItsDirectoryOpen) {
  volume.CreateDirectories("/share/a/b/c");
  volume.FindInode("/share/a/b/c")->metadata.mode = 0777;
  volume.WriteFile("/share/a/b/c/file", "old");
  volume.FindInode("/share/a/b/c/file")->metadata.mode = 0666;
  ASSERT_EQ(bob.Stat("a/b/c/file"), kSuccess);
  ASSERT_EQ(alice.Stat("a/b/c/file"), kSuccess);
  int call_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) {
    call_count += call.operation == FileOperation::kOpen && call.path == "/share/a/b/c" ? 1 : 0;
    call_count +=
        call.operation == FileOperation::kGetMetadata && call.path == "/share/a/b/c" ? 1 : 0;
    return std::nullopt;
  });
  EXPECT_EQ(alice.TryOpen("a/b/c/file", MakeOptions("w")), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(call_count, 1);
}

TEST_F(OverlappedCallsTest, OverwritingOpenChecksItsPathDuringItsLookup) {
  ASSERT_EQ(alice.Stat("directory/absent"), kObjectNameNotFound);
  simulation.GetNetwork().SetLatency(5ms, 5ms);
  simulation.SetStorageLatency(1us, 1us);
  const Duration start_time = simulation.GetTime();
  std::vector<Duration> delays;
  volume.SetFaultInjector([&](const FileCall& call) {
    if (call.path == "/share/directory") delays.push_back(simulation.GetTime() - start_time);
    return std::nullopt;
  });
  alice.Open("directory/new", MakeOptions("w", "", Disposition::kOverwriteIf));
  volume.SetFaultInjector(nullptr);
  EXPECT_THAT(delays, ElementsAre(testing::Lt(5ms)));
}

// The second case moves it while a lookup that outlasts kMaxPathCheckAge is in progress.
TEST_F(OverlappedCallsTest, OverwritingOpenCreatesNothingInADirectoryThatHasLeftTheShare) {
  for (const std::string name : {"early", "late"}) {
    volume.CreateDirectories("/share/" + name);
    volume.FindInode("/share/" + name)->metadata.mode = 0777;
    ExpireCaches();
    ASSERT_EQ(alice.Create(name + "/other"), kSuccess);
    const auto move_directory = [&] {
      FileSystem& file_system = bob.process.GetFileSystem();
      ASSERT_TRUE(file_system.RenameFile(file_system.OpenRoot("/share").value(), name,
                                         file_system.OpenRoot("/").value(), name));
    };
    if (name == "early") move_directory();
    SetIsolated(0, true);
    Future creation(
        alice.StartOpen(name + "/new", MakeOptions("w", "", Disposition::kOverwriteIf)));
    simulation.RunFor(200ms);
    if (name == "late") move_directory();
    SetIsolated(0, false);
    simulation.RunFor(2s);
    EXPECT_EQ(GetStatus(creation.GetResult()), kObjectPathNotFound) << name;
    EXPECT_EQ(volume.FindInode("/" + name + "/new"), nullptr) << name;
  }
}

TEST_F(OverlappedCallsTest, CloseReadsItsFinalInfoDuringItsSync) {
  OpenFile file = CreateFile("directory/new");
  ASSERT_EQ(file.Write("new"), kSuccess);
  const auto stall = StallCalls(0, FileOperation::kGetMetadata);
  Future info(file.service.QueryFinalInfo(file.handle));
  simulation.RunFor(20ms);
  EXPECT_EQ(volume.FindInode("/share/directory/new")->synced_data, "new");
  simulation.EndStall(stall);
  simulation.RunFor(20ms);
  EXPECT_EQ(info.GetResult().value().size, 3);
  EXPECT_EQ(CountSerialCalls(file.service.Close(file.handle)), 0);
  LosePower();
  EXPECT_EQ(volume.ReadFile("/share/directory/new"), "new");
}

TEST_F(OverlappedCallsTest, CloseReportsALossThatTheSyncOfItsQueryHasReceived) {
  for (const auto report : {simulation::LossReport::kSync, simulation::LossReport::kClose}) {
    const std::string path = fmt::format("directory/{}", ToInteger(report));
    OpenFile file = CreateFile(path);
    ASSERT_EQ(file.Write("new"), kSuccess);
    volume.LoseUnsyncedWrites("/share/" + path, std::errc::no_space_on_device, report);
    std::ignore = simulation.RunTask(file.service.QueryFinalInfo(file.handle));
    EXPECT_EQ(file.Close(), kDiskFull);
  }
}

TEST_F(OverlappedCallsTest, WriterSetsADurableDescriptorWithFewCalls) {
  OpenFile file = CreateFile("directory/new");
  ASSERT_EQ(file.Write("new"), kSuccess);
  ASSERT_EQ(file.Flush(), kSuccess);
  const access::Acl dacl{MakeAllowEntry(access::kEveryoneSid, kFileAll),
                         MakeAllowEntry(access::kSystemSid, kReadAttributes)};
  EXPECT_EQ(CountSerialCalls(
                file.service.SetDescriptor(file.handle, {DescriptorParts::kDacl, {.dacl = dacl}})),
            4);
  EXPECT_EQ(CountSerialCalls(file.service.QueryDescriptor(file.handle)), 1);
  EXPECT_EQ(
      simulation.RunTask(bob.service.QueryPathDescriptor(*bob.tree, "directory/new")).value()->dacl,
      dacl);
  // The value still has the digest that lets a direct change supersede it.
  volume.FindInode("/share/directory/new")->metadata.mode = 0600;
  ExpireCaches();
  EXPECT_EQ(bob.TryOpen("directory/new", MakeOptions("r")), kAccessDenied);
}

TEST_F(OverlappedCallsTest, WritersChangeOfItsDescriptorFailsWithItsSync) {
  OpenFile file = CreateFile("directory/new");
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kSync ? std::optional(simulation::FileFault{})
                                                  : std::nullopt;
  });
  const access::Acl dacl{MakeAllowEntry(access::kAlice, kFileAll)};
  EXPECT_EQ(simulation.RunTask(
                file.service.SetDescriptor(file.handle, {DescriptorParts::kDacl, {.dacl = dacl}})),
            kUnexpectedIoError);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(file.Close(), kUnexpectedIoError);
}

TEST_F(OverlappedCallsTest, StreamIsWrittenInThreeCallsAndReadInOne) {
  ASSERT_EQ(CreateFile("directory/new").Close(), kSuccess);
  OpenOptions options = MakeOptions("rw", "rwd", Disposition::kCreate);
  options.stream_name = "Zone.Identifier";
  OpenFile stream = alice.Open("directory/new", options);
  EXPECT_EQ(CountSerialCalls(stream.service.Write(stream.handle, 0, "zone")), 3);
  std::array<char, 4> buffer{};
  EXPECT_EQ(CountSerialCalls(stream.service.Read(stream.handle, 0, buffer)), 1);
  EXPECT_EQ(std::string_view(buffer.data(), buffer.size()), "zone");
}

TEST_F(OverlappedCallsTest, RenameFollowsABlockedSyncOfItsFileAndKeepsNoLockMeanwhile) {
  OpenFile writer = CreateFile("directory/old");
  ASSERT_EQ(writer.Write("new"), kSuccess);
  const auto stall = simulation.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kSync && call.path == "/share/directory/old";
  });
  Future rename(bob.StartRename("directory/old", "directory/new"));
  RunUntilIdle();
  EXPECT_FALSE(rename.IsReady());
  EXPECT_EQ(volume.FindInode("/share/directory/new"), nullptr);
  EXPECT_EQ(alice.Create("directory/new"), kSuccess);
  EXPECT_EQ(alice.Delete("directory/new"), kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  LosePower();
  EXPECT_EQ(volume.ReadFile("/share/directory/new"), "new");
}

TEST_F(OverlappedCallsTest, RenameChangesNothingIfTheSyncOfItsFileFails) {
  ASSERT_EQ(CreateFile("directory/old").Close(), kSuccess);
  simulation.SetStorageLatency(1ms, 1ms);
  volume.SetFaultInjector([](const FileCall& call) {
    const bool fails =
        call.operation == FileOperation::kSync && call.path == "/share/directory/old";
    return fails ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  EXPECT_EQ(bob.Rename("directory/old", "directory/new"), kUnexpectedIoError);
  volume.SetFaultInjector(nullptr);
  EXPECT_NE(volume.FindInode("/share/directory/old"), nullptr);
  EXPECT_EQ(volume.FindInode("/share/directory/new"), nullptr);
}

TEST_F(OverlappedCallsTest, RenameWaitsForTheSyncThatOverlapsTheReadOfItsNewValue) {
  ASSERT_EQ(CreateFile("directory/old").Close(), kSuccess);
  const auto stall = simulation.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kSync && call.path == "/share/directory";
  });
  Future rename(alice.StartRename("directory/old", "directory/new"));
  RunUntilIdle();
  EXPECT_FALSE(rename.IsReady());
  const int job_count = GetJobCount(1);
  EXPECT_EQ(bob.Stat("directory/new"), kSuccess);
  EXPECT_EQ(GetJobCount(1), job_count);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  LosePower();
  EXPECT_NE(volume.FindInode("/share/directory/new"), nullptr);
}

TEST_F(OverlappedCallsTest, ListingReadsOnlyTheTimesOfAKnownSubdirectory) {
  int call_count = 0;
  const auto list_directory = [&] {
    simulation.RunFor(1s);
    call_count = 0;
    volume.SetFaultInjector([&](const FileCall& call) {
      call_count += call.path == "/share/directory" ? 1 : 0;
      return std::nullopt;
    });
    const auto page = simulation.RunTask(bob.service.ListPath(*bob.tree, "", {}));
    volume.SetFaultInjector(nullptr);
    return page.value().entries.at(0).info;
  };
  list_directory();
  ASSERT_EQ(alice.Create("directory/new"), kSuccess);
  const auto directory = volume.FindInode("/share/directory");
  EXPECT_EQ(list_directory().modification_time, directory->metadata.modification_time);
  EXPECT_EQ(call_count, 2);

  // The creation that follows the change of the attributes gives both times one value.
  OpenFile handle = alice.Open("directory", "t");
  ASSERT_EQ(simulation.RunTask(alice.service.SetAttributes(handle.handle, {.is_read_only = true})),
            kSuccess);
  ASSERT_EQ(alice.Create("directory/later"), kSuccess);
  EXPECT_TRUE(list_directory().is_read_only);

  directory->extended_attributes.erase(kDosAttributeKey);
  directory->metadata.change_time += 1ms;
  EXPECT_FALSE(list_directory().is_read_only);
}

TEST_F(OverlappedCallsTest, DeletionChecksTheDirectoriesOfItsBinAtOnce) {
  Client deleter = Connect(0, {.root_path = "/share", .recycle_days = 1});
  const auto count_calls = [&](const std::string& directory) {
    for (const char* name : {"first", "second", "third"})
      volume.WriteFile(fmt::format("/share/{}/{}", directory, name), name);
    ExpireCaches();
    EXPECT_EQ(deleter.Delete(directory + "/first"), kSuccess);
    EXPECT_EQ(deleter.Delete(directory + "/second"), kSuccess);
    return CountSerialCalls(deleter.service.DeletePath(*deleter.tree, directory + "/third"));
  };
  const std::int64_t shallow_count = count_calls("a");
  EXPECT_EQ(count_calls("b/c/d/e/f/g/h/i"), shallow_count);
  const std::string date_path = "/share/#recycle/0/" + deleter.ListNames("#recycle/0").at(0);
  EXPECT_EQ(volume.ReadFile(date_path + "/b/c/d/e/f/g/h/i/third"), "third");

  // Each deletion still sees a direct change of any of them.
  FileMetadata& user_directory = volume.FindInode("/share/#recycle/0")->metadata;
  const std::uint32_t mode = std::exchange(user_directory.mode, 0755);
  volume.FindInode("/share/b/c/d")->metadata.mode = 0750;
  ASSERT_EQ(deleter.Create("b/c/d/e/f/g/h/i/fourth"), kSuccess);
  EXPECT_EQ(deleter.Delete("b/c/d/e/f/g/h/i/fourth"), kSuccess);
  EXPECT_EQ(user_directory.mode, mode);
  EXPECT_EQ(volume.FindInode(date_path + "/b/c/d")->metadata.mode, 0750);
}

}  // namespace
}  // namespace godwit::files
