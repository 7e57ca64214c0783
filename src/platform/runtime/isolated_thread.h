#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/function.h"

namespace godwit::platform {

// A thread with its own descriptor table, which initially has only the standard streams.
class IsolatedThread {
 public:
  IsolatedThread();

  // Runs `job` on the thread, and returns when it has finished. Not thread-safe.
  void RunJob(Callback job);

 private:
  std::mutex mutex_;
  std::condition_variable_any job_change_;
  Callback job_;
  std::jthread thread_;
};

}  // namespace godwit::platform
