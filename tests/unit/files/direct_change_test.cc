// What an open sees of changes that bypass the cluster, whatever its node has cached or open.

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr const char* kPath = "a/b/c/file";
constexpr const char* kStoredPath = "/share/a/b/c/file";

// The parameters are the mount's type, and whether an earlier reader's handle is still open.
class DirectChangeTest : public testing::TestWithParam<std::tuple<const char*, bool>>,
                         public FileCluster {
 protected:
  DirectChangeTest()
      : FileCluster({}, /*seed=*/1,
                    MountInfo{.type = std::get<0>(GetParam()),
                              .is_local = std::get<0>(GetParam()) == std::string_view("ext4")}) {
    volume.WriteFile(kStoredPath, "old");
    simulation.RunFor(40s);
    EXPECT_EQ(client.TryOpen(kPath, MakeOptions("w")), kSuccess);
    simulation.RunFor(3s);
    OpenFile reader = client.Open(kPath, "r", "rd");
    EXPECT_EQ(reader.Read(), "old");
    if (std::get<1>(GetParam())) {
      earlier_reader.emplace(reader);
    } else {
      EXPECT_EQ(reader.Close(), kSuccess);
    }
  }

  void RenameDirectly(const std::string& path, const std::string& new_path) {
    FileSystem& file_system = other_host.process.GetFileSystem();
    const auto open_parent = [&](std::string_view child) {
      return ScopedDescriptor(file_system,
                              file_system.OpenRoot(std::string(GetParentPath(child))).value());
    };
    ASSERT_TRUE(file_system.RenameFile(*open_parent(path), std::string(GetLastName(path)),
                                       *open_parent(new_path), std::string(GetLastName(new_path))));
  }

  Client client = Connect(0);
  Client other_host = Connect(1);
  std::optional<OpenFile> earlier_reader;
};

TEST_P(DirectChangeTest, ReaderGetsNewContentOfTheSameSize) {
  for (const std::string_view content : {"new", "one", "two"}) {
    volume.WriteFile(kStoredPath, content);  // These have one timestamp.
    EXPECT_EQ(client.Open(kPath, "r", "rd").Read(), content);
  }
}

TEST_P(DirectChangeTest, ReaderGetsTheFileThatHasReplacedTheName) {
  volume.WriteFile("/share/restored", "new");
  RenameDirectly("/share/restored", kStoredPath);
  EXPECT_EQ(client.Open(kPath, "r", "rd").Read(), "new");
  if (earlier_reader) EXPECT_EQ(earlier_reader->Read(), "old");
}

TEST_P(DirectChangeTest, ReaderDoesNotFindARenamedFileWhoseTimesAreUnchanged) {
  const auto inode = volume.FindInode(kStoredPath);
  const FileMetadata metadata = inode->metadata;
  RenameDirectly(kStoredPath, "/share/moved");
  inode->metadata = metadata;
  EXPECT_EQ(client.TryOpen(kPath, MakeOptions("r")), kObjectNameNotFound);
}

TEST_P(DirectChangeTest, WriterDoesNotFollowAnAncestorOutOfTheShare) {
  if (earlier_reader) ASSERT_EQ(earlier_reader->Close(), kSuccess);
  for (const std::string ancestor : {"/share/a", "/share/a/b", "/share/a/b/c"}) {
    volume.WriteFile(kStoredPath, "old");
    ASSERT_EQ(client.TryOpen(kPath, MakeOptions("w")), kSuccess);
    const std::string moved_path = fmt::format("/moved{}", ancestor.size());
    RenameDirectly(ancestor, moved_path);
    volume.WriteFile(kStoredPath, "old");
    OpenFile writer = client.Open(kPath, "w");
    ASSERT_EQ(writer.Write("new"), kSuccess);
    ASSERT_EQ(writer.Close(), kSuccess);
    EXPECT_EQ(volume.ReadFile(kStoredPath), "new") << ancestor;
    EXPECT_EQ(volume.ReadFile(moved_path + (kStoredPath + ancestor.size())), "old") << ancestor;
  }
}

TEST_P(DirectChangeTest, RefusalDoesNotComeFromAFileBelowAMovedAncestor) {
  RenameDirectly("/share/a/b", "/moved");
  volume.WriteFile(kStoredPath, "new");
  EXPECT_EQ(client.Open(kPath, "rw").Read(), "new");
}

TEST_P(DirectChangeTest, ExclusiveShareLooksUpNoAncestorAgain) {
  Client exclusive = Connect(2, {.root_path = "/share", .is_storage_exclusive = true});
  ASSERT_EQ(exclusive.TryOpen(kPath, MakeOptions("t")), kSuccess);
  volume.SetFaultInjector([](const FileCall& call) {
    EXPECT_THAT(call.path, testing::Not(testing::AnyOf("/share/a", "/share/a/b", "/share/a/b/c")));
    return std::nullopt;
  });
  EXPECT_EQ(exclusive.TryOpen(kPath, MakeOptions("t")), kSuccess);
  volume.SetFaultInjector(nullptr);
}

INSTANTIATE_TEST_SUITE_P(Mounts, DirectChangeTest,
                         testing::Combine(testing::Values("ext4", "nfs4", "fuse.simulated",
                                                          "fuse.ceph-fuse"),
                                          testing::Bool()));

}  // namespace
}  // namespace godwit::files
