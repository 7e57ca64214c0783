#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "effects/wait_queue.h"
#include "persistent/log_reader.h"
#include "persistent/options.h"
#include "persistent/replica.h"
#include "persistent/rollback.h"
#include "persistent/store.h"

namespace godwit::persistent {

// Verifies the Replica at the start, and then updates it in the background, so that no commit
// waits for a local disk. After a failed write the replica keeps its older state.
class ReplicaCache {
 public:
  // Unlike `storage`, `unleased_storage` writes before the node has a lease.
  ReplicaCache(Environment environment, Storage& storage, Storage& unleased_storage, LogReader& log,
               Replica& replica, const Options& options)
      : environment_(environment),
        storage_(storage),
        unleased_storage_(unleased_storage),
        log_(log),
        replica_(replica),
        options_(options),
        load_completion_(environment.scheduler),
        flush_timer_(environment.scheduler) {}

  // Returns an empty store unless the replica loads in time, is intact, and its position is in the
  // cluster log. If it proves a rollback of the log, the node refuses to serve.
  Task<Store> LoadStore();

  // Requires: every batch that precedes the latest view was added. A recovery from a rollback
  // selects a replica by its last index, so no stored view may follow a batch that it lacks.
  void HandleAppliedView(const cluster_log::View& view);

  // `checksum` is that of the store after the batch or snapshot.
  void AddBatch(BatchPointer batch, std::uint64_t checksum);
  void AddSnapshot(BatchPointer snapshot, std::uint64_t checksum);

  // Calls `completion` when the batches that were added so far are written, or after a timeout.
  // A second call replaces the first.
  void FlushBatches(Callback completion);

 private:
  Task<VerifiedReplica> LoadReplica();
  Task<> RunLoadJob();
  // If that fails, the replica is left as it is.
  Task<> BackUpReplica(const Store& store);
  void RejectReplica(std::string_view reason);
  void PollFlush(std::uint64_t batch_count, Time deadline, Callback completion);
  Task<> WriteChanges();
  void DisableWrites(std::string_view reason);

  Environment environment_;
  Storage& storage_;
  Storage& unleased_storage_;
  LogReader& log_;
  Replica& replica_;
  const Options options_;
  std::optional<Result<VerifiedReplica, std::string>> loaded_replica_;
  WaitQueue load_completion_;
  std::vector<BatchPointer> unwritten_batches_;
  std::uint64_t added_count_ = 0;    // Of batches.
  std::uint64_t written_count_ = 0;  // Or replaced by a snapshot.
  Timer flush_timer_;
  std::uint64_t checksum_ = 0;
  LastView last_view_;
  LastView written_view_;
  bool should_discard_ = false;  // Before the next write.
  bool is_disabled_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::persistent
