#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "effects/storage.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/thread_signal.h"
#include "platform/storage/call_limiter.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

// Runs jobs on threads that are created on demand and exit when idle.
//
// While a job is queued, a thread without a job is awake or being woken: a thread that takes a job
// and leaves others behind first wakes up to two successors. A blocked job therefore delays no
// other, up to the thread limit, and n jobs that all block have their threads after log(n) wake-ups
// in a row. Short jobs, for which a client usually waits, precede a burst of long ones.
//
// For FileSystem::RunConcurrently, a job queues *helpers*, which precede all jobs. The job and its
// helpers each take the next call that has not started, so the job never waits for a free thread.
class ThreadPoolStorage final : public Storage, private EventLoop::Watcher {
 public:
  // See CreateLimitedFileSystem for `lease_guard` and `limiter`.
  ThreadPoolStorage(EventLoop& loop, LeaseGuard* lease_guard,
                    std::size_t max_thread_count = kMaxThreadCount, CallLimiter* limiter = nullptr)
      : Storage(max_thread_count),
        loop_(loop),
        lease_guard_(lease_guard),
        limiter_(limiter),
        max_thread_count_(std::min(max_thread_count, kMaxThreadCount)) {}
  // Waits for the running jobs and discards the others.
  ~ThreadPoolStorage() override;

  void Submit(Job job, Callback completion) override;
  void SubmitShort(Job job, Callback completion) override;

  // Unless `loop` is null, it queues the jobs and wakes their threads, which takes about 10 us per
  // batch from this storage's own loop. It does not run after the storage's destruction.
  void SetDispatchLoop(EventLoop* loop) { dispatch_loop_ = loop; }

 private:
  struct Work {
    Job job;
    Callback completion;  // Null for a helper.
    JobLength length;
  };

  struct IdleThread {
    ThreadSignal wakeup;
    bool should_exit = false;
  };

  using Lock = std::unique_lock<AdaptiveMutex>;

  // Hands the jobs of one iteration of the loop to the threads.
  void HandleFlush() override;
  void QueueWork(std::vector<std::unique_ptr<Work>> batch);
  std::size_t GetQueuedCount() const { return short_queue_.size() + long_queue_.size(); }
  void WakeThreadsAndUnlock(Lock& lock, std::size_t max_count);
  void StartThread();
  void RunThread();
  void DispatchCalls(FileSystem& file_system, std::size_t call_count, FileSystem::IndexedCall call);
  // Returns false if the thread is to exit.
  bool WaitForWork(Lock& lock);
  // Ends the threads that have been idle since the previous call.
  void ExpireIdleThreads();
  // Ends the `count` threads that have been idle longest. Requires: `mutex_` is locked.
  void EndIdleThreads(std::size_t count);

  EventLoop& loop_;
  LeaseGuard* const lease_guard_;
  CallLimiter* const limiter_;
  const std::size_t max_thread_count_;
  std::vector<std::unique_ptr<Work>> submitted_work_;
  EventLoop* dispatch_loop_ = nullptr;
  Timer expiry_timer_{loop_};
  alignas(
      64) std::atomic<Duration> call_duration_{};  // A moving average of those in DispatchCalls.

  alignas(64) AdaptiveMutex mutex_;  // Guards the members below.
  std::deque<std::unique_ptr<Work>> short_queue_;
  std::deque<std::unique_ptr<Work>> long_queue_;
  // A stack, so that the thread with the most recent cache contents runs and the surplus expires.
  std::vector<IdleThread*> idle_threads_;
  std::size_t min_idle_count_ = 0;  // Since the latest ExpireIdleThreads.
  std::size_t thread_count_ = 0;
  // Queued or running. Each raises the thread limit, so that blocked ones take no job's thread.
  std::size_t helper_count_ = 0;
  std::size_t waking_count_ = 0;  // Threads that were woken or started, and have not run yet.
  bool is_stopping_ = false;
  ThreadSignal last_exit_;  // Notified only while stopping.
};

}  // namespace godwit::platform
