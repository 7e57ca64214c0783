#pragma once

// Corrections for the direct transfers of Linux's network file systems, which depend on what this
// host has cached of a file. See "Host caches" in docs/internals/storage.md.

#include <absl/functional/function_ref.h>

#include "effects/file_system.h"

namespace godwit::platform {

// Excludes RunWithoutDirectFlag on `file`, during which a read would use the page cache.
class DirectReadLock {
 public:
  explicit DirectReadLock(Descriptor file);
  DirectReadLock(const DirectReadLock&) = delete;
  DirectReadLock& operator=(const DirectReadLock&) = delete;
  ~DirectReadLock();

 private:
  Descriptor file_;
};

// Runs `write` while `file` lacks O_DIRECT. If a direct write on FUSE fails beyond the cached size,
// the kernel truncates the file to that size, and so removes what other hosts have appended.
// Without the flag it sends the same bytes to the server, whose descriptor remains direct.
SystemResult<> RunWithoutDirectFlag(Descriptor file, absl::FunctionRef<SystemResult<>()> write);

// Reads a byte of `file`, which has O_DIRECT. While a file is open for writing, the NFS client
// attributes each change to its own writes, and keeps its cached extended attributes, unless the
// file's latest transfer on this host was direct.
void SelectDirectNfsMode(Descriptor file);

}  // namespace godwit::platform
