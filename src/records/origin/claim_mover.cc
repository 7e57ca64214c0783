#include "records/origin/claim_mover.h"

#include <algorithm>

#include "records/codec.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {

void ClaimMover::ExportClaim(const HandleClaim& handle, proto::handover::Claim& state) const {
  Encode(handle.file->key, *state.mutable_key());
  Encode(handle.open, *state.mutable_open());
  state.set_needs_versions(handle.needs_versions);
  state.set_session(ToInteger(handle.session));
  if (const locking::LinkState* link = FindClaimedLink(handle))
    Encode(*link, *state.mutable_link());
  if (!handle.ranges) return;
  std::vector<locking::RangeEntry> ranges;
  handle.ranges->AppendEntries(ranges);
  for (const locking::RangeEntry& range : ranges) {
    auto& lock = *state.add_ranges();
    Encode({.id = range.id, .lock = range.lock}, *lock.mutable_range());
    Encode(range.grant_version, *lock.mutable_version());
  }
}

void ClaimMover::ExportWaiter(const LockWait& wait, proto::handover::QueuedLock& state) const {
  const WaiterClaim waiter = ranges_.GetWaiterClaim(wait);
  Encode(waiter.request.GetEntry(0), *state.mutable_range());
  if (waiter.request.version != QueuePosition{}) {
    Encode(waiter.request.version, *state.mutable_position());
  }
  if (const auto time = ranges_.GetRemainingTime(wait)) state.set_remaining_time(time->count());
}

HandleClaim& ClaimMover::ImportClaim(const proto::handover::Claim& state) {
  HandleClaim& handle = claims_.AddHandle(Decode(state.key()));
  locking::OpenEntry open = Decode(state.open());
  handle.transfer = std::make_unique<ClaimTransfer>();
  handle.transfer->previous_id = std::exchange(open.id, handle.open.id);
  handle.open = open;
  if (state.has_link()) handle.transfer->previous_link = Decode(state.link());
  if (open.mode.access != locking::Access::kNone) handle.intent = OpenIntent::kData;
  handle.needs_versions = state.needs_versions();
  handle.session = SessionId{state.session()};
  for (const auto& lock : state.ranges()) {
    const locking::RangeEntry range = Decode(lock.range());
    handle.transfer->previous_ranges.push_back({range.id, handle.transfer->previous_id, range.lock,
                                                handle.session, Decode(lock.version())});
  }
  return handle;
}

Task<Result<Version>> ClaimMover::ImportWaiter(HandleClaim& handle,
                                               const proto::handover::QueuedLock& state,
                                               LockWait& wait) {
  const locking::RangeEntry previous = Decode(state.range());
  if (state.has_position()) wait.imported_waiter_ = {previous.id, Decode(state.position())};
  if (state.has_remaining_time()) wait.timeout_ = Duration(state.remaining_time());
  const auto grant = co_await ranges_.Acquire(handle, {&previous.lock, 1}, &wait);
  co_return grant.map(&RangeRequests::Grant::version);
}

void ClaimMover::YieldClaim(HandleClaim& handle, NodeId destination) {
  handle.EndGuard();
  handle.transfer = std::make_unique<ClaimTransfer>(ClaimTransfer{.destination = destination});
}

