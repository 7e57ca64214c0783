#include "namespace/transactions/deletion_request.h"

#include "effects/interruption.h"
#include "effects/operation_tracker.h"
#include "file_store/hidden_links.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/context.h"
#include "files/streams/streams.h"
#include "namespace/intents/intents.h"
#include "records/leases/lease_breaker.h"
#include "volumes/mount_session.h"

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

proto::Intent MakeIntent(records::RecordKey key, locking::NameHash name) {
  proto::Intent intent;
  intent.set_file_system_id(key.file_system_id);
  intent.set_inode(key.inode);
  intent.set_name_hash(ToInteger(name));
  return intent;
}

proto::Intent MakeStreamIntent(records::RecordKey stream_key) {
  proto::Intent intent = MakeIntent(stream_key, locking::NameHash{stream_key.name_hash});
  intent.set_is_stream(true);
  return intent;
}

// Returns one for each candidate name of `link`.
std::vector<proto::Intent> MakeIntents(records::RecordKey key, const locking::LinkState& link) {
  std::vector<proto::Intent> intents;
  if (link.names.empty()) intents.push_back(MakeIntent(key, link.original_name));
  for (const locking::LinkName& name : link.names) {
    if (!name.IsHidden()) intents.push_back(MakeIntent(key, name.hash));
  }
  return intents;
}

// Fails with kRetry while NameRecovery can still change the name.
// Requires: the link is delete-pending, so no further rename starts.
Task<Result<locking::LinkName>> FindDeletedName(Context& context, const Handle& handle) {
  const locking::LinkState& link = *context.locks.FindLinkState(*handle.claim);
  const std::size_t name_count = link.names.size();
  locking::LinkName name = GetCandidateNames(handle, &link).front();
  if (name_count == 0) name.hash = link.original_name;
  if (name_count <= 1) co_return name;

  // A rename in progress holds the lock of the old name.
  std::ignore =
      co_await context.locks.LockName(GetNameKey(handle, name), locking::RangeMode::kShared);
  // The intent of an interrupted rename blocks its old path.
  if (context.gate.IsBlocked(name.path)) co_return Fail(Status::kRetry);
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await context.locator.LocateLink(handle, std::nullopt);
  if (!location) co_return Fail(location.error());
  name = GetLinkName(*location);
  if (IsInternalName(GetLastName(GetParentPath(name.path)))) name.hash = locking::kHiddenNameHash;
  co_return name;
}

Task<Status> WriteDeletionIntent(Context& context, const proto::Intent& intent) {
  const SystemResult<> written =
      co_await context.storage.Run(MakeClusterDirectoryJobKey(), [&](FileSystem& file_system) {
        return WriteIntent(file_system, context.options.cluster_directory, intent);
      });
  if (written) co_return Status::kSuccess;
  context.environment.logger.warn("cannot store the deletion of path={:?}: {}",
                                  intent.file().opened_path(),
                                  std::make_error_code(written.error()).message());
  // The deletion is not acknowledged, but it stays pending, because only it can free a full volume.
  co_return Status::kUnexpectedIoError;
}

Task<Status> RemoveDeletionIntent(Context& context, proto::Intent intent) {
  const SystemResult<> removed =
      co_await context.storage.Run(MakeClusterDirectoryJobKey(), [&](FileSystem& file_system) {
        return RemoveIntent(file_system, context.options.cluster_directory, intent);
      });
  co_return removed ? Status::kSuccess : Status::kUnexpectedIoError;
}

// `lock` is that of LockIntents.
Task<Status> StoreDeletion(Context& context, const Handle& handle, records::ScopedLock lock) {
  auto name = co_await FindDeletedName(context, handle);
  while (!name && name.error() == Status::kRetry) {
    lock = records::ScopedLock();  // Other requests must not wait for the path too.
    const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
    const Status status =
        co_await context.gate.WaitForPath(GetCandidatePaths(handle, link).front());
    if (status != Status::kSuccess) co_return status;
    lock = co_await LockIntents(context, GetFileKey(handle));
    // Another handle can have cancelled the deletion.
    if (!context.locks.FindLinkState(*handle.claim)->is_delete_pending) co_return Status::kSuccess;
    name = co_await FindDeletedName(context, handle);
  }
  if (!name) co_return Status::kUnexpectedIoError;
  if (name->IsHidden()) co_return Status::kSuccess;
  proto::Intent intent = MakeIntent(GetFileKey(handle), name->hash);
  *intent.mutable_file() = DescribeRemovalTarget(handle);
  intent.mutable_file()->set_opened_path(name->path);
  const Status status = co_await WriteDeletionIntent(context, intent);
  // A replacement removes the intent of its target, but can have preceded this one.
  name = co_await FindDeletedName(context, handle);
  if (!name || name->IsHidden()) co_await context.name_recovery.RequestPass();
  co_return status;
}

