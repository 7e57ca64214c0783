#pragma once

#include <cstdint>

namespace godwit::names {

// Set in the file system ID of a previous version, whose other bits are a hash.
inline constexpr std::uint32_t kVersionIdFlag = std::uint32_t{1} << 31;

// Returns true if `id` is `volume_id`, or can belong to one of that volume's previous versions.
constexpr bool IsVolumeOrVersion(std::uint32_t id, std::uint32_t volume_id) {
  return id == volume_id || (id & kVersionIdFlag) != 0;
}

}  // namespace godwit::names
