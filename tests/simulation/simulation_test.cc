#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/peer_bus.h"

namespace godwit::simulation {
namespace {

using testing::ElementsAre;

class SimulationTest : public testing::Test {
 public:
  SimulationTest() { volume.WriteFile("/shared/file", "old"); }

  static Task<bool> OverwriteFile(Process& process) {
    return process.GetStorage().Run([](FileSystem& file_system) {
      const ScopedDescriptor root(file_system, *file_system.OpenRoot("/shared"));
      const ScopedDescriptor file(file_system,
                                  *file_system.OpenFile(*root, "file", OpenMode::kWrite));
      return *file_system.TryLockFile(*file) && file_system.WriteFile(*file, 0, "new");
    });
  }

  Simulation simulation;
  Volume& volume = simulation.GetVolume();
  Process first{simulation, NodeId{0}};
  Process second{simulation, NodeId{1}};
};

TEST_F(SimulationTest, PauseDelaysTimersUntilResume) {
  first.Pause();
  const Future sleep(SleepFor(first.GetEventLoop(), 1s));
  simulation.RunFor(5s);
  EXPECT_FALSE(sleep.IsReady());
  first.Resume();
  EXPECT_TRUE(simulation.RunUntil([&] { return sleep.IsReady(); }, 1ms));
}

TEST_F(SimulationTest, CutLinkDropsDatagramsAndDelaysReliableMessages) {
  std::vector<std::string> payloads;
  const auto receiver = [&](Member, std::string_view payload) { payloads.emplace_back(payload); };
  second.GetReliableTransport().SetReceiver(receiver);
  second.GetDatagramTransport().SetReceiver(receiver);
  simulation.GetNetwork().CutLink(NodeId{0}, NodeId{1});
  first.GetDatagramTransport().Send(NodeId{1}, "datagram");
  first.GetReliableTransport().Send(second.GetMember(), "1");
  first.GetReliableTransport().Send(second.GetMember(), "2");
  simulation.RunFor(1s);
  EXPECT_THAT(payloads, ElementsAre());
  simulation.GetNetwork().RestoreLink(NodeId{0}, NodeId{1});
  simulation.RunFor(1s);
  EXPECT_THAT(payloads, ElementsAre("1", "2"));
}

TEST_F(SimulationTest, CrashDeliversAnyPrefixOfMessages) {
  PeerBus<char> bus(simulation);
  std::string received;
  bus.SetHandler(second, [&](NodeId, char message) { received += message; });
  std::set<std::string> outcomes;
  for (int iteration = 0; iteration < 50; ++iteration) {
    Process sender(simulation, NodeId{2});
    for (const char message : {'a', 'b'}) bus.CreateSender(sender)(NodeId{1}, message);
    sender.Crash();
    simulation.RunFor(1s);
    outcomes.insert(std::exchange(received, ""));
  }
  EXPECT_THAT(outcomes, ElementsAre("", "a", "ab"));
}

TEST_F(SimulationTest, WriteWaitsForLeaseButPauseCanOutlastIt) {
  first.GetStorage().SetLeaseExpiry(Time::min());
  first.GetStorage().SetCallObserver([&](const FileCall& call) {
    if (call.IsModifying()) first.Pause();
  });
  const Future write(OverwriteFile(first));
  simulation.RunFor(1s);
  EXPECT_FALSE(first.IsPaused());
  first.GetStorage().SetLeaseExpiry(first.GetEventLoop().GetTime() + 1s);
  simulation.RunFor(10s);
  EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
  first.Resume();
  simulation.RunFor(1s);
  EXPECT_EQ(volume.ReadFile("/shared/file"), "new");
}

TEST_F(SimulationTest, CrashAbortsStalledJobAndReleasesItsLock) {
  const auto stall = simulation.StallStorage(&FileCall::IsModifying);
  const Future write(OverwriteFile(first));
  simulation.RunFor(1s);
  EXPECT_FALSE(simulation.RunTask(OverwriteFile(second)));
  first.Crash();
  simulation.EndStall(stall);
  simulation.RunFor(1s);
  EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
  EXPECT_TRUE(simulation.RunTask(OverwriteFile(second)));
}

TEST_F(SimulationTest, KilledProcessExitsAfterItsStalledWrite) {
  const auto stall = simulation.StallStorage(&FileCall::IsModifying);
  const Future write(OverwriteFile(first));
  simulation.RunFor(1s);
  first.Kill();
  EXPECT_FALSE(simulation.RunTask(OverwriteFile(second)));
  simulation.EndStall(stall);
  EXPECT_TRUE(simulation.RunUntil([&] { return first.HasExited(); }));
  EXPECT_EQ(volume.ReadFile("/shared/file"), "new");
  EXPECT_FALSE(write.IsReady());
}

TEST_F(SimulationTest, PowerLossKeepsOnlySyncedDataAndNames) {
  FileSystem& file_system = first.GetFileSystem();
  const Descriptor root = *file_system.OpenRoot("/shared");
  ASSERT_TRUE(file_system.WriteFile(*file_system.CreateFile(root, "synced_name", 0600), 0, "x"));
  ASSERT_TRUE(file_system.SyncFile(root));
  ASSERT_TRUE(file_system.RenameFile(root, "file", root, "renamed"));
  first.Crash();
  volume.LoseUnsyncedState();
  EXPECT_EQ(volume.ReadFile("/shared/synced_name"), "");
  EXPECT_EQ(volume.ReadFile("/shared/file"), "old");
  EXPECT_EQ(volume.ReadFile("/shared/renamed"), std::nullopt);
}

TEST_F(SimulationTest, InodeNumberIsReusedAfterLastClose) {
  FileSystem& file_system = first.GetFileSystem();
  const Descriptor root = *file_system.OpenRoot("/shared");
  const Descriptor file = *file_system.OpenFile(root, "file", OpenMode::kRead);
  const std::uint64_t inode = file_system.GetMetadata(file)->inode;
  ASSERT_TRUE(file_system.UnlinkFile(root, "file"));
  EXPECT_NE(file_system.GetMetadata(*file_system.CreateFile(root, "a", 0600))->inode, inode);
  file_system.CloseFile(file);
  EXPECT_EQ(file_system.GetMetadata(*file_system.CreateFile(root, "b", 0600))->inode, inode);
}

TEST_F(SimulationTest, PathsResolveOnlyBeneathTheirDirectory) {
  volume.CreateSymbolicLink("/shared/directory/link", "../file");
  FileSystem& file_system = first.GetFileSystem();
  const Descriptor root = *file_system.OpenRoot("/shared");
  EXPECT_TRUE(file_system.OpenFile(root, "directory/../file", OpenMode::kRead));
  EXPECT_EQ(file_system.OpenFile(root, "../shared/file", OpenMode::kRead),
            Fail(std::errc::cross_device_link));
  EXPECT_EQ(file_system.OpenFile(root, "directory/link", OpenMode::kRead),
            Fail(std::errc::too_many_symbolic_link_levels));
}

TEST_F(SimulationTest, AmbiguousLinkErrorTakesEffect) {
  FileSystem& file_system = first.GetFileSystem();
  const Descriptor root = *file_system.OpenRoot("/shared");
  volume.SetFaultInjector([](const FileCall&) { return FileFault{.is_applied = true}; });
  EXPECT_FALSE(file_system.LinkFile(root, "file", root, "link"));
  EXPECT_EQ(volume.ReadFile("/shared/link"), "old");
}

}  // namespace
}  // namespace godwit::simulation
