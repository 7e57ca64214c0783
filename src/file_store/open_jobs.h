#pragma once

// The blocking steps of the open of an existing file. Each runs inside a Storage job.

#include "file_store/entry_value.h"
#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

// These three change the open file of `location`, and update its metadata and attributes.
Status PrepareOverwrite(FileSystem& file_system, const Tree& tree, const OpenOptions& options,
                        Location& location);
Status RemoveContent(FileSystem& file_system, const Tree& tree, bool has_streams,
                     Location& location);
void StoreCreationTime(FileSystem& file_system, Location& location);

// Returns the file's metadata and attributes after `update`. Storage without extended attributes
// ignores the part of it that needs them.
Result<EntryValue> ApplyAttributes(const ExtendedAttributes& file, const AttributeUpdate& update,
                                   bool is_new_file = false);

}  // namespace godwit::files
