// FileService::Close, AbandonHandle and SetDeletePending.

#include "files/context.h"
#include "files/durability.h"

namespace godwit::files {
namespace {

Status CheckDeletable(FileSystem& file_system, Descriptor file, bool is_directory) {
  if (is_directory) {
    const auto entries = file_system.ListDirectory(file);
    return entries && !entries->empty() ? Status::kDirectoryNotEmpty : ToStatus(entries);
  }
  const auto metadata = file_system.GetMetadata(file);
  return metadata && IsReadOnly(*metadata) ? Status::kCannotDelete : ToStatus(metadata);
}

// A Location whose descriptors are closed when its permit ends.
struct PermittedLocation {
  explicit PermittedLocation(DescriptorBudget& budget)
      : permit(budget, Location::kDescriptorCount, [this] { location.CloseDescriptors(); }) {}

  DescriptorBudget::Permit permit;
  Location location;
};

// Removes the handle's link, if one of `paths` still refers to its file. Stores the link's entry,
// with descriptors that `permit` covers, in `location`.
Task<Status> RemoveLink(Context& context, const Handle& handle, std::vector<std::string> paths,
                        DescriptorBudget::Permit& permit, Location& location) {
  co_await permit.Acquire();
  auto found = co_await context.locator.SearchPaths(handle, std::move(paths), OpenMode::kPath);
  if (!found) co_return found.error();
  location = std::move(*found);

  permit.AllowRevocation();
  const records::ScopedLock name_lock = co_await context.locks.LockName(location.GetNameKey());
  co_await permit.Acquire();
  if (!location.descriptor.IsOpen()) {
    found = co_await context.locator.SearchPaths(handle, std::vector(1, location.path),
                                                 OpenMode::kPath);
    if (!found) co_return found.error();
    location = std::move(*found);
  }
  context.environment.counters.Increment("files.deletions");
  const auto remove_entry = [&](FileSystem& file_system) {
    const Descriptor parent = *location.parent.descriptor;
    const std::string name = location.GetName();
    return file_system.GetMetadataAt(parent, name).and_then([&](const FileMetadata& current) {
      if (GetIdentity(current) != handle.identity) return SystemResult<>();
      // Runs as the daemon: the permission is that of the handle that requested the deletion.
      return handle.is_directory ? file_system.RemoveDirectory(parent, name)
                                 : file_system.UnlinkFile(parent, name);
    });
  };
  std::vector<NameChangeLog::Change> changes{{.directory = &location.parent}};
  co_return ToStatus(co_await context.changes.ApplyChange(std::move(changes), remove_entry));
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
  context.descriptors.RemoveDescriptor(handle);
  const std::unique_ptr<Handle> owner = context.handles.ExtractHandle(handle);
  const RenameBarriers::Operation operation(context.barriers);
  // Keeps a new file from getting this inode number while the record is delete-pending.
  PermittedLocation removed(context.budget);
  const Status unlink_status =
      co_await context.locks.Close(*handle.claim, [&](const locking::LinkState& link) {
        return RemoveLink(context, handle, GetCandidatePaths(handle, &link), removed.permit,
                          removed.location);
      });
  if (handle.is_abandoned) context.abandoned.RemoveHandle(GetFileKey(handle));

  if (sync_status != Status::kSuccess) co_return sync_status;
  if (delete_status == Status::kSuccess) delete_status = unlink_status;
  const bool is_ignored =
      delete_status == Status::kObjectNameNotFound ||
      (delete_status == Status::kDirectoryNotEmpty && !handle.has_set_delete_pending);
  co_return is_ignored ? Status::kSuccess : delete_status;
}

}  // namespace godwit::files
