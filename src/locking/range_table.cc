#include "locking/range_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/progress.h"

namespace godwit::locking {
namespace {

// Bounds the size of a Resolution. One hand-off in this many goes through the data master.
constexpr std::size_t kMaxSuccessorCount = 16;
// Restore indexes, and EraseOwners removes, this many ranges itself, in about 1 ms.
constexpr std::size_t kMaxImmediateRestoreCount = 1024;

bool AcceptWaiter(const WaiterQueue::Waiter& /*waiter*/) { return true; }

}  // namespace

RangeOutcome RangeTable::Acquire(RangeRequest request) {
  CountBulkStep();  // A batch can have a thousand requests, each with thousands of ranges.
  const Decision decision = DecideRequest(request, WaiterQueue::kEndRank);
  uncharged_step_count_ += decision.skipped_count;
  if (decision.outcome == RangeOutcome::kGranted) {
    GrantRequest(request, request.version);
  } else if (decision.outcome == RangeOutcome::kWaiting) {
    StoreDecision(GetQueue().Append(std::move(request)), decision);
  }
  return decision.outcome;
}

void RangeTable::Release(const RangeEntry& entry) {
  const std::optional<RangeEntry> released = granted_.Erase(entry);
  if (!released) {
    Cancel(entry.id);
    return;
  }
  session_locks_.Erase(*released);
  if (!queue_) return;
  queue_->WakeDependents(entry.id);
  for (auto passing = passing_waiters_.lower_bound({released->session, EntryId{}});
       passing != passing_waiters_.end() && passing->first == released->session;
       passing = passing_waiters_.erase(passing)) {
    queue_->Wake(*queue_->Find(passing->second));
  }
}

bool RangeTable::Cancel(EntryId id) {
  const Waiter* waiter = FindWaiter(id);
  if (waiter != nullptr) RemoveWaiter(*waiter);
  return waiter != nullptr;
}

void RangeTable::Expire(EntryId id) {
  if (const Waiter* waiter = FindWaiter(id)) queue_->MakeNonBlocking(*waiter);
}

void RangeTable::CompleteHandOff(EntryId id, Version version,
                                 std::vector<Resolution>& resolutions) {
  while (const Waiter* successor = FindWaiter(id)) {
    if (const Waiter* woken = queue_->TakeWokenWaiter(successor->rank)) {
      ResolveWaiter(*woken, version, resolutions);
      continue;
    }
    const auto predecessor = granted_.FindLock(successor->request.locks.front().range);
    GODWIT_CHECK(predecessor.has_value(), "the successor id={} has no predecessor", id);
    Release(*predecessor);
  }
}

bool RangeTable::ReassignRange(const RangeEntry& entry, EntryId new_id, EntryId new_owner) {
  CountBulkStep();
  std::optional<RangeEntry> stored = granted_.Erase(entry);
  if (!stored) return false;
  session_locks_.Erase(*stored);
  if (queue_) queue_->WakeDependents(entry.id);
  stored->id = new_id;
  stored->owner = new_owner;
  granted_.Insert(*stored);
  session_locks_.Insert(*stored);
  return true;
}

bool RangeTable::ReassignWaiter(EntryId id, EntryId new_id, EntryId new_owner) {
  const Waiter* waiter = FindWaiter(id);
  if (waiter == nullptr) return false;
  const WaiterQueue::Rank rank = waiter->rank;
  const bool is_delayed = waiter->is_delayed;
  RangeRequest request = RemoveWaiter(*waiter);
  request.id = new_id;
  request.owner = new_owner;
  const Waiter& reassigned = queue_->Insert(std::move(request), rank);
  queue_->SetCause(reassigned, EntryId{}, is_delayed);
  queue_->Wake(reassigned);
  return true;
}

void RangeTable::Restore(std::span<const RangeEntry> entries) {
  if (entries.size() > kMaxImmediateRestoreCount || !erased_.empty()) {
    unindexed_.emplace_back(entries.begin(), entries.end());
    return;
  }
  for (const RangeEntry& entry : entries) InsertRestored(entry);
}

void RangeTable::Restore(RangeRequest waiter) {
  const bool is_delayed = !waiter.is_blocking;
  const Waiter& restored = GetQueue().Append(std::move(waiter));
  queue_->SetCause(restored, EntryId{}, is_delayed);
  queue_->Wake(restored);
}

void RangeTable::EraseOwners(absl::FunctionRef<bool(EntryId owner)> is_selected) {
  for (const RangeRequest& waiter : GetWaiters()) {
    if (is_selected(waiter.owner)) Cancel(waiter.id);
  }
  for (std::vector<RangeEntry>& entries : unindexed_) {
    std::erase_if(entries, [&](const RangeEntry& entry) { return is_selected(entry.owner); });
  }
  std::erase_if(unindexed_, [](const auto& entries) { return entries.empty(); });
  granted_.AppendEntriesOf(is_selected, erased_);
  if (erased_.size() > kMaxImmediateRestoreCount) return;
  for (const RangeEntry& entry : std::exchange(erased_, {})) Release(entry);
}

void RangeTable::AddBarriers(EntryId first_id, std::span<const RangeLock> locks) {
  RangeSet& barriers = barriers_.emplace_front(first_id, RangeSet()).second;
  for (std::uint64_t id = ToInteger(first_id); const RangeLock lock : locks)
    barriers.Insert({.id = EntryId{id++}, .owner = first_id, .lock = lock});
}

void RangeTable::RemoveBarriers(EntryId first_id) {
  barriers_.remove_if([&](const auto& entry) {
    if (entry.first != first_id) return false;
    for (std::size_t index = 0; queue_ && index < entry.second.GetSize(); ++index)
      queue_->WakeDependents(EntryId{ToInteger(first_id) + index});
    return true;
  });
}

void RangeTable::ContinueWork(std::size_t step_count, Version version,
                              std::vector<Resolution>& resolutions) {
  std::size_t completed_count = 0;
  for (; completed_count < step_count && !erased_.empty(); ++completed_count) {
    Release(erased_.back());
    erased_.pop_back();
    if (erased_.empty()) erased_.shrink_to_fit();
  }
  for (; completed_count < step_count && !unindexed_.empty(); ++completed_count) {
    InsertRestored(unindexed_.back().back());
    unindexed_.back().pop_back();
    if (unindexed_.back().empty()) unindexed_.pop_back();
  }
  while (queue_ && completed_count < step_count) {
    const Waiter* waiter = queue_->TakeWokenWaiter();
    if (waiter == nullptr) break;
    completed_count += ResolveWaiter(*waiter, version, resolutions);
  }
  if (completed_count < step_count) {
    uncharged_step_count_ -= std::min(uncharged_step_count_, step_count - completed_count);
  }
}

std::optional<EntryId> RangeTable::FindConflictingLock(const RangeRequest& request) const {
  for (const RangeLock& lock : request.locks) {
    if (const auto id = granted_.FindConflictingLock(request.owner, lock)) return id;
    for (const auto& [first_id, barriers] : barriers_) {
      if (const auto id = barriers.FindConflictingLock(request.owner, lock)) return id;
    }
  }
  return std::nullopt;
}

bool RangeTable::IsUncontended(RangeLock lock) const {
  const RangeRequest request{.locks = {lock}};
  if (HasWork() || granted_.HasForeignConflict(request.GetEntry(0))) return false;
  return !queue_ ||
         (queue_->FindBlocking(request, WaiterQueue::kEndRank, AcceptWaiter) == nullptr &&
          queue_->FindDelayed(request, WaiterQueue::kEndRank, AcceptWaiter) == nullptr);
}

std::size_t RangeTable::GetSize() const {
  std::size_t size = granted_.GetSize() + (queue_ ? queue_->GetSize() : 0);
  for (const std::vector<RangeEntry>& entries : unindexed_) size += entries.size();
  for (const auto& [first_id, barriers] : barriers_) size += barriers.GetSize();
  return size;
}

std::vector<RangeEntry> RangeTable::GetGranted() const {
  std::vector<RangeEntry> granted;
  granted_.AppendEntries(granted);
  for (const std::vector<RangeEntry>& entries : unindexed_) {
    granted.insert(granted.end(), entries.begin(), entries.end());
  }
  return granted;
}

std::vector<RangeRequest> RangeTable::GetWaiters() const {
  std::vector<RangeRequest> requests;
  if (!queue_) return requests;
  requests.reserve(queue_->GetSize());
  for (const Waiter& waiter : queue_->GetWaiters()) requests.push_back(waiter.request);
  return requests;
}

RangeTable::Decision RangeTable::DecideRequest(const RangeRequest& request,
                                               WaiterQueue::Rank rank) const {
  const std::optional<EntryId> lock = FindConflictingLock(request);
  if (lock && !request.is_blocking) return {RangeOutcome::kRefused};

  // A waiter is a better cause than a lock, whose release would wake the whole queue. With a lock
  // at hand, only one waiter is tried.
  Decision decision{.cause = lock.value_or(EntryId{})};
  bool has_deadlock = false;
  const bool is_downgrade = queue_ && !lock && IsDowngrade(request);
  const auto is_final = [&](const Waiter& earlier) {
    if (!is_downgrade && !session_locks_.HasBlockingLock(request.session, earlier.request,
                                                         earlier.request.version)) {
      if (!session_locks_.HasBlockingLock(request.session, earlier.request, request.version)) {
        decision.cause = earlier.request.id;
        return true;
      }
      has_deadlock = true;
    }
    ++decision.skipped_count;
    return lock || is_downgrade;
  };
  if (queue_ && !request.IsReservation()) queue_->FindBlocking(request, rank, is_final);

  if (decision.cause != EntryId{}) {
    decision.outcome = request.is_blocking ? RangeOutcome::kWaiting : RangeOutcome::kRefused;
  } else if (has_deadlock) {
    decision.outcome = RangeOutcome::kRefused;
  } else if (const auto cause = FindDelayCause(request, rank)) {
    decision = {RangeOutcome::kWaiting, *cause, /*is_delayed=*/true, decision.skipped_count};
  }
  return decision;
}

bool RangeTable::CanPassWaiter(RangeRequest request, const RangeRequest& waiter) const {
  request.version.generation =
      Generation{std::numeric_limits<std::underlying_type_t<Generation>>::max()};
  const Version position = waiter.version == Version{} ? request.version : waiter.version;
  return (IsDowngrade(request) ||
          session_locks_.HasBlockingLock(request.session, waiter, position)) &&
         DecideRequest(request, WaiterQueue::kEndRank).outcome == RangeOutcome::kGranted;
}

bool RangeTable::IsDowngrade(const RangeRequest& request) const {
  return std::ranges::all_of(request.locks, [&](RangeLock lock) {
    return lock.mode == RangeMode::kShared &&
           granted_.HasCoveringExclusiveLock(request.owner, lock.range, request.version);
  });
}

std::optional<EntryId> RangeTable::FindDelayCause(const RangeRequest& request,
                                                  WaiterQueue::Rank rank) const {
  if (const Waiter* earlier = queue_ ? queue_->FindDelayed(request, rank, AcceptWaiter) : nullptr) {
    return earlier->request.id;
  }
  for (const RangeLock& lock : request.locks) {
    if (const auto id = granted_.FindConflictingReservation(request.owner, lock)) return id;
  }
  return std::nullopt;
}

std::size_t RangeTable::ResolveWaiter(const Waiter& waiter, Version version,
                                      std::vector<Resolution>& resolutions) {
  const Decision decision = DecideRequest(waiter.request, waiter.rank);
  const std::size_t step_count = waiter.request.locks.size() + decision.skipped_count;
  if (decision.outcome == RangeOutcome::kWaiting) {
    StoreDecision(waiter, decision);
    return step_count;
  }
  const RangeRequest request = RemoveWaiter(waiter);
  if (decision.outcome == RangeOutcome::kRefused) {
    resolutions.push_back({.id = request.id, .blocker = FindConflictingLock(request)});
  } else {
    GrantRequest(request, version);
    resolutions.push_back({.id = request.id, .is_granted = true});
    if (request.locks.size() == 1) {
      resolutions.back().lock = request.locks.front();
      resolutions.back().successors = FindSuccessors(request.locks.front());
    }
  }
  return step_count;
}

void RangeTable::StoreDecision(const Waiter& waiter, const Decision& decision) {
  queue_->SetCause(waiter, decision.cause, decision.is_delayed);
  if (decision.is_delayed && decision.skipped_count > 0) {
    passing_waiters_.emplace(waiter.request.session, waiter.request.id);
  }
}

RangeRequest RangeTable::RemoveWaiter(const Waiter& waiter) {
  passing_waiters_.erase({waiter.request.session, waiter.request.id});
  return queue_->Extract(waiter);
}

WaiterQueue& RangeTable::GetQueue() {
  if (!queue_) queue_ = std::make_unique<WaiterQueue>();
  return *queue_;
}

void RangeTable::GrantRequest(const RangeRequest& request, Version version) {
  for (std::size_t index = 0; index < request.locks.size(); ++index) {
    const RangeEntry entry = request.GetEntry(index, version);
    granted_.Insert(entry);
    session_locks_.Insert(entry);
  }
  if (!queue_ || request.IsReservation()) return;
  // The waiters that conflict with the new locks are now blocked, whatever delayed them.
  queue_->FindDelayed(request, WaiterQueue::kEndRank, [this](const Waiter& delayed) {
    queue_->Wake(delayed);
    return false;
  });
}

void RangeTable::InsertRestored(const RangeEntry& entry) {
  GODWIT_CHECK(!granted_.HasForeignConflict(entry),
               "restored range id={} offset={} length={} conflicts", entry.id,
               entry.lock.range.offset, entry.lock.range.length);
  granted_.Insert(entry);
  session_locks_.Insert(entry);
}

std::vector<EntryId> RangeTable::FindSuccessors(RangeLock held) const {
  std::vector<EntryId> ids;
  if (held.mode != RangeMode::kExclusive || held.range.length == 0) return ids;
  for (const Waiter& waiter : queue_->GetWaiters()) {
    const RangeRequest& request = waiter.request;
    if (!request.is_blocking || request.locks.front() != held) break;
    ids.push_back(request.id);
    if (ids.size() == kMaxSuccessorCount) break;
  }
  return ids;
}

}  // namespace godwit::locking
