#include "files/open/file_creator.h"

#include <atomic>

#include "effects/background_task.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/creation_jobs.h"
#include "file_store/directory_syncer.h"
#include "file_store/entry_jobs.h"
#include "file_store/open_jobs.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/handle_closer.h"
#include "files/io/modification_claims.h"
#include "files/open/open_rules.h"
#include "namespace/transactions/link_remover.h"
#include "namespace/transactions/removed_names.h"
#include "namespace/transactions/tunnel_cache.h"
#include "records/leases/lease_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Twice the time within which a failed node's opens are released.
constexpr Duration kReusedInodeTimeout = 30s;
constexpr std::size_t kMaxRejectedInodeCount = 8;

}  // namespace

class FileCreator::Creation {
 public:
  Creation(const Services& services, OpenAttempt& attempt)
      : services_(services),
        attempt_(attempt),
        tree_(attempt.tree),
        options_(attempt.options),
        location_(attempt.location),
        is_directory_(options_.kind == FileKind::kDirectory) {}

  Task<Result<OpenResult>> Run() {
    const bool is_existing_name = services_.tunnels.HasName(location_.parent, location_.GetName());
    const auto access = CheckNewFile(tree_, location_, options_, is_existing_name);
    if (!access) co_return Fail(access.error());
    if (IsLeaseKeyUsed()) co_return Fail(Status::kInvalidParameter);
    attempt_.options.access = *access;
    auto permissions = co_await PlanCreation(services_.removed_entries, tree_, location_,
                                             is_directory_, options_.descriptor);
    if (!permissions) co_return Fail(permissions.error());
    location_.permissions = *std::move(permissions);
    if (const Status status = co_await AddEntry(); status != Status::kSuccess)
      co_return Fail(status);
    const AccessMask maximal_access =
        location_.permissions ? GetMaximalAccess(tree_, location_) : AccessMask::kFileAll;
    services_.environment.counters.Increment("files.creations");
    services_.profiler.CountRequest(&FileActivity::open_count, location_.GetFileKey(),
                                    location_.path);

    if (is_directory_) {
      attempt_.permit.AllowRevocation();
    } else {
      preparation_.Start(PrepareFile());
    }
    // The request is committed, but its wait for the record can be withdrawn by removing the entry.
    Interruption* const request = co_await GetInterruption();
    Interruption withdrawal{
        .scheduler = services_.environment.scheduler,
        .abandoned_tasks = services_.transactions.locks.GetBackgroundTasks(),
        .is_requested = [request] { return request != nullptr && request->is_requested(); }};
    const auto grant = co_await OpenUnusedRecord(&withdrawal).WithInterruption(nullptr);
    Handle* const new_handle = grant ? &attempt_.AddHandle(*grant->claim) : nullptr;
    can_complete_ = grant && !is_lease_key_refused_;
    co_await preparation_.WaitForCompletion();
    if (!grant && grant.error() == Status::kWithdrawn) co_return Fail(Status::kWithdrawn);
    // The file exists now, so neither kRetry nor a conflict status would be true.
    if (!grant) co_return Fail(Status::kUnexpectedIoError);
    Handle& handle = *new_handle;
    Result<EntryValue> value = Fail(Status::kInvalidParameter);
    if (!is_lease_key_refused_)
      value = co_await (is_directory_ ? CompleteDirectory() : CompleteFile());
    if (!value) {
      if (!is_directory_ && !is_lease_key_refused_ && !co_await HasMarker()) {
        value = Fail(Status::kUnexpectedIoError);  // Any other status would deny that it exists.
      } else if (!is_directory_ && !co_await RemoveNewFile()) {
        std::ignore = co_await services_.transactions.locks.UpdateLinkBeforeClose(
            *grant->claim, MakeDeletion(DescribeRemovalTarget(handle)));
      }
      claim_ = {};
      co_await attempt_.CloseHandle(handle);
      co_return Fail(value.error());
    }
    const FileInfo info = ToFileInfo(value->metadata, value->attributes);
    attempt_.CompleteHandle(handle, CreateAction::kCreated);
    handle.has_created_file = true;
    if (!is_directory_) UnlockEntry();
    value->read_time = attempt_.start_time;
    services_.modifications.AdoptClaim(handle, std::move(claim_), *std::move(value));
    co_return OpenResult{&handle, CreateAction::kCreated, grant->version, info, maximal_access};
  }

