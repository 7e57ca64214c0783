#include "files/open/existing_file_opener.h"

#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/creation_jobs.h"
#include "file_store/open_jobs.h"
#include "file_store/owned_descriptor.h"
#include "file_store/stream_format.h"
#include "files/directories/change_reporter.h"
#include "files/handles/abandoned_handles.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/delayed_deletions.h"
#include "files/handles/link_locator.h"
#include "files/io/cache_owners.h"
#include "files/io/data_cache.h"
#include "files/io/modification_claims.h"
#include "files/io/write_order.h"
#include "files/open/file_validator.h"
#include "files/open/open_attempt.h"
#include "files/open/open_rules.h"
#include "files/streams/stream_data.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/entry_claims.h"
#include "namespace/resolution/path_resolver.h"
#include "namespace/transactions/removed_entries.h"
#include "namespace/transactions/removed_names.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using locking::Access;

constexpr AccessMask kModifyingAccess = AccessMask::kWriteData | AccessMask::kAppendData |
                                        AccessMask::kWriteExtendedAttributes |
                                        AccessMask::kWriteAttributes | AccessMask::kDelete |
                                        AccessMask::kWritePermissions | AccessMask::kWriteOwner;

}  // namespace

class ExistingFileOpener::Open {
 public:
  Open(ExistingFileOpener& owner, OpenAttempt& attempt, AccessMask access_limit)
      : owner_(owner),
        attempt_(attempt),
        tree_(attempt.tree),
        location_(attempt.location),
        requested_options_(attempt.options),
        access_limit_(access_limit),
        has_abandoned_handle_(owner_.abandoned_.HasHandle(location_.GetFileKey())) {}

  Task<Result<OpenResult>> Run() {
    const OpenOptions& options = attempt_.options;
    if (options.disposition == Disposition::kCreate) co_return Fail(co_await RefuseCreation());
    if (HasAny(options.access, AccessMask::kDelete | AccessMask::kMaximumAllowed)) {
      const Status status =
          co_await owner_.resolver_.CheckStorageWriteAccess(tree_, location_.parent);
      if (status != Status::kSuccess) co_return Fail(status);
    }
    const auto access = CheckAccess();
    if (!access) co_return Fail(access.error());
    attempt_.options.access = *access;
    if (HasAny(*access, kModifyingAccess) || IsTruncating(options.disposition) ||
        options.can_modify_stream) {
      attempt_.path_check.Start(location_.parent);
    }
    if (AccessesData(GetOpenMode(GetInitialAccess(options))) && !IsDirectory(*location_.metadata) &&
        !tree_.options.is_storage_exclusive) {
      attempt_.path_check.PrefetchDirectory(location_.parent);
    }
    auto result = co_await OpenFile();
    // A refusal counts only if the file still has the path.
    const Status status = co_await attempt_.path_check.GetStatus();
    if (status != Status::kSuccess) co_return Fail(status);
    if (result && options.is_for_one_request)
      result->handle->path_check_time = attempt_.path_check.GetStartTime();
    co_return result;
  }

