#include "files/streams/stream_opener.h"

#include "effects/interruption.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/abandoned_handles.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/open/file_opener.h"
#include "files/open/lease_options.h"
#include "files/open/open_rules.h"
#include "files/streams/stream_data.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/link_remover.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"
#include "records/lock_service.h"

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
      .parent_lease = options.parent_lease,
      .break_wait = options.break_wait};
  // MS-FSA 2.1.5.1.2.1
  if (GetInitialAccess(options) != Access::kNone && !HasAny(options.share, Access::kDelete)) {
    file.access |= AccessMask::kStreamData;
    file.share = Access::kRead | Access::kWrite;
  }
  return file;
}

}  // namespace

// One attempt to open a stream of a file that is open. It fails with kRetry during a recovery.
class StreamOpener::Attempt {
 public:
  // `available` are the rights that the file's permissions give.
  Attempt(StreamOpener& owner, AttemptSequence& attempts, const OpenResult& file,
          const OpenOptions& options, AccessMask available)
      : owner_(owner),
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
    auto lock = co_await AwaitInterruptibly(owner_.attribute_jobs_.LockAttributes(
        handle_, is_shared ? locking::RangeMode::kShared : locking::RangeMode::kExclusive));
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
                                       .session = options_.session,
                                       .lease = MakeLeaseOptions(options_)};
    const records::RecordKey key = GetStreamKey(handle_, options_.stream_name);
    const auto grant = co_await owner_.locks_.Open(key, request);
    if (!grant) co_return Fail(attempts_.HandleRecordStatus(grant.error()));
    // The grant can have followed the loss of the stream's deletion.
    if (const Status status = attempts_.CheckRecovery({GetFileKey(handle_)});
        status != Status::kSuccess) {
      lock = records::ScopedLock();  // The last close of a deleted stream needs it.
      std::ignore = co_await owner_.locks_.Close(
          *grant->claim,
          std::bind_front(&LinkRemover::TryRemoveOrphanedLink, &owner_.remover_, key));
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
      const auto reservation = co_await owner_.locks_.ReserveRange(
          *grant->claim, {locking::MakeUnboundedRange(0), locking::RangeMode::kResize});
      if (!reservation) co_return Fail(reservation.error());
      if (const Status status = co_await StoreEmptyStream(); status != Status::kSuccess)
        co_return Fail(status);
    }
    if (const Access access = GetAccessClasses(options_.access); access != initial_access)
      co_await owner_.locks_.ReduceAccess(*grant->claim, access);
    if (grant->claim->awaits_lease)
      co_await records::WaitForCachingClaim(owner_.locks_.GetLeases(), GetFileKey(handle_));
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
    auto found = co_await owner_.attribute_jobs_.RunAttributeJob(
        handle_, [this](const ExtendedAttributes& file) -> SystemResult<std::optional<StreamInfo>> {
          const auto name = FindStream(file, options_.stream_name);
          if (!name) return Fail(name.error());
          if (!*name && !file.CanListKeys() && CanCreate(options_.disposition))
            return Fail(std::errc::operation_not_supported);
          if (!*name) return std::nullopt;
          return ReadStreamSize(file, **name).map([&](std::uint64_t size) {
            return StreamInfo{**name, size};
          });
        });
    if (!found) co_return found.error();
    stored_ = *std::move(found);
    if (!stored_ && !CanCreate(options_.disposition)) co_return Status::kObjectNameNotFound;
    if (!stored_ || options_.disposition != Disposition::kCreate) co_return Status::kSuccess;
    const Status status =
        co_await owner_.locks_.ProbeOpen(GetStreamKey(handle_, options_.stream_name), {});
    co_return status == Status::kSuccess ? Status::kObjectNameCollision : status;
  }

  Task<Status> StoreEmptyStream() {
    StreamState& stream = *handle_.stream;
    const auto written = co_await owner_.attribute_jobs_.RunAttributeChange(
        handle_,
        [&](const ExtendedAttributes& file) { return WriteStream(file, stream.name, ""); });
    if (!written) co_return written.error();
    owner_.descriptors_.MarkStreamWritten(handle_);
    co_await owner_.reporter_.ReportStreamChange(
        handle_, stream.name, stored_ ? Action::kStreamModified : Action::kStreamAdded);
    co_return Status::kSuccess;
  }

  StreamOpener& owner_;
  AttemptSequence& attempts_;
  const OpenResult& file_;
  Handle& handle_;
  const OpenOptions& options_;
  AccessMask available_;
  std::optional<StreamInfo> stored_;
};

Task<Result<OpenResult>> StreamOpener::OpenStreamOfFile(const OpenResult& file,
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

  const HandleTable::Call call(handles_, handle);
  for (AttemptSequence attempts(retries_, options.break_wait);;
       co_await attempts.WaitForNextAttempt()) {
    const bool has_abandoned_handle = abandoned_.HasHandle(GetFileKey(handle));
    auto opened = co_await Attempt(*this, attempts, file, options, usable).Run();
    // The cause can be a handle that no client holds.
    if (has_abandoned_handle && !opened &&
        (opened.error() == Status::kSharingViolation || opened.error() == Status::kDeletePending)) {
      opened = Fail(attempts.RetryAfterPendingCloses(GetFileKey(handle)));
    }
    if (opened || handle.stream || !attempts.ShouldRepeat(opened.error())) co_return opened;
  }
}

Task<Result<OpenResult>> StreamOpener::OpenStream(const Tree& tree, std::string_view path,
                                                  OpenOptions options) {
  if (options.kind == FileKind::kDirectory) co_return Fail(Status::kNotADirectory);
  if (const Status status = CheckOptions(tree, options); status != Status::kSuccess)
    co_return Fail(status);
  const auto file = co_await opener_.Open(tree, path, MakeFileOptions(options));
  if (!file) co_return file;
  const auto opened = co_await OpenStreamOfFile(*file, options);
  if (!opened) std::ignore = co_await handle_closer_.Close(*file->handle);
  co_return opened;
}

}  // namespace godwit::files
