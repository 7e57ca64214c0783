#include <array>
#include <bit>

#include "fault/checker/prefix_maximum.h"
#include "fault/checker/replaced_handles.h"
#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

// Share modes and ranges in one form: an operation conflicts with a grant if it excludes one of
// that grant's properties.
struct LockMode {
  std::uint64_t properties = 0;
  std::uint64_t excluded_properties = 0;
};

constexpr Duration kMaxGrantDelay = 250ms;

// The first bit of each group of properties.
constexpr int kHasAccess = 0;
constexpr int kDeniesAccess = 3;
constexpr int kLocksSlot = 6;
constexpr int kLocksSlotExclusively = kLocksSlot + kMaxSlotCount;
constexpr int kPropertyCount = kLocksSlotExclusively + kMaxSlotCount;

LockMode GetLockMode(const Operation& operation) {
  const std::uint64_t slots = operation.GetSlotMask();
  const std::uint64_t any_lock = slots << kLocksSlot;
  const std::uint64_t exclusive_lock = slots << kLocksSlotExclusively;
  switch (operation.kind) {
    // Its handle shares nothing, and the handles of the file that it replaces must share deletion.
    case OperationKind::kReplace:
      return {kAllAccess << kHasAccess | kAllAccess << kDeniesAccess,
              kDeleteAccess << kDeniesAccess};
    case OperationKind::kOpen: {
      const std::uint64_t access = operation.access;
      const std::uint64_t denied = access == 0 ? 0 : kAllAccess & ~operation.share_access;
      return {access << kHasAccess | denied << kDeniesAccess,
              denied << kHasAccess | access << kDeniesAccess};
    }
    case OperationKind::kLock:
      if (operation.is_exclusive) return {any_lock | exclusive_lock, any_lock};
      return {any_lock, exclusive_lock};
    case OperationKind::kRead:
      return {0, operation.lock_index == kNoOperation ? exclusive_lock : 0};
    case OperationKind::kWritePadding:
      return {0, any_lock};
    default:
      return {};
  }
}

// The time intervals during which operations have their properties.
class ConflictIndex {
 public:
  explicit ConflictIndex(const std::vector<Operation>& operations) : operations_(operations) {}

  void AddInterval(OperationIndex index, Time start, Time end) {
    for (auto bits = GetLockMode(operations_[index]).properties; bits != 0; bits &= bits - 1) {
      intervals_[std::countr_zero(bits)].AddEntry(start, end, index);
    }
  }

  void BuildIndex() {
    for (auto& intervals : intervals_) intervals.BuildIndex();
  }

  // Returns another operation that conflicts with operation `index`, or null.
  const Operation* FindConflict(OperationIndex index, Time starts_before, Time ends_after) const {
    const LockMode mode = GetLockMode(operations_[index]);
    for (auto bits = mode.excluded_properties; bits != 0; bits &= bits - 1) {
      const auto other =
          intervals_[std::countr_zero(bits)].FindGreater(starts_before, ends_after, index);
      if (other) return &operations_[*other];
    }
    return nullptr;
  }

 private:
  const std::vector<Operation>& operations_;
  std::array<PrefixMaximum<Time>, kPropertyCount> intervals_;
};

class LockChecker {
 public:
  // `is_one_file` states that the operations concern one of the files that have had their name.
  LockChecker(const CheckContext& context, std::span<const OperationIndex> indices,
              bool is_one_file)
      : context_(context),
        operations_(context.history.operations),
        report_(context.report),
        is_one_file_(is_one_file) {
    for (const OperationIndex index : indices) AddIntervals(index);
    certain_grants_.BuildIndex();
    certain_waiters_.BuildIndex();
    possible_grants_.BuildIndex();
    possible_waiters_.BuildIndex();
    fencing_tokens_.BuildIndex();
  }

  void CheckOperation(OperationIndex index) {
    const Operation& operation = operations_[index];
    if (operation.IsSuccessful()) {
      CheckExclusion(index);
      if (operation.kind == OperationKind::kLock) CheckGrantOrder(index);
      if (NeedsFencingToken(operation)) CheckFencingToken(index);
    } else if (operation.IsRefused() && operation.status != Status::kObjectNameNotFound &&
               operation.status != Status::kDeletePending) {
      CheckRefusal(index);
    }
    if (operation.queue_time == kNever) return;
    if (IsAnswerLate(context_, index) && !HasPromptEnd(index)) {
      report_.AddViolation("late_grant", operation);
    } else {
      CheckReleaseTime(index);
    }
  }

  // Two grants overlap if neither can have ended before the other was acknowledged.
  void CheckExclusion(OperationIndex index) {
    const Operation& operation = operations_[index];
    const bool is_grant = GetLockMode(operation).properties != 0;
    const Time earliest_end = is_grant ? GetEarliestEnd(index) : operation.send_time;
    if (const auto* holder =
            certain_grants_.FindConflict(index, earliest_end, operation.receive_time)) {
      report_.AddViolation(is_grant ? "conflicting_grants" : "lock_not_enforced", operation,
                           holder);
    }
  }

