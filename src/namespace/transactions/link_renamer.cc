#include "namespace/transactions/link_renamer.h"

#include <fmt/format.h>

#include "effects/background_task.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/client_paths.h"
#include "file_store/directory_syncer.h"
#include "file_store/hidden_links.h"
#include "file_store/quota_jobs.h"
#include "files/attributes/attribute_jobs.h"
#include "files/attributes/file_attributes.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/handle_syncer.h"
#include "files/io/lost_writes.h"
#include "namespace/intents/name_recovery.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/transactions/directory_rename_locks.h"
#include "namespace/transactions/hidden_link_sweeper.h"
#include "namespace/transactions/link_deleter.h"
#include "namespace/transactions/link_names.h"
#include "namespace/transactions/link_remover.h"
#include "namespace/transactions/naming_job_runner.h"
#include "namespace/transactions/naming_rules.h"
#include "namespace/transactions/tunnel_cache.h"
#include "volumes/share_roots.h"

namespace godwit::files {

using locking::Access;

struct LinkRenamer::Request {
  const Tree& tree;
  std::string path;
  bool can_replace = false;
  bool is_hard_link = false;
  bool can_replace_open_file = true;
  ResolvedPaths* resolved = nullptr;
  int recall_count = 0;  // See DirectoryRenameLocks::WaitUntilUnused.
};

// One attempt to give an open file a new name. It fails with kRetry if it loses a race for either
// name.
class LinkRenamer::Attempt {
 public:
  Attempt(const Services& services, AttemptSequence& attempts, Handle& handle, Request& request)
      : services_(services),
        attempts_(attempts),
        handle_(handle),
        tree_(request.tree),
        request_(request) {}

  Task<Status> Run() {
    Status status = co_await SyncAndChangeNames();
    if (new_link_handle_ != nullptr)
      std::ignore = co_await services_.handle_closer.Close(*new_link_handle_);
    // Without a hidden link, the target's inode number is free, and a new file may be waiting for
    // its record.
    if (target_handle_ != nullptr && !hidden_name_) co_await CloseTarget();
    co_await name_sync_.WaitForCompletion();
    if (status == Status::kSuccess) status = co_await CompleteNameSync();
    use_lock_ = {};
    if (target_handle_ != nullptr) {
      co_await RecycleTarget();
      co_await CloseTarget();
    }
    if (status == Status::kSuccess && handle_.call_count == 1 &&
        !(handle_.cached_descriptor && handle_.cached_descriptor->IsDirty())) {
      handle_.has_unflushed_changes = false;
    }
    if (may_have_moved_) handle_.has_unconfirmed_rename = status != Status::kSuccess;
    if (status == Status::kSuccess) co_await MarkForArchiving();
    co_return status;
  }

 private:
  static constexpr Duration kMaxLockedSyncWait = 100ms;

  // An incremental backup does not have the new path. An error would deny that the names changed.
  Task<> MarkForArchiving() {
    if (!IsArchived(ToFileInfo(*source_.metadata, source_.attributes.value()))) co_return;
    std::ignore = co_await services_.modifications.RunModification(
        handle_, Modification::kAttributes,
        services_.attribute_jobs.RunAttributeJob(handle_, SetArchiveAttribute));
    co_await services_.transactions.reporter.ReportModification(handle_,
                                                                notification::Filter::kAttributes);
  }

  Task<> SyncNames() {
    // The new name comes first, so that a power loss leaves at least one.
    SystemResult<> synced = co_await services_.directory_syncer.SyncNames(target_.parent);
    if (synced && !request_.is_hard_link && !HasOneParent()) {
      synced = co_await services_.directory_syncer.SyncNames(source_.parent);
      // The old directory may have been deleted since, and its entry is then no longer needed.
      if (!synced && IsRemovalError(synced.error())) synced = {};
    }
    synced_names_ = synced;
  }

  Task<Status> CompleteNameSync() {
    if (!synced_names_) co_await SyncNames();  // The file has had the name already.
    const SystemResult<> synced = *synced_names_;
    // Another call of the handle may have changed the name again since the sync began.
    if (synced && !request_.is_hard_link && handle_.call_count == 1) handle_.is_name_durable = true;
    // A repeated sync could succeed without storing the name, so a later flush must fail too.
    if (!synced && handle_.sync_status == Status::kSuccess)
      handle_.sync_status = Status::kUnexpectedIoError;
    // After any other status, a client assumes that the names are unchanged.
    co_return synced ? Status::kSuccess : Status::kUnexpectedIoError;
  }

