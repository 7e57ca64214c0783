// The methods of LockService that change a link's state, and keep it through failures.

#include <algorithm>

#include "records/lock_service.h"
#include "records/origin/deletion_logger.h"
#include "records/origin/link_propagator.h"
#include "records/origin/refusal_verifier.h"
#include "records/origin/router.h"

namespace godwit::records {
namespace {

// The close usually removes the name first. Otherwise the opens that it refuses get their answer
// once the deletion is stored.
Task<> LogSlowDeletion(DeletionLogger& deletions, RefusalVerifier& verifier, RecordKey key,
                       locking::OpenEntry open) {
  co_await deletions.WaitBeforeRetry();
  const auto request_id = deletions.TakeUnsharedRequest(open.id);
  if (!request_id) co_return;
  std::ignore = co_await deletions.LogLink(key, open.link);
  verifier.RemovePendingRequest(*request_id);
}

}  // namespace

Task<Status> LockService::UpdateLink(HandleClaim& handle, locking::LinkUpdate update) {
  return ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/false);
}

Task<Status> LockService::UpdateLinkBeforeClose(HandleClaim& handle, locking::LinkUpdate update,
                                                bool* is_only_open) {
  return ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/true, is_only_open);
}

const locking::LinkState* LockService::FindLinkState(const HandleClaim& handle) const {
  const LinkClaim* link = handle.file->FindLink(handle.open.link);
  return link == nullptr ? nullptr : &link->state;
}

void LockService::VisitRenamedLinks(absl::FunctionRef<bool(const locking::LinkState&)> is_selected,
                                    RenamedLinkVisitor visitor) const {
  for (const RecordKey& key : claims_.GetRenamedFiles()) {
    FileClaims& file = *claims_.Find(key);
    boost::unordered_flat_map<locking::LinkId, const locking::LinkState*> links;
    for (const LinkClaim& link : file.links) {
      if (!link.state.names.empty() && is_selected(link.state))
        links.emplace(link.state.id, &link.state);
    }
    if (links.empty()) continue;
    for (HandleClaim& handle : file.handles) {
      const auto link = links.find(handle.open.link);
      if (!handle.is_open_granted || link == links.end()) continue;
      if (!visitor(handle, *link->second, handle.open.state == locking::OpenState::kOpen)) return;
    }
  }
}

void LockService::SetDeletionStore(DeletionStore& store) { deletions_.SetStore(store); }

void LockService::SetPathObserver(LinkPathObserver& observer) {
  deletions_.SetPathObserver(observer);
}

locking::EntryId LockService::RepeatPropagation(RecordKey key, const locking::LinkState& link) {
  const locking::EntryId request_id = claims_.AllocateIds(1);
  if (link.IsReplaced()) return {};
  verifier_.AddPendingRequest(request_id, 1);
  orphan_tasks_->Spawn(OpenAndCloseLink(key, link.ListVisibleNames().front().hash, request_id));
  return request_id;
}

// An open propagates the state that it finds.
Task<> LockService::OpenAndCloseLink(RecordKey key, locking::NameHash name,
                                     locking::EntryId request_id) {
  const OpenRequest request{.name = name, .is_replacing = true, .is_closing = true};
  auto grant = co_await Open(key, request);
  while (!grant && grant.error() == Status::kRetry) {
    co_await deletions_.WaitBeforeRetry();
    grant = co_await Open(key, request);
  }
  verifier_.RemovePendingRequest(request_id);
  if (grant) co_await CloseOrphanedHandle(*grant->claim);
}

Task<Status> LockService::ExecuteLinkUpdate(HandleClaim& handle, locking::LinkUpdate update,
                                            bool precedes_close, bool* is_only_open) {
  const RecordKey key = handle.file->key;
  const locking::LinkState* previous = FindLinkState(handle);
  const bool was_pending = previous != nullptr && previous->is_delete_pending;
  // No open may find the link undeleted while a crash could restore its deletion.
  if (update.is_delete_pending == false) {
    const Status status = co_await deletions_.LogEnd(key, handle.open.link);
    if (status != Status::kSuccess) co_return status;
  }
  // An open that this update refuses is not answered before the update is durable.
  const locking::EntryId request_id = claims_.AllocateIds(1);
  verifier_.AddPendingRequest(request_id, 1);
  wire::Operation operation;
  wire::Operation::UpdateLink& message = *operation.mutable_update_link();
  message.set_id(ToInteger(handle.open.id));
  message.set_request_id(ToInteger(request_id));
  if (update.is_delete_pending) message.set_is_delete_pending(*update.is_delete_pending);
  message.set_removal_target(std::move(update.removal_target));
  message.set_is_restoration(update.is_restoration);
  Interruption* interruption = nullptr;
  if (update.is_withdrawable) interruption = co_await GetInterruption();
  message.set_is_withdrawable(interruption != nullptr);
  // An open repeats a propagation with an update that changes nothing.
  const bool has_change = update.is_delete_pending || !update.names.empty();
  message.set_passes_ended_leases((interruption == nullptr || !has_change) && !update.awaits_fence);
  EncodeAll(update.names, *message.mutable_names());

  const bool is_name_ending = update.is_delete_pending.value_or(false) || update.names.size() > 1;
  Epoch epoch{};
  bool is_unshared = false;
  const auto handle_result = [&](const wire::OperationResult& result) {
    if (Status{result.status()} == Status::kCancelled) return;
    epoch = router_.GetEpoch();
    if (is_only_open != nullptr) *is_only_open = result.is_only_open();
    if (is_name_ending) StartHandleBreak(handle, result);
    links_.StartPropagation(handle, result, update.awaits_fence);
    is_unshared = precedes_close && !was_pending && result.is_only_open() &&
                  std::ranges::all_of(result.opener_nodes(), [this](std::uint32_t node) {
                    return node == ToInteger(claims_.GetNodeId());
                  });
    LinkClaim* const link = handle.file->FindLink(handle.open.link);
    if (is_unshared) link->log.unshared_version = link->state.deletion_version;
    if (link == nullptr || update.is_delete_pending != true) return;
    link->log.request_id = request_id;
    link->log.requested_version = link->state.deletion_version;
  };
  const Status status =
      co_await router_.ExecuteInterruptibly(key, std::move(operation), handle_result)
          .WithInterruption(interruption);
  if (status == Status::kWithdrawn) {
    verifier_.RemovePendingRequest(request_id);
    co_return status;
  }
  const bool is_propagated = co_await links_.WaitUntilPropagated(handle.open.id, epoch);
  if (!is_propagated && FindLinkState(handle) != nullptr) {
    locking::LinkUpdate repetition{.awaits_fence = update.awaits_fence};
    std::ignore = co_await UpdateLink(handle, std::move(repetition));
  }
  if (is_unshared) {
    deletions_.AddUnsharedRequest(handle.open.id, request_id);
    orphan_tasks_->Spawn(LogSlowDeletion(deletions_, verifier_, key, handle.open));
    co_return status;
  }
  Status log_status = co_await deletions_.LogLink(key, handle.open.link);
  if (const LinkClaim* link = handle.file->FindLink(handle.open.link);
      update.is_delete_pending == true && link != nullptr &&
      link->log.unlogged_version == link->state.deletion_version) {
    log_status = Status::kUnexpectedIoError;
  }
  verifier_.RemovePendingRequest(request_id);
  co_return status == Status::kSuccess&& update.is_delete_pending ? log_status : status;
}