 private:
  Task<Result<OpenResult>> OpenFile() {
    const OpenOptions& options = attempt_.options;
    if (IsDirectory(*location_.metadata) && HasAny(options.access, AccessMask::kReadData)) {
      Directory directory{.file_system_id = tree_.options.file_system_id,
                          .metadata = *location_.metadata,
                          .permissions = location_.permissions,
                          .path = location_.path};
      const Status status =
          co_await owner_.resolver_.CheckStorageAccess(tree_, directory, OpenMode::kRead);
      if (status != Status::kSuccess) co_return Fail(status);
    }

    records::OpenRequest request = attempt_.MakeRecordRequest(GetInitialAccess(options));
    // A caller who can write neither the directory nor the file must not exclude other readers.
    if (!HasAny(request.mode.access, Access::kWrite) && !HasAny(options.share, Access::kRead) &&
        !CanAddEntry(tree_, location_.parent, /*is_directory=*/false)) {
      request.mode.share = request.mode.share | Access::kRead;
    }
    // A directory loses its marker early, so any open that can conflict waits for its creator. No
    // record has a value for it before that creator's open is granted.
    if (IsDirectory(*location_.metadata) && request.mode.access != Access::kNone &&
        !location_.is_root && !attempt_.name_lock.IsHeld() && attempt_.HasReadStorage()) {
      auto lock = co_await LockName();
      if (!lock) co_return Fail(lock.error());
      attempt_.name_lock = *std::move(lock);
    }
    owner_.profiler_.CountRequest(&FileActivity::open_count, location_.GetFileKey(),
                                  location_.path);
    const auto grant = co_await owner_.locks_.Open(location_.GetFileKey(), request);
    if (!grant) co_return Fail(co_await VerifyRefusal(request, grant.error()));
    attempt_.UnlockName();

    Handle& handle = attempt_.AddHandle(*grant->claim);
    const Status status = co_await PrepareFile(handle);
    if (status != Status::kSuccess) {
      co_await attempt_.CloseHandle(handle);
      co_return Fail(status);
    }
    const CreateAction action = GetActionOnExistingFile(options.disposition);
    attempt_.CompleteHandle(handle, action);
    if (GetAccessClasses(options.access) != request.mode.access)
      co_await owner_.locks_.ReduceAccess(*grant->claim, GetAccessClasses(options.access));
    if (action != CreateAction::kOpened) {
      using enum notification::Filter;
      const auto filter = kDataFilter | kAttributes;
      co_await owner_.reporter_.ReportModification(
          handle, options.client_attributes.empty() ? filter : filter | kExtendedAttributes);
      for (const std::string& name : stream_names_)
        co_await owner_.reporter_.ReportStreamChange(handle, name,
                                                     notification::Action::kStreamRemoved);
    }
    co_return OpenResult{&handle, action, grant->version, GetInfo(), GetReportedAccess()};
  }

  AccessMask GetReportedAccess() const {
    if (!attempt_.options.needs_maximal_access) return AccessMask::kNone;
    if (!attempt_.options.is_for_restoration) return GetMaximalAccess(tree_, location_);
    return GrantAccess(tree_, location_, AccessMask::kMaximumAllowed, /*is_reconnection=*/true)
        .value_or(AccessMask::kNone);
  }

  Result<AccessMask> CheckAccess() const {
    return CheckExistingFile(tree_, location_, requested_options_).map([this](AccessMask access) {
      return access & access_limit_;
    });
  }

  FileInfo GetInfo() const { return ToFileInfo(*location_.metadata, location_.attributes.value()); }

  // Unlike the path, it is equal in all mounts.
  locking::NameHash GetLinkHash() const { return location_.GetLinkHash(*location_.metadata); }

  JobKey GetJobKey() const {
    return MakeFileJobKey(tree_.options.file_system_id, location_.metadata->inode);
  }

  Task<Result<EntryLock>> LockName() const {
    return owner_.entry_locks_.LockEntry(
        tree_, {location_.parent, location_.GetName(), LockMode::kShared});
  }

  Task<Status> RefuseCreation() {
    const records::OpenRequest request{.name = GetLinkHash()};
    const Status status = co_await owner_.locks_.ProbeOpen(location_.GetFileKey(), request);
    co_return co_await VerifyRefusal(
        request, status == Status::kSuccess ? Status::kObjectNameCollision : status);
  }

  // A refusal is no answer if its cause may be a handle that no client holds, or if the file has
  // lost the name.
  Task<Status> VerifyRefusal(records::OpenRequest request, Status refusal) {
    if (refusal == Status::kObjectNameCollision && owner_.gate_.IsBlocked(location_.GetNameKey()))
      co_return attempt_.attempts.HandleRecordStatus(Status::kRetry);
    AttemptSequence& attempts = attempt_.attempts;
    const records::RecordKey key = location_.GetFileKey();
    if (refusal == Status::kRetry || refusal == Status::kCancelled || refusal == Status::kWithdrawn)
      co_return attempts.HandleRecordStatus(refusal);
    if (has_abandoned_handle_) co_return attempts.RetryAfterPendingCloses(key);
    if (refusal == Status::kOtherLinkConflict)
      refusal = co_await attempts.HandleOtherLinkConflict(key, request);
    if (refusal == Status::kRetry || co_await owner_.resolver_.IsUnchanged(location_))
      co_return refusal;

    Status status = co_await attempt_.OpenParent();
    if (status != Status::kSuccess) co_return status;
    status = co_await owner_.storage_.Run(
        GetJobKey(), JobLength::kShort,
        [this](FileSystem& file_system) { return VerifyName(file_system, location_); });
    if (status == Status::kRetry) co_await DiscardCachedValue();
    co_return status == Status::kSuccess ? refusal : status;
  }

