#include "namespace/transactions/tunnel_cache.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr WallTime kCreationTime(1000s);

void CreateDocument(Client& client) {
  OpenFile file = client.Open("document", MakeOptions("t", "rwd", Disposition::kOpenIf));
  EXPECT_EQ(client.simulation.RunTask(
                file.service.SetAttributes(file.handle, {.creation_time = kCreationTime})),
            kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
}

FileTime GetCreationTime(Client& client, std::string_view path) {
  return client.simulation.RunTask(client.service.StatPath(*client.tree, path))
      .value()
      .creation_time;
}

TEST(TunnelCacheTest, ExportsEveryNameOnceAndKeepsItsExpiry) {
  constexpr int kNameCount = 10'000;
  simulation::Simulation simulation;
  simulation::Process process(simulation, NodeId{0});
  TunnelCache source(process.GetEventLoop());
  TunnelCache destination(process.GetEventLoop());
  const Directory directory{.path = "/share"};
  for (int index = 0; index < kNameCount; ++index)
    source.AddName(directory, fmt::to_string(index), kCreationTime);
  simulation.RunFor(10s);
  std::uint64_t exported_count = 0;
  int name_count = 0;
  for (int message_count = 0; message_count < 10; ++message_count) {
    proto::handover::RemovedNames message;
    source.ExportNames(exported_count, message);
    name_count += message.names_size();
    destination.ImportNames(message);
  }
  EXPECT_EQ(name_count, kNameCount);
  EXPECT_EQ(destination.FindCreationTime(directory, "0"), FileTime(kCreationTime));
  simulation.RunFor(6s);
  EXPECT_EQ(destination.FindCreationTime(directory, "0"), std::nullopt);
}

TEST_P(SemanticsTest, CreationTimeSurvivesEachKindOfSave) {
  constexpr OpenOptions kDeleteOnClose{.access = AccessMask::kDelete, .is_delete_on_close = true};
  const std::vector<std::function<Status()>> removals = {
      [&] { return first.Delete("document"); },
      [&] { return first.TryOpen("document", kDeleteOnClose); },
      [&] { return first.Rename("document", "backup.tmp", /*can_replace=*/true); }};
  for (const auto& remove_name : removals) {
    for (const bool is_renamed : {false, true}) {
      CreateDocument(second);
      if (is_renamed) ASSERT_EQ(first.Create("new.tmp"), kSuccess);
      ASSERT_EQ(remove_name(), kSuccess);
      ASSERT_EQ(is_renamed ? first.Rename("new.tmp", "DOCUMENT") : first.Create("DOCUMENT"),
                kSuccess);
      EXPECT_EQ(GetCreationTime(second, "document"), kCreationTime);
      ExpireCaches();
      EXPECT_EQ(GetCreationTime(second, "document"), kCreationTime);
    }
  }
  ASSERT_EQ(first.Create("new.tmp"), kSuccess);
  ASSERT_EQ(first.Rename("new.tmp", "document", /*can_replace=*/true), kSuccess);
  EXPECT_EQ(GetCreationTime(second, "document"), kCreationTime);
}

TEST_P(SemanticsTest, CreationTimePassesOnlyToTheSameNameWithinFifteenSeconds) {
  CreateDocument(first);
  ASSERT_EQ(first.Delete("document"), kSuccess);
  ASSERT_EQ(first.Create("directory/document"), kSuccess);
  ASSERT_EQ(first.Create("other"), kSuccess);
  simulation.RunFor(15s);
  ASSERT_EQ(first.Create("document"), kSuccess);
  for (const char* path : {"directory/document", "other", "document"})
    EXPECT_NE(GetCreationTime(second, path), kCreationTime) << path;
}

TEST_F(FileClusterTest, FirstChangeStoresACreationTimeThatFollowsTheModificationTime) {
  volume.DisableBirthTimes();
  const std::vector<std::function<Status(Handle&)>> changes = {
      [&](Handle& file) { return simulation.RunTask(first.service.Write(file, 0, "new")); },
      [&](Handle& file) { return simulation.RunTask(first.service.SetSize(file, 1)); },
      [&](Handle& file) { return simulation.RunTask(first.service.ZeroRange(file, {0, 1})); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const std::string name = std::to_string(index);
    volume.WriteFile("/share/" + name, "old");
    ExpireCaches();
    const FileTime creation_time = GetCreationTime(second, name);
    const auto inode = volume.FindInode("/share/" + name);
    OpenFile file = first.Open(name, "w");
    EXPECT_TRUE(inode->extended_attributes.empty());
    simulation.RunFor(1s);
    ASSERT_EQ(changes[index](file.handle), kSuccess);
    ASSERT_NE(inode->metadata.modification_time, creation_time);
    // The stored time has a resolution of 100 ns.
    EXPECT_EQ(ToWindowsTime(GetCreationTime(second, name)), ToWindowsTime(creation_time));
  }
}

TEST_F(FileClusterTest, OnlyTheFirstOfSeveralWritersTakesTheAttributeLock) {
  volume.DisableBirthTimes();
  volume.WriteFile("/share/model", "old");
  ExpireCaches();
  const FileTime creation_time = GetCreationTime(second, "model");
  OpenFile early_writer = first.Open("model", "wt");
  OpenFile late_writer = second.Open("model", "w");
  simulation.RunFor(1s);
  ASSERT_EQ(early_writer.Write("1"), kSuccess);

  const auto stall = StallCalls(0, FileOperation::kSetAttributes);
  Future lock_holder(first.service.SetAttributes(early_writer.handle, {.is_sparse = true}));
  RunUntilIdle();
  Future write(second.service.Write(late_writer.handle, 1, "2"));
  RunUntilIdle();
  EXPECT_FALSE(lock_holder.IsReady());
  EXPECT_TRUE(write.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(volume.ReadFile("/share/model"), "12d");
  EXPECT_EQ(ToWindowsTime(GetCreationTime(second, "model")), ToWindowsTime(creation_time));
}

}  // namespace
}  // namespace godwit::files
