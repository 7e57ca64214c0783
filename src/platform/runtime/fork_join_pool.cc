#include "platform/runtime/fork_join_pool.h"

#include <algorithm>

#include <pthread.h>

namespace godwit::platform {

ForkJoinPool::ForkJoinPool(std::size_t thread_count) {
  while (threads_.size() < thread_count) threads_.emplace_back([this] { RunThread(); });
}

ForkJoinPool::~ForkJoinPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  wakeup_.notify_all();
}

void ForkJoinPool::RunBatch(std::size_t index_count, std::size_t max_wakeup_count,
                            IndexFunction function) {
  function_ = &function;
  index_count_ = index_count;
  unfinished_count_ = index_count;
  unclaimed_count_ = index_count;
  // Without the mutex, a thread that is about to wait can miss this batch, which is harmless.
  for (std::size_t count = std::min(max_wakeup_count, threads_.size()); count > 0; --count) {
    wakeup_.notify_one();
  }
  RunUnclaimedCalls();
  // A call takes less time than a sleep and a wake-up.
  while (unfinished_count_ > 0) std::this_thread::yield();
  function_ = nullptr;
}

void ForkJoinPool::RunThread() {
  pthread_setname_np(pthread_self(), "fork-join");
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    wakeup_.wait(lock, [this] { return is_stopping_ || unclaimed_count_ > 0; });
    lock.unlock();
    RunUnclaimedCalls();
    lock.lock();
  }
}

void ForkJoinPool::RunUnclaimedCalls() {
  for (std::size_t count = unclaimed_count_; count > 0; count = unclaimed_count_) {
    if (!unclaimed_count_.compare_exchange_weak(count, count - 1)) continue;
    (*function_)(index_count_ - count);
    --unfinished_count_;
  }
}

}  // namespace godwit::platform
