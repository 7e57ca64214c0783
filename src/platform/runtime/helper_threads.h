#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <system_error>
#include <thread>
#include <vector>

namespace godwit::platform {

// Calls `run(index)` for each index below `count` on up to `max_thread_count` new threads, and
// waits for them. At the system's thread limit it uses fewer, or else the calling thread.
void RunOnHelperThreads(std::size_t count, std::size_t max_thread_count, const auto& run) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) run(index);
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() < std::min(count, max_thread_count)) threads.emplace_back(run_remaining);
  } catch (const std::system_error&) {
    if (threads.empty()) run_remaining();
  }
}

}  // namespace godwit::platform
