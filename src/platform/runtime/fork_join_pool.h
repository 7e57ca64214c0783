#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <thread>
#include <vector>

#include <absl/functional/function_ref.h>

namespace godwit::platform {

// Threads that share a batch of short, non-blocking calls with the thread that owns the pool. The
// owner never waits for a thread to wake, only for calls that have begun.
class ForkJoinPool {
 public:
  using IndexFunction = absl::FunctionRef<void(std::size_t)>;

  explicit ForkJoinPool(std::size_t thread_count);
  ~ForkJoinPool();

  // Calls `function` once for each index below `index_count`, and returns when all calls have.
  // Wakes at most `max_wakeup_count` threads.
  void RunBatch(std::size_t index_count, std::size_t max_wakeup_count, IndexFunction function);

 private:
  void RunThread();
  void RunUnclaimedCalls();

  // A thread reads these two only after it has claimed a call.
  const IndexFunction* function_ = nullptr;
  std::size_t index_count_ = 0;
  std::atomic<std::size_t> unclaimed_count_ = 0;
  std::atomic<std::size_t> unfinished_count_ = 0;

  std::mutex mutex_;
  std::condition_variable wakeup_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;  // Last, because its destructor joins them.
};

}  // namespace godwit::platform
