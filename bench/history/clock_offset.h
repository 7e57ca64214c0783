#pragma once

#include <span>
#include <vector>

#include "bench/history/operation.h"

namespace godwit::bench {

// When another host's clock showed `remote_time`, this host's was ahead by `offset`.
struct ClockOffset {
  Timestamp remote_time;
  Duration offset{};
  Duration max_error{};
};

// Converts the times of another host's `operations` to this host's clock. Assumes that the offset
// has changed at a constant rate from `first` to `last`.
void ConvertTimes(std::span<Operation> operations, const ClockOffset& first,
                  const ClockOffset& last);

// Returns `history` with each request sent `margin` earlier and answered `margin` later. An answer
// that is wrong in that history is wrong whatever the clocks' errors are, up to `margin`.
std::vector<Operation> WidenIntervals(std::span<const Operation> history, Duration margin);

}  // namespace godwit::bench
