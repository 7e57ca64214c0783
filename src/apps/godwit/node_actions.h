#pragma once

#include <optional>

#include "apps/godwit/command.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {

// Has `node_id`, or else every member, run `action`. Fails unless all of them succeed.
Task<Result<proto::NodeActionResponse, Error>> RunNodeAction(
    Context& context, proto::NodeActionRequest::Action action,
    std::optional<std::uint32_t> node_id = std::nullopt);

Task<Result<proto::ClusterStatusResponse, Error>> FetchClusterStatus(Context& context);

}  // namespace godwit::cli
