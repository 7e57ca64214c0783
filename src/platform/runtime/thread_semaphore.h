#pragma once

#include <atomic>
#include <cstddef>
#include <list>
#include <mutex>

#include "platform/runtime/thread_signal.h"

// The equivalents of WaitQueue and Semaphore for threads. Unlike the standard library's, they serve
// threads in FIFO order, so one that makes many calls starves no other.
namespace godwit::platform {

// All calls require one and the same mutex.
class ThreadQueue {
 public:
  // Returns with `lock` unlocked.
  template <typename Mutex>
  void Wait(std::unique_lock<Mutex>& lock) {
    ThreadSignal wakeup;
    waiters_.push_back(&wakeup);
    lock.unlock();
    wakeup.Wait();
  }

  void NotifyOne() {
    if (waiters_.empty()) return;
    waiters_.front()->Notify();
    waiters_.pop_front();
  }

  bool IsEmpty() const { return waiters_.empty(); }

 private:
  std::list<ThreadSignal*> waiters_;
};

// While it has a free permit, a call costs two atomic operations.
class ThreadSemaphore {
 public:
  explicit ThreadSemaphore(std::size_t permit_count)
      : free_count_(static_cast<std::ptrdiff_t>(permit_count)) {}

  auto RunWithPermit(auto call) {
    const Permit permit(*this);
    return call();
  }

  bool HasFreePermit() const { return free_count_ > 0; }

  void AddPermit() {
    if (free_count_++ < 0) TransferPermit();
  }

 private:
  struct Permit {
    explicit Permit(ThreadSemaphore& owner) : semaphore(owner) {
      if (--semaphore.free_count_ < 0) semaphore.WaitForPermit();
    }
    ~Permit() { semaphore.AddPermit(); }

    ThreadSemaphore& semaphore;
  };

  void WaitForPermit() {
    std::unique_lock lock(mutex_);
    if (early_permit_count_ == 0) return waiters_.Wait(lock);
    --early_permit_count_;
  }

  void TransferPermit() {
    const std::lock_guard lock(mutex_);
    if (!waiters_.IsEmpty()) return waiters_.NotifyOne();
    ++early_permit_count_;
  }

  std::atomic<std::ptrdiff_t> free_count_;  // Negative while threads wait.
  AdaptiveMutex mutex_;                     // Guards the members below.
  std::size_t early_permit_count_ = 0;      // Transferred before their recipients have queued.
  ThreadQueue waiters_;
};

}  // namespace godwit::platform
