#pragma once

// The storage calls for a recycle bin's directories. Each runs inside a Storage job, with the
// daemon's credentials, and completes a call of itself that was interrupted. A `directory` is open
// for reading.
//
// A *copy* is the directory in a bin that stands for an *original* on a deleted path.

#include <string>

#include "file_store/entry_jobs.h"
#include "file_store/recycle_bin_format.h"

namespace godwit::files {

// Returns true if a bin's directory at `path` needs no PrepareBinDirectory.
// Requires: location.permissions.
bool IsBinDirectoryIntact(const Location& location, RecycleBinPath path);

// Gives a bin's own directory its marker and permissions, and makes a copy private to its user.
// Fails with permission_denied for a user's directory that somebody else has created.
SystemResult<> PrepareBinDirectory(FileSystem& file_system, Descriptor directory,
                                   RecycleBinPath path);

// Returns true if the directory at `entry` is the copy of `original`, or can become that.
// An empty name stands for `entry.directory` itself.
SystemResult<bool> IsCopyOf(FileSystem& file_system, const EntryName& entry, FileIdentity original);
SystemResult<> SetOriginal(FileSystem& file_system, Descriptor directory, FileIdentity original);
// Follows the removal of the original, so that a later directory with its ID gets another copy.
SystemResult<> ClearOriginal(FileSystem& file_system, const std::string& copy_path);

// Gives `copy` the owner, permissions, attributes, streams and times of `original`.
SystemResult<> CopyDirectoryState(FileSystem& file_system, Descriptor original, Descriptor copy);

// Moves a file that is no directory. `target` is absent, or is another link of `file`. Does
// nothing, and returns false, unless `source` refers to `file`.
SystemResult<bool> MoveIntoBin(FileSystem& file_system, const EntryName& source,
                               const EntryName& target, FileIdentity file, ProjectQuotas* projects);

}  // namespace godwit::files
