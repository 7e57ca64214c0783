#include "namespace/transactions/deletion_request.h"

#include "effects/interruption.h"
#include "effects/operation_tracker.h"
#include "file_store/hidden_links.h"
#include "file_store/stream_format.h"
#include "files/context.h"
#include "records/leases/lease_breaker.h"

namespace godwit::files {
namespace {

bool IsSessionEnding(Context& context, const Handle& handle) {
  return context.locks.GetLeaseBreaker().IsSessionEnding(
      records::LockService::GetSession(*handle.claim));
}

// Returns true if a deletion through `handle` must not begin, because its session has ended before
// the answer. An open with delete-on-close has had its answer.
bool IsDeletionAbandoned(Context& context, const Handle& handle) {
  if (handle.is_delete_on_close || (handle.stream && handle.stream->is_delete_on_close))
    return false;
  return IsSessionEnding(context, handle);
}

// An interrupted rename can have left two names, of which the close would remove only one.
// Requires: the link is delete-pending, so no further rename starts.
Task<Status> WaitForFinalName(Context& context, const Handle& handle) {
  const locking::LinkState& link = *context.locks.FindLinkState(*handle.claim);
  if (link.names.size() <= 1) co_return Status::kSuccess;
  const locking::LinkName name = link.names.front();
  // A rename in progress holds the lock of the old name.
  std::ignore =
      co_await context.locks.LockName(GetNameKey(handle, name), locking::RangeMode::kShared);
  co_return co_await context.gate.WaitForPath(name.path);
}

// Makes a change of a stream's delete-pending state and that of its hidden link one step. It
// precedes name locks.
Task<records::ScopedLock> LockStreamDeletions(Context& context, const Handle& handle) {
  const records::RecordKey key = GetFileKey(handle);
  const locking::NameHash hash{HashName("/streams")};  // No entry has this name.
  return context.locks.LockInodeName(records::MakeNameKey(key.file_system_id, key.inode, hash));
}

std::pair<records::RecordKey, records::OpenRequest> MakeOpenRequest(const proto::Intent& intent) {
  records::RecordKey key = GetFileKey(intent);
  if (!intent.is_stream()) return {key, {.name = locking::NameHash{intent.name_hash()}}};
  key.name_hash = static_cast<std::uint32_t>(intent.name_hash());
  return {key, {}};
}

Task<Status> UpdateDeletion(Context& context, Handle& handle, locking::LinkUpdate update) {
  return context.modifications.RunModification(
      handle, Modification::kAttributes,
      context.locks.UpdateLink(*handle.claim, std::move(update)));
}

// Keeps the entries of the users who have deleted the link before.
proto::RemovalTarget DescribeDeletion(records::LockService& locks, const Handle& handle,
                                      proto::RemovedEntry removed_entry) {
  proto::RemovalTarget target = DescribeRemovalTarget(handle);
  const locking::LinkState* link = locks.FindLinkState(*handle.claim);
  if (link != nullptr && link->is_delete_pending) {
    const proto::RemovalTarget previous = DecodeRemovalTarget(*link);
    for (const proto::RemovedEntry& entry : previous.removed_entries()) {
      if (!removed_entry.has_directory() || entry.uid() != removed_entry.uid())
        *target.add_removed_entries() = entry;
    }
  }
  if (!removed_entry.permissions().empty())
    *target.add_removed_entries() = std::move(removed_entry);
  return target;
}

proto::RemovalTarget DescribeStream(const Handle& handle, std::string path) {
  proto::RemovalTarget target = DescribeRemovalTarget(handle);
  target.set_opened_path(std::move(path));
  target.set_stream_name(handle.stream->name);
  return target;
}

locking::LinkUpdate MakeStreamDeletion(const proto::RemovalTarget& target) {
  return {.is_delete_pending = true, .removal_target = target.SerializeAsString()};
}

// The deleter's name can be removed before the stream's last close. If that handle's node then
// dies, only this link leads a survivor to the file.
Task<Status> CreateStreamLink(Context& context, const Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
  if (!location) co_return location.error();
  const std::string path =
      GetStreamLinkPath(handle.tree->root->path, GetStreamKey(handle, handle.stream->name));
  const SystemResult<> linked =
      co_await context.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
        return CreateHiddenLink(file_system, *handle.tree, GetEntryName(*location), handle.identity,
                                path)
            .map([](const ScopedDescriptor&) {});
      });
  const Status status = ToStatus(linked);
  co_return linked || status == Status::kDiskFull ? status : Status::kUnexpectedIoError;
}

