#include "namespace/transactions/naming_job_runner.h"

#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/descriptor_budget.h"
#include "file_store/save_permissions.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/io/lost_writes.h"
#include "namespace/intents/intent_replayer.h"
#include "namespace/intents/name_recovery.h"
#include "namespace/transactions/move_counter.h"
#include "namespace/transactions/removed_names.h"
#include "namespace/transactions/tunnel_cache.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

FileTime GetCreationTime(const Location& location) {
  return ToFileInfo(location.metadata.value(), location.attributes.value()).creation_time;
}

bool IsRegularFile(const Location& location) {
  return location.metadata && location.metadata->type == FileType::kRegular;
}

// Returns the creation time that the source gets with its new name, if that differs from its own.
std::optional<FileTime> PlanCreationTime(TunnelCache& tunnels, const NamingJob& job) {
  if (job.is_hard_link || !IsRegularFile(job.source) || job.source.metadata->link_count > 1)
    return std::nullopt;
  std::optional<FileTime> time;
  if (!job.target.metadata) time = tunnels.FindCreationTime(job.target.parent, job.new_name);
  if (job.is_replacing && IsRegularFile(job.target)) time = GetCreationTime(job.target);
  return time == GetCreationTime(job.source) ? std::nullopt : time;
}

// A rename within a directory can hide a file from a listing of several pages. Saves are such
// renames, so they count only if a recursive change of permissions could have missed their file.
bool CanHideFiles(const NamingJob& job) {
  if (IsDirectory(job.source.metadata.value()) ||
      job.source.parent.GetKey() != job.target.parent.GetKey())
    return true;
  return !job.source.permissions ||
         !HasInheritedPermissions(*job.source.permissions, job.target.parent.permissions.value());
}

}  // namespace

// Requires: the job replaces its target, or renames by a link and an unlink of the source.
Task<records::ScopedLock> NamingJobRunner::CloseDescriptorsOfRemovedName(const NamingJob& job) {
  if (!RenamesOpenFiles(job.tree.root->mount.info)) co_return {};
  records::ScopedLock suspension = co_await services_.descriptors.SuspendFile(
      (job.is_replacing ? job.target : job.source).GetFileKey());
  co_await services_.closer.WaitForEarlierCloses();
  co_return suspension;
}

// The calls of CompleteEntry overlap the sync of the names.
Task<SystemResult<>> NamingJobRunner::RunWithoutIntent(JobKey key, NamingJob& job,
                                                       std::optional<EntryValue>& value) {
  // It must not wait for a permit, whose holders can be waiting for this job.
  DescriptorBudget& budget = services_.budget;
  job.can_keep_source = !budget.HasWaiters() && !budget.IsExceeded();
  const std::size_t descriptor_count = job.can_keep_source ? 1 : 0;
  budget.AddUsage(descriptor_count);
  const SystemResult<> changed = co_await services_.storage.Run(
      key, JobLength::kShort, [&](FileSystem& file_system) { return job.Run(file_system, value); });
  if (changed) job.on_change();
  if (changed && (value || job.creation_time)) {
    co_await services_.storage.Run(key, JobLength::kShort, [&](FileSystem& file_system) {
      job.CompleteEntry(file_system, value);
    });
  }
  budget.RemoveUsage(descriptor_count);
  co_return changed;
}

// Runs `job`, under an intent if it takes several calls, and updates `value`. An intent that it
// cannot end goes to NameRecovery.
Task<SystemResult<>> NamingJobRunner::RunWithIntent(JobKey key, NamingJob& job,
                                                    std::optional<EntryValue>& value) {
  const std::uint32_t volume = job.tree.options.file_system_id;
  if (!job.NeedsIntent(volumes_with_split_renames_.contains(volume))) {
    const SystemResult<> changed = co_await RunWithoutIntent(key, job, value);
    if (!job.lacks_intent || changed == Fail(std::errc::io_error)) co_return changed;
    volumes_with_split_renames_.insert(volume);
  }
  records::ScopedLock suspension;
  if (!job.is_replacing) suspension = co_await CloseDescriptorsOfRemovedName(job);
  const intent_log::Intent intent{services_.intent_log.AllocateId(intent_log::IntentKind::kRename),
                                  MakeRenameIntent(job).SerializeAsString()};
  const SystemResult<> appended = co_await services_.intent_log.AppendIntent(intent);
  if (!appended)
    co_return ToStatus(appended) == Status::kDiskFull ? appended : Fail(std::errc::io_error);
  job.has_intent = true;
  const auto run_job = [&](FileSystem& file_system) {
    return job.Run(file_system, value).map([&] { job.CompleteEntry(file_system, value); });
  };
  const SystemResult<> changed = co_await services_.storage.Run(key, JobLength::kShort, run_job);
  if (changed != Fail(std::errc::io_error))
    job.has_intent = !co_await services_.intent_log.EndOwnIntent(intent.id);
  if (job.has_intent) co_await services_.name_recovery.RequestPass(&intent);
  if (changed) job.on_change();
  co_return changed;
}

