#include "namespace/transactions/link_deleter.h"

#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "effects/operation_tracker.h"
#include "file_store/descriptor_budget.h"
#include "file_store/directory_syncer.h"
#include "file_store/entry_jobs.h"
#include "file_store/quota_index.h"
#include "file_store/quota_jobs.h"
#include "files/attributes/file_attributes.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/handle_syncer.h"
#include "files/io/modification_claims.h"
#include "files/streams/stream_closer.h"
#include "namespace/recycling/recycle_bin.h"
#include "namespace/transactions/link_names.h"
#include "namespace/transactions/removed_names.h"
#include "namespace/transactions/tunnel_cache.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr Duration kTemporaryNameTimeout = 5s;

Task<Status> ReturnSuccess() { co_return Status::kSuccess; }

// Fails with device_or_resource_busy if the directory has only names that are about to disappear.
SystemResult<bool> IsEmpty(FileSystem& file_system, const MountInfo& mount, Descriptor directory) {
  auto is_empty = file_system.IsDirectoryEmpty(directory);
  if (is_empty == false && CanHaveQuotas(mount))
    is_empty = RemoveUnusedQuotaIndex(file_system, directory);
  if (is_empty != false || !IsNfs(mount)) return is_empty;
  return file_system.ListDirectory(directory).and_then(
      [&](const auto& entries) -> SystemResult<bool> {
        for (const DirectoryEntry& entry : entries) {
          if (!IsNfsTemporaryName(mount, entry.name)) return false;
        }
        return Fail(std::errc::device_or_resource_busy);
      });
}

// A deletion is acknowledged only if RecordDeletedName, which returned `record_status`, succeeded.
Status GetDeletionStatus(Status request_status, Status record_status) {
  const bool is_unrecorded =
      request_status == Status::kSuccess && record_status != Status::kSuccess;
  return is_unrecorded ? Status::kUnexpectedIoError : request_status;
}

bool IsShareRoot(const records::LockService& locks, const Handle& handle) {
  if (!handle.is_directory) return false;
  const auto paths = GetCandidatePaths(handle, locks.FindLinkState(*handle.claim));
  return std::ranges::any_of(
      paths, [&](const std::string& path) { return handle.tree->root->IsShareRoot(path); });
}

// Keeps the entries of the users who have deleted the link before, and the first one's bin.
proto::RemovalTarget DescribeDeletion(records::LockService& locks, const Handle& handle,
                                      const Tree& caller, proto::RemovedEntry removed_entry) {
  proto::RemovalTarget target = DescribeRemovalTarget(handle);
  if (auto recycle = DescribeRecycleTarget(handle, caller))
    *target.mutable_recycle() = *std::move(recycle);
  const locking::LinkState* link = locks.FindLinkState(*handle.claim);
  if (link != nullptr && link->is_delete_pending) {
    const proto::RemovalTarget previous = DecodeRemovalTarget(*link);
    if (previous.has_recycle()) {
      target = previous;
      target.clear_removed_entries();
    }
    for (const proto::RemovedEntry& entry : previous.removed_entries()) {
      if (!removed_entry.has_directory() || entry.uid() != removed_entry.uid())
        *target.add_removed_entries() = entry;
    }
  }
  if (!removed_entry.permissions().empty())
    *target.add_removed_entries() = std::move(removed_entry);
  return target;
}

}  // namespace

Task<Status> LinkDeleter::CheckEmptiness(Handle& directory) {
  const auto pin = co_await services_.descriptors.AcquireDescriptor(directory);
  if (!pin) co_return pin.error();
  for (AttemptSequence attempts(services_.retries, kTemporaryNameTimeout);;
       co_await attempts.WaitForNextAttempt()) {
    const auto is_empty =
        co_await services_.storage.Run(GetJobKey(directory), [&](FileSystem& file_system) {
          return IsEmpty(file_system, directory.tree->root->mount.info, *(*pin)->descriptor);
        });
    if (is_empty != Fail(std::errc::device_or_resource_busy))
      co_return is_empty == false ? Status::kDirectoryNotEmpty : ToStatus(is_empty);
    if (!attempts.ShouldRepeat(Status::kRetry)) co_return Status::kDirectoryNotEmpty;
  }
}

