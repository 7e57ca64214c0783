#include "file_store/access_rules.h"
#include "namespace/resolution/path_resolver.h"
#include "volumes/share_roots.h"

namespace godwit::files {

// The storage can have ACLs of its own kind, as NFS has, or be read-only. FUSE would need a request
// to tell, and the file systems behind it have only the permissions that this daemon reads.
Task<Status> PathResolver::CheckStorageWriteAccess(const Tree& tree, Directory& directory) {
  if (directory.is_write_refused || directory.permissions.value().is_stored ||
      CanOverridePosix(tree) || tree.root->is_on_fuse)
    co_return Status::kSuccess;
  Status status = co_await OpenDirectory(tree, directory);
  if (status != Status::kSuccess) co_return status;
  const SystemResult<> writable =
      co_await storage_.Run(MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode),
                            JobLength::kShort, [&](FileSystem& file_system) {
                              file_system.SetCredentials(tree.options.credentials);
                              return file_system.CheckWriteAccess(*directory.descriptor);
                            });
  directory.descriptor = {};
  if (!writable && IsRemovalError(writable.error())) {
    descriptors_.DiscardDescriptor(directory.path);
    co_return Status::kRetry;
  }
  status = ToStatus(writable);
  directory.is_write_refused = status == Status::kAccessDenied;
  co_return directory.is_write_refused ? Status::kSuccess : status;
}

}  // namespace godwit::files
