#pragma once

#include "files/context.h"

namespace godwit::files {

// Makes the handle's completed writes durable, and the name through which they are reached.
// Requires: the caller holds a HandleTable::Call, or is closing the handle.
Task<Status> SyncHandle(Context& context, Handle& handle);

// Records a modification of the file's data, even one that failed, since a part may have applied.
inline void MarkWritten(CachedDescriptor& entry) {
  ++entry.write_count;
  entry.handle.is_modified = true;
}

}  // namespace godwit::files
