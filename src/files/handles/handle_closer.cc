#include "files/handles/handle_closer.h"

#include "effects/background_task.h"
#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "file_store/owned_descriptor.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/abandoned_handles.h"
#include "files/handles/handle_table.h"
#include "files/io/handle_syncer.h"
#include "files/io/lost_writes.h"
#include "files/io/replaced_files.h"
#include "files/streams/stream_closer.h"
#include "namespace/resolution/used_directories.h"
#include "namespace/transactions/link_deleter.h"
#include "namespace/transactions/link_remover.h"
#include "records/leases/lease_breaker.h"
#include "records/lock_service.h"
#include "records/origin/claim_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using locking::Access;

// An open that waits for the end of a lease fails if its handle outlasts that, so the lease
// ends early only after this time, and only while its session awaits a break.
constexpr Duration kMaxLeaseEndDelay = 1s;

}  // namespace

// A close is its client's answer to a break. If it waits for a rename or deletion, that one can be
// waiting for the break of a client that does the same. Other calls can rely on the lease.
void HandleCloser::ScheduleLeaseEnd(const Handle& handle, Timer& timer) {
  if (handle.claim->lease == nullptr) return;
  timer.Start(kMaxLeaseEndDelay, [this, &handle, &timer] {
    if (handle.call_count > handles_.CountNamingCalls(handle) ||
        !locks_.GetLeaseBreaker().HasWait(handle.claim->session)) {
      return ScheduleLeaseEnd(handle, timer);
    }
    locks_.GetLeases().RemoveHandle(*handle.claim);
  });
}

// Returns kWithdrawn if an earlier request has been withdrawn meanwhile.
Task<Status> HandleCloser::WaitForCalls(const Handle& handle, Interruption* withdrawal) {
  Timer lease_end(environment_.scheduler);
  ScheduleLeaseEnd(handle, lease_end);
  while (handle.call_count > 0) co_await handles_.WaitForProgress();
  co_return HasWithdrawnPredecessor(withdrawal) ? Status::kWithdrawn : Status::kSuccess;
}

// The close of a deleted link must learn whether it is the last, which can take until a fence. It
// waits for that while it can be withdrawn. Only the release of its locks precedes the wait,
// because others must not wait for those, and a repeated close succeeds without them.
Task<Status> HandleCloser::WaitForAbsentOpeners(Handle& handle, Interruption* withdrawal) {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  if (link == nullptr || !link->is_delete_pending || handle.claim->pending_request_count > 0)
    co_return Status::kSuccess;
  if (handle.claim->HasLocks()) {
    // A failure remains in `sync_status`.
    if (handle.is_modified && co_await SyncBeforeClose(handle) != Status::kSuccess)
      co_return Status::kSuccess;
    std::vector<locking::RangeEntry> entries;
    handle.claim->ranges->AppendEntries(entries);
    for (const locking::RangeEntry& entry : entries)
      std::ignore = co_await locks_.Unlock(*handle.claim, entry.lock.range);
  }
  co_return co_await locks_.ProbeOpen(GetFileKey(handle), {}).WithInterruption(withdrawal);
}

Task<Result<FileMetadata>> HandleCloser::ReadMetadata(Handle& handle) {
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const auto metadata = co_await storage_.Run(
      GetJobKey(handle), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*(*pin)->descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));
  co_return *metadata;
}

Task<Status> HandleCloser::CompleteEntryValue(Handle& handle) {
  if (const auto pin = co_await descriptors_.AcquireDescriptor(handle))
    co_await modifications_.CompleteValue(handle, *(*pin)->descriptor);
  co_return Status::kSuccess;
}

Task<> HandleCloser::ReleaseIdleClaim(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  std::ignore = co_await CompleteEntryValue(handle);
  modifications_.ReleaseIfIdle(handle);
}

// Returns true if the handle's close is going to leave its file without a name, so that its writes
// need no sync. Whoever undoes the deletion syncs them.
Task<bool> HandleCloser::IsBeingDeleted(Handle& handle) {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  if (link == nullptr || !link->is_delete_pending || FindRecycleTarget(link)) co_return false;
  const auto metadata = co_await ReadMetadata(handle);
  co_return metadata && metadata->link_count == 1;
}

// Precedes the release of the share mode, so that the next editor builds on durable data.
Task<Status> HandleCloser::SyncBeforeClose(Handle& handle) {
  if (handle.is_abandoned) co_return Status::kSuccess;
  if (co_await IsBeingDeleted(handle)) {
    // If the storage has lost a write, a read may have missed it, and only a sync reports that.
    if (!HasAccess(handle, Access::kRead) && !HasAny(handle.share, Access::kRead))
      co_return Status::kSuccess;
    co_return co_await descriptors_.SyncWrites(handle);
  }
  const bool is_dirty = handle.cached_descriptor && handle.cached_descriptor->IsDirty();
  std::vector<Task<Status>> tasks;
  tasks.push_back(syncer_.SyncHandle(handle));
  if (modifications_.NeedsCompletion(handle)) tasks.push_back(CompleteEntryValue(handle));
  const Status status =
      (co_await RunConcurrently(environment_.scheduler, std::move(tasks))).front();
  if (status != Status::kSuccess || !(is_dirty || handle.has_unflushed_changes)) co_return status;
  co_return co_await replaced_files_.CheckFileIsNamed(handle);
}

