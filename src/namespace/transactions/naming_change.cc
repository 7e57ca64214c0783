#include "namespace/transactions/naming_change.h"

#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/entry_jobs.h"
#include "file_store/save_permissions.h"
#include "namespace/intents/rename_recovery.h"
#include "namespace/transactions/removed_names.h"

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

// Returns the claims of the source, of the new name, and of the target if that has another case.
Task<std::vector<EntryClaim>> ClaimEntries(Context& context, const NamingJob& job) {
  const ClaimKind kind =
      IsDirectory(*job.source.metadata) ? ClaimKind::kDirectory : ClaimKind::kEntry;
  const records::RecordKey directory = job.target.parent.GetKey();
  std::vector<Task<EntryClaim>> requests;
  requests.push_back(
      context.claims.ClaimEntry(job.source.parent.GetKey(), job.source.GetName(), kind));
  requests.push_back(context.claims.ClaimEntry(directory, job.new_name));
  if (job.is_replacing && job.target.GetName() != job.new_name)
    requests.push_back(context.claims.ClaimEntry(directory, job.target.GetName()));
  return RunConcurrently(context.environment.scheduler, std::move(requests));
}

// A rename that does not replace can consist of a link and an unlink of the source.
Task<records::ScopedLock> CloseDescriptorsOfRemovedName(Context& context, const NamingJob& job) {
  const bool removes_name = job.is_replacing || !(job.can_replace || job.is_hard_link ||
                                                  IsDirectory(*job.source.metadata));
  if (!removes_name || !RenamesOpenFiles(job.tree.root->mount.info)) co_return {};
  records::ScopedLock suspension = co_await context.descriptors.SuspendFile(
      (job.is_replacing ? job.target : job.source).GetFileKey());
  co_await context.closer.WaitForEarlierCloses();
  co_return suspension;
}

// Returns the part of the source's value that a rename leaves true.
std::optional<EntryValue> GetMovedValue(const EntryClaim& source_claim, const NamingJob& job) {
  if (job.is_hard_link || job.source_permissions) return std::nullopt;
  auto value = source_claim.GetPreviousValue();
  return value && IsSameFile(value->metadata, *job.source.metadata) ? value : std::nullopt;
}

// Runs `job`, under an intent if it takes several calls, and updates `value`. An intent that it
// cannot end goes to NameRecovery.
Task<SystemResult<>> RunWithIntent(Context& context, JobKey key, NamingJob& job,
                                   std::optional<EntryValue>& value) {
  const auto run_job = [&](FileSystem& file_system) {
    return job.Run(file_system).map([&] {
      value = job.CompleteEntry(file_system, std::move(value));
    });
  };
  const std::uint32_t volume = job.tree.options.file_system_id;
  if (!job.NeedsIntent(context.volumes_with_split_renames.contains(volume))) {
    const SystemResult<> changed = co_await context.storage.Run(key, JobLength::kShort, run_job);
    if (!job.lacks_intent || changed == Fail(std::errc::io_error)) co_return changed;
    context.volumes_with_split_renames.insert(volume);
  }
  const intent_log::Intent intent{context.intent_log.AllocateId(intent_log::IntentKind::kRename),
                                  MakeRenameIntent(job).SerializeAsString()};
  const SystemResult<> appended = co_await context.intent_log.AppendIntent(intent);
  if (!appended)
    co_return ToStatus(appended) == Status::kDiskFull ? appended : Fail(std::errc::io_error);
  job.has_intent = true;
  const SystemResult<> changed = co_await context.storage.Run(key, JobLength::kShort, run_job);
  if (changed != Fail(std::errc::io_error))
    job.has_intent = !co_await context.intent_log.EndOwnIntent(intent.id);
  if (job.has_intent) co_await context.name_recovery.RequestPass(&intent);
  co_return changed;
}

