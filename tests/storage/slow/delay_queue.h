#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/function.h"
#include "platform/runtime/thread_signal.h"

namespace godwit::slow_storage {

// Runs callbacks on one thread, in the order of their deadlines, and none earlier. So any number of
// delayed calls need one thread, and those that are due together need one wake-up. Thread-safe.
class DelayQueue {
 public:
  using Clock = std::chrono::steady_clock;

  // If `is_polled`, it has no thread, and any threads call RunDueCallbacks.
  explicit DelayQueue(bool is_polled);

  void RunDueCallbacks();
  void AddCallback(Clock::time_point deadline, Callback callback);

 private:
  struct Entry {
    Clock::time_point deadline;
    Callback callback;
  };

  void RunCallbacks(const std::stop_token& stop_token);

  // That of the first entry, so that polling threads take no lock.
  alignas(64) std::atomic<Clock::time_point> next_deadline_ = Clock::time_point::max();
  alignas(64) platform::AdaptiveMutex mutex_;
  std::condition_variable_any has_entries_;
  std::deque<Entry> entries_;
  std::jthread thread_;
};

}  // namespace godwit::slow_storage
