#pragma once

#include "effects/file_system.h"

// Records through which descriptors of this process a FileSystem has changed a file since their
// latest sync, so that an exit need not sync the others. Thread-safe.
namespace godwit::platform {

// Follows the change.
void RecordChange(Descriptor file);

// A sync or close covers the changes that GetChangeCount has counted before it.
std::uint32_t GetChangeCount(Descriptor file);
void RecordSync(Descriptor file, std::uint32_t change_count);

bool MayHaveUnsyncedChanges(Descriptor file);

}  // namespace godwit::platform
