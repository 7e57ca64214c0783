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
  // Returns the modification time that `file` had before any recovery.
  FileTime CorrectTime(const FileMetadata& file) const;

  Le64 time;
  // If a write gave the file its previous time, it lies between these.
  Le64 earliest_write_time;
  Le64 latest_write_time;
  // Every earlier write precedes `change_time`. A program that sets the time directly on the
  // storage also sets the access time, and a recovery does not. Version 0.3.0 stored neither field.
  Le64 change_time;
  Le64 access_time;
};

std::optional<ExplicitTime> DecodeExplicitTime(std::string value);

// FileSystem::SetTimes. Returns true if it may have changed an extended attribute.
SystemResult<bool> SetExplicitTimes(FileSystem& file_system, const MountInfo& mount,
                                    Descriptor file, std::optional<FileTime> access_time,
                                    std::optional<FileTime> modification_time);

// Precedes a change of data, whose host's clock can be behind. Returns true as above.
SystemResult<bool> ClearExplicitTime(FileSystem& file_system, const MountInfo& mount,
                                     Descriptor file);

}  // namespace godwit::files
