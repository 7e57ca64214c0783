#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace godwit::membership {

// What stops a write that is already in an evicted node's kernel.
enum class FencingMethod : std::uint8_t {
  kProcess,  // Waiting for proof of death. A node on another host is refused.
  kCommand,  // Host::RunFenceAgent.
  kStorage,  // The file system's own fencing of a lost client.
};

struct Options {
  std::string cluster_directory;  // Initialized by ClusterLog::CreateCluster.
  std::vector<NodeId> node_ids;   // Every configured node, including this one.
  FencingMethod fencing_method = FencingMethod::kProcess;
};

}  // namespace godwit::membership
