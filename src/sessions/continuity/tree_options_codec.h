#pragma once

#include "files/file_service.h"
#include "godwit/proto/handle_state.pb.h"

namespace godwit::sessions {

void EncodeTreeOptions(const files::TreeOptions& options, proto::handover::TreeOptions& message);
// `identities` must outlive the result.
files::TreeOptions DecodeTreeOptions(const proto::handover::TreeOptions& message,
                                     const access::IdentityMap& identities);
// Connects the tree of a handle that another node has opened, which can be a previous version.
Task<Result<files::TreePointer>> ConnectMovedTree(files::FileService& files,
                                                  files::TreeOptions options);

}  // namespace godwit::sessions
