#include "files/attributes/security_descriptors.h"

#include "access/access_check.h"
#include "access/inheritance.h"
#include "access/traversal.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/client_paths.h"
#include "file_store/recycle_bin_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/lost_writes.h"
#include "files/io/modification_claims.h"
#include "files/open/file_opener.h"
#include "namespace/resolution/entry_locks.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/resolution/path_resolver.h"
#include "namespace/transactions/link_names.h"
#include "namespace/transactions/move_counter.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using access::DescriptorParts;

// Adapts the DACL of `update` to `file`, and adds what it inherits from `parent`, which can be
// null.
void CompleteDacl(const Tree& tree, const FilePermissions& file,
                  const access::SecurityDescriptor* parent, access::DescriptorUpdate& update) {
  using access::Ace;
  const access::DescriptorPointer current = GetVisibleDescriptor(tree, file);
  access::Acl& dacl = update.values.dacl.value();
  dacl = KeepTraversalFromFiles(dacl, file.posix.is_directory,
                                [](const Ace& ace) { return ace.flags == Ace::kInheritable; });
  if (!file.posix.is_directory) {
    for (Ace& ace : dacl) ace.flags &= Ace::kInheritOnly | Ace::kInherited;
  }
  if (parent == nullptr) return;
  std::erase_if(dacl, [](const Ace& ace) { return ace.HasAnyFlag(Ace::kInherited); });
  const access::NewFile child{
      file.posix.is_directory,
      update.values.owner.value_or(current->owner.value_or(access::kAdministratorsSid)),
      current->group.value_or(access::kAdministratorsSid)};
  for (Ace& ace : InheritEntries(*parent, child)) {
    ace.flags |= Ace::kInherited;
    dacl.push_back(std::move(ace));
  }
}

// A share's root has no directory in the share, so it keeps what it has inherited. Returns false if
// `dacl` is empty, or would lock everybody out.
bool KeepInheritedEntries(const FilePermissions& root, access::Acl& dacl) {
  const auto is_inherited = [](const access::Ace& ace) {
    return ace.HasAnyFlag(access::Ace::kInherited);
  };
  if (dacl.empty()) return false;
  std::erase_if(dacl, is_inherited);
  std::ranges::copy_if(access::GetEffectiveDacl(*root.descriptor), std::back_inserter(dacl),
                       is_inherited);
  return !std::ranges::all_of(dacl, &access::Ace::IsDenying);
}

}  // namespace

// Fails if the entry is absent.
Task<Result<Location>> SecurityDescriptors::ReadPathPermissions(const Tree& tree,
                                                                std::string_view path,
                                                                ResolveOptions options) {
  auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  options.can_lock_names = true;
  auto location = co_await resolver_.ResolvePath(tree, *std::move(normalized_path), options);
  if (!location) co_return location;
  if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
  co_return location;
}

// The root of a volume inside a share inherits from the directory that has its mount point.
Task<Status> SecurityDescriptors::InheritAcrossMount(const Tree& tree, std::string_view path,
                                                     const Tree& nested_tree,
                                                     access::DescriptorUpdate& update) {
  const std::string parent_path = std::string(path) + "/..";
  const auto parent = co_await ReadPathPermissions(tree, parent_path, {});
  if (!parent) co_return parent.error();
  const auto root = co_await ReadPathPermissions(nested_tree, "", {});
  if (!root) co_return root.error();
  CompleteDacl(tree, root->permissions.value(), parent->permissions.value().descriptor.get(),
               update);
  co_return Status::kSuccess;
}

// A rename or replacement tells this node its names before its first call, so a single one is the
// link's name.
Task<Result<Location>> SecurityDescriptors::FindLinkName(const Handle& handle) {
  const auto names = GetCandidateNames(handle, locks_.FindLinkState(*handle.claim));
  if (names.size() == 1)
    co_return MakeEntryAddress(GetFileKey(handle).file_system_id, names.front());
  co_return co_await locator_.ReadLink(handle, /*uses_cache=*/true);
}

