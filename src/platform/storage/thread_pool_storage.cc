#include "platform/storage/thread_pool_storage.h"

#include <algorithm>
#include <thread>

#include <pthread.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/storage/limited_file_system.h"

namespace godwit::platform {
namespace {

constexpr Duration kIdleTimeout = 30s;

}  // namespace

ThreadPoolStorage::~ThreadPoolStorage() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  for (const auto& thread : idle_threads_) thread->wakeup.notify_one();
  thread_exit_.wait(lock, [this] { return thread_count_ == 0; });
}

void ThreadPoolStorage::Submit(Job job, Callback completion) {
  submitted_work_.push_back(std::make_unique<Work>(std::move(job), std::move(completion)));
  loop_.ScheduleFlush(*this);
}

void ThreadPoolStorage::HandleFlush() {
  std::unique_lock lock(mutex_);
  std::ranges::move(submitted_work_, std::back_inserter(queue_));
  WakeThreadAndUnlock(lock);
  submitted_work_.clear();
}

void ThreadPoolStorage::WakeThreadAndUnlock(std::unique_lock<std::mutex>& lock) {
  const bool is_exhausted = idle_threads_.empty() && thread_count_ == max_thread_count_;
  if (queue_.empty() || is_wakeup_pending_ || is_exhausted) return lock.unlock();
  is_wakeup_pending_ = true;
  if (!idle_threads_.empty()) {
    const std::shared_ptr<IdleThread> thread = std::move(idle_threads_.back());
    idle_threads_.pop_back();
    thread->is_woken = true;
    lock.unlock();
    return thread->wakeup.notify_one();
  }
  ++thread_count_;
  lock.unlock();
  try {
    std::thread([this] { RunThread(); }).detach();
  } catch (const std::system_error& error) {
    // At the system's thread limit, the queued jobs wait for the existing threads.
    const std::lock_guard relock(mutex_);
    is_wakeup_pending_ = false;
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
  is_wakeup_pending_ = false;
  while (WaitForWork(lock, self)) {
    std::unique_ptr<Work> work = std::move(queue_.front());
    queue_.pop_front();
    WakeThreadAndUnlock(lock);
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
  while (queue_.empty() && !is_stopping_) {
    idle_threads_.push_back(self);
    self->wakeup.wait_for(lock, kIdleTimeout, [&] { return self->is_woken || is_stopping_; });
    if (!std::exchange(self->is_woken, false)) {
      std::erase(idle_threads_, self);
      return false;
    }
    is_wakeup_pending_ = false;
  }
  return !is_stopping_;
}

}  // namespace godwit::platform
