#include "sessions/handle_closer.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "effects/concurrent_tasks.h"
#include "effects/work_quota.h"
#include "files/handles/delayed_deletions.h"
#include "files/handles/handle.h"
#include "records/leases/lease_breaker.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {
namespace {

using records::Caching;

// Bounds the closes in progress, and those that one iteration of the event loop starts.
constexpr std::size_t kCloseBatchSize = 512;
constexpr std::size_t kRemovalBatchSize = 4096;
// A quarter of the time for which a logon waits for its previous session.
constexpr Duration kMaxDeletionDelay = 500ms;

// It ends within a stop's timeout, after the 15 s that precede a forced drain's own closes.
constexpr Duration kMaxMoveDelay = 5s;

// Has a value until a deletion on close is pending, or its close has completed.
using TrackedDeletion = std::optional<files::DelayedDeletions::Deletion>;

std::shared_ptr<TrackedDeletion> TrackDeletion(files::FileService& files,
                                               const files::Handle& handle) {
  if (!handle.is_delete_on_close && !(handle.stream && handle.stream->is_delete_on_close))
    return nullptr;
  return std::make_shared<TrackedDeletion>(std::in_place, files.GetDelayedDeletions(), handle);
}

struct ClosingHandle {
  files::Handle* handle = nullptr;
  DurableHandlePointer durable;
  std::shared_ptr<TrackedDeletion> deletion;  // Null without delete-on-close.
};

bool DeletesAtClose(const files::FileService& files, const files::Handle& handle) {
  const files::HandleInfo info = files.GetHandleInfo(handle);
  return info.is_delete_on_close || info.is_delete_pending;
}

// Programs also use a share mode, or the existence of a file, as a lock.
bool MayServeAsLock(const files::FileService& files, const files::Handle& handle) {
  Exclusions exclusions;
  exclusions.AddHandle(handle);
  return exclusions.locking_count + exclusions.denying_count > 0 || DeletesAtClose(files, handle);
}

// The handle's close waits for this task, and repeats the deletion whatever its outcome.
Task<> StartDeletionOnClose(files::FileService& files, ClosingHandle closing) {
  if (!closing.deletion) co_return;
  if (co_await files.SetDeletePending(*closing.handle, true) == Status::kSuccess)
    closing.deletion->reset();
}

// Returns the first error.
Task<Status> CloseHandles(Scheduler& scheduler, files::FileService& files, DurableTable& table,
                          std::vector<ClosingHandle> handles, Interruption* interruption) {
  Status first_error = Status::kSuccess;
  std::size_t running_count = 0;
  WaitQueue completion(scheduler);
  const auto close_handle = [&](ClosingHandle closing) -> Task<> {
    ++running_count;
    if (closing.durable) {
      co_await table.GetBackups().Withdraw(closing.durable);
      table.Remove(*closing.durable, closing.durable->end_cause);
    }
    const Status status = co_await files.Close(*closing.handle, interruption);
    if (closing.deletion) closing.deletion->reset();
    if (first_error == Status::kSuccess) first_error = status;
    --running_count;
    completion.NotifyAll();
  };

  TaskScope closes;
  WorkQuota quota(scheduler, kCloseBatchSize);
  for (const ClosingHandle& handle : handles) {
    if (quota.Consume()) co_await quota.Yield();
    while (running_count >= kCloseBatchSize) co_await completion.Wait();
    closes.Spawn(close_handle(handle));
  }
  while (running_count > 0) co_await completion.Wait();
  co_return first_error;
}

Task<Status> CloseHandlesInOrder(Scheduler& scheduler, files::FileService& files,
                                 DurableTable& table, std::vector<ClosingHandle> first_handles,
                                 std::vector<ClosingHandle> last_handles,
                                 Interruption* interruption) {
  const Status first_status =
      co_await CloseHandles(scheduler, files, table, std::move(first_handles), interruption);
  const Status last_status =
      co_await CloseHandles(scheduler, files, table, std::move(last_handles), interruption);
  co_return first_status != Status::kSuccess ? first_status : last_status;
}

}  // namespace

