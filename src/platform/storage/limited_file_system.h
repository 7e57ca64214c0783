#pragma once

#include <memory>
#include <string>

#include "effects/file_system.h"
#include "platform/storage/call_limiter.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

// Returns null if the file system of `cluster_directory` needs no limit, or cannot be opened.
std::unique_ptr<CallLimiter> CreateCallLimiter(const std::string& cluster_directory,
                                               std::size_t max_deferred_close_count);

// As CreateLinuxFileSystem. Unless `limiter` is null, every call on its device runs
// through it.
std::unique_ptr<FileSystem> CreateLimitedFileSystem(LeaseGuard* lease_guard, CallLimiter* limiter);

}  // namespace godwit::platform
