#include "sessions/lock_requests.h"

#include <algorithm>
#include <utility>

#include "effects/concurrent_tasks.h"
#include "effects/work_quota.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {
namespace {

using membership::LeaseCheck;

constexpr std::size_t kBatchSize = 256;  // Of unlocks and cancellations.

locking::RangeLock GetRangeLock(const files::LockElement& element) {
  const bool is_shared = (element.flags & files::LockElement::kShared) != 0;
  return {element.range, is_shared ? locking::RangeMode::kShared : locking::RangeMode::kExclusive};
}

files::LockElement MakeUnlock(locking::RangeLock lock) {
  return {lock.range, files::LockElement::kUnlock, lock.mode == locking::RangeMode::kShared};
}

std::vector<files::LockElement> MakeUnlocks(std::span<const files::LockElement> locks) {
  std::vector<files::LockElement> unlocks;
  unlocks.reserve(locks.size());
  for (const files::LockElement& lock : locks) unlocks.push_back(MakeUnlock(GetRangeLock(lock)));
  return unlocks;
}

// Returns true if a backup can show the request as successful from its start, so that the two share
// a round trip. A client that has had no answer cannot tell when its unlock took effect. A lock can
// be refused, and would then conflict with its real holder after a crash.
bool CanAnnounce(const DurableHandle& handle, const LockChange& change) {
  return change.IsUnlock() && !handle.backup_nodes.empty() && handle.answered_locks;
}

// Returns true if `handle.answered_locks` has each instance of `lock` that its claim has.
bool IsLockRecorded(const DurableHandle& handle, locking::RangeLock lock) {
  return handle.answered_locks->count(lock) >= handle.ListLocks().count(lock);
}

// Follows each request. `lock_count` is the session's count for the handle, if it has that. Returns
// false if `handle.answered_locks` may have changed by more than `request`.
bool UpdateAnsweredLocks(DurableHandle& handle, const LockChange& request, bool has_succeeded,
                         bool is_imported, std::optional<std::size_t> lock_count) {
  std::optional<LockSet>& locks = handle.answered_locks;
  const bool is_last = --handle.unsequenced_request_count == 0;
  const bool is_partial = !has_succeeded && request.IsUnlock();
  if (!locks || handle.claim == nullptr ||
      (is_last && (is_partial || locks->size() <= kMaxResentLockCount))) {
    locks.reset();
    return false;
  }
  if (is_partial) {
    // It can have released some of its ranges.
    const LockSet held_locks = handle.ListLocks();
    absl::erase_if(*locks, [&](locking::RangeLock lock) { return !held_locks.contains(lock); });
    return false;
  }
  // The grant of an imported request can precede the copy of the claim's locks.
  if (has_succeeded &&
      (!is_imported || !IsLockRecorded(handle, GetRangeLock(request.elements.front())))) {
    request.ApplyTo(*locks);
  }
  if (is_last && (locks->size() != lock_count || handle.HasTooManyLocks())) locks.reset();
  return locks && !is_imported;
}

Task<Result<Version>> RunWithBackup(Scheduler& scheduler, BackupSender& backups,
                                    DurableHandlePointer handle, LockChange request,
                                    Task<Result<Version>> change) {
  // The backup of a persistent handle has no lock that another client can have.
  if (handle->durability.is_persistent()) {
    co_await backups.SynchronizeLocks(handle, request);
    co_return co_await std::move(change);
  }
  std::vector<Task<Result<Version>>> tasks;
  tasks.push_back([](Task<> update) -> Task<Result<Version>> {
    co_await std::move(update);
    co_return Version{};
  }(backups.SynchronizeLocks(handle, request)));
  tasks.push_back(std::move(change));
  co_return (co_await RunConcurrently(scheduler, std::move(tasks))).back();
}

}  // namespace

Task<Result<Version>> LockRequests::ChangeLocks(HandleId handle_id,
                                                std::span<const files::LockElement> elements,
                                                std::optional<WaitOptions> wait_options,
                                                LockSequence sequence) {
  const bool is_imported = wait_options && HasImportedRequest(wait_options->request_id);
  const bool is_unlock =
      !elements.empty() && (elements[0].flags & files::LockElement::kUnlock) != 0;
  auto* const entry = handles_.FindEntry(handle_id);
  const bool is_durable = entry != nullptr && entry->durable;
  const LeaseCheck check = is_durable ? LeaseCheck::kPreliminary : LeaseCheck::kFinal;
  Task<Result<Version>> change = is_imported ? TakeOutcome(wait_options->request_id, check)
                                 : is_unlock
                                     ? Unlock(handle_id, elements, check)
                                     : Lock(handle_id, elements, std::move(wait_options), check);
  if (!is_durable) return change;
  auto& durability = entry->durable->durability;
  if (durability.timeout() == 0) sequence = {};
  // Linux reports no lost lock, so from here on its handle has a backup even without a lease.
  if (durability.timeout() == 0 && durability.is_always_reconnected() && !is_unlock) {
    durability.set_timeout(kGracePeriod.count());
    durable_table_.GetBackups().Store(*entry->durable);
  }
  return ChangeDurableLocks(entry->durable, std::move(change), elements, sequence, is_imported);
}

