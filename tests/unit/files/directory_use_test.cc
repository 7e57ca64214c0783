#include <fmt/format.h>

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class DirectoryUseTest : public FileClusterTest {
 protected:
  DirectoryUseTest() { volume.WriteFile("/share/directory/inner/file", "content"); }

  bool IsReadyAfter(Duration duration, const auto& future) {
    simulation.RunFor(duration);
    return future.IsReady();
  }

  void DeclareNodeDead(int node) {
    CrashNode(node);
    PublishView();
    simulation.RunFor(1s);
  }

  Client third = Connect(2);
};

TEST_F(DirectoryUseTest, RenameAsksOnlyTheNodesThatHaveUsedTheDirectory) {
  EXPECT_EQ(second.TryOpen("directory/inner/file"), kSuccess);
  EXPECT_EQ(third.Stat("directory/inner/file"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
  EXPECT_EQ(second.GetCount("files.use_lock_recalls"), 1);
  EXPECT_EQ(third.GetCount("files.use_lock_recalls"), 0);
}

TEST_F(DirectoryUseTest, DirectoryThatReturnsToItsPathIsLockedAgain) {
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(second.TryOpen("directory/inner/file"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
  EXPECT_EQ(first.Rename("moved", "directory"), kSuccess);
  second.Open("directory/inner/file", "r");
  EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
}

TEST_F(DirectoryUseTest, IdleLockEndsButThatOfAHandleStays) {
  EXPECT_EQ(second.TryOpen("directory/inner/file"), kSuccess);
  OpenFile file = third.Open("directory/inner/file", "");
  simulation.RunFor(11s);
  EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
  EXPECT_EQ(second.GetCount("files.use_lock_recalls"), 0);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
}

TEST_F(DirectoryUseTest, IdleLocksEndAlsoIfTheirCheckTakesSeveralBatches) {
  constexpr int kDirectoryCount = 150;
  for (int index = 0; index < kDirectoryCount; ++index)
    volume.WriteFile(fmt::format("/share/old{}/file", index), "content");
  for (int index = 0; index < kDirectoryCount; ++index)
    ASSERT_EQ(second.TryOpen(fmt::format("old{}/file", index)), kSuccess);
  ASSERT_GE(second.GetCount("files.use_locks"), kDirectoryCount);
  simulation.RunFor(11s);
  for (int index = 0; index < kDirectoryCount; ++index)
    EXPECT_EQ(first.Rename(fmt::format("old{}", index), fmt::format("new{}", index)), kSuccess);
  EXPECT_EQ(second.GetCount("files.use_lock_recalls"), 0);
}

// Some directory's buckets stay where they are. A move of one makes the rename wait for the lease.
TEST_F(DirectoryUseTest, SilentMemberDelaysNoRenameOfADirectoryThatItHasNotUsed) {
  constexpr int kDirectoryCount = 8;
  for (int index = 0; index < kDirectoryCount; ++index)
    volume.CreateDirectories(fmt::format("/share/parent{}/old", index));
  SetIsolated(2, true);
  std::deque<std::string> paths;
  std::deque<Future<Status>> renames;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const std::string& path = paths.emplace_back(fmt::format("parent{}/old", index));
    renames.emplace_back(first.StartRename(path, paths.emplace_back(path + "er")));
  }
  simulation.RunFor(1s);
  EXPECT_GE(std::ranges::count_if(renames, [](auto& rename) { return rename.IsReady(); }), 3);
  PublishView(/*evicted_node=*/2, /*has_lease_ended=*/true);
  simulation.RunFor(1s);
  for (Future<Status>& rename : renames) EXPECT_EQ(rename.GetResult(), kSuccess);
}

TEST_F(DirectoryUseTest, RenameThatWaitsForASilentNodesAttributeHandleDelaysNoOpen) {
  third.Open("directory/inner/file", "");
  SetIsolated(2, true);
  PublishView(/*evicted_node=*/2, /*has_lease_ended=*/true);
  Future rename(first.StartRename("directory", "moved"));
  EXPECT_FALSE(IsReadyAfter(20s, rename));
  EXPECT_EQ(second.Create("directory/new"), kSuccess);
  EXPECT_EQ(second.GetCount("files.use_lock_waits"), 0);
  DeclareNodeDead(2);
  EXPECT_EQ(rename.GetResult(), kSuccess);
}

TEST_F(DirectoryUseTest, LockOutlivesEitherOtherNode) {
  for (const int node : {1, 2}) {
    OpenFile file = first.Open("directory/inner/file", "");
    DeclareNodeDead(node);
    EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
    EXPECT_EQ(first.Rename("directory/inner", "moved"), kAccessDenied);
    EXPECT_EQ(file.Close(), kSuccess);
  }
}

TEST_F(DirectoryUseTest, OpenFileThatAnotherNodeMovesKeepsItsNewDirectoriesInUse) {
  OpenFile file = second.Open("file", "r");
  ASSERT_EQ(third.Rename("file", "directory/inner/moved"), kSuccess);
  DeclareNodeDead(2);
  simulation.RunFor(11s);
  EXPECT_EQ(first.Rename("directory", "moved"), kAccessDenied);
  ASSERT_EQ(first.Rename("directory/inner/moved", "file"), kSuccess);
  EXPECT_EQ(first.Rename("directory", "moved"), kSuccess);
  EXPECT_EQ(file.Read(), "old");
}

// The record keeps the new path for the evicted node's handle, and gives it to each later open.
TEST_F(DirectoryUseTest, MoverKeepsTheDirectoryInUseForAnOpenerThatItCannotTell) {
  const std::vector<std::string> names{"a", "b", "c", "d", "e", "f"};
  for (const std::string& name : names) {
    OpenFile creator = second.Open(name, MakeOptions("r", "rwd", Disposition::kCreate));
    third.Open(name, "r");
    ASSERT_EQ(creator.Close(), kSuccess);
  }
  SetIsolated(2, true);
  PublishView(/*evicted_node=*/2, /*has_lease_ended=*/true);
  for (const std::string& name : names)
    ASSERT_EQ(second.Rename(name, "directory/" + name), kSuccess);
  ASSERT_GT(second.GetCount("records.link_notices_omitted"), 0);
  simulation.RunFor(11s);
  Future rename(first.StartRename("directory", "moved"));
  EXPECT_FALSE(IsReadyAfter(5s, rename));
  DeclareNodeDead(2);
  EXPECT_EQ(rename.GetResult(), kSuccess);
}

TEST_F(DirectoryUseTest, OpensThatFailDoNotStarveARename) {
  bool is_stopped = false;
  const auto open_repeatedly = [&](Client& client) -> Task<> {
    while (!is_stopped) {
      std::ignore =
          co_await client.StartOpen("directory/inner/file", {.kind = FileKind::kDirectory});
    }
  };
  std::deque<Future<void>> loops;
  for (Client* client : {&second, &second, &third, &third})
    loops.emplace_back(open_repeatedly(*client));
  RunUntilIdle();
  Future rename(first.StartRename("directory", "moved"));
  ASSERT_TRUE(simulation.RunUntil([&] { return rename.IsReady(); }, 2s));
  EXPECT_EQ(rename.GetResult(), kSuccess);
  is_stopped = true;
  RunUntilIdle();
}

TEST(InodeReuseTest, HandleBelowARecreatedPathDoesNotBindTheOldInodeNumber) {
  FileCluster cluster({.max_idle_descriptor_count = 0, .max_directory_descriptor_count = 0});
  simulation::Volume& volume = cluster.volume;
  Client first = cluster.Connect(0);
  Client second = cluster.Connect(1);
  const auto create_directory = [&first](std::string_view path) {
    return first.TryOpen(path, {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory});
  };
  ASSERT_EQ(create_directory("project"), kSuccess);
  const std::uint64_t inode = volume.FindInode("/share/project")->metadata.inode;
  ASSERT_EQ(second.Create("project/file"), kSuccess);
  ASSERT_EQ(first.Rename("project/file", "kept"), kSuccess);
  ASSERT_EQ(first.Delete("project"), kSuccess);
  cluster.RunUntilIdle();
  ASSERT_EQ(create_directory("other"), kSuccess);
  ASSERT_EQ(volume.FindInode("/share/other")->metadata.inode, inode);
  ASSERT_EQ(create_directory("project"), kSuccess);
  second.Open("project/file", MakeOptions("r", "rwd", Disposition::kCreate));
  EXPECT_EQ(first.Rename("other", "renamed"), kSuccess);
  EXPECT_EQ(first.Rename("project", "moved"), kAccessDenied);
}

TEST_F(DirectoryUseTest, ShareBelowADirectoryConnectsOnlyOutsideItsRename) {
  const auto stall = StallCalls(0, FileOperation::kRename);
  Future rename(first.StartRename("directory", "moved"));
  RunUntilIdle();
  Future connection(second.service.ConnectTree({.root_path = "/share/directory/inner"}));
  EXPECT_FALSE(IsReadyAfter(1s, connection));
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(connection.GetResult()), kBadNetworkName);

  Client inner = Connect(1, {.root_path = "/share/moved/inner"});
  simulation.RunFor(11s);
  EXPECT_EQ(first.Rename("moved", "directory"), kAccessDenied);
  inner.tree = nullptr;
  EXPECT_EQ(first.Rename("moved", "directory"), kSuccess);
}

// Starts `start_later` after each number of events of a directory's rename, and checks the results.
void OverlapRename(std::string_view new_path, const auto& start_later, const auto& check_results) {
  bool is_complete = false;
  for (int event_count = 0; !is_complete && !testing::Test::HasFailure(); ++event_count) {
    SCOPED_TRACE(fmt::format("event_count={}", event_count));
    FileCluster cluster({}, /*seed=*/event_count,
                        MountInfo{.type = "simulated", .is_local = false});
    cluster.volume.CreateDirectories("/share/other/inner");
    if (new_path.starts_with("other")) cluster.volume.CreateDirectories("/share/directory/inner");
    std::array clients{cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)};
    Future rename(clients[0].StartRename("directory", new_path));
    int remaining_count = event_count;
    ASSERT_TRUE(
        cluster.simulation.RunUntil([&] { return rename.IsReady() || remaining_count-- == 0; }));
    is_complete = rename.IsReady();
    auto later = start_later(clients);
    cluster.simulation.RunFor(5s);
    check_results(clients, rename.GetResult(), later);
  }
}

TEST(DirectoryUseRaceTest, OneOfTwoDirectoriesMovesIntoTheOther) {
  OverlapRename(
      "other/inner/directory",
      [](auto& clients) {
        return Future(clients[1].StartRename("other", "directory/inner/other"));
      },
      [](auto& /*clients*/, Status status, auto& later) {
        EXPECT_NE(status == kSuccess, later.GetResult() == kSuccess);
      });
}

TEST(DirectoryUseRaceTest, CreatedFileKeepsItsPath) {
  OverlapRename(
      "moved",
      [](auto& clients) {
        return Future(clients[1].StartOpen("directory/new", {.disposition = Disposition::kCreate}));
      },
      [](auto& /*clients*/, Status status, auto& creation) {
        EXPECT_EQ(GetStatus(creation.GetResult()),
                  status == kSuccess ? kObjectPathNotFound : kSuccess);
      });
}

// The deletion holds the directory's entry, and waits for the creation's lock.
TEST(DirectoryUseRaceTest, CreationAndDeletionDoNotDeadlockWithARename) {
  struct Requests {
    Future<Result<OpenResult>> creation;
    Future<Status> deletion;
  };
  OverlapRename(
      "moved",
      [](auto& clients) {
        return Requests{
            Future(clients[1].StartOpen("directory/new", {.disposition = Disposition::kCreate})),
            Future(clients[2].service.DeletePath(*clients[2].tree, "directory"))};
      },
      [](auto& /*clients*/, Status status, Requests& requests) {
        EXPECT_EQ((status == kSuccess) + requests.creation.GetResult().has_value() +
                      (requests.deletion.GetResult() == kSuccess),
                  1);
      });
}

}  // namespace
}  // namespace godwit::files
