#pragma once

// The permissions of a file that takes the name of another one. Nothing here does I/O.
// docs/permissions.md states the rules.

#include <optional>

#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// Returns true if `file` has the permissions that `parent` passes on.
bool HasInheritedPermissions(const FilePermissions& file, const FilePermissions& parent);

// Returns true if nobody has set the entries of `file`, or of a document that has restricted it.
bool HasOnlyDefaultEntries(const FilePermissions& file);

// Returns the permissions that `source` must get, if any, before it takes the name that
// `predecessor` has just lost. That need not be a save, so they allow nothing new.
std::optional<FilePermissions> PlanSuccession(const Tree& tree, const FilePermissions& source,
                                              const FilePermissions& predecessor);

// Returns true if a file that the user creates in `parent` may let others read or write, and `file`
// does not.
bool IsPrivateFile(const Tree& tree, const FilePermissions& file, const FilePermissions& parent);

// Returns the permissions that a new file must get instead of `planned`, the result of
// PlanNewPermissions, if it takes the name of `document` and they would allow more. Unless
// `is_save`, the file can be unrelated, so they allow others only what both do.
std::optional<FilePermissions> PlanRecreation(const Tree& tree, const FilePermissions& parent,
                                              std::optional<FilePermissions> planned,
                                              const FilePermissions& document, bool is_save);

// A save renames a new file over the old one, which has `permissions`, in the directory `parent`.
// Returns those that the source needs so that this widens no access, or nullopt if it keeps its
// own: because they are equivalent, a user has chosen them, or this user may not change them.
std::optional<FilePermissions> PlanReplacement(const Tree& tree, const Location& source_location,
                                               FilePermissions permissions,
                                               const FilePermissions& parent);

}  // namespace godwit::files