Task<Result<Version>> LockRequests::Lock(HandleId handle_id,
                                         std::span<const files::LockElement> elements,
                                         std::optional<WaitOptions> wait_options,
                                         LeaseCheck check) {
  auto* const entry = handles_.FindEntry(handle_id);
  if (entry == nullptr) co_return Fail(Status::kFileClosed);
  if (entry->durable && entry->durable->durability.is_persistent() &&
      entry->lock_count + elements.size() > kMaxPersistentLockCount) {
    co_return Fail(Status::kInsufficientResources);
  }
  if (elements.size() > session_.limits.max_range_count ||
      handles_.GetLockCount() + elements.size() > session_.limits.max_lock_count ||
      !session_.charge.CheckAvailable(Resource::kLocks, elements.size()) ||
      (wait_options && waiters_.size() >= session_.limits.max_waiter_count)) {
    co_return Fail(Status::kInsufficientResources);
  }

  std::optional<records::LockWait> wait;
  if (wait_options) {
    wait.emplace(wait_options->timeout, [this, &wait_options] {
      waiters_.at(wait_options->request_id).is_queued = true;
      wait_options->on_queued();
    });
    Waiter waiter{&*wait, handle_id};
    if (!elements.empty()) waiter.lock = GetRangeLock(elements.front());
    if (!waiters_.emplace(wait_options->request_id, waiter).second)
      co_return Fail(Status::kInvalidParameter);
  }
  handles_.AdjustLockCount(handle_id, std::ssize(elements));
  ShareStatistics::Operation operation = trees_.StartOperation(entry->tree_id);
  if (wait) operation.unlink();  // Its time depends on other clients.
  auto version = co_await withdrawer_.RunWithdrawable(
      files_.ChangeLocks(*entry->handle, elements, wait ? &*wait : nullptr), entry->tree_id,
      handle_id, wait ? Withdrawals::kAll : Withdrawals::kExceptBlockingLocks);
  // Only the client can repeat it with the rest of its timeout.
  if (wait && IsWithdrawn(version)) version = Fail(Status::kRetry);
  if (!wait) operation.Complete();
  if (!version) handles_.AdjustLockCount(handle_id, -std::ssize(elements));
  if (wait_options) {
    StoreOutcome(wait_options->request_id, version);
    co_return co_await TakeOutcome(wait_options->request_id, check);
  }
  if (!lease_.CanAnswerAtOnce(check)) co_await lease_.WaitUntilValid(check);
  co_return version;
}

void LockRequests::StoreOutcome(RequestId request_id, Result<Version> outcome) {
  Waiter& waiter = waiters_.at(request_id);
  const bool is_orphaned =
      outcome == Fail(Status::kCancelled) && !handles_.Contains(waiter.handle_id);
  waiter.outcome = is_orphaned ? Fail(Status::kRangeNotLocked) : outcome;
  waiter.wait = nullptr;
  if (waiter.outcome_arrival != nullptr) waiter.outcome_arrival->NotifyAll();
  session_.change.NotifyAll();
}

Task<Result<Version>> LockRequests::TakeOutcome(RequestId request_id, LeaseCheck check) {
  waiters_.at(request_id).has_request = true;
  if (!waiters_.at(request_id).outcome) {
    WaitQueue outcome_arrival(session_.environment.scheduler);
    waiters_.at(request_id).outcome_arrival = &outcome_arrival;
    co_await outcome_arrival.Wait();
  }
  do {
    while (session_.is_quiesced) co_await session_.change.Wait();
    if (!lease_.CanAnswerAtOnce(check)) co_await lease_.WaitUntilValid(check);
  } while (session_.is_quiesced);
  const Result<Version> outcome = *waiters_.at(request_id).outcome;
  waiters_.erase(request_id);
  session_.change.NotifyAll();
  co_return outcome;
}