// A save reads the permissions of its source and its target under their entry locks. Fails with
// kDeletePending if one has replaced the handle's file, whose permissions then protect nothing.
Task<Result<EntryLock>> SecurityDescriptors::LockLinkName(const Handle& handle) {
  if (handle.is_directory) co_return EntryLock();
  for (Result<EntryLock> lock;;) {
    const auto link = co_await FindLinkName(handle);
    if (!link) co_return Fail(link.error());
    if (IsInternalName(GetLastName(GetParentPath(link->path)))) {
      co_return Fail(Status::kDeletePending);
    }
    if (lock->Covers(link->parent, link->GetName())) co_return lock;
    lock = EntryLock();
    lock = co_await entry_locks_.LockEntry(*handle.tree,
                                           {link->parent, link->GetName(), LockMode::kShared});
    if (!lock) co_return lock;
  }
}

Task<Status> SecurityDescriptors::WaitForCreations(const Handle& directory) {
  const Directory address{.file_system_id = GetFileKey(directory).file_system_id,
                          .metadata = {.inode = directory.identity.inode}};
  const auto lock = co_await entry_locks_.LockEntry(*directory.tree, {address, kNewFileLock});
  co_return lock ? Status::kSuccess : lock.error();
}

Task<Result<access::DescriptorPointer>> SecurityDescriptors::QueryPathDescriptor(
    const Tree& tree, std::string_view path) {
  const auto location = co_await ReadPathPermissions(tree, path, {});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await volumes_.EnterVolume(tree, path);
    if (!nested) co_return Fail(nested.error());
    co_return co_await QueryPathDescriptor(*nested->tree, nested->path);
  }
  if (!location) co_return Fail(location.error());
  const auto granted = GrantAccess(tree, *location, AccessMask::kReadPermissions);
  if (!granted) co_return Fail(granted.error());
  const FilePermissions& permissions = location->permissions.value();
  access::DescriptorPointer queried = GetQueriedDescriptor(tree, permissions);
  // No SMB client gets this result.
  constexpr std::uint16_t kLimit = access::SecurityDescriptor::kDaclLimitsDescendants;
  if (!permissions.descriptor->HasControl(kLimit)) co_return queried;
  const auto descriptor = std::make_shared<access::SecurityDescriptor>(*queried);
  descriptor->control |= kLimit;
  co_return descriptor;
}

Task<Result<MoveCounts>> SecurityDescriptors::CountMoves(const Tree& tree, std::string_view path) {
  const auto location = co_await ReadPathPermissions(tree, path, {});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await volumes_.EnterVolume(tree, path);
    if (!nested) co_return Fail(nested.error());
    co_return co_await CountMoves(*nested->tree, nested->path);
  }
  if (!location) co_return Fail(location.error());
  if (!GrantAccess(tree, *location, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  co_return co_await AwaitInterruptibly(moves_.QueryCounts(location->path));
}

Task<Status> SecurityDescriptors::SetPathDescriptor(const Tree& tree, std::string_view path,
                                                    access::DescriptorUpdate update, bool inherits,
                                                    std::optional<SessionId> session,
                                                    ResolvedPaths* resolved) {
  const auto location = co_await ReadPathPermissions(tree, path, {.follows_last_link = false});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await volumes_.EnterVolume(tree, path);
    if (!nested) co_return nested.error();
    if (nested->path.empty() && update.values.dacl && std::exchange(inherits, false)) {
      const Status status = co_await InheritAcrossMount(tree, path, *nested->tree, update);
      if (status != Status::kSuccess) co_return status;
    }
    co_return co_await SetPathDescriptor(*nested->tree, nested->path, std::move(update), inherits,
                                         session, resolved);
  }
  if (!location) co_return location.error();
  if (tree.root->IsInSnapshots(location->path) ||
      !HasAny(GetRecycleBinLimit(tree, *location), AccessMask::kWritePermissions) ||
      (!IsDirectory(*location->metadata) && location->metadata->type != FileType::kRegular)) {
    co_return Status::kInvalidDeviceRequest;
  }
  if (update.values.dacl) {
    if (inherits && location->is_root &&
        !KeepInheritedEntries(location->permissions.value(), *update.values.dacl)) {
      co_return Status::kInvalidParameter;
    }
    const bool has_parent = inherits && !location->is_root;
    CompleteDacl(tree, location->permissions.value(),
                 has_parent ? location->parent.permissions.value().descriptor.get() : nullptr,
                 update);
  }
  while (true) {
    const auto opened = co_await opener_.Open(
        tree, path, {.access = GetRightsToUpdate(update.parts), .session = session});
    if (!opened) co_return opened.error();
    if (resolved != nullptr) resolved->path = ToClientPath(tree, opened->handle->opened_path.get());
    const Status status = co_await SetDescriptor(*opened->handle, update);
    const Status close_status = co_await handle_closer_.Close(*opened->handle);
    // Otherwise a save has given the path another file.
    if (status != Status::kDeletePending)
      co_return status == Status::kSuccess ? close_status : status;
  }
}

