#pragma once

#include <condition_variable>
#include <cstddef>
#include <list>
#include <mutex>

namespace godwit::platform {

// Admits a bounded number of threads at once. Unlike std::counting_semaphore, it does so in FIFO
// order, so a thread that makes many calls starves no other.
class ThreadSemaphore {
 public:
  explicit ThreadSemaphore(std::size_t permit_count) : permit_count_(permit_count) {}

  auto RunWithPermit(auto call) {
    const Permit permit(*this);
    return call();
  }

 private:
  struct Waiter {
    std::condition_variable wakeup;
    bool has_permit = false;
  };

  struct Permit {
    explicit Permit(ThreadSemaphore& owner) : semaphore(owner) { semaphore.AcquirePermit(); }
    ~Permit() { semaphore.ReleasePermit(); }

    ThreadSemaphore& semaphore;
  };

  void AcquirePermit() {
    std::unique_lock lock(mutex_);
    if (++thread_count_ <= permit_count_) return;
    Waiter waiter;
    waiters_.push_back(&waiter);
    waiter.wakeup.wait(lock, [&] { return waiter.has_permit; });
  }

  void ReleasePermit() {
    const std::lock_guard lock(mutex_);
    --thread_count_;
    if (waiters_.empty()) return;
    waiters_.front()->has_permit = true;
    waiters_.front()->wakeup.notify_one();
    waiters_.pop_front();
  }

  const std::size_t permit_count_;
  std::mutex mutex_;              // Guards the members below.
  std::size_t thread_count_ = 0;  // Running and waiting.
  std::list<Waiter*> waiters_;
};

}  // namespace godwit::platform
