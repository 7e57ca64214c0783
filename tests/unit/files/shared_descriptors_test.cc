// The readers of a file share its descriptor and its checks.

#include "files/descriptors/shared_descriptors.h"

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class SharedDescriptorTest : public testing::TestWithParam<const char*>, public FileCluster {
 protected:
  SharedDescriptorTest()
      : FileCluster({}, /*seed=*/1,
                    MountInfo{.type = GetParam(), .is_local = GetParam() == std::string("ext4")}) {
    EXPECT_EQ(first.Stat("file"), kSuccess);
    RunUntilIdle();
  }

  int CountDescriptors() {
    RunUntilIdle();
    return inode->open_count;
  }

  Client first = Connect(0);
  Client second = Connect(1);
  std::shared_ptr<simulation::Inode> inode = volume.FindInode("/share/file");
};

TEST_P(SharedDescriptorTest, OnlyReadersShareAndOnlySomeStorageRetains) {
  std::vector<OpenFile> files;
  for (const char* access : {"r", "r", "rd", "rw", "rw"})
    files.push_back(first.Open("file", access));
  EXPECT_EQ(CountDescriptors(), 3);
  for (OpenFile& file : files) {
    EXPECT_EQ(file.Read(), "old");
    EXPECT_EQ(file.Close(), kSuccess);
  }
  EXPECT_EQ(CountDescriptors(), GetParam() == std::string("fuse.simulated") ? 1 : 0);
  simulation.RunFor(SharedDescriptors::kRetentionTime);
  EXPECT_EQ(CountDescriptors(), 0);
}

TEST_P(SharedDescriptorTest, RemovalThroughTheNodeClosesTheDescriptor) {
  ASSERT_EQ(first.TryOpen("file", MakeOptions("r")), kSuccess);
  ASSERT_EQ(first.Create("new"), kSuccess);
  ASSERT_EQ(first.Rename("new", "file", /*can_replace=*/true), kSuccess);
  EXPECT_EQ(CountDescriptors(), 0);
  inode = volume.FindInode("/share/file");
  ASSERT_EQ(first.TryOpen("file", MakeOptions("r")), kSuccess);
  ASSERT_EQ(first.Delete("file"), kSuccess);
  EXPECT_EQ(CountDescriptors(), 0);
}

TEST_P(SharedDescriptorTest, OpenSeesAnotherNodesWriteAndReplacement) {
  ASSERT_EQ(first.TryOpen("file", MakeOptions("r")), kSuccess);
  OpenFile writer = second.Open("file", "w");
  ASSERT_EQ(writer.Write("longer"), kSuccess);
  ASSERT_EQ(writer.Close(), kSuccess);
  const auto opened = simulation.RunTask(first.StartOpen("file", MakeOptions("r")));
  EXPECT_EQ(opened.value().info.size, 6);
  ASSERT_EQ(second.Create("new"), kSuccess);
  ASSERT_EQ(second.Rename("new", "file", /*can_replace=*/true), kSuccess);
  EXPECT_EQ(first.Open("file", "r").Read(), Fail(kEndOfFile));
}

// The storage can have permissions of its own kind, which only its open applies.
TEST_P(SharedDescriptorTest, StorageDecidesForEachUser) {
  Client user = Connect(0, {.root_path = "/share", .credentials = Credentials{1000, 1000}});
  std::ignore = first.Open("file", "r");
  volume.SetFaultInjector([](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kOpen || call.path != "/share/file") return std::nullopt;
    return simulation::FileFault{std::errc::permission_denied};
  });
  EXPECT_EQ(user.TryOpen("file", MakeOptions("r")), kAccessDenied);
}

TEST_P(SharedDescriptorTest, BurstOfOpensSharesItsChecks) {
  if (GetParam() == std::string("ext4")) GTEST_SKIP() << "each lookup reads the storage";
  std::ignore = first.Open("file", "r");
  const int job_count = GetJobCount(0);
  std::deque<Future<Result<OpenResult>>> opens;
  while (opens.size() < 200) opens.emplace_back(first.StartOpen("file", MakeOptions("r")));
  RunUntilIdle();
  for (auto& open : opens) EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
  EXPECT_LE(GetJobCount(0) - job_count, 25);
}

INSTANTIATE_TEST_SUITE_P(Mounts, SharedDescriptorTest,
                         testing::Values("ext4", "nfs4", "fuse.simulated", "fuse.ceph-fuse"));

}  // namespace
}  // namespace godwit::files