Task<SystemResult<>> NamingJobRunner::RunJob(Handle& handle, NamingJob& job,
                                             std::optional<EntryValue>& value) {
  // A call that fails may have changed the name, which is then not synced.
  const bool was_name_durable = std::exchange(handle.is_name_durable, false);
  records::ScopedLock tracked_call;
  if (job.source_permissions) tracked_call = services_.lost_writes.TrackCall(GetFileKey(handle));
  const SystemResult<> changed = co_await RunWithIntent(GetJobKey(handle), job, value);
  if (!job.sync_result)
    co_await services_.lost_writes.ReportLoss(GetFileKey(handle), job.sync_result.error());
  if (!changed) co_return changed;
  handle.is_name_durable = was_name_durable;
  if (!job.is_hard_link && IsRegularFile(job.source))
    services_.tunnels.AddName(job.source.parent, job.source.GetName(), GetCreationTime(job.source));
  co_return changed;
}

Task<Status> NamingJobRunner::PlanJob(NamingJob& job) {
  job.creation_time = PlanCreationTime(services_.tunnels, job);
  if (!job.target.metadata) {
    auto permissions = co_await PlanNewName(services_.removed_entries, job.tree, job.source,
                                            job.target.parent, job.new_name);
    if (!permissions) co_return permissions.error();
    job.source_permissions = *std::move(permissions);
  } else if (job.is_replacing && !job.source_permissions) {
    job.source_permissions =
        co_await PlanReplacedName(services_.resolver, job.tree, job.source, job.target);
  }
  job.unlinks_target_first = job.is_replacing && job.target.metadata->link_count > 1 &&
                             HidesOtherLinksOfReplacedFiles(job.tree.root->mount.info);
  if (job.is_hard_link) co_return Status::kSuccess;
  co_return co_await RecordRemovedName(services_.removed_entries, services_.resolver, job.tree,
                                       job.source);
}

Task<Status> NamingJobRunner::ApplyJob(NameTransaction& transaction, Handle& handle,
                                       NamingJob& job) {
  const records::ScopedLock retention = services_.removed_entries.RetainEntries(GetFileKey(handle));
  Status status = co_await PlanJob(job);
  if (status != Status::kSuccess) co_return status;
  Result<records::ScopedLock> attribute_lock;
  if (job.creation_time || job.source_permissions) {
    attribute_lock = co_await AwaitInterruptibly(
        services_.locks.LockName(GetAttributeLockKey(GetFileKey(handle))));
  }
  if (!attribute_lock) co_return attribute_lock.error();
  records::ScopedLock move;
  if (CanHideFiles(job)) move = services_.moves.StartMove(job.target.path);
  status = co_await transaction.Prepare();
  if (status != Status::kSuccess) co_return status;
  records::ScopedLock suspension;
  if (job.is_replacing) suspension = co_await CloseDescriptorsOfRemovedName(job);

  const auto get_descriptor = [&](const Location& file) {
    return file.permissions ? GetLimitedDescriptor(*handle.tree, *file.permissions) : nullptr;
  };
  const std::string new_path = JoinPath(job.target.parent.path, job.new_name);
  std::vector<NameChange> changes;
  if (job.is_replacing)
    changes.push_back({.old_path = job.target.path, .descriptor = get_descriptor(job.target)});
  // A watch trusts the descriptor of an added name. Without one, it gets that of the storage.
  const bool is_descriptor_outdated = job.is_hard_link && job.source_permissions;
  changes.push_back({job.is_hard_link ? std::string_view() : job.source.path, new_path,
                     handle.is_directory,
                     is_descriptor_outdated ? nullptr : get_descriptor(job.source)});
  std::optional<EntryValue> value;
  if (!job.is_hard_link && !job.source_permissions) value = transaction.GetSourceValue();
  if (value && !IsSameFile(value->metadata, *job.source.metadata)) value.reset();
  status = co_await transaction.Apply(RunJob(handle, job, value), changes);
  if (status == Status::kSuccess) {
    transaction.SetTarget(job.new_name, value);
    if (!job.is_hard_link) transaction.SetSourceRemoved();
  }
  // After kAccessDenied, the Linux client would delete the target.
  co_return job.is_hidden_link_refused ? Status::kSharingViolation : status;
}

}  // namespace godwit::files
