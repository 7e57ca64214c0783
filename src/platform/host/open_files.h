#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

// Syncs the regular files that this process has open for writing, except on local file systems, and
// the file systems of those and of its open directories. Requires: no thread starts a write.
SystemResult<> SyncOpenRemoteFiles();

}  // namespace godwit::platform
