// File data and share roots on storage that offers only close-to-open consistency.

#include <list>

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;
using testing::HasSubstr;

constexpr std::uint32_t kExclusiveFlags = LockElement::kExclusive | LockElement::kFailImmediately;

class NetworkStorageTest : public testing::Test, public FileCluster {
 protected:
  NetworkStorageTest() { volume.EnableCloseToOpen(); }

  Status TryConnect(Client& client, TreeOptions options = {.root_path = "/share"}) {
    return GetStatus(simulation.RunTask(client.service.ConnectTree(std::move(options))));
  }

  std::uint64_t GetSize(Client& client, std::string_view path) {
    return simulation.RunTask(client.service.StatPath(*client.tree, path)).value().size;
  }

  // Returns a client of `node` that has not connected /share.
  Client ConnectOtherVolume(int node) {
    volume.CreateDirectories(fmt::format("/other{}", node));
    return Connect(node,
                   {.root_path = fmt::format("/other{}", node), .file_system_id = 10U + node});
  }
};

TEST_F(NetworkStorageTest, AlternatingWritersLoseNoUpdate) {
  std::array clients = {Connect(0), Connect(1), Connect(2)};
  std::vector<OpenFile> files;
  files.reserve(clients.size());
  for (Client& client : clients) files.push_back(client.Open("file", "rw"));
  ASSERT_EQ(files[0].Write("100"), kSuccess);
  for (int index = 0; index < 30; ++index) {
    OpenFile& file = files[index % files.size()];
    ASSERT_EQ(file.ChangeLocks({{{0, 3}, kExclusiveFlags}}), kSuccess);
    ASSERT_EQ(file.Write(std::to_string(std::stoi(file.Read().value()) + 1)), kSuccess);
    ASSERT_EQ(file.ChangeLocks({{{0, 3}, LockElement::kUnlock}}), kSuccess);
  }
  EXPECT_EQ(volume.ReadFile("/share/file"), "130");
}

TEST_F(NetworkStorageTest, WritesToOnePageKeepEachOthersBytes) {
  OpenFile first = Connect(0).Open("file", "rw");
  OpenFile second = Connect(1).Open("file", "rw");
  ASSERT_EQ(first.Read(), "old");
  ASSERT_EQ(second.Write("B", 2), kSuccess);
  ASSERT_EQ(first.Write("A", 0), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "AlB");
}

