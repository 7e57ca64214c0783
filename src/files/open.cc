// FileService::Open.

#include "files/access_rules.h"
#include "files/attempt_sequence.h"
#include "files/context.h"
#include "files/deletion.h"
#include "files/end_of_file.h"
#include "files/entry_jobs.h"
#include "files/lease_options.h"
#include "files/open_jobs.h"
#include "files/open_rules.h"
#include "files/streams.h"

namespace godwit::files {
namespace {

using locking::Access;

// Twice the time within which a failed node's opens are released.
constexpr Duration kReusedInodeTimeout = 30s;

// One attempt to open a file. It fails with kRetry if it loses a race for the name.
class OpenAttempt {
 public:
  OpenAttempt(FileService& service, Context& context, AttemptSequence& attempts, const Tree& tree,
              const std::string& path, const OpenOptions& options, AccessMask access_limit)
      : service_(service),
        context_(context),
        attempts_(attempts),
        tree_(tree),
        path_(path),
        options_(options),
        access_limit_(access_limit),
        operation_(context.barriers),
        permit_(context.budget, Location::kDescriptorCount,
                [this] { location_.CloseDescriptors(); }) {}

  Task<Result<OpenResult>> Run() {
    const bool can_create = CanCreate(options_.disposition);
    co_await permit_.Acquire();
    auto location =
        co_await ResolvePath({.needs_proof_of_absence = !can_create, .revocable_permit = &permit_});
    if (!location) co_return Fail(location.error());

    if (NeedsLookupUnderLock(*location)) {
      const records::RecordKey name_key = location->GetNameKey();
      location->CloseDescriptors();
      location = co_await LockAndResolveName(name_key);
      if (!location) co_return Fail(location.error());
      is_name_locked_ = true;
    }

    location_ = std::move(*location);
    permit_.AllowRevocation();
    if (operation_.IsBlocked(location_.path)) {
      name_lock_ = {};
      co_await operation_.YieldToBarrier(location_.path);
      co_return Fail(Status::kRetry);
    }
    operation_.ReservePath(location_.path);
    co_return co_await (location_.metadata ? OpenExistingFile() : OpenNewFile());
  }

 private:
  // A creator holds the name lock until its open is granted, so that no other open precedes it. An
  // attempt that follows a failed one holds it too, so that further saves cannot overtake it.
  bool NeedsLookupUnderLock(const Location& location) const {
    if (location.is_root) return false;
    if (!location.metadata) return CanCreate(options_.disposition);
    return IsIncomplete(*location.metadata) || !attempts_.IsFirstAttempt();
  }

  Task<Result<Location>> ResolvePath(ResolveOptions options) {
    const Access access =
        options_.disposition == Disposition::kCreate ? Access::kNone : GetInitialAccess(options_);
    options.mode = GetOpenMode(access);
    options.needs_permissions = options_.disposition != Disposition::kCreate;
    options.needs_parent_permissions |=
        options.needs_permissions && NeedsParentPermissions(options_);
    options.follows_last_link = !OpensLinkItself(options_);
    return context_.resolver.ResolvePath(tree_, path_, options);
  }

  // The lock is exclusive if the name does not exist. Those who lose a race to create it share the
  // lock, because taking turns would cost each of them a round trip for every predecessor.
  Task<Result<Location>> LockAndResolveName(records::RecordKey name_key) {
    permit_.AllowRevocation();
    if (auto lock = co_await context_.locks.TryLockName(name_key)) {
      name_lock_ = std::move(*lock);
      co_return co_await ResolveLockedName(name_key);
    }
    name_lock_ = co_await context_.locks.LockName(name_key, locking::RangeMode::kShared);
    auto location = co_await ResolveLockedName(name_key);
    if (!location || location->metadata) co_return location;
    location->CloseDescriptors();
    permit_.AllowRevocation();
    name_lock_ = {};
    name_lock_ = co_await context_.locks.LockName(name_key);
    co_return co_await ResolveLockedName(name_key);
  }

  Task<Result<Location>> ResolveLockedName(records::RecordKey name_key) {
    co_await permit_.Acquire();
    auto location =
        co_await ResolvePath({.needs_parent_permissions = CanCreate(options_.disposition)});
    if (location && location->GetNameKey() != name_key) co_return Fail(Status::kRetry);
    co_return location;
  }

  Task<Status> RestoreDescriptors(std::optional<OpenMode> mode) {
    co_await permit_.Acquire();
    if (location_.parent.descriptor.IsOpen()) co_return Status::kSuccess;
    co_return co_await context_.resolver.ReopenLocation(tree_, location_, mode);
  }

