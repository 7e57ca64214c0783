#include "namespace/transactions/stream_deleter.h"

#include "file_store/descriptor_budget.h"
#include "file_store/entry_jobs.h"
#include "file_store/hidden_links.h"
#include "file_store/stream_format.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/streams/stream_data.h"
#include "namespace/resolution/entry_locks.h"
#include "namespace/transactions/link_names.h"
#include "records/leases/lease_breaker.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

proto::RemovalTarget DescribeStream(const Handle& handle, const locking::LinkName& name) {
  proto::RemovalTarget target = DescribeRemovalTarget(handle);
  SetRemovedName(target, name);
  target.set_stream_name(handle.stream->name);
  return target;
}

// Streams whose names have the same hash share a record, which has room for one deletion.
bool IsOtherStreamDeleted(records::LockService& locks, const Handle& handle) {
  const locking::LinkState* link = locks.FindLinkState(*handle.stream->claim);
  return link != nullptr && link->is_delete_pending &&
         FoldName(DecodeRemovalTarget(*link).stream_name()) != FoldName(handle.stream->name);
}

}  // namespace

bool IsSessionEnding(records::LockService& locks, const Handle& handle) {
  return locks.GetLeaseBreaker().IsSessionEnding(records::LockService::GetSession(*handle.claim));
}

bool IsDeletionAbandoned(records::LockService& locks, const Handle& handle) {
  if (handle.is_delete_on_close || (handle.stream && handle.stream->is_delete_on_close))
    return false;
  return IsSessionEnding(locks, handle);
}

// Makes a change of a stream's delete-pending state and that of its hidden link one step. It
// precedes entry locks.
Task<records::ScopedLock> StreamDeleter::LockStreamDeletions(const Handle& handle) {
  const records::RecordKey key = GetFileKey(handle);
  const locking::NameHash hash{HashName("/streams")};  // No entry has this name.
  return services_.locks.LockInodeName(records::MakeNameKey(key.file_system_id, key.inode, hash));
}

// The deleter's name can be removed before the stream's last close. If that handle's node then
// dies, only this link leads a survivor to the file.
Task<Status> StreamDeleter::CreateStreamLink(const Handle& handle) {
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await services_.locator.LocateLink(handle, std::nullopt);
  if (!location) co_return location.error();
  const std::string path =
      GetStreamLinkPath(handle.tree->root->path, GetStreamKey(handle, handle.stream->name));
  const SystemResult<> linked =
      co_await services_.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
        return CreateHiddenLink(file_system, *handle.tree, GetEntryName(*location), handle.identity,
                                path)
            .map([](const ScopedDescriptor&) {});
      });
  const Status status = ToStatus(linked);
  co_return linked || status == Status::kDiskFull ? status : Status::kUnexpectedIoError;
}

// `own_deletion` is one that this handle's close has begun before it took the lock of
// LockStreamDeletions, and whose status its client awaits.
Task<Status> StreamDeleter::StoreStreamDeletion(Handle& handle, const Location& location,
                                                std::optional<Version> own_deletion) {
  records::HandleClaim& claim = *handle.stream->claim;
  const locking::LinkState* link = services_.locks.FindLinkState(claim);
  const bool was_pending =
      link != nullptr && link->is_delete_pending && link->deletion_version != own_deletion;
  if (IsOtherStreamDeleted(services_.locks, handle)) co_return Status::kSharingViolation;
  // This precedes the link, which the HiddenLinkSweeper would otherwise take for an orphan.
  Status status = co_await services_.locks.UpdateLink(
      claim, MakeDeletion(DescribeStream(handle, GetLinkName(location))));
  if (status == Status::kSuccess && !handle.is_directory && location.metadata->link_count > 1)
    status = co_await CreateStreamLink(handle);
  if (status != Status::kDiskFull) co_return status;
  // Any other status would deny that the stream is being deleted.
  locking::LinkUpdate update{.is_delete_pending = false};
  if (was_pending ||
      co_await services_.locks.UpdateLink(claim, std::move(update)) != Status::kSuccess)
    co_return Status::kUnexpectedIoError;
  co_return status;
}

