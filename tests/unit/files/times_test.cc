#include "base/file_time.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

constexpr std::uint64_t kMaxWindowsTime = std::numeric_limits<std::int64_t>::max();

TEST(FileTimeTest, SplitsIntoTheNearestWallTimeAndWholeSeconds) {
  for (const std::uint64_t windows_time : {std::uint64_t{1}, kMaxWindowsTime}) {
    const FileTime time = FromWindowsTime(windows_time) + Duration(23);
    EXPECT_EQ(ToWindowsTime(time), windows_time);
    const SplitTime split = SplitFileTime(time);
    EXPECT_TRUE(JoinFileTime(split) == time);
    EXPECT_GE(std::chrono::abs(Duration(split.nanoseconds)), Duration::max() - 1s);
  }
  for (const WallTime time : {WallTime::min(), WallTime(Duration(-1)), WallTime::max()}) {
    EXPECT_EQ(SplitFileTime(time).nanoseconds, time.time_since_epoch().count());
    EXPECT_EQ(SplitFileTime(time).extra_seconds, 0);
  }
}

}  // namespace
}  // namespace godwit::files
