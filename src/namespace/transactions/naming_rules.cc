#include "namespace/transactions/naming_rules.h"

#include "file_store/access_rules.h"
#include "file_store/blocked_names.h"
#include "file_store/save_permissions.h"
#include "files/handles/handle.h"
#include "namespace/resolution/path_resolver.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using enum AccessMask;

// Returns the user's current access to the path of `source`. A handle keeps its file when its user
// loses the path. `directory` has just been resolved for that user.
Task<Result<AccessMask>> ResolveSourceAccess(PathResolver& resolver, const Tree& tree,
                                             Location& source, const Directory& directory) {
  Result<Directory> other_directory;
  if (source.parent.path != directory.path)
    other_directory = co_await resolver.EnterDirectory(tree, source.parent.path);
  if (other_directory == Fail(Status::kAccessDenied)) co_return kNone;
  if (!other_directory) co_return Fail(other_directory.error());
  const Directory& parent = source.parent.path == directory.path ? directory : *other_directory;
  source.parent.permissions = parent.permissions;
  source.parent.limit = parent.limit;
  source.parent.recycle_bin_path_size = 0;  // A restored file is writable again.
  co_return GetMaximalAccess(tree, source);
}

bool HaveSameEntryLimit(const Directory& first, const Directory& second) {
  const auto select_fields = [](const PathLimit& limit) {
    return std::tuple(limit.entry_access, limit.inheriting_file_access,
                      limit.inheriting_directory_access, limit.is_bypassing);
  };
  return select_fields(first.limit) == select_fields(second.limit);
}

// Returns true if `source` keeps the user from reading or writing what another path would allow.
bool WithholdsData(const Tree& tree, const Handle& handle, const Location& source,
                   AccessMask path_access) {
  constexpr AccessMask kRights = kReadData | kWriteData | kAppendData;
  if (!handle.is_directory) {
    return !HasAll(path_access | handle.access,
                   GetOwnAccess(tree, source.permissions.value()) & kRights);
  }
  const PathLimit& limit = source.parent.limit;
  return path_access == kNone || !HasAll(limit.entry_access & limit.inheriting_file_access &
                                             limit.inheriting_directory_access,
                                         kRights);
}

}  // namespace

Result<void> AuthorizeNaming(const Tree& tree, const Location& source, const Location& target,
                             bool is_replacing, bool is_existing_name) {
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
  return {};
}

Task<Status> AuthorizeSource(PathResolver& resolver, const Tree& tree, const Handle& handle,
                             Location& source, const Directory& directory, bool is_hard_link) {
  const auto access = co_await ResolveSourceAccess(resolver, tree, source, directory);
  if (!access) co_return access.error();
  bool is_allowed = false;
  if (is_hard_link) {
    // As in Windows, it needs kWriteAttributes. A link would keep a file, and its quota, after its
    // owner has deleted it.
    const AccessMask new_access = GetEntryAccess(tree, directory.limit, source.permissions.value());
    is_allowed = HasAll(*access, kWriteAttributes | (new_access & kDataRights));
  } else {
    is_allowed = source.parent.GetKey() == directory.GetKey() ||
                 (*access != kNone && HaveSameEntryLimit(source.parent, directory)) ||
                 !WithholdsData(tree, handle, source, *access);
  }
  co_return is_allowed ? Status::kSuccess : Status::kAccessDenied;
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
