#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

// Returns the space of `file`'s file system, limited by its quotas for `uid` and `gid`. The file
// system's reserve for root is not available.
SystemResult<SpaceUsage> ReadSpaceUsage(Descriptor file, std::uint32_t uid, std::uint32_t gid);

// Gives up CAP_SYS_RESOURCE, with which writes would exceed quotas and use that reserve.
// Requires: the process has one thread, and has raised its resource limits.
SystemResult<> DropQuotaExemption();

}  // namespace godwit::platform
