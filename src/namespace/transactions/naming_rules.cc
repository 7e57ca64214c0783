#include "namespace/transactions/naming_rules.h"

#include "file_store/access_rules.h"
#include "file_store/blocked_names.h"
#include "file_store/save_permissions.h"
#include "namespace/resolution/path_resolver.h"
#include "volumes/share_roots.h"

namespace godwit::files {

Result<void> AuthorizeNaming(const Tree& tree, const Location& source, const Location& target,
                             bool is_hard_link, bool is_replacing, bool is_existing_name) {
  if (tree.root->IsInSnapshots(source.path) || tree.root->IsInSnapshots(target.path) ||
      tree.root->CanReceiveSnapshots(target.path) ||
      IsBlockedPath(tree, target.path, is_existing_name)) {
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

Task<std::optional<FilePermissions>> PlanSavePermissions(PathResolver& resolver, const Tree& tree,
                                                         const Location& source,
                                                         const Location& target,
                                                         const std::string& target_path) {
  if (source.parent.GetKey() != target.parent.GetKey() ||
      source.metadata.value().type != FileType::kRegular) {
    co_return std::nullopt;
  }
  Result<Location> link_target = Fail(Status::kObjectNameNotFound);
  if (target.metadata.value().type == FileType::kSymbolicLink) {
    link_target = co_await resolver.ResolvePath(tree, target_path, {});
  }
  const Location& document = link_target ? *link_target : target;
  if (!document.metadata || document.metadata->type != FileType::kRegular) co_return std::nullopt;
  co_return PlanReplacement(tree, source, document.permissions.value(),
                            target.parent.permissions.value());
}

}  // namespace godwit::files
