#pragma once

// For how long a recycle bin keeps its files if shares overlap. Paths are absolute.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace godwit::files {

struct ShareRetention {
  // Returns true if the share's users have their own bin in the directory at `directory_path`.
  bool HasTopDirectory(std::string_view directory_path) const;

  std::string path;
  bool has_home_directories = false;
  std::uint32_t recycle_days = 0;
};

// Returns the longest period of the shares that use the bin of `directory_path`. It is zero, and
// nothing expires, if the nearest shares have no bin.
std::uint32_t GetRetentionDays(std::span<const ShareRetention> shares,
                               std::string_view directory_path, bool is_inner);

}  // namespace godwit::files