// Releases one range at a time, because the lock count depends on how many precede a failure.
Task<Result<Version>> LockRequests::Unlock(HandleId handle_id,
                                           std::span<const files::LockElement> elements,
                                           LeaseCheck check) {
  if (elements.size() > session_.limits.max_range_count) {
    co_return Fail(Status::kInsufficientResources);
  }
  const DurableHandlePointer durable = handles_.FindDurable(handle_id);
  WorkQuota quota(session_.environment.scheduler, kBatchSize);
  for (const files::LockElement& element : elements) {
    if (element.flags != files::LockElement::kUnlock) co_return Fail(Status::kInvalidParameter);
    // A handle that outlives this session must not keep only some of the ranges: a repetition of
    // the request would fail at the first one.
    const bool is_disconnected = durable && durable->claim != nullptr && session_.has_ended;
    Result<Version> result;
    unlocking_ids_.push_back(handle_id);
    do {  // For the same reason, only the first range can be withdrawn.
      result = co_await (is_disconnected ? files_.ChangeLocks(*durable->handle, {&element, 1})
                                         : operations_.CallOnHandle<LeaseCheck::kPreliminary>(
                                               handle_id, &files::FileService::ChangeLocks,
                                               {&element, 1}, nullptr));
    } while (IsWithdrawn(result) && &element != elements.data());
    if (!IsWithdrawn(result) && !is_disconnected && !lease_.CanAnswerAtOnce(check))
      co_await lease_.WaitUntilValid(check);
    unlocking_ids_.erase(std::ranges::find(unlocking_ids_, handle_id));
    if (!result) co_return result;
    handles_.AdjustLockCount(handle_id, -1);
    if (quota.Consume()) co_await quota.Yield();
  }
  co_return Version{};
}

Task<Result<Version>> LockRequests::ChangeDurableLocks(DurableHandlePointer handle,
                                                       Task<Result<Version>> change,
                                                       std::span<const files::LockElement> elements,
                                                       LockSequence sequence, bool is_imported) {
  auto& sequences = *handle->durability.mutable_lock_sequences();
  const bool has_sequence = sequence.index != 0;
  bool has_erased_sequence = false;
  if (const auto latest = sequences.find(sequence.index);
      has_sequence && latest != sequences.end()) {
    if (latest->second == sequence.number) {
      session_.environment.counters.Increment("durable.replayed_locks");
      co_await lease_.WaitUntilValid();
      co_return Version{};
    }
    sequences.erase(latest);
    has_erased_sequence = true;
  }
  BackupSender& backups = durable_table_.GetBackups();
  const LockChange request{elements, sequence};
  ++handle->running_lock_request_count;
  if (handle->unsequenced_request_count == 0 && !handle->answered_locks &&
      !handle->HasTooManyLocks())
    handle->answered_locks = handle->ListLocks();
  ++handle->unsequenced_request_count;
  const bool is_announced = CanAnnounce(*handle, request);
  if (is_announced) handle->announced_changes.push_back(&request);
  const Result<Version> version =
      co_await (is_announced ? RunWithBackup(session_.environment.scheduler, backups, handle,
                                             request, std::move(change))
                             : std::move(change));
  std::erase(handle->announced_changes, &request);
  const HandleTable::Entry* const entry = handles_.FindEntry(handle->id);
  const bool is_only_change =
      UpdateAnsweredLocks(*handle, request, version.has_value(), is_imported,
                          entry != nullptr ? std::optional(entry->lock_count) : std::nullopt);
  if (has_sequence && version) sequences[sequence.index] = sequence.number;
  // Numbers wrap around, so an erased one in a backup would make a later request pass for a replay.
  const bool is_outdated =
      is_announced ? !version : has_erased_sequence || version != Fail(Status::kLockNotGranted);
  if (is_outdated && (handle->HasBackup() || handle->durability.is_persistent())) {
    const LockChange outcome{version ? elements : elements.first(0), sequence};
    co_await (is_only_change ? backups.SynchronizeLocks(handle, outcome)
                             : backups.Synchronize(handle));
  } else if (handle->backup_nodes.empty()) {
    backups.Store(*handle);
  }
  if (!lease_.CanAnswerAtOnce()) co_await lease_.WaitUntilValid();
  // The client cannot receive this grant, and its repeated request would conflict with it.
  if (version && !has_sequence && session_.attachment.link == nullptr && handle->claim != nullptr &&
      elements.front().flags != files::LockElement::kUnlock) {
    const std::vector<files::LockElement> unlocks = MakeUnlocks(elements);
    std::ignore = co_await ChangeDurableLocks(handle, files_.ChangeLocks(*handle->handle, unlocks),
                                              unlocks, {});
  }
  --handle->running_lock_request_count;
  co_return version;
}

