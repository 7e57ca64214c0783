#include "sessions/durable_opener.h"

#include "file_store/access_rules.h"
#include "file_store/names.h"
#include "file_store/stream_format.h"
#include "files/handles/handle.h"
#include "files/transient_errors.h"
#include "identity/names.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::sessions {
namespace {

using records::Caching;

// A client gives a handle up after one failed reconnection, so the node repeats that after a
// storage error, for about 0.5 s in all. Linux reconnects its handles in turn, within their grace
// period.
constexpr Duration kFirstRetryInterval = 4ms;
constexpr Duration kMaxRetryInterval = 256ms;

Duration SelectTimeout(Duration requested) {
  return requested == Duration{} ? kDefaultDurableTimeout : std::min(requested, kMaxDurableTimeout);
}

bool HasHandleCaching(const std::optional<records::LeaseState>& lease) {
  return lease && HasAny(lease->caching, Caching::kHandle);
}

std::optional<records::LeaseKey> GetLeaseKey(const DurableHandle& handle) {
  const auto lease = records::LeaseTable::GetState(GetDataClaim(*handle.handle));
  return lease ? lease->key : std::nullopt;
}

// MS-SMB2 3.3.5.9.7 and 3.3.5.9.12.
Status CheckReconnection(const DurableHandle& handle, const ReconnectRequest& request) {
  // A handle of version 1 has the null GUID.
  std::string create_id = handle.durability.create_id();
  create_id.resize(2 * sizeof(records::Guid));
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
  // With kDelete, the lookup ends at a symbolic link in the last name, as that of its open did.
  for (const auto access : {files::AccessMask::kReadAttributes, files::AccessMask::kDelete}) {
    const auto info = co_await files.CheckPathAccess(tree, parts->file, access);
    if (!info && files::IsTransient(info.error())) co_return info.error();
    if (info && info->inode == inode) co_return Status::kSuccess;
  }
  co_return Status::kInvalidParameter;
}

}  // namespace

Task<Result<OpenedFile>> DurableOpener::Open(TreeId tree_id, std::string_view path,
                                             files::OpenOptions options, DurableRequest request) {
  // All guests have the empty SID, so one could take another's handle.
  if (session_.user.sid.empty()) co_return co_await opener_.Open(tree_id, path, options);
  // A stream's handle ends with its session, but another channel can replay its open.
  if (!options.stream_name.empty())
    request = {.create_id = request.create_id, .is_durable = false, .is_replay = request.is_replay};
  if (!request.application_instance_id.empty()) {
    // MS-SMB2 3.3.5.9.13: only a user who can read the file closes another's handle.
    const auto file = co_await operations_.CallOnTree(tree_id, &files::FileService::CheckPathAccess,
                                                      path, files::AccessMask::kReadData);
    if (file && trees_.Contains(tree_id)) {
      const Status status =
          co_await durable_service_.CloseInstance(request, trees_.GetShareName(tree_id), *file);
      if (status != Status::kSuccess) co_return Fail(status);
    }
  }
  if (request.create_id.empty() || !request.is_replay)
    co_return co_await ExecuteOpen(tree_id, path, options, std::move(request));
  auto file = co_await ReplayCreate(tree_id, options, request.create_id, /*awaits_create=*/false);
  if (file != Fail(Status::kObjectNameNotFound)) co_return file;
  file = co_await ExecuteOpen(tree_id, path, options, request);
  if (file != Fail(Status::kObjectNameCollision) && file != Fail(Status::kSharingViolation))
    co_return file;
  // The cause can be its first execution, which another node's storage has delayed.
  file = co_await ReplayCreate(tree_id, options, request.create_id, /*awaits_create=*/true);
  if (file != Fail(Status::kObjectNameNotFound)) co_return file;
  co_return co_await ExecuteOpen(tree_id, path, options, std::move(request));
}

