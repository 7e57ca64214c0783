#include "files/attributes/file_attributes.h"

#include "access/access_check.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/client_attributes.h"
#include "file_store/client_paths.h"
#include "files/attributes/attribute_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/cache_owners.h"
#include "files/io/data_cache.h"
#include "files/io/modification_claims.h"
#include "files/open/open_rules.h"
#include "files/streams/stream_data.h"
#include "files/transient_errors.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/resolution/path_resolver.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

struct UpdateEffects {
  bool has_written_attributes = false;
  bool is_partial = false;  // It has failed, and its new times remain.
};

SystemResult<> ApplyUpdate(FileSystem& file_system, const MountInfo& mount, Descriptor file,
                           const AttributeUpdate& update, UpdateEffects& effects) {
  const bool sets_times = update.access_time || update.modification_time;
  if (!update.modification_time && !ChangesStoredAttributes(update))
    return sets_times ? file_system.SetTimes(file, update.access_time, {}) : SystemResult<>();
  const auto previous = ExtendedAttributes::PrefetchInfo(file_system, file);
  if (!previous) return Fail(previous.error());
  const auto update_attributes = [&](const ExtendedAttributes& attributes) {
    return UpdateStoredAttributes(attributes, update).map([](const StoredAttributes&) {});
  };
  if (!sets_times) return update_attributes(*previous);

  if (update.modification_time) {
    const SystemResult<bool> has_written = PreserveDerivedAttributes(*previous);
    if (!has_written) return Fail(has_written.error());
    effects.has_written_attributes = *has_written;
  }
  const auto set =
      SetExplicitTimes(file_system, mount, file, update.access_time, update.modification_time);
  if (!set) return Fail(set.error());
  effects.has_written_attributes |= *set;
  if (!ChangesStoredAttributes(update)) return {};
  // These come second, because they contain the modification time as the storage has rounded it.
  const SystemResult<> updated =
      ExtendedAttributes::PrefetchInfo(file_system, file).and_then(update_attributes);
  if (!updated) {
    const FileMetadata& metadata = previous->GetMetadata();
    effects.is_partial = !SetExplicitTimes(
        file_system, mount, file,
        update.access_time ? std::optional(metadata.access_time) : std::nullopt,
        update.modification_time ? std::optional(metadata.modification_time) : std::nullopt);
  }
  return updated;
}

}  // namespace

HandleInfo FileAttributes::GetHandleInfo(const Handle& handle) const {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  const std::string& root_path = handle.tree->root->path;
  std::string path = std::move(GetCandidatePaths(handle, link).front());
  const bool is_replaced = link != nullptr && link->IsReplaced();
  // A file that has left the share, or has been replaced, keeps the path that the client knows.
  path = IsBelow(path, root_path) && !is_replaced ? path.substr(root_path.size())
                                                  : handle.opened_path.get();
  HandleInfo info{.path = ToClientPath(*handle.tree, std::move(path)),
                  .key = GetFileKey(handle),
                  .file_id = GetFileId(handle.identity),
                  .access = handle.access,
                  .share = handle.share,
                  .is_directory = handle.is_directory,
                  .is_delete_on_close = handle.is_delete_on_close,
                  .is_write_through = handle.is_write_through,
                  .is_delete_pending = is_replaced || (link != nullptr && link->is_delete_pending)};
  return handle.stream ? streams_.AddStreamInfo(handle, std::move(info)) : info;
}

Task<Result<FileInfo>> FileAttributes::QueryInfo(Handle& handle) {
  if (handle.stream) co_return co_await streams_.QueryStreamInfo(handle);
  const HandleTable::Call call(handles_, handle);
  // A handle with data access sees a direct change at once, since a stale size would truncate a
  // copy.
  if (handle.is_directory || !HasAccess(handle, locking::kDataAccess)) {
    if (const auto location = co_await locator_.LookUpLink(handle))
      co_return ToFileInfo(*location->metadata, location->attributes.value());
  }
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const Descriptor file = *(*pin)->descriptor;
  FileMetadata metadata;
  const auto info =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ExtendedAttributes::PrefetchInfo(file_system, file)
            .and_then([&](const auto& attributes) {
              metadata = attributes.GetMetadata();
              return ReadFileInfo(attributes);
            });
      });
  if (!info) co_return Fail(ToStatus(info));
  data_cache_.RecordMetadata(handle, metadata);
  co_return *info;
}