  // The data must be durable before the name is, whichever handle wrote it.
  Task<Status> SyncAndChangeNames() {
    // A sync covers the whole file, so the handle's own makes another one needless.
    const bool is_dirty = handle_.cached_descriptor && handle_.cached_descriptor->IsDirty() &&
                          !handle_.cached_descriptor->is_syncing;
    Status status = co_await services_.descriptors.SyncWrites(handle_);
    if (status != Status::kSuccess) co_return status;
    const bool needs_sync = !is_dirty && !handle_.is_special_file;
    const auto names =
        GetCandidateNames(handle_, services_.transactions.locks.FindLinkState(*handle_.claim));
    source_ = MakeEntryAddress(tree_.options.file_system_id, names.front());
    const bool knows_source = names.size() == 1 && attempts_.IsFirstAttempt();
    if (knows_source && needs_sync && !handle_.is_directory && IsReachable(source_) &&
        !tree_.root->mount.info.is_local) {
      co_return co_await ChangeNamesDuringSync();
    }
    if (needs_sync || !knows_source) {
      status = co_await SyncSource(needs_sync, source_);
    } else {
      status = IsReachable(source_) ? services_.lost_writes.GetStatus(GetFileKey(handle_))
                                    : GetUnreachableStatus();
    }
    co_return status == Status::kSuccess ? co_await ChangeNames() : status;
  }

  // The sync overlaps the locking and reading of the entries. A blocked file must not keep those
  // locks, so after kMaxLockedSyncWait they are released until the sync has completed.
  Task<Status> ChangeNamesDuringSync() {
    Location source{.path = source_.path, .parent = source_.parent.CopyAddress()};
    const auto sync_source = [&]() -> Task<> {
      source_sync_status_ = co_await SyncSource(/*needs_sync=*/true, source);
    };
    source_sync_.Start(sync_source().WithInterruption(co_await GetInterruption()));
    const Status status = co_await ChangeNames();
    co_await source_sync_.WaitForCompletion();
    if (source_sync_status_ != Status::kSuccess) co_return source_sync_status_;
    if (!is_source_sync_slow_) co_return status;
    source_ = std::move(source);
    co_return co_await ChangeNames();
  }

  // Sets `address` to that of the source.
  Task<Status> SyncSource(bool needs_sync, Location& address) {
    DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount,
                                    GetJobKey(handle_));
    co_await permit.Acquire();
    auto source = co_await services_.transactions.locator.LocateLink(
        handle_, needs_sync ? std::optional(OpenMode::kRead) : std::nullopt);
    // A daemon that does not run as root can rename files that it can neither read nor write.
    if (needs_sync && !handle_.is_directory && !source && source.error() == Status::kAccessDenied) {
      source = co_await services_.transactions.locator.LocateLink(handle_, OpenMode::kWrite);
      needs_sync = source || source.error() != Status::kAccessDenied;
      if (!needs_sync)
        source = co_await services_.transactions.locator.LocateLink(handle_, std::nullopt);
    }
    if (!source) co_return source.error();
    // A replacement that has removed the name can still restore it, until it releases its lock.
    if (!IsInternalName(GetLastName(source->parent.path)))
      address = {.path = source->path, .parent = source->parent.CopyAddress()};
    if (!IsReachable(address)) co_return GetUnreachableStatus();
    if (!needs_sync) co_return services_.lost_writes.GetStatus(GetFileKey(handle_));
    co_return co_await services_.syncer.SyncAllWrites(handle_, std::move(source->descriptor));
  }