// `claims` are those of ClaimEntries.
Task<Status> RunJob(EffectToken /*token*/, Context& context, Handle& handle, NamingJob& job,
                    std::span<EntryClaim> claims) {
  // A call that fails may have changed the name, which is then not synced.
  const bool was_name_durable = std::exchange(handle.is_name_durable, false);
  std::optional<EntryValue> value = GetMovedValue(claims[0], job);
  records::ScopedLock tracked_call;
  if (job.source_permissions) tracked_call = context.lost_writes.TrackCall(GetFileKey(handle));
  const SystemResult<> changed = co_await RunWithIntent(context, GetJobKey(handle), job, value);
  if (!job.sync_result)
    co_await context.lost_writes.ReportLoss(GetFileKey(handle), job.sync_result.error());
  tracked_call = {};
  if (changed) {
    handle.is_name_durable = was_name_durable;
    if (value) claims[1].SetValue(*value);
    if (!job.is_hard_link) claims[0].SetAbsent();
    if (!job.is_hard_link && IsRegularFile(job.source))
      context.tunnels.AddName(job.source.parent, job.source.GetName(), GetCreationTime(job.source));
  } else if (IsRemovalError(changed.error())) {
    context.directory_descriptors.DiscardDescriptor(job.source.parent.path);
    context.directory_descriptors.DiscardDescriptor(job.target.parent.path);
  }

  const auto get_descriptor = [&](const Location& file) {
    return file.permissions ? GetLimitedDescriptor(*handle.tree, *file.permissions) : nullptr;
  };
  if (changed && job.is_replacing)
    co_await context.reporter.ReportNameChange(
        *handle.tree, {.old_path = job.target.path, .descriptor = get_descriptor(job.target)});
  const std::string new_path = JoinPath(job.target.parent.path, job.new_name);
  const auto old_path = job.is_hard_link ? std::string_view() : job.source.path;
  co_await context.reporter.ReportNameChange(
      *handle.tree, {old_path, new_path, handle.is_directory, get_descriptor(job.source)},
      ToStatus(changed));
  // After kAccessDenied, the Linux client would delete the target.
  co_return job.is_hidden_link_refused ? Status::kSharingViolation : ToRetryOrStatus(changed);
}

}  // namespace

Task<Status> ApplyNamingJob(Context& context, Handle& handle, NamingJob& job) {
  job.creation_time = PlanCreationTime(context.tunnels, job);
  if (!job.target.metadata) {
    auto permissions = co_await PlanNewName(context.removed_entries, job.tree, job.source,
                                            job.target.parent, job.new_name);
    if (!permissions) co_return permissions.error();
    job.source_permissions = *std::move(permissions);
  } else if (job.is_replacing && !job.source_permissions) {
    job.source_permissions =
        co_await PlanReplacedName(context.resolver, job.tree, job.source, job.target);
  }
  job.unlinks_target_first = job.is_replacing && job.target.metadata->link_count > 1 &&
                             HidesOtherLinksOfReplacedFiles(job.tree.root->mount.info);
  const records::ScopedLock retention = context.removed_entries.RetainEntries(GetFileKey(handle));
  if (!job.is_hard_link) {
    const Status status = co_await RecordRemovedName(context, job.tree, job.source);
    if (status != Status::kSuccess) co_return status;
  }
  Result<records::ScopedLock> attribute_lock;
  if (job.creation_time || job.source_permissions) {
    attribute_lock = co_await AwaitInterruptibly(
        context.locks.LockName(GetAttributeLockKey(GetFileKey(handle))));
  }
  if (!attribute_lock) co_return attribute_lock.error();
  records::ScopedLock move;
  if (CanHideFiles(job)) move = context.moves.StartMove(job.target.path);
  context.modifications.ReleaseClaims(handle);  // It would overlap the source's.
  std::vector<EntryClaim> claims = co_await ClaimEntries(context, job);
  for (Directory* parent : {&job.source.parent, &job.target.parent}) {
    Status status = Status::kSuccess;
    if (parent == &job.source.parent || parent->GetKey() != job.source.parent.GetKey())
      status = co_await context.resolver.VerifyDirectory(job.tree, *parent);
    if (status == Status::kSuccess)
      status = co_await context.resolver.OpenDirectory(job.tree, *parent);
    if (status != Status::kSuccess) co_return status;
  }

  const records::ScopedLock suspension = co_await CloseDescriptorsOfRemovedName(context, job);
  co_return co_await RunEffect(
      [&](EffectToken token) { return RunJob(token, context, handle, job, claims); });
}

}  // namespace godwit::files
