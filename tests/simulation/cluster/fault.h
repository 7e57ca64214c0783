#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace godwit::simulation {

inline constexpr std::string_view kShortPause = "fault.short_pause";
inline constexpr std::string_view kTotalStorageStall = "fault.total_storage_stall";

struct Fault {
  enum class Severity : std::uint8_t {
    kTolerated,   // By itself it must cost no node its membership.
    kDisruptive,  // Its targets may be evicted.
    kFailure,     // Its targets are dead or silent throughout, so the 15 s promise applies.
  };

  bool HasTarget(NodeId node) const { return std::ranges::count(target_nodes, node) > 0; }
  bool OverlapsInterval(Duration start, Duration end) const {
    return start_time <= end && start <= end_time;
  }

  std::string_view name;
  Severity severity{};
  bool violates_assumption = false;  // Of P3: the storage or the fence agent fails.
  std::vector<NodeId> target_nodes;
  Duration start_time{};
  Duration end_time{};
};

}  // namespace godwit::simulation