Task<Status> ClaimMover::Adopt(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  if (handle.transfer->previous_link)
    co_await deletions_.LockPaths(key, *handle.transfer->previous_link);
  std::vector<locking::RangeEntry> ranges = std::exchange(handle.transfer->previous_ranges, {});
  const std::uint64_t first_range_id = ToInteger(claims_.AllocateIds(ranges.size()));
  wire::Operation operation;
  wire::Operation::Adopt& message = *operation.mutable_adopt();
  message.set_previous_id(ToInteger(handle.transfer->previous_id));
  message.set_orphan_id(handle.transfer->orphan_id);
  Encode(handle.open, *message.mutable_open());
  Encode(ranges, *message.mutable_previous_ranges());
  message.set_first_range_id(first_range_id);
  ranges_.EncodeImportedWaiters(handle, message);

  const NodeId source = GetOrigin(handle.transfer->previous_id);
  links_.BeginAdoption(key, source);
  const Status status =
      co_await router_.Execute(key, std::move(operation), [&](const wire::OperationResult& result) {
        if (Status{result.status()} != Status::kSuccess) return;
        const bool is_restored = handle.transfer->orphan_id != 0;
        if (is_restored) breaker_.StartReadBreak(key, result, /*is_for_restoration=*/true);
        handle.StoreOpen(is_restored ? locking::LinkId{result.link()} : handle.open.link,
                         result.has_link_state(), GetVersion(result));
        if (result.has_link_state()) claims_.StoreLink(*handle.file, Decode(result.link_state()));
        std::uint64_t id = first_range_id;
        for (locking::RangeEntry& range : ranges) {
          range.id = locking::EntryId{id++};
          range.owner = handle.open.id;
          handle.AddRange(range);
        }
        ranges_.HandleAdoption(handle, result);
      });
  links_.EndAdoption(key, source);
  if (status == Status::kSuccess) std::ignore = co_await deletions_.LogLink(key, handle.open.link);
  co_return status;
}

// After an adoption the record has only a closing entry, and ignores the releases. If the
// destination has died, the close of that entry completes a deletion.
void ClaimMover::DiscardClaim(HandleClaim& handle) {
  handle.EndGuard();
  // A closing handle continues nowhere.
  if (handle.open.state != locking::OpenState::kClosing) conflicts_.ExcludeCachingAfterMove(handle);
  const auto transfer = std::move(handle.transfer);
  const bool is_adopted =
      transfer && transfer->destination && router_.IsParticipant(*transfer->destination);
  ranges_.ReleaseAll(handle);
  handle.open.mode = {};
  handle.open.state = locking::OpenState::kClosing;
  const locking::LinkState* link = FindClaimedLink(handle);
  if (!is_adopted || link == nullptr || delegate_.HasGrant(handle.open.id))
    return updater_.GetBackgroundTasks().Spawn(closer_.CloseOrphanedHandle(handle));
  // A close that a takeover repeats could get the duty to unlink, and the client's close at the
  // destination would then be acknowledged while the name still exists.
  leases_.RemoveHandle(handle);
  updater_.GetBackgroundTasks().Spawn(ReleaseAdoptedClaim(handle, *transfer->destination));
}

// This node's intent ends with its claim, so the claim stays until the other openers have stored
// the deletion. If the destination dies first, the claim's close completes it.
Task<> ClaimMover::ReleaseAdoptedClaim(HandleClaim& handle, NodeId destination) {
  constexpr int kRetryDelayCount = 10;
  const auto get_link = [&handle] { return handle.file->FindLink(handle.open.link); };
  for (bool has_waited = false; get_link()->state.is_delete_pending; has_waited = true) {
    get_link()->log.unlogged_version = {};
    locking::LinkUpdate repetition{.awaits_fence = true};
    std::ignore = co_await updater_.ExecuteLinkUpdate(handle, std::move(repetition),
                                                      /*precedes_close=*/false);
    const bool is_stored = get_link()->log.unlogged_version != get_link()->state.deletion_version;
    // The destination can have died and joined again during a wait.
    if (!router_.IsParticipant(destination) || (is_stored && has_waited))
      co_return co_await closer_.CloseOrphanedHandle(handle);
    if (is_stored) break;
    for (int count = 0; count < kRetryDelayCount; ++count) co_await deletions_.WaitBeforeRetry();
  }
  std::ignore = co_await closer_.CompleteClose(handle, /*unlink=*/nullptr);
}

void ClaimMover::CompleteAdoption(HandleClaim& handle) { handle.transfer.reset(); }

// The adoption of a handle by itself changes nothing, and shows whether the record still has it.
Task<Status> ClaimMover::Reclaim(HandleClaim& handle) {
  wire::Operation operation;
  operation.mutable_adopt()->set_previous_id(ToInteger(handle.open.id));
  Encode(handle.open, *operation.mutable_adopt()->mutable_open());
  return router_.Execute(handle.file->key, std::move(operation),
                         [&handle](const wire::OperationResult& result) {
                           if (Status{result.status()} == Status::kSuccess) handle.transfer.reset();
                         });
}

}  // namespace godwit::records
