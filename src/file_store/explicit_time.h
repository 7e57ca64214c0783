#pragma once

// When CephFS recovers a file, after an eviction or a restart of its metadata server, it raises the
// modification time to that of the last write. So a time that a client sets is also kept in an
// extended attribute. The functions with a FileSystem run inside a Storage job.

#include "base/wire_structure.h"
#include "file_store/extended_attributes.h"

namespace godwit::files {

inline constexpr char kExplicitTimeKey[] = "user.godwit.explicit_time";

// The value of kExplicitTimeKey, in Unix nanoseconds.
struct ExplicitTime {
  // Returns the modification time of a file for which the storage reports `stored_time`.
  FileTime CorrectTime(FileTime stored_time) const;

  Le64 time;
  // The last write before `time` was set lies between these.
  Le64 earliest_write_time;
  Le64 latest_write_time;
};

// FileSystem::SetTimes. Returns true if it may have changed an extended attribute.
SystemResult<bool> SetExplicitTimes(FileSystem& file_system, const MountInfo& mount,
                                    Descriptor file, std::optional<FileTime> access_time,
                                    std::optional<FileTime> modification_time);

// Precedes a change of data, whose host's clock can be behind. Returns true as above.
SystemResult<bool> ClearExplicitTime(FileSystem& file_system, const MountInfo& mount,
                                     Descriptor file);

}  // namespace godwit::files
