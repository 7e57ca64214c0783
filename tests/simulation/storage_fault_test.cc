// The simulated storage's faults and caches. A check that relies on one cannot fail without it.

#include <gtest/gtest.h>

#include "simulation/process.h"

namespace godwit::simulation {
namespace {

using std::errc;

class StorageFaultTest : public testing::Test {
 protected:
  StorageFaultTest() { volume.WriteFile("/shared/file", "old"); }

  static Descriptor OpenFile(FileSystem& file_system, OpenMode mode = OpenMode::kReadWrite,
                             IoMode io_mode = IoMode::kBuffered) {
    return file_system.OpenFile(*file_system.OpenRoot("/shared"), "file", mode, io_mode).value();
  }

  static std::string ReadContent(FileSystem& file_system, Descriptor file) {
    std::string content(10, '?');
    content.resize(file_system.ReadFile(file, 0, content).value());
    return content;
  }

  void KillFirstProcessDuringWrite() {
    volume.EnableLateWrites(10s);
    const Descriptor file = OpenFile(first);
    simulation.StallStorage(&FileCall::IsModifying);
    first_process.GetStorage().Submit(
        [file](FileSystem& file_system) { std::ignore = file_system.WriteFile(file, 0, "new"); },
        [] {});
    simulation.RunFor(1s);
    first_process.Kill();
    ASSERT_TRUE(simulation.RunUntil([&] { return first_process.HasExited(); }));
    EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
  }

  Simulation simulation;
  Volume& volume = simulation.GetVolume();
  Process first_process{simulation, NodeId{0}};
  Process second_process{simulation, NodeId{1}};
  FileSystem& first = first_process.GetFileSystem();
  FileSystem& second = second_process.GetFileSystem();
};

TEST_F(StorageFaultTest, RetransmissionFailsAfterItsEffect) {
  const Descriptor root = *first.OpenRoot("/shared");
  volume.SetFaultInjector([](const FileCall&) { return FileFault{.is_retransmitted = true}; });
  EXPECT_EQ(first.CreateFile(root, "new", 0600), Fail(errc::file_exists));
  EXPECT_EQ(first_process.GetDescriptorCount(), 1);
  EXPECT_EQ(first.RenameFile(root, "file", root, "new"), Fail(errc::no_such_file_or_directory));
  EXPECT_EQ(volume.ReadFile("/shared/new"), "old");
}

TEST_F(StorageFaultTest, EachWriterLearnsOfLostDataOnce) {
  const Descriptor first_file = OpenFile(first);
  const Descriptor second_file = OpenFile(second);
  ASSERT_TRUE(first.WriteFile(first_file, 0, "a"));
  ASSERT_TRUE(second.WriteFile(second_file, 1, "b"));
  volume.SetFaultInjector([](const FileCall&) { return FileFault{.is_data_lost = true}; });
  EXPECT_FALSE(first.SyncFile(first_file));
  volume.SetFaultInjector(nullptr);
  EXPECT_TRUE(first.SyncFile(first_file));
  EXPECT_FALSE(second.SyncFile(second_file));
  EXPECT_TRUE(second.SyncFile(second_file));
  EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
}

TEST_F(StorageFaultTest, CloseCanBeTheOnlyReportOfALoss) {
  const Descriptor file = OpenFile(first);
  ASSERT_TRUE(first.WriteFile(file, 0, "new"));
  volume.LoseUnsyncedWrites("/shared/file", errc::no_space_on_device, LossReport::kClose);
  EXPECT_EQ(first.CloseFile(file), Fail(errc::no_space_on_device));
  EXPECT_TRUE(first.SyncFile(OpenFile(first)));
}

TEST_F(StorageFaultTest, CloseToOpenStorageIsCoherentOnlyForDirectDescriptors) {
  volume.EnableCloseToOpen();
  const Descriptor buffered = OpenFile(first);
  EXPECT_EQ(ReadContent(first, buffered), "old");
  ASSERT_TRUE(second.WriteFile(OpenFile(second), 0, "new"));
  EXPECT_EQ(ReadContent(first, OpenFile(first, OpenMode::kRead, IoMode::kDirect)), "new");
  EXPECT_EQ(ReadContent(first, OpenFile(first, OpenMode::kRead)), "old");
  ASSERT_TRUE(first.WriteFile(buffered, 2, "X"));
  EXPECT_EQ(volume.ReadFile("/shared/file"), "olX");
}

TEST_F(StorageFaultTest, EarlierCachedWriteKeepsAnExplicitModificationTime) {
  volume.EnableCloseToOpen();
  const Descriptor file = OpenFile(first);
  const FileTime time = WallTime(1000s);
  ASSERT_TRUE(first.WriteFile(file, 0, "new", Coherence::kSkipped));
  ASSERT_TRUE(first.SetTimes(file, std::nullopt, time));
  ASSERT_TRUE(first.SyncFile(file));
  EXPECT_EQ(first.GetMetadata(file)->modification_time, time);
}

TEST_F(StorageFaultTest, DescriptorsFailAfterARemountOrAnotherHostsUnlink) {
  volume.EnableStaleHandles();
  const Descriptor first_file = OpenFile(first);
  const Descriptor second_file = OpenFile(second);
  ASSERT_TRUE(first.UnlinkFile(*first.OpenRoot("/shared"), "file"));
  EXPECT_EQ(second.GetMetadata(second_file).error(), static_cast<errc>(ESTALE));
  EXPECT_TRUE(first.GetMetadata(first_file));
  volume.Remount(NodeId{0});
  EXPECT_EQ(first.GetMetadata(first_file).error(), errc::not_connected);
}

TEST_F(StorageFaultTest, KilledWritersRequestLandsLate) {
  KillFirstProcessDuringWrite();
  simulation.RunFor(10s);
  EXPECT_EQ(volume.ReadFile("/shared/file"), "new");
}

TEST_F(StorageFaultTest, FenceDiscardsALateWrite) {
  KillFirstProcessDuringWrite();
  volume.DiscardLateWrites(NodeId{0});
  simulation.RunFor(10s);
  EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
}

}  // namespace
}  // namespace godwit::simulation
