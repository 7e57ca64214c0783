#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace godwit::simulation {

// The seeds from this one on have Scenario::is_about_moves.
inline constexpr std::uint64_t kFirstMoveSeed = 1'000'000'000'000;

struct RunResult {
  std::vector<std::string> violations;
  std::map<std::string_view, std::uint64_t> counts;
  std::uint64_t trace_hash = 0;
  std::uint64_t event_count = 0;
  Duration virtual_time{};
};

// Simulates one cluster: starts it, runs clients under faults, stops the faults, waits until it
// is healthy and every request is answered, and checks the history. The result depends only on
// `seed`. Runs on different threads are independent.
RunResult RunSeed(std::uint64_t seed, bool is_verbose = false);

}  // namespace godwit::simulation
