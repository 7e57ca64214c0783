#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class LargeDirectoryTest : public FileClusterTest {
 protected:
  LargeDirectoryTest() : FileClusterTest({.large_directory_entry_count = 2}) {}

  // The first scan finds the directory large, and the second has a change log cursor.
  void FillCache() {
    EXPECT_EQ(first.Stat("absent"), kObjectNameNotFound);
    EXPECT_EQ(first.Stat("absent"), kObjectNameNotFound);
    EXPECT_EQ(GetScanCount(), 2);
  }

  std::uint64_t GetScanCount() { return first.GetCount("files.directory_scans"); }
};

// On CephFS, a change from a host whose clock is behind leaves the directory's times as they are.
TEST(ClockOffsetTest, SeesANameWhoseCreationLeftTheDirectoryTimesUnchanged) {
  for (const std::size_t large_directory_entry_count : {2, 4096}) {
    SCOPED_TRACE(large_directory_entry_count);
    FileCluster cluster({.large_directory_entry_count = large_directory_entry_count});
    Client client = cluster.Connect(0);
    for (int index = 0; index < 2; ++index) {
      EXPECT_THAT(client.ListNames(""), ElementsAre("directory", "file"));
      cluster.simulation.RunFor(3s);
    }
    FileMetadata& directory = cluster.volume.FindInode("/share")->metadata;
    const FileMetadata old_directory = directory;
    EXPECT_EQ(cluster.Connect(1).Create("New"), kSuccess);
    directory = old_directory;
    EXPECT_EQ(client.Create("NEW"), kObjectNameCollision);
    EXPECT_THAT(client.ListNames(""), ElementsAre("directory", "file", "New"));
  }
}

TEST_F(FileClusterTest, FindsAnotherCaseAgainWithoutAScan) {
  volume.WriteFile("/share/directory/file", "");
  for (int index = 0; index < 5; ++index) EXPECT_EQ(first.Stat("DIRECTORY/FILE"), kSuccess);
  EXPECT_EQ(first.GetCount("files.directory_scans"), 2);
}

TEST_F(FileClusterTest, LookupMakesCallsInProportionToTheExistingDepth) {
  constexpr int kDepth = 300;
  const auto repeat = [](std::string_view text, int count) {
    std::string result;
    while (count-- > 0) result += text;
    return result;
  };
  volume.CreateDirectories("/share" + repeat("/a", kDepth));
  int call_count = 0;
  volume.SetFaultInjector([&](const FileCall&) {
    ++call_count;
    return std::nullopt;
  });
  EXPECT_EQ(first.Stat(repeat("b/", 2000)), kObjectPathNotFound);
  EXPECT_LT(std::exchange(call_count, 0), 10);
  EXPECT_EQ(first.Stat(repeat("a/", 2000)), kObjectPathNotFound);
  EXPECT_LT(std::exchange(call_count, 0), 3 * kDepth);
  EXPECT_EQ(first.Stat(repeat("A/", kDepth)), kSuccess);
  EXPECT_LT(call_count, 7 * kDepth);
  volume.SetFaultInjector(nullptr);
}

TEST_F(FileClusterTest, SeesAChangeThatLeavesTheTimestampUnchanged) {
  volume.SetTimestampResolution(1s);
  const WallTime change_time = volume.FindInode("/share")->metadata.change_time;
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(first.Stat(fmt::format("NEW{}", index)), kObjectNameNotFound);
    EXPECT_EQ(second.Create(fmt::format("new{}", index)), kSuccess);
    EXPECT_EQ(first.Stat(fmt::format("NEW{}", index)), kSuccess);
    RunUntilIdle();
  }
  EXPECT_EQ(volume.FindInode("/share")->metadata.change_time, change_time);
}

