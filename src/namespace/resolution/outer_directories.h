#pragma once

// The directories outside a tree, which no record caches.

#include <string>
#include <vector>

#include "effects/storage.h"
#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// `path` is absolute and as stored. Fails with kObjectPathNotFound if it has no directory.
Task<Result<Directory>> ReadOuterDirectory(Storage& storage, const Tree& tree, std::string path);

// Reads ShareRoot::limiting_paths from the storage, on any volume and in any share or none.
Task<Result<std::vector<std::string>>> ListLimitingPaths(Storage& storage, const Tree& tree);

// Returns the most that the directories above the tree's root allow its user.
Task<Result<PathLimit>> ReadOuterLimit(Storage& storage, const Tree& tree);

}  // namespace godwit::files
