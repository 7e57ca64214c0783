#pragma once

// Conversions between POSIX permissions and security descriptors.

#include "access/identity_map.h"
#include "access/posix_acl.h"
#include "access/security_descriptor.h"

namespace godwit::access {

inline constexpr std::uint32_t kGuestUid = 65534;

// Returns a descriptor that grants each user what `permissions` do. Its inheritable entries show
// the default ACL, or else the permission bits that a new file takes from its directory. It has no
// kDelete, which POSIX leaves to the directory.
SecurityDescriptor DeriveDescriptor(const PosixPermissions& permissions);

// Returns true if `dacl` has the entry that DeriveDescriptor gives an owner, or one inherited from
// that. It has the rights to change the entries and the owner, but not kDelete, and unlike such an
// entry from NTFS it comes with Unix SIDs. So it identifies a derived DACL in any client's copy.
bool HasDerivedOwnerEntry(const Acl& dacl);

// Returns the Unix ID of a SID from MakeUnixSid, or else the one in `identities`, which can be
// null.
std::optional<UnixId> MapToUnixId(const IdentityMap* identities, const Sid& sid);

// Returns `current` with ACLs that approximate the DACL of `descriptor`, for the kernel and for
// programs that access the storage directly. They let nobody but the owner read, write or traverse
// where the DACL does not, and omit what it allows to SIDs without a Unix ID. A regular file does
// not become executable. `identities` can be null.
PosixPermissions ProjectDescriptor(const SecurityDescriptor& descriptor,
                                   const IdentityMap* identities, PosixPermissions current);

}  // namespace godwit::access
