#include "persistent/replica_cache.h"

#include "persistent/log_reader.h"

namespace godwit::persistent {
namespace {

// Bounds the memory that a stalled local disk can occupy, in bytes of log.
constexpr std::uint64_t kMaxBacklogSize = std::uint64_t{256} << 20;

}  // namespace

Task<Store> ReplicaCache::LoadStore() {
  tasks_.Spawn(RunLoadJob());
  Timer timeout(context_.environment.scheduler);
  timeout.Start(context_.options.replica_load_timeout, [this] { load_completion_.NotifyAll(); });
  co_await load_completion_.Wait();
  if (!loaded_store_) {
    DisableWrites(
        fmt::format("it has not loaded after {} s", context_.options.replica_load_timeout / 1s));
    co_return Store();
  }
  auto store = *std::exchange(loaded_store_, std::nullopt);
  if (store) co_return std::move(*store);
  context_.environment.logger.warn("rebuilding the local replica from the cluster log: {}",
                                   store.error());
  context_.environment.counters.Increment("persistent.replica_rejected");
  should_discard_ = true;
  co_return Store();
}

Task<> ReplicaCache::RunLoadJob() {
  auto store = co_await context_.storage.Run(
      [this](FileSystem& file_system) { return LoadAndVerify(file_system); });
  if (!is_disabled_) loaded_store_ = std::move(store);
  load_completion_.NotifyAll();
}

Result<Store, std::string> ReplicaCache::LoadAndVerify(FileSystem& file_system) const {
  const auto image = context_.replica.LoadImage();
  if (!image) return Fail(image.error());
  Store store;
  const std::uint64_t empty_checksum = store.GetChecksum();
  store.ApplyBatch(image->contents);
  if (store.GetChecksum() == empty_checksum) return store;
  if (store.GetChecksum() != image->checksum) {
    return Fail(fmt::format("its contents have checksum={:016x}; expected checksum={:016x}",
                            store.GetChecksum(), image->checksum));
  }
  if (!IsPositionInLog(file_system, context_.cluster_directory, store.GetPosition())) {
    return Fail(fmt::format("its latest batch, index={}, was compacted or belongs to another log",
                            store.GetPosition().index()));
  }
  return store;
}

void ReplicaCache::AddBatch(BatchPointer batch, std::uint64_t checksum) {
  if (is_disabled_) return;
  const std::uint64_t log_size = batch->position().log_size();
  unwritten_batches_.push_back(std::move(batch));
  checksum_ = checksum;
  if (log_size - unwritten_batches_.front()->position().log_size() > kMaxBacklogSize) {
    return DisableWrites(fmt::format("its backlog exceeds {} bytes", kMaxBacklogSize));
  }
  if (tasks_.IsEmpty()) tasks_.Spawn(WriteBatches());
}

void ReplicaCache::AddSnapshot(BatchPointer snapshot, std::uint64_t checksum) {
  unwritten_batches_.clear();
  should_discard_ = true;
  AddBatch(std::move(snapshot), checksum);
}

Task<> ReplicaCache::WriteBatches() {
  while (!unwritten_batches_.empty()) {
    co_await SleepFor(context_.environment.scheduler, context_.options.replica_write_delay);
    if (is_disabled_) co_return;
    std::vector<BatchPointer> batches = std::exchange(unwritten_batches_, {});
    const bool should_discard = std::exchange(should_discard_, false);
    const std::uint64_t checksum = checksum_;
    const auto written = co_await context_.storage.Run([&](FileSystem& /*file_system*/) {
      Result<void, std::string> result;
      if (should_discard) result = context_.replica.DiscardImage();
      if (result) result = context_.replica.ApplyBatches(batches, checksum);
      batches.clear();  // Frees them off the event loop.
      return result;
    });
    if (!written) DisableWrites(written.error());
  }
}

void ReplicaCache::DisableWrites(std::string_view reason) {
  context_.environment.logger.warn("the local replica is not updated until the next start: {}",
                                   reason);
  context_.environment.counters.Increment("persistent.replica_disabled");
  is_disabled_ = true;
  unwritten_batches_.clear();
}

}  // namespace godwit::persistent
