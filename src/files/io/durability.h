#pragma once

#include "files/context.h"

namespace godwit::files {

// Makes the handle's completed writes durable, and the name through which they are reached. With
// `is_forced` it syncs the file even if the handle has no unsynced writes.
// Requires: the caller holds a HandleTable::Call, or is closing the handle.
Task<Status> SyncHandle(Context& context, Handle& handle, bool is_forced = false);

// Makes the data of the handle's file durable, whichever handle wrote it, before the file gets a
// new name. `file` is readable or writable. Fails while any handle of the file has lost writes.
Task<Status> SyncAllWrites(Context& context, Handle& handle, OwnedDescriptor file);
// The same for a handle whose own descriptor can have OpenMode::kPath.
Task<Status> SyncThroughNewDescriptor(Context& context, Handle& handle);

}  // namespace godwit::files
