#pragma once

// The blocking steps of an open. Each runs inside a Storage job.

#include "files/location.h"
#include "files/tree.h"
#include "files/types.h"

namespace godwit::files {

// Returns the file's current metadata, or kRetry if the name no longer refers to it.
Result<FileMetadata> VerifyName(FileSystem& file_system, const Location& location);

// Creates the entry, a file with the creation marker, and stores its descriptor and metadata in
// `location`. It gets `location.permissions` if they are present, and otherwise GetInheritedMode.
SystemResult<> CreateEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           const OpenOptions& options, Location& location);

// Follows the grant: clears a file's creation marker or syncs a directory's name, and stores the
// DOS attributes.
Result<FileInfo> PrepareNewFile(FileSystem& file_system, const OpenOptions& options,
                                const Location& location);

// Follows the grant: calls VerifyName unless the open `follows_rename`, and overwrites the file if
// the disposition asks for that.
Result<FileInfo> PrepareExistingFile(FileSystem& file_system, const Tree& tree,
                                     const OpenOptions& options, const Location& location,
                                     bool follows_rename);

}  // namespace godwit::files
