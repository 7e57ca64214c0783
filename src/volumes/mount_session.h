#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "volumes/share_roots.h"

namespace godwit::files {

inline bool IsCephfs(const MountInfo& mount) {
  return mount.type == "ceph" || mount.type == "fuse.ceph-fuse";
}

// Fails unless the storage's servers still accept the mount of `root`. Follows each lookup or scan
// whose result is that a name is absent, before a client gets that result.
//
// A node can be fenced while its lease is valid. Its ceph-fuse then fails every getattr, and so a
// stat of an existing name, with ENOENT. While it is also cut off from the servers, it answers
// lookups from its cache, which lacks the names that other nodes have created since the fence.
// Reading this attribute is always a request to the metadata server.
inline Task<Status> ConfirmMountSession(Storage& storage, const ShareRoot& root) {
  if (!IsCephfs(root.mount.info)) co_return Status::kSuccess;
  // A root has no file system ID, and its path suffices to bound these jobs.
  const auto value =
      co_await storage.Run(MakePathJobKey(0, root.path), [&](FileSystem& file_system) {
        return file_system.ReadExtendedAttribute(*root.descriptor, "", "ceph.dir.rentries");
      });
  const bool is_answered = value || value.error() == std::errc::no_message_available;
  co_return is_answered ? Status::kSuccess : Status::kUnexpectedIoError;
}

}  // namespace godwit::files
