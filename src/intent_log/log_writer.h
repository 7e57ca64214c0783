#pragma once

#include <optional>
#include <string>

#include "effects/coalesced_call.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "intent_log/intent.h"
#include "intent_log/log_file.h"

namespace godwit::intent_log {

// The content of this incarnation's log, and its group commit. A change is committed when a caller
// awaits that, and otherwise after kCommitDelay. A failed commit discards its intents, whereas its
// ends are repeated until they are durable.
class LogWriter {
 public:
  static constexpr Duration kCommitDelay = 100ms;

  LogWriter(Environment environment, Storage& storage);

  // Starts to create the file. Commits wait for this call.
  void Open(LogFile file);

  void QueueIntent(Intent intent);
  // Ends the intent of this log that a tombstone `id` would end.
  void RemoveIntent(const IntentId& id);
  // Returns false if the log durably has that tombstone already.
  bool AddTombstone(const IntentId& id);
  // The file keeps it until the next snapshot.
  void DiscardTombstone(const IntentId& id) { content_.tombstones.RemoveThrough(id); }

  // Each returns once the earlier changes of its kind are durable. The first one must follow
  // QueueIntent without a suspension.
  Task<SystemResult<>> CommitIntents();
  Task<SystemResult<>> CommitEnds();

  Task<SystemResult<>> ReserveSpace(std::size_t size);
  Task<SystemResult<>> CheckAvailability();

  // Has the committed intents that have not ended, and all tombstones.
  const LogContent& GetContent() const { return content_; }

 private:
  struct CommitResult {
    SystemResult<> intents;
    SystemResult<> ends;
    SystemResult<> reservation;
  };

  bool EraseIntent(const IntentId& id);
  void ScheduleCommit(Duration delay);
  Task<> CommitInBackground();
  Task<CommitResult> RunCommit();
  wire::Batch AddCommittingIntents(wire::Batch batch) const;

  Environment environment_;
  Storage& storage_;
  std::optional<LogFile> file_;
  WaitQueue opening_;
  LogContent content_;
  IntentTable queued_intents_;
  IntentTable committing_intents_;
  IntentTable uncommitted_tombstones_;
  wire::Batch queued_ends_;
  std::size_t queued_reservation_size_ = 0;
  std::size_t reserved_size_ = 0;
  // The file can have an intent that `content_` lacks, or lack a tombstone, although no end is
  // queued: a commit of ends is in progress, or a write has failed.
  bool is_file_outdated_ = false;
  bool has_commit_failed_ = false;  // The latest one.
  CoalescedCall<CommitResult> commit_;
  Timer commit_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::intent_log
