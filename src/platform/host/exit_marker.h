#pragma once

#include "base/ids.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/unpublished_writes.h"

namespace godwit::platform {

// Shows the processes of one mount namespace that an incarnation's threads have all ended, while
// the kernel is still closing its descriptors. On FUSE each of those closes waits for a request.
//
// It holds two locks on the namespace's file. An exit or execve releases the process's lock when it
// closes this descriptor, and the open file's lock only after it has closed all of them.
// Requires: the process has one instance, and does not otherwise open that file.
class ExitMarker {
 public:
  // Precedes the opening of clients' files, because descriptors are closed in ascending order.
  ExitMarker();

  // After a failure, IsExiting never returns true for `self`. Nor does it if the process is killed
  // with `writes`, which the remaining closes could apply after those of a lock's next holder.
  void Register(Incarnation self, UnpublishedWrites& writes);
  // Requires: `incarnation` is that of another process.
  bool IsExiting(Incarnation incarnation) const;

 private:
  UniqueDescriptor file_;
};

}  // namespace godwit::platform