Task<Result<FileInfo>> FileAttributes::QueryFinalInfo(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  if (!handle.stream && handle.cached_descriptor && modifications_.NeedsCompletion(handle)) {
    const auto pin = co_await descriptors_.AcquireDescriptor(handle);
    if (!pin) co_return Fail(pin.error());
    if (const auto info = co_await modifications_.ReadInfo(handle, *(*pin)->descriptor))
      co_return *info;
  }
  // A claimed entry has no cached value, and a local call costs less than a message.
  if (!handle.stream && !modifications_.HasClaims(handle) &&
      !handle.tree->root->mount.info.is_local) {
    if (const auto location = co_await locator_.LookUpLink(handle))
      co_return ToFileInfo(*location->metadata, location->attributes.value());
  }
  co_return co_await QueryInfo(handle);
}

Task<Status> FileAttributes::SetAttributes(Handle& handle, AttributeUpdate update) {
  const bool sets_only_sparse = update == AttributeUpdate{.is_sparse = update.is_sparse == true};
  if (!HasAny(handle.access, AccessMask::kWriteAttributes) &&
      !(sets_only_sparse &&
        HasAny(GetAccessClasses(GetDataAccess(handle)), locking::Access::kWrite))) {
    co_return Status::kAccessDenied;
  }
  if (handle.is_directory && (IsTemporary(update.dos_attributes) || update.is_sparse.has_value())) {
    co_return Status::kInvalidParameter;
  }
  const HandleTable::Call call(handles_, handle);
  Result<records::ScopedLock> lock;
  const bool updates_owners = update.modification_time && CacheOwners::MayHaveOwners(handle);
  if (ChangesStoredAttributes(update) || updates_owners ||
      (update.modification_time && handle.identity.birth_time == WallTime{}))
    lock = co_await AwaitInterruptibly(locks_.LockName(GetAttributeLockKey(GetFileKey(handle))));
  if (!lock) co_return lock.error();
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  const Descriptor file = *(*pin)->descriptor;
  std::optional<FileTime> fixed_time = update.modification_time;
  UpdateEffects effects;
  const auto apply_update = [&](FileSystem& file_system) {
    const auto apply = [&] {
      return ApplyUpdate(file_system, handle.tree->root->mount.info, file, update, effects);
    };
    const SystemResult<> result =
        updates_owners ? CacheOwners::ChangeTime(file_system, file, apply) : apply();
    if (!result || fixed_time || update.keeps_modification_time != true) return ToStatus(result);
    return ToStatus(ExtendedAttributes::List(file_system, file)
                        .and_then(ReadFileInfo)
                        .map([&](const FileInfo& info) { fixed_time = info.modification_time; }));
  };
  const Status status = co_await modifications_.RunChange(
      handle, ChangesStoredAttributes(update) ? Modification::kAttributes : Modification::kData,
      [&](EffectToken) { return storage_.Run(GetJobKey(handle), apply_update); });
  if (effects.has_written_attributes || updates_owners)
    modifications_.RecordAttributeChange(handle);
  if (effects.is_partial || status == Status::kUnexpectedIoError)
    co_await reporter_.ReportAttributeUpdate(handle, update);
  if (status != Status::kSuccess) co_return status;
  if (update.access_time || update.modification_time || ChangesStoredAttributes(update))
    handle.has_unsynced_attributes = true;
  if (update.keeps_modification_time == false) {
    handle.fixed_modification_time.reset();
  } else if (fixed_time) {
    handle.fixed_modification_time = std::make_unique<FileTime>(*fixed_time);
  }
  co_await reporter_.ReportAttributeUpdate(handle, update);
  co_return Status::kSuccess;
}

Task<Result<FileInfo>> FileAttributes::CheckPathAccess(const Tree& tree, std::string_view path,
                                                       AccessMask access) {
  auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  const auto location = co_await resolver_.ResolvePath(
      tree, std::move(*normalized_path),
      {.follows_last_link = !OpensLinkItself({.access = access}), .can_lock_names = true});
  if (!location && location.error() == Status::kNotSameDevice) {
    const auto nested = co_await volumes_.EnterVolume(tree, path);
    if (!nested) co_return Fail(nested.error());
    co_return co_await CheckPathAccess(*nested->tree, nested->path, access);
  }
  if (!location) co_return Fail(location.error());
  if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
  co_return GrantAccess(tree, *location, access, /*is_reconnection=*/true).map([&](AccessMask) {
    return ToFileInfo(*location->metadata, location->attributes.value());
  });
}

