// Which reads on network storage the node's cache answers, and that it answers none wrongly.

#include "files/handles/handle.h"
#include "files/handles/handle_transfer.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr std::size_t kBlockSize = 4;
constexpr std::size_t kCapacity = 400;

class DataCacheTest : public testing::Test, public FileCluster {
 protected:
  DataCacheTest()
      : FileCluster({.data_cache = {.max_byte_count = kCapacity, .block_size = kBlockSize}},
                    /*seed=*/1, MountInfo{.type = "fuse.ceph-fuse"}) {
    volume.EnableCloseToOpen();
    volume.FindInode("/share/file")->has_constant_times = true;
    volume.SetFaultInjector([this](const FileCall& call) {
      read_count += call.operation == FileOperation::kRead && call.path.starts_with("/share/file");
      return std::nullopt;
    });
  }
  ~DataCacheTest() override { volume.SetFaultInjector(nullptr); }

  // Returns the content.
  std::string StoreLargeFile(std::size_t size) {
    std::string content;
    while (content.size() < size) content += fmt::format("{},", content.size());
    content.resize(size);
    volume.WriteFile("/share/file", content);
    return content;
  }

  std::string ReadOnce(std::string_view path = "file") {
    OpenFile file = reader.Open(path, "r", "r");
    std::string content = file.Read().value();
    EXPECT_EQ(file.Close(), kSuccess);
    return content;
  }

  // The handle shares everything, and its client may cache reads.
  OpenFile OpenWithLease(std::string_view access) {
    records::LeaseTable& leases = reader.service.GetLockService().GetLeases();
    leases.SetHandlers({.send_break = [](auto, const auto&) {}});
    const records::LeaseRequest request{.key = records::LeaseKey(),
                                        .caching = records::Caching::kRead};
    OpenOptions options = MakeOptions(access);
    options.lease = &request;
    OpenFile file = reader.Open("file", options);
    EXPECT_EQ(records::GrantLease(leases, {file.handle.claim}, request).value().caching,
              records::Caching::kRead);
    return file;
  }

  static void WriteOnce(Client& client, std::string_view path, std::string_view content) {
    OpenFile file = client.Open(path, "w");
    EXPECT_EQ(file.Write(content), kSuccess);
    EXPECT_EQ(file.Close(), kSuccess);
  }

  Client reader = Connect(0);
  Client writer = Connect(1);
  int read_count = 0;
};

TEST_F(DataCacheTest, WithoutALeaseOnlyAReaderThatDeniesWritingIsServed) {
  for (const auto& [access, share, expected_count] :
       {std::tuple("r", "rw", 3), {"rw", "r", 3}, {"rw", "w", 3}, {"r", "r", 1}, {"rw", "d", 3}}) {
    read_count = 0;
    OpenFile file = reader.Open("file", access, share);
    for (int index = 0; index < 3; ++index) EXPECT_EQ(file.Read(), "old");
    EXPECT_EQ(read_count, expected_count) << access << "/" << share;
    ASSERT_EQ(file.Close(), kSuccess);
  }
}

TEST_F(DataCacheTest, ReadLeaseIsServedUntilAnotherNodeWrites) {
  OpenFile file = OpenWithLease("r");
  for (int index = 0; index < 3; ++index) EXPECT_EQ(file.Read(), "old");
  EXPECT_EQ(read_count, 1);
  WriteOnce(writer, "file", "new");
  simulation.RunFor(6s);  // The writer's delegation ends.
  // The lease gets its caching back, without a read in between.
  std::ignore = OpenWithLease("r");
  for (int index = 0; index < 3; ++index) EXPECT_EQ(file.Read(), "new");
  EXPECT_EQ(read_count, 2);
}

