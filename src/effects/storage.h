#pragma once

#include <coroutine>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "base/function.h"
#include "base/task.h"
#include "effects/file_system.h"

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

  virtual ~Storage() = default;

  // Runs `job`, then `completion` on the event loop. Neither runs inside this call.
  virtual void Submit(Job job, Callback completion) = 0;

  // The same, for a job of JobLength::kShort.
  virtual void SubmitShort(Job job, Callback completion) {
    Submit(std::move(job), std::move(completion));
  }

  // Returns the result of `job(file_system)`. A job can cost two thread switches, so consecutive
  // calls belong in one job.
  template <typename Callable, typename Value = std::invoke_result_t<Callable&, FileSystem&>>
  Task<Value> Run(JobLength length, Callable job) {
    if constexpr (std::is_void_v<Value>) {
      co_await JobAwaiter{{}, *this, length, [&](FileSystem& file_system) { job(file_system); }};
    } else {
      std::optional<Value> result;
      co_await JobAwaiter{
          {}, *this, length, [&](FileSystem& file_system) { result.emplace(job(file_system)); }};
      co_return std::move(*result);
    }
  }
  auto Run(auto job) { return Run(JobLength::kLong, std::move(job)); }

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
};

}  // namespace godwit