  bool IsRecoveryPending() const {
    return owner_.gate_.IsBlocked(location_.GetNameKey()) ||
           owner_.gate_.IsBlocked(location_.GetFileKey());
  }

  // The grant can have followed the loss of the link's deletion, or its renamer's death. It is kept
  // meanwhile, because it may already have caused a refusal.
  Task<Status> WaitForRecovery(const Handle& handle) {
    RecoveryGate& gate = owner_.gate_;
    Status status = co_await gate.WaitForGlobalBlocks();
    if (status != Status::kSuccess || !IsRecoveryPending()) co_return status;
    status = (co_await AwaitInterruptibly(gate.WaitForKey(location_.GetNameKey())))
                 .value_or(Status::kWithdrawn);
    if (status == Status::kSuccess)
      status = (co_await AwaitInterruptibly(gate.WaitForKey(GetFileKey(handle))))
                   .value_or(Status::kWithdrawn);
    co_return IsDeletePending(handle) ? Status::kDeletePending : status;
  }

  bool IsDeletePending(const Handle& handle) const {
    const locking::LinkState* link = owner_.locks_.FindLinkState(*handle.claim);
    return link != nullptr && link->is_delete_pending;
  }

  // Returns true if a rename by link and unlink may have made only its link. It can undo that.
  bool IsNameTentative(const Handle& handle) const {
    const locking::LinkState* link = owner_.locks_.FindLinkState(*handle.claim);
    return !handle.is_directory && location_.metadata->link_count > 1 && link != nullptr &&
           link->names.size() > 1 && link->names.back().hash == GetLinkHash();
  }

  Task<Status> WaitForTentativeName(const Handle& handle) {
    const auto lock = co_await LockName();
    if (!lock) co_return lock.error();
    const auto names = GetCandidateNames(handle, owner_.locks_.FindLinkState(*handle.claim));
    const bool has_name = std::ranges::count(names, GetLinkHash(), &locking::LinkName::hash) > 0;
    co_return has_name ? Status::kSuccess : Status::kRetry;
  }

  // Returns true if this user's creation of the file has died before it stored the permissions.
  bool IsRepeatedCreation() const {
    const FileMetadata& file = *location_.metadata;
    return file.mode == (kIncompleteMode | kCreationMarker) && HasCreationMarker(file) &&
           file.size == 0 && CanCreate(attempt_.options.disposition) &&
           !location_.permissions.value().is_stored &&
           file.uid == GetNewOwner(tree_, location_.parent.permissions.value()).uid;
  }

  // Requires: the attribute lock.
  Task<Status> CompleteCreation(Handle& handle) {
    auto permissions = co_await PlanCreation(owner_.removed_entries_, tree_, location_,
                                             /*is_directory=*/false, attempt_.options.descriptor);
    if (!permissions) co_return permissions.error();
    if (!*permissions) co_return Status::kSuccess;
    location_.permissions = *std::move(permissions);
    co_return co_await owner_.modifications_.RunModification(
        handle, Modification::kPermissions,
        owner_.storage_.Run(GetJobKey(), [&](FileSystem& file_system) {
          return GetStatus(
              CompleteEntry(file_system, owner_.closer_, tree_, std::nullopt, location_)
                  .map([&](const EntryValue& value) { location_.metadata = value.metadata; }));
        }));
  }