  Task<Result<OpenResult>> OpenExistingFile() {
    has_abandoned_handle_ = context_.abandoned.HasHandle(location_.GetFileKey());
    records::OpenRequest request{.name = location_.GetLinkHash(*location_.metadata),
                                 .needs_versions = options_.needs_versions,
                                 .session = options_.session};
    if (options_.disposition == Disposition::kCreate) {
      const Status status = co_await context_.locks.ProbeOpen(location_.GetFileKey(), request);
      co_return Fail(co_await VerifyRefusal(
          request, status == Status::kSuccess ? Status::kObjectNameCollision : status));
    }
    const auto access = CheckExistingFile(tree_, location_, options_);
    if (!access) co_return Fail(access.error());
    const OpenMode requested_mode = GetOpenMode(GetInitialAccess(options_));
    options_.access = *access & access_limit_;
    if (GetOpenMode(GetInitialAccess(options_)) != requested_mode) location_.CloseDescriptors();
    if (options_.needs_maximal_access) maximal_access_ = GetMaximalAccess(tree_, location_);

    request.mode = {GetInitialAccess(options_), options_.share};
    request.lease = MakeLeaseOptions(options_, IsDirectory(*location_.metadata));
    // A caller who can write neither the directory nor the file must not exclude other readers.
    if (!HasAny(request.mode.access, Access::kWrite) &&
        !(location_.parent.permissions &&
          CanAddEntry(tree_, location_.parent, /*is_directory=*/false))) {
      request.mode.share = request.mode.share | Access::kRead;
    }
    // A directory has no creation marker, so any open that can conflict waits for its creator.
    if (IsDirectory(*location_.metadata) && request.mode.access != Access::kNone &&
        !location_.is_root && !is_name_locked_) {
      name_lock_ =
          co_await context_.locks.LockName(location_.GetNameKey(), locking::RangeMode::kShared);
    }
    context_.profiler.CountRequest(&FileActivity::open_count, location_.GetFileKey(),
                                   location_.path);
    const auto grant = co_await context_.locks.Open(location_.GetFileKey(), request);
    if (!grant) co_return Fail(co_await VerifyRefusal(request, grant.error()));
    name_lock_ = {};
    co_return co_await CompleteOpen(*grant, request.mode.access,
                                    GetActionOnExistingFile(options_.disposition));
  }

  // A refusal is no answer if its cause may be a handle that no client holds, or if the file has
  // lost the name.
  Task<Status> VerifyRefusal(records::OpenRequest request, Status refusal) {
    const records::RecordKey key = location_.GetFileKey();
    if (refusal == Status::kRetry || refusal == Status::kCancelled) {
      co_return attempts_.HandleRecordStatus(refusal);
    }
    if (has_abandoned_handle_) co_return attempts_.RetryAfterPendingCloses(key);
    if (refusal == Status::kOtherLinkConflict) {
      refusal = co_await attempts_.HandleOtherLinkConflict(key, request);
    }
    if (refusal == Status::kRetry) co_return refusal;
    const Status status = co_await RestoreDescriptors(std::nullopt);
    if (status != Status::kSuccess) co_return status;
    co_return co_await context_.storage.Run(
        JobLength::kShort, [this, refusal](FileSystem& file_system) {
          const auto metadata = VerifyName(file_system, location_);
          return metadata ? refusal : metadata.error();
        });
  }

  Task<Result<OpenResult>> OpenNewFile() {
    const auto access = CheckNewFile(tree_, location_, options_);
    if (!access) co_return Fail(access.error());
    options_.access = *access;
    auto permissions =
        PlanNewPermissions(tree_, location_.parent.permissions.value(),
                           options_.kind == FileKind::kDirectory, options_.descriptor);
    if (!permissions) co_return Fail(permissions.error());
    location_.permissions = *std::move(permissions);
    if (const Status status = co_await CreateFile(); status != Status::kSuccess)
      co_return Fail(status);
    maximal_access_ =
        location_.permissions ? GetMaximalAccess(tree_, location_) : AccessMask::kFileAll;
    context_.environment.counters.Increment("files.creations");
    context_.profiler.CountRequest(&FileActivity::open_count, location_.GetFileKey(),
                                   location_.path);
    permit_.AllowRevocation();

    const records::OpenRequest request{.mode = {GetAccessClasses(options_.access), options_.share},
                                       .name = location_.GetLinkHash(*location_.metadata),
                                       .needs_versions = options_.needs_versions,
                                       .session = options_.session};
    const auto grant = co_await OpenNewRecord(request);
    // The file exists now, so neither kRetry nor a conflict status would be true.
    if (!grant) co_return Fail(Status::kUnexpectedIoError);
    // A deleted file whose close is in progress keeps its last path in the record.
    if (context_.locks.FindLinkState(*grant->claim) != nullptr) {
      locking::LinkUpdate update{
          .names = {{request.name, location_.path, location_.parent.metadata.inode}}};
      std::ignore = co_await context_.locks.UpdateLink(*grant->claim, std::move(update));
    }
    co_return co_await CompleteOpen(*grant, request.mode.access, CreateAction::kCreated);
  }

