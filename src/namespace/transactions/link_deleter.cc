#include "namespace/transactions/link_deleter.h"

#include "effects/interruption.h"
#include "file_store/entry_jobs.h"
#include "files/context.h"
#include "namespace/transactions/addition_locks.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/deletion.h"
#include "namespace/transactions/removed_names.h"

namespace godwit::files {
namespace {

constexpr Duration kTemporaryNameTimeout = 5s;

// Fails with device_or_resource_busy if the directory has only names that are about to disappear.
SystemResult<bool> IsEmpty(FileSystem& file_system, const MountInfo& mount, Descriptor directory) {
  const auto is_empty = file_system.IsDirectoryEmpty(directory);
  if (is_empty != false || !IsNfs(mount)) return is_empty;
  return file_system.ListDirectory(directory).and_then(
      [&](const auto& entries) -> SystemResult<bool> {
        for (const DirectoryEntry& entry : entries) {
          if (!IsNfsTemporaryName(mount, entry.name)) return false;
        }
        return Fail(std::errc::device_or_resource_busy);
      });
}

Task<Status> CheckEmptiness(Context& context, Handle& directory) {
  const auto pin = co_await context.descriptors.AcquireDescriptor(directory);
  if (!pin) co_return pin.error();
  for (AttemptSequence attempts(context.retries, kTemporaryNameTimeout);;
       co_await attempts.WaitForNextAttempt()) {
    const auto is_empty =
        co_await context.storage.Run(GetJobKey(directory), [&](FileSystem& file_system) {
          return IsEmpty(file_system, directory.tree->root->mount.info, *(*pin)->descriptor);
        });
    if (is_empty != Fail(std::errc::device_or_resource_busy))
      co_return is_empty == false ? Status::kDirectoryNotEmpty : ToStatus(is_empty);
    if (!attempts.ShouldRepeat(Status::kRetry)) co_return Status::kDirectoryNotEmpty;
  }
}

// Returns locks that keep the directory empty. It waits for the requests that are adding an
// entry, and delays later ones until they can see the deletion.
Task<Result<DeletionLocks>> LockEmptyDirectory(Context& context, Handle& handle) {
  Status status = co_await CheckEmptiness(context, handle);
  if (status != Status::kSuccess) co_return Fail(status);
  DeletionLocks locks;
  if (handle.is_bound_to_name) {
    auto name_lock = co_await LockOpenedName(context, handle);
    if (!name_lock) co_return Fail(name_lock.error());
    locks.name_lock = *std::move(name_lock);
  }
  auto addition_lock =
      co_await AwaitInterruptibly(ExcludeAdditions(context.locks, GetFileKey(handle)));
  if (!addition_lock) co_return Fail(addition_lock.error());
  locks.addition_lock = *std::move(addition_lock);
  status = co_await CheckEmptiness(context, handle);
  if (status != Status::kSuccess) co_return Fail(status);
  co_return locks;
}

Task<Status> FindLink(Context& context, const Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await context.locator.FindLink(handle, std::nullopt);
  co_return location ? Status::kSuccess : location.error();
}

// Precedes the deletion of the handle's link. Without `creation_time`, the name's next file keeps
// its own. After kDiskFull the deletion proceeds, because it can free the volume.
Task<Status> RecordDeletedName(Context& context, const Handle& handle,
                               std::optional<FileTime> creation_time,
                               proto::RemovedEntry& removed_entry) {
  const auto location = co_await context.locator.ReadLink(handle, /*uses_cache=*/true);
  if (!location) {
    const bool is_removed = co_await FindLink(context, handle) == Status::kObjectNameNotFound;
    co_return is_removed ? Status::kSuccess : location.error();
  }
  // A replaced file has lost its name already.
  if (IsInternalName(GetLastName(location->parent.path))) co_return Status::kSuccess;
  if (creation_time && !handle.is_special_file && !handle.is_directory)
    context.tunnels.AddName(location->parent, location->GetName(), *creation_time);
  co_return co_await RecordRemovedName(context, *handle.tree, *location, &removed_entry);
}

// A deletion is acknowledged only if RecordDeletedName, which returned `record_status`, succeeded.
Status GetDeletionStatus(Status request_status, Status record_status) {
  const bool is_unrecorded =
      request_status == Status::kSuccess && record_status != Status::kSuccess;
  return is_unrecorded ? Status::kUnexpectedIoError : request_status;
}

// A file that was removed directly keeps its inode number only while it has a descriptor. The
// handle's link can then be that of a new file.
Task<Status> VerifyFile(Context& context, const Handle& handle) {
  if (handle.cached_descriptor) co_return Status::kSuccess;
  co_return co_await FindLink(context, handle);
}

// Syncs what the handles that closed during a deletion have written; see IsBeingDeleted.
Task<Status> SyncUndeletedFile(Context& context, Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await context.locator.LocateLink(handle, OpenMode::kRead);
  if (!location) co_return location.error();
  const Status status =
      co_await context.syncer.SyncAllWrites(handle, std::move(location->descriptor));
  if (status != Status::kSuccess) co_return status;
  co_return ToStatus(co_await context.directory_syncer.SyncNames(location->parent));
}

bool IsShareRoot(Context& context, const Handle& handle) {
  if (!handle.is_directory) return false;
  const auto paths = GetCandidatePaths(handle, context.locks.FindLinkState(*handle.claim));
  return std::ranges::any_of(
      paths, [&](const std::string& path) { return handle.tree->root->IsShareRoot(path); });
}

}  // namespace

Task<Status> LinkDeleter::DeleteLink(Handle& handle, DeletionAcknowledgement acknowledgement) {
  if (!CanRemoveName(handle) || IsShareRoot(context_, handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context_.handles, handle);
  const auto info = co_await context_.attributes.QueryInfo(handle);
  if (!info) co_return info.error();
  if (info->is_read_only) co_return Status::kCannotDelete;
  Result<DeletionLocks> locks;
  if (handle.is_directory) locks = co_await LockEmptyDirectory(context_, handle);
  if (!locks) co_return locks.error();
  proto::RemovedEntry removed_entry;
  const Status record_status =
      co_await RecordDeletedName(context_, handle, info->creation_time, removed_entry);
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  if (!handle.is_closing) handle.has_set_delete_pending = true;
  const Status status = co_await RequestDeletion(context_, handle, acknowledgement,
                                                 *std::move(locks), std::move(removed_entry));
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status == Status::kObjectNameNotFound || status == Status::kWithdrawn) co_return status;
  context_.reporter.ReportDeletePending(handle);
  // A handle that another client only caches would keep the name after this one's close.
  if (!handle.is_directory) std::ignore = co_await context_.locks.BreakHandleLeases(*handle.claim);
  co_return GetDeletionStatus(status, record_status);
}

Task<Status> LinkDeleter::DeleteOnClose(Handle& handle) {
  if (handle.is_directory)
    co_return co_await DeleteLink(handle, DeletionAcknowledgement::kAfterClose);
  if (co_await VerifyFile(context_, handle) == Status::kObjectNameNotFound)
    co_return Status::kObjectNameNotFound;
  std::optional<FileTime> creation_time;
  if (!handle.is_abandoned) {
    const auto info = co_await context_.attributes.QueryInfo(handle);
    if (info && !handle.is_modified) creation_time = info->creation_time;
  }
  // A file that ends with the handle that created it has never been a document.
  Status record_status = Status::kSuccess;
  proto::RemovedEntry removed_entry;
  if (!handle.has_created_file)
    record_status = co_await RecordDeletedName(context_, handle, creation_time, removed_entry);
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const Status status =
      co_await RequestDeletion(context_, handle, DeletionAcknowledgement::kAfterClose,
                               DeletionLocks(), std::move(removed_entry));
  co_return GetDeletionStatus(status, record_status);
}

Task<Status> LinkDeleter::SetDeletePending(Handle& handle, bool is_delete_pending) {
  if (is_delete_pending) {
    Task<Status> deletion = handle.stream ? context_.stream_closer.SetStreamDeletePending(
                                                handle, /*is_delete_pending=*/true)
                                          : DeleteLink(handle, DeletionAcknowledgement::kImmediate);
    co_return co_await AwaitDeletionStep(handle, std::move(deletion));
  }
  if (handle.stream)
    co_return co_await context_.stream_closer.SetStreamDeletePending(handle,
                                                                     /*is_delete_pending=*/false);
  if (!CanRemoveName(handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context_.handles, handle);
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  handle.has_set_delete_pending = false;
  const Status status = co_await CancelDeletion(context_, handle);
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status != Status::kSuccess || handle.is_directory || handle.is_special_file) co_return status;
  co_return co_await SyncUndeletedFile(context_, handle);
}

Task<Status> LinkDeleter::AwaitDeletionStep(Handle& handle, Task<Status> step) {
  return files::AwaitDeletionStep(context_, handle, std::move(step));
}

Task<Status> LinkDeleter::RemoveNames(const Handle& handle, const locking::LinkState& link) {
  return files::RemoveNames(context_, handle, link);
}

Task<Status> LinkDeleter::TryRemoveOrphanedLink(records::RecordKey key,
                                                const locking::LinkState& link) {
  return files::TryRemoveOrphanedLink(context_, key, link);
}

Task<Status> LinkDeleter::RequestStreamDeletion(Handle& handle,
                                                DeletionAcknowledgement acknowledgement) {
  return files::RequestStreamDeletion(context_, handle, acknowledgement);
}

Task<Status> LinkDeleter::CancelStreamDeletion(Handle& handle) {
  return files::CancelStreamDeletion(context_, handle);
}

Task<> LinkDeleter::RemoveStreamLink(records::RecordKey stream_key, proto::RemovalTarget target) {
  return files::RemoveStreamLink(context_, stream_key, std::move(target));
}

}  // namespace godwit::files
