// Opens, closes and deletes named streams.

#include "effects/interruption.h"
#include "file_store/hidden_links.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/io/durability.h"
#include "files/open/open_rules.h"
#include "files/streams/streams.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/deletion.h"
#include "namespace/transactions/deletion_request.h"

namespace godwit::files {
namespace {

using locking::Access;
using notification::Action;

// The rights that apply to the stream. The others apply to its file.
constexpr AccessMask kStreamRights = AccessMask::kReadData | AccessMask::kWriteData |
                                     AccessMask::kAppendData | AccessMask::kExecute |
                                     AccessMask::kDelete;

constexpr AccessMask kStreamModifyingRights = AccessMask::kWriteData | AccessMask::kAppendData |
                                              AccessMask::kDelete | AccessMask::kMaximumAllowed;

OpenOptions MakeFileOptions(const OpenOptions& options) {
  OpenOptions file{
      .access = options.access & AccessMask::kFileAll & ~kStreamRights,
      .disposition = CanCreate(options.disposition) ? Disposition::kOpenIf : Disposition::kOpen,
      .is_created_read_only = options.is_created_read_only,
      .dos_attributes = options.dos_attributes,
      .descriptor = options.descriptor,
      .client_attributes = options.client_attributes,
      .needs_maximal_access = true,
      .is_for_stream = true,
      .can_modify_stream = options.disposition != Disposition::kOpen ||
                           HasAny(options.access, kStreamModifyingRights),
      .session = options.session,
      .break_wait = options.break_wait};
  // MS-FSA 2.1.5.1.2.1
  if (GetInitialAccess(options) != Access::kNone && !HasAny(options.share, Access::kDelete)) {
    file.access |= AccessMask::kStreamData;
    file.share = Access::kRead | Access::kWrite;
  }
  return file;
}

// One attempt to open a stream of a file that is open. It fails with kRetry during a recovery.
class StreamOpenAttempt {
 public:
  // `available` are the rights that the file's permissions give.
  StreamOpenAttempt(Context& context, AttemptSequence& attempts, const OpenResult& file,
                    const OpenOptions& options, AccessMask available)
      : context_(context),
        attempts_(attempts),
        file_(file),
        handle_(*file.handle),
        options_(options),
        available_(available) {}

  Task<Result<OpenResult>> Run() {
    // Explorer asks for absent streams of most files, so that answer takes no lock.
    if (!CanCreate(options_.disposition) || options_.disposition == Disposition::kOpenIf) {
      if (const Status status = co_await LookUpStream(); status != Status::kSuccess)
        co_return Fail(status);
    }
    // An exclusive lock would delay other readers if this node became silent.
    const bool is_shared = stored_ && !IsTruncating(options_.disposition);
    auto lock = co_await AwaitInterruptibly(
        LockAttributes(context_, handle_,
                       is_shared ? locking::RangeMode::kShared : locking::RangeMode::kExclusive));
    if (!lock) co_return Fail(lock.error());
    if (const Status status = co_await LookUpStream(); status != Status::kSuccess)
      co_return Fail(status);
    if (is_shared && !stored_) co_return Fail(Status::kRetry);
    const CreateAction action =
        stored_ ? GetActionOnExistingFile(options_.disposition) : CreateAction::kCreated;
    if (action != CreateAction::kOpened && !HasAny(available_, AccessMask::kWriteData))
      co_return Fail(Status::kAccessDenied);

    const Access initial_access = GetInitialAccess(options_);
    const records::OpenRequest request{.mode = {initial_access, options_.share},
                                       .session = options_.session};
    const records::RecordKey key = GetStreamKey(handle_, options_.stream_name);
    const auto grant = co_await context_.locks.Open(key, request);
    if (!grant) co_return Fail(grant.error());
    // The grant can have followed the loss of the stream's deletion.
    if (const Status status = attempts_.CheckRecovery({GetFileKey(handle_)});
        status != Status::kSuccess) {
      lock = records::ScopedLock();  // The last close of a deleted stream needs it.
      std::ignore = co_await context_.locks.Close(
          *grant->claim, std::bind_front(TryRemoveOrphanedLink, std::ref(context_), key));
      co_return Fail(status);
    }
    handle_.stream = std::make_unique<StreamState>(
        StreamState{.claim = grant->claim,
                    .name = stored_ ? stored_->name : std::string(options_.stream_name),
                    .access = options_.access & kStreamRights,
                    .share = options_.share});
    if (options_.is_delete_on_close) {
      if (const auto token = co_await BeginEffect(); !token) co_return Fail(token.error());
    }
    if (action != CreateAction::kOpened) {
      if (const Status status = co_await StoreEmptyStream(); status != Status::kSuccess)
        co_return Fail(status);
    }
    if (const Access access = GetAccessClasses(options_.access); access != initial_access)
      co_await context_.locks.ReduceAccess(*grant->claim, access);
    handle_.stream->is_delete_on_close = options_.is_delete_on_close;
    handle_.is_write_through = options_.is_write_through;
    co_return OpenResult{
        &handle_, action, grant->version,
        ToStreamInfo(file_.info, action == CreateAction::kOpened ? stored_->size : 0),
        file_.maximal_access};
  }

