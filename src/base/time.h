#pragma once

#include <chrono>

namespace godwit {

using Duration = std::chrono::nanoseconds;

// A host's monotonic clock, which includes suspension (CLOCK_BOOTTIME). It has no now(): state
// machines get the time from their Scheduler. Values from different hosts are not comparable.
struct BootClock {};
using Time = std::chrono::time_point<BootClock, Duration>;

// Calendar time, for display and file timestamps. It can step, so no protocol rule depends on it.
using WallTime = std::chrono::sys_time<Duration>;

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace godwit
