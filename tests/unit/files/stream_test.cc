#include "file_store/stream_format.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Disposition;
using enum Status;

OpenOptions MakeStreamOptions(std::string_view access, std::string_view share = "rwd",
                              Disposition disposition = kOpenIf) {
  OpenOptions options = MakeOptions(access, share, disposition);
  options.stream_name = "notes";
  return options;
}

class StreamTest : public FileClusterTest {
 protected:
  std::optional<std::string> GetStoredValue(const std::string& path = "/share/file") {
    const auto& values = volume.FindInode(path)->extended_attributes;
    const auto entry = values.find("user.DosStream.notes:$DATA");
    return entry == values.end() ? std::nullopt : std::optional(entry->second);
  }
};

TEST(StreamPathTest, SplitsOrRefusesAPath) {
  struct TestCase {
    std::string_view path;
    std::optional<std::string_view> stream;
  };
  const std::string long_path = "a:" + std::string(235, 'x');
  for (const auto& [path, stream] : std::initializer_list<TestCase>{{"a", ""},
                                                                    {"a::$DATA", ""},
                                                                    {"a:b", "b"},
                                                                    {"a:?b*:$dAta", "?b*"},
                                                                    {"a:", std::nullopt},
                                                                    {"a:b:", std::nullopt},
                                                                    {"a:b:$FOO", std::nullopt},
                                                                    {"a:b\\c", std::nullopt},
                                                                    {long_path, std::nullopt}}) {
    SCOPED_TRACE(path);
    const auto parts = ParseStreamPath(path);
    EXPECT_EQ(parts ? std::optional(parts->stream) : std::nullopt, stream);
  }
}

TEST_F(StreamTest, DispositionAppliesToTheStreamAndLeavesTheFile) {
  EXPECT_EQ(first.TryOpen("file", MakeStreamOptions("r", "rwd", kOpen)), kObjectNameNotFound);
  OpenFile stream = first.Open("file", MakeStreamOptions("rw", "rwd", kCreate));
  EXPECT_EQ(stream.action, CreateAction::kCreated);
  EXPECT_EQ(stream.Write("data", 2), kSuccess);
  EXPECT_EQ(GetStoredValue(), std::string("\0\0data\0", 7));
  EXPECT_EQ(second.TryOpen("file", MakeStreamOptions("r", "rwd", kCreate)), kObjectNameCollision);
  EXPECT_EQ(second.TryOpen("file", MakeStreamOptions("w", "rwd", kOverwrite)), kSuccess);
  EXPECT_EQ(GetStatus(stream.Read()), kEndOfFile);
  EXPECT_EQ(stream.Write("x", kMaxStreamSize), kFileSystemLimitation);
  EXPECT_EQ(stream.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "old");
}

TEST_F(StreamTest, LargeStreamHasTheExtentsOfSambasFormat) {
  constexpr std::size_t kExtentSize = 65536;
  const auto& values = volume.FindInode("/share/file")->extended_attributes;
  const auto count_extents = [&values] {
    return std::ranges::count_if(
        values, [](const auto& entry) { return entry.first.starts_with("user.DosStreamExt."); });
  };
  std::string data(3 * kExtentSize, '\0');
  for (std::size_t index = 0; index < data.size(); ++index)
    data[index] = static_cast<char>(index % 251);
  OpenFile stream = first.Open("file", MakeStreamOptions("rwd"));
  ASSERT_EQ(stream.Write(data.substr(0, 70000), 0), kSuccess);
  ASSERT_EQ(stream.Write(data.substr(70000), 70000), kSuccess);
  EXPECT_EQ(GetStoredValue(), data.substr(0, kExtentSize - 1) + '\3');
  EXPECT_EQ(values.at("user.DosStreamExt.3.notes:$DATA"), data.substr(data.size() - 1));

  OpenFile reader = second.Open("file", MakeStreamOptions("r"));
  for (const std::size_t size :
       {3 * kExtentSize, 2 * kExtentSize - 1, kExtentSize, kExtentSize - 1}) {
    ASSERT_EQ(simulation.RunTask(stream.service.SetSize(stream.handle, size)), kSuccess);
    EXPECT_EQ(count_extents(), size / kExtentSize);
    EXPECT_EQ(simulation.RunTask(reader.service.QueryInfo(reader.handle))->size, size);
    for (const std::size_t offset : {std::size_t{0}, kExtentSize - 2, size - 1})
      EXPECT_EQ(reader.Read(offset, 100000),
                data.substr(offset, std::min<std::size_t>(100000, size - offset)));
  }
  ASSERT_EQ(stream.Write("x", kMaxStreamSize - 1), kSuccess);
  EXPECT_EQ(count_extents(), 255);
  EXPECT_EQ(second.TryOpen("file", MakeStreamOptions("w", "rwd", kOverwrite)), kSuccess);
  EXPECT_EQ(count_extents(), 0);
}

