#include "persistent/participant.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "persistent/free_in_job.h"
#include "persistent/log_reader.h"

namespace godwit::persistent {
namespace {

using cluster_log::LogIndex;

bool ChangesRevision(const Batch& batch) {
  if (batch.has_erase_from()) return IsReservedKey(batch.erase_from());
  const std::string revision_key = BuildStoredKey(kReservedDatabase, kRevisionKey);
  for (const Batch::Mutation& mutation : batch.mutations()) {
    // Reserved keys sort first.
    if (mutation.key() == revision_key || !IsReservedKey(mutation.key())) {
      return mutation.key() == revision_key;
    }
  }
  return false;
}

}  // namespace

bool Participant::PreparedBatch::Affects(const std::string& stored_key, Match match) const {
  if (batch->has_erase_from()) {
    return stored_key >= batch->erase_from() ||
           (match == Match::kPrefix && batch->erase_from().starts_with(stored_key));
  }
  const auto& mutations = batch->mutations();
  const auto next = std::partition_point(
      mutations.begin(), mutations.end(),
      [&](const Batch::Mutation& mutation) { return mutation.key() < stored_key; });
  if (next == mutations.end()) return false;
  return match == Match::kExact ? next->key() == stored_key : next->key().starts_with(stored_key);
}

Participant::Participant(Environment environment, Storage& storage, membership::NodeLease& lease,
                         Messenger& messenger, LogReader& log, ReplicaCache& replica)
    : environment_(environment),
      storage_(storage),
      lease_(lease),
      messenger_(messenger),
      log_(log),
      replica_(replica),
      work_(environment.scheduler),
      progress_(environment.scheduler) {
  tasks_.Spawn(FollowMaster());
}

void Participant::HandleView() {
  if (const LogIndex index = store_.GetPosition().index();
      index == ToInteger(messenger_.GetView().generation)) {
    return log_.RefuseToServe(
        fmt::format("log entry {} in {:?} was lost, and a view has taken its index", index,
                    log_.GetClusterDirectory()));
  }
  next_step_.reset();
  if (IsViewApplied()) replica_.HandleAppliedView(messenger_.GetView());
  work_.NotifyAll();
  if (admitting_generation_ != Generation{}) return;
  admitting_generation_ = messenger_.GetView().generation;
  progress_.NotifyAll();  // LoadStore can have applied the log through this view.
}

void Participant::HandleStep(const Message& step) {
  next_step_ = step;
  work_.NotifyAll();
}

Task<> Participant::WaitUntilLoaded() {
  while (!is_loaded_) co_await progress_.Wait();
}

// While the lease is valid, no view says that it has ended, so each batch committed since its
// admission was prepared here first. Only a prepare that exists at that moment can have been
// committed before the call, so later ones cannot starve a reader.
Task<> Participant::WaitUntilReadable(std::string stored_key, Match match) {
  while (admitting_generation_ == Generation{} ||
         applied_index_ < ToInteger(admitting_generation_)) {
    co_await progress_.Wait();
  }
  co_await lease_.WaitUntilValid();
  if (!prepared_ || !prepared_->Affects(stored_key, match)) co_return;
  environment_.counters.Increment("persistent.read_delayed");
  const std::uint64_t resolved_count = resolved_prepare_count_;
  while (resolved_prepare_count_ == resolved_count) co_await progress_.Wait();
}

Task<> Participant::WaitUntilViewApplied() {
  while (!IsViewApplied()) co_await progress_.Wait();
}

Task<cluster_log::Snapshot> Participant::SerializeStore(std::string (*serialize)(const Store&)) {
  ++serialization_count_;
  auto snapshot = co_await storage_.Run([&](FileSystem& /*file_system*/) {
    return cluster_log::Snapshot{store_.GetPosition().index(), serialize(store_)};
  });
  --serialization_count_;
  work_.NotifyAll();
  co_return snapshot;
}

bool Participant::IsViewApplied() const {
  return applied_index_ >= ToInteger(messenger_.GetView().generation);
}

Task<> Participant::LoadStore() {
  co_await ReplaceStore(co_await replica_.LoadStore());
  CountAllOutcomesAsRecent();
  SetAppliedIndex(store_.GetPosition().index());
  // The members keep committing, so this continues only while the backlog shrinks.
  LogIndex backlog = std::numeric_limits<LogIndex>::max();
  while (admitting_generation_ == Generation{}) {
    // Membership reports a log that cannot be read.
    const LogIndex tail_index = (co_await log_.FindTailIndex(applied_index_)).value_or(0);
    if (tail_index <= applied_index_ || tail_index - applied_index_ >= backlog) break;
    backlog = tail_index - applied_index_;
    co_await ApplyLogThrough(tail_index);
  }
  is_loaded_ = true;
  progress_.NotifyAll();
}

Task<> Participant::FollowMaster() {
  co_await LoadStore();
  while (true) {
    if (!IsViewApplied()) {
      co_await ApplyLogThrough(ToInteger(messenger_.GetView().generation));
    } else if (prepared_ && prepared_->generation != messenger_.GetView().generation) {
      // Its index follows the view's, and the log refuses a batch of an earlier generation there.
      DiscardPreparedBatch();
    } else if (next_step_) {
      co_await ExecuteStep(*std::exchange(next_step_, std::nullopt));
    } else {
      co_await work_.Wait();
    }
  }
}

Task<> Participant::ExecuteStep(Message step) {
  const Generation generation{step.generation()};
  if (step.has_prepare()) {
    co_await PrepareBatch(generation, *step.mutable_prepare());
  } else if (step.has_apply()) {
    const Time start_time = environment_.scheduler.GetTime();
    if (step.apply().is_prepared_batch() && prepared_) co_await ApplyBatch(prepared_->batch);
    co_await ApplyLogThrough(step.apply().index());
    // After a rollback of the storage, only the replicas have the acknowledged commits.
    co_await replica_.WaitUntilWritten(start_time);
  } else {
    DiscardPreparedBatch();
  }
  if (generation != messenger_.GetView().generation) co_return;
  Message reply;
  // Reads of the batch's keys wait by now.
  reply.mutable_step_done()->set_is_vetoed(
      !std::ranges::all_of(step.prepare().guard_ids(), std::ref(check_guard_)));
  messenger_.SendMessage(messenger_.GetView().recovery_master, std::move(reply));
}

Task<> Participant::PrepareBatch(Generation generation, Message::Prepare& prepare) {
  co_await ApplyLogThrough(prepare.index() - 1);
  if (applied_index_ >= prepare.index()) co_return;  // Another entry has the index.
  prepared_ = {generation, prepare.index(), BatchPointer(prepare.release_batch())};
  if (ChangesRevision(*prepared_->batch)) ++reserved_version_;
  environment_.counters.Increment("persistent.batch_prepared");
}

Task<> Participant::ApplyLogThrough(LogIndex index) {
  for (bool has_warned = false; applied_index_ < index;) {
    auto segment = co_await log_.ReadSegment(applied_index_ + 1, index);
    if (segment) {
      environment_.counters.Increment("persistent.batch_read", segment->batches.size());
      if (segment->snapshot) co_await ApplySnapshot(std::move(segment->snapshot));
      for (BatchPointer& batch : segment->batches) {
        // A segment can have many megabytes, which must not occupy the event loop in one piece.
        co_await SleepFor(environment_.scheduler, Duration{});
        co_await ApplyBatch(std::move(batch));
      }
      SetAppliedIndex(segment->last_index);
      continue;
    }
    co_await log_.WaitToRepeatRead(segment.error(), !std::exchange(has_warned, true));
  }
}

Task<> Participant::ApplyBatch(BatchPointer batch) {
  if (const auto checked = CheckPredecessor(*batch, store_, log_.GetClusterDirectory()); !checked) {
    co_await log_.RefuseAndSuspend(checked.error().message);
  }
  if (batch->has_erase_from()) {
    co_await ReplaceStore(co_await storage_.Run([&](FileSystem& /*file_system*/) {
      Store store = store_.CopyBelow(batch->erase_from());
      store.ApplyBatch(*batch);
      return store;
    }));
  } else {
    while (serialization_count_ > 0) co_await work_.Wait();
    store_.ApplyBatch(*batch);
    if (ChangesRevision(*batch)) AnnounceReservedChange();
  }
  SetAppliedIndex(batch->position().index());
  recent_outcomes_.AddOutcomes(environment_.scheduler.GetTime(), batch->outcomes_size());
  replica_.AddBatch(std::move(batch), store_.GetChecksum());
  environment_.counters.Increment("persistent.batch_applied");
}

Task<> Participant::ApplySnapshot(BatchPointer snapshot) {
  co_await ReplaceStore(co_await storage_.Run([&](FileSystem& /*file_system*/) {
    Store store;
    store.ApplyBatch(*snapshot);
    return store;
  }));
  CountAllOutcomesAsRecent();
  replica_.AddSnapshot(std::move(snapshot), store_.GetChecksum());
  environment_.counters.Increment("persistent.snapshot_loaded");
}

Task<> Participant::ReplaceStore(Store store) {
  while (serialization_count_ > 0) co_await work_.Wait();
  std::swap(store_, store);
  AnnounceReservedChange();
  co_await FreeInJob(storage_, std::move(store));
}

void Participant::CountAllOutcomesAsRecent() {
  recent_outcomes_ = {};
  recent_outcomes_.AddOutcomes(environment_.scheduler.GetTime(), store_.GetTransactionIds().size());
}

void Participant::AnnounceReservedChange() {
  ++reserved_version_;
  on_reserved_change_();
}

void Participant::SetAppliedIndex(LogIndex index) {
  GODWIT_CHECK(index >= applied_index_, "index={} precedes applied_index={}", index,
               applied_index_);
  const bool was_view_applied = IsViewApplied();
  applied_index_ = index;
  if (!was_view_applied && IsViewApplied()) replica_.HandleAppliedView(messenger_.GetView());
  if (prepared_ && prepared_->index <= index) DiscardPreparedBatch();
  progress_.NotifyAll();
}

void Participant::DiscardPreparedBatch() {
  prepared_.reset();
  ++resolved_prepare_count_;
  progress_.NotifyAll();
}

}  // namespace godwit::persistent
