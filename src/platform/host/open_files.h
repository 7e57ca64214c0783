#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

// Syncs the regular files that this process has open for writing, and the network file systems of
// its open files and directories. Requires: no thread starts a write.
SystemResult<> SyncOpenFiles();

}  // namespace godwit::platform
