#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <future>
#include <list>

#include "effects/storage.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/moving_average.h"
#include "platform/runtime/thread_signal.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/lease_guard.h"
#include "platform/storage/thread_pool_storage.h"

namespace godwit::platform {

// Runs short jobs on the event loop's own thread, before each iteration's flush, which saves two
// thread switches per job. A thread pool runs the long jobs, and the short ones while the storage
// is slow or the loop is saturated.
//
// A blocked job does not block the loop: within kWatchdogTimeout, a watchdog continues the loop on
// a new thread. Code on the loop must therefore not depend on its thread's identity from one
// iteration to the next. The loop returns to its *primary* thread, the first, once that one's job
// has ended, because the loop's memory belongs to that thread's heap.
class InlineStorage final : public Storage {
 public:
  static constexpr Duration kWatchdogTimeout = 2ms;

  // The arguments are those of ThreadPoolStorage.
  InlineStorage(EventLoop& loop, LeaseGuard* lease_guard,
                std::size_t max_thread_count = ThreadPoolStorage::kMaxThreadCount,
                CallLimiter* limiter = nullptr);
  ~InlineStorage() override;

  // Replaces EventLoop::Run; the calling thread becomes the watchdog. Returns when the loop has
  // stopped. Only the destructor waits for blocked jobs. The primary thread begins with
  // `set_up_primary_thread`.
  void RunLoop(Callback set_up_primary_thread = [] {});

  // The thread that runs the loop at present. Any thread may read it.
  const std::atomic<pid_t>& GetLoopThreadId() const { return loop_thread_id_; }

  // While it is set, the pool gets all jobs: the loop is saturated, and there are idle cores.
  void SetOffloading(bool is_offloading) { is_offloading_ = is_offloading; }
  void SetDispatchLoop(EventLoop* loop) { pool_.SetDispatchLoop(loop); }

  void Submit(Job job, Callback completion) override;
  void SubmitShort(Job job, Callback completion) override;

 private:
  // Numbers the threads that run the loop, one after the other.
  using ThreadNumber = std::uint64_t;
  static constexpr ThreadNumber kNoThread = 0;
  static constexpr ThreadNumber kPrimaryThread = 1;

  struct Work {
    Job job;
    Callback completion;
  };

  struct LoopThread {
    ThreadNumber number;
    std::unique_ptr<FileSystem> file_system;
    Time watchdog_deadline;
    Duration batch_job_time{};  // In this iteration.
  };

  bool IsStorageSlow() const;
  void RunLoopThread(ThreadNumber number);
  // Returns false if the loop has stopped, and true if it has moved to another thread.
  bool RunIterations(LoopThread& thread);
  // Returns true if that thread was waiting for the loop. Requires: no other thread runs the loop.
  bool TryReturnLoopToPrimaryThread();
  // Returns false if this object is being destroyed instead.
  bool WaitForLoopReturn();
  // These two return false if the loop has moved to another thread.
  bool RunQueuedJobs(LoopThread& thread);
  bool RunJob(LoopThread& thread, Work work);
  void SubmitToPool(Work work);
  void StartWatchdogTimer(Duration delay);

  EventLoop& loop_;
  LeaseGuard* const lease_guard_;
  CallLimiter* const limiter_;
  ThreadPoolStorage pool_;
  std::deque<Work> queue_;
  MovingAverage<128> job_duration_;
  bool is_offloading_ = false;

  // Shared with the watchdog and with former threads of the loop.
  UniqueDescriptor watchdog_timer_;
  // The loop's thread while it is in a job. Whoever resets it to kNoThread owns the loop.
  std::atomic<ThreadNumber> thread_in_job_ = kNoThread;
  std::atomic<pid_t> loop_thread_id_ = 0;
  std::atomic<int> thread_count_ = 0;
  std::atomic<bool> has_loop_stopped_ = false;
  std::atomic<bool> is_primary_thread_waiting_ = false;
  std::atomic<bool> is_being_destroyed_ = false;
  ThreadSignal loop_return_;
  Callback set_up_primary_thread_;

  ThreadNumber last_thread_number_ = kNoThread;
  std::list<std::future<void>> threads_;
};

}  // namespace godwit::platform
