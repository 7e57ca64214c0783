#include "files/deletion.h"

#include "base/check.h"
#include "files/attempt_sequence.h"
#include "files/context.h"
#include "files/hidden_links.h"
#include "files/streams.h"

namespace godwit::files {
namespace {

constexpr Duration kUnlinkTimeout = 1s;
constexpr Duration kReuseCheckInterval = 100ms;

// A request for a name lock that can outlive its requester, and then releases the lock at once.
struct LockRequest {
  explicit LockRequest(Scheduler& scheduler) : progress(scheduler) {}

  std::optional<records::ScopedLock> lock;
  WaitQueue progress;
};

Task<> RunLockRequest(records::LockService& locks, records::RecordKey key,
                      std::shared_ptr<LockRequest> request) {
  request->lock = co_await locks.LockName(key);
  request->progress.NotifyAll();
}

// Returns the name lock of `location`, or kObjectNameNotFound if the name has a new file.
//
// An adopted deletion can run after its origin has unlinked the name. A creator can then give that
// name a file with the same inode number. It holds the name lock and waits for the file's record,
// which refuses it until this deletion ends. So this function checks for such a creator while it
// waits.
Task<Result<records::ScopedLock>> LockRemovedName(Context& context, const Location& location) {
  const auto request = std::make_shared<LockRequest>(context.environment.scheduler);
  context.orphan_removals.Spawn(RunLockRequest(context.locks, location.GetNameKey(), request));
  while (!request->lock) {
    Timer timer(context.environment.scheduler);
    timer.Start(kReuseCheckInterval, [&] { request->progress.NotifyAll(); });
    co_await request->progress.Wait();
    if (!request->lock && !co_await context.locks.TryLockName(GetInodeReuseLockKey(location)))
      co_return Fail(Status::kObjectNameNotFound);
  }
  co_return *std::move(request->lock);
}

// CephFS answers an unlink before its journal has it, and keeps the directory locked until then.
// Another host's lookup that was already waiting does not cause a write of the journal, and so
// waits up to 5 s for the periodic one. A sync causes it. `tree` keeps a share's root open.
Task<> FlushCephJournal(Context& context, [[maybe_unused]] TreePointer tree, Directory directory) {
  std::ignore = co_await context.directory_syncer.SyncNames(directory);
}

// Returns false if the entry at `location` is not the handle's file. It opens no descriptor of the
// file, for which NFS would keep a name.
Task<Result<bool>> UnlinkEntry(Context& context, const Handle& handle, Location location) {
  const Tree& tree = *handle.tree;
  location.CloseDescriptors();
  const auto name_lock = co_await LockRemovedName(context, location);
  if (!name_lock) co_return Fail(name_lock.error());
  context.environment.counters.Increment("files.deletions");
  EntryClaim claim = co_await context.claims.ClaimEntry(
      location.parent.GetKey(), location.GetName(),
      handle.is_directory ? ClaimKind::kDirectory : ClaimKind::kEntry);
  Status status = co_await context.resolver.VerifyDirectory(tree, location.parent);
  if (status == Status::kSuccess)
    status = co_await context.resolver.OpenDirectory(tree, location.parent);
  if (status == Status::kRetry) co_return false;
  if (status != Status::kSuccess) co_return Fail(status);
  // Runs as the daemon: the permission is that of the handle that requested the deletion.
  const SystemResult<bool> removed = co_await context.storage.Run(
      GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return RemoveEntry(file_system, GetEntryName(location), handle.identity,
                           handle.is_directory);
      });
  if (removed != true) context.directory_descriptors.DiscardDescriptor(location.parent.path);
  if (removed == false) co_return false;
  if (removed) claim.SetAbsent();
  co_await ReportNameChange(context, tree,
                            {.old_path = location.path, .is_directory = handle.is_directory},
                            ToStatus(removed));
  if (!removed) co_return Fail(ToStatus(removed));
  if (const std::string& type = tree.root->mount.info.type;
      type == "ceph" || type == "fuse.ceph-fuse")
    context.orphan_removals.Spawn(
        FlushCephJournal(context, handle.tree, std::move(location.parent)));
  co_return true;
}

Task<Result<Location>> FindEntry(Context& context, const Handle& handle,
                                 std::vector<std::string> paths) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  co_return co_await context.locator.SearchPaths(handle, std::move(paths), std::nullopt);
}

// Removes the handle's link, if one of `paths` still refers to its file. Only a search on the
// storage shows that none does.
Task<Status> RemoveLink(Context& context, const Handle& handle, std::vector<std::string> paths) {
  Result<bool> is_removed = false;
  std::optional<Directory> parent;
  if (paths.size() == 1)
    parent = co_await context.locator.OpenCachedParent(*handle.tree, paths.front());
  if (parent) {
    Location location{.path = paths.front(),
                      .parent = *std::move(parent),
                      .metadata = FileMetadata{.inode = handle.identity.inode}};
    is_removed = co_await UnlinkEntry(context, handle, std::move(location));
  }
  if (is_removed == false) {
    auto location = co_await FindEntry(context, handle, std::move(paths));
    if (!location) co_return location.error();
    is_removed = co_await UnlinkEntry(context, handle, *std::move(location));
  }
  if (!is_removed) co_return is_removed.error();
  co_return *is_removed ? Status::kSuccess : Status::kUnexpectedIoError;
}

