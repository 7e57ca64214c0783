#pragma once

#include "identity/registry.h"
#include "persistent/administration.h"
#include "volumes/registry/volume_registry.h"

namespace godwit::identity {

using persistent::AdminResult;

// Returns true for the requests of admin.proto that concern users, groups, ID mappings or shares.
bool IsIdentityRequest(const proto::AdminRequest& request);

// The caller has authorized the user.
Task<AdminResult> ExecuteIdentityRequest(Registry& registry, VolumeRegistry& volumes,
                                         const proto::AdminRequest& request);

}  // namespace godwit::identity
