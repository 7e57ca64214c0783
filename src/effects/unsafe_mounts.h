#pragma once

#include <optional>
#include <string>

#include "effects/file_system.h"

namespace godwit {

// Returns why the mount of `directory` cannot keep the guarantees, as far as one host can see that.
// It blocks.
std::optional<std::string> FindMountDefect(FileSystem& file_system, Descriptor directory,
                                           const MountInfo& mount);

}  // namespace godwit
