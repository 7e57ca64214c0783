#pragma once

#include "access/identity_map.h"
#include "access/security_descriptor.h"
#include "access/token.h"

namespace godwit::access {

// Returns `dacl` without what `limit` may not allow. Memberships are unknown, so a grant remains
// only if `limit` has it for the same account or for Everyone. Grants to
// `user` itself remain. `identities` can be null.
Acl RestrictDacl(const Acl& dacl, const Acl& limit, const Token& user,
                 const IdentityMap* identities);

// Appends to `restricted` the grants of `dacl` that `limit` has for Authenticated Users, but only
// for SIDs that no guest can have. Requires: `restricted` has the denials of both lists.
void AppendAuthenticatedGrants(Acl& restricted, const Acl& dacl, const Acl& limit,
                               const IdentityMap* identities);

// Appends a conditional entry for each two grants to different accounts, since a user can have
// both. Requires: `result` has the denials of both lists.
void AppendJointGrants(Acl& result, const Acl& first, const Acl& second, const Token& user,
                       const IdentityMap* identities);

// Returns, without flags, the entries that have `inheritance_flag`, or if that is zero, those that
// apply to the directory itself.
Acl SelectEntries(const Acl& dacl, std::uint8_t inheritance_flag);

// Returns what both lists allow, by the rules of the first three functions. `user` itself keeps its
// grants in `first`.
Acl IntersectDacls(const Acl& first, const Acl& second, const Token& user,
                   const IdentityMap* identities);

// The same for two directories. It intersects separately what applies to the directory, what its
// files inherit, and what its subdirectories do.
Acl IntersectDirectoryDacls(const Acl& first, const Acl& second, const Token& user,
                            const IdentityMap* identities);

}  // namespace godwit::access
