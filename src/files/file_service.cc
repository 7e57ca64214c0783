#include "files/file_service.h"

#include <algorithm>

#include "base/progress.h"
#include "file_store/access_rules.h"
#include "file_store/client_paths.h"
#include "files/context.h"
#include "namespace/intents/cancelled_deletions.h"
#include "records/leases/lease_grants.h"

namespace godwit::files {
namespace {

// Removes repeated and trailing separators, so that overlapping shares agree on absolute paths.
std::string NormalizeRootPath(std::string path) {
  const auto is_repeated = [](char left, char right) { return left == '/' && right == '/'; };
  path.erase(std::ranges::unique(path, is_repeated).begin(), path.end());
  if (path.ends_with('/')) path.pop_back();
  return path;
}

// A client with write caching sends no locks, so its open counts as one.
Task<Result<OpenResult>> RecordCachedLocks(Context& context, const records::LeaseRequest& request,
                                           Task<Result<OpenResult>> open) {
  Result<OpenResult> result = co_await std::move(open);
  if (!result || !result->handle->claim->must_record_lock) co_return result;
  records::LeaseTable& leases = context.locks.GetLeases();
  const records::HandleClaim& claim = *result->handle->claim;
  const records::HandleClaim* sibling = request.key ? leases.FindHandle(*request.key) : nullptr;
  if (sibling != nullptr ? records::MayGainWriteCaching(leases, claim, request)
                         : records::WouldCacheWrites(leases, claim, request)) {
    std::ignore = co_await context.cache_owners.RecordLock(*result->handle, request.key);
  }
  co_return result;
}

access::TokenPointer SelectToken(const TreeOptions& options) {
  if (options.token) return options.token;
  const Credentials user = options.credentials.value_or(Credentials());
  return std::make_shared<access::Token>(
      access::TokenOptions{.user_sid = access::MakeUnixSid({access::UnixIdType::kUser, user.uid}),
                           .uid = user.uid,
                           .gid = user.gid,
                           .supplementary_gids = user.supplementary_gids});
}

// Opens `path`, awaits `apply`, if any, and closes the handle. Returns the first failure.
Task<Status> ApplyToPath(FileService& service, const Tree& tree, std::string_view path,
                         OpenOptions options, ResolvedPaths* resolved,
                         Function<Task<Status>(Handle&)> apply) {
  while (true) {
    const auto opened = co_await service.Open(tree, path, options);
    if (!opened) co_return opened.error();
    opened->handle->is_bound_to_name = true;
    if (resolved != nullptr) resolved->path = service.GetHandleInfo(*opened->handle).path;
    Status status = Status::kSuccess;
    if (apply) status = co_await apply(*opened->handle);
    const Status close_status = co_await service.Close(*opened->handle);
    if (status != Status::kFileClosed) co_return status == Status::kSuccess ? close_status : status;
  }
}

Task<Status> CancelDeletion(Context& context, Handle& handle) {
  const HandleTable::Call call(context.handles, handle);
  const Status status =
      co_await context.deleter.SetDeletePending(handle, /*is_delete_pending=*/false);
  if (status != Status::kSuccess) co_return status;
  co_return co_await StoreCancellation(
      {context.locks, context.modifications, context.attribute_jobs, context.syncer}, handle);
}

Task<Result<OpenResult>> OpenVersion(FileService& service, const Tree& tree, std::string_view path,
                                     OpenOptions options) {
  const auto version = co_await service.ConnectVersion(tree, *options.version_time);
  if (!version) co_return Fail(version.error());
  if (!tree.options.home_path.empty()) {
    const auto home = co_await service.QueryPathDescriptor(**version, "");
    if (!home) co_return Fail(home.error());
    if (!IsHomeOfUser(**version, **home)) co_return Fail(Status::kAccessDenied);
  }
  options.version_time.reset();
  co_return co_await service.Open(**version, path, options);
}

// Below a DFS link, only the target's server decides about the access and the names.
Task<Result<OpenResult>> PreferReferral(FileService& files, const Tree& tree, std::string_view path,
                                        Task<Result<OpenResult>> open) {
  auto result = co_await std::move(open);
  if (result ||
      (result.error() != Status::kAccessDenied && result.error() != Status::kObjectNameInvalid)) {
    co_return result;
  }
  if (co_await files.FindDfsLink(tree, path)) co_return Fail(Status::kPathNotCovered);
  co_return result;
}

}  // namespace

FileService::FileService(Environment environment, Storage& storage, records::LockService& locks,
                         names::NameService& names, PeerSender<proto::FilesMessage> send,
                         FileServiceOptions options)
    : context_(std::make_unique<Context>(*this, environment, storage, locks, names, std::move(send),
                                         std::move(options))) {
  context_->roots.GetProtectedPaths().SetSnapshotDirectory(context_->options.snapshot_directory);
}

FileService::~FileService() = default;

void FileService::HandleView(const cluster_log::View& view) {
  context_->poll.HandleView(view);
  context_->intent_log.HandleView(view);
  context_->removed_entries.HandleView();
  context_->notifier.HandleView(view);
  context_->link_paths.HandleView();
  context_->roots.HandleView();
  context_->lost_writes.HandleView();
  context_->delayed_deletions.HandleView();
  context_->sweeper.HandleView();
  context_->calendar.HandleView();
  context_->name_recovery.HandleView();
}

void FileService::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  if (message.has_response()) {
    context_->poll.HandleResponse(sender, message);
  } else if (message.has_recover_names() || message.has_join()) {
    context_->name_recovery.HandleRequest(sender, message);
  } else if (message.has_intent_log()) {
    context_->intent_log.HandleMessage(sender, message.intent_log());
  } else if (message.has_notification()) {
    context_->notifier.HandleMessage(sender, message.notification());
  } else if (message.has_removed_entries() || message.has_fetch_removed_entries()) {
    context_->removed_entries.HandleMessage(sender, message);
  } else if (message.has_count_moves()) {
    context_->moves.HandleRequest(sender, message);
  } else if (message.has_write_loss()) {
    context_->lost_writes.HandleMessage(sender, message);
  } else if (message.has_delayed_deletion()) {
    context_->delayed_deletions.HandleMessage(sender, message.delayed_deletion());
  } else if (message.has_check_volume_use() || message.has_probe_turn() ||
             message.has_storage_error() || message.has_find_volume_use()) {
    context_->roots.HandleMessage(sender, message);
  } else if (message.has_clock_reading()) {
    context_->calendar.HandleReading(sender, WallTime(Duration(message.clock_reading())));
  } else if (message.has_drain()) {
    context_->opens.HandleRequest(sender, message);
  } else if (message.has_recall_directory()) {
    context_->directory_locks.HandleRecall(sender, message);
  }
}

