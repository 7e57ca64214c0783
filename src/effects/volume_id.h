#pragma once

// Ties a share to its storage. A host on which the volume is not mounted has another directory, or
// none, at the share's path; that directory lacks the ID.
//
// The ID is part of the name of an extended attribute of the share's directory, or of an
// empty file in it where the storage has no such attributes. Clients can reach neither. Nodes that
// store IDs at the same time therefore never overwrite each other's.

#include <cstdint>
#include <map>
#include <set>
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

// The absolute paths that the cluster has recorded.
struct RootPaths {
  std::set<std::string, std::less<>> shares;
  std::set<std::string, std::less<>> nested_volumes;  // Mount points inside shares.
};

// Maps the path of a share's root to each that it has in another mount, and each of those back.
using RootAliases = std::multimap<std::string, std::string, std::less<>>;

// Asks every node which of `file_system_ids` its clients use on the device of a directory.
struct VolumeUseQuery {
  std::string path;
  VolumeIdentity volume;
  std::uint64_t inode = 0;
  std::set<std::uint32_t> file_system_ids;
  bool needs_all_nodes = true;  // Otherwise the nodes that do not answer at once are ignored.
  // Names the guard that no node has begun to use one of `guarded_ids` since its answer.
  std::uint64_t guard_id = 0;
  std::set<std::uint32_t> guarded_ids;
};

struct VolumeUse {
  std::set<std::uint32_t> ids_on_device;
  std::map<std::uint32_t, std::string> ids_on_other_devices;  // With the path of one root.
  // Those of `ids_on_other_devices` that are not in use on another mount of the same storage.
  std::set<std::uint32_t> copied_ids;
  // Those of durable handles that no node has open, as after a crash. Their devices are unknown.
  std::set<std::uint32_t> placeholder_ids;
};

// Like FileSystem::OpenRoot, but fails if the normalized `path` has a symbolic link.
SystemResult<Descriptor> OpenRootWithoutLinks(FileSystem& file_system, const std::string& path);

// Stores `id` durably in the directory at `path`, unless the daemon may not write there.
SystemResult<VolumeIdentity> StoreVolumeId(FileSystem& file_system, const std::string& path,
                                           std::uint64_t id, const std::string& cluster_directory);

// Removes an ID that no record has. One that remains is harmless.
void RemoveVolumeId(FileSystem& file_system, const std::string& path, std::uint64_t id);

// If the directory has so many ID attributes that they could crowd out its ACL, returns those that
// are not in `recorded_ids`. Until then, a removed share's handles stay valid.
std::set<std::uint64_t> ListSurplusVolumeIds(FileSystem& file_system, const std::string& path,
                                             const std::set<std::uint64_t>& recorded_ids);

// Returns true if `directory`, which is on `device`, belongs to the volume.
SystemResult<bool> IsOnVolume(FileSystem& file_system, Descriptor directory, std::uint64_t device,
                              const VolumeIdentity& identity);

}  // namespace godwit
