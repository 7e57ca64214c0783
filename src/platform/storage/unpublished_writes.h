#pragma once

#include <mutex>
#include <utility>

#include "base/function.h"

namespace godwit::platform {

// Counts the threads that are between a write on FUSE and its PublishWrites. If the process is
// killed there, the write can land as late as the exit's close of that file. Thread-safe.
class UnpublishedWrites {
 public:
  // `observer` runs before the count leaves zero, and when it returns there.
  void SetObserver(Function<void(bool has_writes)> observer) {
    const std::lock_guard lock(mutex_);
    observer_ = std::move(observer);
    observer_(thread_count_ > 0);
  }

  void AddThread() {
    const std::lock_guard lock(mutex_);
    if (thread_count_++ == 0 && observer_) observer_(true);
  }

  void RemoveThread() {
    const std::lock_guard lock(mutex_);
    if (--thread_count_ == 0 && observer_) observer_(false);
  }

 private:
  std::mutex mutex_;  // Guards the members below.
  int thread_count_ = 0;
  Function<void(bool)> observer_;
};

}  // namespace godwit::platform
