#include "records/origin/link_updater.h"

#include <algorithm>

#include "effects/interruption.h"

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

Task<Status> LinkUpdater::ExecuteLinkUpdate(HandleClaim& handle, locking::LinkUpdate update,
                                            bool precedes_close, bool* is_only_open) {
  const RecordKey key = handle.file->key;
  const locking::LinkState* previous = FindClaimedLink(handle);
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
    if (is_name_ending) conflicts_.StartHandleBreak(handle, result);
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
  if (!is_propagated && FindClaimedLink(handle) != nullptr) {
    locking::LinkUpdate repetition{.awaits_fence = update.awaits_fence};
    std::ignore =
        co_await ExecuteLinkUpdate(handle, std::move(repetition), /*precedes_close=*/false);
  }
  if (!update.names.empty() || update.is_delete_pending == false)
    co_await links_.UpdateBackups(key);
  if (is_unshared) {
    deletions_.AddUnsharedRequest(handle.open.id, request_id);
    background_tasks_->Spawn(LogSlowDeletion(deletions_, verifier_, key, handle.open));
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

}  // namespace godwit::records
