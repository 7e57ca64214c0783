// Clients cannot see when the server granted or released something, only bounds on it. A grant is
// *certainly* held from the answer until its release is sent, and *possibly* held from the request
// until its release is answered. Conflicts are sought among certain holds, and the causes of
// refusals among possible ones.

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/checker/file_history.h"
#include "bench/checker/hold_index.h"

namespace godwit::bench {
namespace {

// Bits 0 to 2 of HoldKinds are a handle's access, and bits 3 to 5 the access that it denies.
constexpr int kDenyShift = 3;
constexpr HoldKinds kHandle = 1 << 6;
constexpr HoldKinds kSharedLock = 1 << 7;
constexpr HoldKinds kExclusiveLock = 1 << 8;
constexpr HoldKinds kAnyLock = kSharedLock | kExclusiveLock;
// A lock kind shifted by this count is a lock request from the time at which it was queued.
constexpr int kWaiterShift = 2;
// A read or write in progress. It delays a conflicting lock, but never makes the server refuse it.
constexpr HoldKinds kPendingRead = 1 << 11;
constexpr HoldKinds kPendingWrite = 1 << 12;

// The range of every hold that concerns the whole file.
constexpr Range kWholeFile{0, 1};

HoldKinds MakeShareKinds(int access, int denied_access) {
  if (access == 0) return 0;  // An attribute-only open is exempt from share modes.
  return static_cast<HoldKinds>(access | (denied_access & kAllAccess) << kDenyShift);
}

// Returns the share mode that an operation on a path holds while it runs.
HoldKinds GetTransientShareKinds(const Operation& operation) {
  switch (operation.kind) {
    case OperationKind::kOpen: {
      const bool is_truncating = operation.mode.disposition == Disposition::kOverwriteIf;
      return MakeShareKinds(operation.mode.access | (is_truncating ? kWriteAccess : 0),
                            ~operation.mode.share);
    }
    case OperationKind::kList:
      return kReadAccess;
    case OperationKind::kDelete:
    case OperationKind::kRename:
      return kDeleteAccess;
    default:
      return 0;
  }
}

HoldKinds GetConflictingShareKinds(HoldKinds kinds) {
  return static_cast<HoldKinds>((kinds >> kDenyShift & kAllAccess) | (kinds & kAllAccess)
                                                                         << kDenyShift);
}

// Returns what a successful open or lock holds until its release.
HoldKinds GetGrantedKinds(const Operation& operation) {
  if (operation.kind == OperationKind::kLock) {
    return operation.is_exclusive ? kExclusiveLock : kSharedLock;
  }
  return kHandle | MakeShareKinds(operation.mode.access, ~operation.mode.share);
}

// Returns the holds that must make the operation fail.
HoldKinds GetConflictingKinds(const Operation& operation) {
  switch (operation.kind) {
    case OperationKind::kLock:
      return operation.is_exclusive ? kAnyLock : kExclusiveLock;
    case OperationKind::kRead:
      return operation.range.length == 0 ? 0 : kExclusiveLock;
    case OperationKind::kWrite:
      return operation.range.length == 0 ? 0 : kAnyLock;
    default:
      return GetConflictingShareKinds(GetTransientShareKinds(operation));
  }
}

HoldKinds ToWaiterKinds(HoldKinds kinds) {
  return static_cast<HoldKinds>((kinds & kAnyLock) << kWaiterShift);
}

// Returns the access of which the operation's handle needs at least one bit, or 0 for operations
// that have no byte range to check.
AccessMask GetRequiredAccess(const Operation& operation) {
  switch (operation.kind) {
    case OperationKind::kLock:
      return kReadWriteAccess;
    case OperationKind::kRead:
      return kReadAccess;
    case OperationKind::kWrite:
      return kWriteAccess;
    default:
      return 0;
  }
}

Range GetHoldRange(const Operation& operation) {
  return GetRequiredAccess(operation) != 0 ? operation.range : kWholeFile;
}

bool IsAcquisition(const Operation& operation) {
  return operation.kind == OperationKind::kOpen || operation.kind == OperationKind::kLock;
}

class LockChecker {
 public:
  LockChecker(const FileHistory& file, std::vector<Violation>& violations)
      : file_(file), violations_(violations) {}

