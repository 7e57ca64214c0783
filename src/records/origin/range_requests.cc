#include "records/origin/range_requests.h"

#include <absl/cleanup/cleanup.h>

#include "records/leases/lease_breaker.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

using locking::EntryId;

// The ranges that one iteration of the event loop releases for one handle.
constexpr std::size_t kPortionSize = 512;
// Longer than a recall or a registration takes, so only a wait for an absent node is withdrawn.
constexpr Duration kWithdrawalInterval = 100ms;
// From the end of an evicted node's lease until about P3's 15 s. Few programs repeat a lock that
// may not wait, so it outlasts a failover, but not a fence that fails.
constexpr Duration kMaxFenceDelay = 11s;
constexpr Duration kFenceScanInterval = 250ms;

wire::Operation MakeRelease(const locking::RangeEntry& entry) {
  wire::Operation operation;
  Encode(entry, *operation.mutable_release());
  return operation;
}

}  // namespace

Task<Result<RangeRequests::Grant>> RangeRequests::Acquire(HandleClaim& handle,
                                                          std::span<const locking::RangeLock> locks,
                                                          LockWait* wait) {
  const bool is_blocking = wait != nullptr;
  if (is_blocking && wait->is_cancelled_) co_return Fail(Status::kCancelled);
  const EntryId id = claims_.AllocateIds(locks.size());
  const SessionId session = IsReservation(locks.front().mode) ? SessionId{} : handle.session;
  const bool is_imported = is_blocking && wait->imported_waiter_;
  // A delegation conflicts with no waiter, so a grant under it precedes all: its version is zero.
  if (const locking::RangeEntry entry{id, handle.open.id, locks.front(), session};
      locks.size() == 1 && !is_imported && delegate_.TryAcquire(handle, entry)) {
    handle.AddRange(entry);
    if (is_blocking) wait->outcome_ = Version{};
    co_return Grant{id};
  }
  hand_offs_.ReportHandOff(handle);
  Scheduler& scheduler = environment_.scheduler;
  Request request{
      .handle = handle,
      .ranges = {id, handle.open.id, {locks.begin(), locks.end()}, is_blocking, session},
      .wait = wait,
      .completion = WaitQueue(scheduler),
      .timeout = Timer(scheduler)};
  requests_.emplace(request.ranges.id, &request);
  ++handle.pending_request_count;
  if (!is_imported) Submit(request);
  if (request.result) co_return *request.result;

  request_ids_by_handle_.emplace(handle.open.id, id);
  verifier_.AddPendingRequest(request.ranges.id, locks.size());
  if (is_blocking) StartWait(request);
  // A waiter with a queue position moves with its session, and is cancelled at that one's end.
  if (!request.position) {
    request.interruption = co_await GetInterruption();
    request.monitor.emplace(request.interruption, [this, &request] { InterruptRequest(request); });
  }
  // At shutdown this task is destroyed while it waits, and destroying another can release a lock.
  const absl::Cleanup unregister = [&] { requests_.erase(request.ranges.id); };
  co_await request.completion.Wait();
  co_return *request.result;
}

std::optional<wire::Operation> RangeRequests::PrepareRelease(HandleClaim& handle,
                                                             const locking::RangeEntry& entry) {
  handle.RemoveRange(entry);
  unversioned_locks_.erase(entry.id);
  if (delegate_.TryRelease(entry)) return std::nullopt;
  hand_offs_.HandleRelease(handle, entry.id);
  return MakeRelease(entry);
}

void RangeRequests::ReleaseGrant(const RecordKey& key, const locking::RangeRequest& granted) {
  FileClaims* file = claims_.Find(key);
  if (file == nullptr) return;
  for (HandleClaim& handle : file->handles) {
    if (handle.open.id != granted.owner) continue;
    for (std::size_t index = 0; index < granted.locks.size(); ++index) {
      const locking::RangeEntry entry = granted.GetEntry(index);
      if (!handle.ranges || !handle.ranges->Contains(entry)) continue;
      if (auto release = PrepareRelease(handle, entry)) router_.Submit(key, *std::move(release));
    }
    return;
  }
}

bool RangeRequests::ReleaseAll(HandleClaim& handle) {
  std::vector<locking::RangeEntry> entries = EndRequests(handle);
  if (const auto ranges = std::move(handle.ranges)) ranges->AppendEntries(entries);
  hand_offs_.ReportHandOff(handle);
  hand_offs_.RemoveHandle(handle);
  std::erase_if(entries, [this](const auto& entry) { return delegate_.TryRelease(entry); });
  for (const locking::RangeEntry& entry : entries) {
    router_.Submit(handle.file->key, MakeRelease(entry));
  }
  return !entries.empty();
}

