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

}  // namespace godwit::access