void Exclusions::AddHandle(const files::Handle& handle) {
  const records::HandleClaim& claim = GetDataClaim(handle);
  const locking::ShareMode mode = claim.open.mode;
  if (claim.ranges && claim.ranges->HasLocks()) ++locking_count;
  if (HasAny(mode.access, locking::kDataAccess) &&
      (mode.share & locking::kDataAccess) != locking::kDataAccess)
    ++denying_count;
}

auto HandleCloser::TrackExclusions(std::span<const HandleId> handle_ids) {
  Exclusions added;
  if (!session_.attachment.is_transferable) {
    for (const HandleId id : handle_ids)
      if (const files::Handle* const handle = handles_.Find(id)) added.AddHandle(*handle);
  }
  closing_exclusions_.locking_count += added.locking_count;
  closing_exclusions_.denying_count += added.denying_count;
  return absl::Cleanup([this, added] {
    closing_exclusions_.locking_count -= added.locking_count;
    closing_exclusions_.denying_count -= added.denying_count;
  });
}

Task<Status> HandleCloser::Close(HandleId handle_id, bool is_withdrawable) {
  while (handles_.HasTreeLookup(handle_id)) co_await session_.tree_lookup_end.Wait();
  while (session_.is_quiesced)
    co_await session_.change.Wait();  // An administrator can call at any time.
  // Its backup would be enforced after a crash, against those who get its locks next.
  if (const DurableHandlePointer durable = handles_.FindDurable(handle_id);
      durable && durable->durability.is_persistent()) {
    co_await durable_table_.GetBackups().Withdraw(durable);
  }
  if (!handles_.Contains(handle_id)) co_return Status::kFileClosed;
  if (const DurableHandlePointer durable = handles_.GetEntry(handle_id).durable)
    durable_table_.Remove(*durable, HandleEnd::kClosed);
  const TreeId tree_id = handles_.GetEntry(handle_id).tree_id;
  const std::uint32_t lock_count = handles_.GetEntry(handle_id).lock_count;
  ShareStatistics::Operation operation = trees_.StartOperation(tree_id);
  const auto exclusions = TrackExclusions({&handle_id, 1});
  files::Handle& handle = handles_.Remove(handle_id);
  const OperationTracker::Scope close(closes_, ToInteger(tree_id));
  std::optional<OperationTracker::Scope> deletion;
  if (DeletesAtClose(files_, handle)) deletion.emplace(session_.handle_changes, ToInteger(tree_id));
  const std::shared_ptr<TrackedDeletion> tracked_deletion = TrackDeletion(files_, handle);
  Interruption interruption = withdrawer_.MakeCloseInterruption(
      [this] { return withdrawer_.GetWithdrawals() != Withdrawals::kNone; });
  const bool is_interruptible = is_withdrawable || !session_.attachment.is_transferable;
  Status status =
      co_await files_.Close(handle, is_interruptible ? &interruption : nullptr, is_withdrawable);
  if (IsWithdrawn(status) && trees_.Contains(tree_id)) {
    handles_.Add(handle_id, handle, tree_id, files_.GetHandleInfo(handle).path.size());
    handles_.AdjustLockCount(handle_id, lock_count);
    co_return status;
  }
  // Otherwise the tree's disconnection has relied on this close.
  if (IsWithdrawn(status)) status = co_await files_.Close(handle);
  operation.Complete();
  if (!lease_.CanAnswerAtOnce()) co_await lease_.WaitUntilValid();
  co_return status;
}