// `own_deletion` is one that this handle's close has begun before it took the lock of
// LockStreamDeletions, and whose status its client awaits.
Task<Status> StoreStreamDeletion(Context& context, Handle& handle, const Location& location,
                                 std::optional<Version> own_deletion) {
  records::HandleClaim& claim = *handle.stream->claim;
  const locking::LinkState* link = context.locks.FindLinkState(claim);
  const bool was_pending =
      link != nullptr && link->is_delete_pending && link->deletion_version != own_deletion;
  // This precedes the link, which the HiddenLinkSweeper would otherwise take for an orphan.
  Status status = co_await context.locks.UpdateLink(
      claim, MakeStreamDeletion(DescribeStream(handle, location.path)));
  if (status == Status::kSuccess && !handle.is_directory && location.metadata->link_count > 1)
    status = co_await CreateStreamLink(context, handle);
  if (status != Status::kDiskFull) co_return status;
  // Any other status would deny that the stream is being deleted.
  locking::LinkUpdate update{.is_delete_pending = false};
  if (was_pending ||
      co_await context.locks.UpdateLink(claim, std::move(update)) != Status::kSuccess)
    co_return Status::kUnexpectedIoError;
  co_return status;
}

// The close repeats the deletion, whatever its outcome here.
Task<> RequestEarlyDeletion(Context& context, Handle& handle, OperationTracker& deletions) {
  const OperationTracker::Scope deletion(deletions);
  const HandleTable::Call call(context.handles, handle);
  const locking::LinkState* link = context.locks.FindLinkState(GetDataClaim(handle));
  if (link != nullptr && link->is_delete_pending) co_return;
  using enum DeletionAcknowledgement;
  if (handle.stream) {
    // With kImmediate, it would first read the file's name on the storage.
    std::ignore = co_await RequestStreamDeletion(context, handle, kAfterClose);
  } else {
    std::ignore = co_await RequestDeletion(context, handle, kImmediate, DeletionLocks());
  }
}

Task<Status> AwaitStepWithTimer(Context& context, Handle& handle, Task<Status> step) {
  constexpr Duration kMaxStepDuration = 500ms;
  OperationTracker deletions(context.environment.scheduler);
  TaskScope tasks;
  Timer timer(context.environment.scheduler);
  Callback start_timer = [&] {
    timer.Start(kMaxStepDuration, [&] {
      if (!IsSessionEnding(context, handle)) return start_timer();
      tasks.Spawn(RequestEarlyDeletion(context, handle, deletions));
    });
  };
  start_timer();
  const Status status = co_await step;
  timer.Cancel();
  co_await deletions.WaitForEarlierOperations();
  co_return status;
}

}  // namespace

records::RecordKey GetNameKey(const Handle& handle, const locking::LinkName& name) {
  const Directory parent{.file_system_id = handle.tree->options.file_system_id,
                         .metadata = {.inode = name.parent_inode}};
  return parent.GetNameKey(GetLastName(name.path));
}

Task<Result<records::ScopedLock>> LockOpenedName(Context& context, const Handle& handle) {
  const locking::LinkName opened_name = GetCandidateNames(handle, nullptr).front();
  const records::RecordKey key = GetNameKey(handle, opened_name);
  auto lock = co_await AwaitInterruptibly(context.locks.LockName(key, locking::RangeMode::kShared));
  while (lock && context.gate.IsBlocked(opened_name.path)) {
    lock = records::ScopedLock();
    const Status status = (co_await AwaitInterruptibly(context.gate.WaitForPath(opened_name.path)))
                              .value_or(Status::kWithdrawn);
    if (status != Status::kSuccess) co_return Fail(status);
    lock = co_await AwaitInterruptibly(context.locks.LockName(key, locking::RangeMode::kShared));
  }
  if (!lock) co_return lock;
  const auto names = GetCandidateNames(handle, context.locks.FindLinkState(*handle.claim));
  if (std::ranges::all_of(names, [&](const locking::LinkName& name) {
        return name.IsHidden() || GetNameKey(handle, name) == key;
      })) {
    co_return lock;
  }
  const auto location = co_await context.locator.ReadLink(handle, /*uses_cache=*/false);
  if (!location) co_return Fail(location.error());
  if (location->GetNameKey() != key) co_return Fail(Status::kObjectNameNotFound);
  co_return lock;
}

