#pragma once

#include <algorithm>
#include <cstddef>

#include <sched.h>

namespace godwit::platform {

// Returns the number of cores that this thread may run on, or CPU_SETSIZE on a larger host.
inline std::size_t GetCoreCount() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

// One record thread cannot keep more busy.
inline constexpr std::size_t kMaxIoThreadCount = 16;

// Returns the default io_thread_count for each of `node_count` nodes on this host. The threads
// help only on spare cores (journal/io-threads.md).
inline std::size_t ChooseIoThreadCount(std::size_t node_count) {
  return std::clamp<std::size_t>(GetCoreCount() / node_count, 1, kMaxIoThreadCount + 1) - 1;
}

}  // namespace godwit::platform
