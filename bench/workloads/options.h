#pragma once

#include <cstdint>

#include "base/time.h"

namespace godwit::bench {

// See DirectoryTree.
enum class TreeShape : std::uint8_t { kFlat, kDeep, kSingle };

// What the user of noisy-neighbor does.
enum class Noise : std::uint8_t { kNone, kFlood, kBulk, kScan };

// The command line's parameters of a workload. Each workload has its own defaults.
struct WorkloadOptions {
  std::uint32_t client_count = 800;
  std::uint32_t file_count = 0;
  std::uint32_t file_size = 0;
  std::uint32_t request_size = 0;
  std::uint32_t handle_count = 0;
  std::uint32_t root_handle_count = 0;
  std::uint32_t hot_client_count = 0;
  std::uint32_t held_range_count = 0;
  std::uint32_t requests_per_second = 0;
  std::uint32_t surge_requests_per_second = 0;  // See Surge.
  std::uint32_t server_count = 0;
  std::uint32_t queue_depth = 0;
  std::uint32_t record_count = 0;
  std::uint32_t reader_count = 0;
  std::uint32_t writer_count = 0;
  std::uint32_t saves_per_second = 0;     // Beside office-peak.
  std::uint32_t assembly_user_count = 0;  // Beside office-peak.
  std::uint32_t updates_per_second = 0;   // Beside office-peak.
  std::uint32_t hot_percent = 0;
  std::uint32_t neighbor_client_count = 0;
  std::uint32_t neighbor_file_count = 0;
  std::uint32_t node_count = 1;  // That the clients use. It is no parameter.
  std::uint32_t seed = 1;
  Noise noise = Noise::kNone;
  TreeShape tree_shape = TreeShape::kFlat;
  bool uses_one_node = false;
  Duration warmup_duration = 1s;
  Duration duration{};
};

}  // namespace godwit::bench
