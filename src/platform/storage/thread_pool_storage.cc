#include "platform/storage/thread_pool_storage.h"

#include <algorithm>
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
      : call_count(count), call(indexed_call), pending_count(count) {}

  // Returns false if all calls have started.
  bool RunNextCall(FileSystem& file_system) {
    const std::size_t index = next_index++;
    if (index >= call_count) return false;
    call(file_system, index);
    if (--pending_count == 0) completion.Notify();
    return true;
  }

  const std::size_t call_count;
  const FileSystem::IndexedCall call;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> pending_count;
  ThreadSignal completion;
};

}  // namespace

ThreadPoolStorage::~ThreadPoolStorage() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  if (thread_count_ == 0) return;
  EndIdleThreads(idle_threads_.size());
  lock.unlock();
  last_exit_.Wait();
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
  if (!expiry_timer_.IsPending())
    expiry_timer_.Start(kIdleTimeout, [this] { ExpireIdleThreads(); });
  auto batch = std::exchange(submitted_work_, {});
  if (dispatch_loop_ == nullptr) return QueueWork(std::move(batch));
  dispatch_loop_->Post([this, batch = std::move(batch)]() mutable { QueueWork(std::move(batch)); });
}

void ThreadPoolStorage::QueueWork(std::vector<std::unique_ptr<Work>> batch) {
  std::unique_lock lock(mutex_);
  for (std::unique_ptr<Work>& work : batch) {
    (work->length == JobLength::kShort ? short_queue_ : long_queue_).push_back(std::move(work));
  }
  WakeThreadsAndUnlock(lock, 1);  // A wake-up costs its caller, and the loops are the bottleneck.
}

void ThreadPoolStorage::WakeThreadsAndUnlock(Lock& lock, std::size_t max_count) {
  // Null stands for a new thread.
  boost::container::static_vector<IdleThread*, kFanOut> threads;
  while (threads.size() < max_count &&
         waking_count_ < std::min(GetQueuedCount(), kMaxWakingCount)) {
    if (!idle_threads_.empty()) {
      threads.push_back(idle_threads_.back());
      idle_threads_.pop_back();
      min_idle_count_ = std::min(min_idle_count_, idle_threads_.size());
    } else if (thread_count_ < max_thread_count_ + helper_count_) {
      threads.push_back(nullptr);
      ++thread_count_;
    } else {
      break;
    }
    ++waking_count_;
  }
  lock.unlock();
  for (IdleThread* thread : threads) thread != nullptr ? thread->wakeup.Notify() : StartThread();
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
  std::unique_lock lock(mutex_);
  --waking_count_;
  while (WaitForWork(lock)) {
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
  const bool is_last = --thread_count_ == 0 && is_stopping_;
  // A job that arrived after this thread's expiry may have met the thread limit.
  WakeThreadsAndUnlock(lock, is_stopping_ ? 0 : 1);
  if (is_last) last_exit_.Notify();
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
  if (call_count > 0) group->completion.Wait();
}

bool ThreadPoolStorage::WaitForWork(Lock& lock) {
  while (GetQueuedCount() == 0 && !is_stopping_) {
    IdleThread self;
    idle_threads_.push_back(&self);
    lock.unlock();
    self.wakeup.Wait();
    lock.lock();
    if (self.should_exit) return false;
    --waking_count_;
  }
  return !is_stopping_;
}

// A timed wait in each thread would arm a kernel timer per job.
void ThreadPoolStorage::ExpireIdleThreads() {
  const std::lock_guard lock(mutex_);
  if (thread_count_ > 0) expiry_timer_.Start(kIdleTimeout, [this] { ExpireIdleThreads(); });
  EndIdleThreads(min_idle_count_);
  min_idle_count_ = idle_threads_.size();
}

void ThreadPoolStorage::EndIdleThreads(std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    idle_threads_[index]->should_exit = true;
    idle_threads_[index]->wakeup.Notify();
  }
  idle_threads_.erase(idle_threads_.begin(),
                      idle_threads_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace godwit::platform
