#pragma once

#include <memory>
#include <string>

#include "effects/file_system.h"
#include "platform/storage/call_limiter.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

// Returns false if `path` does not exist.
bool IsOnFuse(const std::string& path);

// As CreateLinuxFileSystem. Unless `limiter` is null, every call that reaches the storage runs
// through it.
std::unique_ptr<FileSystem> CreateLimitedFileSystem(LeaseGuard* lease_guard, CallLimiter* limiter);

}  // namespace godwit::platform
