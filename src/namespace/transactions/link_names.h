#pragma once

// The candidate names in a link's state. A rename lists all of them before its storage calls, and
// keeps one afterwards. If it cannot, because its node dies, another node does.

#include "file_store/location.h"
#include "locking/link.h"

namespace godwit::files {

// Requires: the entry exists.
inline locking::LinkName GetLinkName(const Location& location) {
  return {location.GetLinkHash(*location.metadata), location.path, location.parent.metadata.inode,
          location.parent.ancestors};
}

// Returns as much of the location as its entry's lock requires.
inline Location MakeEntryAddress(std::uint32_t file_system_id, const locking::LinkName& name) {
  return {.path = name.path,
          .parent = {.file_system_id = file_system_id,
                     .metadata = {.inode = name.parent_inode},
                     .path = std::string(GetParentPath(name.path)),
                     .ancestors = name.ancestors}};
}

}  // namespace godwit::files
