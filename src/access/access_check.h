#pragma once

// The access check of MS-DTYP 2.5.3.2. Its time is linear in the number of entries, and independent
// of the number of groups. It neither does I/O nor allocates.

#include "access/security_descriptor.h"
#include "access/token.h"

namespace godwit::access {

// An administrator gets these on request, whatever the descriptor says.
inline constexpr AccessMask kAdministratorRights =
    AccessMask::kReadPermissions | AccessMask::kWritePermissions | AccessMask::kWriteOwner;

// Returns every right that `descriptor` grants. The first entry that applies to a right decides it.
// The owner can read and change the DACL, unless that has an entry for kOwnerRightsSid.
AccessMask GetGrantedAccess(const Token& token, const SecurityDescriptor& descriptor);

}  // namespace godwit::access
