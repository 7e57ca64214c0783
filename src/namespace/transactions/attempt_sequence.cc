#include "namespace/transactions/attempt_sequence.h"

#include <algorithm>

#include "effects/interruption.h"
#include "files/handles/abandoned_handles.h"
#include "files/open/open_tracker.h"
#include "namespace/intents/recovery_gate.h"
#include "records/protocol/entry_origin.h"

namespace godwit::files {
namespace {

constexpr int kMaxDelayDoublingCount = 10;  // Of the delay between attempts.

Task<> WaitForAbandonedHandles(const RetryConditions& conditions, records::RecordKey key) {
  while (conditions.abandoned.HasHandle(key)) co_await conditions.abandoned.WaitForClose();
}

}  // namespace

AttemptSequence::AttemptSequence(const RetryConditions& conditions, Duration timeout)
    : conditions_(conditions), deadline_(conditions.environment.scheduler.GetTime() + timeout) {}

bool AttemptSequence::ShouldRepeat(Status failure) const {
  if (deadline_) return conditions_.environment.scheduler.GetTime() <= *deadline_;
  return failure == Status::kRetry && lost_race_count_ < kMaxLostRaceCount;
}

Task<bool> AttemptSequence::WaitForNextAttempt() {
  conditions_.environment.counters.Increment("files.retries");
  if (break_wait_ != nullptr && break_wait_->IsPending()) {
    // After a cancellation, the next attempt fails if it needs a break too.
    std::ignore = co_await conditions_.locks.WaitForLeaseBreak(*break_wait_);
    is_blocked_ = false;
    co_return true;
  }
  Result<void> waited;
  if (const auto drain = std::exchange(drain_, std::nullopt)) {
    waited = co_await AwaitInterruptibly(conditions_.opens.DrainOpens(drain->first, drain->second));
  } else if (const auto key = std::exchange(abandoned_file_, std::nullopt)) {
    waited = co_await AwaitInterruptibly(WaitForAbandonedHandles(conditions_, *key));
  } else if (const auto file = std::exchange(recovered_file_, std::nullopt)) {
    waited = (co_await AwaitInterruptibly(conditions_.gate.WaitForKey(*file)))
                 .map([this](Status status) { recovery_status_ = status; });
  } else {
    co_await SleepFor(conditions_.environment.scheduler,
                      50us * ((1 << std::min(attempt_count_ - 1, kMaxDelayDoublingCount)) - 1));
    Interruption* const interruption = co_await GetInterruption();
    if (attempt_count_ > kMaxDelayDoublingCount && interruption != nullptr &&
        interruption->IsRequested())
      waited = Fail(Status::kWithdrawn);
  }
  ++attempt_count_;
  if (!std::exchange(is_blocked_, false)) ++lost_race_count_;
  co_return waited.has_value();
}

Task<Status> AttemptSequence::HandleOtherLinkConflict(records::RecordKey key,
                                                      records::OpenRequest request) {
  const auto blocker = co_await conditions_.locks.FindConflictingOpen(key, request);
  if (!blocker) co_return Status::kRetry;
  if (std::ranges::find(earlier_blockers_, *blocker) != earlier_blockers_.end()) {
    co_return request.is_replacing ? Status::kAccessDenied : Status::kSharingViolation;
  }
  earlier_blockers_.push_back(*blocker);
  drain_ = {key, records::GetOrigin(*blocker)};
  co_return Status::kRetry;
}

Status AttemptSequence::HandleClaimedName(records::RecordKey key) {
  if (++claimed_name_count_ > kMaxClaimedNameCount) return Status::kSharingViolation;
  // The other attempts wait for NameRecovery.
  if (claimed_name_count_ % 2 == 0) drain_ = {key, std::nullopt};
  return HandleRecordStatus(Status::kRetry);
}

Status AttemptSequence::RetryAfterPendingCloses(records::RecordKey key) {
  abandoned_file_ = key;
  return Status::kRetry;
}

Status AttemptSequence::CheckRecovery(std::initializer_list<records::RecordKey> files) {
  for (const records::RecordKey file : files) {
    if (!conditions_.gate.IsBlocked(file)) continue;
    if (recovery_status_ != Status::kSuccess) return recovery_status_;
    recovered_file_ = file;
    return HandleRecordStatus(Status::kRetry);
  }
  return Status::kSuccess;
}

Status AttemptSequence::HandleRecordStatus(Status status) {
  is_blocked_ = status == Status::kRetry;
  return status;
}

}  // namespace godwit::files
