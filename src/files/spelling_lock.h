#pragma once

#include "files/names.h"
#include "files/share_roots.h"
#include "records/lock_service.h"

namespace godwit::files {

// Network storage returns a directory in several parts. A rename from "a" to "A" between two of
// them can move the entry from an unread part into one that was read, so that the scan has neither
// name. On such storage a listing therefore holds this lock of `directory` shared for each page,
// and a rename that changes a name's case holds it exclusively.
//
// Requires: the caller's permit is revocable, and it takes no name lock while it holds this one.
inline Task<records::ScopedLock> LockSpellings(records::LockService& locks, const Tree& tree,
                                               records::RecordKey directory,
                                               locking::RangeMode mode) {
  if (tree.root->mount.info.is_local) co_return {};
  const locking::NameHash hash{HashName("/spellings")};  // No entry has this name.
  co_return co_await locks.LockName(
      records::MakeNameKey(directory.file_system_id, directory.inode, hash), mode);
}

}  // namespace godwit::files