  // A refusal comes from a removed file with this inode number. If its node has failed during the
  // removal, that lasts until the recovery.
  Task<Result<records::OpenGrant>> OpenNewRecord(records::OpenRequest request) {
    request.lease = MakeLeaseOptions(options_, IsDirectory(*location_.metadata));
    request.lease.wait = nullptr;  // This loop polls.
    records::ScopedLock reuse_lock;
    for (AttemptSequence attempts(context_, kReusedInodeTimeout);;) {
      const auto grant = co_await context_.locks.Open(location_.GetFileKey(), request);
      if (grant || !attempts.ShouldRepeat(grant.error())) co_return grant;
      if (attempts.IsFirstAttempt())
        reuse_lock = co_await context_.locks.LockName(GetInodeReuseLockKey(location_));
      co_await attempts.WaitForNextAttempt();
    }
  }

  Task<Status> CreateFile() {
    const Status parent_status =
        co_await context_.locks.ProbeOpen(location_.parent.GetKey(), {.name = kDirectoryLinkHash});
    if (parent_status != Status::kSuccess) co_return attempts_.HandleRecordStatus(parent_status);
    const Status sync_status = co_await SyncNameOfEmptyParent(context_.storage, tree_, location_);
    if (sync_status != Status::kSuccess) co_return sync_status;
    claim_ = co_await context_.claims.ClaimEntry(location_.parent.GetKey(), location_.GetName());
    const Status restore_status = co_await RestoreDescriptors(std::nullopt);
    if (restore_status != Status::kSuccess) co_return restore_status;
    std::vector<NameChangeLog::Change> changes{{&location_.parent, location_.GetName()}};
    const SystemResult<> created =
        co_await context_.changes.ApplyChange(std::move(changes), [this](FileSystem& file_system) {
          return CreateEntry(file_system, context_.closer, tree_, options_, location_);
        });
    co_await ReportNameChange(
        context_,
        {.new_path = location_.path, .is_directory = options_.kind == FileKind::kDirectory},
        ToStatus(created));
    co_return ToRetryOrStatus(created);
  }

  Task<Result<OpenResult>> CompleteOpen(records::OpenGrant grant, Access granted_access,
                                        CreateAction action) {
    Handle& handle = context_.handles.AddHandle(tree_, location_, *grant.claim);
    handle.is_opening = true;
    const OpenMode mode =
        action == CreateAction::kCreated ? OpenMode::kReadWrite : GetOpenMode(granted_access);
    records::ScopedLock size_change;
    if (action != CreateAction::kCreated && IsTruncating(options_.disposition)) {
      size_change = co_await context_.locks.ReserveSizeChange(*grant.claim);
    }
    records::ScopedLock attribute_lock;
    if (action != CreateAction::kOpened) attribute_lock = co_await LockAttributes(action);
    const Status status = co_await RestoreDescriptors(mode);
    // A file keeps the lock until its marker is cleared, which would undo another handle's change
    // of the mode. A directory has no marker, and is synced first.
    if (IsDirectory(*location_.metadata)) name_lock_ = {};
    // A truncation frees blocks, and a new directory is synced.
    const bool is_short = action == CreateAction::kOpened ||
                          (action == CreateAction::kCreated && !handle.is_directory);
    const JobLength length = is_short ? JobLength::kShort : JobLength::kLong;
    const auto prepare_file = [&](FileSystem& file_system) {
      if (action == CreateAction::kCreated) {
        return PrepareNewFile(file_system, options_, location_);
      }
      return PrepareExistingFile(file_system, tree_, options_, location_, follows_rename_);
    };
    records::ScopedLock end_lock;
    if (status == Status::kSuccess && action != CreateAction::kCreated &&
        IsTruncating(options_.disposition) && HasAny(options_.share, Access::kWrite)) {
      end_lock = co_await LockEndOfFile(context_.locks, location_.GetFileKey());
    }
    Result<FileInfo> info = Fail(status);
    const auto run_job = [&] {
      Task<Result<FileInfo>> job = context_.storage.Run(length, prepare_file);
      if (action == CreateAction::kCreated || !HasAny(granted_access, Access::kWrite)) return job;
      return context_.modifications.RunModification(handle, Modification::kAttributes,
                                                    std::move(job));
    };
    if (status == Status::kSuccess) info = co_await run_job();
    if (!info && info.error() == Status::kRetry && co_await FollowRename(handle, mode)) {
      info = co_await run_job();
    }
    end_lock = {};
    size_change = {};
    if (!info) {
      permit_.AllowRevocation();
      // The name lock has kept other opens away from the new file.
      if (action == CreateAction::kCreated && !handle.is_directory) {
        std::ignore =
            co_await context_.locks.UpdateLinkBeforeClose(*grant.claim, MakeDeletion(handle));
      }
      name_lock_ = {};
      std::ignore = co_await service_.Close(handle);
      co_return Fail(info.error());
    }

    handle.is_opening = false;
    handle.access = options_.access;
    handle.share = options_.share;
    handle.is_delete_on_close = options_.is_delete_on_close;
    handle.is_write_through = options_.is_write_through;
    const DescriptorCache::Pin pin = context_.descriptors.AddDescriptor(handle, location_);
    if (action != CreateAction::kOpened && !handle.is_directory)
      context_.descriptors.MarkWritten(*pin);
    if (const Access access = GetAccessClasses(options_.access); access != granted_access) {
      co_await context_.locks.ReduceAccess(*grant.claim, access);
    }
    if (action == CreateAction::kOverwritten || action == CreateAction::kSuperseded)
      co_await ReportModification(context_, handle,
                                  kDataFilter | notification::Filter::kAttributes);
    co_return OpenResult{&handle, action, grant.version, *info, maximal_access_};
  }

