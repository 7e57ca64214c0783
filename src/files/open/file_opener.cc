#include "files/open/file_opener.h"

#include <absl/cleanup/cleanup.h>

#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/client_attributes.h"
#include "file_store/client_paths.h"
#include "file_store/descriptor_budget.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/open/directory_completer.h"
#include "files/open/existing_file_opener.h"
#include "files/open/file_creator.h"
#include "files/open/open_attempt.h"
#include "files/open/open_rules.h"
#include "files/open/open_tracker.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/resolution/path_pinner.h"
#include "namespace/resolution/path_resolver.h"
#include "namespace/transactions/attempt_sequence.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// An overwrite stores the permissions and attributes that the replay's first execution has not. The
// read-only attribute follows the removal of the creation marker.
Disposition SelectReplayDisposition(const OpenAttempt& attempt) {
  const Location& location = attempt.location;
  const bool lacks_attributes = HasCreationMarker(*location.metadata) ||
                                (!IsDirectory(*location.metadata) &&
                                 attempt.options.is_created_read_only && !location.IsReadOnly());
  return lacks_attributes ? Disposition::kOverwriteIf : Disposition::kOpenIf;
}

// Requires: the entry exists.
bool IsIncompleteDirectory(const Location& location) {
  return HasDirectoryMarker(*location.metadata) ||
         (IsDirectory(*location.metadata) && location.permissions &&
          location.permissions->is_incomplete);
}

}  // namespace

// Sets the attempt's location, and locks its name if that is needed.
class FileOpener::NameStep {
 public:
  NameStep(FileOpener& owner, OpenAttempt& attempt, const std::string& path)
      : owner_(owner), attempt_(attempt), path_(path) {}

  Task<Status> Run() {
    // Such an open expects an absent name, which it would look up again under the lock.
    const bool skips_last_name =
        attempt_.options.disposition == Disposition::kCreate && attempt_.attempts.IsFirstAttempt();
    if (!skips_last_name && ChecksPathEarly()) co_await StartPathCheck();
    Status status = co_await ResolvePath({.skips_last_name = skips_last_name});
    if (status == Status::kSuccess && NeedsNameLock()) status = co_await LockAndResolveName();
    // A direct change that allows the open counts at once. That costs only denied opens a call.
    if (status != Status::kSuccess || !IsDeniedByCachedValue()) co_return status;
    co_return co_await ResolvePath({.bypasses_cache = true});
  }

 private:
  // Returns true if the open needs the check of its path whether or not the name exists.
  bool ChecksPathEarly() const {
    const OpenOptions& options = attempt_.options;
    return CanCreate(options.disposition) && !attempt_.tree.root->mount.info.is_local &&
           HasAny(GetInitialAccess(options), locking::Access::kWrite) &&
           attempt_.attempts.IsFirstAttempt();
  }

  // The check then overlaps both the lookup of the name and the request for its lock.
  Task<> StartPathCheck() {
    const auto entry =
        co_await owner_.resolver_.ResolvePath(attempt_.tree, path_, {.skips_last_name = true});
    if (!entry) co_return;
    attempt_.path_check.Start(entry->parent);
    attempt_.path_check.PrefetchDirectory(entry->parent);
  }

  Task<Status> ResolvePath(ResolveOptions options = {}) {
    const bool is_locked = attempt_.creation || attempt_.name_lock.IsHeld();
    options.mode = GetMode();
    options.follows_last_link = !OpensLinkItself(attempt_.options);
    options.can_lock_names = !is_locked;
    if (!is_locked) options.used_directories = &owner_.retries_.used_directories;
    options.keeps_descriptor = AccessesData(options.mode);
    Location& location = attempt_.location;
    if (attempt_.creation) {
      const Status status = co_await attempt_.creation->ReadTarget(path_, options);
      if (status != Status::kSuccess) co_return status;
    } else {
      options.lock = is_locked ? &attempt_.name_lock : nullptr;
      auto resolved = co_await owner_.resolver_.ResolvePath(attempt_.tree, path_, options);
      if (!resolved) co_return resolved.error();
      location = std::move(*resolved);
      if (is_locked && !attempt_.name_lock.Covers(location.parent, location.GetName()))
        co_return Status::kRetry;
    }
    if (owner_.budget_.HasWaiters()) location.lookup_descriptor = {};
    if (location.lookup_descriptor.IsOpen()) {
      co_await attempt_.permit.Acquire();
      attempt_.permit.AllowRevocation();
    }
    // What a second read finds can need another lock.
    const bool lacks_lock = location.metadata ? !is_locked : !attempt_.creation;
    co_return options.bypasses_cache&& lacks_lock&& NeedsNameLock() ? Status::kRetry
                                                                    : Status::kSuccess;
  }

