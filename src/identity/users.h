#pragma once

// Changes of users. Every user has its own SID and a UID, and one is an enabled administrator.

#include <optional>
#include <string_view>

#include "identity/records.h"

namespace godwit::identity {

// Fails with kObjectNameNotFound.
RequestResult<proto::UserRecord> GetUser(const Records& records, std::string_view name);

// `verifier` is that of the request's password, if it has one.
RequestResult<> SetUser(Records& records, const proto::UserSetRequest& request,
                        const std::optional<proto::PasswordVerifier>& verifier);

RequestResult<> RemoveUser(Records& records, std::string_view name);

}  // namespace godwit::identity