TEST_F(NetworkStorageTest, FailedWriteDoesNotLandOverALaterSave) {
  Client first = Connect(0);
  OpenFile failed = first.Open("file", "rw", "");
  volume.SetFaultInjector([](const FileCall& call) {
    const bool is_writeback =
        call.operation == FileOperation::kClose || call.operation == FileOperation::kSync;
    return is_writeback ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  ASSERT_EQ(failed.Write("A"), kUnexpectedIoError);
  std::ignore = failed.Close();
  RunUntilIdle();
  volume.SetFaultInjector(nullptr);

  OpenFile saved = Connect(1).Open("file", "rw");
  ASSERT_EQ(saved.Write("B", 1), kSuccess);
  ASSERT_EQ(saved.Close(), kSuccess);
  OpenFile later = first.Open("file", "rw");
  ASSERT_EQ(later.Write("C", 2), kSuccess);
  ASSERT_EQ(later.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file").value().substr(1), "BC");
}

TEST_F(NetworkStorageTest, CachingReaderDiscardsWhatAnEarlierOneCached) {
  Client reader = Connect(0);
  Client writer = Connect(1);
  // While its host has the file open for writing, an open revalidates nothing.
  FileSystem& file_system = reader.process.GetFileSystem();
  ASSERT_TRUE(file_system.OpenFile(*file_system.OpenRoot("/share"), "file", OpenMode::kWrite));
  for (const std::string_view content : {"one", "two", "six"}) {
    OpenFile written = writer.Open("file", "w", "");
    for (int index = 0; index < 2; ++index) ASSERT_EQ(written.Write(content), kSuccess);
    ASSERT_EQ(written.Close(), kSuccess);
    OpenFile file = reader.Open("file", "r", "r");
    for (int index = 0; index < 2; ++index) EXPECT_EQ(file.Read(), content);
    ASSERT_EQ(file.Close(), kSuccess);
  }
}

TEST_F(NetworkStorageTest, AbandonedHandleSyncsItsCachedWrites) {
  OpenFile file = Connect(0).Open("file", "w", "");
  ASSERT_EQ(file.Write("n"), kSuccess);
  ASSERT_EQ(file.Write("ew", 1), kSuccess);
  file.service.AbandonHandle(file.handle);
  ASSERT_EQ(file.Close(), kSuccess);
  volume.LoseCachedData(NodeId{0});
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
}

TEST_F(NetworkStorageTest, CloseSyncsTheDataAndTheNameAtOnce) {
  OpenFile file = Connect(0).Open("file", "w");
  ASSERT_EQ(file.Write("new"), kSuccess);
  std::set<std::string> paths;
  const auto stall = simulation.StallStorage([&](const FileCall& call) {
    if (call.operation == FileOperation::kSync) paths.emplace(call.path);
    return call.operation == FileOperation::kSync && call.path == "/share/file";
  });
  Future close(file.service.Close(file.handle));
  RunUntilIdle();
  EXPECT_THAT(paths, ElementsAre("/share", "/share/file"));
  EXPECT_FALSE(close.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(close.GetResult(), kSuccess);
}

TEST_F(NetworkStorageTest, RenameSyncsItsOwnWritesOnce) {
  OpenFile file = Connect(0).Open("file", "wd");
  ASSERT_EQ(file.Write("new"), kSuccess);
  int sync_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) {
    sync_count += call.operation == FileOperation::kSync && call.path == "/share/file";
    return std::nullopt;
  });
  EXPECT_EQ(file.Rename("new"), kSuccess);
  EXPECT_EQ(sync_count, 1);
}

TEST_F(NetworkStorageTest, ListingReadsEntriesConcurrentlyAndKeepsTheirOrder) {
  for (int index = 100; index < 200; ++index)
    volume.WriteFile(fmt::format("/share/directory/{}", index), std::string(index, 'x'));
  Client client = Connect(0);
  std::set<std::string> stalled_paths;
  const auto stall = simulation.StallStorage([&](const FileCall& call) {
    const bool is_entry = call.path.starts_with("/share/directory/");
    if (is_entry) stalled_paths.emplace(call.path);
    return is_entry;
  });
  Future page(client.service.ListPath(*client.tree, "directory", {}));
  RunUntilIdle();
  EXPECT_GT(stalled_paths.size(), 8);
  simulation.EndStall(stall);
  RunUntilIdle();
  std::size_t expected_size = 100;
  for (const ListEntry& entry : page.GetResult().value().entries)
    EXPECT_EQ(entry.info.size, expected_size++);
  EXPECT_EQ(expected_size, 200);
}

TEST_F(NetworkStorageTest, ConcurrentListingsShareTheirReads) {
  for (int index = 0; index < 10; ++index)
    volume.WriteFile(fmt::format("/share/directory/{}", index), "");
  Client client = Connect(0);
  const auto stall = simulation.StallStorage(
      [](const FileCall& call) { return call.path.starts_with("/share/directory/"); });
  const int earlier_job_count = GetJobCount(0);
  std::list<Future<Result<ListPage>>> pages;
  while (pages.size() < 30)
    pages.emplace_back(client.service.ListPath(*client.tree, "directory", {}));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  for (auto& page : pages) EXPECT_EQ(page.GetResult().value().entries.size(), 10);
  EXPECT_LT(GetJobCount(0) - earlier_job_count, 30 * 10 / 2);
}

TEST_F(NetworkStorageTest, SharesOfAVolumeShareAProbeThatItsPartnerDoesNotComplete) {
  Client first = Connect(0);
  Client second = ConnectOtherVolume(1);
  const std::uint64_t earlier_probe_count = second.GetCount("files.coherence_probes");
  simulation.StallStorage([](const FileCall& call) { return call.caller.id == NodeId{0}; });
  std::list<Future<Result<TreePointer>>> trees;
  while (trees.size() < 5) {
    const std::string path = fmt::format("/share/project{}", trees.size());
    volume.CreateDirectories(path);
    trees.emplace_back(second.service.ConnectTree({.root_path = path}));
  }
  simulation.RunFor(15s);
  EXPECT_EQ(second.GetCount("files.coherence_probes") - earlier_probe_count, 1);
}

TEST_F(NetworkStorageTest, ConnectionsToABlockedVolumeLeaveDescriptorsToOthers) {
  FileCluster cluster({.max_idle_descriptor_count = 4, .operation_descriptor_count = 32});
  Client client = cluster.Connect(0);
  cluster.simulation.StallStorage(
      [](const FileCall& call) { return call.path.starts_with("/blocked"); });
  std::list<Future<Result<TreePointer>>> trees;
  while (trees.size() < 50) {
    const std::string path = fmt::format("/blocked/project{}", trees.size());
    cluster.volume.CreateDirectories(path);
    trees.emplace_back(client.service.ConnectTree({.root_path = path, .file_system_id = 7}));
  }
  Future open(client.StartOpen("file", {}));
  cluster.simulation.RunFor(1s);
  EXPECT_TRUE(open.IsReady());
}

TEST_F(NetworkStorageTest, ProbeLeavesNoNameAndRunsOnce) {
  Client first = Connect(0);
  Client second = Connect(1);
  EXPECT_EQ(volume.FindInode("/share")->entries.size(), 2);
  second.tree = nullptr;
  EXPECT_EQ(Connect(1).GetCount("files.coherence_probes"), 1);
}

TEST_F(NetworkStorageTest, StorageThatIgnoresDirectIoIsServedByOneNode) {
  volume.IgnoreDirectIo();
  Client first = Connect(0);
  Client second = ConnectOtherVolume(1);
  EXPECT_EQ(TryConnect(second), kBadNetworkName);
  RunUntilIdle();
  EXPECT_THAT(first.service.GetStorageError(NodeId{1}), HasSubstr("ignores O_DIRECT"));
  EXPECT_EQ(first.service.GetStorageError(NodeId{0}), "");
  EXPECT_EQ(TryConnect(first), kSuccess);
  EXPECT_THAT(
      simulation.RunTask(first.service.DiagnoseShare({.root_path = "/share"}, true)).error(),
      HasSubstr("ignores O_DIRECT"));
  RunUntilIdle();
  EXPECT_EQ(volume.FindInode("/share")->entries.size(), 2);
}

TEST_F(NetworkStorageTest, SimultaneousFirstConnectionsProbeEachOther) {
  volume.IgnoreDirectIo();
  Client first = ConnectOtherVolume(0);
  Client second = ConnectOtherVolume(1);
  Future first_tree(first.service.ConnectTree({.root_path = "/share"}));
  Future second_tree(second.service.ConnectTree({.root_path = "/share"}));
  simulation.RunFor(1s);
  EXPECT_FALSE(first_tree.GetResult() && second_tree.GetResult());
}

TEST_F(NetworkStorageTest, WritersOfOneNodeShareTheClaimOfTheirEntry) {
  Client client = Connect(0);
  Client observer = Connect(1);
  std::array files = {client.Open("file", "rw"), client.Open("file", "rw")};
  ASSERT_EQ(GetSize(observer, "file"), 3);
  const std::uint64_t earlier_claim_count = client.GetCount("names.claims");
  ASSERT_EQ(files[0].Write("a", 3), kSuccess);
  simulation.RunFor(60ms);
  ASSERT_EQ(files[1].Write("b", 4), kSuccess);
  simulation.RunFor(60ms);  // The first handle has released its part.
  EXPECT_EQ(GetSize(observer, "file"), 5);
  ASSERT_EQ(files[0].Write("c", 5), kSuccess);
  EXPECT_EQ(GetSize(observer, "file"), 6);
  EXPECT_EQ(client.GetCount("names.claims") - earlier_claim_count, 1);
  for (OpenFile& file : files) ASSERT_EQ(file.Close(), kSuccess);
  RunUntilIdle();
  EXPECT_EQ(GetSize(observer, "file"), 6);
}

TEST_F(NetworkStorageTest, WriterSharesNoClaimOfAFormerName) {
  Client client = Connect(0);
  Client observer = Connect(1);
  std::array files = {client.Open("file", "rw"), client.Open("file", "rw")};
  ASSERT_EQ(files[0].Write("a", 3), kSuccess);
  ASSERT_EQ(observer.Open("file", "d").Rename("renamed"), kSuccess);
  ASSERT_EQ(GetSize(observer, "renamed"), 4);
  ASSERT_EQ(files[1].Write("b", 4), kSuccess);
  EXPECT_EQ(GetSize(observer, "renamed"), 5);
}

class FlushOmissionTest : public NetworkStorageTest {
 protected:
  FlushOmissionTest() { volume.SetMountInfo({.type = "fuse"}); }

  // Returns the flushes of two writes.
  int CountFlushes(Client& client, const char* share_mode = "rwd") {
    OpenFile file = client.Open("file", "rw", share_mode);
    int flush_count = 0;
    volume.SetFaultInjector([&](const FileCall& call) {
      flush_count += call.operation == FileOperation::kClose && call.path == "/share/file";
      return std::nullopt;
    });
    for (int index = 0; index < 2; ++index) EXPECT_EQ(file.Write("new"), kSuccess);
    volume.SetFaultInjector(nullptr);
    EXPECT_EQ(file.Close(), kSuccess);
    return flush_count;
  }
};

TEST_F(FlushOmissionTest, SharedWritesAreFlushedUntilTwoNodesHaveSeenEachOthers) {
  Client first = Connect(0);
  EXPECT_EQ(CountFlushes(first), 2);
  Client second = Connect(1);
  EXPECT_EQ(CountFlushes(first), 0);
  EXPECT_EQ(CountFlushes(second), 0);
  EXPECT_EQ(CountFlushes(second, "r"), 2);
}

TEST_F(FlushOmissionTest, MissedWriteMakesAllNodesFlush) {
  Client first = Connect(0);
  Client second = Connect(1);
  volume.SetFaultInjector([&](const FileCall& call) {
    if (call.operation == FileOperation::kRead && call.path.ends_with("/unflushed"))
      volume.FindInode(call.path)->data = "outdated";
    return std::nullopt;
  });
  Client third = Connect(2);
  for (Client* client : {&first, &second, &third}) EXPECT_EQ(CountFlushes(*client), 2);
}

TEST_F(FlushOmissionTest, FailedTestOmitsNoFlush) {
  Client first = Connect(0);
  volume.SetFaultInjector([&](const FileCall& call) {
    const bool fails = call.operation == FileOperation::kRead && call.path.ends_with("/unflushed");
    return fails ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  Client second = Connect(1);
  for (Client* client : {&first, &second}) EXPECT_EQ(CountFlushes(*client), 2);
}

TEST_F(FlushOmissionTest, SyncReportsALossThatOnlyAFlushIsToldOf) {
  Client first = Connect(0);
  Client second = Connect(1);
  ASSERT_EQ(CountFlushes(first), 0);
  OpenFile file = first.Open("file", "rw");
  ASSERT_EQ(file.Write("new"), kSuccess);
  volume.LoseUnsyncedWrites("/share/file", std::errc::io_error, simulation::LossReport::kClose);
  ASSERT_EQ(file.Write("later", 3), kSuccess);
  EXPECT_EQ(file.Flush(), kUnexpectedIoError);
  EXPECT_EQ(file.Write("last"), kUnexpectedIoError);
  EXPECT_EQ(file.Close(), kUnexpectedIoError);
}

TEST_F(NetworkStorageTest, FullVolumeIsServedWithoutAProbe) {
  Client first = Connect(0);
  volume.SetCapacity(0);
  EXPECT_EQ(Connect(1).Delete("file"), kSuccess);
}

TEST_F(NetworkStorageTest, TreesAndHandlesSurviveARemount) {
  Client client = Connect(0);
  OpenFile reader = client.Open("file", "r");
  OpenFile writer = client.Open("file", "w");
  ASSERT_EQ(writer.Write("new"), kSuccess);
  volume.Remount(NodeId{0});
  EXPECT_EQ(client.TryOpen("file"), kUnexpectedIoError);
  simulation.RunFor(2s);
  EXPECT_EQ(client.TryOpen("directory"), kSuccess);
  EXPECT_EQ(reader.Read(), "new");
  EXPECT_EQ(writer.Close(), kUnexpectedIoError);
}

TEST_F(NetworkStorageTest, ShareIsServedOnlyFromItsVolume) {
  Client client = ConnectOtherVolume(0);
  TreeOptions options{.root_path = "/share"};
  options.volume.id = 7;
  EXPECT_EQ(TryConnect(client, options), kBadNetworkName);
  RunUntilIdle();
  EXPECT_THAT(client.service.GetStorageError(NodeId{0}), HasSubstr("not mounted"));
  ASSERT_TRUE(StoreVolumeId(client.process.GetFileSystem(), "/share", 7, "/absent"));
  simulation.RunFor(2s);
  EXPECT_EQ(client.service.GetStorageError(NodeId{0}), "");
  EXPECT_EQ(TryConnect(client, options), kSuccess);
}

TEST_F(NetworkStorageTest, FailedCallDoesNotDenyThatTheShareExists) {
  Client client = ConnectOtherVolume(0);
  volume.SetFaultInjector([](const FileCall&) { return simulation::FileFault{}; });
  EXPECT_EQ(TryConnect(client), kUnexpectedIoError);
}

TEST(NfsMountTest, MountThatCanAbandonWritesIsRefused) {
  for (const char* option : {"hard", "soft", "softerr"}) {
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "nfs4", .options = "rw,hard,softreval"});
    const Client client = cluster.Connect(0);
    cluster.volume.CreateDirectories("/other");
    cluster.volume.SetMountInfo(
        {.type = "nfs4", .options = fmt::format("rw,{},proto=tcp", option)});
    const auto tree = cluster.simulation.RunTask(
        client.service.ConnectTree({.root_path = "/other", .file_system_id = 7}));
    EXPECT_EQ(GetStatus(tree), option == std::string_view("hard") ? kSuccess : kBadNetworkName);
  }
}

TEST_F(NetworkStorageTest, DistributedGlusterVolumeIsRefused) {
  Client client = Connect(0);
  volume.SetMountInfo({.type = "fuse.glusterfs"});
  volume.CreateDirectories("/other");
  std::string& layout =
      volume.FindInode("/other")->extended_attributes["trusted.glusterfs.pathinfo"];
  layout = "((<DISTRIBUTE:data-dht> <POSIX(/a):host:/a> <POSIX(/b):host:/b>))";
  EXPECT_EQ(TryConnect(client, {.root_path = "/other", .file_system_id = 7}), kBadNetworkName);
  RunUntilIdle();
  EXPECT_THAT(client.service.GetStorageError(NodeId{0}), HasSubstr("distributed GlusterFS"));
}

// The sweeper has removed the hidden link that a dead node's equal request has left.
TEST_F(NetworkStorageTest, ReplacingLinkSucceedsIfItsHiddenNameIsGoneAfterTheRefusal) {
  volume.WriteFile("/share/target", "replaced");
  Client client = Connect(0);
  int link_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kLink || link_count++ > 0) return std::nullopt;
    return simulation::FileFault{.error = std::errc::file_exists};
  });
  EXPECT_EQ(client.Link("file", "target", /*can_replace=*/true), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(volume.ReadFile("/share/target"), "old");
}

