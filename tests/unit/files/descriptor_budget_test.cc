#include "files/handles/handle.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

constexpr std::size_t kIdleCount = 4;
constexpr std::size_t kOperationCount = 12;

// Uses every operation that opens descriptors.
Task<> EditFile(Client& client, std::string path) {
  FileService& service = client.service;
  const auto opened =
      co_await client.StartOpen(path, MakeOptions("rwd", "rwd", Disposition::kCreate));
  Handle& handle = *opened.value().handle;
  EXPECT_EQ(co_await service.Write(handle, 0, "data"), Status::kSuccess);
  EXPECT_EQ(co_await service.Flush(handle), Status::kSuccess);
  EXPECT_EQ(co_await service.Rename(handle, path + ".new", false), Status::kSuccess);
  EXPECT_EQ(co_await service.Close(handle), Status::kSuccess);
  EXPECT_EQ((co_await service.StatPath(*client.tree, path + ".NEW")).value().size, 4);
  EXPECT_TRUE(co_await service.ListPath(*client.tree, "directory", {.max_entry_count = 1}));
  EXPECT_EQ(co_await service.DeletePath(*client.tree, path + ".new"), Status::kSuccess);
}

class DescriptorLimitTest : public FileClusterTest {
 protected:
  DescriptorLimitTest()
      : FileClusterTest({.max_idle_descriptor_count = kIdleCount,
                         .operation_descriptor_count = kOperationCount}) {}

  void StartEdits() {
    for (int index = 0; index < 300; ++index) {
      edits.Spawn(EditFile(first, fmt::format("directory/{}", index)));
    }
  }

  TaskScope edits;
};

TEST_F(DescriptorLimitTest, ConcurrentOperationsShareOneBudget) {
  StartEdits();
  std::size_t peak_count = 0;
  ASSERT_TRUE(simulation.RunUntil([&] {
    peak_count = std::max(peak_count, first.process.GetDescriptorCount());
    return edits.IsEmpty();
  }));
  // The share's root and "directory" have a descriptor. A job that verifies that directory's path
  // has one until it ends.
  EXPECT_LE(peak_count, kIdleCount + kOperationCount + 2 + Storage::kMaxJobsPerFile);
  EXPECT_THAT(second.ListNames("directory"), ElementsAre());
}

TEST(DescriptorLoanTest, CachesBorrowSpareDescriptorsAndReturnThem) {
  std::size_t spare_count = 600;
  FileCluster cluster({.max_idle_descriptor_count = kIdleCount,
                       .max_directory_descriptor_count = 2,
                       .get_spare_descriptor_count = [&] { return spare_count; }});
  Client client = cluster.Connect(0);
  cluster.RunUntilIdle();
  for (int index = 0; index < 50; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_EQ(
        client.TryOpen(name, {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory}),
        Status::kSuccess);
    client.Open(name + "/file", MakeOptions("rw", "rw", Disposition::kCreate));
  }
  cluster.RunUntilIdle();
  // The first two are the share's root and the intent log.
  EXPECT_EQ(client.process.GetDescriptorCount(), 2 + 50 + 50);
  spare_count = 0;
  cluster.simulation.RunFor(1s);
  EXPECT_EQ(client.process.GetDescriptorCount(), 2 + kIdleCount + 2);
}

TEST_F(DescriptorLimitTest, OperationsThatWaitForASilentNodeDoNotBlockOtherFiles) {
  first.Open("local", MakeOptions("rw", "rw", Disposition::kCreate));
  Client third = Connect(2);
  third.Open("file", "r");
  CrashNode(2);
  std::deque<Future<Result<OpenResult>>> opens;
  while (opens.size() < 1500) opens.emplace_back(first.StartOpen("file", MakeOptions("r")));
  StartEdits();
  simulation.RunFor(3s);

  const Duration start_time = simulation.GetTime();
  EXPECT_EQ(first.TryOpen("local", MakeOptions("rw")), Status::kSuccess);
  EXPECT_LT(simulation.GetTime() - start_time, 20ms);
  EXPECT_FALSE(opens.front().IsReady());

  PublishView();
  ASSERT_TRUE(simulation.RunUntil([&] { return edits.IsEmpty(); }));
  for (auto& open : opens) {
    OpenFile file{simulation, first.service, *open.GetResult().value().handle};
    ASSERT_EQ(file.Read(), "old");
  }
}

TEST_F(DescriptorLimitTest, RevokedOpenDoesNotPrecedeTheCreatorOfAFileWithTheSameInodeNumber) {
  volume.DisableBirthTimes();
  Client third = Connect(2);
  // The first node's open is held on its way to the file's master, which the third does not need.
  records::BucketMap buckets(NodeId{0});
  buckets.ApplyView({.members = {{NodeId{0}}, {NodeId{1}}, {NodeId{2}}}});
  for (int index = 0;; ++index) {
    OpenFile file = third.Open("name", MakeOptions("rd", "rwd", Disposition::kCreate));
    const bool is_suitable = buckets.GetMaster(GetFileKey(file.handle)) == NodeId{1};
    if (!is_suitable) ASSERT_EQ(file.Rename(fmt::format("unused{}", index)), Status::kSuccess);
    ASSERT_EQ(file.Close(), Status::kSuccess);
    if (is_suitable) break;
  }
  OpenFile old_file = third.Open("name", "r");
  const auto inode = volume.FindInode("/share/name")->metadata.inode;
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{1});
  Future open(first.StartOpen("name", MakeOptions("rw")));
  RunUntilIdle();
  StartEdits();
  simulation.RunFor(3s);
  ASSERT_FALSE(open.IsReady());
  ASSERT_EQ(old_file.Close(), Status::kSuccess);
  ASSERT_EQ(simulation.RunTask(third.service.DeletePath(*third.tree, "name")), Status::kSuccess);
  RunUntilIdle();

  Future creation(third.StartOpen("name", MakeOptions("rw", "", Disposition::kCreate)));
  ASSERT_TRUE(simulation.RunUntil([&] { return volume.ReadFile("/share/name").has_value(); }));
  ASSERT_EQ(volume.FindInode("/share/name")->metadata.inode, inode);
  const auto stall = simulation.StallStorage(NodeId{2});
  simulation.GetNetwork().ReleaseLink(NodeId{0}, NodeId{1});
  simulation.RunFor(10s);
  simulation.EndStall(stall);
  ASSERT_TRUE(
      simulation.RunUntil([&] { return creation.IsReady() && open.IsReady() && edits.IsEmpty(); }));
  EXPECT_EQ(GetStatus(creation.GetResult()), Status::kSuccess);
  EXPECT_EQ(GetStatus(open.GetResult()), Status::kSharingViolation);
}

}  // namespace
}  // namespace godwit::files
