#pragma once

#include "files/handles/handle_table.h"
#include "volumes/share_directory.h"

namespace godwit::files {

// Returns true if `directory`, which is at the path of `root` but on another device, belongs to a
// copy of that root's volume. A copy has the volume ID too, but other inode numbers. Network
// storage that is only mounted again keeps them.
Task<bool> IsOnCopiedVolume(Storage& storage, const HandleTable& handles, const ShareRoot& root,
                            const ShareDirectory& directory);

}  // namespace godwit::files