 private:
  JobKey GetJobKey() const {
    return MakeDirectoryJobKey(tree_.options.file_system_id, location_.parent.metadata.inode);
  }

  // The record refuses a key that belongs to another file, but only once the new one exists.
  bool IsLeaseKeyUsed() const {
    const records::LeaseRequest* lease = options_.lease;
    return lease != nullptr && lease->key &&
           services_.transactions.locks.GetLeases().FindFileKey(*lease->key);
  }

  Task<Status> AddEntry() {
    NameTransaction& transaction = attempt_.creation.value();
    Status status = co_await transaction.CheckTargetDirectory(attempt_.attempts);
    if (status != Status::kSuccess) co_return status;
    co_await attempt_.permit.Acquire();
    status = co_await transaction.Prepare();
    if (status != Status::kSuccess) co_return status;
    const NameChange change = DescribeCreation();
    const auto create_entry = [this](FileSystem& file_system) {
      return CreateEntry(file_system, services_.closer, tree_, options_, location_);
    };
    co_return co_await transaction.Apply(
        services_.transactions.storage.Run(GetJobKey(), JobLength::kShort, create_entry),
        {&change, 1});
  }

  // Overlaps the record's grant. If that has arrived by the end of the job, the job also completes
  // the file, which saves two thread switches.
  Task<> PrepareFile() {
    update_ = PlanAttributes();
    co_await services_.transactions.storage.Run(
        GetJobKey(), JobLength::kShort, [this](FileSystem& file_system) {
          prepared_ = PrepareNewFile(file_system, update_, location_);
          if (!can_complete_) return;
          value_ =
              CompleteEntry(file_system, services_.closer, tree_, update_, location_, prepared_);
        });
    if (!value_) attempt_.permit.AllowRevocation();
  }

  // The claim remains for the handle's changes.
  void UnlockEntry() {
    attempt_.creation->SetTarget(location_.GetName(), std::nullopt);
    claim_ = attempt_.creation->TakeTargetLock().ConvertToClaim();
  }

  // Only the creation marker makes other opens wait for the entry's lock. Without it, the file can
  // already have another client's data.
  Task<bool> HasMarker() {
    if (co_await attempt_.OpenParent() != Status::kSuccess) co_return false;
    const auto metadata = co_await services_.transactions.storage.Run(
        GetJobKey(), JobLength::kShort, [this](FileSystem& file_system) {
          return file_system.GetMetadataAt(*location_.parent.descriptor, location_.GetName());
        });
    co_return metadata.map(HasCreationMarker).value_or(false);
  }

  Task<bool> RemoveNewFile() {
    location_.descriptor = {};
    if (RenamesOpenFiles(tree_.root->mount.info)) co_await services_.closer.WaitForEarlierCloses();
    if (co_await attempt_.OpenParent() != Status::kSuccess) co_return false;
    const SystemResult<bool> removed = co_await services_.transactions.storage.Run(
        GetJobKey(), JobLength::kShort, [this](FileSystem& file_system) {
          return RemoveEntry(file_system, GetEntryName(location_), GetIdentity(*location_.metadata),
                             /*is_directory=*/false);
        });
    if (removed != true) co_return false;
    co_await services_.transactions.reporter.ReportNameChange(tree_, {.old_path = location_.path});
    co_return (co_await services_.directory_syncer.SyncNames(location_.parent)).has_value();
  }

  NameChange DescribeCreation() const {
    return {.new_path = location_.path,
            .is_directory = is_directory_,
            .descriptor = location_.permissions ? location_.permissions->descriptor : nullptr};
  }

