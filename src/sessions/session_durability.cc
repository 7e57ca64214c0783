// The methods of Session for durable handles.

#include "file_store/names.h"
#include "file_store/stream_format.h"
#include "files/handles/handle.h"
#include "identity/names.h"
#include "sessions/continuity/durable_service.h"
#include "sessions/session.h"

namespace godwit::sessions {
namespace {

using records::Caching;

// It ends within a stop's timeout, after the 15 s that precede a forced drain's own closes.
constexpr Duration kMaxMoveDelay = 5s;

Duration SelectTimeout(Duration requested) {
  return requested == Duration{} ? kDefaultDurableTimeout : std::min(requested, kMaxDurableTimeout);
}

bool HasHandleCaching(const std::optional<records::LeaseState>& lease) {
  return lease && HasAny(lease->caching, Caching::kHandle);
}

std::optional<records::LeaseKey> GetLeaseKey(const DurableHandle& handle) {
  const std::optional<records::LeaseState> lease = handle.GetLease();
  return lease ? lease->key : std::nullopt;
}

// MS-SMB2 3.3.5.9.7 and 3.3.5.9.12.
Status CheckReconnection(const DurableHandle& handle, const ReconnectRequest& request) {
  // A handle of version 1 has the null GUID.
  const std::string create_id =
      std::string(sizeof(records::Guid), '\0') + handle.durability.create_id();
  const bool has_create_guid = !request.create_guid || create_id.ends_with(*request.create_guid);
  // Linux names its key even if the open has got no lease.
  const bool has_lease_key = !handle.GetLease() || GetLeaseKey(handle) == request.lease_key;
  return has_create_guid && has_lease_key ? Status::kSuccess : Status::kObjectNameNotFound;
}

// The handle's path has no symbolic link, but that of its client can have one.
Task<Status> CheckReconnectionPath(files::FileService& files, const files::Tree& tree,
                                   std::string handle_path, std::uint64_t inode,
                                   std::string_view path) {
  const auto parts = files::ParseStreamPath(path);
  if (!parts || !parts->stream.empty()) co_return Status::kInvalidParameter;
  const auto normalized_path = files::NormalizePath(parts->file);
  const auto current_path = files::NormalizePath(handle_path);
  if (normalized_path && current_path &&
      files::FoldName(*normalized_path) == files::FoldName(*current_path)) {
    co_return Status::kSuccess;
  }
  const auto info = co_await files.StatPath(tree, parts->file);
  co_return info && info->inode == inode ? Status::kSuccess : Status::kInvalidParameter;
}

Task<> UndoLocks(files::FileService& files, files::Handle& handle,
                 std::span<const files::LockElement> locks) {
  std::vector<files::LockElement> unlocks;
  for (const files::LockElement& lock : locks) {
    const bool is_shared = (lock.flags & files::LockElement::kShared) != 0;
    unlocks.push_back({lock.range, files::LockElement::kUnlock, is_shared});
  }
  std::ignore = co_await files.ChangeLocks(handle, unlocks);
}

}  // namespace

Task<Result<OpenedFile>> Session::OpenDurable(TreeId tree_id, std::string_view path,
                                              files::OpenOptions options, DurableRequest request) {
  // All guests have the empty SID, so one could take another's handle.
  if (user_.sid.empty()) co_return co_await Open(tree_id, path, options);
  if (!request.application_instance_id.empty()) {
    // MS-SMB2 3.3.5.9.13: only a user who can read the file closes another's handle.
    const auto file = co_await CallOnTree(tree_id, &files::FileService::CheckPathAccess, path,
                                          files::AccessMask::kReadData);
    if (file && trees_.contains(tree_id))
      co_await context_.durable_service->CloseInstance(request, trees_.at(tree_id).share, *file);
  }
  if (request.create_id.empty() || !request.is_replay)
    co_return co_await ExecuteDurableOpen(tree_id, path, options, std::move(request));
  auto file = co_await ReplayCreate(tree_id, options, request.create_id, /*awaits_create=*/false);
  if (file != Fail(Status::kObjectNameNotFound)) co_return file;
  file = co_await ExecuteDurableOpen(tree_id, path, options, request);
  if (file != Fail(Status::kObjectNameCollision) && file != Fail(Status::kSharingViolation))
    co_return file;
  // The cause can be its first execution, which another node's storage has delayed.
  file = co_await ReplayCreate(tree_id, options, request.create_id, /*awaits_create=*/true);
  if (file != Fail(Status::kObjectNameNotFound)) co_return file;
  co_return co_await ExecuteDurableOpen(tree_id, path, options, std::move(request));
}

Task<Result<OpenedFile>> Session::ExecuteDurableOpen(TreeId tree_id, std::string_view path,
                                                     files::OpenOptions options,
                                                     DurableRequest request) {
  DurableTable& table = GetDurableTable();
  const bool can_be_replayed = !request.create_id.empty();
  // The session's end removes its trees.
  const auto tree = trees_.find(tree_id);
  if (tree == trees_.end()) co_return Fail(Status::kNetworkNameDeleted);
  Durability durability;
  durability.set_share(tree->second.share);
  records::LeaseRequest lease;
  if (can_be_replayed && options.lease != nullptr) {
    lease = *options.lease;
    lease.is_replayable = true;
    options.lease = &lease;
  }
  if (can_be_replayed) {
    if (table.FindCreate(request.create_id)) {
      co_return Fail(request.is_replay ? Status::kRetry : Status::kDuplicateObjectId);
    }
    table.BeginCreate(request.create_id);
  }
  auto opened = co_await Open(tree_id, path, options);
  if (can_be_replayed) table.CancelCreate(request.create_id);
  if (!opened) co_return opened;

  if (HasHandleCaching(opened->lease)) opened->durable_timeout = SelectTimeout(request.timeout);
  if (!opened->durable_timeout && !can_be_replayed && !request.is_always_reconnected)
    co_return opened;
  durability.set_is_creator(opened->action == files::CreateAction::kCreated);
  durability.set_is_always_reconnected(request.is_always_reconnected);
  durability.set_timeout(opened->durable_timeout.value_or(Duration{}).count());
  if (can_be_replayed) durability.set_replay_action(ToInteger(opened->action));
  durability.set_application_instance_id(std::move(request.application_instance_id));
  durability.set_create_id(std::move(request.create_id));
  AddDurableHandle(opened->handle_id, std::move(durability));
  if (!has_ended_) co_return opened;
  std::vector<HandleId> handle_ids{opened->handle_id};
  std::ignore = co_await CloseOrphanedHandles(std::move(handle_ids), CloseMode::kUnconfirmed,
                                              DurableHandles::kKeep);
  co_return Fail(Status::kNetworkNameDeleted);
}

Task<Result<OpenedFile>> Session::Reconnect(TreeId tree_id, std::string_view path,
                                            ReconnectRequest request) {
  if (request.handle_id == HandleId{} || user_.sid.empty()) {
    co_return Fail(Status::kObjectNameNotFound);
  }
  DurableService::Message::Locate query;
  query.set_id(ToInteger(request.handle_id));
  query.set_user_sid(user_.sid);
  const auto handle = co_await context_.durable_service->GetMover().AcquireHandle(query);
  if (!handle) {
    co_await context_.lease.WaitUntilValid();
    co_return Fail(handle.error() == kHandleAttached ? Status::kObjectNameNotFound
                                                     : handle.error());
  }
  (*handle)->UpdatePaths(context_.files);
  Status status = CheckReconnection(**handle, request);
  // Without handle caching, a client learns of no rename or replacement.
  if (status == Status::kSuccess && request.lease_key && (*handle)->HasCaching(Caching::kHandle)) {
    const auto tree = co_await FindTree(tree_id);
    if (tree) {
      status = co_await CheckReconnectionPath(context_.files, **tree, (*handle)->durability.path(),
                                              (*handle)->claim->file->key.inode, path);
    }
  }
  co_return co_await ConnectHandle(tree_id, *handle, status);
}

Task<> Session::AnnounceReconnections(records::Guid client) {
  return context_.durable_service->AnnounceClient(client, user_.sid);
}

Task<Status> Session::MakeResilient(HandleId handle_id, Duration timeout) {
  const auto entry = handles_.find(handle_id);
  if (entry == handles_.end()) co_return Status::kFileClosed;
  if (timeout > kMaxDurableTimeout) co_return Status::kInvalidParameter;
  if (user_.sid.empty() || entry->second.handle->stream) co_return Status::kNotSupported;
  if (!entry->second.durable) {
    AddDurableHandle(handle_id, {});
    // It may have written before.
    entry->second.durable->has_volatile_writes = CanLoseWrites(*entry->second.handle);
  }
  const DurableHandlePointer handle = entry->second.durable;
  handle->durability.set_timeout(SelectTimeout(timeout).count());
  handle->durability.set_is_resilient(true);
  co_await GetDurableTable().GetBackups().Synchronize(handle);
  co_await context_.lease.WaitUntilValid();
  co_return Status::kSuccess;
}

void Session::EndReplay(HandleId handle_id) {
  const auto entry = handles_.find(handle_id);
  if (entry != handles_.end() && entry->second.durable) {
    GetDurableTable().EndReplay(*entry->second.durable);
  }
}

Task<Status> Session::ForceClose(HandleId handle_id) {
  Scheduler& scheduler = context_.environment.scheduler;
  if (scheduler.GetTime() < lease_use_end_time_) {
    const auto forced_id = forced_handle_ids_.insert(handle_id);
    co_await SleepFor(scheduler, lease_use_end_time_ - scheduler.GetTime());
    // A further confirmation must not precede the close.
    while (is_quiesced_) co_await state_change_.Wait();
    forced_handle_ids_.erase(forced_id);
    if (!has_moved_ && FindHandle(handle_id) == nullptr) co_return Status::kSuccess;
  }
  if (const auto entry = handles_.find(handle_id);
      entry != handles_.end() && entry->second.durable) {
    entry->second.durable->is_discarded = true;
    co_await GetDurableTable().GetBackups().Withdraw(entry->second.durable);
  }
  // The lease ends with its last handle, and the client has not asked for that.
  if (const files::Handle* handle = FindHandle(handle_id)) {
    std::optional<records::LeaseState> lease = records::LeaseTable::GetState(*handle->claim);
    if (lease && lease->caching != Caching::kNone &&
        records::LeaseTable::GetHandles(*handle->claim).size() == 1) {
      lease->is_breaking = false;
      if (lease->epoch) ++*lease->epoch;
      SendLeaseBreak(handle_id, {*lease, Caching::kNone});
    }
  }
  while (is_quiesced_) co_await state_change_.Wait();
  const files::Handle* handle = FindHandle(handle_id);
  const bool is_modified = handle != nullptr && handle->is_modified;
  // The save counts as a request for a limited time, so that a move normally awaits its outcome.
  Timer move_delay(scheduler);
  if (is_modified) {
    ++forced_save_count_;
    ++request_count_;
    move_delay.Start(kMaxMoveDelay, [this] { --request_count_; });
  }
  const auto forced_id = forced_handle_ids_.insert(handle_id);
  const Status status = co_await Close(handle_id);
  forced_handle_ids_.erase(forced_id);
  if (move_delay.IsPending()) --request_count_;
  if (is_modified) --forced_save_count_;
  if (forced_close_status_ == Status::kSuccess && status != Status::kFileClosed)
    forced_close_status_ = status;
  co_return status;
}

Status Session::GetForcedCloseStatus() const {
  const bool is_unknown = forced_close_status_ == Status::kSuccess && forced_save_count_ > 0;
  return is_unknown ? Status::kUnexpectedIoError : forced_close_status_;
}

DurableTable& Session::GetDurableTable() const { return context_.durable_service->GetTable(); }

void Session::AddDurableHandle(HandleId handle_id, Durability durability) {
  HandleEntry& entry = handles_.at(handle_id);
  durability.set_user_sid(user_.sid);
  durability.set_user_name(user_.name);
  durability.set_is_domain_user(user_.domain_groups != nullptr);
  if (durability.share().empty()) durability.set_share(GetShareName(handle_id));
  entry.durable = GetDurableTable().AddHandle(handle_id, std::move(durability), *entry.handle);
}

// Fails with kObjectNameNotFound if the create has left no handle.
Task<Result<OpenedFile>> Session::ReplayCreate(TreeId tree_id, const files::OpenOptions& options,
                                               const std::string& create_id, bool awaits_create) {
  const std::optional<HandleId> known_id = GetDurableTable().FindCreate(create_id);
  if (known_id == HandleId{}) co_return Fail(Status::kRetry);
  const auto check_lease = [&](const DurableHandle& handle) {
    const auto key = options.lease != nullptr ? options.lease->key : std::nullopt;
    return !key || key == GetLeaseKey(handle) ? Status::kSuccess : Status::kAccessDenied;
  };
  Result<OpenedFile> file;
  DurableHandlePointer handle;
  if (known_id && handles_.contains(*known_id)) {
    handle = handles_.at(*known_id).durable;
    if (const Status status = check_lease(*handle); status != Status::kSuccess)
      co_return Fail(status);
    const auto info = co_await CallOnHandle(*known_id, &files::FileService::QueryInfo);
    if (!info || !handles_.contains(*known_id)) co_return Fail(Status::kRetry);
    file = OpenedFile{.handle_id = *known_id, .info = *info, .lease = handle->GetLease()};
  } else {
    DurableService::Message::Locate query;
    query.set_create_id(create_id);
    query.set_awaits_create(awaits_create);
    query.set_user_sid(user_.sid);
    const auto acquired =
        co_await context_.durable_service->GetMover().AcquireHandle(std::move(query));
    if (!acquired) {
      co_return Fail(acquired.error() == kHandleAttached ? Status::kDuplicateObjectId
                                                         : acquired.error());
    }
    handle = *acquired;
    file = co_await ConnectHandle(tree_id, handle, check_lease(*handle));
    if (!file) co_return file;
  }
  context_.environment.counters.Increment("durable.replayed_creates");
  file->action = static_cast<files::CreateAction>(handle->durability.replay_action());
  file->maximal_access = handle->handle->access;
  if (handle->durability.timeout() != 0)
    file->durable_timeout = Duration(handle->durability.timeout());
  co_return file;
}

Task<Result<OpenedFile>> Session::ConnectHandle(TreeId tree_id, DurableHandlePointer handle,
                                                Status status) {
  DurableTable& table = GetDurableTable();
  const auto tree = co_await FindTree(tree_id);
  if (status == Status::kSuccess && !tree) status = tree.error();
  if (status == Status::kSuccess && identity::FoldName(trees_.at(tree_id).share) !=
                                        identity::FoldName(handle->durability.share())) {
    status = Status::kObjectNameNotFound;
  }
  if (status == Status::kSuccess && handles_.size() >= context_.limits.max_handle_count) {
    status = Status::kInsufficientResources;
  }
  Result<files::FileInfo> info = Fail(Status::kObjectNameNotFound);
  if (status == Status::kSuccess) {
    if (handle->handle == nullptr) {
      co_await table.Reopen(*handle, **tree, id_);
    } else if (handle->has_moved) {
      status = co_await context_.files.CheckHandleAccess(*handle->handle, **tree,
                                                         handle->durability.is_creator());
      handle->is_discarded |= status == Status::kAccessDenied;
    }
    if (status == Status::kSuccess && !handle->is_discarded)
      info = co_await context_.files.QueryInfo(*handle->handle);
    if (!info) status = Status::kObjectNameNotFound;
  }
  co_await context_.lease.WaitUntilValid();
  if (status == Status::kSuccess && !trees_.contains(tree_id)) status = Status::kNetworkNameDeleted;
  if (status == Status::kSuccess && !table.Attach(handle, id_))
    status = Status::kObjectNameNotFound;
  if (status != Status::kSuccess) {
    table.Settle(handle);
    co_return Fail(status);
  }

  const HandleId handle_id = handle->id;
  AddHandle(handle_id, *handle->handle, tree_id, handle->durability.path().size());
  HandleEntry& entry = handles_.at(handle_id);
  entry.durable = handle;
  entry.extension = std::move(handle->extension);
  if (handle->claim->ranges) {
    AdjustLockCount(handle_id, static_cast<std::ptrdiff_t>(handle->claim->ranges->GetSize()));
  }
  context_.environment.counters.Increment("durable.reconnections");
  co_return OpenedFile{.handle_id = handle_id,
                       .action = files::CreateAction::kOpened,
                       .info = *info,
                       .maximal_access = handle->handle->access,
                       .lease = handle->GetLease()};
}

bool Session::SuspendHandle(HandleEntry& entry) {
  DurableHandle& handle = *entry.durable;
  if (!GetDurableTable().Disconnect(entry.durable, drain_time_.has_value())) return false;
  handle.extension = std::move(entry.extension);
  handle.charge = std::make_unique<ResourceCharge>(context_.budget, user_);
  handle.charge->Adjust(Resource::kHandles, 1);
  handle.charge->Adjust(Resource::kMemoryBytes, entry.byte_count);
  return true;
}

Task<Result<Version>> Session::ChangeDurableLocks(DurableHandlePointer handle,
                                                  Task<Result<Version>> change,
                                                  std::span<const files::LockElement> elements,
                                                  LockSequence sequence) {
  auto& sequences = *handle->durability.mutable_lock_sequences();
  const bool has_sequence = sequence.index != 0 && handle->durability.timeout() != 0;
  if (const auto latest = sequences.find(sequence.index);
      has_sequence && latest != sequences.end()) {
    if (latest->second == sequence.number) {
      context_.environment.counters.Increment("durable.replayed_locks");
      co_await context_.lease.WaitUntilValid();
      co_return Version{};
    }
    sequences.erase(latest);
  }
  ++handle->running_lock_request_count;
  ++handle->unsequenced_request_count;
  const Result<Version> version = co_await std::move(change);
  --handle->unsequenced_request_count;
  if (has_sequence && version) sequences[sequence.index] = sequence.number;
  // A failed unlock can have released some of its ranges.
  if (version != Fail(Status::kLockNotGranted)) {
    co_await GetDurableTable().GetBackups().Synchronize(handle);
    co_await context_.lease.WaitUntilValid();
  } else {
    GetDurableTable().GetBackups().Store(*handle);  // The request can have prevented an update.
  }
  // The client cannot receive this grant, and its repeated request would conflict with it.
  if (version && !has_sequence && attachment_.link == nullptr && handle->claim != nullptr &&
      elements.front().flags != files::LockElement::kUnlock) {
    co_await UndoLocks(context_.files, *handle->handle, elements);
    co_await GetDurableTable().GetBackups().Synchronize(handle);
  }
  --handle->running_lock_request_count;
  co_return version;
}

Task<Status> Session::RunDurableChange(DurableHandlePointer handle, Task<Status> change) {
  BackupSender& backups = GetDurableTable().GetBackups();
  if (CanLoseWrites(*handle->handle)) handle->has_volatile_writes = true;
  // The backup may exist until the change is acknowledged, since the client would repeat that.
  const Status status = co_await std::move(change);
  const bool is_outdated = handle->claim != nullptr && !handle->backup_nodes.empty() &&
                           (handle->has_volatile_writes || !handle->IsRestorable());
  if (is_outdated) co_await backups.Withdraw(handle);
  if (handle->claim != nullptr) co_await GetDurableTable().UpdateBackups(*handle->claim);
  co_return status;
}

}  // namespace godwit::sessions
