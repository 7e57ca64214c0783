#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

constexpr std::uint32_t kShared = LockElement::kShared | LockElement::kFailImmediately;
constexpr std::uint32_t kExclusive = LockElement::kExclusive | LockElement::kFailImmediately;
constexpr std::uint32_t kUnlock = LockElement::kUnlock;

TEST_P(SemanticsTest, ValidatesLockRequests) {
  OpenFile file = first.Open("file", "r");
  EXPECT_EQ(file.ChangeLocks({}), kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, 0}}), kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, kShared | kExclusive}}), kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, kUnlock | kShared}}), kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, kShared}, {{1, 1}, LockElement::kShared}}),
            kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, kShared}, {{1, 1}, kUnlock}}), kInvalidParameter);
  EXPECT_EQ(file.ChangeLocks({{{0, 1}, kUnlock}}), kRangeNotLocked);
  EXPECT_EQ(file.ChangeLocks({{{UINT64_MAX, 2}, kExclusive}}), kInvalidLockRange);
  EXPECT_EQ(file.ChangeLocks({{{UINT64_MAX, 2}, kUnlock}}), kInvalidLockRange);
  EXPECT_EQ(file.ChangeLocks({{{UINT64_MAX, 1}, kExclusive}}), kSuccess);
  EXPECT_EQ(second.Open("file", "r").Read(UINT64_MAX, 1), Fail(kFileLockConflict));
  EXPECT_EQ(second.Open("file", "xp").ChangeLocks({{{0, 1}, kShared}}), kAccessDenied);
  EXPECT_EQ(second.Open("directory", "r").ChangeLocks({{{0, 1}, kShared}}), kInvalidParameter);
}

TEST_P(SemanticsTest, LocksAllRangesOrNoneAndUnlocksUpToTheFirstFailure) {
  OpenFile holder = first.Open("file", "r");
  OpenFile other = second.Open("file", "r");
  ASSERT_EQ(holder.ChangeLocks({{{0, 1}, kExclusive}, {{1, 1}, kExclusive}}), kSuccess);
  EXPECT_EQ(other.ChangeLocks({{{5, 1}, kShared}, {{1, 1}, kShared}}), kLockNotGranted);
  EXPECT_EQ(holder.ChangeLocks({{{5, 1}, kExclusive}}), kSuccess);
  EXPECT_EQ(holder.ChangeLocks({{{0, 1}, kUnlock}, {{9, 1}, kUnlock}, {{1, 1}, kUnlock}}),
            kRangeNotLocked);
  EXPECT_EQ(other.Read(0, 1), "o");
  EXPECT_EQ(other.Read(1, 1), Fail(kFileLockConflict));
  EXPECT_EQ(holder.ChangeLocks({{{1, 1}, kUnlock}, {{2, 1}, kExclusive}}), kInvalidParameter);
  EXPECT_EQ(other.Read(0, 3), "old");
}

TEST_P(SemanticsTest, EnforcesAccessAndLocksOnIo) {
  OpenFile holder = first.Open("file", "rw");
  OpenFile other = second.Open("file", "w");
  EXPECT_EQ(other.Read(), Fail(kAccessDenied));
  EXPECT_EQ(holder.Read(3), Fail(kEndOfFile));
  EXPECT_EQ(holder.Read(3, 0), "");
  EXPECT_EQ(holder.Read(INT64_MAX, 1), Fail(kInvalidParameter));
  ASSERT_EQ(holder.ChangeLocks({{{1, 1}, kShared}}), kSuccess);
  EXPECT_EQ(holder.Write("xx"), kFileLockConflict);
  EXPECT_EQ(other.Write("xx"), kFileLockConflict);
  EXPECT_EQ(other.Write("", 1), kSuccess);
  EXPECT_EQ(other.Write("x"), kSuccess);
  EXPECT_EQ(holder.Read(), "xld");
  EXPECT_EQ(simulation.RunTask(other.service.SetSize(other.handle, 1)), kSuccess);
  EXPECT_EQ(simulation.RunTask(holder.service.QueryInfo(holder.handle))->size, 1);
}

