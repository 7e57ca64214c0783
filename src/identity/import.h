#pragma once

#include "identity/registry.h"
#include "persistent/administration.h"

namespace godwit::identity {

// Executes the request as one transaction. Repeating it changes nothing but the passwords' salts.
Task<persistent::AdminResult> ImportIdentities(Registry& registry,
                                               const proto::IdentityImportRequest& request);

}  // namespace godwit::identity
