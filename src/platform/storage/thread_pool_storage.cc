#include "platform/storage/thread_pool_storage.h"

#include <algorithm>
#include <latch>
#include <thread>

#include <boost/container/static_vector.hpp>
#include <pthread.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/runtime/clock.h"
#include "platform/storage/limited_file_system.h"

namespace godwit::platform {
namespace {

constexpr Duration kIdleTimeout = 30s;
constexpr std::size_t kFanOut = 2;
// If the jobs do not block, the running threads finish them before more have woken.
constexpr std::size_t kMaxWakingCount = 8;
// Faster calls end before a helper has woken.
constexpr Duration kMinOverlappedCallDuration = 50us;
constexpr std::size_t kThreadsPerHelper = 8;

// The calls of one FileSystem::RunConcurrently. A helper can start after all have completed.
struct CallGroup {
  CallGroup(std::size_t count, FileSystem::IndexedCall indexed_call)
      : call_count(count), call(indexed_call), completion(static_cast<std::ptrdiff_t>(count)) {}

  // Returns false if all calls have started.
  bool RunNextCall(FileSystem& file_system) {
    const std::size_t index = next_index++;
    if (index >= call_count) return false;
    call(file_system, index);
    completion.count_down();
    return true;
  }

  const std::size_t call_count;
  const FileSystem::IndexedCall call;
  std::atomic<std::size_t> next_index = 0;
  std::latch completion;
};

}  // namespace

ThreadPoolStorage::~ThreadPoolStorage() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  for (const auto& thread : idle_threads_) thread->wakeup.notify_one();
  thread_exit_.wait(lock, [this] { return thread_count_ == 0; });
}

void ThreadPoolStorage::Submit(Job job, Callback completion) {
  submitted_work_.push_back(
      std::make_unique<Work>(std::move(job), std::move(completion), JobLength::kLong));
  loop_.ScheduleFlush(*this);
}

void ThreadPoolStorage::SubmitShort(Job job, Callback completion) {
  Submit(std::move(job), std::move(completion));
  submitted_work_.back()->length = JobLength::kShort;
}

void ThreadPoolStorage::HandleFlush() {
  std::unique_lock lock(mutex_);
  for (std::unique_ptr<Work>& work : submitted_work_) {
    (work->length == JobLength::kShort ? short_queue_ : long_queue_).push_back(std::move(work));
  }
  WakeThreadsAndUnlock(lock, 1);  // A wake-up costs its caller, and the loop is the bottleneck.
  submitted_work_.clear();
}

void ThreadPoolStorage::WakeThreadsAndUnlock(std::unique_lock<std::mutex>& lock,
                                             std::size_t max_count) {
  // Null stands for a new thread.
  boost::container::static_vector<std::shared_ptr<IdleThread>, kFanOut> threads;
  while (threads.size() < max_count &&
         waking_count_ < std::min(GetQueuedCount(), kMaxWakingCount)) {
    if (!idle_threads_.empty()) {
      threads.push_back(std::move(idle_threads_.back()));
      idle_threads_.pop_back();
      threads.back()->is_woken = true;
    } else if (thread_count_ < max_thread_count_ + helper_count_) {
      threads.emplace_back();
      ++thread_count_;
    } else {
      break;
    }
    ++waking_count_;
  }
  lock.unlock();
  for (const auto& thread : threads) thread ? thread->wakeup.notify_one() : StartThread();
}

void ThreadPoolStorage::StartThread() {
  try {
    std::thread([this] { RunThread(); }).detach();
  } catch (const std::system_error& error) {
    // At the system's thread limit, the queued jobs wait for the existing threads.
    const std::lock_guard relock(mutex_);
    --waking_count_;
    --thread_count_;
    GODWIT_CHECK(thread_count_ > 0, "cannot start a storage thread: {}", error.what());
  }
}

void ThreadPoolStorage::RunThread() {
  pthread_setname_np(pthread_self(), "storage");
  const std::unique_ptr<FileSystem> file_system = CreateLimitedFileSystem(lease_guard_, limiter_);
  // Explicit, because a long job can create files by other means, as SQLite does.
  const Credentials daemon_credentials{geteuid(), getegid()};
  file_system->SetCredentials(daemon_credentials);
  file_system->SetDispatcher(
      std::bind_front(&ThreadPoolStorage::DispatchCalls, this, std::ref(*file_system)));
  const auto self = std::make_shared<IdleThread>();
  std::unique_lock lock(mutex_);
  --waking_count_;
  while (WaitForWork(lock, self)) {
    auto& queue = short_queue_.empty() ? long_queue_ : short_queue_;
    std::unique_ptr<Work> work = std::move(queue.front());
    queue.pop_front();
    WakeThreadsAndUnlock(lock, kFanOut);
    work->job(*file_system);
    file_system->SetCredentials(daemon_credentials);
    const bool is_helper = !work->completion;
    // The job's captures belong to the loop, so they are destroyed there.
    if (!is_helper) loop_.Post([work = std::move(work)] { work->completion(); });
    lock.lock();
    helper_count_ -= is_helper ? 1 : 0;
  }
  --thread_count_;
  thread_exit_.notify_one();
}

void ThreadPoolStorage::DispatchCalls(FileSystem& file_system, std::size_t call_count,
                                      FileSystem::IndexedCall call) {
  const auto group = std::make_shared<CallGroup>(call_count, call);
  if (call_duration_.load() >= kMinOverlappedCallDuration) {
    const auto run_calls = [group](FileSystem& own) {
      while (group->RunNextCall(own)) {
      }
    };
    std::unique_lock lock(mutex_);
    const std::size_t max_helper_count = max_thread_count_ / kThreadsPerHelper;
    for (std::size_t count = 1; count < call_count && helper_count_ < max_helper_count; ++count) {
      short_queue_.push_front(std::make_unique<Work>(run_calls, nullptr, JobLength::kShort));
      ++helper_count_;
    }
    WakeThreadsAndUnlock(lock, kFanOut);
  }
  const Time start_time = ReadBootClock();
  if (group->RunNextCall(file_system)) {
    // One slow call suffices to start the helpers, and about 16 fast ones stop them.
    const Duration duration =
        std::min(ReadBootClock() - start_time, 8 * kMinOverlappedCallDuration);
    call_duration_ = (7 * call_duration_.load() + duration) / 8;
  }
  while (group->RunNextCall(file_system)) {
  }
  group->completion.wait();
}

bool ThreadPoolStorage::WaitForWork(std::unique_lock<std::mutex>& lock,
                                    const std::shared_ptr<IdleThread>& self) {
  const auto is_needed = [&] { return self->is_woken || is_stopping_; };
  while (GetQueuedCount() == 0 && !is_stopping_) {
    idle_threads_.push_back(self);
    const auto deadline = std::chrono::steady_clock::now() + kIdleTimeout;
    // A timed wait arms a kernel timer, so only the thread that has been idle longest makes one.
    self->wakeup.wait(lock, [&] { return is_needed() || idle_threads_.front() == self; });
    self->wakeup.wait_until(lock, deadline, is_needed);
    if (!std::exchange(self->is_woken, false)) {
      std::erase(idle_threads_, self);
      if (!idle_threads_.empty()) idle_threads_.front()->wakeup.notify_one();
      return false;
    }
    --waking_count_;
  }
  return !is_stopping_;
}

}  // namespace godwit::platform