Task<Result<TreePointer>> FileService::ConnectTree(TreeOptions options) {
  if (!options.root_path.starts_with('/')) co_return Fail(Status::kBadNetworkName);
  const std::string root_path = NormalizeRootPath(options.root_path);

  // Connections to a blocked volume would otherwise take every permit.
  const std::uint64_t limit_key = MakePathJobKey(options.file_system_id, root_path).file;
  co_await context_->connection_limit.Acquire(limit_key);
  DescriptorBudget::Permit permit(context_->budget, 1, MakeVolumeJobKey(options.file_system_id));
  co_await permit.Acquire();
  ShareAddress address{root_path, options.file_system_id, options.volume};
  auto root = co_await context_->roots.OpenRoot(std::move(address));
  context_->connection_limit.Release(limit_key);
  if (!root) co_return Fail(root.error());
  auto tree = std::make_unique<Tree>();
  tree->token = SelectToken(options);
  tree->options = std::move(options);
  tree->root = std::move(*root);
  TreePointer connected(tree.release());
  if (const Status status = co_await context_->pinner.PinRoot(*connected);
      status != Status::kSuccess)
    co_return Fail(status);
  context_->sweeper.StartSweep(*connected);
  co_return connected;
}

Task<Result<OpenResult>> FileService::Open(const Tree& tree, std::string_view path,
                                           OpenOptions options) {
  if (options.version_time) return OpenVersion(*this, tree, path, options);
  auto open = options.stream_name.empty() ? context_->opener.Open(tree, path, options)
                                          : context_->stream_opener.OpenStream(
                                                SelectTree(tree, options.access), path, options);
  auto recorded_open = options.lease != nullptr
                           ? RecordCachedLocks(*context_, *options.lease, std::move(open))
                           : std::move(open);
  if (tree.options.is_dfs_root) return PreferReferral(*this, tree, path, std::move(recorded_open));
  return recorded_open;
}

