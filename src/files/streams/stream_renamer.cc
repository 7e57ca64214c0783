#include "files/streams/stream_renamer.h"

#include <absl/cleanup/cleanup.h>

#include "effects/interruption.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_table.h"
#include "files/io/handle_syncer.h"
#include "files/io/replaced_files.h"
#include "files/streams/stream_data.h"
#include "namespace/transactions/link_remover.h"
#include "records/leases/lease_breaker.h"

namespace godwit::files {
namespace {

using locking::Access;
using records::Caching;

const records::OpenRequest kExclusiveOpen{.mode = {Access::kAll, Access::kNone}};

}  // namespace

Task<Status> StreamRenamer::RenameStream(const Tree& tree, Handle& handle,
                                         std::string_view new_path, bool can_replace) {
  const auto parts = ParseStreamPath(new_path);
  if (!parts) co_return Status::kObjectNameInvalid;
  if (!parts->file.empty() || parts->stream.empty()) co_return Status::kNotSupported;
  if (tree.options.is_read_only || !HasAny(handle.stream->access, AccessMask::kDelete))
    co_return Status::kAccessDenied;
  const HandleTable::Call call(handles_, handle);
  // An earlier rename replaces the stream's claim. A later one is refused because of `call`.
  if (handle.is_unlocking && !co_await handles_.WaitForUnlock(handle)) co_return Status::kWithdrawn;
  Status status = co_await BreakLeases(handle, GetStreamKey(handle, parts->stream));
  if (status != Status::kSuccess) co_return status;
  if (handle.call_count > 1 || handle.stream->claim->HasLocks())
    co_return Status::kSharingViolation;

  // That holds back the requests that use the stream's claim.
  handle.is_unlocking = true;
  const absl::Cleanup resume_requests = [&] {
    handle.is_unlocking = false;
    handles_.NotifyProgress();
  };
  const auto lock = co_await AwaitInterruptibly(attribute_jobs_.LockAttributes(handle));
  if (!lock) co_return lock.error();
  co_return co_await MoveStream(handle, std::string(parts->stream), can_replace);
}

Task<Status> StreamRenamer::BreakLeases(Handle& handle, const records::RecordKey& target) {
  records::HandleClaim& claim = *handle.stream->claim;
  Status status = co_await locks_.BreakHandleLeases(claim);
  if (status != Status::kSuccess) co_return status;
  records::BreakWait wait(claim.session);
  locks_.GetLeaseBreaker().StartBreak(claim.file->key, {Caching::kAll, Caching::kAll}, {}, &wait);
  do {
    status = co_await locks_.WaitForLeaseBreak(wait);
    if (status != Status::kSuccess || target == claim.file->key) co_return status;
    status = co_await locks_.BreakCachedBlockers(target, kExclusiveOpen, wait);
  } while (wait.IsPending());
  co_return status == Status::kWithdrawn ? status : Status::kSuccess;
}

Task<Status> StreamRenamer::MoveStream(Handle& handle, std::string new_name, bool can_replace) {
  StreamState& stream = *handle.stream;
  bool is_only_open = false;
  Status status = co_await locks_.UpdateLinkBeforeClose(*stream.claim, {.is_withdrawable = true},
                                                        &is_only_open);
  if (status != Status::kSuccess) co_return status;
  if (!is_only_open) co_return Status::kSharingViolation;
  if (locks_.FindLinkState(*stream.claim)->is_delete_pending) co_return Status::kDeletePending;
  status = co_await replaced_files_.CheckFileIsNamed(handle);
  if (status != Status::kSuccess) co_return status;
  const auto replaced_name = co_await attribute_jobs_.RunAttributeJob(
      handle, [&](const ExtendedAttributes& file) -> SystemResult<std::optional<std::string>> {
        const auto info = ReadFileInfo(file);
        if (!info) return Fail(info.error());
        if (info->is_read_only && !info->is_directory) return Fail(std::errc::permission_denied);
        return FindStream(file, new_name);
      });
  if (!replaced_name) co_return replaced_name.error();
  if (new_name == stream.name) co_return Status::kSuccess;
  const records::RecordKey key = GetStreamKey(handle, new_name);
  if (*replaced_name == stream.name) co_return co_await MoveData(handle, new_name, std::nullopt);
  if (*replaced_name && !can_replace) co_return Status::kObjectNameCollision;

  status = co_await locks_.ProbeOpen(key, kExclusiveOpen);
  if (status == Status::kSuccess && *replaced_name) status = co_await locks_.BreakReadLeases(key);
  if (status != Status::kSuccess)
    co_return status == Status::kSharingViolation ? Status::kAccessDenied : status;
  const auto grant = co_await locks_.Open(
      key, {.mode = stream.claim->open.mode, .session = stream.claim->session});
  if (!grant) co_return grant.error();
  status = co_await MoveData(handle, new_name, *replaced_name);
  records::HandleClaim* unused_claim = grant->claim;
  if (stream.name == new_name) std::swap(stream.claim, unused_claim);
  // Neither stream is delete-pending, so this close needs no attribute lock.
  std::ignore = co_await locks_.Close(
      *unused_claim,
      std::bind_front(&LinkRemover::TryRemoveOrphanedLink, &remover_, unused_claim->file->key));
  co_return status;
}

// The handle has the new name once that has the data.
Task<Status> StreamRenamer::MoveData(Handle& handle, const std::string& new_name,
                                     const std::optional<std::string>& replaced_name) {
  const std::string old_name = handle.stream->name;
  const auto copied = co_await attribute_jobs_.RunAttributeChange(handle, [&](const auto& file) {
    return BeginStreamRename(file, old_name, new_name, replaced_name.value_or(""));
  });
  if (!copied) co_return copied.error();
  handle.stream->name = new_name;
  co_await reporter_.ReportStreamChange(handle, new_name, notification::Action::kStreamAdded);
  // Any other status would deny that the new name exists.
  descriptors_.MarkStreamWritten(handle);
  if (co_await syncer_.SyncStream(handle) != Status::kSuccess) co_return Status::kUnexpectedIoError;
  const auto removed = co_await attribute_jobs_.RunAttributeChange(handle, CompleteStreamRename);
  co_await reporter_.ReportStreamChange(handle, old_name, notification::Action::kStreamRemoved);
  descriptors_.MarkStreamWritten(handle);
  const bool is_durable = removed && co_await syncer_.SyncStream(handle) == Status::kSuccess;
  co_return is_durable ? Status::kSuccess : Status::kUnexpectedIoError;
}

}  // namespace godwit::files