  void Run() {
    MatchReleases();
    CheckGrants();
    // Directories and unknown files can have handles that the history does not show.
    if (file_.initial_state.type == PathType::kFile) CheckRefusals();
  }

 private:
  struct Request {
    FileEvent event;
    const Operation* release = nullptr;  // The unlock or close, if one was sent.
  };

  const Operation& GetOperation(const Request& request) const {
    return file_.operations[request.event.operation];
  }

  // Fills requests_, and checks the answers that depend only on the state of their own handle.
  void MatchReleases() {
    boost::unordered_flat_map<OperationIndex, std::vector<std::size_t>> acquisitions_by_handle;
    for (const FileEvent& event : file_.events) {
      const Operation& operation = file_.operations[event.operation];
      if (operation.kind == OperationKind::kUnlock) {
        MatchUnlock(event.operation, acquisitions_by_handle[operation.handle]);
      } else if (operation.kind == OperationKind::kClose) {
        for (const std::size_t index : acquisitions_by_handle[operation.handle]) {
          requests_[index].release = &operation;
        }
        acquisitions_by_handle.erase(operation.handle);
      } else if (operation.kind != OperationKind::kReadExtent) {
        CheckAccess(event.operation);
        if (IsAcquisition(operation) && operation.IsPossiblyApplied()) {
          const bool is_open = operation.kind == OperationKind::kOpen;
          acquisitions_by_handle[is_open ? event.operation : operation.handle].push_back(
              requests_.size());
        }
        requests_.push_back({event});
      }
    }
  }

  // Of several locks on one range, an exclusive one is the oldest and is released first.
  void MatchUnlock(OperationIndex index, std::vector<std::size_t>& acquisitions) {
    const Operation& unlock = file_.operations[index];
    const auto match = std::ranges::find_if(acquisitions, [&](std::size_t request_index) {
      const Operation& lock = GetOperation(requests_[request_index]);
      return lock.kind == OperationKind::kLock && lock.IsSuccess() && lock.range == unlock.range;
    });
    const bool is_locked = match != acquisitions.end();
    if (!unlock.IsError() && unlock.IsSuccess() != is_locked) {
      violations_.push_back({ViolationKind::kWrongUnlockStatus, index});
    }
    if (is_locked) {
      requests_[*match].release = &unlock;
      acquisitions.erase(match);
    }
  }

  void CheckAccess(OperationIndex index) {
    const Operation& operation = file_.operations[index];
    const AccessMask required_access = GetRequiredAccess(operation);
    if (required_access == 0 || operation.IsError()) return;
    const bool has_access = (file_.operations[operation.handle].mode.access & required_access) != 0;
    if (has_access == (operation.status == Status::kAccessDenied)) {
      violations_.push_back({ViolationKind::kWrongAccessCheck, index});
    }
  }

  // A session can be lost with its node at any time after its last successful request.
  Timestamp GetCertainEnd(const Request& request) const {
    const Operation& operation = GetOperation(request);
    const Timestamp session_end = file_.session_end_times[operation.session];
    if (operation.IsSuccess()) {
      return request.release ? std::min(session_end, request.release->send_time) : session_end;
    }
    const Timestamp deadline = operation.send_time + GetMinWaitTime(operation);
    return std::min({session_end, deadline, operation.end_time});
  }

  Timestamp GetPossibleEnd(const Request& request) const {
    return request.release && request.release->IsSuccess() ? request.release->end_time
                                                           : Timestamp::max();
  }

  // Allows for a server whose clock runs 1% fast.
  static Duration GetMinWaitTime(const Operation& lock) { return lock.timeout_ms * 990us; }

