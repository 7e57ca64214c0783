#pragma once

#include <string_view>

#include "file_store/tree.h"

namespace godwit::files {

// Returns true if the share forbids a client's `name`.
bool IsBlockedName(const TreeOptions& options, std::string_view name);

// Returns true if the user may not add the stored, absolute `path`, whatever its permissions. Only
// a restore from a backup creates a recycle bin.
// With `is_existing_name` the share's patterns do not apply: a file has that name, moves with it,
// or has just lost it in a save, which a refusal would leave without either version.
bool IsBlockedPath(const Tree& tree, std::string_view path, bool is_existing_name);

}  // namespace godwit::files