Task<Status> UpdateDeletion(Context& context, Handle& handle, locking::LinkUpdate update) {
  return context.modifications.RunModification(
      handle, Modification::kAttributes,
      context.locks.UpdateLink(*handle.claim, std::move(update)));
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

// `is_set_by_close`: this handle's close has made the stream delete-pending before it took the lock
// of LockIntents, and its client awaits the status.
Task<Status> StoreStreamDeletion(Context& context, Handle& handle, const Location& location,
                                 bool is_set_by_close) {
  proto::Intent intent = MakeStreamIntent(GetStreamKey(handle, handle.stream->name));
  *intent.mutable_file() = DescribeStream(handle, location.path);
  records::HandleClaim& claim = *handle.stream->claim;
  const locking::LinkState* link = context.locks.FindLinkState(claim);
  bool was_pending = link != nullptr && link->is_delete_pending;
  // This precedes the link, which the HiddenLinkSweeper would otherwise take for an orphan.
  Status status = co_await context.locks.UpdateLink(claim, MakeStreamDeletion(intent.file()));
  if (status == Status::kSuccess && !handle.is_directory && location.metadata->link_count > 1)
    status = co_await CreateStreamLink(context, handle);
  if (status == Status::kDiskFull) {
    if (is_set_by_close) {
      // Another handle's deletion can have been acknowledged since.
      const auto stored = co_await context.intent_reader.ReadIntent(intent);
      was_pending = !stored || stored->has_value();
    }
    // Any other status would deny that the stream is being deleted.
    locking::LinkUpdate update{.is_delete_pending = false};
    if (was_pending ||
        co_await context.locks.UpdateLink(claim, std::move(update)) != Status::kSuccess)
      co_return Status::kUnexpectedIoError;
  }
  co_return status == Status::kSuccess ? co_await WriteDeletionIntent(context, intent) : status;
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

Task<records::ScopedLock> LockIntents(Context& context, records::RecordKey key) {
  const locking::NameHash hash{HashName("/intents")};  // No entry has this name.
  return context.locks.LockInodeName(records::MakeNameKey(key.file_system_id, key.inode, hash));
}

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
                             DeletionAcknowledgement acknowledgement, DeletionLocks locks) {
  // The client takes the file for its temporary one, but it may have replaced a document.
  if (handle.has_unconfirmed_rename) co_return Status::kUnexpectedIoError;
  locking::LinkUpdate deletion = MakeDeletion(handle);
  deletion.is_withdrawable = true;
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
    deletion.is_withdrawable = false;
    handle.is_only_deleter = is_only_open && !was_pending;
    if (status != Status::kSuccess || handle.is_only_deleter) co_return status;
  }
  if (!locks.intent_lock) {
    const auto await_lock = deletion.is_withdrawable ? AwaitInterruptibly<records::ScopedLock>
                                                     : AwaitUnlessUrgent<records::ScopedLock>;
    auto lock = co_await await_lock(LockIntents(context, GetFileKey(handle)));
    if (!lock) co_return lock.error();
    locks.intent_lock = *std::move(lock);
  }
  if (deletion.is_withdrawable && IsDeletionAbandoned(context, handle))
    co_return Status::kCancelled;
  const Status status = co_await UpdateDeletion(context, handle, std::move(deletion));
  if (status != Status::kSuccess) co_return status;
  // Additions and renames now fail, and StoreDeletion can wait for a name lock.
  locks.addition_lock = {};
  locks.name_lock = {};
  co_return co_await StoreDeletion(context, handle, *std::move(locks.intent_lock));
}

Task<Status> AwaitDeletionStep(Context& context, Handle& handle, Task<Status> step) {
  const bool is_deleting = handle.stream ? handle.stream->is_delete_on_close
                                         : handle.is_delete_on_close && !handle.is_directory;
  return is_deleting ? AwaitStepWithTimer(context, handle, std::move(step)) : std::move(step);
}

Task<Status> CancelDeletion(Context& context, Handle& handle) {
  const records::RecordKey key = GetFileKey(handle);
  const auto lock = co_await AwaitInterruptibly(LockIntents(context, key));
  if (!lock) co_return lock.error();
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  if (link != nullptr && link->is_delete_pending) {
    Status status = co_await RemoveDeletionIntents(context, key, *link);
    // A fenced mount can report an intent as absent, and a survivor would then delete the file.
    if (status == Status::kSuccess)
      status = co_await ConfirmMountSession(context.storage, *handle.tree->root);
    if (status != Status::kSuccess) co_return status;
  }
  // A withdrawable update would wait for the fence of a silent node that has the file open.
  co_return co_await UpdateDeletion(context, handle, {.is_delete_pending = false});
}

Task<Status> VerifyDeletion(Context& context, records::RecordKey key,
                            const locking::LinkState& link) {
  if (!link.is_adopted) co_return Status::kSuccess;
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  const bool is_stream = !target.stream_name().empty();
  if (target.is_unique() && !is_stream) co_return Status::kSuccess;
  const auto intents = is_stream ? std::vector{MakeStreamIntent(key)} : MakeIntents(key, link);
  for (const proto::Intent& intent : intents) {
    const auto stored = co_await context.intent_reader.ReadIntent(intent);
    if (!stored) co_return Status::kRetry;
    if (*stored) co_return Status::kSuccess;
  }
  context.environment.logger.info("ignoring the deletion of path={:?}, which has no intent",
                                  target.opened_path());
  co_return Status::kObjectNameNotFound;
}

