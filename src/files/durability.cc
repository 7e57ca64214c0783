#include "files/durability.h"

namespace godwit::files {

SystemResult<> SyncName(FileSystem& file_system, const Tree& tree, const Location& location) {
  SystemResult<> synced = SyncDirectory(file_system, *location.parent.descriptor);
  std::string_view path = GetParentPath(location.path);
  bool is_new = HasCreationMarker(location.parent.metadata);
  while (synced && is_new && IsBelow(path, tree.root->path)) {
    path = GetParentPath(path);
    synced = file_system.OpenRoot(ToSystemPath(path)).and_then([&](Descriptor opened) {
      const ScopedDescriptor ancestor(file_system, opened);
      is_new = file_system.GetMetadata(*ancestor).map(HasCreationMarker).value_or(true);
      return file_system.SyncFile(*ancestor);
    });
  }
  return synced;
}

Task<Status> SyncHandle(Context& context, Handle& handle) {
  const Status data_status = co_await context.descriptors.SyncWrites(handle);
  if (data_status != Status::kSuccess || handle.is_name_durable) co_return data_status;

  // Needed even if this handle did not create the file: its creator may not have synced it.
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto location = co_await context.locator.LocateLink(handle, OpenMode::kPath);
  if (!location) co_return location.error();
  const SystemResult<> synced = co_await context.storage.Run(
      [&](FileSystem& file_system) { return SyncName(file_system, *handle.tree, *location); });
  if (handle.sync_status == Status::kSuccess) handle.sync_status = ToStatus(synced);
  handle.is_name_durable = synced.has_value();
  co_return handle.sync_status;
}

}  // namespace godwit::files
