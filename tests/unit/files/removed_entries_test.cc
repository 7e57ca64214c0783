#include "namespace/transactions/removed_entries.h"

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr Duration kWindow = RemovedEntries::kWindow;
constexpr std::uint32_t kPrivateMode = 0600;
constexpr std::uint32_t kPublicMode = 0666;

// Everybody can use /share, in which user 1001 has the private file "plan".
class RemovedEntriesTest : public testing::Test, public FileCluster {
 protected:
  RemovedEntriesTest() : FileCluster({.has_lease = [this] { return has_lease; }}) {
    volume.FindInode("/share")->metadata.mode = 0777;
    WritePrivateFile("plan");
  }

  void WritePrivateFile(const std::string& name, std::uint32_t uid = 1001) {
    volume.WriteFile("/share/" + name, "secret");
    FileMetadata& metadata = volume.FindInode("/share/" + name)->metadata;
    metadata.uid = uid;
    metadata.mode = kPrivateMode;
  }

  Client ConnectUser(int node, std::uint32_t uid = 1001) {
    return Connect(node, {.root_path = "/share", .credentials = Credentials{uid, 2001}});
  }

  // Returns the mode that the new file gets.
  std::uint32_t CreatePlan(int node) {
    EXPECT_EQ(ConnectUser(node).Create("plan"), kSuccess);
    return volume.FindInode("/share/plan")->metadata.mode;
  }

  void RestartAllNodes(Duration outage) {
    LosePower();
    simulation.RunFor(outage);
    for (int node = 0; node < kNodeCount; ++node) StartNode(node);
    PublishView();
    RunUntilIdle();
  }

  bool has_lease = true;
};

TEST_F(RemovedEntriesTest, RestrictsUntilTheEndOfTheWindow) {
  ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
  simulation.RunFor(kWindow - 1s);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
  ASSERT_EQ(ConnectUser(1).Rename("plan", "backup"), kSuccess);
  simulation.RunFor(kWindow - 1s);
  EXPECT_EQ(CreatePlan(2), kPrivateMode);
  ASSERT_EQ(ConnectUser(2).Delete("plan"), kSuccess);
  simulation.RunFor(kWindow + 2s);
  RestartAllNodes(1s);
  EXPECT_EQ(CreatePlan(0), kPublicMode);
}

TEST_F(RemovedEntriesTest, DeletionOnCloseByAWriterRestricts) {
  Client client = ConnectUser(0);
  OpenOptions options = MakeOptions("wd");
  options.is_delete_on_close = true;
  OpenFile file = client.Open("plan", options);
  ASSERT_EQ(file.Write("new"), kSuccess);
  ASSERT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, OutageOfAllNodesDoesNotCount) {
  ASSERT_EQ(ConnectUser(0).Rename("plan", "backup"), kSuccess);
  for (int index = 0; index < 2; ++index) {
    simulation.RunFor(kWindow - 10s);
    RestartAllNodes(2 * kWindow);
  }
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, EntryOfADeadNodeExpires) {
  ASSERT_EQ(ConnectUser(0).Rename("plan", "backup"), kSuccess);
  RestartAllNodes(1s);
  simulation.RunFor(2 * kWindow);
  RestartAllNodes(1s);
  EXPECT_EQ(CreatePlan(1), kPublicMode);
}

TEST_F(RemovedEntriesTest, TimeWithoutALeaseDoesNotCount) {
  ASSERT_EQ(ConnectUser(0).Rename("plan", "backup"), kSuccess);
  has_lease = false;
  simulation.RunFor(2 * kWindow);
  has_lease = true;
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, BlockedRemovalKeepsItsEntry) {
  for (const FileOperation operation : {FileOperation::kRename, FileOperation::kUnlink}) {
    Client client = ConnectUser(0);
    const auto stall = StallCalls(0, operation);
    Future removal(operation == FileOperation::kRename
                       ? client.StartRename("plan", "backup")
                       : client.service.DeletePath(*client.tree, "plan"));
    simulation.RunFor(3 * kWindow);
    ASSERT_FALSE(removal.IsReady());
    simulation.EndStall(stall);
    simulation.RunFor(kWindow / 2);
    ASSERT_EQ(removal.GetResult(), kSuccess);
    EXPECT_EQ(CreatePlan(1), kPrivateMode);
  }
}

TEST_F(RemovedEntriesTest, DeletionThatAReaderDelaysKeepsItsEntry) {
  for (const int reader_node : {0, 2}) {
    for (const Duration delay : {kWindow / 2, kWindow + 4s}) {
      OpenFile reader = ConnectUser(reader_node).Open("plan", "r");
      ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
      simulation.RunFor(delay);
      ASSERT_TRUE(volume.FindInode("/share/plan"));
      ASSERT_EQ(reader.Close(), kSuccess);
      simulation.RunFor(kWindow - 2s);
      ASSERT_EQ(CreatePlan(1), kPrivateMode);
    }
  }
}

