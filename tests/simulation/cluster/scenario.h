#pragma once

#include <cstddef>
#include <string>

#include "node/node.h"
#include "simulation/random.h"

namespace godwit::simulation {

inline constexpr std::string_view kClusterDirectory = "/storage/cluster";
inline constexpr std::string_view kShareDirectory = "/storage/data";
inline constexpr const char* kShareName = "data";
inline constexpr const char* kUserName = "administrator";
inline constexpr const char* kPassword = "simulated password";

inline std::string GetStoragePath(std::string_view share_path) {
  return fmt::format("{}/{}", kShareDirectory, share_path);
}

// The configuration of one run. Options are often rare but valid, so that short runs reach the
// paths that a large cluster reaches under load.
struct Scenario {
  node::Options node_options;
  // Caching clients at public addresses, frequent drains, and faults at the steps of those.
  bool is_about_moves = false;
  bool has_kill_timer = true;
  // The agent reports success and leaves the node running, which then must grant nothing and
  // start no write. No fault then delays a write that has passed its lease check.
  bool is_fence_agent_inert = false;
  double fencing_token_probability = 1;  // That a handle asks for tokens.
  bool has_birth_times = true;
  bool has_no_replace_rename = true;
  // Hosts cache file data until they reopen it, descriptors of a deleted file fail, and a killed
  // process's write can land until its host is fenced.
  bool has_network_storage = false;
  bool is_on_fuse = false;  // Lookups open descriptors.
  Duration max_network_latency{};
  Duration max_storage_latency{};
  Duration max_replica_write_delay{};
  std::size_t client_count = 0;
  Duration max_think_time{};
  Duration max_fault_interval{};
  Duration fault_phase_duration{};
};

Scenario DrawScenario(Random& random);
std::string FormatScenario(const Scenario& scenario);

}  // namespace godwit::simulation