 private:
  // A handle stops conflicting with opens of its name once its file has been replaced.
  Time GetEarliestEnd(OperationIndex index) const {
    const Operation& operation = operations_[index];
    const bool ends_at_once = !is_one_file_ && CanLoseName(operation);
    return ends_at_once ? operation.send_time : context_.end_bounds[index].earliest;
  }

  void AddIntervals(OperationIndex index) {
    const Operation& operation = operations_[index];
    const EndBounds& end = context_.end_bounds[index];
    if (operation.IsSuccessful()) {
      certain_grants_.AddInterval(index, operation.receive_time, GetEarliestEnd(index));
      if (operation.fencing_token != Version{}) {
        fencing_tokens_.AddEntry(operation.receive_time, {operation.fencing_token, true}, index);
      }
    }
    if (operation.queue_time != kNever) {
      certain_waiters_.AddInterval(index, operation.queue_time, end.earliest);
    }
    if (operation.MayHaveEffect()) {
      possible_grants_.AddInterval(index, operation.send_time, end.latest);
    } else if (operation.queue_time != kNever ||
               (operation.timeout_ms > 0 && operation.status != Status::kRetry)) {
      possible_waiters_.AddInterval(index, operation.send_time, end.latest);
    }
  }

  void CheckGrantOrder(OperationIndex index) {
    const Operation& lock = operations_[index];
    // A waiter's interval includes the time for which it then holds the lock.
    if (const auto* waiter =
            certain_waiters_.FindConflict(index, lock.send_time, lock.receive_time)) {
      report_.AddViolation("waiter_overtaken", lock, waiter);
    }
  }

  bool NeedsFencingToken(const Operation& operation) const {
    const bool is_lock = operation.kind == OperationKind::kLock;
    return (is_lock ? operations_[operation.open_index] : operation).needs_fencing_tokens;
  }

  void CheckFencingToken(OperationIndex index) {
    const Operation& grant = operations_[index];
    if (grant.fencing_token == Version{})
      return report_.AddViolation("invalid_fencing_token", grant);
    if (const auto other =
            fencing_tokens_.FindGreater(grant.send_time, {grant.fencing_token, false}, index)) {
      report_.AddViolation("invalid_fencing_token", grant, &operations_[*other]);
    }
  }

  // A lock that outlives P3's deadline is no longer a possible grant, so it is reported here.
  void CheckRefusal(OperationIndex index) {
    const Operation& operation = operations_[index];
    const Time start = GetEarliestTimeout(operation);
    const Time end = operation.receive_time;
    if (end < start) return report_.AddViolation("early_timeout", operation);
    if (possible_grants_.FindConflict(index, end, start) != nullptr) return;
    const bool is_behind_waiter = operation.kind == OperationKind::kLock &&
                                  possible_waiters_.FindConflict(index, end, start) != nullptr;
    if (!is_behind_waiter) report_.AddViolation("refusal_without_cause", operation);
  }

  // If the last holder before a waiter has lost its session, P3 counts from that holder's fault.
  void CheckReleaseTime(OperationIndex index) {
    const Operation& lock = operations_[index];
    const Time end = std::min(lock.receive_time, context_.end_bounds[index].earliest);
    if (!IsOwnDeadlineMissed(context_, index, end) ||
        possible_grants_.FindConflict(index, end, end - kMaxGrantDelay) != nullptr) {
      return;
    }
    const Operation* holder = possible_grants_.FindConflict(index, end, lock.send_time);
    if (holder == nullptr ||
        GetLatestEnd(*holder) == context_.end_bounds[holder->connect_index].latest) {
      report_.AddViolation("late_release", lock, holder);
    }
  }

  Time GetLatestEnd(const Operation& operation) const {
    return context_.end_bounds[&operation - operations_.data()].latest;
  }

  // A wait may have any length, provided that it ends promptly after a conflicting grant.
  bool HasPromptEnd(OperationIndex index) const {
    const Operation& lock = operations_[index];
    const Time end = std::min(lock.receive_time, context_.end_bounds[index].earliest);
    return possible_grants_.FindConflict(index, lock.queue_time, end - kMaxGrantDelay) != nullptr;
  }

  const CheckContext& context_;
  const std::vector<Operation>& operations_;
  Report& report_;
  bool is_one_file_;
  ConflictIndex certain_grants_{operations_};
  ConflictIndex certain_waiters_{operations_};
  ConflictIndex possible_grants_{operations_};
  ConflictIndex possible_waiters_{operations_};  // Those that were never granted.
  // The flag is true in entries and false in queries, so a query also finds an equal token.
  PrefixMaximum<std::pair<Version, bool>> fencing_tokens_;
};

}  // namespace

void CheckLocks(const CheckContext& context, std::span<const OperationIndex> indices) {
  LockChecker checker(context, indices, /*is_one_file=*/false);
  for (const OperationIndex index : indices) checker.CheckOperation(index);
}

void CheckHandlesOfFile(const CheckContext& context, std::span<const OperationIndex> indices) {
  LockChecker checker(context, indices, /*is_one_file=*/true);
  for (const OperationIndex index : indices) {
    if (context.history.operations[index].IsSuccessful()) checker.CheckExclusion(index);
  }
}

}  // namespace godwit::fault