Task<Status> HandleCloser::ForceClose(HandleId handle_id) {
  Scheduler& scheduler = session_.environment.scheduler;
  if (scheduler.GetTime() < lease_confirmer_.GetUseEndTime()) {
    withdrawer_.BeginForcedClose(handle_id);
    co_await SleepFor(scheduler, lease_confirmer_.GetUseEndTime() - scheduler.GetTime());
    // A further confirmation must not precede the close.
    while (session_.is_quiesced) co_await session_.change.Wait();
    withdrawer_.EndForcedClose(handle_id);
    if (!session_.has_moved && handles_.Find(handle_id) == nullptr) co_return Status::kSuccess;
  }
  if (auto* const entry = handles_.FindEntry(handle_id); entry != nullptr && entry->durable) {
    entry->durable->MarkDiscarded(HandleEnd::kAdministrator);
    co_await durable_table_.GetBackups().Withdraw(entry->durable);
  }
  // The lease ends with its last handle, and the client has not asked for that.
  if (const files::Handle* handle = handles_.Find(handle_id)) {
    std::optional<records::LeaseState> lease = records::LeaseTable::GetState(GetDataClaim(*handle));
    if (lease && lease->caching != Caching::kNone &&
        records::LeaseTable::GetHandles(GetDataClaim(*handle)).size() == 1) {
      lease->is_breaking = false;
      if (lease->epoch) ++*lease->epoch;
      if (ClientLink* const link = session_.attachment.link)
        link->SendLeaseBreak(session_.id, handle_id, {*lease, Caching::kNone});
    }
  }
  while (session_.is_quiesced) co_await session_.change.Wait();
  const files::Handle* handle = handles_.Find(handle_id);
  const bool is_modified = handle != nullptr && handle->is_modified;
  // The save counts as a request for a limited time, so that a move normally awaits its outcome.
  Timer move_delay(scheduler);
  if (is_modified) {
    ++forced_save_count_;
    ++session_.request_count;
    move_delay.Start(kMaxMoveDelay, [this] { --session_.request_count; });
  }
  withdrawer_.BeginForcedClose(handle_id);
  const Status status = co_await Close(handle_id);
  withdrawer_.EndForcedClose(handle_id);
  if (move_delay.IsPending()) --session_.request_count;
  if (is_modified) --forced_save_count_;
  if (forced_close_status_ == Status::kSuccess && status != Status::kFileClosed)
    forced_close_status_ = status;
  co_return status;
}

Status HandleCloser::GetForcedCloseStatus() const {
  const bool is_unknown = forced_close_status_ == Status::kSuccess && forced_save_count_ > 0;
  return is_unknown ? Status::kUnexpectedIoError : forced_close_status_;
}

