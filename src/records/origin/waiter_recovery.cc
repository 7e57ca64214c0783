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
  boost::unordered::erase_if(unversioned_locks_, [this](const auto& entry) {
    return buckets_.HasJustMoved(entry.second.key);
  });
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

void RangeRequests::EncodeImportedWaiters(const HandleClaim& handle,
                                          wire::Operation::Adopt& message) const {
  for (const EntryId id : ListImportedRequests(handle)) {
    const Request& request = *FindRequest(id);
    wire::Operation::Adopt::Waiter& waiter = *message.add_waiters();
    waiter.set_previous_id(ToInteger(request.wait->imported_waiter_->first));
    Encode(request.ranges, *waiter.mutable_request());
  }
}

void RangeRequests::HandleAdoption(const HandleClaim& handle, const wire::OperationResult& result) {
  // The source's timeout has removed these. Only that node has learned whether it had a cause.
  for (const std::uint64_t id : result.ended_waiter_ids()) {
    if (Request* request = FindRequest(EntryId{id})) Complete(*request, Fail(Status::kRetry));
  }
  for (const EntryId id : ListImportedRequests(handle)) {
    // The cancel of an earlier request can complete this one.
    Request* request = FindRequest(id);
    if (request == nullptr) continue;
    request->position = std::exchange(request->wait->imported_waiter_, std::nullopt)->second;
    HandleQueued(*request);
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

std::vector<EntryId> RangeRequests::ListImportedRequests(const HandleClaim& handle) const {
  std::vector<EntryId> ids;
  for (auto entry = request_ids_by_handle_.lower_bound({handle.open.id, EntryId{}});
       entry != request_ids_by_handle_.end() && entry->first == handle.open.id; ++entry) {
    const LockWait* wait = FindRequest(entry->second)->wait;
    if (wait != nullptr && wait->imported_waiter_) ids.push_back(entry->second);
  }
  return ids;
}

std::vector<EntryId> RangeRequests::GetSortedIds() const {
  std::vector<EntryId> ids;
  ids.reserve(requests_.size());
  for (const auto& [id, request] : requests_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace godwit::records
