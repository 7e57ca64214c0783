#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

SystemResult<std::vector<MountEntry>> ReadMountTable();

// `mount_id` is from statx. Fails with no_such_device if that mount has been detached.
SystemResult<MountInfo> ReadMountInfo(std::uint64_t mount_id);

}  // namespace godwit::platform