TEST_F(LargeDirectoryTest, FollowsChangesOfAllNodesWithoutRescanning) {
  FillCache();
  for (int index = 0; index < 20; ++index) {
    Client& client = index % 2 == 0 ? first : second;
    EXPECT_EQ(client.Create("new"), kSuccess);
    EXPECT_EQ(first.Create("NEW"), kObjectNameCollision);
    EXPECT_EQ(client.Rename("new", fmt::format("moved{}", index)), kSuccess);
    EXPECT_EQ(first.Stat("NEW"), kObjectNameNotFound);
    EXPECT_EQ(first.Delete(fmt::format("MOVED{}", index)), kSuccess);
  }
  EXPECT_EQ(GetScanCount(), 2);
}

TEST_F(LargeDirectoryTest, ListsOneNameWithoutRescanning) {
  FillCache();
  for (const char* name : {"new", "New", "new"}) {
    EXPECT_EQ(second.Create(name), kSuccess);
    EXPECT_THAT(first.ListNames("", "NEW"), ElementsAre(name));
    EXPECT_THAT(first.ListNames("", name), ElementsAre(name));
    EXPECT_EQ(second.Delete(name), kSuccess);
    EXPECT_THAT(first.ListNames("", name), ElementsAre());
  }
  EXPECT_EQ(GetScanCount(), 2);
}

TEST_F(LargeDirectoryTest, ListsOneNameThatBypassedTheClusterAtTheSameTimestamp) {
  volume.SetTimestampResolution(1s);
  FillCache();
  volume.WriteFile("/share/FILE", "");
  EXPECT_THAT(first.ListNames("", "FILE"), ElementsAre("FILE"));
  for (const char* pattern : {".", ".."}) EXPECT_THAT(first.ListNames("", pattern), ElementsAre());
}

TEST_F(LargeDirectoryTest, CreatesANameInTheRequestedCaseAfterAnotherWasRemoved) {
  FillCache();
  EXPECT_EQ(second.Delete("file"), kSuccess);
  EXPECT_EQ(first.Create("FILE"), kSuccess);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "FILE"));
}

TEST_F(LargeDirectoryTest, RescansAfterAChangeThatBypassedTheCluster) {
  FillCache();
  RunUntilIdle();
  volume.WriteFile("/share/external", "");
  RunUntilIdle();
  EXPECT_EQ(second.Create("new"), kSuccess);
  EXPECT_EQ(first.Stat("EXTERNAL"), kSuccess);
}

TEST_F(LargeDirectoryTest, RescansIfALogIsUnavailable) {
  volume.SetTimestampResolution(1s);
  FillCache();
  EXPECT_EQ(second.Create("lost"), kSuccess);
  CrashNode(1);
  StartNode(1);
  PublishView();
  EXPECT_EQ(first.Stat("LOST"), kSuccess);

  Client paused = Connect(2);
  EXPECT_EQ(paused.Create("paused"), kSuccess);
  paused.process.Pause();
  EXPECT_EQ(first.Stat("PAUSED"), kSuccess);
}

// Each lookup of the stored name is delayed until a rename has had time to change that name.
TEST(CaseChangeTest, RenamesNeitherHideAFileNorStarveItsLookup) {
  for (const std::size_t large_directory_entry_count : {2, 4096}) {
    SCOPED_TRACE(large_directory_entry_count);
    FileCluster cluster({.large_directory_entry_count = large_directory_entry_count});
    Client client = cluster.Connect(0);
    for (int index = 0; index < 2; ++index) EXPECT_EQ(client.Stat("absent"), kObjectNameNotFound);
    OpenFile file = cluster.Connect(1).Open("file", "d");
    const auto stall_lookup = [&](const std::string& name) {
      return cluster.simulation.StallStorage([name](const FileCall& call) {
        return call.caller.id == NodeId{0} && call.path == "/share/" + name;
      });
    };

    auto stall = stall_lookup("file");
    Future stat(client.service.StatPath(*client.tree, "File"));
    cluster.RunUntilIdle();
    for (int index = 0; !stat.IsReady(); ++index) {
      const std::string new_name = index % 2 == 0 ? "FILE" : "file";
      Future rename(file.service.Rename(file.handle, new_name, /*can_replace=*/false));
      cluster.RunUntilIdle();
      cluster.simulation.EndStall(std::exchange(stall, stall_lookup(new_name)));
      cluster.RunUntilIdle();
      ASSERT_EQ(rename.GetResult(), kSuccess);
    }
    EXPECT_EQ(GetStatus(stat.GetResult()), kSuccess);
  }
}

