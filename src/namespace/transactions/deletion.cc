#include "namespace/transactions/deletion.h"

#include "base/check.h"
#include "file_store/hidden_links.h"
#include "files/context.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/deletion_request.h"

namespace godwit::files {
namespace {

constexpr Duration kUnlinkTimeout = 1s;
constexpr Duration kOrphanRetryInterval = 1s;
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
// A restored deletion can run after its origin has unlinked the name. A creator can then give that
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

// Returns false if the entry at `location` is not the handle's file. It opens no descriptor of the
// file, for which NFS would keep a name.
Task<Result<bool>> UnlinkEntry(Context& context, const Handle& handle, Location& location) {
  const Tree& tree = *handle.tree;
  location.CloseDescriptors();
  const auto name_lock = co_await LockRemovedName(context, location);
  if (!name_lock) co_return Fail(name_lock.error());
  context.environment.counters.Increment("files.deletions");
  const auto descriptor = co_await context.reporter.ReadWatchedDescriptor(tree, location.path);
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
  co_await context.reporter.ReportNameChange(
      tree,
      {.old_path = location.path, .is_directory = handle.is_directory, .descriptor = descriptor},
      ToStatus(removed));
  // Storage becomes read-only after an error of its own.
  if (removed == Fail(std::errc::read_only_file_system) && !handle.is_only_deleter)
    co_return Fail(Status::kUnexpectedIoError);
  if (!removed) co_return Fail(ToStatus(removed));
  co_return true;
}

Task<Result<Location>> FindEntry(Context& context, const Handle& handle,
                                 std::vector<std::string> paths) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  co_return co_await context.locator.SearchPaths(handle, std::move(paths), std::nullopt);
}

// Removes the handle's link, if one of `paths` still refers to its file. Only a search on the
// storage shows that none does. Sets `parent` to the directory that has or had the link.
Task<Status> RemoveLink(Context& context, const Handle& handle, std::vector<std::string> paths,
                        std::optional<Directory>& parent) {
  Result<bool> is_removed = false;
  parent = co_await context.locator.OpenCachedParent(*handle.tree, paths.front());
  if (parent && paths.size() == 1) {
    Location location{.path = paths.front(),
                      .parent = parent->CopyAddress(),
                      .metadata = FileMetadata{.inode = handle.identity.inode}};
    is_removed = co_await UnlinkEntry(context, handle, location);
  }
  if (is_removed == false) {
    auto location = co_await FindEntry(context, handle, std::move(paths));
    if (!location) co_return location.error();
    is_removed = co_await UnlinkEntry(context, handle, *location);
    if (is_removed == true) parent = std::move(location->parent);
  }
  if (!is_removed) co_return is_removed.error();
  co_return *is_removed ? Status::kSuccess : Status::kUnexpectedIoError;
}

// A name that is already absent may have been unlinked by an earlier attempt, or by a dead node.
// Sets `has_sync_failed` after such a failure.
Task<Status> RemoveLinkDurably(Context& context, const Handle& handle,
                               std::vector<std::string> paths, bool& has_sync_failed) {
  std::optional<Directory> parent;
  const Status status = co_await RemoveLink(context, handle, std::move(paths), parent);
  if (!parent || (status != Status::kSuccess && status != Status::kObjectNameNotFound))
    co_return status;
  const SystemResult<> synced = co_await context.directory_syncer.SyncNames(*parent);
  if (synced || IsRemovalError(synced.error())) co_return status;
  context.directory_descriptors.DiscardDescriptor(parent->path);
  has_sync_failed = true;
  co_return Status::kUnexpectedIoError;
}

// Ends a deletion of `handle`'s file, with or without its removal, or returns kRetry.
Task<Status> CompleteDeletion(Context& context, const Handle& handle,
                              std::vector<std::string> paths) {
  AttemptSequence attempts(context.retries, kUnlinkTimeout);
  for (bool has_sync_failed = false;;) {
    const Status status = co_await RemoveLinkDurably(context, handle, paths, has_sync_failed);
    const bool is_last_attempt = !attempts.ShouldRepeat(status);
    // Any other client that has been told of the deletion cannot learn of a failure.
    const bool is_final =
        !IsTransientFailure(status) || (is_last_attempt && handle.is_only_deleter);
    if (is_final) {
      if (status != Status::kSuccess && status != Status::kObjectNameNotFound) {
        context.environment.logger.error("cannot remove the deleted path={:?}: {}", paths.front(),
                                         GetStatusName(status));
      }
      // A repeated sync can succeed without storing the removal.
      co_return has_sync_failed ? Status::kUnexpectedIoError : status;
    }
    if (is_last_attempt) co_return Status::kRetry;
    co_await attempts.WaitForNextAttempt();
  }
}

// Describes the file of `target` to the functions that need no claim.
void SetRemovedFile(Handle& handle, TreePointer tree, std::uint64_t inode,
                    const proto::RemovalTarget& target) {
  handle.tree = std::move(tree);
  handle.identity = {inode, WallTime(Duration(target.birth_time()))};
  handle.is_directory = target.is_directory();
}

std::string GetRemovedPath(const locking::LinkState& link) {
  return link.names.empty() ? DecodeRemovalTarget(link).opened_path() : link.names.front().path;
}

}  // namespace

