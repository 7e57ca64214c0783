#pragma once

#include <span>
#include <string>

#include "base/ids.h"
#include "effects/file_system.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::audit {

// Returns the matches in the next part of the log, inside a Storage job. `members` are the
// incarnations that may still write.
SystemResult<proto::AuditQueryResponse> ReadLogPage(FileSystem& file_system,
                                                    const std::string& cluster_directory,
                                                    const proto::AuditQueryRequest& query,
                                                    std::span<const Member> members);

}  // namespace godwit::audit
