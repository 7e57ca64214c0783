#include "files/naming_rules.h"

#include "files/access_rules.h"
#include "files/share_roots.h"

namespace godwit::files {
namespace {

// After a rename over a file, ceph-fuse reports that file's other links as absent on this host.
bool WouldHideOtherLinks(const Tree& tree, const FileMetadata& target) {
  return !IsDirectory(target) && target.link_count > 1 &&
         tree.root->mount.info.type == "fuse.ceph-fuse";
}

}  // namespace

Task<Result<std::optional<FilePermissions>>> AuthorizeNaming(Storage& storage, const Tree& tree,
                                                             const Location& source,
                                                             const Location& target,
                                                             bool is_hard_link, bool is_replacing) {
  const FileMetadata& metadata = source.metadata.value();
  if (!CanAddEntry(tree, target.parent, IsDirectory(metadata)) ||
      (is_replacing && !GrantAccess(tree, target, AccessMask::kDelete))) {
    co_return Fail(Status::kAccessDenied);
  }
  if (is_replacing && WouldHideOtherLinks(tree, target.metadata.value()))
    co_return Fail(Status::kNotSupported);
  const bool is_save = is_replacing && source.parent.GetKey() == target.parent.GetKey() &&
                       metadata.type == FileType::kRegular && metadata.link_count == 1 &&
                       target.metadata.value().type == FileType::kRegular;
  if (!is_hard_link && !is_save) co_return std::nullopt;

  const auto permissions = co_await storage.Run(JobLength::kShort, [&](FileSystem& file_system) {
    return ExtendedAttributes::List(file_system, *source.parent.descriptor, source.GetName(),
                                    metadata)
        .and_then(ReadPermissions);
  });
  if (!permissions) co_return Fail(ToStatus(permissions));
  if (!is_hard_link) co_return PlanReplacement(tree, *permissions, target);
  // As in Windows. A link would keep a file, and its quota, after its owner has deleted it.
  if (HasAny(GetOwnAccess(tree, *permissions), AccessMask::kWriteAttributes))
    co_return std::nullopt;
  co_return Fail(Status::kAccessDenied);
}

}  // namespace godwit::files