// The directory of a quota can look empty, and still have a recycle bin of its own.
Task<Status> LinkDeleter::ClearDirectory(Handle& directory) {
  const Status status = co_await CheckEmptiness(directory);
  if (status != Status::kDirectoryNotEmpty) co_return status;
  const auto location = co_await services_.locator.ReadLink(directory, /*uses_cache=*/true);
  if (!location) co_return status;
  const Status move_status = co_await services_.recycle_bin.MoveInnerBin(directory, *location);
  co_return move_status == Status::kSuccess || move_status == Status::kWithdrawn ? move_status
                                                                                 : status;
}

// Locks a directory against additions, and the name to which the handle is bound. Fails with
// kObjectNameNotFound if a rename has given its link another name.
Task<Result<std::vector<EntryLock>>> LinkDeleter::LockDeletedLink(const Handle& handle) {
  const std::uint32_t file_system_id = GetFileKey(handle).file_system_id;
  const Location opened =
      MakeEntryAddress(file_system_id, GetCandidateNames(handle, nullptr).front());
  const Directory directory{.file_system_id = file_system_id,
                            .metadata = {.inode = handle.identity.inode}};
  std::vector<EntryRequest> requests;
  if (handle.is_bound_to_name)
    requests.push_back({opened.parent, opened.GetName(), LockMode::kShared});
  if (handle.is_directory) {
    for (const char* name : {kNewNameLock, kNewFileLock}) requests.push_back({directory, name});
  }
  auto locks = co_await services_.entry_locks.LockEntries(*handle.tree, std::move(requests));
  if (!locks || !handle.is_bound_to_name) co_return locks;
  const auto names = GetCandidateNames(handle, services_.locks.FindLinkState(*handle.claim));
  if (std::ranges::all_of(names, [&](const locking::LinkName& name) {
        return name.IsHidden() ||
               MakeEntryAddress(file_system_id, name).GetNameKey() == opened.GetNameKey();
      })) {
    co_return locks;
  }
  const auto location = co_await services_.locator.ReadLink(handle, /*uses_cache=*/false);
  if (!location) co_return Fail(location.error());
  if (location->GetNameKey() != opened.GetNameKey()) co_return Fail(Status::kObjectNameNotFound);
  co_return locks;
}

// Returns locks that keep the directory empty. It waits for the requests that are adding an
// entry, and delays later ones until they can see the deletion.
Task<Result<std::vector<EntryLock>>> LinkDeleter::LockEmptyDirectory(Handle& handle) {
  Status status = co_await ClearDirectory(handle);
  if (status != Status::kSuccess) co_return Fail(status);
  auto locks = co_await LockDeletedLink(handle);
  if (locks) status = co_await CheckEmptiness(handle);
  if (status != Status::kSuccess) co_return Fail(status);
  co_return locks;
}

// An interrupted rename can have left two names, of which the close would remove only one.
// Requires: the link is delete-pending, so no further rename starts.
Task<Status> LinkDeleter::WaitForFinalName(const Handle& handle) {
  const locking::LinkState& link = *services_.locks.FindLinkState(*handle.claim);
  if (link.names.size() <= 1) co_return Status::kSuccess;
  // A rename in progress holds the lock of the old name.
  const Location entry = MakeEntryAddress(GetFileKey(handle).file_system_id, link.names.front());
  const auto lock = co_await services_.entry_locks
                        .LockEntry(*handle.tree, {entry.parent, entry.GetName(), LockMode::kShared})
                        .WithInterruption(nullptr);
  co_return lock ? Status::kSuccess : lock.error();
}

Task<Status> LinkDeleter::FindLink(const Handle& handle) {
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await services_.locator.FindLink(handle, std::nullopt);
  co_return location ? Status::kSuccess : location.error();
}

// The claim that a file's deletion needs travels with the lookup.
Task<Result<Location>> LinkDeleter::ReadDeletedLink(const Handle& handle) {
  Result<Location> location;
  const auto read_link = [&]() -> Task<Status> {
    location = co_await services_.locator.ReadLink(handle, /*uses_cache=*/true);
    co_return Status::kSuccess;
  };
  std::vector<Task<Status>> steps;
  steps.push_back(read_link());
  if (!handle.is_directory)
    steps.push_back(
        services_.modifications.RunModification(handle, Modification::kUnlisted, ReturnSuccess()));
  co_await RunConcurrently(services_.scheduler, std::move(steps));
  co_return location;
}

