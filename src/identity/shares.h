#pragma once

// Shares and their access lists. A list has only "*" and existing users and groups, spelled as
// their records.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "effects/volume_id.h"
#include "identity/records.h"

namespace godwit::identity {

using Access = proto::ShareAccessRequest::Access;

struct ShareDirectory {
  std::string path;  // Normalized.
  std::uint32_t gid = 0;
  std::uint64_t device = 0;
  bool is_mount_point = false;
};

inline constexpr std::uint32_t kMaxCacheAgeSeconds = 86'400;

inline std::chrono::seconds GetMaxCacheAge(const proto::ShareEntry& share) {
  constexpr std::uint32_t kDefaultSeconds = 10;
  return std::chrono::seconds(share.has_max_cache_age_seconds() ? share.max_cache_age_seconds()
                                                                : kDefaultSeconds);
}

inline std::optional<std::chrono::sys_seconds> GetTraverseBypassTime(
    const proto::ShareEntry& share) {
  if (!share.has_traverse_bypass_time()) return std::nullopt;
  return std::chrono::sys_seconds(std::chrono::seconds(share.traverse_bypass_time()));
}

inline VolumeIdentity GetVolumeIdentity(const proto::ShareEntry& share) {
  return {share.volume_id(), share.colocated_path()};
}

// Returns true if the absolute `path` is on another file system than its parent. Blocks.
SystemResult<bool> IsMountPoint(FileSystem& file_system, const std::string& path);

// Verifies that `path` is a directory, is reached without a symbolic link, and neither contains
// `cluster_directory` or one of `private_paths`, nor is inside those. Blocks.
RequestResult<ShareDirectory> InspectShareDirectory(FileSystem& file_system,
                                                    const std::string& path,
                                                    const std::string& cluster_directory,
                                                    std::span<const std::string> private_paths);

// The caller registers it in the same transaction; see volume_records.h.
RequestResult<> CreateShare(Records& records, const proto::ShareSetRequest& request,
                            const ShareDirectory& directory);
RequestResult<> UpdateShare(Records& records, const proto::ShareSetRequest& request, WallTime now);
RequestResult<> RemoveShare(Records& records, std::string_view name);

RequestResult<> SetShareAccess(Records& records, const proto::ShareAccessRequest& request);
void RevokeAllShareAccess(Records& records, const std::string& name);
void RenameInShareLists(Records& records, const std::string& old_name, const std::string& new_name);

}  // namespace godwit::identity
