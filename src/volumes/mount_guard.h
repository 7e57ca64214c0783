#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/task.h"
#include "effects/file_system.h"

namespace godwit::files {

// Is asked before a share is served through a mount, and fails with the cause if the node's death
// would not stop its writes there. An empty one admits every mount.
using MountGuard = std::function<Task<Result<void, std::string>>(std::uint64_t device, MountInfo)>;

}  // namespace godwit::files
