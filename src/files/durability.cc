#include "files/durability.h"

#include "effects/concurrent_tasks.h"

namespace godwit::files {

namespace {

Task<Status> SyncName(Context& context, Handle& handle) {
  // Needed even if this handle did not create the file: its creator may not have synced it.
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
  if (!location) co_return location.error();
  const SystemResult<> synced = co_await context.storage.Run([&](FileSystem& file_system) {
    return SyncDirectory(file_system, *location->parent.descriptor);
  });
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

Task<Status> SyncAllWrites(Context& context, Handle& handle, Descriptor file) {
  const SystemResult<> synced = co_await context.storage.Run(
      GetJobKey(handle), [file](FileSystem& file_system) { return file_system.SyncFile(file); });
  if (!synced && !handle.is_directory)
    co_await context.lost_writes.ReportLoss(handle, synced.error());
  co_return synced ? context.lost_writes.GetStatus(GetFileKey(handle)) : ToStatus(synced);
}

}  // namespace godwit::files
