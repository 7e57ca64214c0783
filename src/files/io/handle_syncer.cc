#include "files/io/handle_syncer.h"

#include "effects/concurrent_tasks.h"
#include "file_store/descriptor_budget.h"
#include "file_store/directory_syncer.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/lost_writes.h"
#include "files/io/replaced_files.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {

// Needed even if this handle did not create the file: its creator may not have synced it.
Task<Status> HandleSyncer::SyncName(Handle& handle) {
  const auto names = GetCandidateNames(handle, locks_.FindLinkState(*handle.claim));
  Result<Directory> parent = Fail(Status::kObjectPathNotFound);
  if (names.size() == 1)
    parent = co_await locator_.OpenCachedParent(*handle.tree, names.front().path);
  SystemResult<> synced = Fail(kStaleFileError);
  if (parent && parent->metadata.inode == names.front().parent_inode)
    synced = co_await directory_syncer_.SyncNames(*parent);
  // A rename that was announced meanwhile can have moved the name to a directory that it has not
  // synced yet.
  if ((!synced && IsRemovalError(synced.error())) ||
      (synced && names != GetCandidateNames(handle, locks_.FindLinkState(*handle.claim)))) {
    DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
    co_await permit.Acquire();
    const auto location = co_await locator_.LocateLink(handle, std::nullopt);
    if (!location) co_return location.error();
    synced = co_await directory_syncer_.SyncNames(location->parent);
  }
  // A repeated sync could succeed without storing the name, unless a new mount has found it.
  if (!synced && !IsMountError(synced.error()) && handle.sync_status == Status::kSuccess)
    handle.sync_status = ToStatus(synced);
  handle.is_name_durable = synced.has_value();
  co_return handle.sync_status != Status::kSuccess ? handle.sync_status : ToStatus(synced);
}

Task<Status> HandleSyncer::SyncHandle(Handle& handle, bool is_forced) {
  // A local file system's journal commits the name with the data, which makes the second sync free.
  if (handle.is_name_durable || handle.sync_status != Status::kSuccess ||
      handle.tree->root->mount.info.is_local) {
    const Status status = co_await descriptors_.SyncWrites(handle, is_forced);
    if (status != Status::kSuccess || handle.is_name_durable) co_return status;
    co_return co_await SyncName(handle);
  }
  std::vector<Task<Status>> syncs;
  syncs.push_back(descriptors_.SyncWrites(handle, is_forced));
  syncs.push_back(SyncName(handle));
  const std::vector<Status> results =
      co_await RunConcurrently(environment_.scheduler, std::move(syncs));
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  co_return results.front() != Status::kSuccess ? results.front() : results.back();
}

Task<Status> HandleSyncer::SyncAllWrites(Handle& handle, OwnedDescriptor file) {
  if (handle.is_directory) {
    co_return ToStatus(co_await storage_.Run(
        GetJobKey(handle), [&](FileSystem& file_system) { return file_system.SyncFile(*file); }));
  }
  const SystemResult<> synced =
      co_await descriptors_.SyncFile(handle, *file, /*has_own_writes=*/false);
  descriptors_.CloseLater(handle, std::move(file));
  co_return synced ? lost_writes_.GetStatus(GetFileKey(handle)) : ToStatus(synced);
}

Task<Status> HandleSyncer::SyncThroughNewDescriptor(Handle& handle) {
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await locator_.LocateLink(handle, OpenMode::kRead);
  if (!location) co_return location.error();
  co_return co_await SyncAllWrites(handle, std::move(location->descriptor));
}

Task<Status> HandleSyncer::SyncAttributes(Handle& handle) {
  handle.has_unsynced_attributes = false;
  if (handle.is_special_file) co_return Status::kSuccess;  // No descriptor of it can be synced.
  if (!handle.is_directory && GetOpenMode(GetAccessClasses(handle.access)) != OpenMode::kPath)
    co_return co_await descriptors_.SyncWrites(handle, /*is_forced=*/true);
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await locator_.FindLink(handle, OpenMode::kRead);
  if (location) co_return co_await SyncAllWrites(handle, std::move(location->descriptor));
  // A handle without data access does not prevent its file's deletion. A daemon that does not run
  // as root can change the times of a file that it may not open.
  const Status status = location.error();
  const bool is_impossible =
      status == Status::kObjectNameNotFound || status == Status::kAccessDenied;
  co_return is_impossible ? Status::kSuccess : status;
}

Task<> HandleSyncer::SyncAttributesBeforeMove(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  const Status status = co_await SyncAttributes(handle);
  if (status == Status::kSuccess) co_return;
  handle.is_modified = true;
  if (handle.sync_status == Status::kSuccess) handle.sync_status = status;
}

Task<Status> HandleSyncer::Flush(Handle& handle) {
  if (!HasAny(GetAccessClasses(GetDataAccess(handle)), locking::Access::kWrite))
    co_return Status::kAccessDenied;
  if (const Status status = co_await replaced_files_.CheckFileIsNamed(handle);
      status != Status::kSuccess)
    co_return status;
  if (handle.stream) {
    const Status status = co_await SyncStream(handle);
    if (status == Status::kSuccess) handle.has_unflushed_changes = false;
    co_return status;
  }
  const HandleTable::Call call(handles_, handle);
  // A flush also covers what other handles wrote, and the names in a directory.
  const bool had_changes = handle.has_unflushed_changes;
  const bool had_attribute_changes = handle.has_unsynced_attributes;
  handle.has_unflushed_changes = handle.has_unsynced_attributes = false;
  Status status = Status::kSuccess;
  if (handle.is_directory) status = co_await SyncThroughNewDescriptor(handle);
  if (status == Status::kSuccess)
    status = co_await SyncHandle(handle, /*is_forced=*/!handle.is_directory);
  // A replacement can have completed during the sync.
  if (status == Status::kSuccess) status = co_await replaced_files_.CheckFileIsNamed(handle);
  if (status == Status::kSuccess) status = lost_writes_.GetStatus(GetFileKey(handle));
  if (status != Status::kSuccess && had_changes) handle.has_unflushed_changes = true;
  if (status != Status::kSuccess && had_attribute_changes) handle.has_unsynced_attributes = true;
  co_return status;
}

// The handle's own descriptor has no access to data, which a sync needs.
Task<Status> HandleSyncer::SyncStream(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const bool has_own_writes = handle.stream->IsDirty();
  const std::uint64_t change_count = handle.stream->change_count;
  Status status = co_await SyncThroughNewDescriptor(handle);
  handle.stream->synced_change_count = std::max(handle.stream->synced_change_count, change_count);
  if (has_own_writes && handle.sync_status == Status::kSuccess) handle.sync_status = status;
  if (status == Status::kSuccess) status = co_await SyncHandle(handle);
  // A replacement can have completed since the changes.
  co_return status == Status::kSuccess ? co_await replaced_files_.CheckFileIsNamed(handle) : status;
}

}  // namespace godwit::files
