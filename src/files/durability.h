#pragma once

#include "files/context.h"

namespace godwit::files {

// Makes the handle's completed writes durable, and the name through which they are reached.
// Requires: the caller holds a HandleTable::Call, or is closing the handle.
Task<Status> SyncHandle(Context& context, Handle& handle);

// Returns false if every write through another handle of the file has been synced. A directory's
// unsynced writes are its names.
Task<bool> MayHaveUnsyncedWrites(Context& context, const Handle& handle);

// Makes the data of the handle's file durable, whichever handle wrote it, before the file gets a
// new name. `file` is readable. Fails while any handle of the file has lost writes.
Task<Status> SyncAllWrites(Context& context, Handle& handle, Descriptor file);

}  // namespace godwit::files