TEST_F(StreamTest, ConcurrentWritesOfTwoNodesAreAllKept) {
  OpenFile streams[] = {first.Open("directory", MakeStreamOptions("rw")),
                        second.Open("directory", MakeStreamOptions("rw"))};
  constexpr std::string_view kContent = "0123456789";
  std::deque<Future<Status>> writes;
  for (std::size_t offset = 0; offset < kContent.size(); ++offset) {
    OpenFile& stream = streams[offset % 2];
    writes.emplace_back(stream.service.Write(stream.handle, offset, kContent.substr(offset, 1)));
  }
  RunUntilIdle();
  for (auto& write : writes) EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(streams[0].Read().value(), kContent);
}

TEST_F(StreamTest, OnlyAStreamThatDeniesDeletionProtectsItsFile) {
  OpenFile denying = first.Open("file", MakeStreamOptions("r", "rw"));
  EXPECT_EQ(second.Delete("file"), kSharingViolation);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("rw", "")), kSuccess);
  OpenFile sharing = first.Open("file", MakeStreamOptions("rw"));
  ASSERT_EQ(denying.Close(), kSuccess);

  EXPECT_EQ(second.Delete("file"), kSuccess);
  EXPECT_EQ(second.TryOpen("file", MakeStreamOptions("r")), kDeletePending);
  EXPECT_EQ(sharing.Write("x"), kSuccess);
  EXPECT_EQ(sharing.Close(), kSuccess);
  EXPECT_EQ(second.Stat("file"), kObjectNameNotFound);
}

TEST_F(StreamTest, DeletionWaitsForTheLastHandleAndKeepsTheFile) {
  OpenFile reader = first.Open("file", MakeStreamOptions("r"));
  OpenOptions options = MakeStreamOptions("d");
  options.is_delete_on_close = true;
  ASSERT_EQ(second.TryOpen("file", options), kSuccess);
  EXPECT_TRUE(reader.GetInfo().is_delete_pending);
  EXPECT_EQ(second.TryOpen("file", MakeStreamOptions("r")), kDeletePending);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("r")), kSuccess);
  EXPECT_EQ(reader.Rename("other"), kNotSupported);
  ASSERT_EQ(reader.Close(), kSuccess);
  EXPECT_EQ(GetStoredValue(), std::nullopt);
  EXPECT_EQ(volume.ReadFile("/share/file"), "old");
}

TEST_F(StreamTest, HasThePermissionsOfItsFile) {
  ASSERT_EQ(first.TryOpen("file", MakeStreamOptions("w")), kSuccess);
  volume.FindInode("/share")->metadata.mode = 0755;
  Client bob = Connect(1, {.root_path = "/share", .credentials = Credentials{1002, 2001}});
  volume.FindInode("/share/file")->metadata.mode = 0644;
  ExpireCaches();
  EXPECT_EQ(bob.Open("file", MakeStreamOptions("r")).Write("x"), kAccessDenied);
  EXPECT_EQ(bob.TryOpen("file", MakeStreamOptions("w")), kAccessDenied);
  EXPECT_EQ(bob.TryOpen("file", MakeStreamOptions("d")), kAccessDenied);
  EXPECT_EQ(bob.TryOpen("file", MakeStreamOptions("r", "rwd", kOverwrite)), kAccessDenied);
  OpenOptions other_stream = MakeStreamOptions("r");
  other_stream.stream_name = "other";
  EXPECT_EQ(bob.TryOpen("file", other_stream), kAccessDenied);
  volume.FindInode("/share/file")->metadata.mode = 0600;
  EXPECT_EQ(bob.TryOpen("file", MakeStreamOptions("r")), kAccessDenied);
}

TEST_F(StreamTest, CloseReportsAFailedSync) {
  OpenFile stream = first.Open("file", MakeStreamOptions("w"));
  ASSERT_EQ(stream.Write("x"), kSuccess);
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kSync ? std::optional(simulation::FileFault{})
                                                  : std::nullopt;
  });
  EXPECT_EQ(stream.Close(), kUnexpectedIoError);
}

TEST_F(StreamTest, ZeroingWritesZerosWhereTheStorageHasNoHoles) {
  OpenFile file = first.Open("file", "rw");
  EXPECT_EQ(simulation.RunTask(first.service.ZeroRange(file.handle, {1, 100})), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), std::string("o\0\0", 3));
}

OpenOptions MakeNamedOptions(std::string_view name, std::string_view access = "rwd") {
  OpenOptions options = MakeStreamOptions(access);
  options.stream_name = name;
  return options;
}

TEST_F(StreamTest, StreamWithTheLongestNameHasExtents) {
  const std::string name(234, 'n');
  const std::string data(200000, 'x');
  const auto& values = volume.FindInode("/share/file")->extended_attributes;
  OpenFile stream = first.Open("file", MakeNamedOptions(name));
  ASSERT_EQ(stream.Write(data), kSuccess);
  EXPECT_EQ(stream.Read(0, 300000), data);
  for (const auto& [key, value] : values) EXPECT_LE(key.size(), kMaxExtendedAttributeKeySize);
  ASSERT_EQ(stream.SetDeletePending(), kSuccess);
  ASSERT_EQ(stream.Close(), kSuccess);
  for (const auto& [key, value] : values) EXPECT_THAT(key, testing::Not(testing::HasSubstr(name)));
}