TEST(DirectoryCacheTest, EvictsBeyondItsMemoryLimit) {
  FileCluster cluster({.max_directory_cache_bytes = 1});
  Client client = cluster.Connect(0);
  EXPECT_EQ(client.Stat("DIRECTORY/absent"), kObjectNameNotFound);
  EXPECT_EQ(client.Stat("FILE"), kSuccess);
  EXPECT_EQ(client.GetCount("files.directory_evictions"), 2);
}

TEST(DirectoryCacheTest, ListsADirectoryBeyondItsMemoryLimitFromOneScan) {
  FileCluster cluster({.max_directory_cache_bytes = 4096});
  for (int index = 0; index < 40; ++index) {
    cluster.volume.WriteFile(fmt::format("/share/directory/{:0200}", index), "");
  }
  Client client = cluster.Connect(0);
  std::uint64_t page_count = 0;
  for (ListPage page; !page.is_last; ++page_count) {
    const std::string cursor = page_count == 0 ? "" : page.GetCursorAfter(page.entries.back());
    page = cluster.simulation
               .RunTask(client.service.ListPath(*client.tree, "directory", {cursor, "*", 4}))
               .value();
    EXPECT_EQ(client.Stat("absent"), kObjectNameNotFound);  // Scans the root.
  }
  EXPECT_EQ(client.GetCount("files.directory_scans"), 1 + page_count);
}

TEST(DirectoryCacheTest, EvictsOnlyIdleDirectoriesBelowItsMemoryLimit) {
  FileCluster cluster;
  Client client = cluster.Connect(0);
  EXPECT_EQ(client.Stat("DIRECTORY/absent"), kObjectNameNotFound);
  for (const int expected_count : {0, 1}) {
    cluster.simulation.RunFor(40s);
    EXPECT_EQ(client.Create(fmt::format("new{}", expected_count)), kSuccess);
    EXPECT_EQ(client.GetCount("files.directory_evictions"), expected_count);
  }
}

TEST_P(SemanticsTest, ListsEachUnchangedNameOnce) {
  for (const char* name : {"a.dwg", "b.txt", "c.DWG", "d.dwg", "e.txt"}) {
    volume.WriteFile(fmt::format("/share/directory/{}", name), name);
  }
  OpenFile directory = first.Open("directory", "r");
  const auto list = [&](ListOptions options) {
    return simulation.RunTask(first.service.List(directory.handle, options)).value();
  };
  const ListPage first_page = list({.max_entry_count = 2});
  ASSERT_EQ(first_page.entries.size(), 2);
  EXPECT_FALSE(first_page.is_last);
  EXPECT_EQ(first_page.entries[0].info.size, 5);

  EXPECT_EQ(second.Delete("directory/b.txt"), kSuccess);
  EXPECT_EQ(second.Delete("directory/d.dwg"), kSuccess);
  const ListPage last_page = list({.cursor = first_page.GetCursorAfter(first_page.entries[1])});
  EXPECT_TRUE(last_page.is_last);
  EXPECT_THAT(last_page.entries, ElementsAre(testing::Field(&ListEntry::name, "c.DWG"),
                                             testing::Field(&ListEntry::name, "e.txt")));
  EXPECT_THAT(second.ListNames("directory", "*.dwg"), ElementsAre("a.dwg", "c.DWG"));
}

}  // namespace
}  // namespace godwit::files