Task<Result<FileInfo>> HandleCloser::QueryDuringSync(Handle& handle, Task<Result<FileInfo>> query) {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  if (handle.stream || !handle.cached_descriptor || !handle.cached_descriptor->IsDirty() ||
      handle.call_count > 0 || handle.is_delete_on_close || handle.is_write_through ||
      (link != nullptr && link->is_delete_pending) || handle.tree->root->mount.info.is_local) {
    co_return co_await query;
  }
  const HandleTable::Call call(handles_, handle);
  handle.has_unsynced_attributes = false;
  // The close finds a failure in `sync_status`, or else repeats the sync of the name.
  const auto sync_handle = [&]() -> Task<> { std::ignore = co_await syncer_.SyncHandle(handle); };
  BackgroundTask sync(environment_.scheduler);
  sync.Start(sync_handle());
  const Result<FileInfo> info = co_await query;
  if (modifications_.NeedsCompletion(handle)) std::ignore = co_await CompleteEntryValue(handle);
  co_await sync.WaitForCompletion();
  co_return info;
}

// Closes the handle in its record, and removes the link's names if it is the last. With
// `is_deleted`, that can wait for the death of a node that may have the file open.
Task<Status> HandleCloser::CloseClaim(std::unique_ptr<Handle> handle, bool is_deleted) {
  const records::ScopedLock pin =
      used_directories_.PinPath(GetCandidatePaths(*handle, nullptr).front());
  const Status status = co_await locks_.Close(*handle->claim, [&](const locking::LinkState& link) {
    is_deleted = true;
    return remover_.RemoveNames(*handle, link);
  });
  // The storage frees a file's space when its last descriptor is closed.
  if (is_deleted) co_await closer_.WaitForEarlierCloses();
  if (handle->is_abandoned) abandoned_.RemoveHandle(GetFileKey(*handle));
  co_return status;
}

void HandleCloser::AbandonHandle(Handle& handle) {
  handle.is_abandoned = true;
  abandoned_.AddHandle(GetFileKey(handle));
}

Task<Status> HandleCloser::Close(Handle& handle, Interruption* interruption, bool is_withdrawable) {
  Interruption* const withdrawal = is_withdrawable ? interruption : nullptr;
  handle.is_closing = true;
  const auto withdraw_close = [&handle] {
    handle.is_closing = false;
    return Status::kWithdrawn;
  };
  if (handle.call_count > 0) {
    const Status status =
        co_await deleter_.AwaitDeletionStep(handle, WaitForCalls(handle, withdrawal));
    if (status == Status::kWithdrawn) co_return withdraw_close();
  }
  if (withdrawal != nullptr && locks_.HasAbsentNode() &&
      co_await WaitForAbsentOpeners(handle, withdrawal) == Status::kWithdrawn) {
    co_return withdraw_close();
  }

  reporter_.ReportClose(handle);
  Status sync_status = Status::kSuccess;
  if (handle.stream) sync_status = co_await stream_closer_.CloseStream(handle);

  Status delete_status = Status::kSuccess;
  if (handle.is_delete_on_close) {
    delete_status = co_await deleter_.AwaitDeletionStep(handle, deleter_.DeleteOnClose(handle))
                        .WithInterruption(withdrawal);
    if (delete_status == Status::kWithdrawn) co_return withdraw_close();
    const bool awaits_others = delete_status == Status::kSuccess && !handle.is_only_deleter;
    if ((!handle.is_directory || awaits_others) && !handle.is_abandoned) {
      std::ignore = co_await locks_.BreakHandleLeases(*handle.claim, /*is_closing=*/true);
    }
  }

  // With unsynced writes, the sync of SyncBeforeClose includes the attributes.
  if (handle.has_unsynced_attributes && sync_status == Status::kSuccess && !handle.is_abandoned &&
      !(handle.cached_descriptor && handle.cached_descriptor->IsDirty()) &&
      !co_await IsBeingDeleted(handle)) {
    sync_status = co_await syncer_.SyncAttributes(handle);
  }
  if (handle.is_modified && sync_status == Status::kSuccess)
    sync_status = co_await SyncBeforeClose(handle);

  // The cache may meanwhile have begun to sync and evict an abandoned handle's descriptor.
  while (handle.call_count > 0) co_await handles_.WaitForProgress();
  co_await descriptors_.CloseDescriptor(handle);
  if (handle.is_modified && sync_status == Status::kSuccess) sync_status = handle.sync_status;
  lost_writes_.RemoveHandle(handle);
  modifications_.RemoveHandle(handle);
  const bool has_set_delete_pending = handle.has_set_delete_pending;
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  const bool needs_unlink = link != nullptr && link->NeedsUnlink();
  if (link != nullptr || !HasAccess(handle, locking::kDataAccess))
    descriptors_.CloseRetainedDescriptor(GetFileKey(handle));
  // No client knows a hidden name, so its removal need not precede the answer.
  const Status pending_status =
      needs_unlink && link->is_delete_pending ? Status::kUnexpectedIoError : Status::kSuccess;
  if (interruption == nullptr) interruption = co_await GetInterruption();
  Task<Status> close = CloseClaim(handles_.ExtractHandle(handle), needs_unlink);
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
