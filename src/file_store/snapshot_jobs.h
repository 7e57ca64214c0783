#pragma once

// The storage's snapshots; see journal/previous-versions.md. The functions that take a FileSystem
// run inside a Storage job.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "effects/file_system.h"
#include "file_store/types.h"

namespace godwit::files {

inline constexpr char kCephSnapshotDirectory[] = ".snap";

// Returns the date and time in a name such as "autosnap_2027-01-31_12:00:00_hourly", as UTC.
std::optional<VersionTime> FindTimeInName(const std::string& name);

// The copy of a share's root in one snapshot is at `path` + `suffix`.
struct SnapshotAddress {
  std::string path;  // Absolute. That of the entry in the directory of snapshots.
  std::string suffix;
};

// A share's root, as these functions need it.
struct SnapshotSource {
  Descriptor root;
  std::string root_path;
};

// Lists `directory` of the first of `base_paths` that has it. The first is the share's root, and
// the others are its ancestors, which count only on the same volume.
SystemResult<std::map<VersionTime, SnapshotAddress>> ListSnapshots(
    FileSystem& file_system, const SnapshotSource& source,
    const std::vector<std::string>& base_paths, const std::string& directory);

// Fails with no_such_file_or_directory if a newer snapshot has taken the name since the listing.
SystemResult<Descriptor> OpenSnapshotRoot(FileSystem& file_system, const SnapshotSource& source,
                                          const SnapshotAddress& address, VersionTime time);

// Takes the CephFS snapshot `prefix` + `label` of `root` unless it exists, and keeps it and the
// `count` - 1 with that prefix whose labels precede it. A later label stems from another clock, so
// that snapshot is neither counted nor removed. At the storage's limit, the new snapshot replaces
// the oldest; if fewer than `count` then remain, this fails with too_many_links.
//
// The snapshots of ancestors count toward that limit, so a removal may make no room. That sets
// `is_above_limit`, which prevents further replacements until a snapshot has been taken.
SystemResult<> RotateCephSnapshots(FileSystem& file_system, Descriptor root,
                                   const std::string& prefix, const std::string& label,
                                   std::size_t count, bool& is_above_limit);

}  // namespace godwit::files