  std::vector<Hold> GetCertainHolds() const {
    std::vector<Hold> holds;
    for (const Request& request : requests_) {
      const Operation& operation = GetOperation(request);
      if (request.event.is_ambiguous || !IsAcquisition(operation) || operation.IsError()) continue;
      const auto add_hold = [&](Timestamp start, Timestamp max_end, HoldKinds kinds) {
        holds.push_back({{start, std::min(GetCertainEnd(request), max_end)},
                         GetHoldRange(operation),
                         request.event.operation,
                         kinds});
      };
      const HoldKinds kinds = GetGrantedKinds(operation);
      if (operation.IsSuccess()) add_hold(operation.end_time, Timestamp::max(), kinds);
      if (!operation.was_queued) continue;
      // A waiter whose timeout expires during an outage is repeated without its position.
      const Timestamp deadline = operation.send_time + GetMinWaitTime(operation);
      add_hold(operation.answer_time, std::min(deadline, operation.end_time), ToWaiterKinds(kinds));
    }
    return holds;
  }

  std::vector<Hold> GetPossibleHolds() const {
    std::vector<Hold> holds;
    for (const Request& request : requests_) {
      const Operation& operation = GetOperation(request);
      const auto add_hold = [&](Timestamp end, HoldKinds kinds) {
        holds.push_back(
            {{operation.send_time, end}, GetHoldRange(operation), request.event.operation, kinds});
      };
      if (IsAcquisition(operation) && operation.IsPossiblyApplied()) {
        add_hold(GetPossibleEnd(request), GetGrantedKinds(operation));
      } else if (operation.timeout_ms > 0) {
        add_hold(operation.end_time, ToWaiterKinds(GetGrantedKinds(operation)));
      }
      const Timestamp end = operation.IsError() ? Timestamp::max() : operation.end_time;
      if (GetRequiredAccess(operation) == 0)
        add_hold(end, kHandle | GetTransientShareKinds(operation));
      if (operation.kind == OperationKind::kRead) add_hold(end, kPendingRead);
      if (operation.kind == OperationKind::kWrite) add_hold(end, kPendingWrite);
    }
    return holds;
  }

  // Applies the rules for a handle's own locks to a hold of a conflicting kind.
  bool IsConflict(OperationIndex index, const Hold& hold) const {
    const Operation& operation = file_.operations[index];
    if ((hold.kinds & kAnyLock) == 0) return true;
    if (file_.operations[hold.operation].handle != operation.handle) return true;
    if (hold.operation > index) return false;
    if (operation.kind == OperationKind::kWrite) return hold.kinds == kSharedLock;
    return operation.is_exclusive;
  }

  void CheckGrants() {
    std::vector<std::pair<Timestamp, const Request*>> grants;
    for (const Request& request : requests_) {
      const Operation& operation = GetOperation(request);
      // A server need not open a directory to list it.
      if (request.event.is_ambiguous || operation.kind == OperationKind::kList) continue;
      if (operation.IsSuccess()) grants.emplace_back(operation.end_time, &request);
    }
    if (grants.size() < 2) return;
    std::ranges::sort(grants);
    HoldIndex holds(GetCertainHolds());
    for (const auto& [end_time, request] : grants) CheckGrant(*request, holds);
  }

  void CheckGrant(const Request& request, HoldIndex& holds) {
    const OperationIndex index = request.event.operation;
    const Operation& operation = GetOperation(request);
    const auto is_conflict = [&](const Hold& hold) { return IsConflict(index, hold); };
    const bool is_lock = operation.kind == OperationKind::kLock;

    // The inverted interval selects holds that lasted throughout the request.
    const Hold query{{operation.end_time, operation.send_time},
                     GetHoldRange(operation),
                     index,
                     GetConflictingKinds(operation)};
    const Hold* conflict = holds.Find(query, is_conflict);
    if (!conflict && IsAcquisition(operation)) {
      Hold grant_query = query;
      grant_query.interval.end = GetCertainEnd(request);
      if (!is_lock) grant_query.kinds = GetConflictingShareKinds(GetGrantedKinds(operation));
      conflict = holds.Find(grant_query, is_conflict);
    }
    if (conflict) {
      const ViolationKind kind = is_lock ? ViolationKind::kConflictingLocks
                                 : (conflict->kinds & kAnyLock) != 0
                                     ? ViolationKind::kIoInLockedRange
                                     : ViolationKind::kConflictingShareModes;
      violations_.push_back({kind, index, conflict->operation});
    } else if (is_lock) {
      CheckWaiterOrder(query, holds);
    }
  }

