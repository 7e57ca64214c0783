#pragma once

// What next_release.cmake inserts into the server needs these.

#include <atomic>

#include "cluster_log/cluster_version.h"

inline constexpr godwit::cluster_log::ClusterVersion kCurrentVersion{5};
inline constexpr godwit::cluster_log::ClusterVersion kNextVersion{6};
inline constexpr int kNextModuleOffset = 100;

inline std::atomic<bool> is_next_version_final = false;

inline void SetClusterVersion(godwit::cluster_log::ClusterVersion version) {
  is_next_version_final = version >= kNextVersion;
}

inline bool UsesNextVersion() { return is_next_version_final; }