Task<Status> RequestDeletion(Context& context, Handle& handle,
                             DeletionAcknowledgement acknowledgement, DeletionLocks locks,
                             proto::RemovedEntry removed_entry) {
  // The client takes the file for its temporary one, but it may have replaced a document.
  if (handle.has_unconfirmed_rename) co_return Status::kUnexpectedIoError;
  locking::LinkUpdate deletion{
      .is_delete_pending = true,
      .removal_target =
          DescribeDeletion(context.locks, handle, std::move(removed_entry)).SerializeAsString(),
      .is_withdrawable = true};
  if (acknowledgement == DeletionAcknowledgement::kAfterClose) {
    Result<records::ScopedLock> name_lock;
    // That of a directory is in `locks`.
    if (handle.is_bound_to_name && !handle.is_directory)
      name_lock = co_await LockOpenedName(context, handle);
    if (!name_lock) co_return name_lock.error();
    if (IsDeletionAbandoned(context, handle)) co_return Status::kCancelled;
    const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
    const bool was_pending = link != nullptr && link->is_delete_pending;
    bool is_only_open = false;
    const Status status = co_await context.modifications.RunModification(
        handle, Modification::kAttributes,
        context.locks.UpdateLinkBeforeClose(*handle.claim, deletion, &is_only_open));
    handle.is_only_deleter = is_only_open && !was_pending;
    if (status != Status::kSuccess || handle.is_only_deleter) co_return status;
  } else {
    if (IsDeletionAbandoned(context, handle)) co_return Status::kCancelled;
    const Status status = co_await UpdateDeletion(context, handle, std::move(deletion));
    if (status != Status::kSuccess) co_return status;
  }
  // Additions and renames now fail.
  locks = {};
  co_return co_await WaitForFinalName(context, handle);
}

Task<Status> AwaitDeletionStep(Context& context, Handle& handle, Task<Status> step) {
  const bool is_deleting = handle.stream ? handle.stream->is_delete_on_close
                                         : handle.is_delete_on_close && !handle.is_directory;
  return is_deleting ? AwaitStepWithTimer(context, handle, std::move(step)) : std::move(step);
}

Task<Status> CancelDeletion(Context& context, Handle& handle) {
  // A withdrawable update would wait for the fence of a silent node that has the file open.
  co_return co_await UpdateDeletion(context, handle, {.is_delete_pending = false});
}

Task<Status> RequestStreamDeletion(Context& context, Handle& handle,
                                   DeletionAcknowledgement acknowledgement) {
  const locking::LinkName name =
      GetCandidateNames(handle, context.locks.FindLinkState(*handle.claim)).front();
  std::optional<Version> own_deletion;
  if (acknowledgement == DeletionAcknowledgement::kAfterClose) {
    const locking::LinkState* link = context.locks.FindLinkState(*handle.stream->claim);
    const bool is_set_by_close = (link == nullptr || !link->is_delete_pending) &&
                                 !handle.is_abandoned && !IsSessionEnding(context, handle);
    bool is_only_open = false;
    const Status status = co_await context.locks.UpdateLinkBeforeClose(
        *handle.stream->claim, MakeStreamDeletion(DescribeStream(handle, name.path)),
        &is_only_open);
    if (status != Status::kSuccess || is_only_open) co_return status;
    if (is_set_by_close)
      own_deletion = context.locks.FindLinkState(*handle.stream->claim)->deletion_version;
  }
  // The name lock excludes a rename, and CheckNoStreamIsDeleted refuses the later ones.
  for (records::RecordKey key = GetNameKey(handle, name);;) {
    std::string path;
    {
      const records::ScopedLock lock = co_await LockStreamDeletions(context, handle);
      const records::ScopedLock name_lock =
          co_await context.locks.LockName(key, locking::RangeMode::kShared);
      const auto location = co_await context.locator.ReadLink(handle, /*uses_cache=*/false);
      if (!location) co_return location.error();
      path = location->path;
      if (std::exchange(key, location->GetNameKey()) == location->GetNameKey() &&
          !context.gate.IsBlocked(path)) {
        if (acknowledgement == DeletionAcknowledgement::kImmediate &&
            IsDeletionAbandoned(context, handle))
          co_return Status::kCancelled;
        co_return co_await StoreStreamDeletion(context, handle, *location, own_deletion);
      }
    }
    const Status status = co_await context.gate.WaitForPath(std::move(path));
    if (status != Status::kSuccess) co_return status;
  }
}