TEST_F(RemovedEntriesTest, DelayedDeletionThatARestartCompletesKeepsItsEntry) {
  Client client = ConnectUser(2);
  std::ignore = client.Open("plan", "r");
  ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
  simulation.RunFor(3 * kWindow);
  RestartAllNodes(1s);
  simulation.RunFor(5s);
  ASSERT_FALSE(volume.FindInode("/share/plan"));
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, SecondDeleterKeepsTheEntryOfTheFirst) {
  volume.FindInode("/share/plan")->metadata.gid = 2001;
  volume.FindInode("/share/plan")->metadata.mode = 0660;
  Client client = ConnectUser(2, 1002);
  OpenFile second_deleter = client.Open("plan", "d");
  ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
  ASSERT_EQ(second_deleter.SetDeletePending(), kSuccess);
  simulation.RunFor(3 * kWindow);
  ASSERT_EQ(second_deleter.Close(), kSuccess);
  EXPECT_EQ(CreatePlan(1) & 07, 0);
}

TEST_F(RemovedEntriesTest, WildcardStandsForTheEntriesThatAFullVolumeRefuses) {
  constexpr int kFileCount = 400;
  for (int index = 0; index < kFileCount; ++index) WritePrivateFile(fmt::to_string(index));
  Client client = ConnectUser(0);
  volume.SetCapacity(0);
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_EQ(client.Delete(fmt::to_string(index)), kSuccess);
  ASSERT_EQ(client.Rename("plan", "backup"), kSuccess);
  EXPECT_GT(client.GetCount("files.unlogged_names"), 0);
  const auto create_file = [&](std::uint32_t uid, const std::string& name) {
    EXPECT_EQ(ConnectUser(1, uid).Create(name), kSuccess);
    return volume.FindInode("/share/" + name)->metadata.mode;
  };
  EXPECT_EQ(create_file(1001, "before"), kPublicMode);

  volume.SetCapacity(1 << 30);
  RestartAllNodes(1s);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
  EXPECT_EQ(create_file(1002, "other"), kPublicMode);
  simulation.RunFor(kWindow + 2s);
  EXPECT_EQ(create_file(1001, "after"), kPublicMode);
}

TEST_F(RemovedEntriesTest, CancellationSurvivesARestart) {
  ASSERT_EQ(ConnectUser(0).Rename("plan", "backup"), kSuccess);
  ASSERT_EQ(CreatePlan(1), kPrivateMode);
  volume.FindInode("/share/plan")->metadata.mode = kPublicMode;
  ExpireCaches();
  ASSERT_EQ(ConnectUser(1).Delete("plan"), kSuccess);
  RestartAllNodes(1s);
  EXPECT_EQ(CreatePlan(2), kPublicMode);
}

TEST_F(RemovedEntriesTest, RemovalAwaitsAMemberThatItCannotReach) {
  Client client = ConnectUser(0);
  OpenFile file = client.Open("plan", "d");
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{2});
  Future rename(client.service.Rename(file.handle, "backup", /*can_replace=*/false));
  simulation.RunFor(2s);
  EXPECT_TRUE(volume.FindInode("/share/plan"));
  simulation.GetNetwork().ReleaseLink(NodeId{0}, NodeId{2});
  RunUntilIdle();
  ASSERT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(CreatePlan(2), kPrivateMode);
}

TEST_F(RemovedEntriesTest, JoiningNodeGetsTheEntriesOfLiveAndDeadNodes) {
  for (const int restarted_node : {0, 1}) {
    ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
    CrashNode(restarted_node);
    PublishView();
    RunUntilIdle();
    StartNode(restarted_node);
    PublishView();
    EXPECT_EQ(CreatePlan(restarted_node), kPrivateMode);
    simulation.RunFor(3 * kWindow);
  }
}

TEST_F(RemovedEntriesTest, RemovalFailsUnlessItsEntryIsDurable) {
  Client client = ConnectUser(0);
  OpenFile file = client.Open("plan", "d");
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kWrite ? std::optional(simulation::FileFault())
                                                   : std::nullopt;
  });
  EXPECT_EQ(file.Rename("backup"), kUnexpectedIoError);
  EXPECT_EQ(file.SetDeletePending(), kUnexpectedIoError);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_TRUE(volume.FindInode("/share/plan"));
}