  Task<Status> PrepareFile(Handle& handle) {
    if (IsNameTentative(handle)) {
      was_name_tentative_ = true;
      if (const Status status = co_await WaitForTentativeName(handle); status != Status::kSuccess)
        co_return status;
    }
    if (IsRecoveryPending()) {
      if (const Status status = co_await WaitForRecovery(handle); status != Status::kSuccess)
        co_return status;
    }
    const OpenOptions& options = attempt_.options;
    if ((HasAny(GetInitialAccess(options), Access::kWrite) || options.can_modify_stream) &&
        owner_.delayed_deletions_.HasDeletion(GetFileKey(handle))) {
      if (!co_await AwaitInterruptibly(
              owner_.delayed_deletions_.WaitForDeletions(GetFileKey(handle))))
        co_return Status::kWithdrawn;
      if (IsDeletePending(handle)) co_return Status::kDeletePending;
    }
    const bool is_truncating = IsTruncating(options.disposition);
    // The holders of these two can need a permit, so they precede that of VerifyFile.
    WriteReservation reservation;
    Result<records::ScopedLock> attribute_lock;
    if (is_truncating) {
      const Status status = co_await reservation.Reserve(
          owner_.locks_, *handle.claim,
          {locking::MakeUnboundedRange(0), locking::RangeMode::kResize});
      if (status != Status::kSuccess) co_return status;
    }
    const bool can_write =
        !handle.is_directory && HasAny(GetInitialAccess(options), Access::kWrite);
    const bool may_complete = can_write && IsRepeatedCreation();
    if (is_truncating || may_complete)
      attribute_lock = co_await AwaitInterruptibly(
          owner_.locks_.LockName(GetAttributeLockKey(GetFileKey(handle))));
    if (!attribute_lock) co_return attribute_lock.error();
    Status status = co_await VerifyFile(handle);
    if (status == Status::kSuccess) status = co_await attempt_.path_check.GetStatus();
    if (status == Status::kSuccess && may_complete && IsRepeatedCreation())
      status = co_await CompleteCreation(handle);
    if (status == Status::kSuccess && is_truncating) status = co_await CheckStreamsClosed(handle);
    if (status != Status::kSuccess) co_return status;
    // The client would overwrite data that has been written since the replayed creation.
    if (options.is_replay && !handle.is_directory &&
        (location_.metadata->size != 0 || !stream_names_.empty())) {
      co_return Status::kObjectNameCollision;
    }

    if (is_truncating) {
      co_return co_await owner_.modifications_.RunChange(
          handle, Modification::kAttributes,
          [&](EffectToken token) { return OverwriteFile(token); });
    }
    if (!options.is_delete_on_close) co_return Status::kSuccess;
    const auto token = co_await BeginEffect();  // Nothing revokes that deletion.
    co_return token ? Status::kSuccess : token.error();
  }

  Task<Status> OverwriteFile(EffectToken /*token*/) {
    return owner_.storage_.Run(GetJobKey(), [this](FileSystem& file_system) {
      StoreCreationTime(file_system, location_);
      const bool has_cache_owners = location_.attributes->has_cache_owners;
      Status status = PrepareOverwrite(file_system, tree_, attempt_.options, location_);
      if (status == Status::kSuccess && has_cache_owners) {
        status = ToStatus(CacheOwners::PrepareTruncation(file_system, *location_.descriptor,
                                                         attempt_.options.lease));
      }
      if (status != Status::kSuccess) return status;
      return RemoveContent(file_system, tree_, /*has_streams=*/!stream_names_.empty(), location_);
    });
  }

  // An overwrite removes the streams. The attribute lock keeps them from being opened meanwhile.
  Task<Status> CheckStreamsClosed(const Handle& handle) {
    const auto keys =
        co_await owner_.storage_.Run(GetJobKey(), JobLength::kShort, [&](FileSystem& file_system) {
          return ExtendedAttributes::List(file_system, *location_.descriptor, "",
                                          *location_.metadata);
        });
    if (!keys) co_return ToStatus(keys);
    for (const std::string_view name : GetStreamNames(*keys)) {
      const records::RecordKey key = GetStreamKey(handle, name);
      const records::OpenRequest request{.mode = {Access::kAll, Access::kNone}};
      Status status = co_await owner_.locks_.ProbeOpen(key, request);
      if (status == Status::kSharingViolation)
        status =
            co_await owner_.locks_.BreakCachedBlockers(key, request, *attempt_.options.break_wait);
      if (status == Status::kSuccess) status = co_await owner_.locks_.BreakReadLeases(key);
      if (status == Status::kRetry || status == Status::kWithdrawn || status == Status::kCancelled)
        co_return attempt_.attempts.HandleRecordStatus(status);
      if (status != Status::kSuccess) co_return Status::kSharingViolation;
      stream_names_.emplace_back(name);
    }
    co_return Status::kSuccess;
  }

