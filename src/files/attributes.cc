// The operations of FileService that read and set metadata.

#include "files/context.h"
#include "files/stored_attributes.h"

namespace godwit::files {
namespace {

SystemResult<> ApplyUpdate(FileSystem& file_system, const Tree& tree, Descriptor file,
                           const AttributeUpdate& update) {
  const auto metadata = file_system.GetMetadata(file);
  if (!metadata) return Fail(metadata.error());
  // Windows lets any writer set attributes, and POSIX only the owner, so the daemon sets them.
  file_system.SetCredentials(tree.options.credentials);
  SystemResult<> result;
  if (file_system.GetUserId() != metadata->uid) result = file_system.CheckWriteAccess(file);
  file_system.SetCredentials(std::nullopt);

  if (result && (update.access_time || update.modification_time)) {
    result = file_system.SetTimes(file, update.access_time, update.modification_time);
  }
  if (result) result = UpdateStoredAttributes(file_system, file, update);
  if (result && !IsDirectory(*metadata) && update.is_read_only == !IsReadOnly(*metadata)) {
    result = file_system.SetMode(file, metadata->mode ^ kOwnerWriteBit);
  }
  return result;
}

}  // namespace

HandleInfo FileService::GetHandleInfo(const Handle& handle) const {
  const locking::LinkState* link = context_->locks.FindLinkState(*handle.claim);
  const std::string& root_path = handle.tree->root->path;
  std::string path = std::move(GetCandidatePaths(handle, link).front());
  const bool is_replaced = link != nullptr && link->IsReplaced();
  // A file that has left the share, or has been replaced, keeps the path that the client knows.
  path = IsBelow(path, root_path) && !is_replaced ? path.substr(root_path.size())
                                                  : handle.opened_path.get();
  return {.path = EscapeName(path.erase(0, 1)),
          .key = GetFileKey(handle),
          .access = handle.access,
          .share = handle.share,
          .is_directory = handle.is_directory,
          .is_delete_on_close = handle.is_delete_on_close,
          .is_write_through = handle.is_write_through,
          .is_delete_pending = is_replaced || (link != nullptr && link->is_delete_pending)};
}

Task<Result<FileInfo>> FileService::QueryInfo(Handle& handle) {
  const HandleTable::Call call(context_->handles, handle);
  const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const Descriptor file = *(*pin)->descriptor;
  const bool reads_stored_attributes = handle.reads_stored_attributes;
  const auto info = co_await context_->storage.Run(JobLength::kShort, [&](FileSystem& file_system) {
    auto result = file_system.GetMetadata(file).map(ToFileInfo);
    if (result && reads_stored_attributes) {
      result = AddStoredAttributes(file_system, file, "", *result);
    }
    return result;
  });
  if (!info) co_return Fail(ToStatus(info));
  co_return *info;
}

Task<Status> FileService::SetAttributes(Handle& handle, AttributeUpdate update) {
  if (!HasAny(handle.access, AccessMask::kWriteAttributes)) co_return Status::kAccessDenied;
  if (handle.is_directory && IsTemporary(update.dos_attributes)) {
    co_return Status::kInvalidParameter;
  }
  const HandleTable::Call call(context_->handles, handle);
  const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  co_return ToStatus(co_await context_->storage.Run([&](FileSystem& file_system) {
    return ApplyUpdate(file_system, *handle.tree, *(*pin)->descriptor, update);
  }));
}

Task<Status> FileService::SetPermissions(Handle& handle, std::uint32_t mode) {
  const TreeOptions& tree = handle.tree->options;
  const bool can_change =
      HasAny(handle.access, AccessMask::kWritePermissions) && !tree.is_read_only;
  const HandleTable::Call call(context_->handles, handle);
  const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  co_return ToStatus(co_await context_->storage.Run([&](FileSystem& file_system) -> SystemResult<> {
    const auto metadata = file_system.GetMetadata(*(*pin)->descriptor);
    if (!metadata) return Fail(metadata.error());
    const std::uint32_t changed_bits = (metadata->mode ^ mode) & 077;
    if (changed_bits == 0) return {};
    if (!can_change) return Fail(std::errc::permission_denied);
    file_system.SetCredentials(tree.credentials);
    return file_system.SetMode(*(*pin)->descriptor, metadata->mode ^ changed_bits);
  }));
}

Task<Result<FileInfo>> FileService::StatPath(const Tree& tree, std::string_view path) {
  auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  DescriptorBudget::Permit permit(context_->budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto location = co_await context_->resolver.ResolvePath(tree, std::move(*normalized_path),
                                                                {.revocable_permit = &permit});
  if (!location) co_return Fail(location.error());
  if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
  co_return ToFileInfo(*location->metadata);
}

Task<Result<SpaceUsage>> FileService::GetSpaceUsage(const Tree& tree) {
  const auto usage = co_await context_->storage.Run(
      [&](FileSystem& file_system) { return file_system.GetSpaceUsage(*tree.root->descriptor); });
  if (!usage) co_return Fail(ToStatus(usage));
  co_return *usage;
}

}  // namespace godwit::files
