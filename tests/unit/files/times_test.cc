#include "base/file_time.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

constexpr std::uint64_t kMaxWindowsTime = std::numeric_limits<std::int64_t>::max();

TEST(FileTimeTest, SplitsIntoTheNearestWallTimeAndWholeSeconds) {
  for (const std::uint64_t windows_time : {std::uint64_t{1}, kMaxWindowsTime}) {
    const FileTime time = FromWindowsTime(windows_time);
    EXPECT_EQ(ToWindowsTime(time), windows_time);
    const SplitTime split = SplitFileTime(time);
    EXPECT_TRUE(JoinFileTime(split) == time);
    EXPECT_GE(std::chrono::abs(Duration(split.nanoseconds)), Duration::max() - 3s);
  }
  for (const WallTime time : {WallTime::min(), WallTime(Duration(-1)), WallTime::max()}) {
    EXPECT_EQ(SplitFileTime(time).nanoseconds, time.time_since_epoch().count());
    EXPECT_EQ(SplitFileTime(time).extra_seconds, 0);
  }
}

class WriteTimeTest : public FileClusterTest {
 protected:
  WriteTimeTest() : FileClusterTest({.max_idle_descriptor_count = 0}) {}

  Status SetAttributes(const AttributeUpdate& update) {
    return simulation.RunTask(file.service.SetAttributes(file.handle, update));
  }
  // Reads through another node.
  std::uint64_t GetModificationTime() {
    RunUntilIdle();
    const auto info = simulation.RunTask(second.service.StatPath(*second.tree, "file"));
    return ToWindowsTime(info.value().modification_time);
  }

  OpenFile file = first.Open("file", "wt");
};

TEST_F(WriteTimeTest, WriteOfTheHandleThatSetItKeepsThatOfAnotherHandlesWrite) {
  ASSERT_EQ(SetAttributes({.modification_time = FromWindowsTime(1000)}), Status::kSuccess);
  ASSERT_EQ(second.Open("file", "w").Write("other"), Status::kSuccess);
  const std::uint64_t time = GetModificationTime();
  ASSERT_NE(time, 1000);
  simulation.RunFor(1s);
  ASSERT_EQ(file.Write("own"), Status::kSuccess);
  EXPECT_EQ(GetModificationTime(), time);
}

TEST_F(WriteTimeTest, SurvivesTheWritesAndTheCloseOfTheHandleThatSetIt) {
  EXPECT_EQ(SetAttributes({.modification_time = FromWindowsTime(kMaxWindowsTime)}),
            Status::kSuccess);
  EXPECT_EQ(file.Write("data"), Status::kSuccess);
  EXPECT_EQ(GetModificationTime(), kMaxWindowsTime);
  EXPECT_EQ(simulation.RunTask(file.service.SetSize(file.handle, 1)), Status::kSuccess);
  EXPECT_EQ(file.Close(), Status::kSuccess);
  EXPECT_EQ(GetModificationTime(), kMaxWindowsTime);
  EXPECT_EQ(second.Open("file", "w").Write("data"), Status::kSuccess);
  EXPECT_LT(GetModificationTime(), kMaxWindowsTime);
}

TEST_F(WriteTimeTest, SurvivesAWriteThatWasInProgress) {
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future write(file.service.Write(file.handle, 0, "data"));
  RunUntilIdle();
  EXPECT_EQ(SetAttributes({.modification_time = FromWindowsTime(1)}), Status::kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), Status::kSuccess);
  EXPECT_EQ(GetModificationTime(), 1);
}

TEST_F(WriteTimeTest, UpdatesAreSuspendedAndResumed) {
  const std::uint64_t old_time = GetModificationTime();
  for (const bool keeps_time : {true, false}) {
    EXPECT_EQ(SetAttributes({.keeps_modification_time = keeps_time}), Status::kSuccess);
    EXPECT_EQ(file.Write("data"), Status::kSuccess);
    EXPECT_EQ(GetModificationTime() == old_time, keeps_time);
  }
}

}  // namespace
}  // namespace godwit::files
