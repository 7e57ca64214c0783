#pragma once

// Ties a share to its storage. A host on which the volume is not mounted has another directory, or
// none, at the share's path; that directory lacks the ID.
//
// The ID is part of the name of an extended attribute of the share's directory, or of an
// empty file in it where the storage has no such attributes. Clients can reach neither. Nodes that
// store IDs at the same time therefore never overwrite each other's.

#include <cstdint>
#include <string>

#include "effects/file_system.h"

namespace godwit {

// The default accepts every directory.
struct VolumeIdentity {
  std::uint64_t id = 0;  // Random. Zero if the directory could not be written.
  // The cluster directory, if it was on the same volume. While that holds, it proves that the
  // volume is mounted, so the share's directory needs no ID and can be replaced.
  std::string colocated_path;

  friend bool operator==(const VolumeIdentity&, const VolumeIdentity&) = default;
};

// Stores `id` durably in the directory at `path`, unless the daemon may not write there.
SystemResult<VolumeIdentity> StoreVolumeId(FileSystem& file_system, const std::string& path,
                                           std::uint64_t id, const std::string& cluster_directory);

// Returns true if `directory`, which is on `device`, belongs to the volume.
SystemResult<bool> IsOnVolume(FileSystem& file_system, Descriptor directory, std::uint64_t device,
                              const VolumeIdentity& identity);

}  // namespace godwit
