#pragma once

#include <string>
#include <vector>

#include "apps/godwit/cluster/generator.h"
#include "apps/godwit/errors.h"

// The operations of `godwit cluster`. A local cluster runs on this host's loopback addresses.
namespace godwit::cli {

struct LocalClusterOptions {
  std::uint32_t node_count = 0;
  bool is_restart_disabled = false;
  std::vector<std::string> setting_overrides;  // They remain for later starts.
};

// Writes no file unless the daemon accepts every node's configuration.
CommandResult CreateClusterFiles(const ClusterLayout& layout, const ClusterDefinition& definition);

// Creates the cluster's files if they are absent, starts the nodes that are not running, and
// returns when all serve. A failure stops the nodes that this call started.
CommandResult StartLocalCluster(const ClusterLayout& layout, const LocalClusterOptions& options);

// Starts the node unless it is running, and returns when it serves.
CommandResult StartLocalNode(const ClusterLayout& layout, std::uint32_t node_id);

// Returns when no node is running.
CommandResult StopLocalCluster(const ClusterLayout& layout);

// Adds a node with the next ID, and node 0's ports and settings, to all files in `layout`. The
// nodes that run on this host reload their configuration.
Result<NodeId, Error> AddNode(const ClusterLayout& layout, const std::string& host,
                              const std::vector<std::string>& public_addresses,
                              const std::vector<std::string>& overrides);

}  // namespace godwit::cli
