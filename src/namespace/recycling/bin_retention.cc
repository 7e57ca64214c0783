#include "namespace/recycling/bin_retention.h"

#include <algorithm>
#include <utility>

#include "file_store/names.h"

namespace godwit::files {

bool ShareRetention::HasTopDirectory(std::string_view directory_path) const {
  return directory_path == path || (has_home_directories && GetParentPath(directory_path) == path);
}

std::uint32_t GetRetentionDays(std::span<const ShareRetention> shares,
                               std::string_view directory_path, bool is_inner) {
  std::uint32_t days = 0;
  std::pair<std::size_t, std::uint32_t> nearest_share;  // The size of its path, and its period.
  for (const ShareRetention& share : shares) {
    if (is_inner ? !IsAtOrBelow(directory_path, share.path)
                 : !share.HasTopDirectory(directory_path)) {
      continue;
    }
    days = std::max(days, share.recycle_days);
    nearest_share = std::max(nearest_share, {share.path.size(), share.recycle_days});
  }
  return is_inner && nearest_share.second == 0 ? 0 : days;
}

}  // namespace godwit::files