  OpenMode GetMode() const {
    if (attempt_.options.disposition == Disposition::kCreate) return OpenMode::kPath;
    return GetOpenMode(GetInitialAccess(attempt_.options));
  }

  // A creator holds the entry's lock until its open is granted, so that no other open precedes it.
  // An attempt that follows a failed one holds it too, so that further saves cannot overtake it.
  bool NeedsNameLock() const {
    const Location& location = attempt_.location;
    if (location.is_root) return false;
    if (!location.metadata) return CanCreate(attempt_.options.disposition);
    return IsIncomplete(*location.metadata) || IsIncompleteDirectory(location) ||
           !attempt_.attempts.IsFirstAttempt();
  }

  // An existing entry is locked shared, and an absent one for its creation. Of this node's opens,
  // only one at a time expects to create it. Taking turns would cost each of the others a round
  // trip for every predecessor.
  Task<Status> LockAndResolveName() {
    Location& location = attempt_.location;
    if (location.metadata || owner_.created_names_.contains(location.GetNameKey())) {
      auto lock = co_await owner_.transactions_.entry_locks.LockEntry(
          attempt_.tree, {location.parent, location.GetName(), LockMode::kShared});
      if (!lock) co_return lock.error();
      attempt_.name_lock = *std::move(lock);
      const Status status = co_await ResolvePath();
      if (status != Status::kSuccess || location.metadata || !NeedsNameLock()) co_return status;
      attempt_.UnlockName();
    }
    const auto created_name = owner_.created_names_.insert(location.GetNameKey());
    const absl::Cleanup cleanup = [&] { owner_.created_names_.erase(created_name); };
    attempt_.creation.emplace(
        owner_.transactions_, attempt_.tree,
        NameTransaction::Entries{.target = &location, .path_check = &attempt_.path_check});
    Status status = co_await attempt_.creation->Acquire();
    if (status == Status::kSuccess) status = co_await ResolvePath();
    if (status != Status::kSuccess || !location.metadata) co_return status;
    attempt_.name_lock = attempt_.creation->TakeTargetLock();
    attempt_.creation.reset();
    co_return status;
  }

  bool IsDeniedByCachedValue() const {
    return attempt_.location.metadata && !attempt_.HasReadStorage() && AccessesData(GetMode()) &&
           CheckExistingFile(attempt_.tree, attempt_.location, attempt_.options) ==
               Fail(Status::kAccessDenied);
  }

  FileOpener& owner_;
  OpenAttempt& attempt_;
  const std::string& path_;
};

// A directory's rename can wait for a request that waits for this attempt's locks.
Task<Result<records::ScopedLock>> FileOpener::PinParent(OpenAttempt& attempt) {
  const Directory& parent = attempt.location.parent;
  const bool is_locked = attempt.creation || attempt.name_lock.IsHeld();
  auto pin = co_await pinner_.PinDirectory(attempt.tree, parent, /*can_wait=*/!is_locked);
  if (pin || pin.error() != Status::kPending) co_return pin;
  attempt.UnlockName();
  pin = co_await pinner_.PinDirectory(attempt.tree, parent);
  co_return Fail(attempt.attempts.HandleRecordStatus(pin ? Status::kRetry : pin.error()));
}

