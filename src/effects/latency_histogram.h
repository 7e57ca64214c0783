#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace godwit {

// Counts durations in buckets whose upper bounds double, from 16 us to 16.8 s. The last bucket has
// no bound.
struct LatencyHistogram {
  static constexpr std::size_t kBoundCount = 21;

  static constexpr Duration GetUpperBound(std::size_t index) { return 16us * (1 << index); }

  void AddSample(Duration latency) {
    const auto quotient = static_cast<std::uint64_t>((latency - Duration(1)) / GetUpperBound(0));
    ++counts[std::min<std::size_t>(std::bit_width(quotient), kBoundCount)];
    sum += latency;
  }

  std::array<std::uint64_t, kBoundCount + 1> counts{};
  std::chrono::duration<double> sum{};
};

}  // namespace godwit
