#pragma once

// The permissions of a file that takes the name of another one. Nothing here does I/O.
// docs/permissions.md states the rules.

#include <optional>

#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// Returns the permissions that a new entry has if PlanNewPermissions has returned `planned`.
FilePermissions GetNewFilePermissions(const Tree& tree, const FilePermissions& parent,
                                      std::optional<FilePermissions> planned,
                                      bool is_directory = false);

// Returns true if `file` has the permissions that `parent` passes on.
bool HasInheritedPermissions(const FilePermissions& file, const FilePermissions& parent);

// Returns true if a file that the user creates in `parent` may let others read or write, and `file`
// does not. If `file` is a directory, it is compared with a new directory.
bool IsPrivateFile(const Tree& tree, const FilePermissions& file, const FilePermissions& parent);

// Returns `restricted`, or else `file`, with a label that excludes what that of `document` does.
// Returns `restricted` itself if that needs no change.
std::optional<FilePermissions> RestrictLabel(const Tree& tree, const FilePermissions& file,
                                             std::optional<FilePermissions> restricted,
                                             const FilePermissions& document);

// The rule for a save in two steps: the user has removed the name of a private file that had the
// permissions `removed`, and now gives that name to `file`. Returns permissions that allow others
// only what both do, and the user what `file` does. Returns nullopt if `file` keeps its own:
// because they allow no more, a client has chosen them, or it is another user's. That
// excepts a file of the owner of `removed` whose entries the user may change. Either can be a
// directory. A directory's result also limits the files that it already has. The label of `removed`
// applies even to chosen entries. `parent` is that of `file`, and can be absent.
std::optional<FilePermissions> ComputeRestrictedPermissions(
    const Tree& tree, const FilePermissions& file, const std::optional<FilePermissions>& parent,
    const FilePermissions& removed);

// A save renames a new file over the old one, which has `permissions`, in the directory `parent`.
// Returns those that the source needs so that this widens no access, or nullopt if it keeps its
// own: because they are equivalent, a user has chosen them, or this user may not change them.
std::optional<FilePermissions> PlanReplacement(const Tree& tree, const Location& source_location,
                                               FilePermissions permissions,
                                               const FilePermissions& parent);

}  // namespace godwit::files