TEST_P(SemanticsTest, CloseEndsOwnWaiterAndGrantsTheNext) {
  const LockElement element{{0, 1}, LockElement::kExclusive};
  OpenFile holder = first.Open("file", "r");
  OpenFile closed = second.Open("file", "r");
  OpenFile granted = second.Open("file", "r");
  ASSERT_EQ(holder.ChangeLocks({element}), kSuccess);
  records::LockWait closed_wait(std::nullopt, nullptr);
  records::LockWait granted_wait(std::nullopt, nullptr);
  Future closed_lock(second.service.ChangeLocks(closed.handle, {&element, 1}, &closed_wait));
  Future granted_lock(second.service.ChangeLocks(granted.handle, {&element, 1}, &granted_wait));
  RunUntilIdle();
  EXPECT_EQ(closed.Close(), kSuccess);
  EXPECT_FALSE(granted_lock.IsReady());
  EXPECT_EQ(holder.Close(), kSuccess);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(closed_lock.GetResult()), kRangeNotLocked);
  EXPECT_EQ(GetStatus(granted_lock.GetResult()), kSuccess);
}

TEST_P(SemanticsTest, UnlockAndCloseWaitForAWriteInFlight) {
  const LockElement element{{0, 3}, kUnlock};
  OpenFile writer = first.Open("file", "rw");
  OpenFile reader = second.Open("file", "r");
  ASSERT_EQ(writer.ChangeLocks({{{0, 3}, kExclusive}}), kSuccess);
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future write(first.service.Write(writer.handle, 0, "new"));
  Future unlock(first.service.ChangeLocks(writer.handle, {&element, 1}));
  Future close(first.service.Close(writer.handle));
  RunUntilIdle();
  EXPECT_EQ(reader.ChangeLocks({{{0, 3}, kShared}}), kLockNotGranted);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(GetStatus(unlock.GetResult()), kSuccess);
  EXPECT_EQ(close.GetResult(), kSuccess);
  EXPECT_EQ(reader.Read(), "new");
}

TEST_F(FileClusterTest, WriteInProgressDoesNotMakeLockTimeOut) {
  OpenFile writer = first.Open("file", "w");
  OpenFile locker = second.Open("file", "r");
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future write(first.service.Write(writer.handle, 0, "new"));
  RunUntilIdle();
  const LockElement element{{0, 3}, kShared};
  records::LockWait wait(1ms, nullptr);
  Future lock(second.service.ChangeLocks(locker.handle, {&element, 1}, &wait));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(lock.GetResult()), kSuccess);
}

TEST_F(FileClusterTest, BlockedReadsDoNotDelayLockAndDoNotBypassIt) {
  OpenFile reader = first.Open("file", "r");
  OpenFile locker = second.Open("file", "rw");
  const auto stall = StallCalls(0, FileOperation::kRead);
  std::array<char, 3> buffer{};
  Future blocked_read(first.service.Read(reader.handle, 0, buffer));
  simulation.RunFor(2100ms);
  const int job_count = GetJobCount(0);
  Future later_read(first.service.Read(reader.handle, 0, buffer));
  RunUntilIdle();
  EXPECT_EQ(GetJobCount(0), job_count);

  const LockElement element{{0, 3}, kExclusive};
  Future lock(second.service.ChangeLocks(locker.handle, {&element, 1}));
  RunUntilIdle();
  EXPECT_TRUE(lock.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(blocked_read.GetResult(), Fail(kFileLockConflict));
  EXPECT_EQ(later_read.GetResult(), Fail(kFileLockConflict));
}

class DescriptorCacheTest : public FileClusterTest {
 protected:
  DescriptorCacheTest() : FileClusterTest({.max_idle_descriptor_count = 2}) {}

  void EvictDescriptors(std::string_view path = "directory") {
    for (int index = 0; index < 4; ++index) first.Open(path, "r");
    RunUntilIdle();
  }
};

TEST_F(DescriptorCacheTest, BoundsDescriptorsAndSyncsBeforeEviction) {
  std::vector<OpenFile> files;
  for (int index = 0; index < 50; ++index) {
    files.push_back(first.Open(std::to_string(index), MakeOptions("rw", "", Disposition::kCreate)));
    ASSERT_EQ(files.back().Write(std::to_string(index)), kSuccess);
  }
  EvictDescriptors();
  EXPECT_LE(first.process.GetDescriptorCount(), 4);
  for (int index = 0; index < 50; ++index) {
    EXPECT_FALSE(volume.FindInode(fmt::format("/share/{}", index))->has_unsynced_data);
    EXPECT_EQ(files[index].Read(), std::to_string(index));
  }
}

TEST_F(DescriptorCacheTest, FailedSyncDuringEvictionIsSticky) {
  OpenFile file = first.Open("file", "rwd");
  ASSERT_EQ(file.Write("new"), kSuccess);
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kSync ? std::optional(simulation::FileFault{})
                                                  : std::nullopt;
  });
  EvictDescriptors();
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(file.Write("new"), kUnexpectedIoError);
  EXPECT_EQ(file.Flush(), kUnexpectedIoError);
  EXPECT_EQ(file.Rename("saved"), kUnexpectedIoError);
  EXPECT_EQ(file.Close(), kUnexpectedIoError);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("rw", "")), kSuccess);
}

