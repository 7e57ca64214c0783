#pragma once

#include "files/file_service.h"
#include "identity/identity_service.h"
#include "sessions/access_policy.h"

namespace godwit::node {

// Executes an administrator's request for DFS links, in the share to which `options` belong.
Task<sessions::AdminResult> ExecuteDfsRequest(files::FileService& files,
                                              identity::IdentityService& identities,
                                              files::TreeOptions options,
                                              const proto::DfsRequest& request);

}  // namespace godwit::node
