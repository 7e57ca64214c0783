#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/function.h"

namespace godwit::slow_storage {

// Runs callbacks on one thread, in the order in which they were added, each no earlier than its
// deadline. So any number of delayed calls need one thread, and those that are due together need
// one wake-up. Thread-safe.
class DelayQueue {
 public:
  using Clock = std::chrono::steady_clock;

  // If `is_polled`, it has no thread, and its owner calls RunDueCallbacks.
  explicit DelayQueue(bool is_polled);

  void RunDueCallbacks();
  void AddCallback(Clock::time_point deadline, Callback callback);

 private:
  struct Entry {
    Clock::time_point deadline;
    Callback callback;
  };

  void RunCallbacks(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_entries_;
  std::deque<Entry> entries_;
  std::jthread thread_;
};

}  // namespace godwit::slow_storage