 private:
  // Sets `stored_`, and checks the disposition.
  Task<Status> LookUpStream() {
    auto found = co_await RunAttributeJob(
        context_, handle_,
        [this](const ExtendedAttributes& file) -> SystemResult<std::optional<StreamInfo>> {
          if (!file.CanListKeys() && CanCreate(options_.disposition))
            return Fail(std::errc::operation_not_supported);
          const auto name = FindStream(file, options_.stream_name);
          if (!name) return std::nullopt;
          return ReadStream(file, *name).map([&](const std::string& data) {
            return StreamInfo{*name, data.size()};
          });
        });
    if (!found) co_return found.error();
    stored_ = *std::move(found);
    if (!stored_ && !CanCreate(options_.disposition)) co_return Status::kObjectNameNotFound;
    if (!stored_ || options_.disposition != Disposition::kCreate) co_return Status::kSuccess;
    const Status status =
        co_await context_.locks.ProbeOpen(GetStreamKey(handle_, options_.stream_name), {});
    co_return status == Status::kSuccess ? Status::kObjectNameCollision : status;
  }

  Task<Status> StoreEmptyStream() {
    StreamState& stream = *handle_.stream;
    const auto written = co_await RunAttributeChange(
        context_, handle_,
        [&](const ExtendedAttributes& file) { return WriteStream(file, stream.name, ""); });
    if (!written) co_return written.error();
    context_.descriptors.MarkStreamWritten(handle_);
    co_await ReportStreamChange(context_, handle_, stream.name,
                                stored_ ? Action::kStreamModified : Action::kStreamAdded);
    co_return Status::kSuccess;
  }