// Precedes the deletion of the handle's link at `location`. Unless it `keeps_creation_time`, the
// name's next file has its own. After kDiskFull the deletion proceeds, because it can free the
// share's volume.
Task<Status> LinkDeleter::RecordDeletedName(const Handle& handle, const Result<Location>& location,
                                            bool keeps_creation_time,
                                            proto::RemovedEntry& removed_entry) {
  if (!location) {
    const bool is_removed = co_await FindLink(handle) == Status::kObjectNameNotFound;
    co_return is_removed ? Status::kSuccess : location.error();
  }
  // A replaced file has lost its name already.
  if (IsInternalName(GetLastName(location->parent.path))) co_return Status::kSuccess;
  if (keeps_creation_time && !handle.is_special_file && !handle.is_directory) {
    services_.tunnels.AddName(
        location->parent, location->GetName(),
        ToFileInfo(*location->metadata, location->attributes.value()).creation_time);
  }
  const Status status = co_await RecordRemovedName(services_.removed_entries, services_.resolver,
                                                   *handle.tree, *location, &removed_entry);
  co_return status == Status::kDiskFull && !co_await IsVolumeFull(handle)
      ? Status::kUnexpectedIoError
      : status;
}

// A deletion that cannot be stored is refused, unless it can free a full volume.
Task<bool> LinkDeleter::IsVolumeFull(const Handle& handle) {
  constexpr std::uint64_t kMinAvailableBytes = 1 << 20;
  const auto usage = co_await services_.attributes.GetSpaceUsage(*handle.tree);
  co_return usage && usage->available_bytes < kMinAvailableBytes;
}

// Syncs what the handles that closed during a deletion have written; see IsBeingDeleted.
Task<Status> LinkDeleter::SyncUndeletedFile(Handle& handle) {
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await services_.locator.LocateLink(handle, OpenMode::kRead);
  if (!location) co_return location.error();
  const Status status =
      co_await services_.syncer.SyncAllWrites(handle, std::move(location->descriptor));
  if (status != Status::kSuccess) co_return status;
  co_return ToStatus(co_await services_.directory_syncer.SyncNames(location->parent));
}

// Lets a deletion fail while its client can still learn that the recycle bin has no room for it.
Task<Status> LinkDeleter::PrepareRecycling(Handle& handle, const Tree& caller,
                                           const Location& location) {
  const locking::LinkState* link = services_.locks.FindLinkState(*handle.claim);
  if (!DescribeRecycleTarget(handle, caller) || (link != nullptr && link->is_delete_pending))
    co_return Status::kSuccess;
  if (handle.is_directory) {
    if (const Status status = co_await ClearDirectory(handle); status != Status::kSuccess)
      co_return status;
  }
  co_return co_await services_.recycle_bin.PrepareDeletion(handle, caller, location);
}

Task<Status> LinkDeleter::PrepareDeleteOnClose(Handle& handle) {
  if (handle.is_directory || !DescribeRecycleTarget(handle, *handle.tree))
    co_return Status::kSuccess;
  const HandleTable::Call call(services_.handles, handle, HandleTable::Call::Kind::kNaming);
  const auto location = co_await services_.locator.ReadLink(handle, /*uses_cache=*/true);
  if (!location) co_return location.error();
  co_return co_await PrepareRecycling(handle, *handle.tree, *location);
}

