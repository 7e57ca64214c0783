// The operations of FileService that read and set security descriptors.

#include "access/inheritance.h"
#include "files/access_rules.h"
#include "files/context.h"

namespace godwit::files {
namespace {

using access::DescriptorParts;

Task<Result<FilePermissions>> ReadHandlePermissions(Context& context, Handle& handle) {
  const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  auto permissions = co_await context.storage.Run(
      GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ExtendedAttributes::List(file_system, *(*pin)->descriptor).and_then(ReadPermissions);
      });
  if (!permissions) co_return Fail(ToStatus(permissions));
  co_return *std::move(permissions);
}

AccessMask GetRequiredAccess(const access::DescriptorUpdate& update) {
  using enum AccessMask;
  return (HasAny(update.parts, DescriptorParts::kDacl) ? kWritePermissions : kNone) |
         (HasAny(update.parts, DescriptorParts::kOwner | DescriptorParts::kGroup) ? kWriteOwner
                                                                                  : kNone);
}

// Fails if the entry is absent.
Task<Result<Location>> ReadPathPermissions(Context& context, const Tree& tree,
                                           std::string_view path, ResolveOptions options) {
  auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  options.can_lock_names = true;
  auto location = co_await context.resolver.ResolvePath(tree, *std::move(normalized_path), options);
  if (!location) co_return location;
  if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
  co_return location;
}

// Adapts the DACL of `update` to the file at `location`.
void CompleteDacl(const Tree& tree, const Location& location, bool inherits,
                  access::DescriptorUpdate& update) {
  using access::Ace;
  const FilePermissions& file = location.permissions.value();
  const access::DescriptorPointer current = GetVisibleDescriptor(tree, file);
  access::Acl& dacl = update.values.dacl.value();
  if (!file.posix.is_directory) {
    for (Ace& ace : dacl) ace.flags &= Ace::kInheritOnly | Ace::kInherited;
  }
  if (!inherits || location.is_root) return;
  std::erase_if(dacl, [](const Ace& ace) { return ace.HasAnyFlag(Ace::kInherited); });
  const access::NewFile child{
      file.posix.is_directory,
      update.values.owner.value_or(current->owner.value_or(access::kAdministratorsSid)),
      current->group.value_or(access::kAdministratorsSid)};
  for (Ace& ace : InheritEntries(*location.parent.permissions.value().descriptor, child)) {
    ace.flags |= Ace::kInherited;
    dacl.push_back(std::move(ace));
  }
}

}  // namespace

Task<Result<access::DescriptorPointer>> FileService::QueryPathDescriptor(const Tree& tree,
                                                                         std::string_view path) {
  const auto location = co_await ReadPathPermissions(*context_, tree, path, {});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await context_->volumes.EnterVolume(*this, tree, path);
    if (!nested) co_return Fail(nested.error());
    co_return co_await QueryPathDescriptor(*nested->tree, nested->path);
  }
  if (!location) co_return Fail(location.error());
  co_return GrantAccess(tree, *location, AccessMask::kReadPermissions).map([&](AccessMask) {
    return GetVisibleDescriptor(tree, location->permissions.value());
  });
}

Task<Status> FileService::SetPathDescriptor(const Tree& tree, std::string_view path,
                                            access::DescriptorUpdate update, bool inherits) {
  const auto location =
      co_await ReadPathPermissions(*context_, tree, path, {.follows_last_link = false});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await context_->volumes.EnterVolume(*this, tree, path);
    if (!nested) co_return nested.error();
    co_return co_await SetPathDescriptor(*nested->tree, nested->path, std::move(update), inherits);
  }
  if (!location) co_return location.error();
  if (!IsDirectory(*location->metadata) && location->metadata->type != FileType::kRegular)
    co_return Status::kInvalidDeviceRequest;
  if (update.values.dacl) CompleteDacl(tree, *location, inherits, update);
  const auto opened = co_await Open(tree, path, {.access = GetRequiredAccess(update)});
  if (!opened) co_return opened.error();
  const Status status = co_await SetDescriptor(*opened->handle, std::move(update));
  const Status close_status = co_await Close(*opened->handle);
  co_return status == Status::kSuccess ? close_status : status;
}

Task<Result<access::DescriptorPointer>> FileService::QueryDescriptor(Handle& handle) {
  if (!HasAny(handle.access, AccessMask::kReadPermissions)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(context_->handles, handle);
  if (!handle.cached_descriptor) {
    if (const auto location = co_await context_->locator.LookUpLink(handle))
      co_return GetVisibleDescriptor(*handle.tree, location->permissions.value());
  }
  const auto permissions = co_await ReadHandlePermissions(*context_, handle);
  if (!permissions) co_return Fail(permissions.error());
  co_return GetVisibleDescriptor(*handle.tree, *permissions);
}

Task<Status> FileService::SetDescriptor(Handle& handle, access::DescriptorUpdate update) {
  if (HasAny(update.parts, DescriptorParts::kSacl) ||
      !HasAll(handle.access, GetRequiredAccess(update))) {
    co_return Status::kAccessDenied;
  }
  if (update.parts == DescriptorParts::kNone) co_return Status::kSuccess;
  if (handle.is_special_file) co_return Status::kInvalidDeviceRequest;
  const HandleTable::Call call(context_->handles, handle);
  const records::ScopedLock lock =
      co_await context_->locks.LockName(GetAttributeLockKey(GetFileKey(handle)));
  const auto current = co_await ReadHandlePermissions(*context_, handle);
  if (!current) co_return current.error();
  const auto permissions = PlanPermissionUpdate(*handle.tree, *current, update);
  if (!permissions) co_return permissions.error();
  if (!permissions->is_stored) {
    co_await ReportModification(*context_, handle, notification::Filter::kSecurity);
    co_return Status::kSuccess;
  }

  const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  const SystemResult<> written = co_await context_->modifications.RunModification(
      handle, Modification::kPermissions,
      context_->storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
        return ExtendedAttributes::List(file_system, *(*pin)->descriptor)
            .and_then([&](const ExtendedAttributes& file) {
              return PreserveReadOnlyAttribute(file).and_then(
                  [&] { return WritePermissions(file, *permissions); });
            });
      }));
  co_await ReportModification(*context_, handle, notification::Filter::kSecurity);
  co_return ToStatus(written);
}

}  // namespace godwit::files
