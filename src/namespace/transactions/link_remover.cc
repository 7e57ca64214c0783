#include "namespace/transactions/link_remover.h"

#include "effects/interruption.h"
#include "file_store/directory_syncer.h"
#include "file_store/entry_jobs.h"
#include "file_store/hidden_links.h"
#include "file_store/recycle_bin_jobs.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/streams/stream_closer.h"
#include "namespace/resolution/used_directories.h"
#include "namespace/transactions/link_names.h"
#include "namespace/transactions/removed_entries.h"
#include "namespace/transactions/stream_deleter.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr Duration kUnlinkTimeout = 1s;
constexpr Duration kOrphanRetryInterval = 1s;

// Several of these can overlap, and must not refuse each other.
Task<> CheckReuse(records::LockService& locks, records::RecordKey key,
                  std::shared_ptr<bool> is_reused) {
  const auto lock = co_await locks.TryLockName(key, locking::RangeMode::kShared);
  if (!lock && lock.error() == Status::kLockNotGranted) *is_reused = true;
}

// Describes the file of `target` to the functions that need no claim.
void SetRemovedFile(Handle& handle, TreePointer tree, std::uint64_t inode,
                    const proto::RemovalTarget& target) {
  handle.tree = std::move(tree);
  handle.identity = {inode, WallTime(Duration(target.birth_time()))};
  handle.is_directory = target.is_directory();
}

// Returns false, as RemoveEntry does, unless `source` refers to the handle's file.
SystemResult<bool> RemoveOrMoveEntry(FileSystem& file_system, const Handle& handle,
                                     const EntryName& source, const Location* destination) {
  if (destination != nullptr && !handle.is_directory)
    return MoveIntoBin(file_system, source, GetEntryName(*destination), handle.identity,
                       handle.tree->root->project_quotas);
  const auto removed = RemoveEntry(file_system, source, handle.identity, handle.is_directory);
  // After a failure, only a later directory with the same file ID would share the copy.
  if (destination != nullptr && removed == true)
    std::ignore = ClearOriginal(file_system, destination->path);
  return removed;
}

}  // namespace

struct LinkRemover::Removal {
  const Handle& handle;
  const proto::RemovalTarget& target;
  std::vector<std::string> paths;
  bool has_sync_failed = false;
};

// Fails with kObjectNameNotFound if the name has a new file.
//
// A restored deletion can run after its origin has unlinked the name. A creator can then give that
// name a file with the same inode number. It holds the entry's lock and waits for the file's
// record, which refuses it until this deletion ends. So this function checks for such a creator
// while it waits.
Task<Status> LinkRemover::AcquireUnlessReused(NameTransaction& transaction,
                                              const Location& location) {
  records::LockService& locks = services_.transactions.locks;
  const auto is_reused = std::make_shared<bool>(false);
  Interruption reuse{.scheduler = services_.environment.scheduler,
                     .abandoned_tasks = locks.GetBackgroundTasks(),
                     .is_requested = [&, key = GetInodeReuseLockKey(location)] {
                       if (!*is_reused)
                         locks.GetBackgroundTasks().Spawn(CheckReuse(locks, key, is_reused));
                       return *is_reused;
                     }};
  const Status status = co_await transaction.Acquire().WithInterruption(&reuse);
  co_return status == Status::kWithdrawn ? Status::kObjectNameNotFound : status;
}

// Returns false if the entry at `location` is not the handle's file. It opens no descriptor of the
// file, for which NFS would keep a name.
Task<Result<bool>> LinkRemover::UnlinkEntry(const Handle& handle, Location& location,
                                            RecycleBin::Destination* destination) {
  location.CloseDescriptors();
  Location* const bin_entry = destination != nullptr ? &destination->location : nullptr;
  Location* const target = handle.is_directory ? nullptr : bin_entry;
  NameTransaction transaction(services_.transactions, *handle.tree,
                              {.source = &location,
                               .target = target,
                               .handle = &handle,
                               .spared_lease = handle.parent_lease});
  Status status = co_await AcquireUnlessReused(transaction, location);
  if (status == Status::kSuccess) status = co_await transaction.Prepare();
  if (status == Status::kRetry) co_return false;
  if (status != Status::kSuccess) co_return Fail(status);
  services_.environment.counters.Increment("files.deletions");
  if (target != nullptr) services_.environment.counters.Increment("files.recycled");
  const NameChange removal{
      .old_path = location.path,
      .is_directory = handle.is_directory,
      .descriptor = co_await services_.transactions.reporter.ReadWatchedDescriptor(*handle.tree,
                                                                                   location.path)};
  std::vector<NameChange> changes;
  if (target != nullptr)
    changes.push_back({.new_path = target->path, .descriptor = removal.descriptor});
  changes.push_back(removal);
  // Runs as the daemon: the permission is that of the handle that requested the deletion.
  SystemResult<bool> removed;
  const auto remove_entry = [&](FileSystem& file_system) {
    removed = RemoveOrMoveEntry(file_system, handle, GetEntryName(location), bin_entry);
    return removed.and_then(
        [](bool is_removed) { return is_removed ? SystemResult<>() : Fail(kStaleFileError); });
  };
  status = co_await transaction.Apply(
      services_.transactions.storage.Run(GetJobKey(handle), JobLength::kShort, remove_entry),
      changes);
  if (status == Status::kSuccess) transaction.SetSourceRemoved();
  if (removed) co_return *removed;
  if (target != nullptr && status == Status::kRetry) co_return false;
  services_.transactions.directory_descriptors.DiscardDescriptor(location.parent.path);
  // Storage becomes read-only after an error of its own.
  if (removed == Fail(std::errc::read_only_file_system) && !handle.is_only_deleter)
    co_return Fail(Status::kUnexpectedIoError);
  co_return Fail(ToStatus(removed));
}

