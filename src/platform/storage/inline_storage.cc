#include "platform/storage/inline_storage.h"

#include <thread>

#include <sys/timerfd.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/runtime/clock.h"
#include "platform/runtime/system_error.h"
#include "platform/storage/limited_file_system.h"

namespace godwit::platform {
namespace {

// Above this average the storage is slow, and jobs gain more from concurrency than they lose by
// two thread switches.
constexpr Duration kMaxAverageJobDuration = 100us;
// After this time, the jobs that completions submit wait for the next iteration.
constexpr Duration kBatchTimeLimit = 1ms;
// For the jobs of one iteration, without their completions. The pool gets those that remain, which
// costs a saturated node more than it gains; see journal/cache-misses.md.
constexpr Duration kMaxBatchJobTime = 5ms;
// Of the loop's current thread and its blocked former ones. Further jobs queue in the pool.
constexpr int kMaxLoopThreadCount = 4;

}  // namespace

InlineStorage::InlineStorage(EventLoop& loop, LeaseGuard* lease_guard, std::size_t max_thread_count,
                             CallLimiter* limiter)
    : Storage(max_thread_count),
      loop_(loop),
      lease_guard_(lease_guard),
      limiter_(limiter),
      pool_(loop, lease_guard, max_thread_count, limiter),
      job_duration_(kWatchdogTimeout),
      watchdog_timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  GODWIT_CHECK(watchdog_timer_.IsOpen(), "timerfd_create failed: {}", DescribeErrno());
}

InlineStorage::~InlineStorage() {
  is_being_destroyed_ = true;
  loop_return_.Notify();
  for (const auto& thread : threads_) thread.wait();
}

void InlineStorage::RunLoop(Callback set_up_primary_thread) {
  if (last_thread_number_ == kNoThread) set_up_primary_thread_ = std::move(set_up_primary_thread);
  bool needs_thread = true;
  while (!has_loop_stopped_.exchange(false)) {
    needs_thread = needs_thread && !TryReturnLoopToPrimaryThread();
    if (needs_thread) {
      try {
        // Detached, because the watchdog does not wake when a thread exits.
        // The task would store an exception in its future, and leave the loop without a thread.
        std::packaged_task<void()> task(
            [this, number = last_thread_number_ + 1]() noexcept { RunLoopThread(number); });
        threads_.push_back(task.get_future());
        std::thread(std::move(task)).detach();
        ++last_thread_number_;
        needs_thread = false;
      } catch (const std::system_error&) {
        StartWatchdogTimer(kWatchdogTimeout);  // At the system's thread limit, tries again.
      }
    }
    threads_.remove_if(
        [](auto& thread) { return thread.wait_for(0s) == std::future_status::ready; });
    std::uint64_t expiration_count = 0;
    if (read(*watchdog_timer_, &expiration_count, sizeof(expiration_count)) > 0) {
      // The job may have begun only after the expiry. Moving the loop is harmless then.
      needs_thread |= thread_in_job_.exchange(kNoThread) != kNoThread;
    }
  }
}

void InlineStorage::Submit(Job job, Callback completion) {
  pool_.Submit(std::move(job), std::move(completion));
}

void InlineStorage::SubmitShort(Job job, Callback completion) {
  if (is_offloading_) return pool_.SubmitShort(std::move(job), std::move(completion));
  Work work{std::move(job), std::move(completion)};
  if (IsStorageSlow()) return SubmitToPool(std::move(work));
  queue_.push_back(std::move(work));
}

bool InlineStorage::IsStorageSlow() const {
  return job_duration_.GetAverage() > kMaxAverageJobDuration ||
         thread_count_ >= kMaxLoopThreadCount;
}

void InlineStorage::RunLoopThread(ThreadNumber number) {
  if (number == kPrimaryThread) set_up_primary_thread_();
  LoopThread thread{number, CreateLimitedFileSystem(lease_guard_, limiter_)};
  while (RunIterations(thread)) {
    if (number != kPrimaryThread || !WaitForLoopReturn()) return;
  }
  has_loop_stopped_ = true;
  StartWatchdogTimer(1us);
}

