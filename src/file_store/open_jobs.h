#pragma once

// The blocking steps of the open of an existing file. Each runs inside a Storage job.

#include "file_store/entry_value.h"
#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

// Opens the file of `location`, which is `name` in `base`, or `base` itself if `name` is empty.
SystemResult<Descriptor> OpenAsUser(FileSystem& file_system, const Tree& tree, OpenMode mode,
                                    const Location& location, Descriptor base,
                                    const std::string& name);

// Returns kRetry if the name no longer refers to the file of `location`.
Status VerifyName(FileSystem& file_system, const Location& location);

// Opens the entry as the tree's user, unless `location` has a descriptor, and reads its current
// state. Fails with kRetry if the name has another file. Returns true if it has replaced the
// permissions, which the caller must then check again. With `rereads_descriptor`, it does not rely
// on the change time for the security descriptor.
Result<bool> RefreshLocation(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                             OpenMode mode, bool rereads_descriptor, Location& location);

// These four change the open file of `location`, and update its metadata and attributes.
Status PrepareOverwrite(FileSystem& file_system, const Tree& tree, const OpenOptions& options,
                        Location& location);
Status RemoveContent(FileSystem& file_system, const Tree& tree, Location& location);
void StoreCreationTime(FileSystem& file_system, Location& location);
Status StartModificationTracking(FileSystem& file_system, Location& location);

// Returns the file's metadata and attributes after `update`. Storage without extended attributes
// ignores the part of it that needs them.
Result<EntryValue> ApplyAttributes(const ExtendedAttributes& file, const AttributeUpdate& update,
                                   bool is_new_file = false);

}  // namespace godwit::files
