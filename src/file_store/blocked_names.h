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
bool IsBlockedPath(const Tree& tree, std::string_view path);

}  // namespace godwit::files