Task<Status> LinkDeleter::DeleteLink(Handle& handle, DeletionAcknowledgement acknowledgement,
                                     const Tree* caller) {
  if (!CanRemoveName(handle) || IsShareRoot(services_.locks, handle))
    co_return Status::kAccessDenied;
  const HandleTable::Call call(services_.handles, handle, HandleTable::Call::Kind::kNaming);
  const Result<Location> location = co_await ReadDeletedLink(handle);
  // A file that was removed directly can still have a descriptor.
  const Result<FileInfo> info = location
                                    ? ToFileInfo(*location->metadata, location->attributes.value())
                                    : co_await services_.attributes.QueryInfo(handle);
  if (!info) co_return info.error();
  if (info->is_read_only) co_return Status::kCannotDelete;
  // Once the link is delete-pending, only a stored end could cancel that.
  if (acknowledgement == DeletionAcknowledgement::kImmediate) {
    const SystemResult<> available = co_await services_.intent_log.CheckAvailability();
    if (!available && !co_await IsVolumeFull(handle)) co_return ToStatus(available);
  }
  if (location) {
    const Status status =
        co_await PrepareRecycling(handle, caller != nullptr ? *caller : *handle.tree, *location);
    if (status != Status::kSuccess) co_return status;
  }
  Result<std::vector<EntryLock>> locks;
  if (handle.is_directory) locks = co_await LockEmptyDirectory(handle);
  if (!locks) co_return locks.error();
  proto::RemovedEntry removed_entry;
  const Status record_status =
      co_await RecordDeletedName(handle, location, /*keeps_creation_time=*/true, removed_entry);
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  if (!handle.is_closing) handle.has_set_delete_pending = true;
  const Status status = co_await RequestDeletion(handle, acknowledgement, *std::move(locks),
                                                 std::move(removed_entry), caller);
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status == Status::kObjectNameNotFound || status == Status::kWithdrawn) co_return status;
  services_.reporter.ReportDeletePending(handle);
  // A handle that another client only caches would keep the name after this one's close.
  if (acknowledgement == DeletionAcknowledgement::kImmediate)
    std::ignore = co_await services_.locks.BreakHandleLeases(*handle.claim);
  co_return GetDeletionStatus(status, record_status);
}

Task<Status> LinkDeleter::DeleteOnClose(Handle& handle) {
  if (handle.is_directory)
    co_return co_await DeleteLink(handle, DeletionAcknowledgement::kAfterClose);
  // A file that was removed directly keeps its inode number only while it has a descriptor. The
  // handle's link can then be that of a new file.
  if (!handle.cached_descriptor && co_await FindLink(handle) == Status::kObjectNameNotFound)
    co_return Status::kObjectNameNotFound;
  // A file that ends with the handle that created it has never been a document.
  Status record_status = Status::kSuccess;
  proto::RemovedEntry removed_entry;
  if (!handle.has_created_file) {
    const Result<Location> location = co_await ReadDeletedLink(handle);
    record_status = co_await RecordDeletedName(
        handle, location, !handle.is_abandoned && !handle.is_modified, removed_entry);
  }
  if (record_status != Status::kSuccess && record_status != Status::kDiskFull)
    co_return record_status;
  const Status status = co_await RequestDeletion(handle, DeletionAcknowledgement::kAfterClose, {},
                                                 std::move(removed_entry));
  co_return GetDeletionStatus(status, record_status);
}

Task<Status> LinkDeleter::SetDeletePending(Handle& handle, bool is_delete_pending,
                                           const Tree* caller) {
  if (is_delete_pending) {
    // The end of a session starts a deletion on close early, and that close can be late.
    const auto acknowledgement = handle.is_for_one_request && !handle.is_delete_on_close
                                     ? DeletionAcknowledgement::kAfterClose
                                     : DeletionAcknowledgement::kImmediate;
    Task<Status> deletion = handle.stream ? services_.stream_closer.SetStreamDeletePending(
                                                handle, /*is_delete_pending=*/true)
                                          : DeleteLink(handle, acknowledgement, caller);
    co_return co_await AwaitDeletionStep(handle, std::move(deletion));
  }
  if (handle.stream)
    co_return co_await services_.stream_closer.SetStreamDeletePending(handle,
                                                                      /*is_delete_pending=*/false);
  if (!CanRemoveName(handle)) co_return Status::kAccessDenied;
  const HandleTable::Call call(services_.handles, handle, HandleTable::Call::Kind::kNaming);
  const bool had_set_delete_pending = handle.has_set_delete_pending;
  handle.has_set_delete_pending = false;
  // A withdrawable update would wait for the fence of a silent node that has the file open.
  const Status status = co_await UpdateDeletion(handle, {.is_delete_pending = false});
  if (status == Status::kWithdrawn) handle.has_set_delete_pending = had_set_delete_pending;
  if (status != Status::kSuccess || handle.is_directory || handle.is_special_file) co_return status;
  co_return co_await SyncUndeletedFile(handle);
}

