#include "sessions/handle_opener.h"

#include <fmt/format.h>

#include "file_store/access_rules.h"
#include "files/directories/directory_leases.h"
#include "files/handles/handle.h"
#include "files/io/cache_owners.h"
#include "files/open/open_rules.h"
#include "records/leases/lease_breaker.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {
namespace {

// Returns true if the open uses the backup or restore privilege for more than reading attributes,
// which Windows does with backup intent for each file that it displays.
bool IsAuditedBackupOpen(const files::Tree& tree, const files::OpenOptions& options) {
  using enum files::AccessMask;
  return files::SelectTree(tree, options.access).token->GetOptions().has_backup_intent &&
         (options.disposition != files::Disposition::kOpen ||
          HasAny(options.access, ~(kReadAttributes | kSynchronize | kBackupIntent)));
}

std::string DescribeBackupOpen(files::AccessMask access, files::CreateAction action) {
  std::string detail =
      fmt::format("access:{:#x}", ToInteger(access & ~files::AccessMask::kBackupIntent));
  if (action == files::CreateAction::kOpened) return detail;
  return detail + (action == files::CreateAction::kCreated ? " created" : " overwritten");
}

bool RequestsDirectoryLease(const files::Handle& handle, const records::LeaseRequest* request) {
  return handle.is_directory && !handle.stream && handle.claim->awaits_lease &&
         HasAny(request->caching, records::Caching::kRead);
}

// The client caches the directory's times, so they are read again once changes are reported.
Task<files::DirectoryLeases::Period> PrepareDirectoryLease(files::FileService& files,
                                                           files::OpenResult& opened) {
  const auto period = co_await files.GetDirectoryLeases().PrepareGrant(*opened.handle);
  if (period == files::DirectoryLeases::Period()) co_return period;
  const auto info = co_await files.QueryInfo(*opened.handle);
  if (!info) co_return files::DirectoryLeases::Period();
  opened.info = *info;
  co_return period;
}

}  // namespace

