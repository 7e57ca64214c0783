#pragma once

// Locks and cached names are keyed by file system ID and inode number. Two IDs for one file would
// make its locks independent, and one ID for two file systems would confuse their files. So a
// directory is served only while its record is registered: a node has compared it with all others.

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "effects/volume_id.h"
#include "identity/records.h"

namespace godwit::identity {

// The directory of a share, or the mount point of a volume inside a share.
struct VolumeRoot {
  bool IsNested() const { return share_name.empty(); }
  bool HasSameRecord(const VolumeRoot& other) const {
    return share_name == other.share_name && path == other.path;
  }

  std::string share_name;
  std::string path;  // Normalized.
  std::uint32_t file_system_id = 0;
  VolumeIdentity volume;
  bool is_mount_point = false;
  bool is_second_mount = false;  // It can be on another device than the other roots of its ID.
  // False for a record from an earlier release, or from a backup that lacks a later registration.
  bool is_registered = false;

  friend bool operator==(const VolumeRoot&, const VolumeRoot&) = default;
};

// Returns `share="NAME"` or `the volume at path="PATH"`.
std::string DescribeRoot(const VolumeRoot& root);

inline bool IsPathAtOrBelow(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// Does not see the changes that `records` has collected.
std::vector<VolumeRoot> ListVolumeRoots(const Records& records);

// Changes if the result of ListVolumeRoots does, and decodes no root.
std::uint64_t HashVolumeRoots(const Records& records);

// Returns every ID that this cluster has ever registered.
std::set<std::uint32_t> ListIssuedFileSystemIds(const Records& records);

// Returns true if the directory of `root` was last registered with its present ID, and has had a
// record ever since. A restore has then changed nothing about that ID.
bool HasUnchangedId(const Records& records, const VolumeRoot& root);

// `revision` is random and not zero. Requires: the shares of `roots` exist.
void PutRegisteredRoots(Records& records, const std::vector<VolumeRoot>& roots,
                        std::uint64_t revision);
// Says that the directory which had `pruned_ids` has `volume_id`. No restore undoes that.
void PutVolumeSuccessor(Records& records, const std::set<std::uint64_t>& pruned_ids,
                        std::uint64_t volume_id);
void DeleteNestedRoot(Records& records, const VolumeRoot& root);

}  // namespace godwit::identity