TEST_F(NetworkStorageTest, LinkThatTheStorageRefusesForAnAbsentNameFails) {
  Client client = Connect(0);
  volume.DisableNoReplaceRename();
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kLink
               ? std::optional(simulation::FileFault{std::errc::file_exists})
               : std::nullopt;
  });
  EXPECT_EQ(client.Link("file", "link"), kUnexpectedIoError);
  EXPECT_EQ(client.Rename("file", "new"), kSuccess);
  EXPECT_THAT(client.ListNames(""), ElementsAre("directory", "new"));
}

// The fault injector undoes the partner's change, which the initiator cannot tell from a cache.
TEST(IdleWriterProbeTest, OutdatedAttributeOrSizeRefusesTheSecondNode) {
  for (const bool is_size : {false, true}) {
    FileCluster cluster;
    cluster.volume.EnableCloseToOpen();
    Client first = cluster.Connect(0);
    cluster.volume.CreateDirectories("/other");
    Client second = cluster.Connect(1, {.root_path = "/other", .file_system_id = 7});
    cluster.volume.SetFaultInjector([&](const FileCall& call) {
      if (call.operation != FileOperation::kCreate || !call.path.ends_with("/truncated"))
        return std::nullopt;
      const std::string path = std::string(GetParentPath(call.path)) + "/idle";
      if (is_size) {
        cluster.volume.WriteFile(path, "longer content");
      } else {
        cluster.volume.FindInode(path)->extended_attributes["user.godwit.probe"] = "old";
      }
      return std::nullopt;
    });
    EXPECT_EQ(
        GetStatus(cluster.simulation.RunTask(second.service.ConnectTree({.root_path = "/share"}))),
        kBadNetworkName);
    cluster.RunUntilIdle();
    EXPECT_THAT(first.service.GetStorageError(NodeId{1}),
                HasSubstr(is_size ? "truncation" : "extended attribute"));
    cluster.volume.SetFaultInjector(nullptr);
  }
}

}  // namespace
}  // namespace godwit::files