Task<Status> LinkDeleter::UpdateDeletion(Handle& handle, locking::LinkUpdate update) {
  return services_.modifications.RunModification(
      handle, Modification::kUnlisted,
      services_.locks.UpdateLink(*handle.claim, std::move(update)));
}

// The close repeats the deletion, whatever its outcome here.
Task<> LinkDeleter::RequestEarlyDeletion(Handle& handle, OperationTracker& deletions) {
  const OperationTracker::Scope deletion(deletions);
  const HandleTable::Call call(services_.handles, handle, HandleTable::Call::Kind::kNaming);
  // A rename replaces a stream's claim.
  while (handle.stream && handle.is_unlocking) co_await services_.handles.WaitForProgress();
  const locking::LinkState* link = services_.locks.FindLinkState(GetDataClaim(handle));
  if (link != nullptr && link->is_delete_pending) co_return;
  using enum DeletionAcknowledgement;
  if (handle.stream) {
    // With kImmediate, it would first read the file's name on the storage.
    std::ignore = co_await services_.stream_deleter.RequestStreamDeletion(handle, kAfterClose);
  } else {
    std::ignore = co_await RequestDeletion(handle, kImmediate);
  }
}

Task<Status> LinkDeleter::AwaitStepWithTimer(Handle& handle, Task<Status> step) {
  constexpr Duration kMaxStepDuration = 500ms;
  OperationTracker deletions(services_.scheduler);
  TaskScope tasks;
  Timer timer(services_.scheduler);
  Callback start_timer = [&] {
    timer.Start(kMaxStepDuration, [&] {
      if (!IsSessionEnding(services_.locks, handle)) return start_timer();
      tasks.Spawn(RequestEarlyDeletion(handle, deletions));
    });
  };
  start_timer();
  const Status status = co_await step;
  timer.Cancel();
  co_await deletions.WaitForEarlierOperations();
  co_return status;
}

Task<Status> LinkDeleter::RequestDeletion(Handle& handle, DeletionAcknowledgement acknowledgement,
                                          std::vector<EntryLock> directory_locks,
                                          proto::RemovedEntry removed_entry, const Tree* caller) {
  // The client takes the file for its temporary one, but it may have replaced a document.
  if (handle.has_unconfirmed_rename) co_return Status::kUnexpectedIoError;
  locking::LinkUpdate deletion = MakeDeletion(
      DescribeDeletion(services_.locks, handle, caller != nullptr ? *caller : *handle.tree,
                       std::move(removed_entry)));
  deletion.is_withdrawable = true;
  if (acknowledgement == DeletionAcknowledgement::kAfterClose) {
    Result<std::vector<EntryLock>> name_lock;
    // That of a directory is among `directory_locks`.
    if (handle.is_bound_to_name && !handle.is_directory)
      name_lock = co_await LockDeletedLink(handle);
    if (!name_lock) co_return name_lock.error();
    if (IsDeletionAbandoned(services_.locks, handle)) co_return Status::kCancelled;
    const locking::LinkState* link = services_.locks.FindLinkState(*handle.claim);
    const bool was_pending = link != nullptr && link->is_delete_pending;
    bool is_only_open = false;
    const Status status = co_await services_.modifications.RunModification(
        handle, Modification::kUnlisted,
        services_.locks.UpdateLinkBeforeClose(*handle.claim, deletion, &is_only_open));
    handle.is_only_deleter = is_only_open && !was_pending;
    if (status != Status::kSuccess || handle.is_only_deleter) co_return status;
  } else {
    if (IsDeletionAbandoned(services_.locks, handle)) co_return Status::kCancelled;
    const Status status = co_await UpdateDeletion(handle, std::move(deletion));
    if (status != Status::kSuccess) co_return status;
  }
  // Additions and renames now fail.
  directory_locks.clear();
  co_return co_await WaitForFinalName(handle);
}

Task<Status> LinkDeleter::AwaitDeletionStep(Handle& handle, Task<Status> step) {
  const bool is_deleting = handle.stream ? handle.stream->is_delete_on_close
                                         : handle.is_delete_on_close && !handle.is_directory;
  return is_deleting ? AwaitStepWithTimer(handle, std::move(step)) : std::move(step);
}

}  // namespace godwit::files
