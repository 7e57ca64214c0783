#include "file_store/names.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

TEST(ListingTest, ReturnsEachFileOnceWhileItsCaseChanges) {
  for (const bool is_local : {false, true}) {
    for (const bool is_rescanned : {false, true}) {
      FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "simulated", .is_local = is_local});
      for (const char* name : {"a", "B", "c", "D"}) {
        cluster.volume.WriteFile(JoinPath("/share/directory", name), "");
      }
      Client lister = cluster.Connect(0);
      Client editor = cluster.Connect(1);
      const auto list = [&](ListOptions options) {
        return cluster.simulation
            .RunTask(lister.service.ListPath(*lister.tree, "directory", options))
            .value();
      };
      const ListPage first_page = list({.max_entry_count = 2});
      for (const char* name : {"A", "b", "C", "d"}) {
        const std::string path = JoinPath("directory", name);
        EXPECT_EQ(editor.Rename(path, path), kSuccess);
      }
      if (is_rescanned) cluster.ExpireCaches();
      if (is_rescanned) list({});
      EXPECT_THAT(list({.cursor = first_page.GetCursorAfter(first_page.entries.back())}).entries,
                  ElementsAre(testing::Field(&ListEntry::name, "C"),
                              testing::Field(&ListEntry::name, "d")));
    }
  }
}

// Network storage returns a directory in parts, so a scan can miss both spellings of a name whose
// case changes during it.
TEST(ListingTest, ScanThatMissesAChangeOfCaseHidesNoName) {
  for (const std::string_view pattern : {"*", "File", ""}) {  // The last selects a stat.
    FileCluster cluster({}, /*seed=*/1, MountInfo{.type = "simulated"});
    cluster.volume.WriteFile("/share/directory/file", "");
    Client reader = cluster.Connect(0);
    OpenFile file = cluster.Connect(1).Open("directory/file", "d");
    cluster.RunUntilIdle();
    const auto scan_stall = cluster.StallCalls(0, FileOperation::kList);
    const auto look_up_name = [&]() -> Task<Status> {
      if (pattern.empty())
        co_return GetStatus(co_await reader.service.StatPath(*reader.tree, "directory/File"));
      const auto page =
          co_await reader.service.ListPath(*reader.tree, "directory", {.pattern = pattern});
      EXPECT_THAT(page.value().entries, ElementsAre(testing::Field(&ListEntry::name, "FILE")));
      co_return GetStatus(page);
    };
    Future lookup(look_up_name());
    cluster.simulation.RunFor(20ms);
    Future rename(file.service.Rename(file.handle, "directory/FILE", /*can_replace=*/false));
    ASSERT_TRUE(cluster.simulation.RunUntil([&] { return rename.IsReady(); }));

    // The scan runs while the entry is taken out, and the next call finds it again.
    simulation::Inode::Entries& entries = cluster.volume.FindInode("/share/directory")->entries;
    simulation::Inode::Entries hidden_entries;
    cluster.volume.SetFaultInjector([&](const FileCall& call) {
      entries.merge(hidden_entries);
      if (call.operation == FileOperation::kList) entries.swap(hidden_entries);
      return std::nullopt;
    });
    cluster.simulation.EndStall(scan_stall);
    cluster.RunUntilIdle();
    cluster.volume.SetFaultInjector(nullptr);
    EXPECT_EQ(rename.GetResult(), kSuccess);
    EXPECT_EQ(lookup.GetResult(), kSuccess);
  }
}

