#pragma once

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// The public addresses make node 0 the destination of node 1's sessions.
inline constexpr NodeId kDestination{0};
inline constexpr NodeId kSource{1};
inline constexpr NodeId kThirdNode{2};
inline constexpr NodeId kFourthNode{3};

inline Scenario CreateHandoverScenario() {
  Scenario scenario;
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  for (const NodeId id : {kDestination, kSource, kThirdNode, kFourthNode}) {
    options.membership.node_ids.push_back(id);
    options.client_addresses[id] = fmt::format("node-{}:4455", id);
    options.addresses.home_nodes[fmt::format("192.0.2.{}", id)] = id;
  }
  scenario.max_network_latency = 2ms;
  scenario.max_storage_latency = 500us;
  return scenario;
}

}  // namespace godwit::simulation