TEST_F(DescriptorCacheTest, CloseSyncsATruncationThatHasFailedAfterItsEffect) {
  OpenFile file = first.Open("file", "rw");
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kTruncate
               ? std::optional(simulation::FileFault{.is_applied = true})
               : std::nullopt;
  });
  EXPECT_EQ(simulation.RunTask(file.service.SetSize(file.handle, 1)), kUnexpectedIoError);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(volume.FindInode("/share/file")->synced_data, "o");
}

// Simulator seed 186787.
TEST_F(DescriptorCacheTest, CloseWaitsForEvictionThatStartsDuringIt) {
  OpenOptions options = MakeOptions("wd");
  options.is_delete_on_close = true;
  // Its record migrates, so that its opens do not involve the paused node.
  first.Open("other", MakeOptions("r", "rwd", Disposition::kCreate));
  second.Open("file", "r");
  OpenFile file = first.Open("file", options);
  ASSERT_EQ(file.Write("new"), kSuccess);
  second.process.Pause();
  const auto stall = StallCalls(0, FileOperation::kSync);
  first.service.AbandonHandle(file.handle);
  Future close(first.service.Close(file.handle));
  EvictDescriptors("other");
  second.process.Resume();
  RunUntilIdle();
  ASSERT_FALSE(close.IsReady());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(close.GetResult(), kSuccess);
}

TEST_F(DescriptorCacheTest, ReopenFollowsRenamesThatRaceWithIt) {
  OpenFile file = first.Open("file", "rw");
  EvictDescriptors();
  const auto stall = StallCalls(0, FileOperation::kOpen);
  Future write(first.service.Write(file.handle, 0, "new"));
  RunUntilIdle();
  EXPECT_EQ(second.Rename("file", "directory/moved"), kSuccess);
  EXPECT_EQ(second.Create("file"), kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/directory/moved"), "new");
  EXPECT_EQ(volume.ReadFile("/share/file"), "");
}

TEST_F(DescriptorCacheTest, NewDirectoryDoesNotInheritThePathOfItsInodeNumber) {
  // With data or delete access, this handle would make the new directory get another number.
  OpenFile removed =
      first.Open("new", {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory});
  ASSERT_EQ(first.Rename("new", "moved"), kSuccess);
  EvictDescriptors();
  FileSystem& file_system = second.process.GetFileSystem();
  ASSERT_TRUE(file_system.RemoveDirectory(*file_system.OpenRoot("/share"), "moved"));
  const HandleInfo created =
      second.Open("created", {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory})
          .GetInfo();
  ASSERT_EQ(created.key, removed.GetInfo().key);
  EXPECT_EQ(created.path, "created");
}

TEST_F(DescriptorCacheTest, CreationOutlastsAFailedNodesOpenOfItsInodeNumber) {
  OpenFile attributes_only = first.Open("file", "");
  const std::uint64_t inode = second.Open("file", "rw", "").GetInfo().key.inode;
  ASSERT_EQ(attributes_only.Close(), kSuccess);
  const auto stall = StallCalls(0, FileOperation::kCreate);
  Future creation(first.StartOpen("new", MakeOptions("rw", "", Disposition::kCreate)));
  RunUntilIdle();
  CrashNode(1);
  FileSystem& file_system = first.process.GetFileSystem();
  ASSERT_TRUE(file_system.UnlinkFile(*file_system.OpenRoot("/share"), "file"));
  simulation.EndStall(stall);
  simulation.RunFor(15s);
  ASSERT_EQ(volume.FindInode("/share/new")->metadata.inode, inode);
  EXPECT_FALSE(creation.IsReady());
  PublishView();
  simulation.RunFor(1s);
  EXPECT_EQ(GetStatus(creation.GetResult()), kSuccess);
}

TEST_F(DescriptorCacheTest, ReopenRejectsAnotherFileWithTheSameInodeNumber) {
  OpenFile file = first.Open("file", "rw");
  EvictDescriptors();
  FileSystem& file_system = second.process.GetFileSystem();
  ASSERT_TRUE(file_system.UnlinkFile(*file_system.OpenRoot("/share"), "file"));
  volume.WriteFile("/share/file", "other");
  ASSERT_EQ(volume.FindInode("/share/file")->metadata.inode, file.GetInfo().key.inode);
  EXPECT_EQ(file.Write("new"), kUnexpectedIoError);
  EXPECT_EQ(volume.ReadFile("/share/file"), "other");
}

}  // namespace
}  // namespace godwit::files