Task<Result<FileInfo>> FileService::StatPath(const Tree& tree, std::string_view path) {
  return CheckPathAccess(tree, path, AccessMask::kReadAttributes);
}

Task<Result<std::uint32_t>> FileService::FindFileSystemId(const Tree& tree, std::string_view path) {
  const auto nested = co_await context_->volumes.EnterVolume(tree, path);
  if (nested) co_return co_await FindFileSystemId(*nested->tree, nested->path);
  if (nested.error() != Status::kNotSameDevice) co_return Fail(nested.error());
  co_return tree.options.file_system_id;
}

Task<Result<std::shared_ptr<DirectoryWatch>>> FileService::WatchDirectory(
    Handle& directory, const WatchOptions& options) {
  if (!directory.is_directory) co_return Fail(Status::kInvalidParameter);
  if (!HasAny(directory.access, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  co_return std::make_shared<DirectoryWatch>(context_->watch_services, directory, options);
}

Task<Result<std::vector<VersionTime>>> FileService::ListVersions(const Tree& tree) {
  return context_->versions.ListVersions(tree);
}

Task<Result<TreePointer>> FileService::ConnectVersion(const Tree& tree, VersionTime time) {
  return context_->versions.ConnectVersion(tree, time);
}

Task<Status> FileService::Close(Handle& handle, Interruption* interruption, bool is_withdrawable) {
  return context_->handle_closer.Close(handle, interruption, is_withdrawable);
}

void FileService::AbandonHandle(Handle& handle) {
  return context_->handle_closer.AbandonHandle(handle);
}

Task<Status> FileService::SetDeletePending(Handle& handle, bool is_delete_pending,
                                           const Tree* caller) {
  if (is_delete_pending)
    return context_->deleter.SetDeletePending(handle, is_delete_pending, caller);
  return CancelDeletion(*context_, handle);
}

Task<Status> FileService::PrepareDeleteOnClose(Handle& handle) {
  return context_->deleter.PrepareDeleteOnClose(handle);
}

Task<Result<std::size_t>> FileService::Read(Handle& handle, std::uint64_t offset,
                                            std::span<char> buffer) {
  return context_->file_reader.Read(handle, offset, buffer);
}

Task<Result<bool>> FileService::WouldZeroData(Handle& handle, std::uint64_t offset,
                                              std::string_view data) {
  return context_->file_reader.WouldZeroData(handle, offset, data);
}

Task<Result<std::vector<locking::ByteRange>>> FileService::ListAllocatedRanges(
    Handle& handle, locking::ByteRange range, std::size_t max_count) {
  return context_->file_reader.ListAllocatedRanges(handle, range, max_count);
}

Task<Status> FileService::Write(Handle& handle, std::uint64_t offset, std::string_view data) {
  return context_->file_writer.Write(handle, offset, data);
}

Task<Status> FileService::ZeroRange(Handle& handle, locking::ByteRange range) {
  return context_->file_writer.ZeroRange(handle, range);
}

Task<Status> FileService::SetSize(Handle& handle, std::uint64_t size) {
  return context_->file_writer.SetSize(handle, size);
}

Task<Status> FileService::SetAllocationSize(Handle& handle, std::uint64_t size) {
  return context_->file_writer.SetAllocationSize(handle, size);
}

Task<Status> FileService::Flush(Handle& handle) { return context_->syncer.Flush(handle); }

Task<Result<Version>> FileService::ChangeLocks(Handle& handle,
                                               std::span<const LockElement> elements,
                                               records::LockWait* wait) {
  return context_->range_locker.ChangeLocks(handle, elements, wait);
}

HandleInfo FileService::GetHandleInfo(const Handle& handle) const {
  return context_->attributes.GetHandleInfo(handle);
}

Task<Result<FileInfo>> FileService::QueryInfo(Handle& handle) {
  return context_->attributes.QueryInfo(handle);
}

Task<Result<FileInfo>> FileService::QueryFinalInfo(Handle& handle) {
  return context_->handle_closer.QueryDuringSync(handle,
                                                 context_->attributes.QueryFinalInfo(handle));
}

Task<Status> FileService::SetAttributes(Handle& handle, AttributeUpdate update) {
  return context_->attributes.SetAttributes(handle, update);
}

Task<Result<std::vector<ClientAttribute>>> FileService::QueryClientAttributes(Handle& handle) {
  return context_->attributes.QueryClientAttributes(handle);
}

Task<Status> FileService::SetClientAttributes(Handle& handle,
                                              std::span<const ClientAttribute> attributes) {
  return context_->attributes.SetClientAttributes(handle, attributes);
}

Task<Result<bool>> FileService::HasExtendedAttributes(const Tree& tree) {
  return context_->attributes.HasExtendedAttributes(tree);
}

Task<Result<FileInfo>> FileService::CheckPathAccess(const Tree& tree, std::string_view path,
                                                    AccessMask access) {
  return context_->attributes.CheckPathAccess(tree, path, access);
}

Task<Result<std::optional<FileInfo>>> FileService::CheckHandleAccess(Handle& handle,
                                                                     const Tree& tree,
                                                                     bool is_creator,
                                                                     AccessMask path_access) {
  return context_->attributes.CheckHandleAccess(handle, tree, is_creator, path_access);
}

Task<Result<SpaceUsage>> FileService::GetSpaceUsage(const Tree& tree) {
  return context_->attributes.GetSpaceUsage(tree);
}

Task<Result<access::DescriptorPointer>> FileService::QueryDescriptor(Handle& handle) {
  return context_->permissions.QueryDescriptor(handle);
}

Task<Status> FileService::SetDescriptor(Handle& handle, access::DescriptorUpdate update) {
  return context_->permissions.SetDescriptor(handle, std::move(update));
}

Task<Result<access::DescriptorPointer>> FileService::QueryPathDescriptor(const Tree& tree,
                                                                         std::string_view path) {
  return context_->permissions.QueryPathDescriptor(tree, path);
}

Task<Status> FileService::SetPathDescriptor(const Tree& tree, std::string_view path,
                                            access::DescriptorUpdate update, bool inherits,
                                            std::optional<SessionId> session,
                                            ResolvedPaths* resolved) {
  return context_->permissions.SetPathDescriptor(tree, path, std::move(update), inherits, session,
                                                 resolved);
}

Task<Result<MoveCounts>> FileService::CountMoves(const Tree& tree, std::string_view path) {
  return context_->permissions.CountMoves(tree, path);
}

Task<Result<std::vector<StreamInfo>>> FileService::ListStreams(Handle& handle) {
  return context_->streams.ListStreams(handle);
}

Task<Result<ListPage>> FileService::List(Handle& handle, ListOptions options) {
  const records::RecordKey directory = GetFileKey(handle);
  auto page = co_await context_->listings.List(handle, options);
  if (page) context_->directory_leases.NoteListing(directory, *page);
  co_return page;
}

Task<Result<ListPage>> FileService::ListPath(const Tree& tree, std::string_view path,
                                             ListOptions options) {
  return context_->listings.ListPath(tree, path, options);
}

Task<Result<PathSnapshot>> FileService::TakeSnapshot(const Tree& tree, std::string_view path,
                                                     const OpenOptions& options) {
  return context_->snapshots.TakeSnapshot(tree, path, options);
}

Task<Status> FileService::Rename(Handle& handle, std::string_view new_path, bool can_replace,
                                 const Tree* caller, ResolvedPaths* resolved) {
  if (handle.stream)
    return context_->stream_renamer.RenameStream(caller != nullptr ? *caller : *handle.tree, handle,
                                                 new_path, can_replace);
  return context_->renamer.Rename(handle, new_path, can_replace, caller, resolved);
}

Task<Status> FileService::PublishFile(Handle& handle, std::string_view new_path, bool can_replace,
                                      const Tree* caller, ResolvedPaths* resolved) {
  return context_->renamer.PublishFile(handle, new_path, can_replace, caller, resolved);
}

Task<Status> FileService::CreateHardLink(Handle& handle, std::string_view new_path,
                                         bool can_replace, const Tree* caller,
                                         ResolvedPaths* resolved) {
  return context_->renamer.CreateHardLink(handle, new_path, can_replace, caller, resolved);
}

Task<Status> FileService::CreateDfsLink(const Tree& tree, DfsLink link) {
  return context_->dfs_links.CreateDfsLink(tree, std::move(link));
}

Task<Result<DfsLink>> FileService::FindDfsLink(const Tree& tree, std::string_view path) {
  return context_->dfs_links.FindDfsLink(tree, path);
}

Task<Status> FileService::CreateDirectory(const Tree& tree, std::string_view path,
                                          ResolvedPaths* resolved) {
  return ApplyToPath(*this, tree, path,
                     {.disposition = Disposition::kCreate, .kind = FileKind::kDirectory}, resolved,
                     nullptr);
}

Task<Status> FileService::DeletePath(const Tree& tree, std::string_view path,
                                     std::optional<SessionId> session, ResolvedPaths* resolved) {
  return ApplyToPath(*this, tree, path, {.access = AccessMask::kDelete, .session = session},
                     resolved, [this](Handle& handle) {
                       return context_->deleter.DeleteLink(handle,
                                                           DeletionAcknowledgement::kAfterClose);
                     });
}

Task<Status> FileService::RenamePath(const Tree& tree, std::string_view path,
                                     std::string_view new_path, bool can_replace,
                                     std::optional<SessionId> session, ResolvedPaths* resolved) {
  return ApplyToPath(*this, tree, path, {.access = AccessMask::kDelete, .session = session},
                     resolved, [=, this, &tree](Handle& handle) {
                       return Rename(handle, new_path, can_replace, &tree, resolved);
                     });
}

Task<Status> FileService::LinkPath(const Tree& tree, std::string_view path,
                                   std::string_view new_path, bool can_replace,
                                   std::optional<SessionId> session, ResolvedPaths* resolved) {
  return ApplyToPath(*this, tree, path, {.session = session}, resolved,
                     [=, this, &tree](Handle& handle) {
                       return CreateHardLink(handle, new_path, can_replace, &tree, resolved);
                     });
}

Task<Result<std::uint64_t, std::string>> FileService::DiagnoseShare(TreeOptions options,
                                                                    bool should_probe) {
  ShareAddress address{NormalizeRootPath(options.root_path), options.file_system_id,
                       options.volume};
  const auto diagnosis = co_await context_->roots.DiagnoseShare(std::move(address), should_probe);
  co_return diagnosis.map_error([](const ShareError& error) { return error.message; });
}

Task<Result<VolumeUse, std::string>> FileService::FindVolumeUse(VolumeUseQuery query) {
  return context_->roots.GetUsers().FindVolumeUse(std::move(query));
}

bool FileService::IsVolumeGuardIntact(std::uint64_t guard_id) {
  return context_->roots.GetUsers().IsGuardIntact(guard_id);
}

void FileService::DiscardCachedEntries(std::uint32_t file_system_id) {
  context_->roots.ExpireRoots(file_system_id);
  context_->names.DiscardVolume(file_system_id);
  context_->paths.DiscardVolume(file_system_id);
  context_->directory_descriptors.DiscardAllDescriptors();
  context_->data_cache.DiscardAllFiles();
  context_->notifier.OverflowLocalWatches();
  context_->directory_leases.BreakAllLeases();
}

void FileService::LimitCacheAges(const std::map<std::string, Duration, std::less<>>& limits) {
  bool has_changed_tree = false;
  context_->handles.VisitHandles([&](const Handle& handle) {
    CountBulkStep();
    const TreeOptions& options = handle.tree->options;
    const std::string_view path = options.root_path;
    const auto limit = limits.find(path.substr(0, path.size() - options.path_in_share.size()));
    if (limit == limits.end() ||
        (options.max_cache_age <= limit->second && !options.is_storage_exclusive))
      return;
    options.max_cache_age = std::min(options.max_cache_age, limit->second);
    options.is_storage_exclusive = false;
    has_changed_tree = true;
  });
  if (has_changed_tree) context_->directory_leases.BreakAllLeases();
}

DirectoryLeases& FileService::GetDirectoryLeases() { return context_->directory_leases; }

std::string FileService::GetStorageError(NodeId node) const {
  return context_->roots.GetStorageError(node);
}

std::size_t FileService::GetHandleCount() const { return context_->handles.GetSize(); }

records::LockService& FileService::GetLockService() { return context_->locks; }

DelayedDeletions& FileService::GetDelayedDeletions() { return context_->delayed_deletions; }

intent_log::IntentLog& FileService::GetIntentLog() { return context_->intent_log; }

Calendar& FileService::GetCalendar() { return context_->calendar; }

RecycleBin& FileService::GetRecycleBin() { return context_->recycle_bin; }

CacheOwners& FileService::GetCacheOwners() { return context_->cache_owners; }

const HandleTransfer& FileService::GetHandleTransfer() const { return context_->transfer; }

ActivityProfiler& FileService::GetProfiler() { return context_->profiler; }

}  // namespace godwit::files
