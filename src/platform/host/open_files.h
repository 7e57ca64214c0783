#pragma once

#include "base/time.h"
#include "effects/file_system.h"

namespace godwit::platform {

// Syncs the open files through which this process may have unsynced changes, and the network file
// systems of its open files and directories. Requires: no thread starts a write.
SystemResult<> SyncOpenFiles();

// Closes the files on network storage concurrently, for at most `timeout`. An exit would close them
// one at a time. Requires: this process has published its death, and exits next.
void CloseOpenFiles(Duration timeout);

}  // namespace godwit::platform