// The reader reads the old spelling before a replacement that changes the case, and the new one
// after it.
TEST_F(FileClusterTest, PatternWithAPrefixExaminesOnlyTheNamesNearIt) {
  for (int index = 0; index < 20'000; ++index)
    volume.WriteFile(fmt::format("/share/directory/{}{:05}", index % 2 == 0 ? "a" : "z", index),
                     "");
  for (const char* name : {"mÄ", "Mä.x", "mä:y", "mb", "m"})
    volume.WriteFile(JoinPath("/share/directory", name), "");
  const auto list_names = [&](ListOptions options) {
    const ListPage page =
        simulation.RunTask(first.service.ListPath(*first.tree, "directory", options)).value();
    std::vector<std::string> names;
    names.reserve(page.entries.size());
    for (const ListEntry& entry : page.entries) names.push_back(entry.name);
    return names;
  };
  const auto time_listing = [&](std::string_view pattern) {
    const Duration start_time = simulation.GetTime();
    EXPECT_THAT(list_names({.pattern = pattern}), ElementsAre("mÄ", "Mä.x", EscapeName("mä:y")));
    return simulation.GetTime() - start_time;
  };
  time_listing("?ä*");  // It scans the directory.
  EXPECT_LT(3 * time_listing("Mä*"), time_listing("?ä*"));
  EXPECT_THAT(list_names({.cursor = "mÄ", .pattern = "Mä.*"}), ElementsAre("Mä.x"));
  EXPECT_THAT(list_names({.cursor = "mb", .pattern = "m\"*"}), ElementsAre());
  EXPECT_THAT(list_names({.pattern = "m\""}), ElementsAre("m"));
}

TEST_F(FileClusterTest, ReplacementInAnotherCaseIsNeverListedTwice) {
  volume.WriteFile("/share/directory/A", "old");
  ASSERT_THAT(first.ListNames("directory"), ElementsAre("A"));
  const auto rename_stall = StallCalls(1, FileOperation::kRename);
  Future rename(second.StartRename("file", "directory/a", /*can_replace=*/true));
  RunUntilIdle();
  const auto read_stall = simulation.StallStorage([](const FileCall& call) {
    return call.caller.id == NodeId{0} && call.path == "/share/directory/a";
  });
  Future listing(first.service.ListPath(*first.tree, "directory", {}));
  RunUntilIdle();
  simulation.EndStall(rename_stall);
  RunUntilIdle();
  simulation.EndStall(read_stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_THAT(listing.GetResult().value().entries,
              ElementsAre(testing::Field(&ListEntry::name, "a")));
}

TEST_F(FileClusterTest, ChangeOfCaseNeverStoresTwoSpellings) {
  volume.DisableNoReplaceRename();
  volume.WriteFile("/share/directory/file", "");
  volume.SetFaultInjector([this](const FileCall&) {
    EXPECT_EQ(volume.FindInode("/share/directory")->entries.size(), 1);
    return std::nullopt;
  });
  EXPECT_EQ(first.Rename("directory/file", "directory/FILE"), kSuccess);
  EXPECT_EQ(first.Rename("file", "directory/File", /*can_replace=*/true), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/directory/File"), "old");
  volume.SetFaultInjector(nullptr);
}

TEST_F(FileClusterTest, ListsEverySpellingThatTheStorageHas) {
  for (const char* name : {"ab", "aB", "Ab", "AB", "0"}) {
    volume.WriteFile(JoinPath("/share/directory", name), "");
  }
  EXPECT_THAT(first.ListNames("directory"), ElementsAre("0", "AB", "Ab", "aB", "ab"));
}

TEST(ListingTest, PagesOfAnUnchangedDirectoryNeedOneScanEvenBeyondTheMemoryLimit) {
  for (const names::Options options : {names::Options(), {.max_cache_byte_count = 4096}}) {
    FileCluster cluster({}, /*seed=*/1, /*mount=*/std::nullopt, options);
    for (int index = 0; index < 40; ++index) {
      cluster.volume.WriteFile(fmt::format("/share/directory/{:0200}", index), "");
    }
    int scan_count = 0;
    cluster.volume.SetFaultInjector([&](const FileCall& call) {
      if (call.operation == FileOperation::kList && call.path == "/share/directory") ++scan_count;
      return std::nullopt;
    });
    EXPECT_EQ(cluster.Connect(0).ListNames("directory").size(), 40);
    EXPECT_EQ(scan_count, 1);
    cluster.volume.SetFaultInjector(nullptr);
  }
}

TEST_F(FileClusterTest, ReachesNoInternalName) {
  for (const char* name : {".godwit:links", ".godwit:volume:00ab", ".godwit:probe:1f:2"}) {
    volume.WriteFile(JoinPath("/share/directory", name), "");
    EXPECT_EQ(first.Delete(JoinPath("directory", EscapeName(name))), kObjectNameNotFound) << name;
  }
  EXPECT_THAT(first.ListNames("directory"), ElementsAre());
}

TEST_F(FileClusterTest, RefusesANewNameWhoseEscapesExceedTheLimit) {
  const std::string name = EscapeName(std::string(100, ':'));
  EXPECT_EQ(first.Create(name), kObjectNameInvalid);
  EXPECT_EQ(first.Rename("file", name), kObjectNameInvalid);
  EXPECT_EQ(first.Link("file", name), kObjectNameInvalid);
}

TEST_P(SemanticsTest, ReachesEveryStoredName) {
  const std::string stored_names[] = {
      "11:05.jpg", "why?", "a\\b", "new\nline", "pl\xE4n", ".godwit:1:2", std::string(255, '\xFF')};
  for (const std::string& stored_name : stored_names) {
    SCOPED_TRACE(EscapeName(stored_name));
    const std::string stored_path = fmt::format("/share/directory/{0}/{0}", stored_name);
    volume.WriteFile(stored_path, "old");
    ExpireCaches();
    const std::string name = first.ListNames("directory").at(0);
    const std::string directory = JoinPath("directory", name);
    const std::string path = JoinPath(directory, name);
    EXPECT_THAT(second.ListNames(directory, name), ElementsAre(name));
    OpenFile file = second.Open(path, "r");
    EXPECT_EQ(file.Read(), "old");
    EXPECT_EQ(file.GetInfo().path, path);
    EXPECT_EQ(file.Close(), kSuccess);
    EXPECT_EQ(first.Create(path), kObjectNameCollision);

    volume.WriteFile("/share/temporary", "new");
    ExpireCaches();
    EXPECT_EQ(first.Rename("temporary", path, /*can_replace=*/true), kSuccess);
    EXPECT_EQ(volume.ReadFile(stored_path), "new");
    EXPECT_EQ(first.Rename(path, "moved", /*can_replace=*/true), kSuccess);
    EXPECT_EQ(first.Delete(directory), kSuccess);
  }
}

TEST_P(SemanticsTest, DeletesRenamesAndReplacesASymbolicLinkItself) {
  for (const char* target : {"file", "directory", "absent", "link", "../outside"}) {
    SCOPED_TRACE(target);
    volume.CreateSymbolicLink("/share/link", target);
    ExpireCaches();
    EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file", "link"));
    EXPECT_EQ(first.TryOpen("link"), kSuccess);
    EXPECT_EQ(first.Rename("LINK", "moved"), kSuccess);
    EXPECT_EQ(volume.FindInode("/share/moved")->metadata.type, FileType::kSymbolicLink);
    EXPECT_EQ(second.Delete("moved"), kSuccess);

    volume.CreateSymbolicLink("/share/link", target);
    volume.WriteFile("/share/new", "new");
    ExpireCaches();
    EXPECT_EQ(first.Rename("new", "link"), kObjectNameCollision);
    EXPECT_EQ(first.Rename("new", "link", /*can_replace=*/true), kSuccess);
    EXPECT_EQ(volume.ReadFile("/share/link"), "new");
    EXPECT_EQ(second.Delete("link"), kSuccess);
    EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file"));
    EXPECT_EQ(volume.ReadFile("/share/file"), "old");
  }
}

}  // namespace
}  // namespace godwit::files
