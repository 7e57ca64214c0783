#include "simulation/cluster/lock_history.h"

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include <fmt/format.h>

namespace godwit::simulation {
namespace {

using Type = Acquisition::Type;
using FileHistory = std::span<const Acquisition* const>;

// Requests that reached no data master are ordered by clocks that agree to within this.
constexpr Duration kArrivalOrderTolerance = 50ms;
// Two round trips at the highest latency: to the master's witness, and to a blocker's origin.
constexpr Duration kMaxRefusalDelay = 100ms;

bool IsLock(const Acquisition& entry) {
  return entry.type == Type::kSharedLock || entry.type == Type::kExclusiveLock;
}

bool IsTransfer(const Acquisition& entry) {
  return entry.type == Type::kRead || entry.type == Type::kWrite;
}

bool IsRefused(const Acquisition& entry) {
  return entry.status == Status::kSharingViolation || entry.status == Status::kLockNotGranted ||
         entry.status == Status::kFileLockConflict;
}

bool HasSameHandle(const Acquisition& left, const Acquisition& right) {
  return left.session == right.session && left.handle_id == right.handle_id;
}

bool HasOverlap(const Acquisition& left, const Acquisition& right) {
  return left.offset < __uint128_t{right.offset} + right.length &&
         right.offset < __uint128_t{left.offset} + left.length;
}

// Returns true if `request` cannot succeed while the open or lock `held` is in force.
bool IsBlockedBy(const Acquisition& request, const Acquisition& held) {
  if (&request == &held) return false;
  if (request.type == Type::kOpen) {
    return held.type == Type::kOpen && request.access != 0 && held.access != 0 &&
           ((request.access & ~held.share) != 0 || (held.access & ~request.share) != 0);
  }
  if (!IsLock(held) || !HasOverlap(request, held)) return false;
  if (request.type == Type::kExclusiveLock) return true;
  if (held.type == Type::kSharedLock) return request.type == Type::kWrite;
  return !HasSameHandle(request, held);
}

// A grant is certainly held from its answer until this time.
Duration GetCertainEnd(const Acquisition& entry) {
  return std::min(entry.release_request_time, entry.session->end_time);
}

// A waiter is certainly neither granted nor withdrawn until this time.
Duration GetCertainWaitEnd(const Acquisition& waiter) {
  const Duration end =
      std::min({waiter.answer_time, GetCertainEnd(waiter), waiter.session->lease_end_time});
  if (waiter.status == Status::kSuccess) return end;
  const Duration expiry = waiter.timeout == kNever ? kNever : waiter.request_time + waiter.timeout;
  // A refusal that prevents a deadlock precedes the timeout, and its answer by an unknown time.
  if (IsRefused(waiter) && waiter.answer_time < expiry) return waiter.request_time;
  return std::min({end, waiter.cancel_time, waiter.source_lease_end_time, expiry});
}

// A request without a timeout can be delayed behind I/O and then refused: a lock request if a
// recovery restarts it, a read or write by the grant of a delayed lock. Meanwhile it can make a
// later waiter time out, but it never justifies an immediate refusal.
bool CanRefusedRequestAffect(const Acquisition& refused, const Acquisition& request) {
  if (refused.timeout != Duration::zero()) return true;
  const bool is_restarted =
      IsLock(refused) && refused.answer_generation > refused.request_generation;
  return request.timeout != Duration::zero() && (is_restarted || IsTransfer(refused));
}

// Returns true if `other` may have been granted or waiting at some time during `request`.
bool IsPossiblyPresent(const Acquisition& other, const Acquisition& request) {
  if (other.request_time > request.answer_time) return false;
  if (IsRefused(other) && !CanRefusedRequestAffect(other, request)) return false;
  const SessionHistory& session = *other.session;
  if (session.death_generation && request.request_generation >= session.death_generation) {
    return false;
  }
  const bool has_failed = other.status != Status::kSuccess && other.status != Status::kPending;
  const Duration end = has_failed ? other.answer_time : other.release_answer_time;
  // A close answers its handle's waiters before the data master has removed them.
  const bool is_closed = other.status == Status::kRangeNotLocked;
  return request.request_time <=
         std::min(is_closed ? other.release_answer_time : end, session.release_time);
}

bool HasRefusalCause(const Acquisition& request, FileHistory history) {
  return std::ranges::any_of(history, [&](const Acquisition* other) {
    // A read or write in progress can make a waiter time out.
    if (IsTransfer(*other)) {
      return request.timeout != Duration::zero() && IsBlockedBy(*other, request) &&
             IsPossiblyPresent(*other, request);
    }
    return IsBlockedBy(request, *other) && IsPossiblyPresent(*other, request);
  });
}

bool IsEarlierWaiter(const Acquisition& waiter, const Acquisition& request) {
  if (waiter.queued_time < request.request_time) return true;
  // The other nodes cannot learn of an unanswered request while its node is absent, and after its
  // return they execute none until that node is active.
  if (waiter.node_return_time > waiter.request_time &&
      waiter.session->member != request.session->member) {
    return false;
  }
  // A blocked link can have kept `waiter` from the master that queued `request`, well before the
  // recovery that `waiter` needed. The recovery during `request` was then that of other buckets,
  // or of none.
  if (waiter.had_blocked_link && waiter.session->member != request.session->member &&
      (request.answer_generation < waiter.answer_generation || !request.has_awaited_takeover) &&
      request.queued_time <
          std::min(waiter.queued_time, waiter.answer_time) - kArrivalOrderTolerance) {
    return false;
  }
  // Both were stuck behind the same failure, and a recovery queued them.
  const auto has_awaited_recovery = [](const Acquisition& entry) {
    return entry.timeout != Duration::zero() && entry.status != Status::kRetry &&
           entry.answer_generation > entry.request_generation;
  };
  return has_awaited_recovery(waiter) && has_awaited_recovery(request) &&
         waiter.request_generation == request.request_generation &&
         waiter.request_time + kArrivalOrderTolerance < request.request_time;
}

// Returns true if the session of `request` may hold a lock that blocks `waiter`, and that was
// requested before `time`.
bool MayBlockWaiter(const Acquisition& request, const Acquisition& waiter, Duration time,
                    FileHistory history) {
  return std::ranges::any_of(history, [&](const Acquisition* own) {
    return own != &request && own->session == request.session && own->request_time <= time &&
           IsBlockedBy(waiter, *own) && IsPossiblyPresent(*own, request);
  });
}

// Returns true if `request` is for a shared lock within an exclusive lock of its own handle.
bool MayBeDowngrade(const Acquisition& request, FileHistory history) {
  return request.type == Type::kSharedLock &&
         std::ranges::any_of(history, [&](const Acquisition* own) {
           return own->type == Type::kExclusiveLock && HasSameHandle(*own, request) &&
                  own->offset <= request.offset &&
                  __uint128_t{request.offset} + request.length <=
                      __uint128_t{own->offset} + own->length &&
                  IsPossiblyPresent(*own, request);
         });
}

// A request passes the waiters that its session has blocked since before they were queued.
bool MayOvertake(const Acquisition& request, const Acquisition& waiter, FileHistory history) {
  return MayBlockWaiter(request, waiter, waiter.queued_time, history) ||
         MayBeDowngrade(request, history);
}

// A request is refused instead of waiting for other waiters that its session blocks. Returns true
// if that can have happened by `time`.
bool MayDeadlock(const Acquisition& request, Duration time, FileHistory history) {
  return std::ranges::any_of(history, [&](const Acquisition* waiter) {
    return waiter->timeout != Duration::zero() && waiter->request_time <= time &&
           IsBlockedBy(request, *waiter) && IsPossiblyPresent(*waiter, request) &&
           MayBlockWaiter(request, *waiter, time, history);
  });
}

// Returns true if a refusal that prevented a deadlock can have removed `waiter` by `time`. That may
// have reached its client only after a resume that followed the waiter's timeout, or never, or as
// kRetry because no witness confirmed it. A close ends a request whose refusal awaits that witness.
bool MayHaveBeenRefused(const Acquisition& waiter, Duration time, FileHistory history,
                        FaultPredicate has_fault) {
  const bool is_closed_before_confirmation =
      waiter.status == Status::kRangeNotLocked &&
      (waiter.release_request_time <= time + kMaxRefusalDelay ||
       has_fault(time, waiter.release_request_time));
  return (waiter.status == Status::kPending || waiter.status == Status::kRetry ||
          IsRefused(waiter) || is_closed_before_confirmation) &&
         MayDeadlock(waiter, time, history);
}

// Returns the rule that the success of `request` breaks with respect to `other`, or nullptr.
const char* FindBrokenRule(const Acquisition& request, const Acquisition& other,
                           FileHistory history, FaultPredicate has_fault) {
  if (!IsBlockedBy(request, other)) return nullptr;
  if (other.status == Status::kSuccess && other.answer_time <= request.answer_time) {
    // Two grants coexist if the other is held at this one's answer, or throughout its request.
    const bool is_held_at_answer =
        !IsTransfer(request) && request.answer_time < GetCertainEnd(request);
    const bool is_earlier = other.answer_time < request.request_time;
    if ((is_held_at_answer || is_earlier) && request.answer_time < GetCertainEnd(other)) {
      return "conflicts with a grant";
    }
    if (is_earlier && request.fencing_token && request.fencing_token <= other.fencing_token) {
      return "has no higher fencing token than an earlier conflicting grant";
    }
  }
  if (IsLock(request) && IsEarlierWaiter(other, request) &&
      request.answer_time < GetCertainWaitEnd(other) && !MayOvertake(request, other, history) &&
      !MayHaveBeenRefused(other, request.answer_time, history, has_fault)) {
    return "overtook a waiter";
  }
  return nullptr;
}

std::string FormatTime(Duration time) {
  return time == kNever ? "never" : fmt::format("{:.6f}", ToMilliseconds(time) / 1000);
}

std::string FormatAcquisition(const Acquisition& entry) {
  constexpr std::array kTypeNames = {"open", "shared lock", "exclusive lock", "read", "write"};
  const std::string arguments =
      entry.type == Type::kOpen ? fmt::format("access={} share={}", entry.access, entry.share)
                                : fmt::format("offset={} length={}", entry.offset, entry.length);
  return fmt::format(
      "[{} {} file={} node={} handle={} requested={} queued={} answered={} {} released={}]",
      kTypeNames[ToInteger(entry.type)], arguments, entry.file_id, entry.session->member.id,
      entry.handle_id, FormatTime(entry.request_time), FormatTime(entry.queued_time),
      FormatTime(entry.answer_time), GetStatusName(entry.status), FormatTime(GetCertainEnd(entry)));
}

void CheckFileHistory(FileHistory history, FaultPredicate has_fault,
                      std::vector<std::string>& violations) {
  for (const Acquisition* request : history) {
    if (IsRefused(*request) && !HasRefusalCause(*request, history)) {
      violations.push_back("refusal without a cause: " + FormatAcquisition(*request));
    }
    if (IsRefused(*request) && request->answer_time - request->request_time < request->timeout &&
        !MayDeadlock(*request, request->answer_time, history)) {
      violations.push_back("refusal before the timeout: " + FormatAcquisition(*request));
    }
    if (request->status != Status::kSuccess) continue;
    for (const Acquisition* other : history) {
      if (const char* rule = FindBrokenRule(*request, *other, history, has_fault)) {
        violations.push_back(fmt::format("request {}: {} {}", rule, FormatAcquisition(*request),
                                         FormatAcquisition(*other)));
      }
    }
  }
}

}  // namespace

std::vector<std::string> CheckLockHistory(const std::deque<Acquisition>& history,
                                          FaultPredicate has_fault) {
  std::map<std::uint64_t, std::vector<const Acquisition*>> files;
  for (const Acquisition& entry : history) {
    if (entry.file_id != 0 && entry.request_time != kNever) files[entry.file_id].push_back(&entry);
  }
  std::vector<std::string> violations;
  for (const auto& [file_id, file_history] : files) {
    CheckFileHistory(file_history, has_fault, violations);
  }
  return violations;
}

}  // namespace godwit::simulation
