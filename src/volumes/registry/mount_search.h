#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "effects/file_system.h"

namespace godwit::identity {

// Shared by the searches of one registration.
struct MountProbe {
  std::uint64_t volume_id = 0;           // Random.
  std::atomic<bool> is_expired = false;  // Another thread sets it to end the searches.
};

enum class SearchOutcome : std::uint8_t {
  kFound,
  kAbsent,
  kIncomplete,  // The mount is too large or too slow, or an entry gave an error.
};

// Searches the mount at `mount_path`, breadth first, for a directory that has `suffix` below it
// with the probe's volume ID. A match on `excluded_device` does not count. It blocks.
SystemResult<SearchOutcome> SearchMount(FileSystem& file_system, const std::string& mount_path,
                                        const std::string& suffix, const MountProbe& probe,
                                        std::uint64_t excluded_device);

}  // namespace godwit::identity
