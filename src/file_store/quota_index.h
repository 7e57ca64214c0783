#pragma once

// No storage lists its quotas by path, so a share's root has a hidden directory with a symbolic
// link to each; see journal/quotas.md. The functions run inside a Storage job. A `path` is stored
// and normalized, and relative to that `root`.

#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "effects/file_system.h"

namespace godwit::files {

struct QuotaPathPage {
  std::vector<std::string> paths;  // A directory can be gone, or have no quota any more.
  std::string next;                // Empty for the last page.
};

SystemResult<> AddToQuotaIndex(FileSystem& file_system, Descriptor root, const std::string& path);
bool IsInQuotaIndex(FileSystem& file_system, Descriptor root, const std::string& path);
SystemResult<QuotaPathPage> ListQuotaIndex(FileSystem& file_system, Descriptor root,
                                           const std::string& start_after, std::size_t max_count);

// Calls `rename_directory`, and makes the index of each of `share_paths` follow. It has both paths
// meanwhile, so a crash loses no entry. All paths are absolute, and each share contains both
// others.
SystemResult<> RenameInQuotaIndexes(FileSystem& file_system,
                                    std::span<const std::string> share_paths,
                                    std::string_view old_path, std::string_view new_path,
                                    absl::FunctionRef<SystemResult<>()> rename_directory);

// Precedes the deletion of a directory that is no share's root any more. Returns true if it is
// empty now, because it had nothing but the list of its quotas.
SystemResult<bool> RemoveUnusedQuotaIndex(FileSystem& file_system, Descriptor directory);

}  // namespace godwit::files
