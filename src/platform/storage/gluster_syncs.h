#pragma once

#include <cstdint>

#include "effects/file_system.h"

namespace godwit::platform {

// Makes the earlier changes of names on a GlusterFS mount durable, which a directory's fsync does
// not. It syncs a change of a hidden file in the mount's root, which commits the bricks' journals.
SystemResult<> CommitGlusterJournal(std::uint64_t mount_id);

}  // namespace godwit::platform
