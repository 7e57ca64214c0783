#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "effects/wait_queue.h"
#include "persistent/log_reader.h"
#include "persistent/options.h"
#include "persistent/replica.h"
#include "persistent/rollback.h"
#include "persistent/store.h"

namespace godwit::persistent {

// Verifies the Replica at the start, and then writes each batch and view to it. After a failed
// write the replica keeps its older state.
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
        write_completion_(environment.scheduler) {}

  // Returns an empty store unless the replica is intact, and its position is in the cluster log. If
  // it proves a rollback of the log, the node refuses to serve. So this has no timeout.
  Task<Store> LoadStore();

  // Requires: every batch that precedes the latest view was added. A recovery from a rollback
  // selects a replica by its last index, so no stored view may follow a batch that it lacks.
  void HandleAppliedView(const cluster_log::View& view);

  // `checksum` is that of the store after the batch or snapshot.
  void AddBatch(BatchPointer batch, std::uint64_t checksum);
  void AddSnapshot(BatchPointer snapshot, std::uint64_t checksum);

  // Returns when the batches that were added so far are written, for a step of a commit that began
  // at `start_time`. A replica that stalls, or needs half of the step's timeout, is *lagging*: no
  // commit waits for it until it has caught up.
  Task<> WaitUntilWritten(Time start_time);
  // Calls `completion` when those batches are written, also to a lagging replica, unless it stalls.
  void FlushBatches(Callback completion);

 private:
  Task<VerifiedReplica> LoadReplica();
  // If that fails, the replica is left as it is.
  Task<> BackUpReplica(const Store& store);
  void RejectReplica(std::string_view reason);
  // Returns false after a stall, or at the first check of the progress after `deadline`.
  Task<bool> WaitForWrites(Time deadline);
  Task<> RunFlush(Callback completion);
  Task<> WriteChanges();
  void DisableWrites(std::string_view reason);

  Environment environment_;
  Storage& storage_;
  Storage& unleased_storage_;
  LogReader& log_;
  Replica& replica_;
  const Options options_;
  WaitQueue write_completion_;
  std::vector<BatchPointer> unwritten_batches_;
  std::uint64_t added_count_ = 0;    // Of batches.
  std::uint64_t written_count_ = 0;  // Or replaced by a snapshot.
  std::uint64_t checksum_ = 0;
  LastView last_view_;
  LastView written_view_;
  bool should_discard_ = false;  // Before the next write.
  bool is_lagging_ = false;
  bool is_disabled_ = false;
  TaskScope tasks_;
  TaskScope flush_tasks_;
};

}  // namespace godwit::persistent
