#pragma once

// The one condition of an entry that is evaluated: Member_of {SID, ...} (MS-DTYP 2.4.4.17). It
// holds for a user who has all of those SIDs.

#include <optional>
#include <set>

#include "access/security_descriptor.h"
#include "access/token.h"

namespace godwit::access {

// Returns an entry that allows `access` to a user who has `sid` and all of `required_sids`.
Ace MakeGrant(const Sid& sid, const std::set<Sid>& required_sids, AccessMask access);

// The inverse. Returns nullopt for a denial, and for a grant with another condition.
std::optional<std::set<Sid>> GetRequiredSids(const Ace& ace);

// Returns true if `ace` is a grant, and `token` meets its condition, if any.
bool IsGrantFor(const Token& token, const Ace& ace);

}  // namespace godwit::access
