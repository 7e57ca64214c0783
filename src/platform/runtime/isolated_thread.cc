#include "platform/runtime/isolated_thread.h"

#include <utility>

#include <unistd.h>

#include "base/check.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {

IsolatedThread::IsolatedThread()
    : thread_([this](const std::stop_token& stop_token) {
        std::unique_lock lock(mutex_);
        while (job_change_.wait(lock, stop_token, [this] { return job_ != nullptr; })) {
          std::exchange(job_, nullptr)();
          job_change_.notify_all();
        }
      }) {
  RunJob([] {
    GODWIT_CHECK(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0,
                 "close_range failed: {}", DescribeErrno());
  });
}

void IsolatedThread::RunJob(Callback job) {
  std::unique_lock lock(mutex_);
  job_ = std::move(job);
  job_change_.notify_all();
  job_change_.wait(lock, [this] { return job_ == nullptr; });
}

}  // namespace godwit::platform
