#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <limits>

namespace godwit {

// A file's timestamp. WallTime converts to it, but covers only the years 1678 to 2262, whereas
// Windows clients set times from 1601 to 30828, and POSIX storage keeps nanoseconds.
using FileTime = std::chrono::sys_time<std::chrono::duration<__int128, std::nano>>;

inline constexpr FileTime kWindowsEpoch{std::chrono::seconds(-11'644'473'600)};

// A Windows FILETIME counts intervals of 100 ns since kWindowsEpoch.
constexpr FileTime FromWindowsTime(std::uint64_t windows_time) {
  return kWindowsEpoch + FileTime::duration(__int128{windows_time} * 100);
}

// Saturates at the limits of the times that Windows accepts.
constexpr std::uint64_t ToWindowsTime(FileTime time) {
  return static_cast<std::uint64_t>(std::clamp<__int128>((time - kWindowsEpoch).count() / 100, 0,
                                                         std::numeric_limits<std::int64_t>::max()));
}

// A FileTime in the native protocol: the sum of both members, since the Unix epoch. `extra_seconds`
// is zero from 1678 to 2262, and `nanoseconds` alone is otherwise the nearest time in that range.
struct SplitTime {
  std::int64_t nanoseconds = 0;
  std::int64_t extra_seconds = 0;
};

// Requires: the time's whole seconds fit in 64 bits.
constexpr SplitTime SplitFileTime(FileTime time) {
  using Limits = std::numeric_limits<std::int64_t>;
  const FileTime::duration total = time.time_since_epoch();
  const FileTime::duration excess =
      total - FileTime::duration(std::clamp<__int128>(total.count(), Limits::min(), Limits::max()));
  if (excess.count() == 0) return {static_cast<std::int64_t>(total.count())};
  const auto extra = excess.count() > 0 ? std::chrono::ceil<std::chrono::seconds>(excess)
                                        : std::chrono::floor<std::chrono::seconds>(excess);
  return {static_cast<std::int64_t>((total - extra).count()), extra.count()};
}

constexpr FileTime JoinFileTime(SplitTime time) {
  return FileTime(FileTime::duration(time.nanoseconds) + std::chrono::seconds(time.extra_seconds));
}

}  // namespace godwit
