#pragma once

#include <string_view>

#include "file_store/tree.h"

namespace godwit::files {

// The directory that has the deleted files; see sessions/recycle_bin.h.
inline constexpr std::string_view kRecycleBinName = "#recycle";

// Returns true if the share forbids a client's `name`.
bool IsBlockedName(const TreeOptions& options, std::string_view name);

// Returns true if a name in `path` is that of a recycle bin.
bool IsInRecycleBin(std::string_view path);

// Returns true if the user may not add the stored, absolute `path`, whatever its permissions. Only
// a restore from a backup adds to a recycle bin, since the bin's expiry ignores permissions.
// With `is_existing_name` the share's patterns do not apply: a file has that name, moves with it,
// or has just lost it in a save, which a refusal would leave without either version.
bool IsBlockedPath(const Tree& tree, std::string_view path, bool is_existing_name);

}  // namespace godwit::files
