// FileService::Close, AbandonHandle and SetDeletePending.

#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "file_store/entry_jobs.h"
#include "files/context.h"
#include "files/io/durability.h"
#include "files/io/replaced_files.h"
#include "files/streams/streams.h"
#include "namespace/transactions/addition_locks.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/deletion.h"
#include "namespace/transactions/deletion_request.h"
#include "namespace/transactions/removed_names.h"
#include "records/origin/claim_table.h"

namespace godwit::files {
namespace {

using locking::Access;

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
  for (AttemptSequence attempts(context, kTemporaryNameTimeout);;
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
  if (handle.is_directory) co_return Status::kSuccess;
  const auto location = co_await context.locator.ReadLink(handle, /*uses_cache=*/true);
  if (!location) {
    const bool is_removed = co_await FindLink(context, handle) == Status::kObjectNameNotFound;
    co_return is_removed ? Status::kSuccess : location.error();
  }
  // A replaced file has lost its name already.
  if (IsInternalName(GetLastName(location->parent.path))) co_return Status::kSuccess;
  if (creation_time && !handle.is_special_file)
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

Task<Status> DeleteOnClose(FileService& service, Context& context, Handle& handle) {
  if (handle.is_directory)
    co_return co_await DeleteLink(service, context, handle, DeletionAcknowledgement::kAfterClose);
  if (co_await VerifyFile(context, handle) == Status::kObjectNameNotFound)
    co_return Status::kObjectNameNotFound;
  std::optional<FileTime> creation_time;
  if (!handle.is_abandoned) {
    const auto info = co_await service.QueryInfo(handle);
    if (info && !handle.is_modified) creation_time = info->creation_time;
  }
  // A file that ends with the handle that created it has never been a document.
  Status record_status = Status::kSuccess;
  proto::RemovedEntry removed_entry;
  if (!handle.has_created_file)
    record_status = co_await RecordDeletedName(context, handle, creation_time, removed_entry);
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const Status status =
      co_await RequestDeletion(context, handle, DeletionAcknowledgement::kAfterClose,
                               DeletionLocks(), std::move(removed_entry));
  co_return GetDeletionStatus(status, record_status);
}

// Returns kWithdrawn if an earlier request has been withdrawn meanwhile.
Task<Status> WaitForCalls(Context& context, const Handle& handle, Interruption* withdrawal) {
  while (handle.call_count > 0) co_await context.handles.WaitForProgress();
  co_return HasWithdrawnPredecessor(withdrawal) ? Status::kWithdrawn : Status::kSuccess;
}

// The close of a deleted link must learn whether it is the last, which can take until a fence. It
// waits for that before its first effect, unless that would delay the release of a lock.
Task<Status> WaitForAbsentOpeners(Context& context, const Handle& handle) {
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  if (link == nullptr || !link->is_delete_pending || handle.claim->HasLocks())
    co_return Status::kSuccess;
  co_return co_await context.locks.ProbeOpen(GetFileKey(handle), {});
}

Task<Result<FileMetadata>> ReadMetadata(Context& context, Handle& handle) {
  const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const auto metadata = co_await context.storage.Run(
      GetJobKey(handle), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*(*pin)->descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));
  co_return *metadata;
}

// One call here saves the next reader of the entry several.
Task<Status> CompleteEntryValue(Context& context, Handle& handle) {
  const auto metadata = co_await ReadMetadata(context, handle);
  if (metadata) context.modifications.SetMetadata(handle, *metadata);
  co_return Status::kSuccess;
}

// Returns true if the handle's close is going to leave its file without a name, so that its writes
// need no sync. Whoever undoes the deletion syncs them.
Task<bool> IsBeingDeleted(Context& context, Handle& handle) {
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  if (link == nullptr || !link->is_delete_pending) co_return false;
  const auto metadata = co_await ReadMetadata(context, handle);
  co_return metadata && metadata->link_count == 1;
}

// Syncs what the handles that closed during a deletion have written; see IsBeingDeleted.
Task<Status> SyncUndeletedFile(Context& context, Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await context.locator.LocateLink(handle, OpenMode::kRead);
  if (!location) co_return location.error();
  const Status status = co_await SyncAllWrites(context, handle, std::move(location->descriptor));
  if (status != Status::kSuccess) co_return status;
  co_return ToStatus(co_await context.directory_syncer.SyncNames(location->parent));
}

// Precedes the release of the share mode, so that the next editor builds on durable data.
Task<Status> SyncBeforeClose(Context& context, Handle& handle) {
  if (handle.is_abandoned) co_return Status::kSuccess;
  if (co_await IsBeingDeleted(context, handle)) {
    // If the storage has lost a write, a read may have missed it, and only a sync reports that.
    if (!HasAccess(handle, Access::kRead) && !HasAny(handle.share, Access::kRead))
      co_return Status::kSuccess;
    co_return co_await context.descriptors.SyncWrites(handle);
  }
  const bool is_dirty = handle.cached_descriptor && handle.cached_descriptor->IsDirty();
  std::vector<Task<Status>> tasks;
  tasks.push_back(SyncHandle(context, handle));
  if (context.modifications.NeedsMetadata(handle))
    tasks.push_back(CompleteEntryValue(context, handle));
  const Status status =
      (co_await RunConcurrently(context.environment.scheduler, std::move(tasks))).front();
  if (status != Status::kSuccess || !(is_dirty || handle.has_unflushed_changes)) co_return status;
  co_return co_await CheckFileIsNamed(context, handle);
}

// Closes the handle in its record, and removes the link's names if it is the last. With
// `is_deleted`, that can wait for the death of a node that may have the file open.
Task<Status> CloseClaim(Context& context, std::unique_ptr<Handle> handle, bool is_deleted) {
  RenameBarriers::Operation operation(context.barriers);
  operation.ReservePath(GetCandidatePaths(*handle, nullptr).front());
  const Status status =
      co_await context.locks.Close(*handle->claim, [&](const locking::LinkState& link) {
        is_deleted = true;
        return RemoveNames(context, *handle, link);
      });
  // The storage frees a file's space when its last descriptor is closed.
  if (is_deleted) co_await context.closer.WaitForEarlierCloses();
  if (handle->is_abandoned) context.abandoned.RemoveHandle(GetFileKey(*handle));
  co_return status;
}

}  // namespace

bool IsShareRoot(Context& context, const Handle& handle) {
  if (!handle.is_directory) return false;
  const auto paths = GetCandidatePaths(handle, context.locks.FindLinkState(*handle.claim));
  return std::ranges::any_of(
      paths, [&](const std::string& path) { return handle.tree->root->IsShareRoot(path); });
}

Task<Status> DeleteLink(FileService& service, Context& context, Handle& handle,
                        DeletionAcknowledgement acknowledgement) {
  if (!CanRemoveName(handle) || IsShareRoot(context, handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context.handles, handle);
  const auto info = co_await service.QueryInfo(handle);
  if (!info) co_return info.error();
  if (info->is_read_only) co_return Status::kCannotDelete;
  Result<DeletionLocks> locks;
  if (handle.is_directory) locks = co_await LockEmptyDirectory(context, handle);
  if (!locks) co_return locks.error();
  proto::RemovedEntry removed_entry;
  const Status record_status =
      co_await RecordDeletedName(context, handle, info->creation_time, removed_entry);
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  if (!handle.is_closing) handle.has_set_delete_pending = true;
  const Status status = co_await RequestDeletion(context, handle, acknowledgement,
                                                 *std::move(locks), std::move(removed_entry));
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status == Status::kObjectNameNotFound || status == Status::kWithdrawn) co_return status;
  ReportDeletePending(context, handle);
  // A handle that another client only caches would keep the name after this one's close.
  if (!handle.is_directory) std::ignore = co_await context.locks.BreakHandleLeases(*handle.claim);
  co_return GetDeletionStatus(status, record_status);
}

Task<Status> FileService::SetDeletePending(Handle& handle, bool is_delete_pending) {
  if (is_delete_pending) {
    Task<Status> deletion =
        handle.stream ? SetStreamDeletePending(*context_, handle, /*is_delete_pending=*/true)
                      : DeleteLink(*this, *context_, handle, DeletionAcknowledgement::kImmediate);
    co_return co_await AwaitDeletionStep(*context_, handle, std::move(deletion));
  }
  if (handle.stream)
    co_return co_await SetStreamDeletePending(*context_, handle, /*is_delete_pending=*/false);
  if (!CanRemoveName(handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context_->handles, handle);
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  handle.has_set_delete_pending = false;
  const Status status = co_await CancelDeletion(*context_, handle);
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status != Status::kSuccess || handle.is_directory || handle.is_special_file) co_return status;
  co_return co_await SyncUndeletedFile(*context_, handle);
}

void FileService::AbandonHandle(Handle& handle) {
  handle.is_abandoned = true;
  context_->abandoned.AddHandle(GetFileKey(handle));
}

Task<Status> FileService::Close(Handle& handle, Interruption* interruption, bool is_withdrawable) {
  Context& context = *context_;
  Interruption* const withdrawal = is_withdrawable ? interruption : nullptr;
  handle.is_closing = true;
  const auto withdraw_close = [&handle] {
    handle.is_closing = false;
    return Status::kWithdrawn;
  };
  if (handle.call_count > 0) {
    const Status status =
        co_await AwaitDeletionStep(context, handle, WaitForCalls(context, handle, withdrawal));
    if (status == Status::kWithdrawn) co_return withdraw_close();
  }
  if (withdrawal != nullptr && context.locks.HasAbsentNode() &&
      co_await WaitForAbsentOpeners(context, handle).WithInterruption(withdrawal) ==
          Status::kWithdrawn) {
    co_return withdraw_close();
  }

  ReportClose(context, handle);
  Status sync_status = Status::kSuccess;
  if (handle.stream) sync_status = co_await CloseStream(context, handle);

  Status delete_status = Status::kSuccess;
  if (handle.is_delete_on_close) {
    delete_status =
        co_await AwaitDeletionStep(context, handle, DeleteOnClose(*this, context, handle))
            .WithInterruption(withdrawal);
    if (delete_status == Status::kWithdrawn) co_return withdraw_close();
    if (!handle.is_directory && !handle.is_abandoned) {
      std::ignore = co_await context.locks.BreakHandleLeases(*handle.claim, /*is_closing=*/true);
    }
  }

  if (handle.is_modified && sync_status == Status::kSuccess)
    sync_status = co_await SyncBeforeClose(context, handle);

  // The cache may meanwhile have begun to sync and evict an abandoned handle's descriptor.
  while (handle.call_count > 0) co_await context.handles.WaitForProgress();
  co_await context.descriptors.CloseDescriptor(handle);
  if (handle.is_modified && sync_status == Status::kSuccess) sync_status = handle.sync_status;
  context.lost_writes.RemoveHandle(handle);
  context.modifications.ReleaseClaims(handle);
  const bool has_set_delete_pending = handle.has_set_delete_pending;
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  const bool needs_unlink = link != nullptr && link->NeedsUnlink();
  // No client knows a hidden name, so its removal need not precede the answer.
  const Status pending_status =
      needs_unlink && link->is_delete_pending ? Status::kUnexpectedIoError : Status::kSuccess;
  if (interruption == nullptr) interruption = co_await GetInterruption();
  Task<Status> close = CloseClaim(context, context.handles.ExtractHandle(handle), needs_unlink);
  Status unlink_status = Status::kSuccess;
  if (needs_unlink) {
    unlink_status = (co_await AwaitUnlessUrgent(std::move(close)).WithInterruption(interruption))
                        .value_or(pending_status);
  } else {
    unlink_status = co_await close;
  }

  if (sync_status != Status::kSuccess) co_return sync_status;
  if (delete_status == Status::kSuccess) delete_status = unlink_status;
  const bool is_ignored = delete_status == Status::kObjectNameNotFound ||
                          (delete_status == Status::kDirectoryNotEmpty && !has_set_delete_pending);
  co_return is_ignored ? Status::kSuccess : delete_status;
}

}  // namespace godwit::files
