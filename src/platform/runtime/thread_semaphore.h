#pragma once

#include <condition_variable>
#include <cstddef>
#include <list>
#include <mutex>

// The equivalents of WaitQueue and Semaphore for threads. Unlike the standard library's, they serve
// threads in FIFO order, so one that makes many calls starves no other.
namespace godwit::platform {

// All calls require one and the same mutex.
class ThreadQueue {
 public:
  void Wait(std::unique_lock<std::mutex>& lock) {
    Waiter waiter;
    waiters_.push_back(&waiter);
    waiter.wakeup.wait(lock, [&] { return waiter.is_notified; });
  }

  void NotifyOne() {
    if (waiters_.empty()) return;
    waiters_.front()->is_notified = true;
    waiters_.front()->wakeup.notify_one();
    waiters_.pop_front();
  }

  bool IsEmpty() const { return waiters_.empty(); }

 private:
  struct Waiter {
    std::condition_variable wakeup;
    bool is_notified = false;
  };

  std::list<Waiter*> waiters_;
};

class ThreadSemaphore {
 public:
  explicit ThreadSemaphore(std::size_t permit_count) : permit_count_(permit_count) {}

  auto RunWithPermit(auto call) {
    const Permit permit(*this);
    return call();
  }

 private:
  struct Permit {
    explicit Permit(ThreadSemaphore& owner) : semaphore(owner) {
      std::unique_lock lock(semaphore.mutex_);
      if (++semaphore.thread_count_ > semaphore.permit_count_) semaphore.waiters_.Wait(lock);
    }
    ~Permit() {
      const std::lock_guard lock(semaphore.mutex_);
      --semaphore.thread_count_;
      semaphore.waiters_.NotifyOne();
    }

    ThreadSemaphore& semaphore;
  };

  const std::size_t permit_count_;
  std::mutex mutex_;              // Guards the members below.
  std::size_t thread_count_ = 0;  // Running and waiting.
  ThreadQueue waiters_;
};

}  // namespace godwit::platform