TEST_F(DataCacheTest, WriteUnderTheSameLeaseIsSeenAlthoughItBreaksNothing) {
  OpenFile file = OpenWithLease("r");
  OpenFile written = OpenWithLease("rw");
  EXPECT_EQ(file.Read(), "old");
  for (const std::string_view content : {"one", "longer"}) {
    ASSERT_EQ(written.Write(content), kSuccess);
    EXPECT_EQ(file.Read(), content);
  }
}

TEST_F(DataCacheTest, DataOutlastsItsHandles) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(ReadOnce(), "old");
    simulation.RunFor(8s);
  }
  EXPECT_EQ(read_count, 1);
}

TEST_F(DataCacheTest, WriteThatKeepsTheSizeAndTimesIsSeen) {
  for (Client* client : {&writer, &reader}) {
    for (const std::string_view content : {"one", "two"}) {
      std::ignore = ReadOnce();
      WriteOnce(*client, "file", content);
      simulation.RunFor(2s);
      EXPECT_EQ(ReadOnce(), content);
    }
  }
}

TEST_F(DataCacheTest, WriteUnderAnotherNameIsSeen) {
  EXPECT_EQ(ReadOnce(), "old");
  ASSERT_EQ(writer.Rename("file", "moved"), kSuccess);
  WriteOnce(writer, "moved", "one");
  ASSERT_EQ(writer.Rename("moved", "file"), kSuccess);
  EXPECT_EQ(ReadOnce(), "one");

  ASSERT_EQ(writer.Link("file", "directory/link"), kSuccess);
  for (const std::string_view content : {"two", "six"}) {
    WriteOnce(writer, "directory/link", content);
    EXPECT_EQ(ReadOnce(), content);
  }
  WriteOnce(writer, "directory/link", "ten");
  ASSERT_EQ(writer.Delete("directory/link"), kSuccess);
  EXPECT_EQ(ReadOnce(), "ten");
}

TEST_F(DataCacheTest, WriteIsSeenAfterTheDeathOfEitherOtherNode) {
  for (const int node : {1, 2}) {
    std::ignore = ReadOnce();
    Client client = Connect(node);
    const std::string content = fmt::format("no{}", node);
    OpenFile file = client.Open("file", "w");
    ASSERT_EQ(file.Write(content), kSuccess);
    ASSERT_EQ(file.Flush(), kSuccess);
    CrashNode(node);
    PublishView();
    RunUntilIdle();
    EXPECT_EQ(ReadOnce(), content);
  }
}

TEST_F(DataCacheTest, OpenHandleSeesADirectChangeAfterAQueryOrTheCacheAge) {
  OpenFile file = reader.Open("file", "r", "r");
  EXPECT_EQ(file.Read(), "old");
  volume.WriteFile("/share/file", "old and more");
  EXPECT_EQ(file.Read(3), " and more");
  ASSERT_TRUE(simulation.RunTask(file.service.QueryInfo(file.handle)));
  EXPECT_EQ(file.Read(), "old and more");
  volume.WriteFile("/share/file", "new");
  simulation.RunFor(TreeOptions().max_cache_age);
  EXPECT_EQ(file.Read(), "new");
  volume.WriteFile("/share/file", "six");
  reader.service.DiscardCachedEntries(0);
  EXPECT_EQ(file.Read(), "six");
}

TEST_F(DataCacheTest, MovedHandleSeesADirectChangeThatPrecededItsOpen) {
  OpenFile earlier = reader.Open("file", "r", "r");
  EXPECT_EQ(earlier.Read(), "old");
  volume.WriteFile("/share/file", "old and more");
  const OpenFile original = writer.Open("file", "r", "r");
  HandleTransfer source(writer.service);
  HandleTransfer destination(reader.service);
  ASSERT_TRUE(source.PrepareExport(original.handle));
  proto::handover::HandleState state;
  source.ExportHandle(original.handle, state);
  OpenFile moved{simulation, reader.service, destination.ImportHandle(*reader.tree, state)};
  HandleTransfer::YieldHandle(original.handle, NodeId{0});
  ASSERT_EQ(simulation.RunTask(destination.AdoptHandle(moved.handle)), kSuccess);
  source.DiscardHandle(original.handle);
  HandleTransfer::CompleteAdoption(moved.handle);
  EXPECT_EQ(moved.Read(), "old and more");
}