  Task<Status> ChangeNames() {
    Status status = handle_.is_directory ? co_await WaitUntilUnused() : Status::kSuccess;
    if (status == Status::kSuccess) status = co_await ResolveTarget(/*skips_last_name=*/true);
    if (status != Status::kSuccess) co_return status;
    if (IsCycle()) co_return Status::kAccessDenied;
    // From the announcement on, the link's state keeps the new directory in use.
    const auto pin = co_await services_.pinner.PinDirectory(tree_, target_.parent);
    if (!pin) co_return pin.error();
    services_.modifications.ReleaseClaims(handle_);  // It would overlap that of the source's lock.
    NameTransaction transaction(
        services_.transactions, tree_,
        {&source_, &target_, &handle_, request_.is_hard_link, handle_.parent_lease});
    transaction_ = &transaction;
    status = co_await transaction.Acquire();
    if (status == Status::kSuccess) status = co_await ReadEntries();
    if (status != Status::kSuccess) co_return status;
    if (handle_.is_bound_to_name && !request_.is_hard_link &&
        source_.GetNameKey() != MakeEntryAddress(tree_.options.file_system_id,
                                                 GetCandidateNames(handle_, nullptr).front())
                                    .GetNameKey()) {
      co_return Status::kObjectNameNotFound;
    }
    status = CheckTarget();
    if (status == Status::kSuccess) status = co_await transaction.CheckTargetDirectory(attempts_);
    if (status == Status::kSuccess)
      status = co_await services_.transactions.resolver.OpenDirectory(tree_, source_.parent);
    if (status == Status::kSuccess)
      status = attempts_.HandleRecordStatus(
          co_await services_.stream_deleter.CheckNoStreamIsDeleted(handle_, source_));
    if (status == Status::kSuccess) {
      is_source_sync_slow_ = !co_await source_sync_.WaitForCompletion(kMaxLockedSyncWait);
      status = is_source_sync_slow_ ? Status::kRetry : source_sync_status_;
    }
    if (status == Status::kSuccess) {
      status = attempts_.CheckRecovery(
          {GetFileKey(handle_), (target_.metadata ? target_ : source_).GetFileKey()});
    }
    if (status != Status::kSuccess) co_return status;
    if (handle_.is_directory) {
      auto lock = co_await services_.directory_locks.TryLockDirectory(GetSourceDirectory());
      if (!lock) co_return attempts_.HandleRecordStatus(lock.error());
      use_lock_ = *std::move(lock);
    }
    if (IsOwnName() && GetNewPath() == source_.path) co_return co_await transaction.Prepare();
    co_return co_await (IsReplacing() ? ReplaceTarget() : AssignName());
  }

  // That breaks leases, so the refusals that need no lock come first.
  Task<Status> WaitUntilUnused() {
    Status status = co_await ResolveTarget(/*skips_last_name=*/false);
    // Without the entry locks, another handle may just have given the directory the new name.
    if (status == Status::kSuccess && !IsTargetSameFile()) {
      status = IsCycle() ? Status::kAccessDenied : CheckTarget();
      if (status == Status::kSuccess)
        status = attempts_.HandleRecordStatus(co_await ProbeNewName(
            services_.transactions.locks, target_.parent, attempts_.GetBreakWait()));
    }
    if (status != Status::kSuccess) co_return status;
    co_return co_await services_.directory_locks.WaitUntilUnused(
        tree_, GetSourceDirectory(), records::LockService::GetSession(*handle_.claim),
        request_.recall_count);
  }

  Directory GetSourceDirectory() const {
    return {.file_system_id = tree_.options.file_system_id,
            .metadata = {.inode = handle_.identity.inode},
            .path = source_.path};
  }

  bool IsCycle() const {
    return IsBelow(target_.path, source_.path) ||
           (handle_.is_directory &&
            std::ranges::count(target_.parent.ancestors, handle_.identity.inode) != 0);
  }

  Task<Status> ResolveTarget(bool skips_last_name) {
    auto target = co_await services_.transactions.resolver.ResolvePath(
        tree_, request_.path, {.follows_last_link = false, .skips_last_name = skips_last_name});
    if (!target) co_return target.error();
    target_ = std::move(*target);
    co_return Status::kSuccess;
  }

  // Reads both locked entries, and checks their permissions.
  Task<Status> ReadEntries() {
    Status status =
        co_await transaction_->ReadSource(handle_, /*uses_cache=*/attempts_.IsFirstAttempt());
    if (!IsReachable(source_)) co_return GetUnreachableStatus();
    if (status == Status::kSuccess)
      status = co_await transaction_->ReadTarget(request_.path, {.follows_last_link = false});
    if (status != Status::kSuccess) co_return status;
    status =
        co_await services_.transactions.resolver.CheckStorageWriteAccess(tree_, target_.parent);
    if (status != Status::kSuccess) co_return status;
    const bool replaces = IsReplacing() && request_.can_replace;
    const auto authorized = AuthorizeNaming(tree_, source_, target_, replaces, IsExistingName());
    if (!authorized) co_return authorized.error();
    status = co_await AuthorizeSource(services_.transactions.resolver, tree_, handle_, source_,
                                      target_.parent, request_.is_hard_link);
    if (status != Status::kSuccess) co_return status;
    if (replaces && !request_.is_hard_link) {
      source_permissions_ = co_await PlanSavePermissions(services_.transactions.resolver, tree_,
                                                         source_, target_, request_.path);
    }
    co_return Status::kSuccess;
  }

