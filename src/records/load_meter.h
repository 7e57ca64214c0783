#pragma once

#include <cstdint>

#include "base/time.h"

namespace godwit::records {

// Counts operations in fixed intervals. The load is the count of the last complete interval.
class LoadMeter {
 public:
  void CountOperations(Time now, int operation_count) {
    const std::int64_t index = now.time_since_epoch() / kInterval;
    if (index != interval_index_) {
      load_ = index == interval_index_ + 1 ? current_count_ : 0;
      current_count_ = 0;
      interval_index_ = index;
    }
    current_count_ += operation_count;
  }

  std::uint32_t GetLoad() const { return load_; }

  // Requires: both meters were updated at the same time, and this one includes the counts of
  // `part`.
  void Subtract(const LoadMeter& part) {
    load_ -= part.load_;
    current_count_ -= part.current_count_;
  }

 private:
  static constexpr Duration kInterval = 100ms;

  std::int64_t interval_index_ = 0;
  std::uint32_t current_count_ = 0;
  std::uint32_t load_ = 0;
};

}  // namespace godwit::records