  // A file that was removed directly keeps its handles, whose share modes and locks would bind a
  // new entry with its inode number. That entry is then created again, with another number.
  // If `withdrawal` interrupts the wait for the last number, it removes the entry and fails with
  // kWithdrawn.
  Task<Result<records::OpenGrant>> OpenUnusedRecord(Interruption* withdrawal) {
    std::vector<OwnedDescriptor> rejected_files;  // No file gets the number of an open one.
    // A number whose record waits for a fence is rejected too.
    Interruption rejection{
        .scheduler = services_.environment.scheduler,
        .abandoned_tasks = services_.transactions.locks.GetBackgroundTasks(),
        .is_requested = [this] { return services_.transactions.locks.HasEvictedNode(); }};
    while (true) {
      const bool can_reject = rejected_files.size() < kMaxRejectedInodeCount;
      const auto grant = co_await OpenRecord(/*repeats_conflicts=*/!can_reject)
                             .WithInterruption(can_reject ? &rejection : withdrawal);
      // A dead node's deletion of that number would be restored for the new entry.
      if (grant) std::ignore = co_await services_.retries.gate.WaitForGlobalBlocks();
      const bool has_intent = grant && services_.retries.gate.IsBlocked(location_.GetFileKey());
      const bool is_used = grant ? grant->may_have_other_open : grant.error() != Status::kRetry;
      const bool is_withdrawn = !grant && grant.error() == Status::kWithdrawn;
      if (!is_withdrawn && !has_intent && (!can_reject || !is_used)) co_return grant;
      co_await preparation_.WaitForCompletion();
      prepared_.reset();
      if (grant) {
        // It only keeps the close from waiting for a restored deletion, which can be abandoned too.
        const auto reuse_lock = co_await AwaitUnlessUrgent(
            services_.transactions.locks.LockName(GetInodeReuseLockKey(location_)));
        std::ignore = co_await attempt_.services.closer.Close(attempt_.AddHandle(*grant->claim));
      }
      if (is_directory_ && !is_withdrawn && !has_intent && !co_await HasHandleOfRemovedFile())
        co_return co_await OpenRecord(/*repeats_conflicts=*/true);
      services_.environment.counters.Increment("files.rejected_inodes");
      if (const Status status = co_await attempt_.OpenParent(); status != Status::kSuccess)
        co_return Fail(status);
      rejected_files.push_back(std::exchange(location_.descriptor, {}));
      const SystemResult<> created = co_await services_.transactions.storage.Run(
          GetJobKey(), JobLength::kShort, [this, can_reject](FileSystem& file_system) {
            return RemoveEntry(file_system, GetEntryName(location_),
                               GetIdentity(*location_.metadata), is_directory_)
                .and_then([&](bool) -> SystemResult<> {
                  if (!can_reject) return {};
                  return CreateEntry(file_system, services_.closer, tree_, options_, location_);
                });
          });
      if (created == Fail(std::errc::directory_not_empty))
        co_return co_await OpenRecord(/*repeats_conflicts=*/true);
      if (!created) {
        co_await services_.transactions.reporter.ReportNameChange(
            tree_, {.old_path = location_.path, .is_directory = is_directory_},
            Status::kUnexpectedIoError);
        co_return Fail(ToStatus(created));
      }
      if (!can_reject) {
        co_await services_.transactions.reporter.ReportNameChange(
            tree_, {.old_path = location_.path, .is_directory = is_directory_});
        co_return Fail(has_intent ? Status::kRetry : Status::kWithdrawn);
      }
      // A listing can have missed the name meanwhile.
      co_await services_.transactions.reporter.ReportNameChange(tree_, DescribeCreation());
      attempt_.permit.AllowRevocation();
    }
  }

  // A new directory has lost its marker, so it can already have handles, but none that can
  // conflict.
  Task<bool> HasHandleOfRemovedFile() {
    using locking::Access;
    const Status status = co_await services_.transactions.locks.ProbeOpen(
        location_.GetFileKey(),
        {.mode = {Access::kAll, Access::kNone}, .name = kDirectoryLinkHash});
    co_return status == Status::kSharingViolation || status == Status::kOtherLinkConflict;
  }