bool RangeRequests::HasManyRanges(const HandleClaim& handle) {
  return handle.pending_request_count + (handle.ranges ? handle.ranges->GetSize() : 0) >
         kPortionSize;
}

Task<> RangeRequests::ReleaseInPortions(HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  hand_offs_.ReportHandOff(handle);
  hand_offs_.RemoveHandle(handle);
  for (const locking::RangeEntry& entry : EndRequests(handle)) {
    router_.Submit(key, MakeRelease(entry));
  }
  do {
    std::vector<locking::RangeEntry> entries;
    if (handle.ranges) handle.ranges->AppendEntries(entries, kPortionSize);
    for (const locking::RangeEntry& entry : entries) {
      if (auto release = PrepareRelease(handle, entry)) router_.Submit(key, *std::move(release));
    }
    wire::Operation probe;  // Its answer follows those of the releases.
    probe.mutable_probe()->set_id(ToInteger(handle.open.id));
    std::ignore = co_await router_.Execute(key, std::move(probe));
    co_await YieldToEventLoop();
  } while (handle.ranges);
}

bool RangeRequests::IsYieldDue() { return ++unlock_count_ % kPortionSize == 0; }

Task<> RangeRequests::YieldToEventLoop() { return SleepFor(environment_.scheduler, 1us); }

// The latest request comes first, because the removal of a waiter can grant those behind it.
std::vector<locking::RangeEntry> RangeRequests::EndRequests(HandleClaim& handle) {
  std::vector<locking::RangeEntry> entries;
  while (handle.pending_request_count > 0) {
    const auto next_handle = std::pair(EntryId{ToInteger(handle.open.id) + 1}, EntryId{});
    Request& request =
        *FindRequest(std::prev(request_ids_by_handle_.lower_bound(next_handle))->second);
    // A release removes the waiter, or the grant that is already on its way here.
    for (std::size_t index = 0; index < request.ranges.locks.size(); ++index) {
      entries.push_back(request.ranges.GetEntry(index));
    }
    Complete(request, Fail(Status::kRangeNotLocked));
  }
  return entries;
}

void RangeRequests::HandleResolution(locking::Resolution resolution, Version version) {
  Request* request = FindRequest(resolution.id);
  if (request == nullptr) {
    environment_.counters.Increment("records.resolution_after_end");
    if (resolution.is_granted) StoreHandOffVersion(resolution.id, version);
    return;
  }
  if (!resolution.is_granted) return HandleRefusal(*request, resolution.blocker);
  if (!resolution.successors.empty()) {
    hand_offs_.AddLock(request->handle, {request->handle.file->key, resolution.id,
                                         std::move(resolution.successors), /*is_in_record=*/true});
  }
  HandleGrant(*request, version);
}

void RangeRequests::HandleGrant(Request& request, Version grant_version) {
  HandleClaim& handle = request.handle;
  for (std::size_t index = 0; index < request.ranges.locks.size(); ++index) {
    handle.AddRange(request.ranges.GetEntry(index, grant_version));
  }
  Complete(request, Grant{request.ranges.id, handle.needs_versions ? grant_version : Version{}});
}

void RangeRequests::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const Generation generation{message.generation()};
  const Epoch epoch{message.epoch()};
  const bool may_hand_off = epoch == buckets_.GetEpoch();  // See HandOffs::HandleChange.
  for (const wire::Resolution& item : message.resolutions()) {
    locking::Resolution resolution = Decode(item);
    const Request* request = FindRequest(resolution.id);
    if (request != nullptr && !buckets_.IsCurrent(request->handle.file->key, sender, epoch))
      continue;
    if (!may_hand_off) resolution.successors.clear();
    HandleResolution(std::move(resolution), {generation, SequenceNumber{item.sequence_number()}});
  }
  if (!may_hand_off) return;
  for (const wire::HandOff& hand_off : message.hand_offs()) HandleHandOff(hand_off);
}