TEST_F(DataCacheTest, DirectTruncationEndsTheRead) {
  const std::string content = StoreLargeFile(40);
  OpenFile file = reader.Open("file", "r", "r");
  volume.WriteFile("/share/file", content.substr(0, 10));
  EXPECT_EQ(file.Read(), content.substr(0, 10));
}

TEST_F(DataCacheTest, DirectlyExtendedFileIsNotCutToItsEarlierSize) {
  OpenFile file = reader.Open("file", "r", "r");
  volume.WriteFile("/share/file", "new text");
  EXPECT_EQ(file.Read(), "new text");
}

TEST_F(DataCacheTest, SimultaneousMissesShareOneRead) {
  std::vector<OpenFile> files;
  while (files.size() < 20) files.push_back(reader.Open("file", "r", "r"));
  std::deque<std::string> buffers;
  std::deque<Future<Result<std::size_t>>> reads;
  for (OpenFile& file : files)
    reads.emplace_back(file.service.Read(file.handle, 0, buffers.emplace_back(3, '\0')));
  RunUntilIdle();
  EXPECT_THAT(buffers, testing::Each("old"));
  EXPECT_EQ(read_count, 1);
}

TEST_F(DataCacheTest, SequentialReaderFindsItsDataReadAhead) {
  const std::string content = StoreLargeFile(10 * kCapacity);
  OpenFile file = reader.Open("file", "r", "r");
  for (std::size_t offset = 0; offset < content.size(); offset += kBlockSize) {
    ASSERT_EQ(file.Read(offset, kBlockSize), content.substr(offset, kBlockSize));
    simulation.RunFor(5ms);
  }
  EXPECT_EQ(reader.GetCount("files.cached_reads"), content.size() / kBlockSize - 2);
  EXPECT_LT(read_count, content.size() / kBlockSize / 10);
  // The start of the file has been evicted.
  read_count = 0;
  EXPECT_EQ(file.Read(0, 1), content.substr(0, 1));
  EXPECT_EQ(read_count, 1);
}

TEST_F(DataCacheTest, BlockedReadAheadDelaysNoCloseAndIsDiscardedAfterAWrite) {
  StoreLargeFile(4 * kBlockSize);
  OpenFile file = reader.Open("file", "r", "r");
  ASSERT_TRUE(file.Read(0, kBlockSize));
  ASSERT_TRUE(file.Read(0, 1));
  const auto stall = StallCalls(0, FileOperation::kRead);
  ASSERT_TRUE(file.Read(1, 1));
  ASSERT_EQ(file.Close(), kSuccess);
  const std::string content(4 * kBlockSize, 'n');
  WriteOnce(writer, "file", content);
  simulation.EndStall(stall);
  EXPECT_EQ(ReadOnce(), content);
}

TEST_F(DataCacheTest, RandomReadsEqualTheContent) {
  const std::string content = StoreLargeFile(2 * kCapacity);
  OpenFile file = reader.Open("file", "r", "r");
  simulation::Random& random = simulation.GetRandom();
  for (int index = 0; index < 2000; ++index) {
    const std::size_t offset = random.DrawBelow(content.size());
    const std::size_t length = 1 + random.DrawBelow(random.DrawOneOf({4, 40, 1000}));
    ASSERT_EQ(file.Read(offset, length), content.substr(offset, length));
  }
}

TEST_F(DataCacheTest, FailedReadIsNotCached) {
  OpenFile file = reader.Open("file", "r", "r");
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kRead ? std::optional(simulation::FileFault{})
                                                  : std::nullopt;
  });
  EXPECT_EQ(file.Read(), Fail(kUnexpectedIoError));
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(file.Read(), "old");
}

}  // namespace
}  // namespace godwit::files
