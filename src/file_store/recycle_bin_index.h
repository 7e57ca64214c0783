#pragma once

// The paths of the *inner* bins, those of the volumes and quotas inside shares, by which the expiry
// finds them. The index is in the cluster directory, where no client changes it, and no share's
// quota limits it. The functions run inside a Storage job.

#include <set>
#include <string>

#include "effects/file_system.h"

namespace godwit::files {

// A `path` is that of a bin, or, with a final '/', the root of a share that has been searched for
// bins. It is absolute and as stored.
SystemResult<> AddToBinIndex(FileSystem& file_system, const std::string& cluster_directory,
                             const std::string& path);
SystemResult<> RemoveFromBinIndex(FileSystem& file_system, const std::string& cluster_directory,
                                  const std::string& path);
SystemResult<std::set<std::string>> ReadBinIndex(FileSystem& file_system,
                                                 const std::string& cluster_directory);

// Returns the time with which the storage stamps a change of the index. Fails with
// operation_not_supported on CephFS, which takes that from this host.
SystemResult<WallTime> ReadStorageClock(FileSystem& file_system,
                                        const std::string& cluster_directory);

}  // namespace godwit::files
