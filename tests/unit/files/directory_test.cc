#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

// Counts the scans of all nodes.
class DirectoryTest : public FileClusterTest {
 protected:
  DirectoryTest() {
    RunUntilIdle();
    volume.SetFaultInjector([this](const FileCall& call) {
      if (call.operation == FileOperation::kList) ++scan_count;
      return std::nullopt;
    });
    EXPECT_EQ(first.Stat("absent"), kObjectNameNotFound);
    EXPECT_EQ(std::exchange(scan_count, 0), 1);
  }
  ~DirectoryTest() override { volume.SetFaultInjector(nullptr); }

  int scan_count = 0;
};

// On CephFS, a change from a host whose clock is behind leaves the directory's times as they are.
TEST(ClockOffsetTest, SeesANameWhoseCreationLeftTheDirectoryTimesUnchanged) {
  for (const bool is_local : {false, true}) {
    SCOPED_TRACE(is_local);
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "simulated", .is_local = is_local});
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

TEST_F(DirectoryTest, FindsAnotherCaseAgainWithoutAScan) {
  volume.WriteFile("/share/directory/file", "");
  for (int index = 0; index < 5; ++index) EXPECT_EQ(first.Stat("DIRECTORY/FILE"), kSuccess);
  EXPECT_EQ(scan_count, 1);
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
  EXPECT_LT(std::exchange(call_count, 0), 5 * kDepth);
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

TEST_F(DirectoryTest, FollowsChangesOfAllNodesWithoutRescanning) {
  for (int index = 0; index < 20; ++index) {
    Client& client = index % 2 == 0 ? first : second;
    EXPECT_EQ(client.Create("new"), kSuccess);
    EXPECT_EQ(first.Create("NEW"), kObjectNameCollision);
    EXPECT_EQ(client.Rename("new", fmt::format("moved{}", index)), kSuccess);
    EXPECT_EQ(first.Stat("NEW"), kObjectNameNotFound);
    EXPECT_EQ(first.Delete(fmt::format("MOVED{}", index)), kSuccess);
  }
  EXPECT_EQ(scan_count, 0);
}

TEST_F(DirectoryTest, ListsOneNameWithoutRescanning) {
  for (const char* name : {"new", "New", "new"}) {
    EXPECT_EQ(second.Create(name), kSuccess);
    EXPECT_THAT(first.ListNames("", "NEW"), ElementsAre(name));
    EXPECT_THAT(first.ListNames("", name), ElementsAre(name));
    EXPECT_EQ(second.Delete(name), kSuccess);
    EXPECT_THAT(first.ListNames("", name), ElementsAre());
  }
  EXPECT_EQ(scan_count, 0);
}

TEST_F(DirectoryTest, ListsOneNameThatBypassedTheClusterAtTheSameTimestamp) {
  volume.SetTimestampResolution(1s);
  volume.WriteFile("/share/FILE", "");
  EXPECT_THAT(first.ListNames("", "FILE"), ElementsAre("FILE"));
  for (const char* pattern : {".", ".."}) EXPECT_THAT(first.ListNames("", pattern), ElementsAre());
}

TEST_F(DirectoryTest, CreatesANameInTheRequestedCaseAfterAnotherWasRemoved) {
  EXPECT_EQ(second.Delete("file"), kSuccess);
  EXPECT_EQ(first.Create("FILE"), kSuccess);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "FILE"));
}

TEST_F(DirectoryTest, SeesAChangeThatBypassedTheClusterWithinTheCacheAge) {
  RunUntilIdle();
  volume.WriteFile("/share/external", "");
  simulation.RunFor(TreeOptions().max_cache_age);
  EXPECT_EQ(first.Stat("EXTERNAL"), kSuccess);
}

TEST_F(DirectoryTest, SeesTheNamesOfANodeThatHasDied) {
  EXPECT_EQ(second.Create("lost"), kSuccess);
  CrashNode(1);
  StartNode(1);
  PublishView();
  EXPECT_EQ(first.Stat("LOST"), kSuccess);
}

// Each lookup of the stored name is delayed until a rename has had time to change that name.
TEST(CaseChangeTest, RenamesNeitherHideAFileNorStarveItsLookup) {
  for (const bool is_local : {false, true}) {
    SCOPED_TRACE(is_local);
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "simulated", .is_local = is_local});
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