  Status CheckTarget() const {
    if (IsDeletePending()) return Status::kAccessDenied;
    if (!IsReplacing()) return Status::kSuccess;
    if (!request_.can_replace) return Status::kObjectNameCollision;
    const bool is_protected =
        IsDirectory(*target_.metadata) || target_.IsReadOnly() || IsTargetSameFile();
    return is_protected ? Status::kAccessDenied : Status::kSuccess;
  }

  // The target's handles, which all share delete access, keep its content through a hidden link.
  // They learn that name before it exists, and so find the content whenever this node dies.
  Task<Status> ReplaceTarget() {
    const records::OpenRequest request{
        .mode = {Access::kDelete, request_.can_replace_open_file ? Access::kAll : Access::kNone},
        .name = target_.GetNameHash(),
        .is_replacing = true,
        .lease = {.intent = records::OpenIntent::kReplacement, .wait = attempts_.GetBreakWait()}};
    const auto grant = co_await services_.transactions.locks.Open(target_.GetFileKey(), request);
    if (!grant && grant.error() == Status::kAccessDenied && !request_.can_replace_open_file) {
      co_return Status::kSharingViolation;
    }
    if (!grant && grant.error() == Status::kOtherLinkConflict) {
      co_return co_await attempts_.HandleOtherLinkConflict(target_.GetFileKey(), request);
    }
    if (!grant) co_return attempts_.HandleRecordStatus(grant.error());
    records::HandleClaim& claim = *grant->claim;
    target_handle_ = &services_.handles.AddHandle(tree_, target_, claim);
    const locking::LinkState* link = services_.transactions.locks.FindLinkState(claim);
    if (link == nullptr) co_return co_await AssignName();

    const std::string tag = fmt::format("{:x}", ToInteger(link->id));
    hidden_name_ = link->FindHiddenName() != nullptr
                       ? *link->FindHiddenName()
                       : locking::LinkName{locking::kHiddenNameHash,
                                           GetHiddenLinkPath(tree_, target_handle_->identity, tag)};
    locking::LinkUpdate update{.names = {GetLinkName(target_), *hidden_name_},
                               .is_withdrawable = true};
    if (co_await services_.transactions.locks.UpdateLink(claim, std::move(update)) ==
        Status::kWithdrawn)
      co_return Status::kWithdrawn;
    services_.environment.counters.Increment("files.open_targets");
    services_.sweeper.StartSweep(tree_);
    const Status status = co_await AssignName();
    if (status == Status::kUnexpectedIoError) co_await services_.name_recovery.RequestPass();
    if (status != Status::kSuccess) co_return status;
    co_await SetNames(claim, *hidden_name_);
    co_return status;
  }

  // A deleted file loses its intent with its name, so it must not depend on the survival of its
  // handles. After a failure, their last close tries again.
  Task<> RecycleTarget() {
    const locking::LinkState* link =
        services_.transactions.locks.FindLinkState(*target_handle_->claim);
    if (link != nullptr)
      std::ignore = co_await services_.remover.RecycleReplacedFile(*target_handle_, *link);
  }

  // Its status concerns only the file that has been replaced, or a deletion by another client.
  Task<> CloseTarget() {
    std::ignore = co_await services_.handle_closer.Close(*std::exchange(target_handle_, nullptr));
  }

  Task<Status> AssignName() { return request_.is_hard_link ? AddLink() : MoveLink(); }

