#pragma once

#include <cstddef>

#include "storage/slow/inode_table.h"
#include "storage/slow/request.h"

namespace godwit::slow_storage {

inline constexpr std::size_t kMaxTransferSize = 1 << 20;

// Executes `request` on the backing file system. No reply lets the kernel cache a name, an
// attribute or data. A new file belongs to the caller. With `is_short`, a read, write or listing
// transfers only half of the requested size. Thread-safe.
Reply ExecuteRequest(InodeTable& inodes, const Request& request, bool is_short);

}  // namespace godwit::slow_storage