  // Returns the attribute lock if the open is going to change attributes that others can change
  // too.
  Task<records::ScopedLock> LockAttributes(CreateAction action) {
    if (action == CreateAction::kCreated && !IsDirectory(*location_.metadata)) co_return {};
    const FileInfo info =
        ToFileInfo(*location_.metadata, location_.attributes.value_or(StoredAttributes()));
    if (!GetAttributeUpdate(options_, info)) co_return {};
    co_return co_await context_.locks.LockName(GetAttributeLockKey(location_.GetFileKey()));
  }

  // An open that was granted before a rename follows the file, because its share mode may already
  // have caused a refusal. So does one that was granted before a replacement. Returns false if its
  // link has no other name, or no longer exists.
  Task<bool> FollowRename(const Handle& handle, OpenMode mode) {
    const locking::LinkState* link = context_.locks.FindLinkState(*handle.claim);
    if (link == nullptr || link->names.empty()) co_return false;
    location_.descriptor = {};  // The permit covers one location.
    location_.parent.descriptor = {};
    auto location = co_await context_.locator.FindLink(handle, mode);
    follows_rename_ = location && IsSameFile(*location->metadata, *location_.metadata);
    if (follows_rename_) location_ = std::move(*location);
    co_return follows_rename_;
  }

  FileService& service_;
  Context& context_;
  AttemptSequence& attempts_;
  const Tree& tree_;
  const std::string& path_;
  OpenOptions options_;  // Its access becomes the granted one.
  AccessMask access_limit_;
  RenameBarriers::Operation operation_;
  DescriptorBudget::Permit permit_;
  Location location_;
  records::ScopedLock name_lock_;
  EntryClaim claim_;  // Of a new entry.
  AccessMask maximal_access_ = AccessMask::kNone;
  bool is_name_locked_ = false;
  bool has_abandoned_handle_ = false;  // The file had one before this attempt's record operation.
  bool follows_rename_ = false;
};

}  // namespace

Task<Result<OpenResult>> FileService::Open(const Tree& tree, std::string_view path,
                                           OpenOptions options) {
  if (!options.stream_name.empty())
    co_return co_await OpenStream(*this, *context_, tree, path, options);
  const auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  if (const Status status = CheckOptions(tree, options); status != Status::kSuccess) {
    co_return Fail(status);
  }

  Context& context = *context_;
  while (options.disposition != Disposition::kOpen && context.descriptors.IsCongested()) {
    co_await context.descriptors.WaitForSync();
  }
  // Storage can refuse to write a file whatever its permissions: on a read-only mount, or while the
  // file is being executed. An open for the maximum then does without.
  const AccessMask reduced_limit =
      ~(AccessMask::kWriteData | AccessMask::kAppendData) | options.access;
  AccessMask access_limit = ~AccessMask::kNone;
  records::BreakWait break_wait(options.session.value_or(SessionId{}));
  if (options.break_wait == nullptr) options.break_wait = &break_wait;
  AttemptSequence attempts(context, options.break_wait);
  while (true) {
    const auto result = co_await OpenAttempt(*this, context, attempts, tree, *normalized_path,
                                             options, access_limit)
                            .Run();
    if (!result && result.error() == Status::kAccessDenied &&
        HasAny(options.access, AccessMask::kMaximumAllowed) &&
        std::exchange(access_limit, reduced_limit) != reduced_limit) {
      continue;
    }
    if (result || !attempts.ShouldRepeat(result.error())) co_return result;
    co_await attempts.WaitForNextAttempt();
  }
}

}  // namespace godwit::files