  Task<Status> AddLink() {
    // After a rename whose node died, a link of the file may still claim the name of the new one.
    const locking::NameHash name = target_.GetNameHash();
    const auto grant =
        co_await services_.transactions.locks.Open(GetFileKey(handle_), {.name = name});
    if (!grant && grant.error() == Status::kDeletePending) co_return Status::kRetry;
    // A deleted link keeps its name until the end of its deletion is stored.
    if (!grant && grant.error() == Status::kRetry) {
      const SystemResult<> available = co_await services_.intent_log.CheckAvailability();
      if (!available) co_return ToStatus(available);
    }
    if (!grant) co_return attempts_.HandleRecordStatus(grant.error());
    new_link_handle_ = &services_.handles.AddHandle(tree_, source_, *grant->claim);
    new_link_handle_->is_opening = true;
    if (const locking::LinkState* link =
            services_.transactions.locks.FindLinkState(*grant->claim)) {
      locking::LinkUpdate update{.names = link->names, .is_withdrawable = true};
      std::erase_if(update.names, [name](const auto& other) { return other.hash == name; });
      if (!update.names.empty() && co_await services_.transactions.locks.UpdateLink(
                                       *grant->claim, std::move(update)) == Status::kWithdrawn) {
        co_return Status::kWithdrawn;
      }
    }
    co_return co_await ChangeEntries();
  }

  // Every node that has the link open learns each name that it may have before it has that name,
  // and so finds the file whenever this node dies.
  Task<Status> MoveLink() {
    const locking::LinkName new_name{target_.GetLinkHash(*source_.metadata), GetNewPath(),
                                     target_.parent.metadata.inode, target_.parent.ancestors};
    locking::LinkUpdate update{
        .names = {GetLinkName(source_),
                  {new_name.hash, GetInitialPath(), new_name.parent_inode, new_name.ancestors}}};
    if (update.names.back() != new_name) update.names.push_back(new_name);
    update.is_withdrawable = true;
    Status status =
        co_await services_.transactions.locks.UpdateLink(*handle_.claim, std::move(update));
    if (status == Status::kDeletePending) co_return Status::kAccessDenied;
    if (status == Status::kOtherLinkConflict)
      co_return attempts_.HandleClaimedName(GetFileKey(handle_));
    if (status != Status::kSuccess) co_return attempts_.HandleRecordStatus(status);

    services_.environment.counters.Increment("files.renames_announced");
    status = IsDeletePending() ? Status::kAccessDenied : co_await ChangeEntries();
    may_have_moved_ = status == Status::kSuccess || status == Status::kUnexpectedIoError;
    if (status == Status::kSuccess) {
      services_.environment.counters.Increment("files.renames");
      co_await SetNames(*handle_.claim, new_name);
      co_return status;
    }
    // NameRecovery then completes the rename, and keeps the resulting name.
    if (has_intent_) co_return status;
    // A call that failed may have taken effect.
    const auto actual =
        co_await services_.transactions.locator.ReadLink(handle_, /*uses_cache=*/false);
    if (!actual) {
      co_await services_.name_recovery.RequestPass();
      co_return status;
    }
    if (actual->path == source_.path) may_have_moved_ = false;
    co_await SetNames(*handle_.claim, GetLinkName(*actual));
    co_return status;
  }

  // Discards the link's other candidate names. It adds none, so it cannot fail.
  Task<> SetNames(records::HandleClaim& claim, locking::LinkName name) {
    locking::LinkUpdate update{.names = {std::move(name)}};
    std::ignore = co_await services_.transactions.locks.UpdateLink(claim, std::move(update));
  }

  // Returns the roots of the shares whose lists of quotas can have both the old and the new path.
  std::vector<std::string> ListQuotaShares() const {
    const ShareRoot& root = *tree_.root;
    std::vector<std::string> paths;
    if (!handle_.is_directory || root.project_quotas == nullptr || !CanHaveQuotas(root.mount.info))
      return paths;
    for (std::string_view path = source_.path; !path.empty();) {
      path = GetParentPath(path);
      if (root.IsShareRoot(path) && IsAtOrBelow(target_.parent.path, path))
        paths.emplace_back(path);
    }
    return paths;
  }

  Task<Status> ChangeEntries() {
    NamingJob job{.tree = tree_,
                  .source = source_,
                  .target = target_,
                  .new_name = std::string(GetLastName(GetNewPath())),
                  .is_hard_link = request_.is_hard_link,
                  .is_replacing = IsReplacing(),
                  .can_replace = request_.can_replace && !handle_.is_directory,
                  .source_permissions = source_permissions_,
                  .quota_share_paths = ListQuotaShares(),
                  .on_change = [this] { name_sync_.Start(SyncNames()); }};
    if (request_.resolved != nullptr)
      request_.resolved->new_path =
          ToClientPath(tree_, GetNewPath().substr(tree_.root->path.size()));
    if (hidden_name_) job.hidden_path = hidden_name_->path;
    const Status status = co_await services_.jobs.ApplyJob(*transaction_, handle_, job);
    has_intent_ = job.has_intent;
    co_return status;
  }