Task<Result<std::optional<FileInfo>>> FileAttributes::CheckHandleAccess(Handle& handle,
                                                                        const Tree& tree,
                                                                        bool is_creator,
                                                                        AccessMask path_access) {
  using enum AccessMask;
  if (const Tree& selected = SelectTree(tree, handle.access); &selected != &tree)
    co_return co_await CheckHandleAccess(handle, selected, is_creator, path_access);
  const AccessMask access = (handle.access | GetDataAccess(handle)) & kFileAll;
  const access::TokenOptions& user = tree.token->GetOptions();
  if ((handle.tree->token->GetOptions().has_backup_intent && !user.has_backup_intent) ||
      (HasAny(handle.access, kSystemSecurity) && !tree.token->IsPrivileged()) ||
      (tree.options.is_read_only && HasAny(access, kModifyingRights))) {
    co_return Fail(Status::kAccessDenied);
  }
  if (is_creator) co_return std::nullopt;
  const HandleTable::Call call(handles_, handle);
  // The file can have lost its path. The parent directory can grant the first two rights.
  const bool is_stream = handle.stream != nullptr;
  FileMetadata metadata;
  std::optional<FileInfo> file_info;
  const auto read_file = [&](const ExtendedAttributes& file) {
    metadata = file.GetMetadata();
    if (const auto read = ReadFileInfo(file); read && !is_stream) file_info = *read;
    return ReadPermissions(file);
  };
  const auto permissions = co_await attribute_jobs_.RunAttributeJob(
      handle, read_file, {kNtaclKey, kAccessAclKey, kDosAttributeKey}, ReadOrder::kMetadataFirst,
      JobLength::kShort);
  if (!permissions) co_return Fail(permissions.error());
  if (file_info) data_cache_.RecordMetadata(handle, metadata);
  AccessMask available = kDelete | kReadAttributes | GetOwnAccess(tree, *permissions);
  if (user.is_administrator) available |= access::kAdministratorRights;
  if (!HasAll(available, access)) co_return Fail(Status::kAccessDenied);
  if (access != kNone && HasAll(path_access, access)) co_return file_info;
  HandleInfo info = GetHandleInfo(handle);
  const bool is_previous_version = handle.tree->root->protected_paths == nullptr;
  if (info.is_delete_pending || is_previous_version) co_return file_info;
  if (handle.stream) info.path.resize(info.path.rfind(':'));
  const auto checked = co_await CheckPathAccess(tree, info.path, access);
  if (!checked && (checked.error() == Status::kAccessDenied || IsTransient(checked.error())))
    co_return Fail(checked.error());
  co_return file_info;
}

Task<Result<SpaceUsage>> FileAttributes::GetSpaceUsage(const Tree& tree) {
  const JobKey key = MakeFileJobKey(tree.options.file_system_id, tree.root->inode);
  const auto usage = co_await storage_.Run(key, [&](FileSystem& file_system) {
    // A home directory can have a quota of its own.
    std::optional<ScopedDescriptor> home;
    if (!tree.options.home_path.empty()) {
      const auto opened = file_system.OpenFile(*tree.root->descriptor,
                                               tree.options.home_path.substr(1), OpenMode::kRead);
      if (opened) home.emplace(file_system, *opened);
    }
    file_system.SetCredentials(tree.options.credentials);
    return file_system.GetSpaceUsage(home ? **home : *tree.root->descriptor);
  });
  if (!usage) co_return Fail(ToStatus(usage));
  co_return *usage;
}

Task<Result<std::vector<ClientAttribute>>> FileAttributes::QueryClientAttributes(Handle& handle) {
  if (!HasAny(handle.access, AccessMask::kReadExtendedAttributes))
    co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(handles_, handle);
  co_return co_await attribute_jobs_.RunAttributeJob(handle, ReadClientAttributes);
}

Task<Status> FileAttributes::SetClientAttributes(Handle& handle,
                                                 std::span<const ClientAttribute> attributes) {
  if (handle.is_special_file || !HasAny(handle.access, AccessMask::kWriteExtendedAttributes) ||
      !CanSetClientAttributes(attributes)) {
    co_return Status::kAccessDenied;
  }
  const HandleTable::Call call(handles_, handle);
  const auto lock = co_await AwaitInterruptibly(attribute_jobs_.LockAttributes(handle));
  if (!lock) co_return lock.error();
  const Result<void> written = co_await attribute_jobs_.RunAttributeChange(
      handle,
      [&](const ExtendedAttributes& file) { return WriteClientAttributes(file, attributes); });
  if (written) handle.has_unsynced_attributes = true;
  co_await reporter_.ReportModification(handle, notification::Filter::kExtendedAttributes);
  co_return written ? Status::kSuccess : written.error();
}

Task<Result<bool>> FileAttributes::HasExtendedAttributes(const Tree& tree) {
  const JobKey key = MakeFileJobKey(tree.options.file_system_id, tree.root->inode);
  co_return co_await storage_.Run(key, JobLength::kShort, [&](FileSystem& file_system) {
    const Descriptor root = *tree.root->descriptor;
    const auto unsupported = Fail(std::errc::operation_not_supported);
    return file_system.ListExtendedAttributes(root, "") != unsupported &&
           file_system.ReadExtendedAttribute(root, "", kDosAttributeKey) != unsupported;
  });
}

}  // namespace godwit::files
