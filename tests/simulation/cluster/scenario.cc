#include "simulation/cluster/scenario.h"

namespace godwit::simulation {
namespace {

using membership::FencingMethod;

node::Options DrawNodeOptions(Random& random) {
  node::Options options;
  options.membership.cluster_directory = kClusterDirectory;
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  const auto node_count = random.DrawOneOf<std::uint16_t>({1, 2, 2, 3, 3, 3, 3, 4, 4, 5, 5, 7});
  for (std::uint16_t id = 0; id < node_count; ++id) {
    options.membership.node_ids.push_back(NodeId{id});
  }
  options.membership.fencing_method =
      random.DrawOneOf({FencingMethod::kProcess, FencingMethod::kCommand, FencingMethod::kCephFs});

  options.addresses.cluster_directory = kClusterDirectory;
  if (random.DrawBool(0.3)) {
    for (const NodeId id : options.membership.node_ids) {
      options.addresses.home_nodes[fmt::format("192.0.2.{}", id)] = id;
    }
  }

  options.sessions.migration_resume_timeout = 20s;
  for (const NodeId id : options.membership.node_ids) {
    options.client_addresses[id] = fmt::format("198.51.100.{}:4455", id);
  }

  options.records.min_migration_time = random.DrawOneOf({0ms, 100ms});
  options.records.has_delegations = random.DrawBool(0.8);
  options.records.recall_penalty = random.DrawOneOf({0, 0, 2, 64});
  options.records.min_consecutive_release_count = random.DrawOneOf({1, 1, 3});
  options.records.delegation_idle_time = random.DrawOneOf({20ms, 500ms, 5000ms});
  options.persistent.max_compaction_interval = random.DrawOneOf({1, 50'000, 1'000'000});
  options.persistent.replica_stall_timeout = random.DrawOneOf({1ms, 100ms, 5000ms});

  const auto shrink_limit = [&random]<typename Limit>(Limit& limit) {
    if (random.DrawBool(0.5)) limit = static_cast<Limit>(random.DrawBetween(1, 3));
  };
  shrink_limit(options.records.min_consecutive_batch_count);
  shrink_limit(options.records.pipeline_depth);
  shrink_limit(options.records.delegation_threshold);
  shrink_limit(options.records.release_count_capacity);
  shrink_limit(options.records.max_migration_size);
  shrink_limit(options.records.recent_record_capacity);
  shrink_limit(options.recovery.chunk_size);
  shrink_limit(options.files.max_idle_descriptor_count);
  options.files.operation_descriptor_count = options.files.max_idle_descriptor_count + 6;
  shrink_limit(options.files.max_directory_descriptor_count);
  shrink_limit(options.files.max_cached_directory_count);
  shrink_limit(options.files.data_cache.max_file_count);
  shrink_limit(options.files.data_cache.block_size);
  if (random.DrawBool(0.3)) options.files.data_cache.max_byte_count = random.DrawBelow(32);
  return options;
}

}  // namespace

Scenario DrawScenario(Random& random) {
  Scenario scenario{.node_options = DrawNodeOptions(random)};
  if (scenario.node_options.membership.fencing_method != FencingMethod::kProcess) {
    scenario.has_kill_timer = random.DrawBool(0.4);
    scenario.is_fence_agent_inert = !scenario.has_kill_timer && random.DrawBool(0.5);
    scenario.has_network_storage = !scenario.is_fence_agent_inert && random.DrawBool(0.6);
    scenario.node_options.membership.needs_lease_confirmations = random.DrawBool(0.4);
  }
  scenario.fencing_token_probability = random.DrawOneOf({0.0, 0.5, 1.0});
  scenario.has_birth_times = random.DrawBool(0.7);
  scenario.has_no_replace_rename = random.DrawBool(0.7);
  scenario.max_network_latency = random.DrawOneOf<Duration>({200us, 2ms, 20ms});
  scenario.max_storage_latency = random.DrawOneOf<Duration>({20us, 500us, 3ms});
  scenario.client_count = random.DrawBetween(3, 10);
  scenario.max_think_time = random.DrawOneOf({100ms, 400ms, 1000ms});
  scenario.max_fault_interval = random.DrawOneOf({2s, 8s, 25s});
  scenario.fault_phase_duration = random.DrawDuration(10s, 40s);
  scenario.is_on_fuse = scenario.has_network_storage && random.DrawBool(0.5);
  // Commits wait for a replica until its stall timeout, so only the shortest one allows a long
  // delay.
  const Duration stall_timeout = scenario.node_options.persistent.replica_stall_timeout;
  scenario.max_replica_write_delay = stall_timeout == 1ms     ? 5000ms
                                     : stall_timeout == 100ms ? 200ms
                                                              : 0ms;
  return scenario;
}

std::string FormatScenario(const Scenario& scenario) {
  const node::Options& options = scenario.node_options;
  return fmt::format(
      "node_count={} client_count={} fencing_method={} has_kill_timer={} is_fence_agent_inert={} "
      "has_network_storage={} needs_lease_confirmations={} max_network_latency_ms={} "
      "max_storage_latency_ms={}",
      options.membership.node_ids.size(), scenario.client_count,
      ToInteger(options.membership.fencing_method), scenario.has_kill_timer,
      scenario.is_fence_agent_inert, scenario.has_network_storage,
      options.membership.needs_lease_confirmations, ToMilliseconds(scenario.max_network_latency),
      ToMilliseconds(scenario.max_storage_latency));
}

}  // namespace godwit::simulation
