#pragma once

// How a descriptor comes about: at a file's creation (MS-DTYP 2.5.3.4), and by an update.

#include "access/security_descriptor.h"
#include "access/token.h"
#include "base/status.h"

namespace godwit::access {

struct NewFile {
  bool is_directory = false;
  Sid owner;
  Sid group;
};

// Returns the entries that `file` inherits from `parent`.
Acl InheritEntries(const SecurityDescriptor& parent, const NewFile& file);

// Returns the descriptor of a file that is created in the directory with the descriptor `parent`.
// If that has no entry to inherit, the owner and SYSTEM get full control.
SecurityDescriptor InheritDescriptor(const SecurityDescriptor& parent, const NewFile& file);

// The same for a creator that has supplied parts of the descriptor. Its DACL precedes the inherited
// entries if `parent` is auto-inherited and the DACL is not protected, and otherwise replaces them.
// Fails as ApplyUpdate does, and with kPrivilegeNotHeld if audit entries need a privilege.
Result<SecurityDescriptor> BuildNewDescriptor(const Token& token, const SecurityDescriptor& parent,
                                              NewFile file, const DescriptorUpdate& requested);

// Returns `current` with the parts of `update`. Unless the token is privileged, it fails with
// kInvalidOwner if the owner changes to another SID than the user's, and with kPrivilegeNotHeld for
// a label above the user's level. Without backup intent it fails with kAccessDenied, as Samba does,
// if an entry denies exactly what an earlier one allows. It fails with kInvalidParameter if an
// owner or group is missing, or the result cannot be encoded.
Result<SecurityDescriptor> ApplyUpdate(const Token& token, SecurityDescriptor current,
                                       const DescriptorUpdate& update);

}  // namespace godwit::access