Task<Result<std::shared_ptr<const ShareRoot>>> OpenShareRoot(Context& context,
                                                             records::RecordKey key,
                                                             const proto::RemovalTarget& target) {
  DescriptorBudget::Permit permit(context.budget, 1);
  co_await permit.Acquire();
  ShareAddress address{
      target.root_path(), key.file_system_id, {target.volume_id(), target.colocated_path()}};
  co_return co_await context.roots.OpenRoot(std::move(address));
}

}  // namespace

records::RecordKey GetInodeReuseLockKey(const Location& location) {
  // No entry has this name.
  const locking::NameHash hash{HashName("/reuse", ToInteger(location.GetNameHash()))};
  return records::MakeNameKey(location.parent.file_system_id, location.metadata->inode, hash);
}

proto::RemovalTarget DescribeRemovalTarget(const Handle& handle) {
  proto::RemovalTarget target;
  target.set_opened_path(GetCandidatePaths(handle, nullptr).front());
  target.set_root_path(handle.tree->root->path);
  target.set_volume_id(handle.tree->options.volume.id);
  target.set_colocated_path(handle.tree->options.volume.colocated_path);
  target.set_birth_time(handle.identity.birth_time.time_since_epoch().count());
  target.set_is_directory(handle.is_directory);
  return target;
}

locking::LinkUpdate MakeDeletion(const Handle& handle) {
  return {.is_delete_pending = true,
          .removal_target = DescribeRemovalTarget(handle).SerializeAsString()};
}

Task<Status> RemoveNames(Context& context, const Handle& handle, const locking::LinkState& link) {
  if (RenamesOpenFiles(handle.tree->root->mount.info))
    co_await context.closer.WaitForEarlierCloses();
  std::vector<std::string> paths = GetCandidatePaths(handle, &link);
  if (link.FindHiddenName() != nullptr) {
    const SystemResult<> removed = co_await context.storage.Run([&](FileSystem& file_system) {
      return RemoveHiddenLink(file_system, paths.back(), handle.identity);
    });
    // No client knows this name, and the HiddenLinkSweeper tries again.
    if (!removed) {
      context.environment.logger.warn("cannot remove the hidden link path={:?}: {}", paths.back(),
                                      std::make_error_code(removed.error()).message());
    }
    paths.pop_back();
  }
  if (!link.is_delete_pending) co_return Status::kSuccess;

  // The last handle need not have the deleted file: its open can have failed on an outdated name,
  // and its file's inode number can have been reused.
  proto::RemovalTarget target;
  GODWIT_CHECK(target.ParseFromString(link.removal_target), "a removal target is malformed");
  Handle deleted;
  deleted.tree = handle.tree;
  deleted.identity = {handle.identity.inode, WallTime(Duration(target.birth_time()))};
  deleted.is_directory = target.is_directory();
  if (link.names.empty()) paths = {target.opened_path()};

  // Another client may have been told that the file is deleted, and cannot learn of a failure.
  for (AttemptSequence attempts(context, kUnlinkTimeout);;) {
    const Status status = co_await RemoveLink(context, deleted, paths);
    if (status != Status::kUnexpectedIoError) co_return status;
    if (!attempts.ShouldRepeat(status)) {
      context.environment.logger.error("cannot remove the deleted path={:?}", paths.front());
      co_return status;
    }
    co_await attempts.WaitForNextAttempt();
  }
}

Task<Status> RemoveOrphanedLink(Context& context, records::RecordKey key,
                                const locking::LinkState& link) {
  proto::RemovalTarget target;
  GODWIT_CHECK(target.ParseFromString(link.removal_target), "a removal target is malformed");
  // This node need not have the share connected. That verifies the volume and admits its mount.
  auto root = co_await OpenShareRoot(context, key, target);
  if (!root) {
    context.environment.logger.warn("cannot complete the deletion of path={:?}: {}",
                                    target.opened_path(), GetStatusName(root.error()));
    co_return root.error();
  }
  const boost::intrusive_ptr<Tree> tree(new Tree());
  tree->options.file_system_id = key.file_system_id;
  tree->root = std::move(*root);
  Handle handle;
  handle.tree = tree;
  handle.identity = {key.inode, WallTime(Duration(target.birth_time()))};
  handle.is_directory = target.is_directory();
  if (!target.stream_name().empty())
    co_return co_await RemoveOrphanedStream(context, handle, target);
  locking::LinkState named_link = link;
  if (link.names.empty()) named_link.names = {{link.original_name, target.opened_path()}};

  RenameBarriers::Operation operation(context.barriers);
  operation.ReservePath(target.opened_path());
  const Status status = co_await RemoveNames(context, handle, named_link);
  context.environment.counters.Increment("files.orphaned_deletions");
  if (status != Status::kSuccess && status != Status::kObjectNameNotFound) {
    context.environment.logger.warn("cannot complete the deletion of path={:?}: {}",
                                    named_link.names.front().path, GetStatusName(status));
  }
  co_return status;
}

}  // namespace godwit::files
