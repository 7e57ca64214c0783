#include "files/streams/stream_closer.h"

#include "file_store/descriptor_budget.h"
#include "file_store/hidden_links.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/handle_syncer.h"
#include "files/io/lost_writes.h"
#include "files/streams/stream_data.h"
#include "namespace/resolution/entry_claims.h"
#include "namespace/transactions/stream_deleter.h"
#include "records/leases/lease_table.h"
#include "records/lock_service.h"

namespace godwit::files {
namespace {

using notification::Action;

}  // namespace

Task<Status> StreamCloser::RemoveDeletedStream(Handle& handle, const locking::LinkState& link) {
  // Streams whose names have the same hash share a record, so it need not be that of the handle.
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  const std::string& name = target.stream_name();
  const records::RecordKey key = GetStreamKey(handle, name);
  const records::ScopedLock lock = co_await attribute_jobs_.LockAttributes(handle);
  const auto removed = co_await attribute_jobs_.RunAttributeChange(
      handle, [&](const ExtendedAttributes& file) { return RemoveStream(file, name); });
  // kRetry continues the removal in the background.
  if (!removed && IsTransientFailure(removed.error())) co_return Status::kRetry;
  if (removed) {
    co_await reporter_.ReportStreamChange(handle, name, Action::kStreamRemoved);
    if (co_await syncer_.SyncThroughNewDescriptor(handle) != Status::kSuccess)
      co_return Status::kRetry;
  }
  co_await deleter_.RemoveStreamLink(key, target);
  co_return removed ? Status::kSuccess : removed.error();
}

Task<Status> StreamCloser::CloseStream(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  const StreamState& stream = *handle.stream;
  Status status = Status::kSuccess;
  if (stream.is_delete_on_close)
    status = co_await deleter_.RequestStreamDeletion(handle, DeletionAcknowledgement::kAfterClose);
  const bool is_stream_kept = !stream.is_delete_on_close || status == Status::kDiskFull;
  const bool has_changes = stream.IsDirty() || handle.has_unflushed_changes;
  handle.has_unflushed_changes = false;
  if (is_stream_kept && has_changes && !handle.is_abandoned) {
    const Status sync_status = co_await syncer_.SyncStream(handle);
    if (sync_status != Status::kSuccess) status = sync_status;
  }
  if (status == Status::kSuccess) status = handle.sync_status;
  descriptors_.RemoveStream(handle);
  locks_.GetLeases().NoteStreamClose(*handle.claim, *stream.claim);
  const std::unique_ptr<StreamState> closing = std::move(handle.stream);
  const Status removal_status = co_await locks_.Close(
      *closing->claim,
      [&](const locking::LinkState& link) { return RemoveDeletedStream(handle, link); });
  co_return status == Status::kSuccess ? removal_status : status;
}

Task<Status> StreamCloser::SetStreamDeletePending(Handle& handle, bool is_delete_pending) {
  if (!HasAny(handle.stream->access, AccessMask::kDelete)) co_return Status::kAccessDenied;
  const HandleTable::Call call(handles_, handle);
  // A rename replaces the stream's claim.
  if (handle.is_unlocking && !co_await handles_.WaitForUnlock(handle)) co_return Status::kWithdrawn;
  if (!is_delete_pending) {
    // A handle that deletes on close has not synced its changes.
    const Status status = co_await deleter_.CancelStreamDeletion(handle);
    co_return status == Status::kSuccess ? co_await syncer_.SyncStream(handle) : status;
  }
  const auto info = co_await attribute_jobs_.RunAttributeJob(handle, ReadFileInfo);
  if (!info) co_return info.error();
  if (info->is_read_only && !info->is_directory) co_return Status::kCannotDelete;
  co_return co_await deleter_.RequestStreamDeletion(handle, DeletionAcknowledgement::kImmediate);
}

Task<Status> StreamCloser::RemoveOrphanedStream(const Handle& file,
                                                const proto::RemovalTarget& target) {
  const records::ScopedLock lock = co_await attribute_jobs_.LockAttributes(file);
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(file));
  co_await permit.Acquire();
  std::vector paths{
      target.opened_path(),
      GetStreamLinkPath(target.root_path(), GetStreamKey(file, target.stream_name()))};
  auto location = co_await locator_.SearchPaths(file, std::move(paths), OpenMode::kRead);
  if (!location) co_return location.error();
  const EntryClaim claim =
      co_await claims_.ClaimEntry(location->parent.GetKey(), location->GetName());
  const SystemResult<> removed =
      co_await storage_.Run(GetJobKey(file), [&](FileSystem& file_system) {
        return ExtendedAttributes::List(file_system, *location->descriptor)
            .and_then([&](const ExtendedAttributes& attributes) {
              return RemoveStream(attributes, target.stream_name());
            });
      });
  if (!removed) co_return ToStatus(removed);
  const SystemResult<> synced = co_await storage_.Run(
      GetJobKey(file),
      [&](FileSystem& file_system) { return file_system.SyncFile(*location->descriptor); });
  // The error can concern the unsynced writes of the file's handles.
  if (!synced) co_await lost_writes_.ReportLoss(GetFileKey(file), synced.error());
  descriptors_.CloseLater(file, std::move(location->descriptor));
  co_return ToStatus(synced);
}

}  // namespace godwit::files
