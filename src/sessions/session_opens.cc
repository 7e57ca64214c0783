// The methods of Session that open files and manage their leases.

#include <fmt/format.h>

#include "file_store/access_rules.h"
#include "files/handles/handle.h"
#include "files/io/cache_owners.h"
#include "files/open/open_rules.h"
#include "records/leases/lease_breaker.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_table.h"
#include "sessions/session.h"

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

}  // namespace

Task<Result<OpenedFile>> Session::Open(TreeId tree_id, std::string_view path,
                                       files::OpenOptions options,
                                       NativeOpenOptions native_options) {
  records::BreakWait own_wait(GetId());
  if (options.break_wait == nullptr) options.break_wait = &own_wait;
  PendingOpen pending{{}, tree_id, options.break_wait, native_options.request_id};
  pending_opens_.push_back(pending);
  const auto tree = co_await FindTree(tree_id);
  if (!tree) co_return Fail(tree.error());
  if (pending.interruption) co_return Fail(*pending.interruption);
  if (handles_.size() >= context_.limits.max_handle_count ||
      !charge_.CheckAvailable(Resource::kHandles, 1)) {
    co_return Fail(Status::kInsufficientResources);
  }
  const OperationTracker::Scope change(path_changes_);
  options.session = GetId();
  const auto make_event = [&](std::string_view type) {
    audit::Event event = MakeEvent(type, tree_id, path);
    if (!options.stream_name.empty()) event.path.append(":").append(options.stream_name);
    return event;
  };
  std::optional<audit::Event> backup_open;
  if (IsAuditedBackupOpen(**tree, options)) backup_open = make_event("backup_open");
  std::optional<audit::Event> deletion;
  if (options.is_delete_on_close || native_options.is_temporary) {
    deletion = make_event("delete");
    if (options.is_delete_on_close) deletion->detail = "on close";
  }
  Result<files::OpenResult> opened;
  {
    ShareStatistics::Operation operation = StartOperation(tree_id, options.break_wait);
    const InterruptionCondition is_cancelled = [&] {
      return is_abandoned_ || pending.break_wait->IsCancelled() || !trees_.contains(tree_id);
    };
    Interruption interruption = MakeInterruption(is_cancelled);
    opened = co_await context_.files.Open(**tree, path, options).WithInterruption(&interruption);
    if (IsWithdrawn(opened) && is_cancelled()) opened = Fail(Status::kCancelled);
    operation.Complete();
  }
  if (opened && backup_open) {
    backup_open->detail = DescribeBackupOpen(options.access, opened->action);
    context_.policy.RecordEvent(*std::move(backup_open));
  }
  if (opened && native_options.is_temporary) {
    const Status status =
        co_await RunWithdrawable(context_.files.SetDeletePending(*opened->handle, true), tree_id);
    // Without its intent, as on a full volume, the file remains only after a crash of all nodes.
    if (status == Status::kCancelled && has_ended_) {
      opened->handle->is_delete_on_close = true;  // Its close follows below.
    } else if (status != Status::kSuccess &&
               !context_.files.GetHandleInfo(*opened->handle).is_delete_pending) {
      std::ignore = co_await context_.files.Close(*opened->handle);
      std::ignore = co_await context_.files.DeletePath(**tree, path);
      opened = Fail(status);
    }
  }
  if (opened && options.lease != nullptr &&
      GetLeases().MayGainWriteCaching(*opened->handle->claim, *options.lease)) {
    co_await GetDurableTable().WithdrawBackups(*GetLeases().FindHandle(*options.lease->key));
  }
  records::LeaseRequest lease = options.lease != nullptr ? *options.lease : records::LeaseRequest();
  std::uint32_t grant_id = files::kInvalidGrantId;
  if (opened && lease.is_key_of_inode)
    grant_id = co_await context_.files.GetCacheOwners().PrepareGrant(*opened, lease);
  // Nothing revokes this deletion, and the close can happen on another node, without a client.
  if (opened && deletion) context_.policy.RecordEvent(*std::move(deletion));
  if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();

  const bool is_connected = trees_.contains(tree_id);
  if (!opened) {
    if (opened.error() != Status::kCancelled) co_return Fail(opened.error());
    if (!is_connected) co_return Fail(Status::kNetworkNameDeleted);
    co_return Fail(pending.interruption.value_or(Status::kCancelled));
  }
  // A replay would collide with this file. It can execute any other open again.
  const bool is_kept = has_ended_ && !is_force_closed_ && options.lease != nullptr &&
                       options.lease->is_replayable &&
                       opened->action == files::CreateAction::kCreated;
  if (!is_connected && !is_kept) {
    context_.environment.counters.Increment("sessions.opens_after_disconnect");
    context_.files.AbandonHandle(*opened->handle);
    std::ignore = co_await context_.files.Close(*opened->handle);
    co_return Fail(Status::kNetworkNameDeleted);
  }
  OpenedFile file{AllocateHandleId(), opened->action, opened->version, opened->info,
                  opened->maximal_access};
  file.grant_id = grant_id;
  AddHandle(file.handle_id, *opened->handle, tree_id, path.size());
  if (options.lease != nullptr) {
    const bool needs_lease =
        opened->handle->claim->awaits_lease && lease.lost_cache != records::LostCache::kNone;
    file.lease = GetLeases().Grant({opened->handle->claim, ToInteger(file.handle_id)}, lease);
    GetDurableTable().StoreBackups(*opened->handle->claim);
    // Only a lease can refuse the writes that the client has cached under the lost one.
    if (needs_lease && !file.lease) {
      std::ignore = co_await Close(file.handle_id);
      co_return Fail(Status::kInvalidParameter);
    }
  }
  co_return file;
}

void Session::CancelOpen(RequestId request_id) {
  for (PendingOpen& open : pending_opens_) {
    if (open.request_id != request_id) continue;
    open.interruption = Status::kCancelled;
    open.break_wait->Cancel();
  }
}

void Session::InterruptBreakWaits() {
  for (PendingOpen& open : pending_opens_) {
    if (open.interruption || !open.break_wait->IsPending()) continue;
    open.interruption = Status::kRetry;
    open.break_wait->Cancel();
  }
  context_.files.GetLockService().GetLeaseBreaker().CancelWaits(id_);
}

void Session::CancelBreakWaits(TreeId tree_id) {
  for (const PendingOpen& open : pending_opens_) {
    if (open.tree_id == tree_id) open.break_wait->Cancel();
  }
}

Result<records::Caching> Session::AcknowledgeBreak(const records::LeaseKey& key,
                                                   records::Caching retained) {
  const auto caching = GetLeases().Acknowledge(key, retained);
  if (caching) GetDurableTable().StoreBackups(*GetLeases().FindHandle(key));
  return caching;
}

Result<records::Caching> Session::AcknowledgeBreak(HandleId handle_id, records::Caching retained) {
  const files::Handle* handle = FindHandle(handle_id);
  if (handle == nullptr) return Fail(Status::kFileClosed);
  return GetLeases().Acknowledge(*handle->claim, retained);
}

bool Session::SendLeaseBreak(HandleId handle_id, const records::LeaseBreak& notification) const {
  if (attachment_.link == nullptr || !handles_.contains(handle_id)) return false;
  attachment_.link->SendLeaseBreak(id_, handle_id, notification);
  return true;
}

records::LeaseTable& Session::GetLeases() const {
  return context_.files.GetLockService().GetLeases();
}

}  // namespace godwit::sessions
