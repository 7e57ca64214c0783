#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <limits>

#include "base/time.h"

namespace godwit {

// A file's timestamp. WallTime covers only the years 1678 to 2262, whereas Windows clients set
// times from 1601 to 30828, and POSIX storage keeps nanoseconds.
//
// It stores no 128-bit integer: with one, a coroutine that took it by value crashed under Clang 19.
class FileTime {
 public:
  static constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

  constexpr FileTime() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion loses nothing.
  constexpr FileTime(WallTime time) : FileTime(0, time.time_since_epoch().count()) {}
  // The sum of both, since the Unix epoch. Saturates.
  constexpr FileTime(std::int64_t seconds, std::int64_t nanoseconds) {
    const std::int64_t remainder = nanoseconds % kNanosecondsPerSecond;
    const int borrow = remainder < 0 ? 1 : 0;
    seconds_ = Saturate(__int128{seconds} + nanoseconds / kNanosecondsPerSecond - borrow);
    nanoseconds_ = remainder + borrow * kNanosecondsPerSecond;
  }

  constexpr std::int64_t GetSeconds() const { return seconds_; }
  constexpr std::int64_t GetNanoseconds() const { return nanoseconds_; }  // Within the second.
  constexpr __int128 GetTotalNanoseconds() const {
    return __int128{seconds_} * kNanosecondsPerSecond + nanoseconds_;
  }
  // Saturates.
  constexpr WallTime ToWallTime() const {
    return WallTime(Duration(Saturate(GetTotalNanoseconds())));
  }

  friend constexpr auto operator<=>(const FileTime&, const FileTime&) = default;

 private:
  static constexpr std::int64_t Saturate(__int128 value) {
    using Limits = std::numeric_limits<std::int64_t>;
    return static_cast<std::int64_t>(std::clamp<__int128>(value, Limits::min(), Limits::max()));
  }

  std::int64_t seconds_ = 0;
  std::int64_t nanoseconds_ = 0;
};

// A Windows FILETIME counts intervals of 100 ns since 1601.
inline constexpr std::int64_t kWindowsEpochSeconds = -11'644'473'600;
inline constexpr std::int64_t kWindowsTicksPerSecond = 10'000'000;

constexpr FileTime FromWindowsTime(std::uint64_t windows_time) {
  return {kWindowsEpochSeconds + static_cast<std::int64_t>(windows_time / kWindowsTicksPerSecond),
          static_cast<std::int64_t>(windows_time % kWindowsTicksPerSecond * 100)};
}

// Saturates at the limits of the times that Windows accepts.
constexpr std::uint64_t ToWindowsTime(FileTime time) {
  const __int128 ticks =
      (__int128{time.GetSeconds()} - kWindowsEpochSeconds) * kWindowsTicksPerSecond +
      time.GetNanoseconds() / 100;
  return static_cast<std::uint64_t>(
      std::clamp<__int128>(ticks, 0, std::numeric_limits<std::int64_t>::max()));
}

// A FileTime in the native protocol: the sum of both members, since the Unix epoch. `extra_seconds`
// is zero from 1678 to 2262, and `nanoseconds` alone is otherwise near the limit of that range.
struct SplitTime {
  std::int64_t nanoseconds = 0;
  std::int64_t extra_seconds = 0;
};

constexpr SplitTime SplitFileTime(FileTime time) {
  const WallTime nearest_time = time.ToWallTime();
  if (time == nearest_time) return {nearest_time.time_since_epoch().count()};
  constexpr std::int64_t kLimit = Duration::max() / 1s - 1;
  const std::int64_t seconds = std::clamp(time.GetSeconds(), -kLimit, kLimit);
  return {seconds * FileTime::kNanosecondsPerSecond + time.GetNanoseconds(),
          time.GetSeconds() - seconds};
}

constexpr FileTime JoinFileTime(SplitTime time) { return {time.extra_seconds, time.nanoseconds}; }

}  // namespace godwit
