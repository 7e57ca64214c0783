#include "files/io/durability.h"

#include "effects/concurrent_tasks.h"
#include "files/io/replaced_files.h"
#include "files/streams/streams.h"

namespace godwit::files {

namespace {

// Needed even if this handle did not create the file: its creator may not have synced it.
Task<Status> SyncName(Context& context, Handle& handle) {
  const auto names = GetCandidateNames(handle, context.locks.FindLinkState(*handle.claim));
  std::optional<Directory> parent;
  if (names.size() == 1)
    parent = co_await context.locator.OpenCachedParent(*handle.tree, names.front().path);
  SystemResult<> synced = Fail(kStaleFileError);
  if (parent && parent->metadata.inode == names.front().parent_inode)
    synced = co_await context.directory_syncer.SyncNames(*parent);
  // A rename that was announced meanwhile can have moved the name to a directory that it has not
  // synced yet.
  if ((!synced && IsRemovalError(synced.error())) ||
      (synced && names != GetCandidateNames(handle, context.locks.FindLinkState(*handle.claim)))) {
    DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
    co_await permit.Acquire();
    const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
    if (!location) co_return location.error();
    synced = co_await context.directory_syncer.SyncNames(location->parent);
  }
  // A repeated sync could succeed without storing the name, unless a new mount has found it.
  if (!synced && !IsMountError(synced.error()) && handle.sync_status == Status::kSuccess)
    handle.sync_status = ToStatus(synced);
  handle.is_name_durable = synced.has_value();
  co_return handle.sync_status != Status::kSuccess ? handle.sync_status : ToStatus(synced);
}

}  // namespace

Task<Status> SyncHandle(Context& context, Handle& handle, bool is_forced) {
  // A local file system's journal commits the name with the data, which makes the second sync free.
  if (handle.is_name_durable || handle.sync_status != Status::kSuccess ||
      handle.tree->root->mount.info.is_local) {
    const Status status = co_await context.descriptors.SyncWrites(handle, is_forced);
    if (status != Status::kSuccess || handle.is_name_durable) co_return status;
    co_return co_await SyncName(context, handle);
  }
  std::vector<Task<Status>> syncs;
  syncs.push_back(context.descriptors.SyncWrites(handle, is_forced));
  syncs.push_back(SyncName(context, handle));
  const std::vector<Status> results =
      co_await RunConcurrently(context.environment.scheduler, std::move(syncs));
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  co_return results.front() != Status::kSuccess ? results.front() : results.back();
}

Task<Status> SyncAllWrites(Context& context, Handle& handle, OwnedDescriptor file) {
  if (handle.is_directory) {
    co_return ToStatus(co_await context.storage.Run(
        GetJobKey(handle), [&](FileSystem& file_system) { return file_system.SyncFile(*file); }));
  }
  const SystemResult<> synced =
      co_await context.descriptors.SyncFile(handle, *file, /*has_own_writes=*/false);
  context.descriptors.CloseLater(handle, std::move(file));
  co_return synced ? context.lost_writes.GetStatus(GetFileKey(handle)) : ToStatus(synced);
}

Task<Status> SyncThroughNewDescriptor(Context& context, Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await context.locator.LocateLink(handle, OpenMode::kRead);
  if (!location) co_return location.error();
  co_return co_await SyncAllWrites(context, handle, std::move(location->descriptor));
}

Task<Status> FileService::Flush(Handle& handle) {
  if (!HasAny(GetAccessClasses(GetDataAccess(handle)), locking::Access::kWrite))
    co_return Status::kAccessDenied;
  if (const Status status = co_await CheckFileIsNamed(*context_, handle);
      status != Status::kSuccess)
    co_return status;
  if (handle.stream) co_return co_await SyncStream(*context_, handle);
  const HandleTable::Call call(context_->handles, handle);
  // A flush also covers what other handles wrote, and the names in a directory.
  const bool had_changes = handle.has_unflushed_changes;
  handle.has_unflushed_changes = false;
  Status status = Status::kSuccess;
  if (handle.is_directory) status = co_await SyncThroughNewDescriptor(*context_, handle);
  if (status == Status::kSuccess)
    status = co_await SyncHandle(*context_, handle, /*is_forced=*/!handle.is_directory);
  // A replacement can have completed during the sync.
  if (status == Status::kSuccess) status = co_await CheckFileIsNamed(*context_, handle);
  if (status == Status::kSuccess) status = context_->lost_writes.GetStatus(GetFileKey(handle));
  if (status != Status::kSuccess && had_changes) handle.has_unflushed_changes = true;
  co_return status;
}

}  // namespace godwit::files
