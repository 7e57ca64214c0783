#include "platform/runtime/async_log.h"

#include <thread>

#include <boost/json/serialize.hpp>
#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "platform/runtime/clock.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 2048;
constexpr std::size_t kMaxQueuedControlLineCount = 512;
constexpr Duration kDrainTimeout = 200ms;

// Formats the message as a JSON string.
class JsonMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(boost::json::serialize(
        boost::json::string_view(message.payload.data(), message.payload.size())));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFlag>();
  }
};

std::unique_ptr<spdlog::formatter> CreateFormatter(LogFormat format) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('*').set_pattern(
      format == LogFormat::kJson
          ? R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","node":%n,"message":%*})"
          : "%Y-%m-%dT%T.%fZ %l node=%n %v");
  return formatter;
}

}  // namespace

AsyncLog::Channel::Channel(NodeId node, std::size_t max_queued_line_count)
    : writer(std::make_shared<spdlog::details::thread_pool>(max_queued_line_count, 1)),
      logger(std::make_shared<spdlog::async_logger>(
          std::to_string(ToInteger(node)), std::make_shared<spdlog::sinks::stderr_sink_st>(),
          writer, spdlog::async_overflow_policy::overrun_oldest)) {}

AsyncLog::AsyncLog(NodeId node, spdlog::level::level_enum level, LogFormat format)
    : general_channel_(node, kMaxQueuedLineCount),
      control_channel_(node, kMaxQueuedControlLineCount) {
  for (const Channel* channel : {&general_channel_, &control_channel_}) {
    channel->logger->set_formatter(CreateFormatter(format));
    channel->logger->set_level(level);
  }
}

void AsyncLog::DrainQueue() {
  const Time deadline = ReadBootClock() + kDrainTimeout;
  for (const Channel* channel : {&general_channel_, &control_channel_}) {
    // The writer dequeues this request after it has written every earlier line.
    channel->logger->flush();
    while (channel->writer->queue_size() > 0 && ReadBootClock() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }
}

}  // namespace godwit::platform