Task<Status> LockService::CompleteClose(HandleClaim& handle,
                                        Function<Task<Status>(const locking::LinkState&)> unlink) {
  Status status = Status::kSuccess;
  bool is_removed = false;
  if (handle.open.state == locking::OpenState::kUnlinking) {
    const locking::LinkState link = *FindLinkState(handle);
    status = co_await unlink(link).WithInterruption(nullptr);
    if (status == Status::kRetry) {
      orphan_tasks_->Spawn(RepeatUnlink(handle));
      co_return Status::kUnexpectedIoError;
    }
    is_removed = status == Status::kSuccess || status == Status::kObjectNameNotFound;
  }
  if (co_await TryReleaseClosedHandle(handle, is_removed) == Status::kSuccess) co_return status;
  const bool is_unlinking = handle.open.state == locking::OpenState::kUnlinking;
  orphan_tasks_->Spawn(RepeatRelease(handle, is_removed));
  co_return is_unlinking ? Status::kUnexpectedIoError : status;
}

Task<> LockService::RepeatRelease(HandleClaim& handle, bool is_removed) {
  do {
    co_await deletions_.WaitBeforeRetry();
  } while (co_await TryReleaseClosedHandle(handle, is_removed) != Status::kSuccess);
}

Task<Status> LockService::TryReleaseClosedHandle(HandleClaim& handle, bool is_removed) {
  if (handle.open.state == locking::OpenState::kUnlinking) {
    // Otherwise another closing handle could restore the deletion in a recovery, and apply it to a
    // new file with the same name and inode.
    locking::LinkUpdate update{.is_delete_pending = false, .awaits_fence = true};
    if (co_await UpdateLink(handle, std::move(update)) == Status::kUnexpectedIoError)
      co_return Status::kUnexpectedIoError;
  }
  if (const Status status = co_await deletions_.PrepareRemoval(handle); status != Status::kSuccess)
    co_return status;
  const RecordKey key = handle.file->key;
  if (const auto request_id = deletions_.TakeUnsharedRequest(handle.open.id))
    verifier_.RemovePendingRequest(*request_id);
  wire::Operation remove;
  remove.set_remove(ToInteger(handle.open.id));
  claims_.RemoveHandle(handle);
  std::ignore = co_await router_.Execute(key, std::move(remove));
  // Another node's new file can get the inode number, and must not wait if this node is silent.
  if (is_removed) router_.ReturnRecord(key);
  co_return Status::kSuccess;
}

Task<> LockService::CloseAfterPropagation(HandleClaim& handle) {
  const ScopedLock path = pin_orphan_ ? pin_orphan_(*FindLinkState(handle)) : ScopedLock();
  // A client's close that the takeover repeats must come first. Otherwise this handle would get the
  // duty to unlink, and that close would be acknowledged while the name still exists.
  locking::LinkUpdate update{.awaits_fence = true};
  std::ignore = co_await UpdateLink(handle, std::move(update));
  co_await CloseOrphanedHandle(handle);
}

Task<> LockService::CompleteCloseAfterGrant(HandleClaim& handle, locking::EntryId other_open,
                                            Epoch epoch) {
  const bool is_confirmed = co_await verifier_.VerifyRefusal(handle.file->key, other_open, epoch);
  if (!is_confirmed && FindLinkState(handle)->is_delete_pending)
    co_return co_await CloseAfterPropagation(handle);
  std::ignore = co_await CompleteClose(handle, /*unlink=*/nullptr);
}

Task<> LockService::RepeatUnlink(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  std::ignore = co_await CompleteClose(
      handle, [this, key](const locking::LinkState& link) { return remove_orphan_(key, link); });
}

Task<> LockService::CloseOrphanedHandle(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  std::ignore = co_await Close(
      handle, [this, key](const locking::LinkState& link) { return remove_orphan_(key, link); });
}

}  // namespace godwit::records
