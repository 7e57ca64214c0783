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

}  // namespace godwit
