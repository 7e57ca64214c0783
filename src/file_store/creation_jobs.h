#pragma once

// The blocking steps of a creation. Each runs inside a Storage job.

#include "file_store/entry_value.h"
#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

// Creates the entry, and stores its descriptor and metadata in `location`. It is to have
// `location.permissions` if they are present, and otherwise GetInheritedMode. A directory gets them
// here. A file has the creation marker, and gets them from CompleteEntry.
SystemResult<> CreateEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           const OpenOptions& options, Location& location);

// Returns true if the existing entry is the result of the create `create_id`. With `can_adopt`, an
// empty file that has its creation marker and no ID gets that one.
SystemResult<bool> MatchCreateId(FileSystem& file_system, const Location& location,
                                 std::string_view create_id, bool can_adopt);

// What PrepareNewFile has written.
struct PreparedFile {
  SystemResult<StoredAttributes> attributes = Fail(std::errc::operation_not_supported);
  bool has_permissions = false;  // All but their mode.
};

// Makes those calls of CompleteEntry that leave a file's creation marker, and so can precede the
// grant. CompleteEntry reports their errors. Requires: `location.descriptor` is open.
PreparedFile PrepareNewFile(FileSystem& file_system, const std::optional<AttributeUpdate>& update,
                            const Location& location);

// Follows the grant: stores a file's permissions, clears its creation marker, and applies `update`.
// Opens the entry again if `location` has lost its descriptor.
Result<EntryValue> CompleteEntry(FileSystem& file_system, DescriptorCloser& closer,
                                 const Tree& tree, const std::optional<AttributeUpdate>& update,
                                 Location& location,
                                 std::optional<PreparedFile> prepared = std::nullopt);

}  // namespace godwit::files