void RangeRequests::HandleHandOff(const wire::HandOff& message) {
  std::vector<EntryId> successors = DecodeSuccessors(message);
  const EntryId id = successors.front();
  successors.erase(successors.begin());
  Request* request = FindRequest(id);
  // After a cancel or a timeout, the data master may have given the lock to another waiter.
  if (request == nullptr || request->cancel_status || request->handle.needs_versions ||
      !hand_offs_.AddLock(request->handle,
                          {request->handle.file->key, id, std::move(successors)})) {
    environment_.counters.Increment("records.hand_off_ignored");
    return;
  }
  // Only the data master knows the version of this grant. If it fails before it has sent that, the
  // lock follows all waiters that it has queued.
  unversioned_locks_[id] = {request->handle.file->key, request->ranges.GetEntry(0)};
  HandleGrant(*request, buckets_.GetMaxVersion());
  environment_.counters.Increment("records.hand_offs");
}

void RangeRequests::StoreHandOffVersion(EntryId id, Version version) {
  const auto lock = unversioned_locks_.find(id);
  if (lock == unversioned_locks_.end()) return;
  auto [key, entry] = lock->second;
  unversioned_locks_.erase(lock);
  FileClaims* file = claims_.Find(key);
  if (file == nullptr) return;
  entry.grant_version = version;
  for (HandleClaim& handle : file->handles) {
    if (handle.open.id == entry.owner && handle.ranges && handle.ranges->Erase(entry)) {
      return handle.AddRange(entry);
    }
  }
}

void RangeRequests::StartWait(Request& request) {
  LockWait& wait = *request.wait;
  request.arrival_time = environment_.scheduler.GetTime();
  wait.request_id_ = request.ranges.id;
  wait.on_cancel_ = [this, &request] { StartCancel(request, Status::kCancelled); };
  if (wait.timeout_) {
    request.timeout.Start(*wait.timeout_,
                          [this, &request] { StartCancel(request, Status::kLockNotGranted); });
  }
}

void RangeRequests::Submit(Request& request) {
  wire::Operation operation;
  Encode(request.ranges, *operation.mutable_acquire());
  const RecordKey key = request.handle.file->key;
  router_.Submit(key, std::move(operation),
                 [this, key, id = request.ranges.id](const wire::OperationResult& result) {
                   breaker_.StartReadBreak(key, result);
                   HandleResult(id, result);
                 });
}

void RangeRequests::HandleResult(EntryId id, const wire::OperationResult& result) {
  const Status status{result.status()};
  const Version version = GetVersion(result);
  if (status == Status::kCancelled) {
    CompleteUndecided(id);
  } else if (status == Status::kInsufficientResources) {
    if (Request* refused = FindRequest(id)) Complete(*refused, Fail(status));
  } else if (status != Status::kPending) {
    HandleResolution({id, status == Status::kSuccess, DecodeBlocker(result)}, version);
  } else if (Request* request = FindRequest(id)) {
    if (request->wait != nullptr) request->position = version;
    if (request->position && request->monitor) request->monitor->Stop();
    HandleQueued(*request);
  }
}

void RangeRequests::HandleRefusal(Request& request, std::optional<EntryId> blocker) {
  const Status status =
      request.ranges.IsReservation() ? Status::kFileLockConflict : Status::kLockNotGranted;
  // A timeout must not wait for a silent node to confirm its grant. Even if a takeover discards
  // that, its request was ahead of this one, which is a cause for a timeout.
  if (request.cancel_status && blocker && !buckets_.IsPresent(GetOrigin(*blocker))) blocker.reset();
  // An evicted node never reports again, so its grant stays in force until its death.
  if (blocker && buckets_.IsParticipant(GetOrigin(*blocker)) &&
      !buckets_.IsMember(GetOrigin(*blocker))) {
    blocker.reset();
  }
  const auto handle_outcome = [this, id = request.ranges.id, status](bool is_confirmed) {
    Request* refused = FindRequest(id);
    if (refused == nullptr) return;
    refused->is_refused = false;
    if (is_confirmed) return Complete(*refused, Fail(status));
    // It has left the queue, so it must not return to its position.
    if (refused->wait != nullptr && !refused->cancel_status) {
      return Complete(*refused, Fail(Status::kRetry));
    }
    RestartRequest(*refused);
  };
  request.is_refused = true;
  verifier_.VerifyRefusal(request.handle.file->key, blocker, handle_outcome);
}

// A waiter that has already timed out is reported too: until it is removed, it can cause refusals.
void RangeRequests::HandleQueued(Request& request) {
  const bool was_queued = std::exchange(request.is_queued, true);
  if (request.cancel_status == Status::kCancelled) return SubmitCancel(request);
  const bool has_expired = request.cancel_status.has_value();
  if (!was_queued && request.wait != nullptr && request.wait->on_queued_)
    request.wait->on_queued_();
  if (has_expired) SubmitCancel(request);
}

