#pragma once

#include <memory>

#include "effects/file_system.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

// Returns a FileSystem for the calling thread, whose ThreadCredentials it changes. Unless
// `lease_guard` is null, every system call that modifies a file or a name waits for the lease.
// Requires: the process's umask is 0.
std::unique_ptr<FileSystem> CreateLinuxFileSystem(LeaseGuard* lease_guard);

// Checks the thread's permission to open `file`, a descriptor of OpenMode::kPath, in `mode`.
SystemResult<> CheckAccess(Descriptor file, OpenMode mode);

// Opens the file of the descriptor `file` again.
SystemResult<Descriptor> OpenAgain(Descriptor file, OpenMode mode, IoMode io_mode);

}  // namespace godwit::platform
