#include "persistent/replica_cache.h"

#include "persistent/free_in_job.h"
#include "persistent/log_reader.h"

namespace godwit::persistent {
namespace {

// Bounds the memory that a stalled local disk can occupy, in bytes of log.
constexpr std::uint64_t kMaxBacklogSize = std::uint64_t{256} << 20;

constexpr Duration kLoadWarningDelay = 10s;

}  // namespace

Task<Store> ReplicaCache::LoadStore() {
  VerifiedReplica replica = co_await LoadReplica();
  const std::string& directory = log_.GetClusterDirectory();
  const auto compare = [&](FileSystem& file_system) {
    auto result = CompareReplicaWithLog(file_system, directory, replica);
    if (!result || result->IsRollback()) return result;
    return CheckRollbackReports(file_system, directory, result->state.index).and_then([&] {
      return result;
    });
  };
  auto comparison = co_await storage_.Run(compare);
  for (bool has_warned = false; !comparison; comparison = co_await storage_.Run(compare)) {
    co_await log_.WaitToRepeatRead(comparison.error(), !std::exchange(has_warned, true));
  }
  if (comparison->IsRollback()) {
    co_await log_.RefuseAndSuspend(co_await unleased_storage_.Run(
        [&](FileSystem& file_system) { return ReportRollback(file_system, directory, replica); }));
  }
  if (comparison->relation == ReplicaRelation::kOtherCluster) replica.last_view = {};
  written_view_ = last_view_ = replica.last_view;
  last_view_.cluster_id = comparison->state.cluster_id;
  if (comparison->relation != ReplicaRelation::kInLog) {
    if (comparison->relation != ReplicaRelation::kCompacted) co_await BackUpReplica(replica.store);
    RejectReplica(fmt::format("its latest batch, index={}, was compacted or belongs to another log",
                              replica.store.GetPosition().index()));
    co_await FreeInJob(storage_, std::exchange(replica.store, {}));
  }
  co_return std::move(replica.store);
}

Task<> ReplicaCache::BackUpReplica(const Store& store) {
  if (store.GetPosition().index() == 0) co_return;
  const auto path = co_await unleased_storage_.Run([&](FileSystem& file_system) {
    return BackUpDiscardedStore(file_system, log_.GetClusterDirectory(), store);
  });
  if (!path) co_return DisableWrites("it has no backup: " + path.error().message);
  environment_.logger.warn(
      "the log may lack transactions of the local replica, whose data is now in the backup {:?}",
      *path);
}

Task<VerifiedReplica> ReplicaCache::LoadReplica() {
  Timer warning_timer(environment_.scheduler);
  warning_timer.Start(kLoadWarningDelay, [this] {
    environment_.logger.warn(
        "the local replica has not loaded after {} s, and this node joins only after it; if the "
        "disk "
        "has failed, start with an empty state_directory",
        kLoadWarningDelay / 1s);
  });
  auto replica = co_await storage_.Run(
      [this](FileSystem& /*file_system*/) { return LoadVerifiedReplica(replica_); });
  if (replica) co_return std::move(*replica);
  RejectReplica(replica.error());
  co_return VerifiedReplica();
}

void ReplicaCache::RejectReplica(std::string_view reason) {
  environment_.logger.warn("rebuilding the local replica from the cluster log: {}", reason);
  environment_.counters.Increment("persistent.replica_rejected");
  should_discard_ = true;
}

void ReplicaCache::HandleAppliedView(const cluster_log::View& view) {
  if (is_disabled_) return;
  last_view_.generation = view.generation;
  last_view_.incarnation = environment_.self.incarnation;
  last_view_.modes = SelectLastingModes(view.modes);
  if (tasks_.IsEmpty()) tasks_.Spawn(WriteChanges());
}

void ReplicaCache::AddBatch(BatchPointer batch, std::uint64_t checksum) {
  if (is_disabled_) return;
  const std::uint64_t log_size = batch->position().log_size();
  unwritten_batches_.push_back(std::move(batch));
  ++added_count_;
  checksum_ = checksum;
  if (log_size - unwritten_batches_.front()->position().log_size() > kMaxBacklogSize) {
    return DisableWrites(fmt::format("its backlog exceeds {} bytes", kMaxBacklogSize));
  }
  if (tasks_.IsEmpty()) tasks_.Spawn(WriteChanges());
}

void ReplicaCache::AddSnapshot(BatchPointer snapshot, std::uint64_t checksum) {
  unwritten_batches_.clear();
  should_discard_ = true;
  AddBatch(std::move(snapshot), checksum);
}

Task<> ReplicaCache::WaitUntilWritten(Time start_time) {
  if (is_lagging_ || co_await WaitForWrites(start_time + (options_.step_timeout / 2))) co_return;
  is_lagging_ = true;
  environment_.logger.warn("commits do not wait for the local replica until it has caught up");
  environment_.counters.Increment("persistent.replica_lagged");
}

void ReplicaCache::FlushBatches(Callback completion) {
  flush_tasks_.Spawn(RunFlush(std::move(completion)));
}

Task<> ReplicaCache::RunFlush(Callback completion) {
  std::ignore = co_await WaitForWrites(Time::max());
  completion();
}

Task<bool> ReplicaCache::WaitForWrites(Time deadline) {
  const std::uint64_t batch_count = added_count_;
  const auto is_pending = [&] { return !is_disabled_ && written_count_ < batch_count; };
  const auto get_progress = [&] { return replica_.GetProgressCount() + written_count_; };
  Timer check_timer(environment_.scheduler);
  while (is_pending()) {
    if (environment_.scheduler.GetTime() >= deadline) co_return false;
    const std::uint64_t progress = get_progress();
    check_timer.Start(options_.replica_stall_timeout, [this] { write_completion_.NotifyAll(); });
    while (is_pending() && check_timer.IsPending()) co_await write_completion_.Wait();
    if (is_pending() && get_progress() == progress) co_return false;
  }
  co_return true;
}

Task<> ReplicaCache::WriteChanges() {
  while (!unwritten_batches_.empty() || written_view_ != last_view_) {
    // The batches of one callback share a write.
    co_await SleepFor(environment_.scheduler, Duration{});
    if (is_disabled_) co_return;
    std::vector<BatchPointer> batches = std::exchange(unwritten_batches_, {});
    const bool should_discard = std::exchange(should_discard_, false);
    // Without a cluster ID, the batches could be taken for another cluster's.
    const bool needs_cluster_id = should_discard || !written_view_.cluster_id;
    const bool is_view_new = std::exchange(written_view_, last_view_) != last_view_;
    const std::uint64_t checksum = checksum_;
    const std::uint64_t added_count = added_count_;
    const auto written = co_await storage_.Run([&](FileSystem& /*file_system*/) {
      Replica& replica = replica_;
      Result<void, std::string> result;
      if (should_discard) result = replica.DiscardImage();
      if (result && needs_cluster_id) {
        result = replica.StoreLastView(
            {.cluster_id = written_view_.cluster_id, .modes = written_view_.modes});
      }
      if (result && !batches.empty()) result = replica.ApplyBatches(batches, checksum);
      if (result && (should_discard || is_view_new)) result = replica.StoreLastView(written_view_);
      batches.clear();  // Frees them off the event loop.
      return result;
    });
    if (!written) co_return DisableWrites(written.error());
    written_count_ = added_count;
    if (written_count_ == added_count_) is_lagging_ = false;
    write_completion_.NotifyAll();
  }
}

void ReplicaCache::DisableWrites(std::string_view reason) {
  environment_.logger.warn("the local replica is not updated until the next start: {}", reason);
  environment_.counters.Increment("persistent.replica_disabled");
  is_disabled_ = true;
  unwritten_batches_.clear();
  write_completion_.NotifyAll();
}

}  // namespace godwit::persistent