Task<Status> RemoveDeletionIntents(Context& context, records::RecordKey key,
                                   const locking::LinkState& link) {
  for (const proto::Intent& intent : MakeIntents(key, link)) {
    const Status status = co_await RemoveDeletionIntent(context, intent);
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

Task<Status> RequestStreamDeletion(Context& context, Handle& handle,
                                   DeletionAcknowledgement acknowledgement) {
  const locking::LinkName name =
      GetCandidateNames(handle, context.locks.FindLinkState(*handle.claim)).front();
  bool is_set_by_close = false;
  if (acknowledgement == DeletionAcknowledgement::kAfterClose) {
    const locking::LinkState* link = context.locks.FindLinkState(*handle.stream->claim);
    is_set_by_close = (link == nullptr || !link->is_delete_pending) && !handle.is_abandoned &&
                      !IsSessionEnding(context, handle);
    bool is_only_open = false;
    const Status status = co_await context.locks.UpdateLinkBeforeClose(
        *handle.stream->claim, MakeStreamDeletion(DescribeStream(handle, name.path)),
        &is_only_open);
    if (status != Status::kSuccess || is_only_open) co_return status;
  }
  // The name lock excludes a rename, and CheckNoStreamIsDeleted refuses the later ones.
  for (records::RecordKey key = GetNameKey(handle, name);;) {
    std::string path;
    {
      const records::ScopedLock lock = co_await LockIntents(context, GetFileKey(handle));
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
        co_return co_await StoreStreamDeletion(context, handle, *location, is_set_by_close);
      }
    }
    const Status status = co_await context.gate.WaitForPath(std::move(path));
    if (status != Status::kSuccess) co_return status;
  }
}

Task<Status> CancelStreamDeletion(Context& context, Handle& handle) {
  records::HandleClaim& claim = *handle.stream->claim;
  const records::ScopedLock lock = co_await LockIntents(context, GetFileKey(handle));
  const locking::LinkState* link = context.locks.FindLinkState(claim);
  if (link != nullptr && link->is_delete_pending) {
    Status status = co_await RemoveStreamIntent(context, GetStreamKey(handle, handle.stream->name),
                                                DecodeRemovalTarget(*link));
    if (status == Status::kSuccess)  // See CancelDeletion.
      status = co_await ConfirmMountSession(context.storage, *handle.tree->root);
    if (status != Status::kSuccess) co_return status;
  }
  locking::LinkUpdate update{.is_delete_pending = false};
  co_return co_await context.locks.UpdateLink(claim, std::move(update));
}

Task<Status> RemoveStreamIntent(Context& context, records::RecordKey stream_key,
                                proto::RemovalTarget target) {
  const Status status = co_await RemoveDeletionIntent(context, MakeStreamIntent(stream_key));
  if (status != Status::kSuccess) co_return status;
  const std::string path = GetStreamLinkPath(target.root_path(), stream_key);
  const FileIdentity file{stream_key.inode, WallTime(Duration(target.birth_time()))};
  // The HiddenLinkSweeper tries again.
  std::ignore = co_await context.storage.Run(
      MakePathJobKey(stream_key.file_system_id, path),
      [&](FileSystem& file_system) { return RemoveHiddenLink(file_system, path, file); });
  co_return Status::kSuccess;
}

Task<Status> CheckNoStreamIsDeleted(Context& context, Handle& handle) {
  if (handle.is_special_file) co_return Status::kSuccess;
  const auto names = co_await RunAttributeJob(context, handle, [](const ExtendedAttributes& file) {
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

Task<Status> RestoreDeletion(Context& context, const proto::Intent& intent) {
  records::RecordKey key = GetFileKey(intent);
  records::OpenRequest request;
  if (intent.is_stream()) {
    key.name_hash = static_cast<std::uint32_t>(intent.name_hash());
  } else {
    request.name = locking::NameHash{intent.name_hash()};
  }
  const auto grant = co_await context.locks.Open(key, request);
  if (!grant) co_return grant.error() == Status::kDeletePending ? Status::kSuccess : grant.error();
  Status status = Status::kSuccess;
  {
    const records::ScopedLock lock = co_await LockIntents(context, key);
    const auto stored = co_await context.intent_reader.ReadIntent(intent);
    status = ToStatus(stored);
    if (stored && *stored) {
      context.environment.counters.Increment("files.restored_deletions");
      locking::LinkUpdate update{.is_delete_pending = true,
                                 .removal_target = (*stored)->file().SerializeAsString()};
      status = co_await context.locks.UpdateLink(*grant->claim, std::move(update));
    }
  }
  std::ignore = co_await context.locks.Close(*grant->claim, [&](const locking::LinkState& link) {
    return TryRemoveOrphanedLink(context, key, link);
  });
  co_return status;
}

}  // namespace godwit::files