Task<Status> HandleCloser::CloseOrphanedHandles(std::vector<HandleId> handle_ids, CloseMode mode,
                                                DurableHandles durable_handles,
                                                OperationTracker::Group tree) {
  std::optional<OperationTracker::Scope> close(std::in_place, closes_, tree);
  const bool has_locks = handles_.GetLockCount() > 0;
  HandleEnd end_cause = session_.is_force_closed ? HandleEnd::kAdministrator : HandleEnd::kClosed;
  if (durable_handles == DurableHandles::kKeep) end_cause = HandleEnd::kDisconnection;
  std::vector<DurableHandlePointer> kept_handles;
  std::vector<ClosingHandle> handles;
  handles.reserve(handle_ids.size());
  WorkQuota quota(session_.environment.scheduler, kRemovalBatchSize);
  for (const HandleId handle_id : handle_ids) {
    if (quota.Consume()) co_await quota.Yield();
    // During a yield, a request can close one of the remaining handles.
    auto* const entry = handles_.FindEntry(handle_id);
    if (entry == nullptr) continue;
    DurableHandlePointer durable = entry->durable;
    if (durable && durable_handles == DurableHandles::kKeep && SuspendHandle(*entry)) {
      handles_.Remove(handle_id);
      kept_handles.push_back(std::move(durable));
    } else {
      if (durable) durable->MarkDiscarded(end_cause);
      files::Handle& handle = handles_.Remove(handle_id);
      handles.push_back({&handle, std::move(durable), TrackDeletion(files_, handle)});
    }
  }
  Interruption interruption =
      withdrawer_.MakeCloseInterruption([this] { return withdrawer_.IsMoveUrgent(); });
  // If slow requests delay the closes, their deletions must not follow a save by the client's next
  // session. A delete-pending file refuses that save, and keeps its name and its locks.
  TaskScope deletions;
  Timer deletion_delay(session_.environment.scheduler);
  if (session_.has_ended) {
    deletion_delay.Start(kMaxDeletionDelay, [&] {
      for (const ClosingHandle& closing : handles) {
        deletions.Spawn(StartDeletionOnClose(files_, closing).WithInterruption(&interruption));
      }
    });
  }
  // A lock on one file can protect others, as a database's lock protects its journal. If it were
  // released first, a change in progress could land after the next holder has read the journal.
  // An open can wait for an abandoned handle, so AbandonHandle follows the wait for
  // session_.path_changes.
  co_await session_.path_changes.WaitForEarlierOperations(tree);
  for (const ClosingHandle& closing : handles) {
    if (quota.Consume()) co_await quota.Yield();
    if (mode == CloseMode::kUnconfirmed) files_.AbandonHandle(*closing.handle);
  }
  // Otherwise closing one of these handles could grant a lock to another of them.
  co_await locks_.CancelOrphanedWaiters();
  co_await session_.handle_changes.WaitForEarlierOperations(tree);
  std::vector<Task<Status>> syncs;
  for (const DurableHandlePointer& handle : kept_handles) {
    if (quota.Consume()) co_await quota.Yield();
    // Its client may give it up and save that name again. The reconnection undoes this.
    if (files::Handle& open = *handle->handle;
        open.is_delete_on_close && !files_.GetHandleInfo(open).is_delete_pending) {
      handle->durability.set_has_provisional_deletion(true);
      std::ignore = co_await files_.SetDeletePending(open, true).WithInterruption(&interruption);
    }
    if (mode == CloseMode::kDurable) {
      syncs.push_back(durable_table_.SyncAndSettle(handle));
    } else {
      durable_table_.Settle(handle);
    }
  }
  std::vector<Status> statuses =
      co_await RunConcurrently(session_.environment.scheduler, std::move(syncs));
  deletion_delay.Cancel();
  // The client relies on its locks and leases until it has seen the end of its connection.
  while (session_.has_closing_connection && !handles.empty()) co_await session_.change.Wait();
  // A deletion at a close is a change that a lock can protect.
  const auto others = std::ranges::partition(handles, [&](const ClosingHandle& closing) {
    return has_locks && DeletesAtClose(files_, *closing.handle);
  });
  std::vector<ClosingHandle> deleting_handles(handles.begin(), others.begin());
  handles.erase(handles.begin(), others.begin());
  // A deletion can wait for a fence, and the disconnection of a tree must not prevent a move.
  const bool can_move = session_.attachment.is_transferable && !session_.has_ended;
  // A session that cannot move ends with its node, so its syncs must not be left to the background.
  Task<Status> closes = CloseHandlesInOrder(
      session_.environment.scheduler, files_, durable_table_, std::move(deleting_handles),
      std::move(handles), session_.attachment.is_transferable ? nullptr : &interruption);
  statuses.push_back((co_await AwaitUnlessUrgent(std::move(closes))
                          .WithInterruption(can_move ? &interruption : nullptr))
                         .value_or(Status::kUnexpectedIoError));
  const auto failure =
      std::ranges::find_if(statuses, [](Status each) { return each != Status::kSuccess; });
  const Status status = failure == statuses.end() ? Status::kSuccess : *failure;
  close.reset();
  co_await closes_.WaitForEarlierOperations(tree);
  co_await lease_.WaitUntilValid();
  co_return status;
}