Task<Status> StreamDeleter::RequestStreamDeletion(Handle& handle,
                                                  DeletionAcknowledgement acknowledgement) {
  const locking::LinkName name =
      GetCandidateNames(handle, services_.locks.FindLinkState(*handle.claim)).front();
  std::optional<Version> own_deletion;
  if (acknowledgement == DeletionAcknowledgement::kAfterClose) {
    if (IsOtherStreamDeleted(services_.locks, handle)) co_return Status::kSharingViolation;
    const locking::LinkState* link = services_.locks.FindLinkState(*handle.stream->claim);
    const bool is_set_by_close = (link == nullptr || !link->is_delete_pending) &&
                                 !handle.is_abandoned && !IsSessionEnding(services_.locks, handle);
    bool is_only_open = false;
    const Status status = co_await services_.locks.UpdateLinkBeforeClose(
        *handle.stream->claim, MakeDeletion(DescribeStream(handle, name)), &is_only_open);
    if (status != Status::kSuccess || is_only_open) co_return status;
    if (is_set_by_close)
      own_deletion = services_.locks.FindLinkState(*handle.stream->claim)->deletion_version;
  }
  // The entry's lock excludes a rename, and CheckNoStreamIsDeleted refuses the later ones.
  for (Location entry = MakeEntryAddress(GetFileKey(handle).file_system_id, name);;) {
    const records::ScopedLock lock = co_await LockStreamDeletions(handle);
    const auto entry_lock =
        co_await services_.entry_locks
            .LockEntry(*handle.tree, {entry.parent, entry.GetName(), LockMode::kShared})
            .WithInterruption(nullptr);
    if (!entry_lock) co_return entry_lock.error();
    auto location = co_await services_.locator.ReadLink(handle, /*uses_cache=*/false);
    if (!location) co_return location.error();
    entry = *std::move(location);
    if (!entry_lock->Covers(entry.parent, entry.GetName())) continue;
    // It discards a cached value that lacks the stream. No listing changes.
    (co_await services_.claims.ClaimEntry(entry.parent.GetKey(), entry.GetName())).SuppressReport();
    if (acknowledgement == DeletionAcknowledgement::kImmediate &&
        IsDeletionAbandoned(services_.locks, handle))
      co_return Status::kCancelled;
    co_return co_await StoreStreamDeletion(handle, entry, own_deletion);
  }
}

Task<Status> StreamDeleter::CancelStreamDeletion(Handle& handle) {
  records::HandleClaim& claim = *handle.stream->claim;
  const records::ScopedLock lock = co_await LockStreamDeletions(handle);
  if (IsOtherStreamDeleted(services_.locks, handle)) co_return Status::kSuccess;
  const locking::LinkState* link = services_.locks.FindLinkState(claim);
  std::optional<proto::RemovalTarget> target;
  if (link != nullptr && link->is_delete_pending) target = DecodeRemovalTarget(*link);
  locking::LinkUpdate update{.is_delete_pending = false};
  const Status status = co_await services_.locks.UpdateLink(claim, std::move(update));
  if (status == Status::kSuccess && target)
    co_await RemoveStreamLink(GetStreamKey(handle, handle.stream->name), *target);
  co_return status;
}

Task<> StreamDeleter::RemoveStreamLink(records::RecordKey stream_key, proto::RemovalTarget target) {
  const std::string path = GetStreamLinkPath(target.root_path(), stream_key);
  const FileIdentity file{stream_key.inode, WallTime(Duration(target.birth_time()))};
  // The HiddenLinkSweeper tries again.
  std::ignore = co_await services_.storage.Run(
      MakePathJobKey(stream_key.file_system_id, path),
      [&](FileSystem& file_system) { return RemoveHiddenLink(file_system, path, file); });
}

Task<Status> StreamDeleter::CheckNoStreamIsDeleted(const Handle& handle, const Location& entry) {
  if (!entry.attributes.value().has_streams) co_return Status::kSuccess;
  // The entry's lock keeps the name on the file, so this needs no descriptor.
  const auto names = co_await services_.storage.Run(
      GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ExtendedAttributes::List(file_system, *entry.parent.descriptor, entry.GetName(),
                                        *entry.metadata)
            .map([](const ExtendedAttributes& file) {
              const std::vector<std::string_view> keys = GetStreamNames(file);
              return std::vector<std::string>(keys.begin(), keys.end());
            });
      });
  if (!names) co_return ToRetryOrStatus(Fail(names.error()));
  for (const std::string& name : *names) {
    const Status status = co_await services_.locks.ProbeOpen(GetStreamKey(handle, name), {});
    // After kAccessDenied, the Linux client would delete the rename's target.
    if (status == Status::kDeletePending) co_return Status::kSharingViolation;
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::files
