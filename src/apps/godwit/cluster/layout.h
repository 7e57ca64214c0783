#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"

namespace godwit::cli {

// The paths in the directory that `godwit cluster` manages; see docs/cli.md.
struct ClusterLayout {
  using Path = std::filesystem::path;

  Path GetClientConfiguration() const { return root / "client.toml"; }
  Path GetNodeDirectory(NodeId id) const { return root / "nodes" / std::to_string(ToInteger(id)); }
  Path GetNodeConfiguration(NodeId id) const { return GetNodeDirectory(id) / "godwitd.toml"; }
  Path GetNodeLog(NodeId id) const { return GetNodeDirectory(id) / "godwitd.log"; }
  Path GetSupervisorLock(NodeId id) const { return GetNodeDirectory(id) / "supervisor.lock"; }
  // While this file exists, `start-node` behaves as the latest `start --no-restart` did.
  Path GetNoRestartMarker() const { return root / "no-restart"; }

  // Returns the nodes that have a configuration file.
  std::vector<NodeId> ListNodes() const {
    std::vector<NodeId> ids;
    while (exists(GetNodeConfiguration(static_cast<NodeId>(ids.size())))) {
      ids.push_back(static_cast<NodeId>(ids.size()));
    }
    return ids;
  }

  Path root;  // Absolute.
};

}  // namespace godwit::cli
