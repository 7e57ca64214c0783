#pragma once

// Quotas of directories, which the storage itself keeps and enforces; see journal/quotas.md. The
// functions run inside a Storage job. A `path` is stored and normalized, and relative to a share's
// `root`.

#include <string>
#include <vector>

#include "volumes/share_roots.h"

namespace godwit::files {

struct QuotaPage {
  std::vector<std::pair<std::string, Quota>> quotas;  // By path.
  std::string next;                                   // Empty for the last page.
};

// Returns true for the types of storage whose quotas FindQuotaRoot can see.
bool CanHaveQuotas(const MountInfo& mount);

// Returns the nearest directory at or above `path` that has a quota of its own, or else `top_path`.
// Both paths are absolute, and on `mount`.
SystemResult<std::string> FindQuotaRoot(FileSystem& file_system, ProjectQuotas* projects,
                                        const MountInfo& mount, const std::string& top_path,
                                        std::string path);

// Fails with operation_not_supported if the volume has no such quotas.
SystemResult<> SetQuota(FileSystem& file_system, const ShareRoot& root, const std::string& path,
                        std::uint64_t limit_bytes);

// Lists the quotas that SetQuota has set, unless a direct rename has changed their paths.
SystemResult<QuotaPage> ListQuotas(FileSystem& file_system, const ShareRoot& root,
                                   const std::string& start_after);

}  // namespace godwit::files