  // A lock may overtake only the waiters that another lock of its session blocks.
  void CheckWaiterOrder(Hold query, HoldIndex& holds) {
    std::vector<Hold> waiters;
    query.kinds = ToWaiterKinds(query.kinds);
    holds.Find(query, [&](const Hold& waiter) {
      waiters.push_back(waiter);
      return false;
    });
    const auto is_own_lock = [&](const Hold& lock) {
      return file_.operations[lock.operation].session == file_.operations[query.operation].session;
    };
    const Operation& operation = file_.operations[query.operation];
    // Without a later request, the index has the session's locks only up to this one's send time.
    const bool is_last_request = file_.session_end_times[operation.session] <= operation.end_time;
    for (const Hold& waiter : waiters) {
      const Hold own_lock_query{query.interval, waiter.range, query.operation, kAnyLock};
      if (!is_last_request && !holds.Find(own_lock_query, is_own_lock)) {
        violations_.push_back({ViolationKind::kWaiterOvertaken, query.operation, waiter.operation});
        return;
      }
    }
  }

  void CheckRefusals() {
    std::vector<Hold> queries;
    for (const Request& request : requests_) {
      const Operation& operation = GetOperation(request);
      const OperationIndex index = request.event.operation;
      if (request.event.is_ambiguous) continue;
      if (operation.status == Status::kSharingViolation ||
          operation.status == Status::kLockNotGranted ||
          operation.status == Status::kFileLockConflict) {
        HoldKinds kinds = GetConflictingKinds(operation);
        if (operation.kind == OperationKind::kLock) kinds |= ToWaiterKinds(kinds);
        if (operation.was_cancelled)
          kinds |= kPendingWrite | (operation.is_exclusive ? kPendingRead : 0);
        queries.push_back({operation.GetInterval(), GetHoldRange(operation), index, kinds});
      } else if (request.event.requires_open_handle) {
        queries.push_back({operation.GetInterval(), kWholeFile, index, kHandle});
      }
    }
    if (queries.empty()) return;
    std::ranges::sort(queries, {}, [](const Hold& query) { return query.interval.start; });
    HoldIndex holds(GetPossibleHolds());
    for (const Hold& query : queries) {
      if (!holds.Find(query, [&](const Hold& hold) { return IsConflict(query.operation, hold); })) {
        violations_.push_back({ViolationKind::kRefusalWithoutCause, query.operation});
      }
      const Operation& operation = file_.operations[query.operation];
      if (operation.end_time - operation.send_time < GetMinWaitTime(operation) &&
          !MayDeadlock(query, holds)) {
        violations_.push_back({ViolationKind::kEarlyTimeout, query.operation});
      }
    }
  }

  // A lock is refused at once instead of waiting for a waiter that its own session blocks.
  bool MayDeadlock(const Hold& query, HoldIndex& holds) const {
    std::vector<Hold> waiters;
    holds.Find(query, [&](const Hold& hold) {
      if (hold.operation != query.operation && file_.operations[hold.operation].timeout_ms > 0) {
        waiters.push_back(hold);
      }
      return false;
    });
    return std::ranges::any_of(waiters, [&](const Hold& waiter) {
      return holds.Find({query.interval, waiter.range, query.operation, kAnyLock},
                        [&](const Hold& lock) {
                          return lock.operation != waiter.operation &&
                                 file_.operations[lock.operation].session ==
                                     file_.operations[query.operation].session;
                        }) != nullptr;
    });
  }

  const FileHistory& file_;
  std::vector<Violation>& violations_;
  std::vector<Request> requests_;  // All but the releases.
};

}  // namespace

void CheckLocks(const FileHistory& file, std::vector<Violation>& violations) {
  LockChecker(file, violations).Run();
}

}  // namespace godwit::bench
