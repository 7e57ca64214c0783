#include "records/origin/claim_closer.h"

#include <algorithm>

#include "records/protocol/entry_origin.h"

namespace godwit::records {

using locking::OpenState;

Task<Status> ClaimCloser::Close(HandleClaim& handle,
                                Function<Task<Status>(const locking::LinkState&)> unlink) {
  const RecordKey key = handle.file->key;
  const auto id = ToInteger(handle.open.id);
  handle.EndGuard();
  if (RangeRequests::HasManyRanges(handle)) co_await ranges_.ReleaseInPortions(handle);
  if (ranges_.ReleaseAll(handle) && delegate_.HasGrant(handle.open.id)) {
    wire::Operation probe;  // Its answer follows those of the releases.
    probe.mutable_probe()->set_id(id);
    std::ignore = co_await router_.Execute(key, std::move(probe));
  }
  leases_.RemoveHandle(handle);
  if (delegate_.TryClose(handle.open.id)) {
    claims_.RemoveHandle(handle);
    co_return Status::kSuccess;
  }
  // The claim no longer conflicts with anything, but still carries the link state: if the other
  // handles are lost with their nodes, the repeated close gets the duty to unlink.
  handle.open.mode = {};
  const bool is_replacing =
      std::exchange(handle.open.state, OpenState::kClosing) == OpenState::kReplacing;

  wire::Operation close;
  close.set_close(id);
  bool is_retained = false;
  bool has_evicted_opener = false;
  std::optional<locking::EntryId> unconfirmed_open;
  Epoch epoch{};
  const Status status =
      co_await router_.Execute(key, std::move(close), [&](const wire::OperationResult& result) {
        is_retained = result.has_retained_state();
        if (is_retained) {
          handle.open.state = static_cast<OpenState>(result.retained_state());
          claims_.StoreLink(*handle.file, Decode(result.link_state()));
          has_evicted_opener = std::ranges::any_of(result.opener_nodes(), [this](auto node) {
            return router_.IsEvicted(static_cast<NodeId>(node));
          });
          const std::optional<locking::EntryId> other_open = DecodeBlocker(result);
          if (other_open && !verifier_.IsConfirmed(*other_open)) unconfirmed_open = other_open;
          epoch = router_.GetEpoch();
        } else {
          claims_.RemoveHandle(handle);
        }
      });
  // An evicted opener may not know the deletion, so a takeover could find it in no other claim.
  if (has_evicted_opener && handle.open.state == OpenState::kClosing &&
      FindClaimedLink(handle)->is_delete_pending) {
    std::ignore = co_await deletions_.LogLink(key, handle.open.link);
    updater_.GetBackgroundTasks().Spawn(CloseAfterPropagation(handle));
    co_return status;
  }
  if (unconfirmed_open) {
    updater_.GetBackgroundTasks().Spawn(CompleteCloseAfterGrant(handle, *unconfirmed_open, epoch));
    co_return status;
  }
  if (is_retained) co_return co_await CompleteClose(handle, std::move(unlink));
  if (is_replacing) router_.ReturnRecord(key);  // As for a removed file.
  co_return status;
}

Task<Status> ClaimCloser::CompleteClose(HandleClaim& handle,
                                        Function<Task<Status>(const locking::LinkState&)> unlink) {
  Status status = Status::kSuccess;
  bool is_removed = false;
  if (handle.open.state == locking::OpenState::kUnlinking) {
    const locking::LinkState link = *FindClaimedLink(handle);
    status = co_await unlink(link).WithInterruption(nullptr);
    if (status == Status::kRetry) {
      updater_.GetBackgroundTasks().Spawn(RepeatUnlink(handle));
      co_return Status::kUnexpectedIoError;
    }
    is_removed = status == Status::kSuccess || status == Status::kObjectNameNotFound;
  }
  if (co_await TryReleaseClosedHandle(handle, is_removed) == Status::kSuccess) co_return status;
  const bool is_unlinking = handle.open.state == locking::OpenState::kUnlinking;
  updater_.GetBackgroundTasks().Spawn(RepeatRelease(handle, is_removed));
  co_return is_unlinking ? Status::kUnexpectedIoError : status;
}

Task<> ClaimCloser::CloseOrphanedHandle(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  std::ignore = co_await Close(
      handle, [this, key](const locking::LinkState& link) { return remove_orphan_(key, link); });
}

Task<> ClaimCloser::CompleteCloseAfterGrant(HandleClaim& handle, locking::EntryId other_open,
                                            Epoch epoch) {
  const bool is_confirmed = co_await verifier_.VerifyRefusal(handle.file->key, other_open, epoch);
  if (!is_confirmed && FindClaimedLink(handle)->is_delete_pending)
    co_return co_await CloseAfterPropagation(handle);
  std::ignore = co_await CompleteClose(handle, /*unlink=*/nullptr);
}

Task<> ClaimCloser::CloseAfterPropagation(HandleClaim& handle) {
  const ScopedLock path = pin_orphan_ ? pin_orphan_(*FindClaimedLink(handle)) : ScopedLock();
  // A client's close that the takeover repeats must come first. Otherwise this handle would get the
  // duty to unlink, and that close would be acknowledged while the name still exists.
  locking::LinkUpdate update{.awaits_fence = true};
  std::ignore =
      co_await updater_.ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/false);
  co_await CloseOrphanedHandle(handle);
}

Task<> ClaimCloser::RepeatUnlink(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  std::ignore = co_await CompleteClose(
      handle, [this, key](const locking::LinkState& link) { return remove_orphan_(key, link); });
}

Task<Status> ClaimCloser::TryReleaseClosedHandle(HandleClaim& handle, bool is_removed) {
  if (handle.open.state == locking::OpenState::kUnlinking) {
    // Otherwise another closing handle could restore the deletion in a recovery, and apply it to a
    // new file with the same name and inode.
    locking::LinkUpdate update{.is_delete_pending = false, .awaits_fence = true};
    if (co_await updater_.ExecuteLinkUpdate(handle, std::move(update), /*precedes_close=*/false) ==
        Status::kUnexpectedIoError)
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

Task<> ClaimCloser::RepeatRelease(HandleClaim& handle, bool is_removed) {
  do {
    co_await deletions_.WaitBeforeRetry();
  } while (co_await TryReleaseClosedHandle(handle, is_removed) != Status::kSuccess);
}

}  // namespace godwit::records
