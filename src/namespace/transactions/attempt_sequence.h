#pragma once

#include <optional>
#include <vector>

#include "effects/environment.h"
#include "records/lock_service.h"

namespace godwit::files {

class AbandonedHandles;
class OpenTracker;
class RecoveryGate;
class UsedDirectories;

// What the next attempt of an AttemptSequence can wait for.
struct RetryConditions {
  Environment environment;
  records::LockService& locks;
  RecoveryGate& gate;
  AbandonedHandles& abandoned;
  OpenTracker& opens;
  UsedDirectories& used_directories;
};

// The attempts of one open or rename. An attempt that loses a race fails with kRetry, and the
// operation starts again. The client gets kRetry after kMaxLostRaceCount such attempts.
class AttemptSequence {
 public:
  // The next attempt follows the lease break that the previous one has left in `break_wait`.
  explicit AttemptSequence(const RetryConditions& conditions,
                           records::BreakWait* break_wait = nullptr)
      : conditions_(conditions), break_wait_(break_wait) {}
  // For a step that cannot give the client kRetry. Any failure is repeated until `timeout`.
  AttemptSequence(const RetryConditions& conditions, Duration timeout);

  bool IsFirstAttempt() const { return attempt_count_ == 1; }
  records::BreakWait* GetBreakWait() const { return break_wait_; }
  bool ShouldRepeat(Status failure) const;

  // Requires: if one of the methods below has returned kRetry, the caller holds no
  // OpenTracker::Open and no entry lock.
  // Returns false at an interruption.
  Task<bool> WaitForNextAttempt();

  // Returns the status of an attempt whose `request` got kOtherLinkConflict. Its blocker may have
  // looked up its name before a rename, and then fails. The result is therefore kRetry, unless the
  // same blocker has outlasted the opens that were in progress after an earlier attempt.
  Task<Status> HandleOtherLinkConflict(records::RecordKey key, records::OpenRequest request);

  // Returns the status of a rename whose new name another open link of the file claims. That is
  // kRetry, unless the claim outlasts the opens in progress: its link was then renamed directly.
  Status HandleClaimedName(records::RecordKey key);

  // Returns kRetry. The next attempt follows the close of the file's abandoned handles.
  Status RetryAfterPendingCloses(records::RecordKey key);

  // Returns kRetry if NameRecovery may still restore a deletion of one of `files`. The next attempt
  // follows that. If the restoration has failed meanwhile, it gets kUnexpectedIoError.
  Status CheckRecovery(std::initializer_list<records::RecordKey> files);

  // Returns the `status` of a record operation. Its kRetry means that another request is replacing
  // or unlinking the file. That request ends however slow the storage is, so no race was lost.
  Status HandleRecordStatus(Status status);

 private:
  static constexpr int kMaxLostRaceCount = 24;
  static constexpr int kMaxClaimedNameCount = 16;

  const RetryConditions& conditions_;
  records::BreakWait* break_wait_ = nullptr;
  std::optional<Time> deadline_;
  int attempt_count_ = 1;
  int lost_race_count_ = 0;
  int claimed_name_count_ = 0;
  bool is_blocked_ = false;  // The latest attempt found another request in progress.
  std::optional<std::pair<records::RecordKey, std::optional<NodeId>>> drain_;  // See DrainOpens.
  Status recovery_status_ = Status::kSuccess;
  std::vector<locking::EntryId> earlier_blockers_;
  std::optional<records::RecordKey> abandoned_file_;
  std::optional<records::RecordKey> recovered_file_;
};

}  // namespace godwit::files
