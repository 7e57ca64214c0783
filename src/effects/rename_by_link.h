#pragma once

#include "effects/file_system.h"

namespace godwit {

// The two steps of RenameWithoutReplacing, for the file `inode`, which is no directory.
SystemResult<> RenameByLink(FileSystem& file_system, Descriptor directory, const std::string& name,
                            std::uint64_t inode, Descriptor new_directory,
                            const std::string& new_name);

}  // namespace godwit
