#pragma once

#include <memory>
#include <string>

#include <spdlog/async_logger.h>

#include "base/ids.h"

namespace godwit::platform {

enum class LogFormat : std::uint8_t { kText, kJson };

// A log on standard error, written by its own thread. Logging never blocks: while the output is
// stalled, the oldest queued lines are dropped.
class AsyncLog {
 public:
  AsyncLog(NodeId node, spdlog::level::level_enum level, LogFormat format = LogFormat::kText);

  spdlog::logger& GetLogger() { return *logger_; }

  // Waits until the queued lines are written, or for 200 ms. Precedes _exit and execve.
  void DrainQueue();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace godwit::platform
