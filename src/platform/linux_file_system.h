#pragma once

#include <memory>

#include "effects/file_system.h"
#include "platform/lease_guard.h"

namespace godwit::platform {

// Returns a FileSystem for use by one thread, whose credentials it changes. Unless `lease_guard` is
// null, every system call that modifies a file or a name waits for the lease.
// Requires: the process's umask is 0.
std::unique_ptr<FileSystem> CreateLinuxFileSystem(LeaseGuard* lease_guard);

}  // namespace godwit::platform
