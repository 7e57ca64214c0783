#pragma once

// The access check of MS-DTYP 2.5.3.2. Its time is linear in the number of entries, and independent
// of the number of groups. It neither does I/O nor allocates.

#include "access/security_descriptor.h"
#include "access/token.h"
#include "base/status.h"

namespace godwit::access {

inline constexpr Status kPrivilegeNotHeld{0xC0000061};

inline constexpr std::uint64_t kLabelAuthority = 16;  // Of the SIDs of integrity levels.

// An administrator gets these on request, whatever the descriptor says.
inline constexpr AccessMask kAdministratorRights =
    AccessMask::kReadPermissions | AccessMask::kWritePermissions | AccessMask::kWriteOwner;

// What a user needs to see a file where unreadable entries are hidden, as in Windows.
inline constexpr AccessMask kVisibilityRights = AccessMask::kFileRead & ~AccessMask::kSynchronize;

// Returns every right that `descriptor` grants. The first entry that applies to a right decides it.
// The owner can read and change the DACL, unless that has an entry for kOwnerRightsSid. Backup
// intent gives every right.
AccessMask GetGrantedAccess(const Token& token, const SecurityDescriptor& descriptor);

// Returns the rights that the entries with `inheritance_flag` pass on to another user's new entry.
AccessMask GetInheritableAccess(const Token& token, const SecurityDescriptor& directory,
                                std::uint8_t inheritance_flag);

// Returns true if the level of the integrity label `label` is above the user's. As in a network
// logon to Windows, that is high for an administrator or a backup operator, and otherwise medium.
bool IsAboveUserLevel(const Token& token, const Ace& label);

// Returns the rights that the integrity label of `descriptor`, if it has one, leaves the user.
AccessMask GetLabelLimit(const Token& token, const SecurityDescriptor& descriptor);

// Returns the SACL of `descriptor` with a label that excludes what its own and that of `limit` do.
// Returns nullopt if its own label suffices.
std::optional<Acl> RaiseLabel(const SecurityDescriptor& descriptor,
                              const SecurityDescriptor& limit);

// These return the rights that a handle needs to read and to change `parts`.
AccessMask GetRightsToQuery(DescriptorParts parts);
AccessMask GetRightsToUpdate(DescriptorParts parts);

}  // namespace godwit::access
