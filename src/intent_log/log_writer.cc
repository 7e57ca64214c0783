#include "intent_log/log_writer.h"

namespace godwit::intent_log {
namespace {

constexpr Duration kRetryDelay = 1s;

bool HasEnds(const wire::Batch& batch) {
  return !batch.removals().empty() || !batch.tombstones().empty();
}

}  // namespace

LogWriter::LogWriter(Environment environment, Storage& storage)
    : environment_(environment),
      storage_(storage),
      opening_(environment.scheduler),
      commit_(environment.scheduler, [this] { return RunCommit(); }),
      commit_timer_(environment.scheduler) {}

void LogWriter::Open(LogFile file) {
  file_.emplace(std::move(file));
  opening_.NotifyAll();
  tasks_.Spawn(CommitInBackground());
}

void LogWriter::QueueIntent(Intent intent) {
  if (content_.tombstones.Covers(intent.id)) return;
  queued_intents_.Insert(std::move(intent));
  ScheduleCommit(kCommitDelay);
}

void LogWriter::RemoveIntent(const IntentId& id) {
  if (!EraseIntent(id)) return;
  Encode(id, *queued_ends_.add_removals());
  ScheduleCommit(kCommitDelay);
}

bool LogWriter::AddTombstone(const IntentId& id) {
  if (content_.tombstones.Covers(id)) return uncommitted_tombstones_.Covers(id);
  uncommitted_tombstones_.Insert({id});
  EraseIntent(id);
  content_.tombstones.Insert({id});
  Encode(id, *queued_ends_.add_tombstones());
  ScheduleCommit(kCommitDelay);
  return true;
}

Task<SystemResult<>> LogWriter::CommitIntents() { co_return (co_await commit_.Run()).intents; }

Task<SystemResult<>> LogWriter::CommitEnds() {
  if (!HasEnds(queued_ends_) && !is_file_outdated_) co_return SystemResult<>();
  co_return (co_await commit_.Run()).ends;
}

Task<SystemResult<>> LogWriter::ReserveSpace(std::size_t size) {
  if (size <= reserved_size_) co_return SystemResult<>();
  queued_reservation_size_ = std::max(queued_reservation_size_, size);
  co_return (co_await commit_.Run()).reservation;
}

Task<SystemResult<>> LogWriter::CheckAvailability() {
  constexpr std::size_t kIntentSize = 4096;
  if (reserved_size_ > 0 && !has_commit_failed_) co_return SystemResult<>();
  queued_reservation_size_ =
      std::max(queued_reservation_size_, content_.EncodeSnapshot().ByteSizeLong() + kIntentSize);
  const CommitResult result = co_await commit_.Run();
  co_return result.reservation ? result.ends : result.reservation;
}

// Returns true if the file can have that intent.
bool LogWriter::EraseIntent(const IntentId& id) {
  queued_intents_.RemoveThrough(id);
  const bool was_committing = committing_intents_.RemoveThrough(id);
  return content_.intents.RemoveThrough(id) || was_committing;
}

void LogWriter::ScheduleCommit(Duration delay) {
  if (!commit_timer_.IsPending())
    commit_timer_.Start(delay, [this] { tasks_.Spawn(CommitInBackground()); });
}

Task<> LogWriter::CommitInBackground() { std::ignore = co_await commit_.Run(); }

Task<LogWriter::CommitResult> LogWriter::RunCommit() {
  commit_timer_.Cancel();
  committing_intents_ = std::exchange(queued_intents_, {});
  const wire::Batch ends = std::exchange(queued_ends_, {});
  const IntentTable tombstones = uncommitted_tombstones_;
  const std::size_t reservation_size = std::exchange(queued_reservation_size_, 0);
  is_file_outdated_ |= HasEnds(ends);
  while (!file_) co_await opening_.Wait();

  CommitResult result;
  if (reservation_size > reserved_size_) {
    result.reservation = co_await storage_.Run(
        [&](FileSystem& file_system) { return file_->Reserve(file_system, reservation_size); });
  }
  wire::Batch batch = AddCommittingIntents(ends);
  const bool is_snapshot = !file_->CanAppend(batch);
  if (is_snapshot) {
    const std::size_t size = AddCommittingIntents(content_.EncodeSnapshot()).ByteSizeLong();
    result.intents = co_await storage_.Run(
        [&](FileSystem& file_system) { return file_->Reserve(file_system, size); });
    if (!result.intents) committing_intents_ = {};
  }
  if (!committing_intents_.IsEmpty() || is_file_outdated_) {
    if (is_snapshot) batch = AddCommittingIntents(content_.EncodeSnapshot());
    environment_.counters.Increment("intent_log.commits");
    result.ends = co_await storage_.Run([&](FileSystem& file_system) {
      return is_snapshot ? file_->WriteSnapshot(file_system, std::move(batch))
                         : file_->AppendBatch(file_system, batch);
    });
    is_file_outdated_ = !result.ends;
  }
  reserved_size_ = file_->GetReservedSize();
  if (result.intents) result.intents = result.ends;
  has_commit_failed_ = !result.intents || !result.reservation;
  for (const Intent& intent : std::exchange(committing_intents_, {})) {
    if (result.intents) content_.intents.Insert(intent);
  }
  for (const Intent& tombstone : tombstones) {
    if (result.ends) uncommitted_tombstones_.RemoveThrough(tombstone.id);
  }
  if (is_file_outdated_) ScheduleCommit(kRetryDelay);
  co_return result;
}

wire::Batch LogWriter::AddCommittingIntents(wire::Batch batch) const {
  for (const Intent& intent : committing_intents_) Encode(intent, *batch.add_intents());
  return batch;
}

}  // namespace godwit::intent_log