Task<Result<access::DescriptorPointer>> SecurityDescriptors::QueryDescriptor(Handle& handle) {
  if (!HasAny(handle.access, AccessMask::kReadPermissions | AccessMask::kSystemSecurity))
    co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(handles_, handle);
  if (!handle.cached_descriptor) {
    if (const auto location = co_await locator_.LookUpLink(handle))
      co_return GetQueriedDescriptor(*handle.tree, location->permissions.value());
  }
  const auto permissions = co_await attribute_jobs_.ReadHandlePermissions(handle);
  if (!permissions) co_return Fail(permissions.error());
  co_return GetQueriedDescriptor(*handle.tree, *permissions);
}

Task<Status> SecurityDescriptors::SetDescriptor(Handle& handle, access::DescriptorUpdate update) {
  if (!HasAll(handle.access, GetRightsToUpdate(update.parts))) co_return Status::kAccessDenied;
  if (update.parts == DescriptorParts::kNone) co_return Status::kSuccess;
  // kSystemSecurity is also the right to read audit entries, so a handle can have it there.
  if (handle.tree->options.is_read_only ||
      handle.tree->root->IsInSnapshots(handles_.GetStoredPath(handle)))
    co_return Status::kAccessDenied;
  if (handle.is_special_file) co_return Status::kInvalidDeviceRequest;
  const HandleTable::Call call(handles_, handle);
  const auto name_lock = co_await LockLinkName(handle);
  if (!name_lock) co_return name_lock.error();
  // The wait that follows the change cannot be withdrawn.
  if (handle.is_directory && locks_.HasAbsentNode()) {
    const Status status = co_await WaitForCreations(handle);
    if (status != Status::kSuccess) co_return status;
  }
  const auto lock =
      co_await AwaitInterruptibly(locks_.LockName(GetAttributeLockKey(GetFileKey(handle))));
  if (!lock) co_return lock.error();
  const auto current = co_await attribute_jobs_.ReadHandlePermissions(handle, ReadOrder::kAny);
  if (!current) co_return current.error();
  const auto permissions = PlanPermissionUpdate(*handle.tree, *current, update);
  if (!permissions) co_return permissions.error();
  if (!permissions->is_stored) {
    co_await reporter_.ReportModification(handle, notification::Filter::kSecurity);
    co_return Status::kSuccess;
  }

  auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  // A writer's own descriptor saves the open and the close of another, and its close the sync.
  const bool syncs_own_descriptor = !handle.is_directory &&
                                    handle.sync_status == Status::kSuccess &&
                                    HasAccess(handle, locking::Access::kWrite);
  SystemResult<> sync_result;
  records::ScopedLock tracked_call = lost_writes_.TrackCall(GetFileKey(handle));
  const auto write_permissions = [&](FileSystem& file_system) {
    const auto file = ExtendedAttributes::PrefetchInfo(file_system, *(*pin)->descriptor);
    const SystemResult<> written = file.and_then(PreserveReadOnlyAttribute).and_then([&] {
      return ReplacePermissions(*file, *current, *permissions);
    });
    return ToStatus(written && !syncs_own_descriptor ? SyncPermissions(*file, sync_result)
                                                     : written);
  };
  Status write_status = co_await modifications_.RunChange(
      handle, Modification::kPermissions,
      [&](EffectToken) { return storage_.Run(GetJobKey(handle), write_permissions); });
  if (write_status == Status::kCancelled) co_return write_status;
  if (!sync_result && !handle.is_directory)
    co_await lost_writes_.ReportLoss(GetFileKey(handle), sync_result.error());
  tracked_call = {};
  pin->reset();
  if (syncs_own_descriptor && write_status == Status::kSuccess &&
      co_await descriptors_.SyncWrites(handle, /*is_forced=*/true) != Status::kSuccess) {
    write_status = Status::kUnexpectedIoError;
  }
  // The entries that inherit the previous permissions must exist when the caller lists them.
  if (handle.is_directory)
    std::ignore = co_await WaitForCreations(handle).WithInterruption(nullptr);
  co_await reporter_.ReportModification(handle, notification::Filter::kSecurity);
  co_return write_status;
}

}  // namespace godwit::files
