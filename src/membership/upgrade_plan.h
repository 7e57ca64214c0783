#pragma once

#include <string>

#include "base/status.h"
#include "membership/cluster_status.h"

namespace godwit::membership {

// Returns the version to which an upgrade can be finalized, which can be the current one, or what
// prevents that. Unless it `is_forced`, every configured node must be a member, because one with an
// older program could not return.
Result<cluster_log::ClusterVersion, std::string> PlanFinalization(const ClusterStatus& status,
                                                                  bool is_forced);

}  // namespace godwit::membership
