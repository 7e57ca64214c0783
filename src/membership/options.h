#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cluster_log/cluster_version.h"

namespace godwit::membership {

// What stops a write that is already in an evicted node's kernel.
enum class FencingMethod : std::uint8_t {
  kProcess,  // Waiting for proof of death. A node on another host is refused.
  kCommand,  // Host::RunFenceAgent, which acts on the node's host.
  kCephFs,   // Host::RunFenceAgent, which acts on the mounts that the view records.
};

// Returns the value of the configuration key `fencing`.
constexpr std::string_view GetFencingMethodName(FencingMethod method) {
  constexpr std::string_view kNames[] = {"process", "command", "cephfs"};
  return kNames[ToInteger(method)];
}

struct Options {
  std::string cluster_directory;  // Initialized by ClusterLog::CreateCluster.
  std::vector<NodeId> node_ids;   // Every configured node, including this one.
  FencingMethod fencing_method = FencingMethod::kProcess;
  bool needs_lease_confirmations = false;      // See NodeLease.
  std::vector<std::string> cephfs_mounts;      // For kCephFs, besides that of `cluster_directory`.
  std::optional<std::string> state_directory;  // On the local disk, for DeathHistory.
  cluster_log::ClusterVersionRange versions = cluster_log::GetSupportedVersions();
};

}  // namespace godwit::membership