records::RecordKey GetInodeReuseLockKey(const Location& location) {
  // No entry has this name.
  const locking::NameHash hash{HashName("/reuse", ToInteger(location.GetNameHash()))};
  return records::MakeNameKey(location.parent.file_system_id, location.metadata->inode, hash);
}

proto::RemovalTarget DescribeRemovalTarget(const Tree& tree, std::string path, FileIdentity file) {
  proto::RemovalTarget target;
  target.set_opened_path(std::move(path));
  target.set_root_path(tree.root->path);
  target.set_volume_id(tree.options.volume.id);
  target.set_colocated_path(tree.options.volume.colocated_path);
  target.set_birth_time(file.birth_time.time_since_epoch().count());
  return target;
}

proto::RemovalTarget DescribeRemovalTarget(const Handle& handle) {
  proto::RemovalTarget target = DescribeRemovalTarget(
      *handle.tree, std::move(GetCandidatePaths(handle, nullptr).front()), handle.identity);
  target.set_is_directory(handle.is_directory);
  return target;
}

Task<Result<TreePointer>> ConnectRemovalTree(Context& context, std::uint32_t file_system_id,
                                             const proto::RemovalTarget& target) {
  DescriptorBudget::Permit permit(context.budget, 1,
                                  MakePathJobKey(file_system_id, target.root_path()));
  co_await permit.Acquire();
  ShareAddress address{
      target.root_path(), file_system_id, {target.volume_id(), target.colocated_path()}};
  auto root = co_await context.roots.OpenRoot(std::move(address));
  if (!root) co_return Fail(Status::kRetry);
  const boost::intrusive_ptr<Tree> tree(new Tree());
  tree->options.file_system_id = file_system_id;
  tree->root = std::move(*root);
  co_return tree;
}

proto::RemovalTarget DecodeRemovalTarget(const locking::LinkState& link) {
  proto::RemovalTarget target;
  GODWIT_CHECK(target.ParseFromString(link.removal_target), "a removal target is malformed");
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
    const SystemResult<> removed =
        co_await context.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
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
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  Handle deleted;
  SetRemovedFile(deleted, handle.tree, handle.identity.inode, target);
  deleted.is_only_deleter = handle.is_only_deleter;
  if (link.names.empty()) paths = {target.opened_path()};
  if (paths.empty()) co_return Status::kSuccess;
  // The replay of an interrupted replacement can give the file its name back.
  if (co_await context.gate.WaitForPath(paths.front()) != Status::kSuccess)
    co_return Status::kRetry;
  const records::ScopedLock retention = context.removed_entries.RetainEntries(GetFileKey(deleted));
  for (const proto::RemovedEntry& entry : target.removed_entries()) {
    const Status status = co_await context.removed_entries.RenewEntry(entry, GetFileKey(deleted));
    if (status == Status::kUnexpectedIoError) co_return Status::kRetry;
  }
  co_return co_await CompleteDeletion(context, deleted, std::move(paths));
}

records::ScopedLock PinOrphanedLink(Context& context, const locking::LinkState& link) {
  return context.barriers.PinPath(GetRemovedPath(link), PathUse::kClosing);
}

Task<Status> TryRemoveOrphanedLink(Context& context, records::RecordKey key,
                                   const locking::LinkState& link) {
  // The HiddenLinkSweeper removes a hidden name.
  if (!link.is_delete_pending) co_return Status::kSuccess;
  RenameBarriers::Operation operation(context.barriers);
  operation.ReservePath(GetRemovedPath(link));
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  const auto tree = co_await ConnectRemovalTree(context, key.file_system_id, target);
  if (!tree) co_return tree.error();
  Handle handle;
  SetRemovedFile(handle, *tree, key.inode, target);
  if (!target.stream_name().empty()) {
    const Status status = co_await context.stream_closer.RemoveOrphanedStream(handle, target);
    if (IsTransientFailure(status)) co_return Status::kRetry;
    co_await RemoveStreamLink(context, key, target);
    co_return status;
  }
  locking::LinkState named_link = link;
  if (link.names.empty()) named_link.names = {{link.original_name, target.opened_path()}};
  const Status status = co_await RemoveNames(context, handle, named_link);
  if (status != Status::kRetry) context.environment.counters.Increment("files.orphaned_deletions");
  co_return status;
}

Task<Status> RemoveOrphanedLink(Context& context, records::RecordKey key,
                                const locking::LinkState& link) {
  Status status = co_await TryRemoveOrphanedLink(context, key, link);
  if (status != Status::kRetry) co_return status;
  const std::string path = GetRemovedPath(link);
  context.environment.logger.error("cannot remove the deleted path={:?} yet; retrying", path);
  const records::ScopedLock use = context.barriers.PinPath(path, PathUse::kOpen);
  while (status == Status::kRetry) {
    co_await SleepFor(context.environment.scheduler, kOrphanRetryInterval);
    status = co_await TryRemoveOrphanedLink(context, key, link);
  }
  co_return status;
}

}  // namespace godwit::files