Task<Status> CancelStreamDeletion(Context& context, Handle& handle) {
  records::HandleClaim& claim = *handle.stream->claim;
  const records::ScopedLock lock = co_await LockStreamDeletions(context, handle);
  const locking::LinkState* link = context.locks.FindLinkState(claim);
  std::optional<proto::RemovalTarget> target;
  if (link != nullptr && link->is_delete_pending) target = DecodeRemovalTarget(*link);
  locking::LinkUpdate update{.is_delete_pending = false};
  const Status status = co_await context.locks.UpdateLink(claim, std::move(update));
  if (status == Status::kSuccess && target)
    co_await RemoveStreamLink(context, GetStreamKey(handle, handle.stream->name), *target);
  co_return status;
}

Task<> RemoveStreamLink(Context& context, records::RecordKey stream_key,
                        proto::RemovalTarget target) {
  const std::string path = GetStreamLinkPath(target.root_path(), stream_key);
  const FileIdentity file{stream_key.inode, WallTime(Duration(target.birth_time()))};
  // The HiddenLinkSweeper tries again.
  std::ignore = co_await context.storage.Run(
      MakePathJobKey(stream_key.file_system_id, path),
      [&](FileSystem& file_system) { return RemoveHiddenLink(file_system, path, file); });
}

Task<Status> CheckNoStreamIsDeleted(Context& context, Handle& handle) {
  if (handle.is_special_file) co_return Status::kSuccess;
  const auto names =
      co_await context.attribute_jobs.RunAttributeJob(handle, [](const ExtendedAttributes& file) {
        const std::vector<std::string_view> keys = GetStreamNames(file);
        return SystemResult<std::vector<std::string>>(tl::in_place, keys.begin(), keys.end());
      });
  if (!names) co_return names.error();
  for (const std::string& name : *names) {
    const Status status = co_await context.locks.ProbeOpen(GetStreamKey(handle, name), {});
    // After kAccessDenied, the Linux client would delete the rename's target.
    if (status == Status::kDeletePending) co_return Status::kSharingViolation;
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

// The open keeps the link's state, so a cancellation after the confirmation voids the update.
Task<Status> RestoreDeletion(Context& context, const UnfinishedIntent& intent) {
  const auto link = MakeOpenRequest(intent.content);
  const auto grant = co_await context.locks.Open(link.first, link.second);
  if (!grant) co_return grant.error() == Status::kDeletePending ? Status::kSuccess : grant.error();
  Status status = co_await ConfirmIntent(context.intent_log, intent);
  if (status == Status::kSuccess) {
    context.environment.counters.Increment("files.restored_deletions");
    locking::LinkUpdate update{.is_delete_pending = true,
                               .removal_target = intent.content.file().SerializeAsString(),
                               .is_restoration = true};
    status = co_await context.locks.UpdateLink(*grant->claim, std::move(update));
    if (!context.locks.FindLinkState(*grant->claim)->is_delete_pending &&
        !co_await context.intent_log.EndIntent(intent.id)) {
      status = Status::kUnexpectedIoError;
    }
  }
  std::ignore = co_await context.locks.Close(*grant->claim, [&](const locking::LinkState& state) {
    return TryRemoveOrphanedLink(context, link.first, state);
  });
  co_return status == Status::kObjectNameNotFound ? Status::kSuccess : status;
}

Task<Status> CheckDeletionIsRestored(Context& context, const UnfinishedIntent& intent) {
  const auto link = MakeOpenRequest(intent.content);
  Status status = co_await context.locks.ProbeOpen(link.first, link.second);
  if (status == Status::kSuccess) status = co_await ConfirmIntent(context.intent_log, intent);
  if (status == Status::kDeletePending || status == Status::kObjectNameNotFound)
    co_return Status::kSuccess;
  co_return status == Status::kSuccess ? Status::kRetry : status;
}

}  // namespace godwit::files