  // Returns the target's path with its last name in the requested case. A name that the client
  // knows in escaped form stays as it is stored. So does one that a hard link replaces: an open
  // between the replacement and the change of case would keep a path that no longer exists.
  std::string GetNewPath() const {
    const std::string_view name = GetLastName(request_.path);
    const bool keeps_stored_name =
        target_.metadata && (request_.is_hard_link || EscapeName(target_.GetName()) == name);
    if (keeps_stored_name) return target_.path;
    const bool is_source_name = !target_.metadata && EscapeName(source_.GetName()) == name;
    const std::string directory(GetParentPath(target_.path));
    return is_source_name ? JoinPath(directory, source_.GetName()) : JoinPath(directory, name);
  }

  // A target is replaced under its stored name, so that the directory never has both spellings.
  std::string GetInitialPath() const { return IsReplacing() ? target_.path : GetNewPath(); }

  // See IsBlockedPath.
  bool IsExistingName() const {
    return target_.metadata || services_.tunnels.HasName(target_.parent, target_.GetName()) ||
           (!request_.is_hard_link && FoldName(source_.GetName()) == FoldName(target_.GetName()));
  }

  bool HasOneParent() const { return source_.parent.GetKey() == target_.parent.GetKey(); }
  bool IsOwnName() const { return !request_.is_hard_link && target_.path == source_.path; }
  bool IsReplacing() const { return target_.metadata && !IsOwnName(); }

  bool IsTargetSameFile() const {
    return target_.metadata && GetIdentity(*target_.metadata) == handle_.identity;
  }

  // False after a rename out of this share, through an enclosing one, and after a replacement.
  bool IsReachable(const Location& source) const {
    return IsBelow(source.path, tree_.root->path) &&
           !IsInternalName(GetLastName(GetParentPath(source.path)));
  }

  Status GetUnreachableStatus() const {
    return handle_.is_bound_to_name ? Status::kFileClosed : Status::kAccessDenied;
  }

  bool IsDeletePending() const {
    const locking::LinkState* link = services_.transactions.locks.FindLinkState(*handle_.claim);
    return link != nullptr && link->is_delete_pending;
  }

  const Services& services_;
  AttemptSequence& attempts_;
  Handle& handle_;
  const Tree& tree_;
  Request& request_;
  Location source_;
  Location target_;
  NameTransaction* transaction_ = nullptr;  // During ChangeNames.
  Handle* target_handle_ = nullptr;         // Delays the opens of a target that is being replaced.
  Handle* new_link_handle_ = nullptr;       // Open under the name that a hard link adds.
  // Until a directory's rename is durable, a power loss would take the paths of the files below it.
  names::Lock use_lock_;
  bool may_have_moved_ = false;  // The source can have the new name, whatever the status.
  bool has_intent_ = false;      // See NamingJob.
  std::optional<locking::LinkName> hidden_name_;
  std::optional<FilePermissions> source_permissions_;
  Status source_sync_status_ = Status::kSuccess;
  bool is_source_sync_slow_ = false;
  std::optional<SystemResult<>> synced_names_;
  BackgroundTask source_sync_{services_.environment.scheduler};
  BackgroundTask name_sync_{services_.environment.scheduler};
};

