// The methods of RangeRequests that keep waiters in request order across a recovery.

#include <algorithm>
#include <limits>

#include "records/range_requests.h"

namespace godwit::records {
namespace {

using locking::EntryId;

constexpr SequenceNumber kAfterAllSequenceNumbers{std::numeric_limits<std::uint64_t>::max()};
// In a queue position that a handover exports before the members have agreed on the thawed
// generation.
constexpr Generation kUndecidedGeneration{};

}  // namespace

std::vector<WaiterClaim> RangeRequests::ListWaiters() const {
  std::vector<WaiterClaim> waiters;
  for (const auto& [id, request] : requests_) {
    if (!request->position) continue;
    waiters.push_back({request->handle.file->key, *request->position, request->ranges});
  }
  return waiters;
}

void RangeRequests::HandleFreeze() {
  hand_offs_.HandleFreeze();
  late_waiter_handler_ = nullptr;
  for (const EntryId id : GetSortedIds()) {
    Request& request = *FindRequest(id);
    if (!request.is_queued) continue;
    if (request.wait == nullptr) {
      // A non-blocking request that was only delayed has no queue position, and starts again.
      request.is_queued = false;
      Submit(request);
    } else if (request.cancel_status) {
      // The data master may have applied the cancel and served later requests, so the waiter must
      // not return to its position. Only a data master can tell whether a timeout has a cause.
      const bool has_expired = request.cancel_status == Status::kLockNotGranted;
      Complete(request, Fail(has_expired ? Status::kRetry : *request.cancel_status));
    }
  }
}

void RangeRequests::ObserveThawedGeneration(Generation generation) {
  thawed_generation_ = std::max(thawed_generation_, generation);
}

std::vector<WaiterClaim> RangeRequests::SealWaiters(LateWaiterHandler late_waiter_handler) {
  late_waiter_handler_ = std::move(late_waiter_handler);
  for (const auto& [id, request] : requests_) {
    if (request->wait == nullptr) continue;
    if (!request->position) request->position = MakeArrivalPosition(*request, kUndecidedGeneration);
    if (request->position->version.generation != kUndecidedGeneration) continue;
    request->position->version.generation = thawed_generation_;
    environment_.counters.Increment("records.position_from_recovery");
  }
  return ListWaiters();
}

void RangeRequests::AcceptLateWaiter(const WaiterClaim& waiter) {
  Request* request = FindRequest(waiter.request.id);
  if (request == nullptr) return;
  request->position = waiter.position;
  if (!router_.IsFrozen()) HandleQueued(*request);
}

void RangeRequests::ResubmitLateWaiter(const WaiterClaim& waiter) {
  if (Request* request = FindRequest(waiter.request.id)) Submit(*request);
}

WaiterClaim RangeRequests::GetWaiterClaim(const LockWait& wait) const {
  const Request& request = *requests_.at(wait.request_id_);
  return {request.handle.file->key,
          request.position.value_or(MakeArrivalPosition(request, kUndecidedGeneration)),
          request.ranges};
}

std::optional<Duration> RangeRequests::GetRemainingTime(const LockWait& wait) const {
  if (!wait.timeout_) return std::nullopt;
  const Time deadline = requests_.at(wait.request_id_)->arrival_time + *wait.timeout_;
  return std::max(deadline - environment_.scheduler.GetTime(), Duration{});
}

void RangeRequests::HandleThaw() {
  thawed_generation_ = router_.GetGeneration();
  late_waiter_handler_ = nullptr;
  thaw_.NotifyAll();
  for (const EntryId id : GetSortedIds()) {
    // The cancel of an earlier request can complete this one.
    Request* request = FindRequest(id);
    if (request == nullptr || !request->position) continue;
    if (!request->is_queued || request->cancel_status) HandleQueued(*request);
  }
}

Task<> RangeRequests::WaitUntilThawed() {
  while (router_.IsFrozen()) co_await thaw_.Wait();
}

QueuePosition RangeRequests::MakeArrivalPosition(const Request& request,
                                                 Generation generation) const {
  return {{generation, kAfterAllSequenceNumbers}, clock_.ConvertTime(request.arrival_time)};
}

std::vector<EntryId> RangeRequests::GetSortedIds() const {
  std::vector<EntryId> ids;
  ids.reserve(requests_.size());
  for (const auto& [id, request] : requests_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace godwit::records
