#pragma once

#include <optional>

#include "apps/godwit/errors.h"
#include "client/configuration.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {

// Blocks until `node` answers. By default it returns the first answer of any node, and asks one
// more at short intervals, so that paused nodes add little delay.
Result<proto::ClusterStatusResponse, Error> QueryClusterStatus(
    const client::Configuration& configuration, std::optional<NodeId> node, Duration timeout);

// Returns "removed" for a node that is not listed.
std::string GetNodeState(const proto::ClusterStatusResponse& status, std::uint32_t node_id);

inline bool IsExcluded(std::string_view state) { return state == "banned" || state == "removed"; }

}  // namespace godwit::cli
