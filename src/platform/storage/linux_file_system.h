#pragma once

#include <memory>

#include "effects/file_system.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

// Returns a FileSystem for the calling thread, whose ThreadCredentials it changes. Unless
// `lease_guard` is null, every system call that modifies a file or a name waits for the lease.
// Requires: the process's umask is 0.
std::unique_ptr<FileSystem> CreateLinuxFileSystem(LeaseGuard* lease_guard);

// These two split an OpenFile in `mode`, given a descriptor of OpenMode::kPath. The first checks
// the thread's permissions; the second gives `file` that mode.
SystemResult<> CheckAccess(Descriptor file, OpenMode mode);
SystemResult<> ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode);

}  // namespace godwit::platform
