// Concurrent requests of one node share storage calls, and none gets a result from before it began.

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr char kPartPath[] = "/share/directory/part";

class SharedCallsTest : public FileClusterTest {
 protected:
  SharedCallsTest() : FileClusterTest({}, MountInfo{.type = "fuse.ceph-fuse"}) {
    volume.WriteFile(kPartPath, "old");
    OpenFile part = second.Open("directory/part", {.access = AccessMask::kWritePermissions});
    EXPECT_EQ(simulation.RunTask(
                  second.service.SetDescriptor(part.handle, {access::DescriptorParts::kDacl, {}})),
              kSuccess);
    EXPECT_EQ(part.Close(), kSuccess);
    ExpireCaches();
  }
  ~SharedCallsTest() override { volume.SetFaultInjector(nullptr); }

  void CountCalls(FileOperation operation, std::string_view path) {
    volume.SetFaultInjector([this, operation, path](const FileCall& call) {
      call_count += call.operation == operation && call.path == path ? 1 : 0;
      return std::nullopt;
    });
  }

  void StartOpens(std::size_t count) {
    while (count-- > 0) opens.emplace_back(first.StartOpen("directory/part", MakeOptions("r")));
    RunUntilIdle();
  }

  // A reader's first open reads the metadata beside this call.
  simulation::Simulation::StallId StallOpenForData() {
    EXPECT_EQ(second.Stat("directory/part"), kSuccess);
    RunUntilIdle();
    return simulation.StallStorage([](const FileCall& call) {
      return call.operation == FileOperation::kOpen && call.path == kPartPath &&
             call.relative_path.empty();
    });
  }

  int call_count = 0;
  std::deque<Future<Result<OpenResult>>> opens;
};

TEST_F(SharedCallsTest, FirstReadersOfAFileShareItsLookupAndItsOpen) {
  CountCalls(FileOperation::kOpen, kPartPath);
  StartOpens(200);
  for (auto& open : opens) EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
  EXPECT_LE(call_count, 5);
  EXPECT_EQ(volume.FindInode(kPartPath)->open_count, 1);
}

TEST_F(SharedCallsTest, ReaderThatAwaitsTheFirstOpenSeesADirectWrite) {
  const auto stall = StallOpenForData();
  StartOpens(1);
  volume.WriteFile(kPartPath, "longer");
  StartOpens(1);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(opens[0].GetResult().value().info.size, 3);
  EXPECT_EQ(opens[1].GetResult().value().info.size, 6);
}

TEST_F(SharedCallsTest, ErrorOfTheFirstOpenFailsNoOtherReader) {
  const auto stall = StallOpenForData();
  StartOpens(10);
  volume.SetFaultInjector([this](const FileCall& call) -> std::optional<simulation::FileFault> {
    const bool is_open = call.operation == FileOperation::kOpen && call.path == kPartPath;
    return is_open && ++call_count == 1 ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(
      std::ranges::count(opens, kSuccess, [](auto& open) { return GetStatus(open.GetResult()); }),
      9);
}

TEST_F(SharedCallsTest, StatDoesNotShareAReadThatPrecedesAnotherNodesWrite) {
  OpenFile writer = second.Open("directory/part", "w");
  simulation.SetStorageLatency(5ms, 5ms);  // A lookup then outlasts several writes.
  std::deque<Future<Result<FileInfo>>> stats;
  while (stats.size() < 10) {
    ASSERT_EQ(writer.Write("x", /*offset=*/3 + stats.size()), kSuccess);
    stats.emplace_back(first.service.StatPath(*first.tree, "directory/part"));
  }
  RunUntilIdle();
  for (std::size_t index = 0; index < stats.size(); ++index)
    EXPECT_GE(stats[index].GetResult().value().size, 4 + index);
}

TEST_F(SharedCallsTest, RefreshesShareTheirChecksOfTheSession) {
  constexpr int kDirectoryCount = 100;
  // The nodes also check their share periodically.
  CountCalls(FileOperation::kGetMetadata, "/share");
  simulation.RunFor(30s);
  const int idle_call_count = call_count;
  for (int index = 0; index < kDirectoryCount; ++index)
    volume.CreateDirectories(fmt::format("/share/directory/{}", index));
  for (int pass = 0; pass < 2; ++pass) {
    for (int index = 0; index < kDirectoryCount; ++index) {
      ASSERT_EQ(first.Stat(fmt::format("directory/{}/absent", index)), kObjectNameNotFound);
      simulation.RunFor(70ms);
    }
  }
  int scan_count = 0;
  call_count = -idle_call_count;
  volume.SetFaultInjector([&](const FileCall& call) {
    scan_count += call.operation == FileOperation::kList ? 1 : 0;
    call_count += call.operation == FileOperation::kGetMetadata && call.path == "/share" ? 1 : 0;
    return std::nullopt;
  });
  simulation.RunFor(30s);
  EXPECT_GE(scan_count, 3 * kDirectoryCount);
  EXPECT_GT(call_count, 0);
  EXPECT_LT(call_count, scan_count / 2);
}

}  // namespace
}  // namespace godwit::files
