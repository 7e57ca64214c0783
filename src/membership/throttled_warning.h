#pragma once

#include <string_view>

#include "effects/environment.h"

namespace godwit::membership {

// Logs a condition that persists, without a line for every retry.
class ThrottledWarning {
 public:
  explicit ThrottledWarning(const Environment& environment)
      : scheduler_(environment.scheduler), logger_(environment.logger) {}

  void Log(std::string_view message) {
    if (scheduler_.GetTime() < next_time_) return;
    next_time_ = scheduler_.GetTime() + 5s;
    logger_.warn("{}", message);
  }

 private:
  Scheduler& scheduler_;
  spdlog::logger& logger_;
  Time next_time_ = Time::min();
};

}  // namespace godwit::membership