Task<Result<OpenedFile>> DurableOpener::ExecuteOpen(TreeId tree_id, std::string_view path,
                                                    files::OpenOptions options,
                                                    DurableRequest request) {
  DurableTable& table = GetDurableTable();
  const bool can_be_replayed = !request.create_id.empty();
  Result<files::TreePointer> tree = Fail(Status::kNotSupported);
  if (request.is_persistent) tree = co_await trees_.Find(tree_id);
  // The session's end removes its trees.
  if (!trees_.Contains(tree_id)) co_return Fail(Status::kNetworkNameDeleted);
  Durability durability;
  durability.set_share(trees_.GetShareName(tree_id));
  const bool may_persist = request.is_persistent && !options.is_delete_on_close && tree &&
                           (*tree)->options.is_continuously_available;
  // Its client does not repeat a write that a node has acknowledged before its crash.
  options.is_write_through |= may_persist;
  // The handle gets its backup only after the creation.
  if (may_persist && options.disposition == files::Disposition::kCreate) {
    options.create_id = request.create_id;
    options.is_replay = request.is_replay;
  }
  if (can_be_replayed) {
    if (table.FindCreate(request.create_id)) {
      co_return Fail(request.is_replay ? Status::kRetry : Status::kDuplicateObjectId);
    }
    table.BeginCreate(request.create_id);
  }
  auto opened = co_await opener_.Open(tree_id, path, options, {}, can_be_replayed);
  if (can_be_replayed) table.CancelCreate(request.create_id);
  if (!opened) co_return opened;

  opened->is_persistent = may_persist;
  if ((request.is_durable && HasHandleCaching(opened->lease)) || may_persist)
    opened->durable_timeout = SelectTimeout(request.timeout);
  if (!opened->durable_timeout && !can_be_replayed && !request.is_always_reconnected &&
      request.application_instance_id.empty())
    co_return opened;
  durability.set_is_creator(opened->action == files::CreateAction::kCreated);
  durability.set_is_persistent(may_persist);
  durability.set_is_resilient(may_persist);
  durability.set_is_always_reconnected(request.is_always_reconnected);
  durability.set_timeout(opened->durable_timeout.value_or(Duration{}).count());
  if (can_be_replayed) durability.set_replay_action(ToInteger(opened->action));
  durability.set_application_instance_id(std::move(request.application_instance_id));
  durability.set_application_instance_version(std::move(request.application_instance_version));
  durability.set_create_id(can_be_replayed ? std::move(request.create_id)
                                           : std::move(request.client_guid));
  AddDurableHandle(opened->handle_id, std::move(durability));
  if (may_persist && !session_.has_ended) {
    const DurableHandlePointer handle = handles_.GetEntry(opened->handle_id).durable;
    co_await AwaitBackup(handle);
    // A break waits for the response only if a backup has the caching.
    if (opened->lease && handle->claim != nullptr) opened->lease = handle->GetLease();
  }
  if (!session_.has_ended) co_return opened;
  std::vector<HandleId> handle_ids{opened->handle_id};
  std::ignore = co_await closer_.CloseOrphanedHandles(
      std::move(handle_ids), CloseMode::kUnconfirmed, DurableHandles::kKeep);
  co_return Fail(Status::kNetworkNameDeleted);
}

Task<Result<OpenedFile>> DurableOpener::Reconnect(TreeId tree_id, std::string_view path,
                                                  ReconnectRequest request) {
  Scheduler& scheduler = session_.environment.scheduler;
  for (Duration interval = kFirstRetryInterval;; interval *= 2) {
    auto file = co_await ExecuteReconnection(tree_id, path, request);
    if (file != Fail(Status::kUnexpectedIoError) || interval > kMaxRetryInterval) co_return file;
    co_await SleepFor(scheduler, interval);
  }
}

Task<Result<OpenedFile>> DurableOpener::ExecuteReconnection(TreeId tree_id, std::string_view path,
                                                            const ReconnectRequest& request) {
  if (request.handle_id == HandleId{} || session_.user.sid.empty()) {
    co_return Fail(Status::kObjectNameNotFound);
  }
  DurableService::Message::Locate query;
  query.set_id(ToInteger(request.handle_id));
  query.set_user_sid(session_.user.sid);
  const auto acquired = co_await AcquireHandle(tree_id, std::move(query), std::string(path));
  if (!acquired) {
    co_await lease_.WaitUntilValid();
    co_return Fail(acquired.error() == kHandleAttached ? Status::kObjectNameNotFound
                                                       : acquired.error());
  }
  DurableHandle& handle = *acquired->handle;
  handle.UpdatePaths(files_);
  Status status = CheckReconnection(handle, request);
  // Without handle caching, a client learns of no rename or replacement.
  if (status == Status::kSuccess && request.lease_key && handle.HasCaching(Caching::kHandle)) {
    const auto tree = co_await trees_.Find(tree_id);
    if (tree) {
      status = co_await CheckReconnectionPath(files_, **tree, handle.durability.path(),
                                              handle.claim->file->key.inode, path);
    }
    // The break of a rename that has waited for the restoration follows this reconnection.
    if (status == Status::kInvalidParameter && handle.has_restored_lease && handle.has_moved &&
        handle.claim->file->FindLink(handle.claim->open.link) != nullptr) {
      status = Status::kSuccess;
    }
  }
  co_return co_await ConnectHandle(tree_id, *acquired, status);
}