Task<Result<OpenResult>> FileOpener::RunAttempt(OpenAttempt& attempt, const std::string& path,
                                                AccessMask access_limit) {
  const Status status = co_await NameStep(*this, attempt, path).Run();
  if (status != Status::kSuccess) co_return Fail(status);
  Result<records::ScopedLock> pin;
  if (attempt.location.metadata || CanCreate(attempt.options.disposition))
    pin = co_await PinParent(attempt);
  if (!pin) co_return Fail(pin.error());
  // The lookup has not waited if it held the entry's lock.
  if (gate_.IsBlocked(attempt.location.GetNameKey())) co_return Fail(Status::kRetry);
  if (attempt.location.metadata) {
    const Status recovery_status = attempt.attempts.CheckRecovery({attempt.location.GetFileKey()});
    if (recovery_status != Status::kSuccess) co_return Fail(recovery_status);
  }
  if (!attempt.location.metadata) co_return co_await creator_.CreateFile(attempt);
  Result<bool> is_own_creation = false;
  if (attempt.options.is_replay && !attempt.options.create_id.empty())
    is_own_creation = co_await directory_completer_.ClaimCreation(attempt);
  if (!is_own_creation) co_return Fail(is_own_creation.error());
  if (*is_own_creation) attempt.options.disposition = SelectReplayDisposition(attempt);
  if (attempt.name_lock.IsHeld() &&
      (IsIncompleteDirectory(attempt.location) || IsIncompleteFileOfRoot(attempt.location))) {
    const Status completion_status =
        co_await directory_completer_.CompleteInterruptedEntry(attempt);
    if (completion_status != Status::kSuccess) co_return Fail(completion_status);
  }
  const OpenTracker::Open open(retries_.opens, attempt.location.GetFileKey());
  auto result = co_await existing_files_.OpenExistingFile(attempt, access_limit);
  if (result && *is_own_creation) result->action = CreateAction::kCreated;
  co_return result;
}

Task<Result<OpenResult>> FileOpener::Open(const Tree& tree, std::string_view path,
                                          OpenOptions options) {
  if (const Tree& selected = SelectTree(tree, options.access); &selected != &tree)
    co_return co_await Open(selected, path, options);
  const auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  if (const Status status = CheckOptions(tree, options); status != Status::kSuccess) {
    co_return Fail(status);
  }

  if (options.disposition != Disposition::kOpen &&
      !CanSetClientAttributes(options.client_attributes))
    co_return Fail(Status::kAccessDenied);

  while (options.disposition != Disposition::kOpen &&
         descriptors_.IsCongested(tree.options.file_system_id)) {
    co_await descriptors_.WaitForSync();
  }
  // Storage can refuse to write a file whatever its permissions: on a read-only mount, or while the
  // file is being executed. An open for the maximum then does without.
  const AccessMask reduced_limit =
      ~(AccessMask::kWriteData | AccessMask::kAppendData) | options.access;
  AccessMask access_limit = ~AccessMask::kNone;
  records::BreakWait break_wait(options.session.value_or(SessionId{}));
  if (options.break_wait == nullptr) options.break_wait = &break_wait;
  AttemptSequence attempts(retries_, options.break_wait);
  while (true) {
    Result<OpenResult> result;
    {
      OpenAttempt attempt(
          {environment_.scheduler, budget_, resolver_, handles_, descriptors_, handle_closer_},
          attempts, tree, options);
      result = co_await RunAttempt(attempt, *normalized_path, access_limit);
      if (!result) std::ignore = co_await attempt.path_check.GetStatus();
    }
    if (!result && result.error() == Status::kAccessDenied &&
        HasAny(options.access, AccessMask::kMaximumAllowed) &&
        std::exchange(access_limit, reduced_limit) != reduced_limit) {
      continue;
    }
    if (!result && result.error() == Status::kNotSameDevice) {
      const auto nested = co_await volumes_.EnterVolume(tree, path);
      if (!nested) co_return Fail(nested.error());
      co_return co_await Open(*nested->tree, nested->path, options);
    }
    if (result || !attempts.ShouldRepeat(result.error())) co_return result;
    if (!co_await attempts.WaitForNextAttempt()) co_return Fail(Status::kWithdrawn);
  }
}

}  // namespace godwit::files