// The same for a deletion with a recycle bin.
Task<Result<bool>> LinkRemover::RecycleEntry(Removal& removal, Location& location) {
  location.CloseDescriptors();
  std::optional<Result<bool>> is_removed;
  const auto move_entry = [&](RecycleBin::Destination& destination) -> Task<Status> {
    is_removed = co_await UnlinkEntry(removal.handle, location, &destination);
    if (!*is_removed) co_return is_removed->error();
    // The new name is durable first, so that a power loss leaves at least one.
    if (**is_removed && !removal.handle.is_directory &&
        !co_await services_.directory_syncer.SyncNames(destination.location.parent)) {
      removal.has_sync_failed = true;
    }
    co_return Status::kSuccess;
  };
  const Status status = co_await services_.recycle_bin.UseDestination(
      *removal.handle.tree, removal.target.recycle(), location, move_entry);
  if (status != Status::kSuccess) co_return Fail(status);
  if (is_removed) co_return *is_removed;
  co_return co_await UnlinkEntry(removal.handle, location);
}

// The hidden link stays for the file's handles.
Task<Status> LinkRemover::RecycleHiddenLink(const Handle& handle,
                                            const proto::RemovalTarget& removal_target,
                                            const std::string& hidden_path) {
  const auto add_link = [&](RecycleBin::Destination& destination) -> Task<Status> {
    Location& target = destination.location;
    NameTransaction transaction(services_.transactions, *handle.tree, {.target = &target});
    Status status = co_await transaction.Acquire();
    if (status == Status::kSuccess) status = co_await transaction.Prepare();
    if (status != Status::kSuccess) co_return status;
    const auto run_job = [&](FileSystem& file_system) {
      return CopyHiddenLink(file_system, hidden_path, GetEntryName(target), handle.identity);
    };
    const NameChange change{.new_path = target.path};
    status = co_await transaction.Apply(
        services_.transactions.storage.Run(GetJobKey(handle), run_job), {&change, 1});
    if (status != Status::kSuccess) co_return status;
    co_return ToStatus(co_await services_.directory_syncer.SyncNames(target.parent));
  };
  Location source{.path = removal_target.opened_path(),
                  .metadata = FileMetadata{.inode = handle.identity.inode,
                                           .birth_time = handle.identity.birth_time}};
  // A file without a name does not keep its directory from being renamed or removed.
  const TreePointer tree = MakeRecyclingTree(*handle.tree);
  const std::string parent_path(GetParentPath(source.path));
  if (!IsBelow(parent_path, tree->root->path) ||
      !co_await services_.transactions.resolver.FindDirectory(*tree, parent_path)) {
    source.path = JoinPath(tree->root->path, GetLastName(source.path));
  }
  co_return co_await services_.recycle_bin.UseDestination(*tree, removal_target.recycle(), source,
                                                          add_link);
}

Task<Status> LinkRemover::RecycleReplacedFile(const Handle& handle, locking::LinkState link) {
  if (!FindRecycleTarget(&link) || !link.ListVisibleNames().empty()) co_return Status::kSuccess;
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  auto tree = co_await ConnectRemovalTree(GetFileKey(handle).file_system_id, target);
  if (!tree) co_return tree.error();
  Handle deleted;
  SetRemovedFile(deleted, *std::move(tree), handle.identity.inode, target);
  const Status status = co_await RecycleHiddenLink(deleted, target, link.FindHiddenName()->path);
  if (IsTransientFailure(status)) co_return Status::kRetry;
  co_return status == Status::kSuccess ? status : Status::kUnexpectedIoError;
}

Task<Result<Location>> LinkRemover::FindEntry(const Handle& handle,
                                              std::vector<std::string> paths) {
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  co_return co_await services_.transactions.locator.SearchPaths(handle, std::move(paths),
                                                                std::nullopt);
}

