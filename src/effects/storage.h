#pragma once

#include <algorithm>
#include <coroutine>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "base/function.h"
#include "base/task.h"
#include "effects/file_system.h"
#include "effects/job_limit.h"

namespace godwit {

// A hint for the choice of a job's thread. It changes no guarantee: a short job may block too.
enum class JobLength : std::uint8_t {
  kShort,  // A few calls that the kernel's caches usually answer within microseconds.
  kLong,   // A sync, a large transfer or a long computation.
};

// Runs blocking jobs for one event loop. Jobs run concurrently with the loop and with each other,
// in any order, and a blocked job delays nothing else. A job therefore accesses only its
// FileSystem and data that nothing else modifies until it completes.
class Storage {
 public:
  using Job = Function<void(FileSystem&)>;

  // Clients can send thousands of requests for a file or directory that the storage blocks. These
  // limits keep them from taking all threads. That of a directory is higher, so that one blocked
  // file does not stop its siblings.
  static constexpr std::size_t kMaxJobsPerFile = 32;
  static constexpr std::size_t kMaxJobsPerDirectory = 128;

  static constexpr std::size_t kMaxThreadCount = 1024;

  // `thread_count` jobs can run at once.
  explicit Storage(std::size_t thread_count = kMaxThreadCount)
      : volume_limit_(std::min(thread_count, kMaxThreadCount)) {}
  virtual ~Storage() = default;

  // Runs `job`, then `completion` on the event loop. Neither runs inside this call.
  virtual void Submit(Job job, Callback completion) = 0;

  // The same, for a job of JobLength::kShort.
  virtual void SubmitShort(Job job, Callback completion) {
    Submit(std::move(job), std::move(completion));
  }

  // Returns the result of `job(file_system)`. A job can cost two thread switches, so consecutive
  // calls belong in one job. The job waits without a thread while `key` is at its limit. Every job
  // on a share's volume that a client can cause needs a key.
  template <typename Callable, typename Value = std::invoke_result_t<Callable&, FileSystem&>>
  Task<Value> Run(JobKey key, JobLength length, Callable job) {
    co_await file_limit_.Acquire(key.file);
    co_await directory_limit_.Acquire(key.directory);
    co_await volume_limit_.Acquire(key.volume);
    if constexpr (std::is_void_v<Value>) {
      co_await JobAwaiter{{}, *this, length, [&](FileSystem& file_system) { job(file_system); }};
      ReleaseLimits(key);
    } else {
      std::optional<Value> result;
      co_await JobAwaiter{
          {}, *this, length, [&](FileSystem& file_system) { result.emplace(job(file_system)); }};
      ReleaseLimits(key);
      co_return std::move(*result);
    }
  }
  auto Run(JobKey key, auto job) { return Run(key, JobLength::kLong, std::move(job)); }
  auto Run(JobLength length, auto job) { return Run(JobKey(), length, std::move(job)); }
  auto Run(auto job) { return Run(JobKey(), std::move(job)); }

 private:
  struct JobAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> caller) {
      if (length == JobLength::kShort) return storage.SubmitShort(std::move(job), caller);
      storage.Submit(std::move(job), caller);
    }

    Storage& storage;
    JobLength length;
    Job job;
  };

  void ReleaseLimits(JobKey key) {
    volume_limit_.Release(key.volume);
    directory_limit_.Release(key.directory);
    file_limit_.Release(key.file);
  }

  JobLimit file_limit_{kMaxJobsPerFile};
  JobLimit directory_limit_{kMaxJobsPerDirectory};
  VolumeJobLimit volume_limit_;
};

}  // namespace godwit
