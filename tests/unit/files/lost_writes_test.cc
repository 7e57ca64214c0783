// Storage that loses written data, and says so once.

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;
using simulation::FileFault;
using simulation::LossReport;

// The parameter is the node of the second client.
class LostWritesTest : public testing::TestWithParam<int>, public FileCluster {
 protected:
  LostWritesTest() { volume.EnableCloseToOpen(); }

  void FailNextCall(FileOperation operation, const std::string& path, FileFault fault = {}) {
    volume.SetFaultInjector([=, has_failed = false](const FileCall& call) mutable {
      const bool matches = call.operation == operation && call.path == path;
      return matches && !std::exchange(has_failed, true) ? std::optional(fault) : std::nullopt;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, LostWritesTest, testing::Values(0, 1));

TEST_P(LostWritesTest, LossThatALaterWriteReceivesFailsTheFlushAndTheClose) {
  for (const std::string_view share : {"", "rw"}) {
    OpenFile file = Connect(GetParam()).Open("file", "w", share);
    ASSERT_EQ(file.Write("new"), kSuccess);
    volume.LoseUnsyncedWrites("/share/file", std::errc::no_space_on_device, LossReport::kClose);
    EXPECT_EQ(file.Write("er", 3), kDiskFull);
    EXPECT_EQ(file.Write("er", 3), kDiskFull);
    EXPECT_EQ(file.Flush(), kDiskFull);
    EXPECT_EQ(file.Close(), kDiskFull);
  }
}

TEST_P(LostWritesTest, FlushIsNotAnsweredBeforeAWriteThatReceivesTheLoss) {
  OpenFile file = Connect(GetParam()).Open("file", "w");
  ASSERT_EQ(file.Write("new"), kSuccess);
  const auto stall = StallCalls(GetParam(), FileOperation::kWrite);
  Future write(file.service.Write(file.handle, 3, "er"));
  RunUntilIdle();
  Future flush(file.service.Flush(file.handle));
  RunUntilIdle();
  FailNextCall(FileOperation::kClose, "/share/file");
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(flush.GetResult(), kUnexpectedIoError);
}

TEST_P(LostWritesTest, FirstRequestOfAJoiningNodeKnowsOfTheLoss) {
  CrashNode(2);
  PublishView();
  OpenFile file = Connect(GetParam()).Open("file", "w");
  ASSERT_EQ(file.Write("new"), kSuccess);
  FailNextCall(FileOperation::kSync, "/share/file");
  ASSERT_EQ(file.Flush(), kUnexpectedIoError);
  StartNode(2);
  PublishView();
  EXPECT_EQ(Connect(2).Rename("file", "document"), kUnexpectedIoError);
}

TEST_P(LostWritesTest, FailedWriteThatLosesNothingCanBeRepeated) {
  OpenFile file = Connect(GetParam()).Open("file", "w", "");
  ASSERT_EQ(file.Write("new"), kSuccess);
  FailNextCall(FileOperation::kWrite, "/share/file", {std::errc::no_space_on_device});
  EXPECT_EQ(file.Write("er", 3), kDiskFull);
  EXPECT_EQ(file.Write("er", 3), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "newer");
}

TEST_P(LostWritesTest, RenameFailsUntilTheWriterHasBeenTold) {
  Client other = Connect(GetParam());
  OpenFile writer = Connect(0).Open("temporary", MakeOptions("w", "rwd", Disposition::kCreate));
  ASSERT_EQ(writer.Write("new"), kSuccess);
  FailNextCall(FileOperation::kSync, "/share/temporary");
  EXPECT_EQ(other.Rename("temporary", "file", true), kUnexpectedIoError);
  EXPECT_EQ(other.Rename("temporary", "file", true), kUnexpectedIoError);
  EXPECT_EQ(Connect(2).Rename("temporary", "file", true), kUnexpectedIoError);
  EXPECT_EQ(volume.ReadFile("/share/file"), "old");
  EXPECT_EQ(writer.Close(), kUnexpectedIoError);
  RunUntilIdle();
  EXPECT_EQ(other.Rename("temporary", "rescued"), kSuccess);
}

TEST_P(LostWritesTest, FlushFailsAfterARenameWhoseNameIsNotDurable) {
  OpenFile file = Connect(GetParam()).Open("file", "wd");
  ASSERT_EQ(file.Flush(), kSuccess);
  FailNextCall(FileOperation::kSync, "/share");
  EXPECT_EQ(file.Rename("new"), kUnexpectedIoError);
  EXPECT_EQ(file.Flush(), kUnexpectedIoError);
}

TEST_P(LostWritesTest, OneHostsBrokenMountDoesNotFailAnotherHostsWriter) {
  OpenFile healthy = Connect(2).Open("file", "w");
  OpenFile broken = Connect(GetParam()).Open("file", "w");
  ASSERT_EQ(healthy.Write("a"), kSuccess);
  ASSERT_EQ(broken.Write("b", 1), kSuccess);
  FailNextCall(FileOperation::kSync, "/share/file", {std::errc::not_connected});
  EXPECT_EQ(broken.Flush(), kUnexpectedIoError);
  EXPECT_EQ(healthy.Close(), kSuccess);
}

}  // namespace
}  // namespace godwit::files