// Removes the handle's link, if one of its paths still refers to its file. Only a search on the
// storage shows that none does. Sets `parent` to the directory that has or had the link.
Task<Status> LinkRemover::RemoveLink(Removal& removal, std::optional<Directory>& parent) {
  const Handle& handle = removal.handle;
  const std::vector<std::string>& paths = removal.paths;
  const bool is_recycled = removal.target.has_recycle();
  Result<bool> is_removed = false;
  auto opened =
      co_await services_.transactions.locator.OpenCachedParent(*handle.tree, paths.front());
  if (opened) parent = std::move(*opened);
  // A bin gets no directory for a name that is gone already.
  if (parent && paths.size() == 1 && !is_recycled) {
    Location location{.path = paths.front(),
                      .parent = parent->CopyAddress(),
                      .metadata = FileMetadata{.inode = handle.identity.inode}};
    is_removed = co_await UnlinkEntry(handle, location);
  }
  if (is_removed == false) {
    auto location = co_await FindEntry(handle, paths);
    // An earlier attempt's unlink may still need the sync of that directory.
    if (location == Fail(Status::kObjectNameNotFound) && !opened &&
        IsTransientFailure(opened.error()))
      co_return opened.error();
    if (!location) co_return location.error();
    is_removed =
        co_await (is_recycled ? RecycleEntry(removal, *location) : UnlinkEntry(handle, *location));
    if (is_removed == true) parent = std::move(location->parent);
  }
  if (!is_removed) co_return is_removed.error();
  co_return *is_removed ? Status::kSuccess : Status::kUnexpectedIoError;
}

// A name that is already absent may have been unlinked by an earlier attempt, or by a dead node.
Task<Status> LinkRemover::RemoveLinkDurably(Removal& removal) {
  std::optional<Directory> parent;
  const Status status = co_await RemoveLink(removal, parent);
  if (!parent || (status != Status::kSuccess && status != Status::kObjectNameNotFound))
    co_return status;
  const SystemResult<> synced = co_await services_.directory_syncer.SyncNames(*parent);
  if (synced || IsRemovalError(synced.error())) co_return status;
  services_.transactions.directory_descriptors.DiscardDescriptor(parent->path);
  removal.has_sync_failed = true;
  co_return Status::kUnexpectedIoError;
}

// Ends a deletion, with or without its removal, or returns kRetry.
Task<Status> LinkRemover::CompleteDeletion(Removal& removal) {
  for (AttemptSequence attempts(services_.retries, kUnlinkTimeout);;) {
    const Status status = co_await RemoveLinkDurably(removal);
    const bool is_last_attempt = !attempts.ShouldRepeat(status);
    // Any other client that has been told of the deletion cannot learn of a failure.
    const bool is_final =
        !IsTransientFailure(status) || (is_last_attempt && removal.handle.is_only_deleter);
    if (is_final) {
      if (status != Status::kSuccess && status != Status::kObjectNameNotFound) {
        services_.environment.logger.error("cannot remove the deleted path={:?}: {}",
                                           removal.paths.front(), GetStatusName(status));
      }
      // A repeated sync can succeed without storing the removal.
      co_return removal.has_sync_failed ? Status::kUnexpectedIoError : status;
    }
    if (is_last_attempt) co_return Status::kRetry;
    co_await attempts.WaitForNextAttempt();
  }
}

records::RecordKey GetInodeReuseLockKey(const Location& location) {
  // No entry has this name.
  const locking::NameHash hash{HashName("/reuse", ToInteger(location.GetNameHash()))};
  return records::MakeNameKey(location.parent.file_system_id, location.metadata->inode, hash);
}

Task<Result<TreePointer>> LinkRemover::ConnectRemovalTree(std::uint32_t file_system_id,
                                                          const proto::RemovalTarget& target) {
  DescriptorBudget::Permit permit(services_.budget, 1,
                                  MakePathJobKey(file_system_id, target.root_path()));
  co_await permit.Acquire();
  ShareAddress address{
      target.root_path(), file_system_id, {target.volume_id(), target.colocated_path()}};
  auto root = co_await services_.roots.OpenRoot(std::move(address));
  if (!root) co_return Fail(Status::kRetry);
  const boost::intrusive_ptr<Tree> tree(new Tree());
  tree->options.file_system_id = file_system_id;
  tree->root = std::move(*root);
  co_return tree;
}

