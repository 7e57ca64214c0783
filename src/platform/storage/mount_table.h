#pragma once

#include "effects/file_system.h"

namespace godwit::platform {

// Sends no request to the storage. Fails with no_such_device if `file`'s mount has been detached.
SystemResult<MountInfo> ReadMountInfo(Descriptor file);

}  // namespace godwit::platform
