#pragma once

#include <optional>

#include "base/task.h"
#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

class PathResolver;
struct Handle;

// Checks that the tree's user may give `source` the name of `target`. A rename's right to remove
// the old name is its handle's. `is_existing_name` is as in IsBlockedPath.
Result<void> AuthorizeNaming(const Tree& tree, const Location& source, const Location& target,
                             bool is_replacing, bool is_existing_name);

// Checks that a name in `directory` gives the user no access that the path of `source`, the file of
// `handle`, withholds. Updates the permissions and the limit of `source.parent`.
Task<Status> AuthorizeSource(PathResolver& resolver, const Tree& tree, const Handle& handle,
                             Location& source, const Directory& directory, bool is_hard_link);

// Returns the permissions that `source` must get before a rename replaces `target`, if any; see
// PlanReplacement. `target_path` is relative to the tree.
Task<std::optional<FilePermissions>> PlanSavePermissions(PathResolver& resolver, const Tree& tree,
                                                         const Location& source,
                                                         const Location& target,
                                                         const std::string& target_path);

}  // namespace godwit::files
