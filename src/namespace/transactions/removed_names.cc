#include "namespace/transactions/removed_names.h"

#include "file_store/access_rules.h"
#include "file_store/save_permissions.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

RemovedEntries::Name MakeName(const Tree& tree, const Directory& directory, std::string_view name) {
  // On storage without birth times, the key also matches a later directory with that inode number.
  const std::uint64_t seed = directory.metadata.birth_time.time_since_epoch().count();
  const std::uint32_t uid = tree.token->GetOptions().uid;
  return {.key = {directory.GetKey(), HashName(name, seed), uid},
          .path_hash = HashName(name, HashName(directory.path, uid))};
}

bool CanBeSaved(const Location& file) {
  return file.metadata &&
         (file.metadata->type == FileType::kRegular || IsDirectory(*file.metadata));
}

// Returns the permissions of the regular file or directory that has the name `file`, or that is the
// target of that symbolic link.
Task<std::optional<FilePermissions>> ResolvePermissions(PathResolver& resolver, const Tree& tree,
                                                        const Location& file) {
  const FileType type = file.metadata.value().type;
  if (CanBeSaved(file)) co_return file.permissions;
  if (type != FileType::kSymbolicLink || !IsBelow(file.path, tree.root->path))
    co_return std::nullopt;
  const auto target =
      co_await resolver.ResolvePath(tree, file.path.substr(tree.root->path.size()), {});
  co_return target&& CanBeSaved(*target) ? target->permissions : std::nullopt;
}

// `permissions` are the result of ResolvePermissions for `file`.
bool IsPrivateName(const Tree& tree, const Location& file, const FilePermissions& permissions) {
  return !file.parent.permissions || IsPrivateFile(tree, permissions, *file.parent.permissions);
}

}  // namespace

Task<Status> RecordRemovedName(RemovedEntries& removed_entries, PathResolver& resolver,
                               const Tree& tree, const Location& file,
                               proto::RemovedEntry* published) {
  const auto permissions = co_await ResolvePermissions(resolver, tree, file);
  if (!permissions) co_return Status::kSuccess;
  const bool is_private = IsPrivateName(tree, file, *permissions);
  co_return co_await removed_entries.RecordRemoval(MakeName(tree, file.parent, file.GetName()),
                                                   file.GetFileKey(),
                                                   is_private ? &*permissions : nullptr, published);
}

Task<Result<std::optional<FilePermissions>>> PlanCreation(
    RemovedEntries& removed_entries, const Tree& tree, const Location& location, bool is_directory,
    const access::DescriptorUpdate* requested) {
  const FilePermissions& parent = location.parent.permissions.value();
  auto planned = PlanNewPermissions(tree, parent, is_directory, requested);
  if (!planned) co_return planned;
  const auto removed =
      co_await removed_entries.FindPermissions(MakeName(tree, location.parent, location.GetName()));
  if (!removed) co_return Fail(removed.error());
  if (!*removed) co_return planned;
  const FilePermissions file = GetNewFilePermissions(tree, parent, *planned, is_directory);
  auto restricted = requested != nullptr && HasAny(requested->parts, access::DescriptorParts::kDacl)
                        ? RestrictLabel(tree, file, std::nullopt, **removed)
                        : ComputeRestrictedPermissions(tree, file, parent, **removed);
  if (!restricted) co_return planned;
  co_return restricted;
}

Task<Result<std::optional<FilePermissions>>> PlanNewName(RemovedEntries& removed_entries,
                                                         const Tree& tree, const Location& source,
                                                         const Directory& directory,
                                                         std::string_view name) {
  if (!CanBeSaved(source)) co_return std::nullopt;
  auto removed = co_await removed_entries.FindPermissions(MakeName(tree, directory, name));
  if (!removed || !*removed) co_return removed;
  co_return ComputeRestrictedPermissions(tree, source.permissions.value(),
                                         source.parent.permissions, **removed);
}

Task<std::optional<FilePermissions>> PlanReplacedName(PathResolver& resolver, const Tree& tree,
                                                      const Location& source,
                                                      const Location& target) {
  if (!CanBeSaved(source)) co_return std::nullopt;
  const auto removed = co_await ResolvePermissions(resolver, tree, target);
  if (!removed || !IsPrivateName(tree, target, *removed)) co_return std::nullopt;
  co_return ComputeRestrictedPermissions(tree, source.permissions.value(),
                                         source.parent.permissions, *removed);
}

}  // namespace godwit::files
