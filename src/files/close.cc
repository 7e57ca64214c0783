// FileService::Close, AbandonHandle and SetDeletePending.

#include "files/attempt_sequence.h"
#include "files/context.h"
#include "files/durability.h"
#include "files/hidden_links.h"

namespace godwit::files {
namespace {

constexpr Duration kUnlinkTimeout = 1s;

Status CheckDeletable(FileSystem& file_system, Descriptor file, bool is_directory) {
  const auto info = ExtendedAttributes::List(file_system, file).and_then(ReadFileInfo);
  if (!info) return ToStatus(info);
  if (info->is_read_only) return Status::kCannotDelete;
  if (!is_directory) return Status::kSuccess;
  const auto is_empty = file_system.IsDirectoryEmpty(file);
  return is_empty == false ? Status::kDirectoryNotEmpty : ToStatus(is_empty);
}

// Removes the handle's link, if one of `paths` still refers to its file. It opens no descriptor of
// the file, for which NFS would keep a name.
Task<Status> RemoveLink(Context& context, const Handle& handle, std::vector<std::string> paths) {
  Location location;
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount,
                                  [&location] { location.CloseDescriptors(); });
  co_await permit.Acquire();
  auto found = co_await context.locator.SearchPaths(handle, std::move(paths), std::nullopt);
  if (!found) co_return found.error();
  location = std::move(*found);

  permit.AllowRevocation();
  const records::ScopedLock name_lock = co_await context.locks.LockName(location.GetNameKey());
  co_await permit.Acquire();
  if (!location.parent.descriptor.IsOpen()) {
    found =
        co_await context.locator.SearchPaths(handle, std::vector(1, location.path), std::nullopt);
    if (!found) co_return found.error();
    location = std::move(*found);
  }
  context.environment.counters.Increment("files.deletions");
  std::vector<NameChangeLog::Change> changes{{.directory = &location.parent}};
  // Runs as the daemon: the permission is that of the handle that requested the deletion.
  co_return ToStatus(
      co_await context.changes.ApplyChange(std::move(changes), [&](FileSystem& file_system) {
        return RemoveEntry(file_system, GetEntryName(location), handle.identity,
                           handle.is_directory);
      }));
}

// The duty of a link's last handle.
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

  // Another client may have been told that the file is deleted, and cannot learn of a failure.
  for (AttemptSequence attempts(context, kUnlinkTimeout);;) {
    const Status status = co_await RemoveLink(context, handle, paths);
    if (status != Status::kUnexpectedIoError) co_return status;
    if (!attempts.ShouldRepeat(status)) {
      context.environment.logger.error("cannot remove the deleted path={:?}", paths.front());
      co_return status;
    }
    co_await attempts.WaitForNextAttempt();
  }
}

}  // namespace

Task<Status> FileService::SetDeletePending(Handle& handle, bool is_delete_pending) {
  if (!CanRemoveName(handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context_->handles, handle);
  if (is_delete_pending) {
    const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
    if (!pin) co_return pin.error();
    const JobLength length = handle.is_directory ? JobLength::kLong : JobLength::kShort;
    const Status status = co_await context_->storage.Run(length, [&](FileSystem& file_system) {
      return CheckDeletable(file_system, *(*pin)->descriptor, handle.is_directory);
    });
    if (status != Status::kSuccess) co_return status;
  }
  if (!handle.is_closing) handle.has_set_delete_pending = is_delete_pending;
  co_return co_await context_->locks.UpdateLink(*handle.claim,
                                                {.is_delete_pending = is_delete_pending});
}

void FileService::AbandonHandle(Handle& handle) {
  handle.is_abandoned = true;
  context_->abandoned.AddHandle(GetFileKey(handle));
}

Task<Status> FileService::Close(Handle& handle) {
  Context& context = *context_;
  handle.is_closing = true;
  while (handle.call_count > 0) co_await context.handles.WaitForProgress();

  // The sync precedes the release, so that the next editor builds on durable data.
  Status sync_status = Status::kSuccess;
  if (handle.is_modified && !handle.is_abandoned) {
    sync_status = co_await SyncHandle(context, handle);
  }
  Status delete_status = Status::kSuccess;
  if (handle.is_delete_on_close) {
    delete_status = co_await (
        handle.is_directory ? SetDeletePending(handle, true)
                            : context.locks.UpdateLink(*handle.claim, {.is_delete_pending = true}));
  }

  // The cache may meanwhile have begun to sync and evict an abandoned handle's descriptor.
  while (handle.call_count > 0) co_await context.handles.WaitForProgress();
  co_await context.descriptors.CloseDescriptor(handle);
  if (handle.is_modified && sync_status == Status::kSuccess) sync_status = handle.sync_status;
  context.lost_writes.RemoveHandle(handle);
  const std::unique_ptr<Handle> owner = context.handles.ExtractHandle(handle);
  const RenameBarriers::Operation operation(context.barriers);
  const Status unlink_status = co_await context.locks.Close(
      *handle.claim,
      [&](const locking::LinkState& link) { return RemoveNames(context, handle, link); });
  if (handle.is_abandoned) context.abandoned.RemoveHandle(GetFileKey(handle));

  if (sync_status != Status::kSuccess) co_return sync_status;
  if (delete_status == Status::kSuccess) delete_status = unlink_status;
  const bool is_ignored =
      delete_status == Status::kObjectNameNotFound ||
      (delete_status == Status::kDirectoryNotEmpty && !handle.has_set_delete_pending);
  co_return is_ignored ? Status::kSuccess : delete_status;
}

}  // namespace godwit::files
