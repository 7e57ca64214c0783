#pragma once

// The names by which people refer to SIDs.

#include <optional>
#include <string>
#include <string_view>

#include "access/identity_map.h"

namespace godwit::access {

// Returns the name of a user, a group or a well-known SID. A SID from MakeUnixSid has the name of
// whoever is mapped to its ID.
std::optional<std::string> FindPrincipalName(const IdentityMap& identities, const Sid& sid);

// `text` is a SID, or a name in any letter case. A user or group hides a well-known name.
std::optional<Sid> ResolvePrincipal(const IdentityMap& identities, std::string_view text);

}  // namespace godwit::access
