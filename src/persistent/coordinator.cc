#include "persistent/coordinator.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/check.h"
#include "cluster_log/cluster_log.h"
#include "persistent/batch_builder.h"
#include "persistent/free_in_job.h"
#include "persistent/rollback.h"

namespace godwit::persistent {
namespace {

using cluster_log::ClusterLog;
using cluster_log::LogErrorCode;
using cluster_log::LogResult;

// A group ends with the transaction that reaches this size. That bounds the time for which
// deciding, sending or applying it delays lock traffic.
constexpr std::size_t kGroupSize = std::size_t{32} << 10;

// A log entry is a file, which occupies at least a block.
constexpr std::uint64_t kLogEntryOverhead = 4096;

constexpr int kMaxAppendAttemptCount = 25;
// Each master can need longer for a larger one than the others wait before they replace it.
constexpr std::size_t kMaxMonitoredRestoreSize = std::size_t{4} << 20;

constexpr std::size_t kMaxForgottenOutcomeCount = 10'000;

constexpr Duration kStepCheckInterval = 250ms;

// A joiner reads the entries since the snapshot while commits wait, so a snapshot is written as
// soon as it costs no more than they did. A power of two keeps the multiples in place as the store
// grows.
std::uint64_t GetCompactionInterval(const Store& store) {
  constexpr std::uint64_t kMinInterval = 256 * kLogEntryOverhead;
  return std::bit_ceil(std::max<std::uint64_t>(store.EstimateSnapshotSize(), kMinInterval));
}

// The changes of a transaction whose comparison fails cost nothing. If they counted, each loser of
// a conflict between large transactions would take a commit of its own.
std::size_t GetGroupShare(const Transaction& transaction, Status status) {
  if (status != Status::kCompareFailed) return transaction.ByteSizeLong();
  std::size_t size = kTransactionIdSize;
  for (const auto& comparison : transaction.commit().comparisons())
    size += comparison.ByteSizeLong();
  return size;
}

// Fails with kConflict only if an entry was appended at `index`. The log also refuses a free index
// that follows a later view, which this node is then about to receive.
LogResult<> AppendBatch(ClusterLog log, cluster_log::LogIndex index, Generation generation,
                        std::string payload) {
  auto result = log.AppendBatch(index, generation, std::move(payload));
  if (!result && result.error().code == LogErrorCode::kConflict) {
    const auto entry = log.ReadEntry(index);
    const bool was_appended =
        entry ? entry->has_value() : entry.error().code == LogErrorCode::kCompacted;
    if (!was_appended) result.error().code = LogErrorCode::kOutcomeUnknown;
  }
  return result;
}

// They follow the backup's mutations in the log entry, and so override them.
void AddRetainedEntries(const Store& store, Batch& batch) {
  for (const std::string_view prefix : kRetainedPrefixes) {
    store.ScanEntries(kReservedDatabase, prefix, std::nullopt,
                      [&](std::string_view key, const std::string& value) {
                        Batch::Mutation& mutation = *batch.add_mutations();
                        mutation.set_key(BuildStoredKey(kReservedDatabase, key));
                        mutation.set_value(value);
                        return true;
                      });
  }
}

Message BuildApplyStep(cluster_log::LogIndex index, bool is_prepared_batch) {
  Message step;
  step.mutable_apply()->set_index(index);
  step.mutable_apply()->set_is_prepared_batch(is_prepared_batch);
  return step;
}

Message BuildAbortStep() {
  Message step;
  step.mutable_abort();
  return step;
}

}  // namespace

Coordinator::Coordinator(Environment environment, Storage& storage, Storage& append_storage,
                         membership::NodeLease& lease, Messenger& messenger,
                         Participant& participant, std::string cluster_directory,
                         const Options& options, MemberEvictor evict_member)
    : environment_(environment),
      storage_(storage),
      append_storage_(append_storage),
      lease_(lease),
      messenger_(messenger),
      participant_(participant),
      cluster_directory_(std::move(cluster_directory)),
      options_(options),
      evict_member_(std::move(evict_member)),
      step_timer_(environment.scheduler),
      step_completion_(environment.scheduler) {}

void Coordinator::HandleView() {
  queue_.clear();
  awaited_members_.clear();
  step_completion_.NotifyAll();
  const cluster_log::View& view = messenger_.GetView();
  // A silent host can block the storage until it is fenced.
  if (view.recovery_master == environment_.self.id && view.AreEvictedNodesFenced() &&
      reserve_task_.IsEmpty()) {
    reserve_task_.Spawn(ReplenishReserve());
  }
}

void Coordinator::HandleSubmit(NodeId origin, const Message::Submit& submit) {
  // An evicted node can serve reads until its lease has ended, and it gets no prepare.
  GODWIT_CHECK(!messenger_.GetView().CanEvictedNodeAnswer(),
               "node {} submitted in the unsettled generation {}", origin,
               messenger_.GetView().generation);
  for (const Transaction& transaction : submit.transactions()) {
    queue_.push_back({origin, transaction});
  }
  // No step of this view begins before this node has applied it.
  if (!participant_.IsViewApplied() && awaited_members_.empty()) {
    WatchMembers({environment_.self.id});
  }
  if (commit_task_.IsEmpty()) commit_task_.Spawn(CommitQueuedTransactions());
}

void Coordinator::HandleStepDone(NodeId member, const Message::StepDone& step_done) {
  fetched_part_ = step_done.fetched_part();
  is_step_vetoed_ |= step_done.is_vetoed();
  std::erase(awaited_members_, member);
  if (awaited_members_.empty()) step_completion_.NotifyAll();
}

Task<> Coordinator::CommitQueuedTransactions() {
  while (true) {
    co_await participant_.WaitUntilViewApplied();
    if (queue_.empty()) co_return;
    if (participant_.CountRecentOutcomes() >= options_.max_recent_outcome_count) {
      co_await SleepFor(environment_.scheduler, kStepCheckInterval);
      continue;
    }
    Group group = BuildGroup();
    const bool is_restore = group.batch.has_erase_from();
    if (is_restore) co_await FetchRestoredMutations(group);
    co_await CommitGroup(group);
    if (is_restore) co_await FreeInJob(storage_, std::move(group.restored_mutations));
  }
}

Coordinator::Group Coordinator::BuildGroup() const {
  const Store& store = participant_.GetStore();
  BatchBuilder builder(store, options_.max_data_size);
  Group group{.generation = messenger_.GetView().generation};
  const Transaction& first = queue_.front().transaction;
  // The shares' volumes would have to be registered again, for which every node must answer.
  const bool is_refused = first.has_restore() && IsReservedKey(first.restore().erase_from()) &&
                          !messenger_.GetView().evicted.empty();
  std::size_t size = 0;
  for (const auto& [origin, transaction, is_vetoed] : queue_) {
    const bool has_restore = first.has_restore() || transaction.has_restore();
    if (size >= kGroupSize || (has_restore && group.submission_count > 0)) break;
    std::optional<Status> refusal;
    if (is_refused) refusal = Status::kNotSupported;
    if (is_vetoed) refusal = Status::kRetry;
    if (!refusal && transaction.guard_id() != 0) group.guard_ids.push_back(transaction.guard_id());
    const Status status = builder.AddTransaction(transaction, refusal);
    *group.acknowledgements[origin].mutable_acknowledge()->add_outcomes() =
        BuildOutcome(GetTransactionId(transaction), status);
    size += GetGroupShare(transaction, status);
    ++group.submission_count;
  }
  group.batch = std::move(builder).BuildBatch();
  if (first.has_restore() && !is_refused && !group.batch.outcomes().empty()) {
    group.batch.set_erase_from(first.restore().erase_from());
    if (IsReservedKey(group.batch.erase_from())) AddRetainedEntries(store, group.batch);
  }
  // The count shrinks in steps, because forgetting millions of outcomes would stall the event loop.
  const std::size_t stored_count = store.GetTransactionIds().size();
  group.batch.set_retained_outcome_count(
      std::max(participant_.CountRecentOutcomes() + group.batch.outcomes_size(),
               stored_count - std::min(stored_count, kMaxForgottenOutcomeCount)));
  *group.batch.mutable_previous_position() = store.GetPosition();
  Batch::Position& position = *group.batch.mutable_position();
  position.set_index(participant_.GetAppliedIndex() + 1);
  position.set_writer(ToInteger(environment_.self.incarnation));
  position.set_log_size(store.GetPosition().log_size() + kLogEntryOverhead +
                        group.batch.ByteSizeLong() + first.restore().mutations_size());
  return group;
}

Task<> Coordinator::FetchRestoredMutations(Group& group) {
  const Submission submission = queue_.front();
  const std::size_t size = submission.transaction.restore().mutations_size();
  Message step;
  step.mutable_fetch()->set_transaction_id(submission.transaction.commit().transaction_id());
  group.restored_mutations.reserve(size);
  while (group.restored_mutations.size() < size) {
    step.mutable_fetch()->set_offset(group.restored_mutations.size());
    if (!co_await RunStep(group, step, submission.origin)) co_return;
    group.restored_mutations += std::exchange(fetched_part_, {});
  }
}

Task<> Coordinator::CommitGroup(Group& group) {
  Counters& counters = environment_.counters;
  const cluster_log::LogIndex index = group.batch.position().index();
  if (group.batch.outcomes().empty()) {
    // These were appended before, perhaps by a master that died before every member applied them.
    counters.Increment("persistent.group_repeated");
    if (co_await RunStep(group, BuildApplyStep(index - 1, false))) AcknowledgeGroup(group);
    co_return;
  }
  const std::uint64_t interval =
      std::min(GetCompactionInterval(participant_.GetStore()), options_.max_compaction_interval);
  const bool should_compact = participant_.GetStore().GetPosition().log_size() / interval !=
                              group.batch.position().log_size() / interval;

  // A restore is too large to send to every member from the event loop; they read it from the log.
  const bool is_restore = group.batch.has_erase_from();
  Message prepare;
  prepare.mutable_prepare()->set_index(index);
  *prepare.mutable_prepare()->mutable_batch() = group.batch;
  prepare.mutable_prepare()->mutable_guard_ids()->Add(group.guard_ids.begin(),
                                                      group.guard_ids.end());
  if (!co_await RunStep(group, std::move(prepare))) co_return;
  if (is_step_vetoed_) {
    // The submissions stay queued, and are decided again.
    counters.Increment("persistent.group_vetoed");
    for (Submission& submission : queue_ | std::views::take(group.submission_count))
      submission.is_vetoed = submission.transaction.guard_id() != 0;
    std::ignore = co_await RunStep(group, BuildAbortStep());
    co_return;
  }
  counters.Increment("persistent.group_prepared");

  const LogResult<> appended = co_await AppendGroup(group);
  if (appended) {
    counters.Increment("persistent.group_appended");
    if (!co_await RunStep(group, BuildApplyStep(index, !is_restore))) co_return;
    counters.Increment("persistent.group_applied");
    AcknowledgeGroup(group);
    if (should_compact && compaction_task_.IsEmpty()) compaction_task_.Spawn(CompactLog());
  } else if (appended.error().code == LogErrorCode::kConflict) {
    // The submissions stay queued, and are decided again after the entry that has the index.
    counters.Increment("persistent.append_conflict");
    std::ignore = co_await RunStep(group, BuildApplyStep(index, false));
  } else if (co_await RunStep(group, BuildAbortStep())) {
    FailGroup(group, appended.error());
  }
}

Task<bool> Coordinator::RunStep(const Group& group, Message step, std::optional<NodeId> member) {
  if (!IsCurrent(group)) co_return false;
  std::vector<NodeId> members(messenger_.GetView().members.size());
  std::ranges::transform(messenger_.GetView().members, members.begin(), &Member::id);
  if (member) members = {*member};
  is_step_vetoed_ = false;
  for (const NodeId recipient : members) messenger_.SendMessage(recipient, step);
  WatchMembers(std::move(members));
  while (IsCurrent(group) && !awaited_members_.empty()) co_await step_completion_.Wait();
  co_return IsCurrent(group);
}

void Coordinator::WatchMembers(std::vector<NodeId> members) {
  awaited_members_ = std::move(members);
  step_duration_ = {};
  if (!step_timer_.IsPending()) {
    step_timer_.Start(kStepCheckInterval, [this] { CheckStepTimeout(); });
  }
}

void Coordinator::CheckStepTimeout() {
  if (awaited_members_.empty()) return;
  // During an outage of the whole storage, a member that must read the log is not at fault.
  step_duration_ = lease_.HasTimeLeft() ? step_duration_ + kStepCheckInterval : Duration();
  if (step_duration_ > options_.step_timeout) {
    step_duration_ = {};
    for (const NodeId member : awaited_members_) {
      environment_.logger.warn("a commit makes no progress: generation={} stalled_node={}",
                               messenger_.GetView().generation, member);
      environment_.counters.Increment("persistent.step_stalled");
      evict_member_(messenger_.GetView().generation, member);
    }
  }
  step_timer_.Start(kStepCheckInterval, [this] { CheckStepTimeout(); });
}

// While the group is current, kConflict means that its index exists, and any other error that its
// batch is not in the log and never will be. An attempt with an unknown outcome can still take
// effect, so after one, only a success or a conflict ends the retries.
Task<LogResult<>> Coordinator::AppendGroup(const Group& group) {
  bool is_outcome_unknown = false;
  Storage& storage =
      group.restored_mutations.size() > kMaxMonitoredRestoreSize ? storage_ : append_storage_;
  for (int attempt = 1;; ++attempt) {
    auto appended = co_await storage.Run([&](FileSystem& file_system) {
      const cluster_log::LogIndex index = group.batch.position().index();
      return CheckRollbackReports(file_system, cluster_directory_, index).and_then([&] {
        // Concatenated Protocol Buffers parse as one merged message.
        return AppendBatch({file_system, cluster_directory_}, index, group.generation,
                           group.restored_mutations + group.batch.SerializeAsString());
      });
    });
    if (appended || !IsCurrent(group)) co_return appended;
    const auto& [code, message, system_error] = appended.error();
    if (code == LogErrorCode::kOutcomeUnknown) is_outcome_unknown = true;
    const bool is_transient = code == LogErrorCode::kIoError && attempt < kMaxAppendAttemptCount;
    if (code == LogErrorCode::kConflict || !(is_outcome_unknown || is_transient)) {
      co_return appended;
    }
    if (attempt == 1) environment_.logger.warn("cannot commit: {}; retrying", message);
    environment_.counters.Increment("persistent.append_retried");
    co_await SleepFor(environment_.scheduler, kLogRetryInterval);
  }
}

void Coordinator::FailGroup(Group& group, const cluster_log::LogError& error) {
  environment_.logger.warn("cannot commit transaction_count={}: {}", group.submission_count,
                           error.message);
  environment_.counters.Increment("persistent.group_failed");
  const Status status =
      error.code == LogErrorCode::kDiskFull ? Status::kDiskFull : Status::kUnexpectedIoError;
  for (auto& [origin, message] : group.acknowledgements) {
    for (Batch::Outcome& outcome : *message.mutable_acknowledge()->mutable_outcomes()) {
      const TransactionId id = GetTransactionId(outcome);
      outcome = BuildOutcome(id, participant_.GetStore().FindOutcome(id).value_or(status));
    }
  }
  AcknowledgeGroup(group);
}

void Coordinator::AcknowledgeGroup(Group& group) {
  queue_.erase(queue_.begin(), queue_.begin() + group.submission_count);
  for (auto& [origin, message] : group.acknowledgements) {
    messenger_.SendMessage(origin, std::move(message));
  }
  environment_.counters.Increment("persistent.transaction_acknowledged", group.submission_count);
}

Task<> Coordinator::CompactLog() {
  cluster_log::Snapshot snapshot = co_await participant_.SerializeStore(
      [](const Store& store) { return store.ExportSnapshot().SerializeAsString(); });
  const auto compacted = co_await storage_.Run([&](FileSystem& file_system) {
    return ClusterLog(file_system, cluster_directory_).CompactEntries(std::move(snapshot));
  });
  if (compacted) {
    environment_.counters.Increment("persistent.log_compacted");
  } else {
    environment_.logger.warn("cannot compact the log: {}", compacted.error().message);
  }
}

Task<> Coordinator::ReplenishReserve() {
  // Members can join during the job, and their view starts no second one.
  std::size_t member_count = 0;
  while (member_count < messenger_.GetView().members.size() &&
         messenger_.GetView().AreEvictedNodesFenced()) {
    member_count = messenger_.GetView().members.size();
    const auto replenished = co_await storage_.Run([&](FileSystem& file_system) {
      return ClusterLog(file_system, cluster_directory_).ReplenishReserve(member_count);
    });
    if (replenished) continue;
    co_return environment_.logger.warn("cannot reserve space for views: {}",
                                       replenished.error().message);
  }
}

}  // namespace godwit::persistent
