#pragma once

#include <pthread.h>
#include <semaphore.h>

// Synchronization for threads that hand over work thousands of times per second. A sleep and its
// wake-up cost as much as a storage call, so these types make no other system call. See
// journal/wake-ups.md.
namespace godwit::platform {

// Wakes one thread, with at most one system call on each side. A condition variable makes a third
// when it reacquires its mutex, and std::latch and std::binary_semaphore call sched_yield first.
// It may be destroyed as soon as Wait has returned.
class ThreadSignal {
 public:
  ThreadSignal() { sem_init(&semaphore_, /*pshared=*/0, /*value=*/0); }
  ThreadSignal(const ThreadSignal&) = delete;
  ThreadSignal& operator=(const ThreadSignal&) = delete;
  ~ThreadSignal() { sem_destroy(&semaphore_); }

  // Ends one Wait, which may begin later.
  void Notify() { sem_post(&semaphore_); }
  void Wait() {
    while (sem_wait(&semaphore_) != 0) {  // EINTR.
    }
  }

 private:
  sem_t semaphore_{};
};

// A mutex for short critical sections. It spins for about 2 us before it sleeps.
class AdaptiveMutex {
 public:
  AdaptiveMutex() = default;
  AdaptiveMutex(const AdaptiveMutex&) = delete;
  AdaptiveMutex& operator=(const AdaptiveMutex&) = delete;
  ~AdaptiveMutex() { pthread_mutex_destroy(&mutex_); }

  // NOLINTBEGIN(readability-identifier-naming): std::unique_lock requires these names.
  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }
  // NOLINTEND(readability-identifier-naming)

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

}  // namespace godwit::platform