Task<Status> LinkRenamer::AddName(Handle& handle, Request request) {
  if (handle.stream) co_return Status::kNotSupported;
  if (request.tree.options.path_in_share != handle.tree->options.path_in_share) {
    if (!request.is_hard_link && !CanRemoveName(handle)) co_return Status::kAccessDenied;
    std::optional<HandleTable::Call> call(std::in_place, services_.handles, handle);
    const auto nested = co_await services_.volumes.EnterVolume(request.tree, request.path);
    call.reset();  // An attempt counts the handle's calls, so AddName's own must be the only one.
    if (!nested) co_return nested.error();
    if (nested->path.empty()) co_return Status::kAccessDenied;
    co_return co_await AddName(
        handle, {*nested->tree, nested->path, request.can_replace, request.is_hard_link,
                 request.can_replace_open_file, request.resolved});
  }
  auto path = NormalizeClientPath(request.tree, request.path);
  if (!path) co_return path.error();
  if (path->empty()) co_return Status::kObjectNameInvalid;
  request.path = std::move(*path);
  if (request.is_hard_link && handle.is_directory) co_return Status::kFileIsADirectory;
  if (request.tree.options.is_read_only || request.tree.root->path != handle.tree->root->path ||
      (!request.is_hard_link && !CanRemoveName(handle))) {
    co_return Status::kAccessDenied;
  }

  const HandleTable::Call call(services_.handles, handle, HandleTable::Call::Kind::kNaming);
  // The daemon creates the link, and could enlarge its directory into the reserve for root.
  if (request.is_hard_link && HasRootReserve(handle.tree->root->mount.info)) {
    const auto usage = co_await services_.attributes.GetSpaceUsage(*handle.tree);
    if (usage && usage->available_bytes == 0) co_return Status::kDiskFull;
  }
  if (!request.is_hard_link) {
    const Status status = co_await services_.transactions.locks.BreakHandleLeases(*handle.claim);
    if (status != Status::kSuccess) co_return status;
  }
  records::BreakWait break_wait(records::LockService::GetSession(*handle.claim));
  AttemptSequence attempts(services_.retries, &break_wait);
  while (true) {
    const Status status = co_await Attempt(services_, attempts, handle, request).Run();
    // The storage frees a replaced file's space when its last descriptor is closed.
    if (status == Status::kSuccess && request.can_replace)
      co_await services_.closer.WaitForEarlierCloses();
    if (status == Status::kSuccess || !attempts.ShouldRepeat(status)) co_return status;
    if (!co_await attempts.WaitForNextAttempt()) co_return Status::kWithdrawn;
  }
}

Task<Status> LinkRenamer::Rename(Handle& handle, std::string_view new_path, bool can_replace,
                                 const Tree* caller, ResolvedPaths* resolved) {
  return AddName(handle,
                 {.tree = SelectTree(caller != nullptr ? *caller : *handle.tree, handle.access),
                  .path = std::string(new_path),
                  .can_replace = can_replace,
                  .resolved = resolved});
}

Task<Status> LinkRenamer::PublishFile(Handle& handle, std::string_view new_path, bool can_replace,
                                      const Tree* caller, ResolvedPaths* resolved) {
  const HandleTable::Call call(services_.handles, handle);
  // After the success of this one, the failure of the other would delete the file.
  if (handle.is_publishing) co_return Status::kInvalidParameter;
  handle.is_publishing = true;
  bool needs_deletion = services_.attributes.GetHandleInfo(handle).is_delete_pending;
  Status status = co_await services_.deleter.SetDeletePending(handle, false);
  if (status == Status::kWithdrawn) needs_deletion = false;  // It is still delete-pending.
  if (status == Status::kSuccess) {
    status = co_await AddName(handle, {.tree = *caller,
                                       .path = std::string(new_path),
                                       .can_replace = can_replace,
                                       .can_replace_open_file = false,
                                       .resolved = resolved});
    if (status == Status::kSuccess || status == Status::kUnexpectedIoError) needs_deletion = false;
  }
  const bool is_file = !handle.is_directory && !handle.stream;
  // SetDeletePending refuses a file that has become read-only while it was delete-pending. After a
  // withdrawal, its lease breaks could wait for a fence.
  if (needs_deletion && !(is_file && status == Status::kWithdrawn)) {
    const Status restored =
        co_await services_.deleter.SetDeletePending(handle, true).WithInterruption(nullptr);
    // An ended session starts no deletion, except that of its closes.
    if (restored == Status::kCancelled) handle.is_delete_on_close = true;
    needs_deletion = is_file && restored == Status::kCannotDelete;
  }
  if (needs_deletion) {
    handle.has_set_delete_pending = true;
    std::ignore =
        co_await services_.deleter.RequestDeletion(handle, DeletionAcknowledgement::kImmediate)
            .WithInterruption(nullptr);
  }
  handle.is_publishing = false;
  co_return status;
}

Task<Status> LinkRenamer::CreateHardLink(Handle& handle, std::string_view new_path,
                                         bool can_replace, const Tree* caller,
                                         ResolvedPaths* resolved) {
  return AddName(handle,
                 {.tree = SelectTree(caller != nullptr ? *caller : *handle.tree, handle.access),
                  .path = std::string(new_path),
                  .can_replace = can_replace,
                  .is_hard_link = true,
                  .resolved = resolved});
}

}  // namespace godwit::files