void LockRequests::Cancel(RequestId request_id) {
  const auto entry = waiters_.find(request_id);
  if (entry != waiters_.end() && entry->second.wait != nullptr) entry->second.wait->Cancel();
}

bool LockRequests::HasImportedRequest(RequestId request_id) const {
  const auto entry = waiters_.find(request_id);
  return entry != waiters_.end() && !entry->second.has_request;
}

bool LockRequests::HasUndecidedRequest() const {
  return files_.GetLockService().HasAbsentNode() &&
         std::ranges::any_of(waiters_, [](const auto& entry) {
           return !entry.second.is_queued && !entry.second.outcome;
         });
}

bool LockRequests::IsUnlocking(HandleId handle_id) const {
  return std::ranges::find(unlocking_ids_, handle_id) != unlocking_ids_.end();
}

bool LockRequests::IsQueued(RequestId request_id) const {
  const auto entry = waiters_.find(request_id);
  return entry != waiters_.end() && entry->second.is_queued && !session_.has_ended;
}

std::vector<RequestId> LockRequests::GetQueuedRequests() const {
  std::vector<RequestId> request_ids;
  for (const auto& [request_id, waiter] : waiters_) {
    if (waiter.is_queued) request_ids.push_back(request_id);
  }
  return request_ids;
}

Task<> LockRequests::CancelOrphanedWaiters() {
  std::vector<RequestId> request_ids;
  for (const auto& [request_id, waiter] : waiters_) {
    if (!handles_.Contains(waiter.handle_id)) request_ids.push_back(request_id);
  }
  // Latest first: cancelling a waiter can grant those behind it.
  std::ranges::sort(request_ids, std::greater());
  WorkQuota quota(session_.environment.scheduler, kBatchSize);
  for (const RequestId request_id : request_ids) {
    Cancel(request_id);
    if (quota.Consume()) co_await quota.Yield();
  }
  const auto is_in_progress = [this](RequestId request_id) {
    const auto entry = waiters_.find(request_id);
    return entry != waiters_.end() && (entry->second.has_request || !entry->second.outcome);
  };
  for (const RequestId request_id : request_ids) {
    while (is_in_progress(request_id)) co_await session_.change.Wait();
    if (HasImportedRequest(request_id)) co_await UndoUnansweredGrant(request_id);
  }
}

Task<> LockRequests::DropImportedRequest(RequestId request_id) {
  // A further move takes the request along, and the session's end undoes it too.
  while (session_.is_quiesced || (!session_.has_ended && !waiters_.at(request_id).outcome)) {
    if (!session_.is_quiesced) Cancel(request_id);
    if (session_.is_quiesced || !waiters_.at(request_id).outcome) co_await session_.change.Wait();
  }
  if (session_.has_ended) co_return;
  const Waiter waiter = waiters_.at(request_id);
  waiters_.erase(request_id);
  if (!*waiter.outcome || !waiter.lock) co_return;
  const files::LockElement unlock = MakeUnlock(*waiter.lock);
  std::ignore = co_await ChangeLocks(waiter.handle_id, {&unlock, 1});
}

Task<> LockRequests::UndoUnansweredGrant(RequestId request_id) {
  Waiter& waiter = waiters_.at(request_id);
  const DurableHandlePointer handle = durable_table_.Find(waiter.handle_id);
  if (!handle || handle->is_discarded || !*waiter.outcome || !waiter.lock) co_return;
  waiter.outcome = Fail(Status::kRangeNotLocked);
  const files::LockElement unlock = MakeUnlock(*waiter.lock);
  std::ignore = co_await ChangeDurableLocks(
      handle, files_.ChangeLocks(*handle->handle, {&unlock, 1}), {&unlock, 1}, {});
}

Task<> LockRequests::ImportWaiter(
    RequestId request_id, Waiter waiter,
    Function<Task<Result<Version>>(records::LockWait& wait)> continuation) {
  records::LockWait wait(std::nullopt, [&] { waiters_.at(request_id).is_queued = true; });
  const HandleId handle_id = waiter.handle_id;
  waiter.wait = &wait;
  waiters_[request_id] = waiter;
  handles_.AdjustLockCount(handle_id, 1);
  const Result<Version> outcome = co_await continuation(wait);
  if (!outcome) handles_.AdjustLockCount(handle_id, -1);
  StoreOutcome(request_id, outcome);
}

}  // namespace godwit::sessions
