#pragma once

#include <optional>

#include "base/task.h"
#include "files/location.h"
#include "files/tree.h"

namespace godwit::files {

struct Context;

// Sets `directory.is_write_refused`, before a check that lets the daemon remove or add one of its
// entries.
Task<Status> CheckStorageWriteAccess(Context& context, const Tree& tree, Directory& directory);

// Checks that the tree's user may give `source` the name of `target`. A rename's right to remove
// the old name is its handle's. Returns the permissions that `source` must get first, if any; see
// PlanReplacement.
Result<std::optional<FilePermissions>> AuthorizeNaming(const Tree& tree, const Location& source,
                                                       const Location& target, bool is_hard_link,
                                                       bool is_replacing);

}  // namespace godwit::files
