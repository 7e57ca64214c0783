#include "namespace/resolution/path_pinner.h"

#include "effects/interruption.h"
#include "namespace/resolution/outer_directories.h"
#include "volumes/share_roots.h"

namespace godwit::files {

Task<Result<records::ScopedLock>> PathPinner::PinDirectory(const Tree& tree,
                                                           const Directory& directory,
                                                           bool can_wait) {
  if (const Duration delay = used_directories_.GetRecallDelay(directory); delay > Duration()) {
    if (!can_wait) co_return Fail(Status::kPending);
    co_await SleepFor(scheduler_, delay);
  }
  records::ScopedLock pin = used_directories_.PinPath(JoinPath(directory.path, ""));
  if (used_directories_.IsVerified(directory)) co_return pin;

  const auto is_locked = co_await AwaitInterruptibly(used_directories_.LockDirectories(
      directory.file_system_id, directory.path, directory.ancestors, can_wait));
  if (is_locked != true) co_return Fail(is_locked ? Status::kPending : is_locked.error());
  // A rename has recalled the cached paths, so this takes no message unless one has intervened.
  const auto current = co_await resolver_.FindDirectory(tree, directory.path);
  if (!current && current.error() != Status::kObjectPathNotFound) co_return Fail(current.error());
  if (!current || current->path != directory.path || current->ancestors != directory.ancestors)
    co_return Fail(Status::kRetry);
  used_directories_.MarkVerified(directory);
  co_return pin;
}

Task<Status> PathPinner::PinRoot(const Tree& tree) {
  const ShareRoot& root = *tree.root;
  const records::ScopedLock pin = used_directories_.PinPath(JoinPath(root.path, ""));
  for (Ancestors locked; !used_directories_.IsRootPinned(tree.root);) {
    const auto ancestors = co_await ReadAncestors(tree, root.path);
    if (!ancestors && !IsRemovalError(ancestors.error())) co_return Status::kUnexpectedIoError;
    if (!ancestors || ancestors->back() != root.inode) co_return Status::kBadNetworkName;
    if (std::exchange(locked, *ancestors) == *ancestors) {
      auto limiting_paths = co_await ListLimitingPaths(storage_, tree);
      if (!limiting_paths) co_return limiting_paths.error();
      root.limiting_paths = *std::move(limiting_paths);
      used_directories_.PinRoot(tree.root, tree.options.file_system_id, locked);
    } else if (!co_await AwaitInterruptibly(used_directories_.LockDirectories(
                   tree.options.file_system_id, root.path, locked))) {
      co_return Status::kWithdrawn;
    }
  }
  co_return Status::kSuccess;
}

Task<SystemResult<Ancestors>> PathPinner::ReadAncestors(const Tree& tree, const std::string& path) {
  const auto read_ancestors = [&path](FileSystem& file_system) -> SystemResult<Ancestors> {
    Ancestors ancestors;
    std::uint64_t device = 0;
    for (std::string_view rest = path;; rest = GetParentPath(rest)) {
      const auto metadata = file_system.OpenRoot(ToSystemPath(rest)).and_then([&](Descriptor file) {
        return file_system.GetMetadata(*ScopedDescriptor(file_system, file));
      });
      // A daemon that does not run as root need not be able to read the directories above a share.
      if (!ancestors.empty() && metadata == Fail(std::errc::permission_denied)) return ancestors;
      if (!metadata) return Fail(metadata.error());
      if (std::exchange(device, metadata->device) != metadata->device && !ancestors.empty())
        return ancestors;
      ancestors.insert(ancestors.begin(), metadata->inode);
      if (rest.empty() || metadata->is_mount_point) return ancestors;
    }
  };
  co_return co_await storage_.Run(MakePathJobKey(tree.options.file_system_id, path),
                                  read_ancestors);
}

}  // namespace godwit::files
