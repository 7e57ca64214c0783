#include "namespace/transactions/name_transaction.h"

#include "base/check.h"
#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "file_store/entry_jobs.h"
#include "files/handles/link_locator.h"
#include "namespace/resolution/path_check.h"
#include "namespace/transactions/attempt_sequence.h"
#include "volumes/share_roots.h"

namespace godwit::files {

namespace {

using locking::Access;

const records::OpenRequest kNewNameOpen{.mode = {Access::kWrite, Access::kRead | Access::kWrite},
                                        .name = kDirectoryLinkHash};

}  // namespace

Task<Status> ProbeNewName(records::LockService& locks, const Directory& directory,
                          records::BreakWait* wait) {
  const Status status = co_await locks.ProbeOpen(directory.GetKey(), kNewNameOpen);
  // A directory has one link, so that handle's file had this inode number before a direct removal.
  if (status == Status::kOtherLinkConflict) co_return Status::kSuccess;
  if (status != Status::kSharingViolation || wait == nullptr) co_return status;
  co_return co_await locks.BreakCachedBlockers(directory.GetKey(), kNewNameOpen, *wait);
}

NameTransaction::~NameTransaction() {
  if (state_ > State::kPrepared) return;
  source_lock_.SetUnchanged();
  target_lock_.SetUnchanged();
}

Task<Status> NameTransaction::Acquire() {
  Interruption* const interruption = co_await GetInterruption();
  std::vector<Task<Status>> steps;
  steps.push_back(LockEntries().WithInterruption(interruption));
  steps.push_back(VerifyDirectory(GetMainDirectory()));
  if (entries_.source != nullptr && entries_.target != nullptr)
    steps.push_back(StoreDirectoryStatus().WithInterruption(interruption));
  const auto prefetch_directory = [this]() -> Task<Status> {
    co_await services_.resolver.PrefetchDirectory(tree_, GetMainDirectory().CopyAddress());
    co_return Status::kSuccess;
  };
  if (services_.resolver.NeedsPrefetch(tree_, GetMainDirectory()))
    steps.push_back(prefetch_directory());
  for (const Status status : co_await RunConcurrently(services_.scheduler, std::move(steps))) {
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

Task<Status> NameTransaction::VerifyDirectory(const Directory& directory) {
  if (entries_.path_check != nullptr) {
    entries_.path_check->Start(directory);
    co_return co_await entries_.path_check->GetStatus();
  }
  const Handle* const handle = entries_.handle;
  if (handle != nullptr &&
      handle->path_check_time > services_.scheduler.GetTime() - kMaxPathCheckAge &&
      GetParentPath(handle->tree->root->path + handle->opened_path.get()) == directory.path) {
    co_return Status::kSuccess;
  }
  co_return co_await services_.resolver.VerifyDirectory(tree_, directory);
}

Task<Status> NameTransaction::LockEntries() {
  Location* const source = entries_.source;
  Location* const target = entries_.target;
  // The target is first, because the ID of its directory is the more complete.
  std::vector<EntryRequest> requests;
  if (target != nullptr) {
    requests.push_back({target->parent, target->GetName()});
    requests.push_back(
        {target->parent, source == nullptr ? kNewFileLock : kNewNameLock, LockMode::kShared});
  }
  if (source != nullptr) {
    requests.push_back({source->parent, source->GetName(), LockMode::kExclusive,
                        entries_.handle->is_directory ? ClaimKind::kDirectory : ClaimKind::kEntry});
    if (target != nullptr && source->GetNameKey() == target->GetNameKey())
      requests.front().kind = requests.back().kind;
  }
  auto locks = co_await services_.entry_locks.LockEntries(tree_, std::move(requests));
  if (!locks) co_return locks.error();
  if (source != nullptr) source_lock_ = std::move(locks->back());
  if (target != nullptr) {
    target_lock_ = std::move(locks->at(0));
    addition_lock_ = std::move(locks->at(1));
  }
  co_return Status::kSuccess;
}

Task<Status> NameTransaction::ReadSource(const Handle& handle, bool uses_cache) {
  Location& source = *entries_.source;
  auto location = co_await services_.locator.ReadLink(handle, uses_cache, &GetSourceLock());
  if (!location) co_return location.error();
  const bool is_locked =
      location->path == source.path && GetSourceLock().Covers(location->parent, source.GetName());
  source = *std::move(location);
  co_return is_locked ? Status::kSuccess : Status::kRetry;
}

Task<Status> NameTransaction::ReadTarget(std::string path, ResolveOptions options) {
  Location& target = *entries_.target;
  options.lock = &target_lock_;
  auto location = co_await services_.resolver.ResolvePath(tree_, std::move(path), options);
  if (!location) co_return location.error();
  const bool is_locked = location->parent.path == target.parent.path &&
                         target_lock_.Covers(location->parent, location->GetName());
  target = *std::move(location);
  co_return is_locked ? Status::kSuccess : Status::kRetry;
}

Task<Status> NameTransaction::StoreDirectoryStatus() {
  directory_status_ =
      co_await services_.locks.ProbeOpen(entries_.target->parent.GetKey(), kNewNameOpen);
  co_return directory_status_ == Status::kWithdrawn ? Status::kWithdrawn : Status::kSuccess;
}

Task<Status> NameTransaction::CheckTargetDirectory(AttemptSequence& attempts) {
  // The first probe can precede the grant, which a deletion of the directory would have delayed.
  if (addition_lock_.MayDirectoryBeDeleted() || directory_status_ != Status::kSuccess) {
    const Directory& directory = entries_.target->parent;
    directory_status_ = co_await (
        entries_.source != nullptr
            ? ProbeNewName(services_.locks, directory, attempts.GetBreakWait())
            : services_.locks.ProbeOpen(directory.GetKey(), {.name = kDirectoryLinkHash}));
  }
  if (directory_status_ != Status::kSuccess)
    co_return attempts.HandleRecordStatus(directory_status_);
  co_return attempts.CheckRecovery({entries_.target->parent.GetKey()});
}

Task<Status> NameTransaction::Prepare() {
  Location* const source = entries_.source;
  Location* const target = entries_.target;
  PathResolver& resolver = services_.resolver;
  Status status = Status::kSuccess;
  if (target != nullptr) status = co_await SyncNameOfEmptyParent(services_.storage, tree_, *target);
  if (status == Status::kSuccess)
    status = co_await resolver.OpenDirectory(tree_, GetMainDirectory());
  if (status == Status::kSuccess && source != nullptr && target != nullptr) {
    if (source->parent.GetKey() != target->parent.GetKey())
      status = co_await VerifyDirectory(source->parent);
    if (status == Status::kSuccess) status = co_await resolver.OpenDirectory(tree_, source->parent);
  }
  if (status == Status::kSuccess) state_ = State::kPrepared;
  co_return status;
}

Task<Status> NameTransaction::Apply(Task<SystemResult<>> job, std::span<const NameChange> changes) {
  GODWIT_CHECK(state_ == State::kPrepared, "a transaction in state={} cannot be applied",
               ToInteger(state_));
  co_return co_await RunEffect([&](EffectToken) -> Task<Status> {
    state_ = State::kApplying;
    const SystemResult<> changed = co_await job;
    state_ = ToStatus(changed) == Status::kUnexpectedIoError ? State::kInDoubt : State::kDone;
    for (const Location* entry : {entries_.source, entries_.target}) {
      if (entry != nullptr && !changed && IsRemovalError(changed.error()))
        services_.directory_descriptors.DiscardDescriptor(entry->parent.path);
    }
    BreakDirectoryLeases();
    for (const NameChange& change : changed ? changes : changes.last(1))
      co_await services_.reporter.ReportNameChange(tree_, change, ToStatus(changed));
    co_return ToRetryOrStatus(changed);
  });
}

// A new file is reported once it has its attributes, by ModificationClaims::AdoptClaim.
void NameTransaction::BreakDirectoryLeases() {
  if (entries_.source == nullptr) return;
  const bool has_one_parent = entries_.target != nullptr &&
                              entries_.target->parent.GetKey() == entries_.source->parent.GetKey();
  if (entries_.is_hard_link || has_one_parent) {
    source_lock_.SuppressReport();
  } else {
    source_lock_.ReportChange(entries_.spared_lease);
  }
  target_lock_.ReportChange(entries_.spared_lease);
}

void NameTransaction::SetSourceRemoved() {
  if (source_lock_.IsHeld()) source_lock_.SetAbsent();
}

void NameTransaction::SetTarget(const std::string& stored_name,
                                const std::optional<EntryValue>& value) {
  // Only a direct change gives one entry two spellings, of which the one replaces the other here.
  Location* const source = entries_.source;
  Location* const target = entries_.target;
  if (source != nullptr && !source_lock_.IsHeld() && source->path != target->path) return;
  target_lock_.SetPresent(stored_name, value);
  if (source_lock_.IsHeld()) target_lock_.SetValueSource(source_lock_);
}

std::optional<EntryValue> NameTransaction::GetSourceValue() const {
  return (source_lock_.IsHeld() ? source_lock_ : target_lock_).GetPreviousValue();
}

EntryLock NameTransaction::TakeTargetLock() {
  if (state_ <= State::kPrepared) target_lock_.SetUnchanged();
  return std::exchange(target_lock_, {});
}

Directory& NameTransaction::GetMainDirectory() const {
  return (entries_.target != nullptr ? entries_.target : entries_.source)->parent;
}

}  // namespace godwit::files
