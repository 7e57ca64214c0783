#include "files/names.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

TEST(ListingTest, ReturnsEachFileOnceWhileItsCaseChanges) {
  for (const std::size_t large_directory_entry_count : {2, 4096}) {
    for (const bool is_rescanned : {false, true}) {
      FileCluster cluster({.large_directory_entry_count = large_directory_entry_count});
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
      list({});  // The next scan of a large directory has a change log cursor.
      const ListPage first_page = list({.max_entry_count = 2});
      for (const char* name : {"A", "b", "C", "d"}) {
        const std::string path = JoinPath("directory", name);
        EXPECT_EQ(editor.Rename(path, path), kSuccess);
      }
      if (is_rescanned) list({});
      EXPECT_THAT(list({.cursor = first_page.GetCursorAfter(first_page.entries.back())}).entries,
                  ElementsAre(testing::Field(&ListEntry::name, "C"),
                              testing::Field(&ListEntry::name, "d")));
    }
  }
}

TEST(ListingTest, ChangeOfCaseWaitsForAScanOfNetworkStorage) {
  FileCluster cluster;
  cluster.volume.EnableCloseToOpen();
  cluster.volume.WriteFile("/share/directory/file", "");
  Client lister = cluster.Connect(0);
  Client editor = cluster.Connect(1);
  const auto stall = cluster.StallCalls(0, FileOperation::kList);
  Future listing(lister.service.ListPath(*lister.tree, "directory", {}));
  cluster.RunUntilIdle();
  EXPECT_EQ(editor.Rename("file", "directory/other"), kSuccess);
  Future rename(editor.StartRename("directory/file", "directory/FILE"));
  cluster.RunUntilIdle();
  EXPECT_TRUE(cluster.volume.FindInode("/share/directory/file"));
  cluster.simulation.EndStall(stall);
  cluster.RunUntilIdle();
  EXPECT_EQ(listing.GetResult().value().entries.front().name, "file");
  EXPECT_EQ(rename.GetResult(), kSuccess);
}

TEST(ListingTest, ChangeOfCaseWaitsForALookupThatScansNetworkStorage) {
  FileCluster cluster;
  cluster.volume.EnableCloseToOpen();
  cluster.volume.WriteFile("/share/directory/file", "");
  Client reader = cluster.Connect(0);
  Client editor = cluster.Connect(1);
  const auto stall = cluster.StallCalls(0, FileOperation::kList);
  Future stat(reader.service.StatPath(*reader.tree, "directory/File"));
  cluster.RunUntilIdle();
  Future rename(editor.StartRename("directory/file", "directory/FILE"));
  cluster.RunUntilIdle();
  EXPECT_TRUE(cluster.volume.FindInode("/share/directory/file"));
  cluster.simulation.EndStall(stall);
  cluster.RunUntilIdle();
  EXPECT_EQ(GetStatus(stat.GetResult()), kSuccess);
  EXPECT_EQ(rename.GetResult(), kSuccess);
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

TEST_F(FileClusterTest, PagesOfAnUnchangedDirectoryNeedOneScan) {
  for (int index = 0; index < 9; ++index) {
    volume.WriteFile(fmt::format("/share/directory/{}", index), "");
  }
  EXPECT_EQ(first.ListNames("directory").size(), 9);
  EXPECT_EQ(first.GetCount("files.directory_scans"), 1);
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
    EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file", "link"));
    EXPECT_EQ(first.TryOpen("link"), kSuccess);
    EXPECT_EQ(first.Rename("LINK", "moved"), kSuccess);
    EXPECT_EQ(volume.FindInode("/share/moved")->metadata.type, FileType::kSymbolicLink);
    EXPECT_EQ(second.Delete("moved"), kSuccess);

    volume.CreateSymbolicLink("/share/link", target);
    volume.WriteFile("/share/new", "new");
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
