#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

// Syncs the open files through which this process may have unsynced changes, and the network file
// systems of its open files and directories. Requires: no thread starts a write.
SystemResult<> SyncOpenFiles();

}  // namespace godwit::platform
