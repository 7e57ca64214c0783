#pragma once

#include <cstdint>
#include <string>

#include "effects/file_system.h"

namespace godwit::identity {

enum class SearchOutcome : std::uint8_t {
  kFound,
  kAbsent,
  kIncomplete,  // The mount has more entries than the search examines.
};

// Searches the mount at `mount_path`, breadth first, for a directory that has `suffix` below it
// with the volume ID `probe_id`. It blocks.
SystemResult<SearchOutcome> SearchMount(FileSystem& file_system, const std::string& mount_path,
                                        const std::string& suffix, std::uint64_t probe_id);

}  // namespace godwit::identity