Task<Status> LinkRemover::RemoveNames(const Handle& handle, const locking::LinkState& link) {
  if (RenamesOpenFiles(handle.tree->root->mount.info))
    co_await services_.closer.WaitForEarlierCloses();
  proto::RemovalTarget target;
  if (link.is_delete_pending) target = DecodeRemovalTarget(link);
  // The last handle need not have the deleted file: its open can have failed on an outdated name,
  // and its file's inode number can have been reused.
  Handle deleted;
  SetRemovedFile(deleted, handle.tree, handle.identity.inode, target);
  // It can also be open through another share than the one whose bin keeps the file.
  const bool is_in_other_share =
      target.has_recycle() && target.root_path() != handle.tree->root->path;
  if (is_in_other_share) {
    auto tree = co_await ConnectRemovalTree(GetFileKey(handle).file_system_id, target);
    if (!tree) co_return tree.error();
    deleted.tree = *std::move(tree);
  }
  Removal removal{deleted, target, GetCandidatePaths(handle, &link)};
  std::vector<std::string>& paths = removal.paths;
  if (link.FindHiddenName() != nullptr) {
    const Status status = co_await RecycleReplacedFile(handle, link);
    if (status != Status::kSuccess) co_return status;
    const SystemResult<> removed = co_await services_.transactions.storage.Run(
        GetJobKey(handle), [&](FileSystem& file_system) {
          return RemoveHiddenLink(file_system, paths.back(), handle.identity);
        });
    // No client knows this name, and the HiddenLinkSweeper tries again.
    if (!removed) {
      services_.environment.logger.warn("cannot remove the hidden link path={:?}: {}", paths.back(),
                                        std::make_error_code(removed.error()).message());
    }
    paths.pop_back();
  }
  if (!link.is_delete_pending) co_return Status::kSuccess;

  deleted.is_only_deleter = handle.is_only_deleter;
  if (handle.opened_path && !is_in_other_share) {
    deleted.opened_path = CopyPath(handle.opened_path.get());
    deleted.path_check_time = handle.path_check_time;
  }
  // A client expects no break only if it has both requested the deletion and closed the last
  // handle.
  if (handle.is_delete_on_close || handle.has_set_delete_pending)
    deleted.parent_lease = handle.parent_lease;
  if (link.names.empty()) paths = {target.opened_path()};
  if (paths.empty()) co_return Status::kSuccess;
  // The replay of an interrupted replacement can give the file its name back.
  const Location removed =
      MakeEntryAddress(GetFileKey(handle).file_system_id, GetRemovedName(link));
  if (co_await services_.retries.gate.WaitForKey(removed.GetNameKey()) != Status::kSuccess)
    co_return Status::kRetry;
  const records::ScopedLock retention =
      services_.removed_entries.RetainEntries(GetFileKey(deleted));
  for (const proto::RemovedEntry& entry : target.removed_entries()) {
    const Status status = co_await services_.removed_entries.RenewEntry(entry, GetFileKey(deleted));
    if (status == Status::kUnexpectedIoError) co_return Status::kRetry;
  }
  co_return co_await CompleteDeletion(removal);
}

records::ScopedLock LinkRemover::PinOrphanedLink(const locking::LinkState& link) {
  return services_.retries.used_directories.PinPath(GetRemovedName(link).path);
}

Task<Status> LinkRemover::TryRemoveOrphanedLink(records::RecordKey key,
                                                const locking::LinkState& link) {
  // The HiddenLinkSweeper removes a hidden name.
  if (!link.is_delete_pending) co_return Status::kSuccess;
  const records::ScopedLock pin = PinOrphanedLink(link);
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  const auto tree = co_await ConnectRemovalTree(key.file_system_id, target);
  if (!tree) co_return tree.error();
  Handle handle;
  SetRemovedFile(handle, *tree, key.inode, target);
  if (!target.stream_name().empty()) {
    const Status status = co_await services_.stream_closer.RemoveOrphanedStream(handle, target);
    if (IsTransientFailure(status)) co_return Status::kRetry;
    co_await services_.stream_deleter.RemoveStreamLink(key, target);
    co_return status;
  }
  locking::LinkState named_link = link;
  if (link.names.empty()) named_link.names = {GetRemovedName(link)};
  const Status status = co_await RemoveNames(handle, named_link);
  if (status != Status::kRetry)
    services_.environment.counters.Increment("files.orphaned_deletions");
  co_return status;
}

Task<Status> LinkRemover::RemoveOrphanedLink(records::RecordKey key,
                                             const locking::LinkState& link) {
  Status status = co_await TryRemoveOrphanedLink(key, link);
  if (status != Status::kRetry) co_return status;
  const std::string path = GetRemovedName(link).path;
  services_.environment.logger.error("cannot remove the deleted path={:?} yet; retrying", path);
  const records::ScopedLock use = services_.retries.used_directories.PinPath(path, PathUse::kOpen);
  while (status == Status::kRetry) {
    co_await SleepFor(services_.environment.scheduler, kOrphanRetryInterval);
    status = co_await TryRemoveOrphanedLink(key, link);
  }
  co_return status;
}

}  // namespace godwit::files