Task<Result<OpenedFile>> HandleOpener::Open(TreeId tree_id, std::string_view path,
                                            files::OpenOptions options,
                                            NativeOpenOptions native_options, bool is_replayable) {
  records::BreakWait own_wait(session_.id);
  if (options.break_wait == nullptr) options.break_wait = &own_wait;
  PendingOpen pending{{}, tree_id, options.break_wait, native_options.request_id};
  pending_opens_.push_back(pending);
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return Fail(tree.error());
  if (pending.interruption) co_return Fail(*pending.interruption);
  if (handles_.GetCount() >= session_.limits.max_handle_count ||
      !session_.charge.CheckAvailable(Resource::kHandles, 1)) {
    co_return Fail(Status::kInsufficientResources);
  }
  const OperationTracker::Scope change(session_.path_changes, ToInteger(tree_id));
  options.session = session_.id;
  const auto make_event = [&](std::string_view type) {
    return auditor_.MakeEvent(type, tree_id, **tree, path);
  };
  std::optional<audit::Event> backup_open;
  if (IsAuditedBackupOpen(**tree, options)) backup_open = make_event("backup_open");
  std::optional<audit::Event> creation;
  if (options.disposition != files::Disposition::kOpen) creation = make_event(audit::kCreateType);
  std::optional<audit::Event> deletion;
  if (options.is_delete_on_close || native_options.is_temporary) {
    deletion = make_event("delete");
    if (options.is_delete_on_close) deletion->detail = "on close";
  }
  Result<files::OpenResult> opened;
  files::DirectoryLeases::Period directory_period{};
  {
    ShareStatistics::Operation operation = trees_.StartOperation(tree_id, options.break_wait);
    const RequestWithdrawer::Condition is_cancelled = [&] {
      return session_.is_abandoned || pending.break_wait->IsCancelled() ||
             !trees_.Contains(tree_id);
    };
    Interruption interruption = withdrawer_.MakeInterruption(is_cancelled);
    opened = co_await files_.Open(**tree, path, options).WithInterruption(&interruption);
    if (IsWithdrawn(opened) && is_cancelled()) opened = Fail(Status::kCancelled);
    if (opened && RequestsDirectoryLease(*opened->handle, options.lease))
      directory_period =
          co_await PrepareDirectoryLease(files_, *opened).WithInterruption(&interruption);
    operation.Complete();
  }
  files::ResolvedPaths resolved;
  if (opened && (backup_open || creation || deletion))
    resolved.path = files_.GetHandleInfo(*opened->handle).path;
  for (std::optional<audit::Event>* event : {&backup_open, &creation, &deletion}) {
    if (!*event) continue;
    // The path of a stream's handle has its name.
    if (!options.stream_name.empty()) (*event)->path.append(":").append(options.stream_name);
    SessionAuditor::ApplyResolvedPaths(**tree, resolved, **event);
  }
  if (opened && backup_open) {
    backup_open->detail = DescribeBackupOpen(options.access, opened->action);
    auditor_.RecordEvent(*std::move(backup_open));
  }
  const bool has_changed_file = opened && opened->action != files::CreateAction::kOpened;
  if (has_changed_file && creation) {
    if (opened->action != files::CreateAction::kCreated) {
      creation->type = audit::kWriteType;
      creation->detail = "overwritten";
    } else if (opened->handle->is_directory && !opened->handle->stream) {
      creation->detail = "directory";
    }
    auditor_.RecordEvent(*std::move(creation));
  } else if (!opened && creation) {
    auditor_.RecordRefusal(tree_id, **tree, path, opened.error());
    if (opened.error() == Status::kUnexpectedIoError)
      std::ignore = auditor_.RecordChange(*std::move(creation), opened.error());
  }
  creation.reset();
  if (opened && !has_changed_file && options.is_delete_on_close &&
      (*tree)->options.recycle_days > 0) {
    const Status status =
        co_await withdrawer_.RunWithdrawable(files_.PrepareDeleteOnClose(*opened->handle), tree_id);
    if (status != Status::kSuccess) {
      opened->handle->is_delete_on_close = false;
      std::ignore = co_await files_.Close(*opened->handle);
      opened = Fail(status);
    }
  }
  if (opened && native_options.is_temporary) {
    const Status status = co_await withdrawer_.RunWithdrawable(
        files_.SetDeletePending(*opened->handle, true), tree_id);
    // Without its intent, as on a full volume, the file remains only after a crash of all nodes.
    if (status == Status::kCancelled && session_.has_ended) {
      opened->handle->is_delete_on_close = true;  // Its close follows below.
    } else if (status != Status::kSuccess &&
               !files_.GetHandleInfo(*opened->handle).is_delete_pending) {
      std::ignore = co_await files_.Close(*opened->handle);
      std::ignore = co_await files_.DeletePath(**tree, path);
      opened = Fail(status);
    }
  }
  records::LeaseTable& leases = files_.GetLockService().GetLeases();
  records::LeaseRequest lease = options.lease != nullptr ? *options.lease : records::LeaseRequest();
  std::uint32_t grant_id = files::kInvalidGrantId;
  if (opened && lease.is_key_of_inode)
    grant_id = co_await files_.GetCacheOwners().PrepareGrant(*opened, lease);
  // Nothing revokes this deletion, and the close can happen on another node, without a client.
  if (opened && deletion) auditor_.RecordEvent(*std::move(deletion));
  if (opened && options.lease != nullptr &&
      records::MayGainWriteCaching(leases, *opened->handle->claim, lease)) {
    lease.file_size = opened->info.size;
    co_await durable_table_.PrepareWriteCaching(*opened->handle->claim, lease);
  }
  if (!lease_.CanAnswerAtOnce()) co_await lease_.WaitUntilValid();

  const bool is_connected = trees_.Contains(tree_id);
  if (!opened) {
    if (opened.error() != Status::kCancelled) co_return Fail(opened.error());
    if (!is_connected) co_return Fail(Status::kNetworkNameDeleted);
    co_return Fail(pending.interruption.value_or(Status::kCancelled));
  }
  // A replay would collide with this file. It can execute any other open again.
  const bool is_kept = session_.has_ended && !session_.is_force_closed && is_replayable &&
                       opened->action == files::CreateAction::kCreated;
  if (!is_connected && !is_kept) {
    session_.environment.counters.Increment("sessions.opens_after_disconnect");
    files_.AbandonHandle(*opened->handle);
    std::ignore = co_await files_.Close(*opened->handle);
    co_return Fail(Status::kNetworkNameDeleted);
  }
  OpenedFile file{handles_.AllocateId(), opened->action, opened->version, opened->info,
                  opened->maximal_access};
  file.grant_id = grant_id;
  handles_.Add(file.handle_id, *opened->handle, tree_id, path.size());
  if (has_changed_file)
    handles_.GetEntry(file.handle_id).audited_change = HandleTable::Change::kData;
  if (options.lease != nullptr) {
    const bool needs_lease =
        opened->handle->claim->awaits_lease && lease.lost_cache != records::LostCache::kNone;
    lease.file_size = opened->info.size;
    if (lease.max_change_time && opened->info.change_time > *lease.max_change_time)
      lease.caching = lease.caching & records::Caching::kRead;
    if (opened->handle->is_directory && !opened->handle->stream) {
      const bool is_watched =
          files_.GetDirectoryLeases().ConfirmGrant(*opened->handle, directory_period);
      lease.caching =
          is_watched ? lease.caching - records::Caching::kWrite : records::Caching::kNone;
    }
    file.lease = records::GrantLease(
        leases, {&GetDataClaim(*opened->handle), ToInteger(file.handle_id)}, lease);
    durable_table_.StoreBackups(*opened->handle->claim);
    // Only a lease can refuse the writes that the client has cached under the lost one.
    if (needs_lease && !file.lease) {
      std::ignore = co_await closer_.Close(file.handle_id);
      co_return Fail(Status::kInvalidParameter);
    }
  }
  co_return file;
}

void HandleOpener::Cancel(RequestId request_id) {
  for (PendingOpen& open : pending_opens_) {
    if (open.request_id != request_id) continue;
    open.interruption = Status::kCancelled;
    open.break_wait->Cancel();
  }
}

void HandleOpener::InterruptBreakWaits(bool is_urgent) {
  for (PendingOpen& open : pending_opens_) {
    if (open.interruption || !open.break_wait->IsPending()) continue;
    open.interruption = Status::kRetry;
    open.break_wait->Cancel();
  }
  files_.GetLockService().GetLeaseBreaker().CancelWaits(session_.id,
                                                        /*is_only_before_effect=*/!is_urgent);
}

void HandleOpener::CancelBreakWaits(TreeId tree_id) {
  for (const PendingOpen& open : pending_opens_) {
    if (open.tree_id == tree_id) open.break_wait->Cancel();
  }
}

}  // namespace godwit::sessions
