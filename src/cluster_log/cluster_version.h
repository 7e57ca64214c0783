#pragma once

#include <cstdint>

namespace godwit::cluster_log {

// Says which messages, stored formats and SMB capabilities a cluster may use. A node sends, stores
// and advertises something new only once its view has the version that introduces it. It accepts
// whatever its program knows, because a peer can have read that view earlier. Zero stands for the
// releases up to 0.3.0.
enum class ClusterVersion : std::uint32_t {};

inline constexpr ClusterVersion kRelease04Version{4};
inline constexpr ClusterVersion kRelease05Version{5};

struct ClusterVersionRange {
  bool Contains(ClusterVersion version) const { return min <= version && version <= max; }

  ClusterVersion min{};
  ClusterVersion max{};
};

// Returns those that this program implements. For a rolling upgrade, a release that raises `max`
// keeps the previous release's in the range.
ClusterVersionRange GetSupportedVersions();

}  // namespace godwit::cluster_log
