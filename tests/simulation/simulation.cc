#include "simulation/simulation.h"

#include <algorithm>

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include "simulation/fiber_storage.h"

namespace godwit::simulation {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const EventQueue& events) : events_(events) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:11.6f} {}: {}\n", ToMilliseconds(events_.GetTime()) / 1000,
               message.logger_name, message.payload);
  }
  void flush_() override {}

  const EventQueue& events_;
};

}  // namespace

HostClock& Simulation::GetHostClock(NodeId node) {
  const auto [entry, is_inserted] = clocks_.try_emplace(node);
  if (is_inserted) {
    entry->second = {.boot_offset = random_.DrawDuration(10s, 1'000'000s),
                     .wall_offset = kWallClockStart + random_.DrawDuration(0ms, 50ms)};
  }
  return entry->second;
}

void Simulation::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool Simulation::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = GetTime() + timeout;
  while (!condition()) {
    if (!events_.RunNext(deadline)) return condition();
  }
  return true;
}

void Simulation::SetStorageLatency(Duration minimum, Duration maximum) {
  min_storage_latency_ = minimum;
  max_storage_latency_ = maximum;
}

Simulation::StallId Simulation::StallStorage() {
  return StallStorage([](const FileCall&) { return true; });
}

Simulation::StallId Simulation::StallStorage(NodeId node) {
  return StallStorage([node](const FileCall& call) { return call.caller.id == node; });
}

Simulation::StallId Simulation::StallStorage(Function<bool(const FileCall&)> filter) {
  return stalls_.emplace(StallId{next_stall_id_++}, std::move(filter)).first->first;
}

void Simulation::EndStall(StallId id) {
  stalls_.erase(id);
  for (FiberStorage* storage : storages_) storage->WakeBlockedJobs();
}

spdlog::logger Simulation::CreateLogger(std::string name) const {
  spdlog::logger logger(std::move(name));
  logger.set_level(is_logging_enabled_ ? spdlog::level::trace : spdlog::level::off);
  if (is_logging_enabled_) logger.sinks().push_back(std::make_shared<VirtualTimeSink>(events_));
  return logger;
}

Duration Simulation::DrawStorageLatency() {
  return random_.DrawDuration(min_storage_latency_, max_storage_latency_);
}

bool Simulation::IsStalled(const FileCall& call) {
  return std::ranges::any_of(stalls_, [&](auto& entry) { return entry.second(call); });
}

}  // namespace godwit::simulation
