#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "effects/file_system.h"
#include "godwit/proto/admin.pb.h"
#include "identity/principal_lookup.h"

namespace godwit::audit {

// What identifies the other spellings of a query's user.
struct UserAliases {
  std::optional<identity::JoinedDomain> domain;
  std::string sid;  // Empty unless the query names a known account with its domain.
};

Task<UserAliases> FindUserAliases(identity::PrincipalLookup& principals, std::string user);

// Returns the matches in the next part of the log, inside a Storage job. `members` are the
// incarnations that may still write.
SystemResult<proto::AuditQueryResponse> ReadLogPage(FileSystem& file_system,
                                                    const std::string& cluster_directory,
                                                    const proto::AuditQueryRequest& query,
                                                    const UserAliases& aliases,
                                                    std::span<const Member> members);

}  // namespace godwit::audit