Task<Status> HandleCloser::ReleaseAll(CloseMode mode, DurableHandles durable_handles) {
  session_.has_ended = true;
  trees_.Clear();
  for (const auto& [handle_id, entry] : handles_.GetEntries())
    files_.GetLockService().GetLeases().RepeatBreak(GetDataClaim(*entry.handle));
  // The release follows the requests in progress, which must therefore wait for no other client.
  records::LeaseBreaker& breaker = files_.GetLockService().GetLeaseBreaker();
  breaker.SetSessionEnding(session_.id, true);
  Scheduler& scheduler = session_.environment.scheduler;
  // Only a logoff shows that the client has stopped using its locks: a proxy can close a
  // connection.
  if ((session_.is_force_closed || mode == CloseMode::kUnconfirmed) && handles_.GetCount() > 0 &&
      scheduler.GetTime() < lease_confirmer_.GetUseEndTime())
    co_await SleepFor(scheduler, lease_confirmer_.GetUseEndTime() - scheduler.GetTime());
  // The storage can delay even a deletion's first step, and a close can have begun earlier.
  Timer announcement_delay(scheduler);
  announcement_delay.Start(kMaxDeletionDelay,
                           [this] { files_.GetDelayedDeletions().AnnounceDeletions(session_.id); });
  co_await WaitForMultiStepRequests();
  const Status status = co_await CloseOrphanedHandles(handles_.ListIds(), mode, durable_handles);
  breaker.SetSessionEnding(session_.id, false);
  co_return status;
}

bool HandleCloser::SuspendHandle(HandleTable::Entry& entry) {
  DurableHandle& handle = *entry.durable;
  if (!durable_table_.Disconnect(entry.durable, session_.drain_time.has_value())) return false;
  handle.extension = std::move(entry.extension);
  handle.charge = std::make_unique<ResourceCharge>(session_.budget, session_.user);
  handle.charge->Adjust(Resource::kHandles, 1);
  handle.charge->Adjust(Resource::kMemoryBytes, entry.byte_count);
  return true;
}

Task<Status> HandleCloser::CloseDeletingHandles(TreeId tree_id) {
  if (!session_.attachment.is_transferable || !files_.GetLockService().HasAbsentNode())
    co_return Status::kSuccess;
  std::vector<HandleId> handle_ids = handles_.ListIds();
  std::ranges::sort(handle_ids);
  for (const HandleId id : handle_ids) {
    const auto* const entry = handles_.FindEntry(id);
    if (entry == nullptr || entry->tree_id != tree_id || !DeletesAtClose(files_, *entry->handle))
      continue;
    // Close would wait for the end of the move, which waits for this request.
    if (session_.is_quiesced) co_return Status::kWithdrawn;
    const Status status = co_await Close(id, /*is_withdrawable=*/true);
    if (status != Status::kSuccess && status != Status::kFileClosed) co_return status;
  }
  co_return Status::kSuccess;
}

Task<Status> HandleCloser::CloseTree(TreeId tree_id) {
  std::vector<HandleId> handle_ids = handles_.TakeIdsInTree(tree_id);
  // It releases nothing that could protect another request, and each of those has its own response.
  if (handle_ids.empty()) co_return Status::kSuccess;
  const auto exclusions = TrackExclusions(handle_ids);
  co_await WaitForMultiStepRequests();
  const bool may_protect_other_trees = std::ranges::any_of(handle_ids, [this](HandleId id) {
    const files::Handle* const handle = handles_.Find(id);
    return handle != nullptr && MayServeAsLock(files_, *handle);
  });
  co_return co_await CloseOrphanedHandles(
      std::move(handle_ids), CloseMode::kDurable, DurableHandles::kClose,
      may_protect_other_trees ? OperationTracker::Group() : ToInteger(tree_id));
}

// Without a connection, nobody has asked for this order.
Task<> HandleCloser::WaitForMultiStepRequests() {
  if (session_.attachment.link != nullptr && !session_.is_abandoned)
    co_await session_.multi_step_requests.WaitForEarlierOperations();
}

}  // namespace godwit::sessions
