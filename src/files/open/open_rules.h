#pragma once

// What an open's options mean, and which of them a tree or file refuses. Nothing here does I/O.

#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

bool CanCreate(Disposition disposition);
bool IsTruncating(Disposition disposition);
CreateAction GetActionOnExistingFile(Disposition disposition);

// Returns the access that the open of an existing file holds until it has truncated the file.
locking::Access GetInitialAccess(const OpenOptions& options);

// An open that deletes or renames, and accesses no data, does not follow a symbolic link in the
// path's last name. Nor does a restoration, because a handle's path names the very file that it
// has.
bool OpensLinkItself(const OpenOptions& options);

Status CheckOptions(const Tree& tree, const OpenOptions& options);

// These return the access that the handle gets.
Result<AccessMask> CheckExistingFile(const Tree& tree, const Location& location,
                                     const OpenOptions& options);
// `is_existing_name` is as in IsBlockedPath.
Result<AccessMask> CheckNewFile(const Tree& tree, const Location& location,
                                const OpenOptions& options, bool is_existing_name);

// Returns the change of attributes that an open makes by creating or overwriting the file `info`.
std::optional<AttributeUpdate> GetAttributeUpdate(const OpenOptions& options, const FileInfo& info);

}  // namespace godwit::files
