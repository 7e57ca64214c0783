#include "platform/storage/thread_pool_storage.h"

#include <algorithm>
#include <thread>

#include <boost/container/static_vector.hpp>
#include <pthread.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/storage/limited_file_system.h"

namespace godwit::platform {
namespace {

constexpr Duration kIdleTimeout = 30s;
constexpr std::size_t kFanOut = 2;
// If the jobs do not block, the running threads finish them before more have woken.
constexpr std::size_t kMaxWakingCount = 8;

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
    } else if (thread_count_ < max_thread_count_) {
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
    // The job's captures belong to the loop, so they are destroyed there.
    loop_.Post([work = std::move(work)] { work->completion(); });
    lock.lock();
  }
  --thread_count_;
  thread_exit_.notify_one();
}

bool ThreadPoolStorage::WaitForWork(std::unique_lock<std::mutex>& lock,
                                    const std::shared_ptr<IdleThread>& self) {
  while (GetQueuedCount() == 0 && !is_stopping_) {
    idle_threads_.push_back(self);
    self->wakeup.wait_for(lock, kIdleTimeout, [&] { return self->is_woken || is_stopping_; });
    if (!std::exchange(self->is_woken, false)) {
      std::erase(idle_threads_, self);
      return false;
    }
    --waking_count_;
  }
  return !is_stopping_;
}

}  // namespace godwit::platform
