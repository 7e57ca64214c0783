#include "files/durability.h"

#include "effects/concurrent_tasks.h"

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
    DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount);
    co_await permit.Acquire();
    const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
    if (!location) co_return location.error();
    synced = co_await context.directory_syncer.SyncNames(location->parent);
  }
  if (handle.sync_status == Status::kSuccess) handle.sync_status = ToStatus(synced);
  handle.is_name_durable = synced.has_value();
  co_return handle.sync_status;
}

}  // namespace

Task<Status> SyncHandle(Context& context, Handle& handle) {
  // A local file system's journal commits the name with the data, which makes the second sync free.
  if (handle.is_name_durable || handle.sync_status != Status::kSuccess ||
      handle.tree->root->mount.info.is_local) {
    const Status status = co_await context.descriptors.SyncWrites(handle);
    if (status != Status::kSuccess || handle.is_name_durable) co_return status;
    co_return co_await SyncName(context, handle);
  }
  std::vector<Task<Status>> syncs;
  syncs.push_back(context.descriptors.SyncWrites(handle));
  syncs.push_back(SyncName(context, handle));
  const std::vector<Status> results =
      co_await RunConcurrently(context.environment.scheduler, std::move(syncs));
  co_return handle.sync_status != Status::kSuccess ? handle.sync_status : results.back();
}

Task<bool> MayHaveUnsyncedWrites(Context& context, const Handle& handle) {
  using locking::Access;
  if (handle.is_directory) co_return true;
  const bool excludes_writers =
      GetAccessClasses(handle.access) != Access::kNone && !HasAny(handle.share, Access::kWrite);
  if (!excludes_writers) {
    // A close syncs before it releases its share mode. No link has this name, so the probe sees
    // only share modes.
    const records::OpenRequest request{.mode = {Access::kDelete, Access::kRead | Access::kDelete},
                                       .name = kDirectoryLinkHash};
    if (co_await context.locks.ProbeOpen(GetFileKey(handle), request) != Status::kSuccess)
      co_return true;
  }
  co_return context.unsynced_files.HasFile(GetFileKey(handle));
}

Task<Status> SyncAllWrites(Context& context, Handle& handle, Descriptor file) {
  const SystemResult<> synced = co_await context.storage.Run(
      GetJobKey(handle), [file](FileSystem& file_system) { return file_system.SyncFile(file); });
  if (!synced && !handle.is_directory)
    co_await context.lost_writes.ReportLoss(handle, synced.error());
  co_return synced ? context.lost_writes.GetStatus(GetFileKey(handle)) : ToStatus(synced);
}

}  // namespace godwit::files