  // Brings `location_` up to the time of the grant.
  Task<Status> VerifyFile(const Handle& handle) {
    const OpenMode mode = handle.is_directory || handle.is_special_file
                              ? OpenMode::kPath
                              : GetOpenMode(GetInitialAccess(attempt_.options));
    if (mode == OpenMode::kPath && co_await owner_.resolver_.IsUnchanged(location_))
      co_return Status::kSuccess;

    // The storage answers sooner than a master that may be silent.
    if (mode == OpenMode::kRead && tree_.options.is_storage_exclusive &&
        !owner_.locks_.HasAbsentNode()) {
      const DataCache::Observation observation = owner_.data_cache_.BeginObservation(handle);
      if (co_await owner_.validator_.TryReuseDescriptor(tree_, owner_.resolver_, location_)) {
        owner_.data_cache_.RecordOpen(handle, location_, observation);
        co_return Status::kSuccess;
      }
    }

    const FileMetadata expected = *location_.metadata;
    const Checks checks = SelectChecks();
    bool has_read_permissions = false;
    const auto validate = [&]() -> Task<Status> {
      DataCache::Observation observation;
      if (mode == OpenMode::kRead) observation = owner_.data_cache_.BeginObservation(handle);
      const auto result = co_await owner_.validator_.ValidateFile(tree_, mode, checks, location_);
      if (!result) co_return result.error();
      has_read_permissions |= *result;
      if (mode == OpenMode::kRead) owner_.data_cache_.RecordOpen(handle, location_, observation);
      co_return Status::kSuccess;
    };
    Status status = co_await attempt_.OpenParent();
    if (status == Status::kSuccess) status = co_await validate();
    if (status == Status::kSuccess && tree_.root->is_on_fuse && owner_.locator_.WasRenamed(handle))
      status = co_await validate();
    if (status != Status::kSuccess || has_read_permissions ||
        location_.metadata->size != expected.size ||
        location_.metadata->modification_time != expected.modification_time) {
      co_await DiscardCachedValue();
    }
    if (status == Status::kRetry && co_await FollowRename(handle, mode))
      status = co_await validate();
    if (status != Status::kSuccess || !has_read_permissions) co_return status;
    co_return CheckAccess() == attempt_.options.access ? Status::kSuccess : Status::kRetry;
  }

  Checks SelectChecks() const {
    const bool is_unchecked = location_.has_unchecked_permissions;
    const bool is_recent = !attempt_.HasReadStorage() &&
                           CanChangeTimeHideChange(*location_.metadata, location_.read_time,
                                                   owner_.environment_.scheduler);
    return {.name = true, .descriptor = is_unchecked || is_recent, .posix_acl = is_unchecked};
  }

  // The storage contradicts the lookup. Unless a claim explains that, the change was a direct one.
  Task<> DiscardCachedValue() {
    if (attempt_.HasReadStorage() || !co_await owner_.resolver_.IsUnchanged(location_)) co_return;
    std::ignore = co_await owner_.claims_.ClaimEntry(
        location_.parent.GetKey(), location_.is_root ? kOwnEntryName : location_.GetName());
  }

  // An open that was granted before a rename follows the file, because its share mode may already
  // have caused a refusal. So does one that was granted before a replacement. Returns false if its
  // link has no other name, or no longer exists.
  Task<bool> FollowRename(const Handle& handle, OpenMode mode) {
    if (!owner_.locator_.WasRenamed(handle) || was_name_tentative_) co_return false;
    location_.CloseDescriptors();  // The permit covers one location.
    auto location = co_await owner_.locator_.FindLink(handle, mode);
    if (location) location_.descriptor = std::move(location->descriptor);
    co_return location.has_value();
  }

  static Status GetStatus(const Result<void>& result) {
    return result ? Status::kSuccess : result.error();
  }

  ExistingFileOpener& owner_;
  OpenAttempt& attempt_;
  const Tree& tree_;
  Location& location_;
  const OpenOptions requested_options_;
  const AccessMask access_limit_;
  const bool has_abandoned_handle_;  // The file had one before this attempt's record operation.
  // If that rename is undone, the file has never had the requested name.
  bool was_name_tentative_ = false;
  std::vector<std::string> stream_names_;  // Of the streams that an overwrite removes.
};

Task<Result<OpenResult>> ExistingFileOpener::OpenExistingFile(OpenAttempt& attempt,
                                                              AccessMask access_limit) {
  co_return co_await Open(*this, attempt, access_limit).Run();
}

}  // namespace godwit::files
