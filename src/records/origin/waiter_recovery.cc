// The methods of RangeRequests that keep waiters in request order when their bucket moves.

#include <algorithm>

#include "records/origin/range_requests.h"

namespace godwit::records {

using locking::EntryId;

std::vector<WaiterClaim> RangeRequests::ListWaiters() const {
  std::vector<WaiterClaim> waiters;
  for (const auto& [id, request] : requests_) {
    if (request->position) waiters.push_back(MakeWaiterClaim(*request));
  }
  return waiters;
}

void RangeRequests::HandleChange() {
  hand_offs_.HandleChange();
  for (const EntryId id : GetSortedIds()) {
    Request& request = *FindRequest(id);
    if (request.is_queued && buckets_.HasJustMoved(request.handle.file->key)) {
      RestartRequest(request);
    }
  }
}

// A hand-off can grant a waiter whose acquire is unanswered. Its lock is then among the claims.
bool RangeRequests::IsObsolete(const wire::Operation& operation) const {
  return operation.has_acquire() &&
         FindRequest(EntryId{operation.acquire().entries(0).id()}) == nullptr;
}

void RangeRequests::HandleThaw() {
  for (const EntryId id : GetSortedIds()) {
    // The cancel of an earlier request can complete this one.
    Request* request = FindRequest(id);
    if (request != nullptr && request->position && !request->is_queued) HandleQueued(*request);
  }
}

WaiterClaim RangeRequests::GetWaiterClaim(const LockWait& wait) const {
  return MakeWaiterClaim(*requests_.at(wait.request_id_));
}

std::optional<Duration> RangeRequests::GetRemainingTime(const LockWait& wait) const {
  if (!wait.timeout_) return std::nullopt;
  const Time deadline = requests_.at(wait.request_id_)->arrival_time + *wait.timeout_;
  return std::max(deadline - environment_.scheduler.GetTime(), Duration{});
}

WaiterClaim RangeRequests::MakeWaiterClaim(const Request& request) {
  WaiterClaim waiter{request.handle.file->key, request.ranges};
  waiter.request.version = request.position.value_or(QueuePosition{});
  return waiter;
}

void RangeRequests::RestartRequest(Request& request) {
  if (request.wait == nullptr) {
    request.is_queued = false;
    Submit(request);
  } else if (request.cancel_status) {
    // The data master may have applied the cancel and served later requests, so the waiter must not
    // return to its position. Only a data master can tell whether a timeout has a cause.
    const bool has_expired = request.cancel_status == Status::kLockNotGranted;
    Complete(request, Fail(has_expired ? Status::kRetry : *request.cancel_status));
  }
}

std::vector<EntryId> RangeRequests::GetSortedIds() const {
  std::vector<EntryId> ids;
  ids.reserve(requests_.size());
  for (const auto& [id, request] : requests_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace godwit::records