TEST_F(RemovedEntriesTest, TransientErrorOfTheLogFailsNoRemoval) {
  int error_count = 3;
  volume.SetFaultInjector([&](const FileCall& call) {
    const bool should_fail = call.operation == FileOperation::kWrite && error_count-- > 0;
    return should_fail ? std::optional(simulation::FileFault()) : std::nullopt;
  });
  ASSERT_EQ(ConnectUser(0).Rename("plan", "backup"), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_LT(error_count, 0);
  RestartAllNodes(1s);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, EntryFollowsARenamedDirectoryWithoutABirthTime) {
  volume.FindInode("/share/directory")->metadata.birth_time = {};
  volume.FindInode("/share/directory")->metadata.mode = 0777;
  WritePrivateFile("directory/plan");
  Client client = ConnectUser(0);
  ASSERT_EQ(client.Delete("directory/plan"), kSuccess);
  ASSERT_EQ(client.Rename("directory", "moved"), kSuccess);
  ASSERT_EQ(client.Create("moved/plan"), kSuccess);
  EXPECT_EQ(volume.FindInode("/share/moved/plan")->metadata.mode, kPrivateMode);
}

// A joining node keeps an entry for longer than its publisher does.
TEST_F(RemovedEntriesTest, EntryFromAClockAheadDoesNotOverrideALaterOne) {
  const auto restart_node = [this](int node) {
    CrashNode(node);
    PublishView();
    RunUntilIdle();
    StartNode(node);
    PublishView();
    RunUntilIdle();
  };
  for (const bool has_seen_entry : {true, false}) {
    simulation.GetHostClock(NodeId{0}).wall_offset += std::chrono::hours(1000);
    ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
    ASSERT_EQ(CreatePlan(0), kPrivateMode);
    simulation.RunFor(kWindow / 2);
    restart_node(2);
    simulation.RunFor(kWindow / 2 + 5s);
    if (!has_seen_entry) restart_node(1);
    ASSERT_EQ(ConnectUser(1).Delete("plan"), kSuccess);
    simulation.RunFor(kWindow - 10s);
    ASSERT_EQ(CreatePlan(2), kPrivateMode);
    simulation.RunFor(2 * kWindow);
  }
}

TEST_F(RemovedEntriesTest, JoiningNodeGetsTheEntriesOfAnEvictedNode) {
  ASSERT_EQ(ConnectUser(0).Delete("plan"), kSuccess);
  CrashNode(1);
  PublishView();
  RunUntilIdle();
  StartNode(1);
  SetIsolated(0, true);
  PublishView(/*evicted_node=*/0, /*has_lease_ended=*/true);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

TEST_F(RemovedEntriesTest, RemovalOfAnOrdinaryFilePublishesNothing) {
  Client client = ConnectUser(0);
  ASSERT_EQ(client.Create("note"), kSuccess);
  ASSERT_EQ(client.Rename("note", "backup"), kSuccess);
  ASSERT_EQ(client.Delete("backup"), kSuccess);
  EXPECT_EQ(client.GetCount("files.replicated_names"), 0);
}

// User 1002 removes names with large descriptors.
TEST_F(RemovedEntriesTest, BulkRemovalsAreDelayedAndEvictNothing) {
  constexpr std::uint32_t kEntryCount = 2500;
  constexpr std::int64_t kMinSize = 20 * kEntryCount;
  access::Acl dacl{{.access = AccessMask::kFileAll, .sid = {22, {1, 1002}}}};
  for (std::uint32_t index = 0; index < kEntryCount; ++index)
    dacl.push_back({.access = AccessMask::kReadData, .sid = {9, {index}}});
  WritePrivateFile("0", 1002);
  WritePrivateFile("other");
  Client client = ConnectUser(0);
  Client bulk_client = ConnectUser(0, 1002);
  ASSERT_EQ(simulation.RunTask(bulk_client.service.SetPathDescriptor(
                *bulk_client.tree, "0", {access::DescriptorParts::kDacl, {.dacl = dacl}}, false)),
            kSuccess);
  ASSERT_EQ(client.Delete("plan"), kSuccess);

  const auto rename_until = [&](std::int64_t& count, Duration deadline) {
    for (; simulation.GetTime() < deadline; ++count)
      ASSERT_EQ(bulk_client.Rename(fmt::to_string(count), fmt::to_string(count + 1)), kSuccess);
  };
  std::int64_t count = 0;
  rename_until(count, simulation.GetTime() + 20s);
  EXPECT_GT(count * kMinSize, RemovedEntries::kBurstSize);
  EXPECT_LT(count * kMinSize, RemovedEntries::kBurstSize + 23 * RemovedEntries::kBytesPerSecond);

  const std::uint64_t delay_count = client.GetCount("files.delayed_removals");
  EXPECT_GT(delay_count, 0);
  ASSERT_EQ(client.Delete("other"), kSuccess);
  EXPECT_EQ(client.GetCount("files.delayed_removals"), delay_count);
  EXPECT_EQ(CreatePlan(1), kPrivateMode);
}

}  // namespace
}  // namespace godwit::files