TEST_F(StreamTest, DeletionSparesAStreamWhoseNameHasTheSameHash) {
  OpenFile kept = first.Open("file", MakeNamedOptions("revision-40361"));
  OpenFile deleted = second.Open("file", MakeNamedOptions("revision-8270"));
  ASSERT_EQ(deleted.SetDeletePending(), kSuccess);
  EXPECT_EQ(kept.SetDeletePending(), kSharingViolation);
  EXPECT_EQ(kept.SetDeletePending(false), kSuccess);
  ASSERT_EQ(deleted.Close(), kSuccess);
  ASSERT_EQ(kept.Close(), kSuccess);
  const auto& values = volume.FindInode("/share/file")->extended_attributes;
  EXPECT_TRUE(values.contains("user.DosStream.revision-40361:$DATA"));
  EXPECT_FALSE(values.contains("user.DosStream.revision-8270:$DATA"));
}

using StreamContents = std::map<std::string, std::string>;

StreamContents ReadStreams(Client client) {
  StreamContents contents;
  OpenFile file = client.Open("file", "r");
  const auto streams = client.simulation.RunTask(client.service.ListStreams(file.handle));
  for (const StreamInfo& info : streams.value()) {
    if (info.name.empty()) continue;
    OpenFile stream = client.Open("file", MakeNamedOptions(info.name, "r"));
    contents[info.name] = stream.Read(0, 1 << 20).value_or("");
    EXPECT_EQ(stream.Close(), kSuccess);
  }
  EXPECT_EQ(file.Close(), kSuccess);
  return contents;
}

// The storage fails one call of the rename, before or after its effect, or all calls from that one
// on, and the node then dies. Returns false if the rename has fewer calls.
bool InterruptStreamRename(const std::string& new_name, int call_index, bool is_applied,
                           bool crashes) {
  FileCluster cluster;
  const StreamContents old_contents{{"Target", "target"}, {"source", std::string(150000, 's')}};
  Client client = cluster.Connect(0);
  for (const auto& [name, data] : old_contents) {
    OpenFile stream = client.Open("file", MakeNamedOptions(name));
    EXPECT_EQ(stream.Write(data), kSuccess);
    EXPECT_EQ(stream.Close(), kSuccess);
  }
  StreamContents new_contents{{new_name, old_contents.at("source")}};
  if (FoldName(new_name) != FoldName("Target")) new_contents["Target"] = "target";

  OpenFile stream = client.Open("file", MakeNamedOptions("source"));
  int call_count = 0;
  cluster.volume.SetFaultInjector(
      [&](const FileCall& call) -> std::optional<simulation::FileFault> {
        if (call.path != "/share/file") return std::nullopt;
        const int index = call_count++;
        if (index < call_index || (index > call_index && !crashes)) return std::nullopt;
        return simulation::FileFault{.is_applied = is_applied && index == call_index};
      });
  const Status status = stream.Rename(":" + new_name, /*can_replace=*/true);
  cluster.volume.SetFaultInjector(nullptr);
  if (crashes) {
    cluster.CrashNode(0);
    cluster.PublishView();
  } else {
    std::ignore = stream.Close();
  }
  Client other = cluster.Connect(1);
  const StreamContents contents = ReadStreams(other);
  EXPECT_TRUE(contents == new_contents || (status != kSuccess && contents == old_contents))
      << GetStatusName(status) << ", stream_count=" << contents.size();
  // A later change completes the rename, and alters nothing else.
  EXPECT_EQ(other.TryOpen("file", MakeNamedOptions("later")), kSuccess);
  StreamContents later_contents = ReadStreams(other);
  EXPECT_EQ(later_contents.erase("later"), 1);
  EXPECT_TRUE(later_contents == contents);
  return call_count > call_index;
}

TEST(StreamRenameTest, FailureAtAnyCallLeavesTheOldOrTheNewNames) {
  for (const char* new_name : {"new", "SOURCE", "Target", "target"}) {
    for (const auto [is_applied, crashes] :
         {std::pair(false, false), {true, false}, {false, true}}) {
      for (int index = 0;; ++index) {
        SCOPED_TRACE(fmt::format("new_name={} index={} is_applied={} crashes={}", new_name, index,
                                 is_applied, crashes));
        if (!InterruptStreamRename(new_name, index, is_applied, crashes)) break;
      }
    }
  }
}

TEST_F(StreamTest, RenameInAReplacedFileIsRefusedWithoutAnEffect) {
  ASSERT_EQ(first.TryOpen("file", MakeStreamOptions("w")), kSuccess);
  const auto inode = volume.FindInode("/share/file");
  OpenFile stream = first.Open("file", MakeStreamOptions("rd"));
  ASSERT_EQ(second.Create("replacement"), kSuccess);
  ASSERT_EQ(second.Rename("replacement", "file", /*can_replace=*/true), kSuccess);
  EXPECT_EQ(stream.Rename(":new"), kDeletePending);
  EXPECT_FALSE(inode->extended_attributes.contains("user.DosStream.new:$DATA"));
}

}  // namespace
}  // namespace godwit::files
