#include "namespace/transactions/naming_rules.h"

#include "file_store/access_rules.h"
#include "file_store/save_permissions.h"
#include "files/context.h"
#include "volumes/share_roots.h"

namespace godwit::files {
// The storage can have ACLs of its own kind, as NFS has, or be read-only. FUSE would need a request
// to tell, and the file systems behind it have only the permissions that this daemon reads.
Task<Status> CheckStorageWriteAccess(Context& context, const Tree& tree, Directory& directory) {
  if (directory.is_write_refused || directory.permissions.value().is_stored ||
      CanOverridePosix(tree) || tree.root->is_on_fuse)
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

Result<void> AuthorizeNaming(const Tree& tree, const Location& source, const Location& target,
                             bool is_hard_link, bool is_replacing) {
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
    if (HasAny(GetOwnAccess(tree, permissions), AccessMask::kWriteAttributes)) return {};
    return Fail(Status::kAccessDenied);
  }
  return {};
}

Task<std::optional<FilePermissions>> PlanSavePermissions(Context& context, const Tree& tree,
                                                         const Location& source,
                                                         const Location& target,
                                                         const std::string& target_path) {
  if (source.parent.GetKey() != target.parent.GetKey() ||
      source.metadata.value().type != FileType::kRegular) {
    co_return std::nullopt;
  }
  Result<Location> link_target = Fail(Status::kObjectNameNotFound);
  if (target.metadata.value().type == FileType::kSymbolicLink) {
    link_target = co_await context.resolver.ResolvePath(tree, target_path, {});
  }
  const Location& document = link_target ? *link_target : target;
  if (!document.metadata || document.metadata->type != FileType::kRegular) co_return std::nullopt;
  co_return PlanReplacement(tree, source, document.permissions.value(),
                            target.parent.permissions.value());
}

}  // namespace godwit::files
