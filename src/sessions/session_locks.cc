// The methods of Session that count its locks and track its waiting lock requests.

#include <algorithm>
#include <utility>

#include "effects/work_quota.h"
#include "sessions/continuity/durable_handle.h"
#include "sessions/session.h"

namespace godwit::sessions {
namespace {

constexpr std::ptrdiff_t kLockBytes = 256;  // An estimate, for the claim and the record's entry.
constexpr std::size_t kBatchSize = 256;     // Of unlocks and cancellations.

}  // namespace

Task<Result<Version>> Session::ChangeLocks(HandleId handle_id,
                                           std::span<const files::LockElement> elements,
                                           std::optional<WaitOptions> wait_options,
                                           LockSequence sequence) {
  if (wait_options && HasImportedRequest(wait_options->request_id)) {
    return TakeOutcome(wait_options->request_id);
  }
  const bool is_unlock =
      !elements.empty() && (elements[0].flags & files::LockElement::kUnlock) != 0;
  Task<Result<Version>> change =
      is_unlock ? Unlock(handle_id, elements) : Lock(handle_id, elements, std::move(wait_options));
  const auto entry = handles_.find(handle_id);
  if (entry == handles_.end() || !entry->second.durable) return change;
  return ChangeDurableLocks(entry->second.durable, std::move(change), elements, sequence);
}

Task<Result<Version>> Session::Lock(HandleId handle_id,
                                    std::span<const files::LockElement> elements,
                                    std::optional<WaitOptions> wait_options) {
  const auto entry = handles_.find(handle_id);
  if (entry == handles_.end()) co_return Fail(Status::kFileClosed);
  if (elements.size() > context_.limits.max_range_count ||
      GetLockCount() + elements.size() > context_.limits.max_lock_count ||
      !charge_.CheckAvailable(Resource::kLocks, elements.size()) ||
      (wait_options && waiters_.size() >= context_.limits.max_waiter_count)) {
    co_return Fail(Status::kInsufficientResources);
  }

  std::optional<records::LockWait> wait;
  if (wait_options) {
    wait.emplace(wait_options->timeout, [this, &wait_options] {
      waiters_.at(wait_options->request_id).is_queued = true;
      wait_options->on_queued();
    });
    if (!waiters_.emplace(wait_options->request_id, Waiter{&*wait, handle_id}).second) {
      co_return Fail(Status::kInvalidParameter);
    }
  }
  AdjustLockCount(handle_id, std::ssize(elements));
  ShareStatistics::Operation operation = StartOperation(entry->second.tree_id);
  if (wait) operation.unlink();  // Its time depends on other clients.
  auto version = co_await RunWithdrawable(
      context_.files.ChangeLocks(*entry->second.handle, elements, wait ? &*wait : nullptr),
      entry->second.tree_id, handle_id,
      wait ? Withdrawals::kAll : Withdrawals::kExceptBlockingLocks);
  // Only the client can repeat it with the rest of its timeout.
  if (wait && IsWithdrawn(version)) version = Fail(Status::kRetry);
  if (!wait) operation.Complete();
  if (!version) AdjustLockCount(handle_id, -std::ssize(elements));
  if (wait_options) {
    StoreOutcome(wait_options->request_id, version);
    co_return co_await TakeOutcome(wait_options->request_id);
  }
  if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();
  co_return version;
}

void Session::StoreOutcome(RequestId request_id, Result<Version> outcome) {
  Waiter& waiter = waiters_.at(request_id);
  const bool is_orphaned =
      outcome == Fail(Status::kCancelled) && !handles_.contains(waiter.handle_id);
  waiter.outcome = is_orphaned ? Fail(Status::kRangeNotLocked) : outcome;
  waiter.wait = nullptr;
  if (waiter.outcome_arrival != nullptr) waiter.outcome_arrival->NotifyAll();
  state_change_.NotifyAll();
}

Task<Result<Version>> Session::TakeOutcome(RequestId request_id) {
  waiters_.at(request_id).has_request = true;
  if (!waiters_.at(request_id).outcome) {
    WaitQueue outcome_arrival(context_.environment.scheduler);
    waiters_.at(request_id).outcome_arrival = &outcome_arrival;
    co_await outcome_arrival.Wait();
  }
  do {
    while (is_quiesced_) co_await state_change_.Wait();
    if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();
  } while (is_quiesced_);
  const Result<Version> outcome = *waiters_.at(request_id).outcome;
  waiters_.erase(request_id);
  state_change_.NotifyAll();
  co_return outcome;
}

// Releases one range at a time, because the lock count depends on how many precede a failure.
Task<Result<Version>> Session::Unlock(HandleId handle_id,
                                      std::span<const files::LockElement> elements) {
  if (elements.size() > context_.limits.max_range_count) {
    co_return Fail(Status::kInsufficientResources);
  }
  const auto entry = handles_.find(handle_id);
  const DurableHandlePointer durable = entry != handles_.end() ? entry->second.durable : nullptr;
  WorkQuota quota(context_.environment.scheduler, kBatchSize);
  for (const files::LockElement& element : elements) {
    if (element.flags != files::LockElement::kUnlock) co_return Fail(Status::kInvalidParameter);
    // A handle that outlives this session must not keep only some of the ranges: a repetition of
    // the request would fail at the first one.
    const bool is_disconnected = durable && durable->claim != nullptr && has_ended_;
    Result<Version> result;
    do {  // For the same reason, only the first range can be withdrawn.
      result =
          co_await (is_disconnected ? context_.files.ChangeLocks(*durable->handle, {&element, 1})
                                    : CallOnHandle(handle_id, &files::FileService::ChangeLocks,
                                                   {&element, 1}, nullptr));
    } while (IsWithdrawn(result) && &element != elements.data());
    if (!result) co_return result;
    AdjustLockCount(handle_id, -1);
    if (quota.Consume()) co_await quota.Yield();
  }
  co_return Version{};
}

void Session::AdjustLockCount(HandleId handle_id, std::ptrdiff_t difference) {
  // The removal of a handle has already subtracted all of its locks.
  if (const auto entry = handles_.find(handle_id); entry != handles_.end()) {
    entry->second.lock_count += static_cast<std::uint32_t>(difference);
    ChargeLocks(difference);
  }
}

void Session::ChargeLocks(std::ptrdiff_t difference) {
  charge_.Adjust(Resource::kLocks, difference);
  charge_.Adjust(Resource::kMemoryBytes, difference * kLockBytes);
}

void Session::CancelLock(RequestId request_id) {
  const auto entry = waiters_.find(request_id);
  if (entry != waiters_.end() && entry->second.wait != nullptr) entry->second.wait->Cancel();
}

bool Session::HasImportedRequest(RequestId request_id) const {
  const auto entry = waiters_.find(request_id);
  return entry != waiters_.end() && !entry->second.has_request;
}

std::vector<RequestId> Session::GetQueuedRequests() const {
  std::vector<RequestId> request_ids;
  for (const auto& [request_id, waiter] : waiters_) {
    if (waiter.is_queued) request_ids.push_back(request_id);
  }
  return request_ids;
}

Task<> Session::CancelOrphanedWaiters() {
  std::vector<RequestId> request_ids;
  for (const auto& [request_id, waiter] : waiters_) {
    if (!handles_.contains(waiter.handle_id)) request_ids.push_back(request_id);
  }
  // Latest first: cancelling a waiter can grant those behind it.
  std::ranges::sort(request_ids, std::greater());
  WorkQuota quota(context_.environment.scheduler, kBatchSize);
  for (const RequestId request_id : request_ids) {
    CancelLock(request_id);
    if (quota.Consume()) co_await quota.Yield();
  }
  const auto is_in_progress = [this](RequestId request_id) {
    const auto entry = waiters_.find(request_id);
    return entry != waiters_.end() && (entry->second.has_request || !entry->second.outcome);
  };
  for (const RequestId request_id : request_ids) {
    while (is_in_progress(request_id)) co_await state_change_.Wait();
  }
}

}  // namespace godwit::sessions
