#pragma once

// The names by which people refer to SIDs.

#include <optional>
#include <string>
#include <string_view>

#include "access/identity_map.h"

namespace godwit::access {

// A SID that has the same meaning on every Windows computer (MS-DTYP 2.4.2.4).
struct WellKnownPrincipal {
  Sid sid;
  std::string_view domain;  // Can be empty.
  std::string_view name;
};

// Returns null if `sid` is none.
const WellKnownPrincipal* FindWellKnownPrincipal(const Sid& sid);

// Returns the name of a user, a group or a well-known SID. A SID from MakeUnixSid has the name of
// whoever is mapped to its ID.
std::optional<std::string> FindPrincipalName(const IdentityMap& identities, const Sid& sid);

// `text` is a SID, or a name in any letter case. A well-known name needs no domain, but
// without one, a user or group hides it.
std::optional<Sid> ResolvePrincipal(const IdentityMap& identities, std::string_view text);

}  // namespace godwit::access
