// The methods of LockService that change a link's state, and keep it through failures.

#include <algorithm>

#include "records/lock_service.h"
#include "records/origin/link_propagator.h"
#include "records/origin/refusal_verifier.h"
#include "records/origin/router.h"

namespace godwit::records {

Task<Status> LockService::UpdateLink(HandleClaim& handle, locking::LinkUpdate update) {
  return ExecuteLinkUpdate(handle, std::move(update), /*needs_backup=*/true);
}

Task<Status> LockService::UpdateLinkBeforeClose(HandleClaim& handle, locking::LinkUpdate update,
                                                bool* is_only_open) {
  return ExecuteLinkUpdate(handle, std::move(update), /*needs_backup=*/false, is_only_open);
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

const HandleClaim& LockService::AdoptDeletion(const PendingDeletion& deletion) {
  HandleClaim& handle = claims_.AddHandle(deletion.key);
  handle.open.link = deletion.link.id;
  handle.SetOpenGranted(true);
  handle.open.state = locking::OpenState::kClosing;
  claims_.StoreLink(*handle.file, deletion.link);
  backups_.UpdateBackups(deletion.key);
  orphan_tasks_->Spawn(CloseAdoptedHandle(handle));
  return handle;
}

Task<Status> LockService::ExecuteLinkUpdate(HandleClaim& handle, locking::LinkUpdate update,
                                            bool needs_backup, bool* is_only_open) {
  const RecordKey key = handle.file->key;
  // An open that this update refuses is not answered before the update is durable.
  const locking::EntryId request_id = claims_.AllocateIds(1);
  verifier_.AddPendingRequest(request_id, 1);
  wire::Operation operation;
  wire::Operation::UpdateLink& message = *operation.mutable_update_link();
  message.set_id(ToInteger(handle.open.id));
  message.set_request_id(ToInteger(request_id));
  if (update.is_delete_pending) message.set_is_delete_pending(*update.is_delete_pending);
  message.set_removal_target(std::move(update.removal_target));
  message.set_is_removed(update.is_removed);
  Interruption* interruption = nullptr;
  if (update.is_withdrawable) interruption = co_await GetInterruption();
  message.set_is_withdrawable(interruption != nullptr);
  // An open repeats a propagation with an update that changes nothing.
  const bool has_change = update.is_delete_pending || !update.names.empty();
  message.set_passes_ended_leases((interruption == nullptr || !has_change) && !update.awaits_fence);
  EncodeAll(update.names, *message.mutable_names());

  const bool is_name_ending = update.is_delete_pending.value_or(false) || update.names.size() > 1;
  Epoch epoch{};
  const auto handle_result = [&](const wire::OperationResult& result) {
    if (Status{result.status()} == Status::kCancelled) return;
    epoch = router_.GetEpoch();
    if (is_only_open != nullptr) *is_only_open = result.is_only_open();
    if (is_name_ending) StartHandleBreak(handle, result);
    links_.StartPropagation(handle, result, update.awaits_fence);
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
    std::ignore = co_await ExecuteLinkUpdate(handle, std::move(repetition), /*needs_backup=*/false);
  }
  if (needs_backup) co_await CompleteBackups(key);
  verifier_.RemovePendingRequest(request_id);
  co_return status;
}

Task<> LockService::CompleteBackups(RecordKey key) {
  backups_.UpdateBackups(key);
  const FileClaims* file = claims_.Find(key);
  const auto is_undeleted = [](const LinkClaim& link) { return link.state.is_undeleted; };
  return backups_.WaitUntilAcknowledged(key, /*includes_absent_nodes=*/file != nullptr &&
                                                 std::ranges::any_of(file->links, is_undeleted));
}

Task<> LockService::CloseAdoptedHandle(HandleClaim& handle) {
  const ScopedLock path = pin_orphan_ ? pin_orphan_(*FindLinkState(handle)) : ScopedLock();
  // A client's close that the takeover repeats must come first. Otherwise this handle would get the
  // duty to unlink, and that close would be acknowledged while the name still exists.
  // The update also gives the deletion to the other handles, which its dead origin may not have
  // done. This claim keeps the deletion until each evicted opener, which may lack it, is dead.
  locking::LinkUpdate update{.awaits_fence = true};
  std::ignore = co_await UpdateLinkBeforeClose(handle, std::move(update));
  co_await CloseOrphanedHandle(handle);
}

Task<> LockService::CompleteCloseAfterGrant(HandleClaim& handle, locking::EntryId other_open,
                                            Epoch epoch) {
  const bool is_confirmed = co_await verifier_.VerifyRefusal(handle.file->key, other_open, epoch);
  if (!is_confirmed && FindLinkState(handle)->is_delete_pending)
    co_return co_await CloseAdoptedHandle(handle);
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
