#pragma once

#include <filesystem>
#include <vector>

#include "apps/godwit/cluster/layout.h"
#include "apps/godwit/errors.h"

namespace godwit::cli {

std::filesystem::path GetDaemonPath();

// Starts those of `ids` that are not running, and waits until each reports all of them started. A
// failure stops the nodes that this call started. Requires: `ids` is sorted.
CommandResult StartNodes(const ClusterLayout& layout, const std::vector<NodeId>& ids);

// Returns when none of `ids` is running.
CommandResult StopNodes(const ClusterLayout& layout, const std::vector<NodeId>& ids);

}  // namespace godwit::cli