bool InlineStorage::RunIterations(LoopThread& thread) {
  ++thread_count_;
  loop_thread_id_ = gettid();
  thread.watchdog_deadline = {};
  // An iteration comes first, so that the loop is served between two jobs that block.
  loop_.Post([] {});
  bool is_running = loop_.RunIteration();
  while (is_running && !TryReturnLoopToPrimaryThread()) {
    if (!queue_.empty()) loop_.Post([] {});  // Keeps the loop from sleeping.
    loop_.BeginIteration();
    if (!RunQueuedJobs(thread)) break;
    is_running = loop_.EndIteration();
  }
  --thread_count_;
  return is_running;
}

bool InlineStorage::TryReturnLoopToPrimaryThread() {
  if (!is_primary_thread_waiting_) return false;
  is_primary_thread_waiting_ = false;
  loop_return_.Notify();
  return true;
}

bool InlineStorage::WaitForLoopReturn() {
  is_primary_thread_waiting_ = true;
  loop_.Post([] {});
  loop_return_.Wait();
  return !is_being_destroyed_;
}

bool InlineStorage::RunQueuedJobs(LoopThread& thread) {
  if (queue_.empty()) return true;
  const Time deadline = ReadBootClock() + kBatchTimeLimit;
  thread.batch_job_time = {};
  while (!queue_.empty()) {
    Work work = std::move(queue_.front());
    queue_.pop_front();
    if (IsStorageSlow() || thread.batch_job_time > kMaxBatchJobTime) {
      SubmitToPool(std::move(work));
    } else if (!RunJob(thread, std::move(work))) {
      return false;
    }
    if (!queue_.empty()) continue;
    // The completions can submit further jobs, which wait for the next iteration after the
    // deadline.
    loop_.RunPostedCallbacks();
    if (ReadBootClock() > deadline) break;
  }
  return true;
}

bool InlineStorage::RunJob(LoopThread& thread, Work work) {
  // This precedes the reading of the clock, so that the timer expires after it.
  thread_in_job_ = thread.number;
  const Time start_time = ReadBootClock();
  // In dense traffic the timer is restarted once in many jobs, and the watchdog never wakes.
  if (thread.watchdog_deadline - start_time < kWatchdogTimeout / 2) {
    thread.watchdog_deadline = start_time + kWatchdogTimeout;
    StartWatchdogTimer(kWatchdogTimeout);
  }
  work.job(*thread.file_system);
  thread.file_system->SetCredentials(std::nullopt);
  const Duration duration = ReadBootClock() - start_time;
  thread.batch_job_time += duration;
  ThreadNumber expected = thread.number;
  const bool owns_loop = thread_in_job_.compare_exchange_strong(expected, kNoThread);
  // The job's captures belong to the loop, so they are destroyed there.
  loop_.Post([this, duration, work = std::move(work)]() mutable {
    job_duration_.AddSample(duration);
    work.completion();
  });
  return owns_loop;
}

// The job is timed there too, which shows when the storage is fast again.
void InlineStorage::SubmitToPool(Work work) {
  auto duration = std::make_unique<Duration>();
  Job timed_job = [job = std::move(work.job),
                   &result = *duration](FileSystem& file_system) mutable {
    const Time start_time = ReadBootClock();
    job(file_system);
    result = ReadBootClock() - start_time;
  };
  pool_.SubmitShort(std::move(timed_job), [this, duration = std::move(duration),
                                           completion = std::move(work.completion)]() mutable {
    job_duration_.AddSample(*duration);
    completion();
  });
}

void InlineStorage::StartWatchdogTimer(Duration delay) {
  const itimerspec setting{.it_value = ToTimespec(delay)};
  GODWIT_CHECK(timerfd_settime(*watchdog_timer_, 0, &setting, nullptr) == 0,
               "timerfd_settime failed: {}", DescribeErrno());
}

}  // namespace godwit::platform