Task<> DurableOpener::AnnounceReconnections(records::Guid client) {
  return durable_service_.AnnounceClient(client, session_.user.sid);
}

Task<Status> DurableOpener::MakeResilient(HandleId handle_id, Duration timeout) {
  auto* const entry = handles_.FindEntry(handle_id);
  if (entry == nullptr) co_return Status::kFileClosed;
  if (timeout > kMaxDurableTimeout) co_return Status::kInvalidParameter;
  if (session_.user.sid.empty() || entry->handle->stream) co_return Status::kNotSupported;
  if (!entry->durable) {
    AddDurableHandle(handle_id, {});
    // It may have written before.
    entry->durable->has_volatile_writes = CanLoseWrites(*entry->handle);
  }
  const DurableHandlePointer handle = entry->durable;
  handle->durability.set_timeout(SelectTimeout(timeout).count());
  handle->durability.set_is_resilient(true);
  co_await GetDurableTable().GetBackups().Synchronize(handle);
  co_await lease_.WaitUntilValid();
  co_return Status::kSuccess;
}

void DurableOpener::EndReplay(HandleId handle_id) {
  auto* const entry = handles_.FindEntry(handle_id);
  if (entry != nullptr && entry->durable) {
    GetDurableTable().EndReplay(*entry->durable);
  }
}

void DurableOpener::MarkListed(HandleId handle_id) {
  if (const DurableHandlePointer handle = handles_.FindDurable(handle_id))
    handle->durability.set_may_have_listing(true);
}

bool DurableOpener::MayHaveListing(HandleId handle_id) const {
  return handles_.FindDurable(handle_id)->durability.may_have_listing();
}

Task<Result<DurableOpener::AcquiredHandle>> DurableOpener::AcquireHandle(
    TreeId tree_id, proto::durable::Message_Locate query, std::optional<std::string> path) {
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return Fail(tree.error());
  HandleMover::Target target{*tree, trees_.GetShareName(tree_id), std::move(path)};
  const auto handle = co_await durable_service_.GetMover().AcquireHandle(std::move(query), target);
  if (!handle) co_return Fail(handle.error());
  co_return AcquiredHandle{*handle, target.path_access, *tree};
}

Task<> DurableOpener::AwaitBackup(DurableHandlePointer handle) {
  BackupSender& backups = GetDurableTable().GetBackups();
  backups.Store(*handle);
  if (!handle->HasBackup()) co_return;
  handle->is_opening = true;
  co_await backups.ConfirmChanges({&handle, 1});
  co_await lease_.WaitUntilValid();
  handle->is_opening = false;
}

DurableTable& DurableOpener::GetDurableTable() const { return durable_service_.GetTable(); }

void DurableOpener::AddDurableHandle(HandleId handle_id, Durability durability) {
  HandleTable::Entry& entry = handles_.GetEntry(handle_id);
  durability.set_user_sid(session_.user.sid);
  durability.set_user_name(session_.user.name);
  durability.set_is_domain_user(session_.user.domain_groups != nullptr);
  if (durability.share().empty()) durability.set_share(trees_.GetShareName(entry.tree_id));
  entry.durable = GetDurableTable().AddHandle(handle_id, std::move(durability), *entry.handle);
}

// Fails with kObjectNameNotFound if the create has left no handle.
Task<Result<OpenedFile>> DurableOpener::ReplayCreate(TreeId tree_id,
                                                     const files::OpenOptions& options,
                                                     const std::string& create_id,
                                                     bool awaits_create) {
  const std::optional<HandleId> known_id = GetDurableTable().FindCreate(create_id);
  if (known_id == HandleId{}) co_return Fail(Status::kRetry);
  const auto check_lease = [&](const DurableHandle& handle) {
    const auto key = options.lease != nullptr ? options.lease->key : std::nullopt;
    return !key || key == GetLeaseKey(handle) ? Status::kSuccess : Status::kAccessDenied;
  };
  Result<OpenedFile> file;
  DurableHandlePointer handle;
  if (known_id && handles_.Contains(*known_id)) {
    handle = handles_.GetEntry(*known_id).durable;
    if (const Status status = check_lease(*handle); status != Status::kSuccess)
      co_return Fail(status);
    if (handle->is_opening) co_return Fail(Status::kRetry);
    const auto info = co_await operations_.CallOnHandle(*known_id, &files::FileService::QueryInfo);
    if (!info || !handles_.Contains(*known_id)) co_return Fail(Status::kRetry);
    file = OpenedFile{.handle_id = *known_id,
                      .info = *info,
                      .lease = records::LeaseTable::GetState(GetDataClaim(*handle->handle))};
  } else {
    DurableService::Message::Locate query;
    query.set_create_id(create_id);
    query.set_awaits_create(awaits_create);
    query.set_user_sid(session_.user.sid);
    const auto acquired = co_await AcquireHandle(tree_id, std::move(query));
    if (!acquired) {
      // The replay can have overtaken its original on another channel.
      const std::optional<HandleId> own_id = GetDurableTable().FindCreate(create_id);
      if (own_id && handles_.Contains(*own_id)) co_return Fail(Status::kRetry);
      co_return Fail(acquired.error() == kHandleAttached ? Status::kDuplicateObjectId
                                                         : acquired.error());
    }
    handle = acquired->handle;
    file = co_await ConnectHandle(tree_id, *acquired, check_lease(*handle));
    if (!file) co_return file;
  }
  session_.environment.counters.Increment("durable.replayed_creates");
  file->action = static_cast<files::CreateAction>(handle->durability.replay_action());
  file->maximal_access = handle->handle->access;
  file->is_persistent = handle->durability.is_persistent();
  if (handle->durability.timeout() != 0)
    file->durable_timeout = Duration(handle->durability.timeout());
  co_return file;
}

