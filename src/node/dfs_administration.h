#pragma once

#include "files/file_service.h"
#include "identity/identity_service.h"
#include "sessions/access_policy.h"

namespace godwit::node {

// Executes an administrator's request for DFS links.
Task<sessions::AdminResult> ExecuteDfsRequest(files::FileService& files,
                                              identity::IdentityService& identities,
                                              const proto::DfsRequest& request);

}  // namespace godwit::node