  // A refusal comes from a removed file with this inode number. If its node has failed during the
  // removal, that lasts until the recovery.
  Task<Result<records::OpenGrant>> OpenRecord(bool repeats_conflicts) {
    records::OpenRequest request = attempt_.MakeRecordRequest(GetAccessClasses(options_.access));
    request.lease.wait = nullptr;  // This loop polls.
    Result<records::ScopedLock> reuse_lock;
    AttemptSequence attempts(services_.retries, kReusedInodeTimeout);
    const auto open_record = [&]() -> Task<Result<records::OpenGrant>> {
      auto result = co_await services_.transactions.locks.Open(location_.GetFileKey(), request);
      if (result || result.error() != Status::kInvalidParameter) co_return result;
      // Another open has taken the lease key since. Removing the new file needs a handle.
      is_lease_key_refused_ = true;
      request.lease.request = nullptr;
      co_return co_await services_.transactions.locks.Open(location_.GetFileKey(), request);
    };
    auto grant = co_await open_record();
    while (!grant && (repeats_conflicts || grant.error() == Status::kRetry) &&
           attempts.ShouldRepeat(grant.error())) {
      if (attempts.IsFirstAttempt()) {
        reuse_lock = co_await AwaitInterruptibly(
            services_.transactions.locks.LockName(GetInodeReuseLockKey(location_)));
      }
      if (!reuse_lock || !co_await attempts.WaitForNextAttempt())
        co_return Fail(Status::kWithdrawn);
      grant = co_await open_record();
    }
    // A deleted file whose close is in progress keeps its last path in the record.
    if (grant && services_.transactions.locks.FindLinkState(*grant->claim) != nullptr) {
      locking::LinkUpdate update{
          .names = {{request.name, location_.path, location_.parent.metadata.inode,
                     location_.parent.ancestors}}};
      std::ignore =
          co_await services_.transactions.locks.UpdateLink(*grant->claim, std::move(update));
    }
    co_return grant;
  }

  std::optional<AttributeUpdate> PlanAttributes() const {
    auto update = GetAttributeUpdate(options_, ToFileInfo(*location_.metadata));
    if (IsCreationTimeDerived(*location_.metadata, {})) {
      if (!update) update.emplace();
      update->creation_time = ToFileInfo(*location_.metadata).creation_time;
    }
    if (is_directory_) return update;
    if (const auto time =
            services_.tunnels.FindCreationTime(location_.parent, location_.GetName())) {
      if (!update) update.emplace();
      update->creation_time = time;
    }
    return update;
  }

  // The name stays locked until the creation marker is cleared, which would undo another handle's
  // change of the mode.
  Task<Result<EntryValue>> CompleteFile() {
    if (value_) co_return *std::move(value_);
    co_return co_await RunCompletionJob(prepared_ ? update_ : PlanAttributes());
  }

  // A directory has lost its marker, so other handles can already change its attributes.
  Task<Result<EntryValue>> CompleteDirectory() {
    UnlockEntry();
    const std::optional<AttributeUpdate> update = PlanAttributes();
    Result<records::ScopedLock> attribute_lock;
    if (update) {
      attribute_lock = co_await AwaitUnlessUrgent(
          services_.transactions.locks.LockName(GetAttributeLockKey(location_.GetFileKey())));
    }
    // Any other status would deny that the directory exists.
    if (!attribute_lock || co_await attempt_.OpenParent() != Status::kSuccess ||
        !co_await services_.directory_syncer.SyncNames(location_.parent)) {
      co_return Fail(Status::kUnexpectedIoError);
    }
    auto value = co_await RunCompletionJob(update);
    // Without a stored creation time, it is like a directory that was created on the storage.
    if (!value && !GetAttributeUpdate(options_, ToFileInfo(*location_.metadata)))
      value = co_await RunCompletionJob(std::nullopt);
    if (!value) co_return Fail(Status::kUnexpectedIoError);
    co_return value;
  }

  Task<Result<EntryValue>> RunCompletionJob(std::optional<AttributeUpdate> update) {
    if (const Status status = co_await attempt_.OpenParent(); status != Status::kSuccess)
      co_return Fail(status);
    co_return co_await services_.transactions.storage.Run(
        GetJobKey(), JobLength::kShort, [&](FileSystem& file_system) {
          return CompleteEntry(file_system, services_.closer, tree_, update, location_, prepared_);
        });
  }

  const Services& services_;
  OpenAttempt& attempt_;
  const Tree& tree_;
  const OpenOptions& options_;
  Location& location_;
  const bool is_directory_;
  bool is_lease_key_refused_ = false;
  EntryClaim claim_;
  // The job of PrepareFile reads the first two, and writes the next two.
  std::atomic<bool> can_complete_ = false;
  std::optional<AttributeUpdate> update_;
  std::optional<PreparedFile> prepared_;
  std::optional<Result<EntryValue>> value_;
  BackgroundTask preparation_{services_.environment.scheduler};
};

Task<Result<OpenResult>> FileCreator::CreateFile(OpenAttempt& attempt) {
  co_return co_await Creation(services_, attempt).Run();
}

}  // namespace godwit::files
