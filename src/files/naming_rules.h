#pragma once

#include <optional>

#include "base/task.h"
#include "effects/storage.h"
#include "files/location.h"
#include "files/tree.h"

namespace godwit::files {

// Checks that the tree's user may give `source` the name of `target`, whose permissions and those
// of its parent have been read. A rename's right to remove the old name is its handle's. Returns
// the permissions that `source` must get first, if any; see PlanReplacement.
Task<Result<std::optional<FilePermissions>>> AuthorizeNaming(Storage& storage, const Tree& tree,
                                                             const Location& source,
                                                             const Location& target,
                                                             bool is_hard_link, bool is_replacing);

}  // namespace godwit::files
