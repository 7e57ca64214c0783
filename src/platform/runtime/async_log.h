#pragma once

#include <memory>
#include <string>

#include <spdlog/async_logger.h>

#include "base/ids.h"

namespace godwit::platform {

enum class LogFormat : std::uint8_t { kText, kJson };

// A log on standard error, written by its own threads. Logging never blocks: while the output is
// stalled, the oldest queued lines are dropped.
class AsyncLog {
 public:
  AsyncLog(NodeId node, spdlog::level::level_enum level, LogFormat format = LogFormat::kText);

  spdlog::logger& GetLogger() const { return *general_channel_.logger; }
  // Has a queue of its own, so that the control loop never waits for another thread's line. Lines
  // of the two loggers can be written out of order.
  spdlog::logger& GetControlLogger() const { return *control_channel_.logger; }

  // Waits until the queued lines are written, or for 200 ms. Precedes _exit and execve.
  void DrainQueue();

 private:
  struct Channel {
    Channel(NodeId node, std::size_t max_queued_line_count);

    std::shared_ptr<spdlog::details::thread_pool> writer;
    std::shared_ptr<spdlog::logger> logger;
  };

  Channel general_channel_;
  Channel control_channel_;
};

}  // namespace godwit::platform