  Context& context_;
  AttemptSequence& attempts_;
  const OpenResult& file_;
  Handle& handle_;
  const OpenOptions& options_;
  AccessMask available_;
  std::optional<StreamInfo> stored_;
};

Task<Result<OpenResult>> OpenStreamOfFile(Context& context, const OpenResult& file,
                                          OpenOptions options) {
  Handle& handle = *file.handle;
  if (handle.is_special_file) co_return Fail(Status::kAccessDenied);
  const AccessMask available =
      file.action == CreateAction::kCreated ? AccessMask::kFileAll : file.maximal_access;
  const bool is_read_only =
      file.info.is_read_only && !file.info.is_directory && file.action != CreateAction::kCreated;
  const AccessMask usable =
      is_read_only ? available & ~(AccessMask::kWriteData | AccessMask::kAppendData) : available;
  if (!HasAll(usable, options.access & kStreamRights)) co_return Fail(Status::kAccessDenied);
  if (options.is_delete_on_close && is_read_only) co_return Fail(Status::kCannotDelete);
  if (HasAny(options.access, AccessMask::kMaximumAllowed)) {
    options.access |= usable;
    handle.access |= usable & ~kStreamRights;
  }

  const HandleTable::Call call(context.handles, handle);
  for (AttemptSequence attempts(context);; co_await attempts.WaitForNextAttempt()) {
    const bool has_abandoned_handle = context.abandoned.HasHandle(GetFileKey(handle));
    auto opened = co_await StreamOpenAttempt(context, attempts, file, options, usable).Run();
    // The cause can be a handle that no client holds.
    if (has_abandoned_handle && !opened &&
        (opened.error() == Status::kSharingViolation || opened.error() == Status::kDeletePending)) {
      opened = Fail(attempts.RetryAfterPendingCloses(GetFileKey(handle)));
    }
    if (opened || handle.stream || !attempts.ShouldRepeat(opened.error())) co_return opened;
  }
}

Task<Status> RemoveDeletedStream(Context& context, Handle& handle, const StreamState& stream,
                                 const locking::LinkState& link) {
  const std::string& name = stream.name;
  const records::RecordKey key = GetStreamKey(handle, name);
  const records::ScopedLock lock = co_await LockAttributes(context, handle);
  const auto removed = co_await RunAttributeChange(
      context, handle, [&](const ExtendedAttributes& file) { return RemoveStream(file, name); });
  // kRetry continues the removal in the background.
  if (!removed && IsTransientFailure(removed.error())) co_return Status::kRetry;
  if (removed) {
    co_await ReportStreamChange(context, handle, name, Action::kStreamRemoved);
    if (co_await SyncThroughNewDescriptor(context, handle) != Status::kSuccess)
      co_return Status::kRetry;
  }
  co_await RemoveStreamLink(context, key, DecodeRemovalTarget(link));
  co_return removed ? Status::kSuccess : removed.error();
}

}  // namespace

// A file's own key has no hash, and the hash of a name lock is odd.
records::RecordKey GetStreamKey(const Handle& handle, std::string_view name) {
  records::RecordKey key = GetFileKey(handle);
  key.name_hash = static_cast<std::uint32_t>(HashName(name)) << 2U | 2U;
  return key;
}

Task<Result<OpenResult>> OpenStream(FileService& service, Context& context, const Tree& tree,
                                    std::string_view path, OpenOptions options) {
  if (options.kind == FileKind::kDirectory) co_return Fail(Status::kNotADirectory);
  if (const Status status = CheckOptions(tree, options); status != Status::kSuccess)
    co_return Fail(status);
  const auto file = co_await service.Open(tree, path, MakeFileOptions(options));
  if (!file) co_return file;
  const auto opened = co_await OpenStreamOfFile(context, *file, options);
  if (!opened) std::ignore = co_await service.Close(*file->handle);
  co_return opened;
}

Task<Status> CloseStream(Context& context, Handle& handle) {
  const HandleTable::Call call(context.handles, handle);
  const StreamState& stream = *handle.stream;
  Status status = Status::kSuccess;
  if (stream.is_delete_on_close)
    status = co_await RequestStreamDeletion(context, handle, DeletionAcknowledgement::kAfterClose);
  const bool is_stream_kept = !stream.is_delete_on_close || status == Status::kDiskFull;
  if (is_stream_kept && stream.IsDirty() && !handle.is_abandoned) {
    const Status sync_status = co_await SyncStream(context, handle);
    if (sync_status != Status::kSuccess) status = sync_status;
  }
  if (status == Status::kSuccess) status = handle.sync_status;
  context.descriptors.RemoveStream(handle);
  const std::unique_ptr<StreamState> closing = std::move(handle.stream);
  const Status removal_status =
      co_await context.locks.Close(*closing->claim, [&](const locking::LinkState& link) {
        return RemoveDeletedStream(context, handle, *closing, link);
      });
  co_return status == Status::kSuccess ? removal_status : status;
}

Task<Status> SetStreamDeletePending(Context& context, Handle& handle, bool is_delete_pending) {
  if (!HasAny(handle.stream->access, AccessMask::kDelete)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context.handles, handle);
  if (!is_delete_pending) {
    // A handle that deletes on close has not synced its changes.
    const Status status = co_await CancelStreamDeletion(context, handle);
    co_return status == Status::kSuccess ? co_await SyncStream(context, handle) : status;
  }
  const auto info = co_await RunAttributeJob(context, handle, ReadFileInfo);
  if (!info) co_return info.error();
  if (info->is_read_only && !info->is_directory) co_return Status::kCannotDelete;
  co_return co_await RequestStreamDeletion(context, handle, DeletionAcknowledgement::kImmediate);
}

Task<Status> RemoveOrphanedStream(Context& context, const Handle& file,
                                  const proto::RemovalTarget& target) {
  const records::ScopedLock lock = co_await LockAttributes(context, file);
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(file));
  co_await permit.Acquire();
  std::vector paths{
      target.opened_path(),
      GetStreamLinkPath(target.root_path(), GetStreamKey(file, target.stream_name()))};
  auto location = co_await context.locator.SearchPaths(file, std::move(paths), OpenMode::kRead);
  if (!location) co_return location.error();
  const EntryClaim claim =
      co_await context.claims.ClaimEntry(location->parent.GetKey(), location->GetName());
  const SystemResult<> removed =
      co_await context.storage.Run(GetJobKey(file), [&](FileSystem& file_system) {
        return ExtendedAttributes::List(file_system, *location->descriptor)
            .and_then([&](const ExtendedAttributes& attributes) {
              return RemoveStream(attributes, target.stream_name());
            });
      });
  if (!removed) co_return ToStatus(removed);
  const SystemResult<> synced = co_await context.storage.Run(
      GetJobKey(file),
      [&](FileSystem& file_system) { return file_system.SyncFile(*location->descriptor); });
  // The error can concern the unsynced writes of the file's handles.
  if (!synced) co_await context.lost_writes.ReportLoss(GetFileKey(file), synced.error());
  context.descriptors.CloseLater(file, std::move(location->descriptor));
  co_return ToStatus(synced);
}

}  // namespace godwit::files
