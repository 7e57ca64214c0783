#pragma once

#include "access/identity_map.h"
#include "access/security_descriptor.h"
#include "access/token.h"

namespace godwit::access {

// Returns `dacl` without what `limit` may not allow. Memberships are unknown, so a grant remains
// only if `limit` has it for the same account, for the share's group or for Everyone. Grants to
// `user` itself remain. `identities` can be null.
Acl RestrictDacl(const Acl& dacl, const Acl& limit, const Token& user,
                 const IdentityMap* identities);

// Appends to `restricted` the grants of `dacl` that `limit` has for Authenticated Users, but only
// for SIDs that no guest can have. Requires: `restricted` has the denials of both lists.
void AppendAuthenticatedGrants(Acl& restricted, const Acl& dacl, const Acl& limit,
                               const IdentityMap* identities);

// Returns what both lists allow, by the rules of the two functions above, and with conditional
// entries for the users who are in a different group of each. `user` itself keeps its grants in
// `first`.
Acl IntersectDacls(const Acl& first, const Acl& second, const Token& user,
                   const IdentityMap* identities);

// The same for two directories. It intersects separately what applies to the directory, what its
// files inherit, and what its subdirectories do.
Acl IntersectDirectoryDacls(const Acl& first, const Acl& second, const Token& user,
                            const IdentityMap* identities);

}  // namespace godwit::access
