#include "files/naming_rules.h"

#include "files/access_rules.h"
#include "files/context.h"
#include "files/share_roots.h"

namespace godwit::files {
// The storage can have ACLs of its own kind, as NFS has, or be read-only. FUSE would need a request
// to tell, and the file systems behind it have only the permissions that this daemon reads.
Task<Status> CheckStorageWriteAccess(Context& context, const Tree& tree, Directory& directory) {
  if (directory.permissions.value().is_stored || OwnsFilesOfRoot(tree) || tree.root->is_on_fuse)
    co_return Status::kSuccess;
  Status status = co_await context.resolver.OpenDirectory(tree, directory);
  if (status != Status::kSuccess) co_return status;
  const SystemResult<> writable = co_await context.storage.Run(
      MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode), JobLength::kShort,
      [&](FileSystem& file_system) {
        file_system.SetCredentials(tree.options.credentials);
        return file_system.CheckWriteAccess(*directory.descriptor);
      });
  directory.descriptor = {};
  if (!writable && IsRemovalError(writable.error())) {
    context.directory_descriptors.DiscardDescriptor(directory.path);
    co_return Status::kRetry;
  }
  status = ToStatus(writable);
  directory.is_write_refused = status == Status::kAccessDenied;
  co_return directory.is_write_refused ? Status::kSuccess : status;
}

Result<std::optional<FilePermissions>> AuthorizeNaming(const Tree& tree, const Location& source,
                                                       const Location& target, bool is_hard_link,
                                                       bool is_replacing) {
  if (tree.root->IsInSnapshots(source.path) || tree.root->IsInSnapshots(target.path) ||
      tree.root->CanReceiveSnapshots(target.path)) {
    return Fail(Status::kAccessDenied);
  }
  const FileMetadata& metadata = source.metadata.value();
  if (!CanAddEntry(tree, target.parent, IsDirectory(metadata)) ||
      (is_replacing && !GrantAccess(tree, target, AccessMask::kDelete))) {
    return Fail(Status::kAccessDenied);
  }
  const FilePermissions& permissions = source.permissions.value();
  if (is_hard_link) {
    // As in Windows. A link would keep a file, and its quota, after its owner has deleted it.
    if (HasAny(GetOwnAccess(tree, permissions), AccessMask::kWriteAttributes)) return std::nullopt;
    return Fail(Status::kAccessDenied);
  }
  const bool is_save = is_replacing && source.parent.GetKey() == target.parent.GetKey() &&
                       metadata.type == FileType::kRegular &&
                       target.metadata.value().type == FileType::kRegular;
  return is_save ? PlanReplacement(tree, source, target.permissions.value(),
                                   target.parent.permissions.value())
                 : std::nullopt;
}

}  // namespace godwit::files