Task<Result<OpenedFile>> DurableOpener::ConnectHandle(TreeId tree_id, AcquiredHandle acquired,
                                                      Status status) {
  const DurableHandlePointer& handle = acquired.handle;
  DurableTable& table = GetDurableTable();
  const auto tree = co_await trees_.Find(tree_id);
  if (status == Status::kSuccess && !tree) status = tree.error();
  if (status == Status::kSuccess && identity::FoldName(trees_.GetShareName(tree_id)) !=
                                        identity::FoldName(handle->durability.share())) {
    status = Status::kObjectNameNotFound;
  }
  if (status == Status::kSuccess && handles_.GetCount() >= session_.limits.max_handle_count) {
    status = Status::kInsufficientResources;
  }
  Result<files::FileInfo> info = Fail(Status::kObjectNameNotFound);
  if (status == Status::kSuccess) {
    const files::Handle& file = *handle->handle;
    if (handle->has_moved || *file.tree->token != *SelectTree(**tree, file.access).token) {
      const auto checked = co_await files_.CheckHandleAccess(
          *handle->handle, **tree, handle->durability.is_creator(),
          *tree == acquired.tree ? acquired.path_access : files::AccessMask::kNone);
      if (!checked) status = checked.error();
      if (checked && *checked) info = **checked;
      if (status == Status::kAccessDenied) handle->MarkDiscarded(HandleEnd::kAccess);
    }
    // See HandleCloser::CloseOrphanedHandles.
    if (status == Status::kSuccess && handle->durability.has_provisional_deletion()) {
      handle->durability.set_has_provisional_deletion(false);
      if (file.has_set_delete_pending)
        std::ignore = co_await files_.SetDeletePending(*handle->handle, false);
    }
    if (status == Status::kSuccess && !handle->is_discarded && !info) {
      info = co_await files_.QueryInfo(*handle->handle);
      if (!info) status = info.error();
    }
    if (handle->is_discarded || (status != Status::kSuccess && !files::IsTransient(status)))
      status = Status::kObjectNameNotFound;
  }
  if (status == Status::kSuccess && handle->durability.is_persistent())
    co_await table.GetBackups().Synchronize(handle);
  co_await lease_.WaitUntilValid();
  if (status == Status::kSuccess && !trees_.Contains(tree_id)) status = Status::kNetworkNameDeleted;
  if (status == Status::kSuccess && !table.Attach(handle, session_.id))
    status = Status::kObjectNameNotFound;
  if (status != Status::kSuccess) {
    table.Settle(handle);
    co_return Fail(status);
  }

  const HandleId handle_id = handle->id;
  handles_.Add(handle_id, *handle->handle, tree_id, handle->durability.path().size());
  HandleTable::Entry& entry = handles_.GetEntry(handle_id);
  entry.durable = handle;
  entry.extension = std::move(handle->extension);
  if (handle->claim->ranges) {
    handles_.AdjustLockCount(handle_id,
                             static_cast<std::ptrdiff_t>(handle->claim->ranges->GetSize()));
  }
  session_.environment.counters.Increment("durable.reconnections");
  co_return OpenedFile{.handle_id = handle_id,
                       .action = files::CreateAction::kOpened,
                       .info = *info,
                       .maximal_access = handle->handle->access,
                       .lease = handle->GetLease(),
                       .is_reconnected = true};
}

}  // namespace godwit::sessions
