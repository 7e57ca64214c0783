#pragma once

#include "file_store/tree.h"
#include "godwit/proto/handle_state.pb.h"

namespace godwit::sessions {

void EncodeTreeOptions(const files::TreeOptions& options, proto::handover::TreeOptions& message);
// `identities` must outlive the result.
files::TreeOptions DecodeTreeOptions(const proto::handover::TreeOptions& message,
                                     const access::IdentityMap& identities);

}  // namespace godwit::sessions