// The cancel is sent only once the request is queued. A request that timed out on its way to the
// data master is therefore still granted if nothing conflicts with it.
void RangeRequests::StartCancel(Request& request, Status status) {
  if (request.cancel_status) return;
  request.cancel_status = status;
  request.is_queued ? SubmitCancel(request) : ScheduleWithdrawal(request);
}

void RangeRequests::InterruptRequest(Request& request) {
  if (request.is_refused) return CompleteUndecided(request.ranges.id);
  if (request.is_queued) return SubmitCancel(request);
  router_.Withdraw(request.handle.file->key, request.ranges.id);
}

// It is repeated, because the request can reach its suspension only later, or in another takeover.
void RangeRequests::ScheduleWithdrawal(Request& request) {
  request.timeout.Start(kWithdrawalInterval, [this, &request] {
    if (request.is_queued) return;
    ScheduleWithdrawal(request);
    if (buckets_.HasAbsentNode()) InterruptRequest(request);
  });
}

// The second scan that finds a request withdraws it, so a short wait for a recall is not affected.
void RangeRequests::WithdrawNonblockingLocks() {
  fence_timer_.Start(kFenceScanInterval, [this] { WithdrawNonblockingLocks(); });
  for (const EntryId id : GetSortedIds()) {
    Request* const request = FindRequest(id);
    // A reservation or a name lock has no session, and its caller needs an exact answer.
    if (request == nullptr || request->wait != nullptr || request->ranges.session == SessionId{})
      continue;
    if (std::exchange(request->awaits_failed_fence, true)) InterruptRequest(*request);
  }
}

// If the waiter was granted first, its resolution is on its way.
void RangeRequests::SubmitCancel(const Request& request) {
  wire::Operation operation;
  const EntryId id = request.ranges.id;
  const bool has_expired = request.cancel_status == Status::kLockNotGranted;
  has_expired ? operation.set_expire(ToInteger(id)) : operation.set_cancel(ToInteger(id));
  router_.Submit(request.handle.file->key, std::move(operation),
                 [this, id, has_expired](const wire::OperationResult& result) {
                   if (Status{result.status()} == Status::kCancelled) {
                     CompleteUndecided(id);
                   } else if (!has_expired) {
                     environment_.counters.Increment("records.cancel_lost_race");
                   }
                 });
}

// A timeout gives kRetry, because nobody knows whether the absent node holds the range.
void RangeRequests::CompleteUndecided(EntryId id) {
  Request* request = FindRequest(id);
  if (request == nullptr) return;
  if (request->cancel_status) {
    const bool is_cancelled = request->cancel_status == Status::kCancelled;
    return Complete(*request, Fail(is_cancelled ? Status::kCancelled : Status::kRetry));
  }
  if (request->interruption != nullptr && request->interruption->IsRequested())
    return Complete(*request, Fail(Status::kWithdrawn));
  if (request->awaits_failed_fence) return Complete(*request, Fail(Status::kRetry));
  // The interruption has ended, so later requests of the handle may already wait for this one.
  request->is_queued = false;
  Submit(*request);
}

void RangeRequests::Complete(Request& request, Result<Grant> result) {
  requests_.erase(request.ranges.id);
  request_ids_by_handle_.erase({request.ranges.owner, request.ranges.id});
  --request.handle.pending_request_count;
  request.timeout.Cancel();
  if (request.monitor) request.monitor->Stop();
  if (request.wait != nullptr) {
    request.wait->on_cancel_ = nullptr;
    request.wait->outcome_ = result.map(&Grant::version);
  }
  request.result = result;
  request.completion.NotifyAll();
  verifier_.RemovePendingRequest(request.ranges.id);
}

RangeRequests::Request* RangeRequests::FindRequest(EntryId id) const {
  const auto entry = requests_.find(id);
  return entry == requests_.end() ? nullptr : entry->second;
}

std::vector<WaiterClaim> RangeRequests::ListWaiters() const {
  std::vector<WaiterClaim> waiters;
  for (const auto& [id, request] : requests_) {
    if (request->position) waiters.push_back(MakeWaiterClaim(*request));
  }
  return waiters;
}

void RangeRequests::HandleChange() {
  if (!buckets_.IsFenceLate()) {
    fence_timer_.Cancel();
  } else if (!fence_timer_.IsPending()) {
    fence_timer_.Start(kMaxFenceDelay, [this] { WithdrawNonblockingLocks(); });
  }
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
