#include "platform/async_log.h"

#include <thread>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "platform/clock.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;
constexpr Duration kDrainTimeout = 200ms;

}  // namespace

AsyncLog::AsyncLog(const std::string& name, spdlog::level::level_enum level)
    : writer_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1)),
      logger_(std::make_shared<spdlog::async_logger>(
          name, std::make_shared<spdlog::sinks::stderr_sink_st>(), writer_,
          spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern("%Y-%m-%dT%T.%fZ %l %n %v", spdlog::pattern_time_type::utc);
  logger_->set_level(level);
}

void AsyncLog::DrainQueue() {
  // The writer dequeues this request after it has written every earlier line.
  logger_->flush();
  const Time deadline = ReadBootClock() + kDrainTimeout;
  while (writer_->queue_size() > 0 && ReadBootClock() < deadline) std::this_thread::sleep_for(1ms);
}

}  // namespace godwit::platform
