#pragma once

// Reads batches from the cluster log.

#include <string>
#include <vector>

#include "cluster_log/cluster_log.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "persistent/batch.h"
#include "persistent/store.h"

namespace godwit::persistent {

// The delay before a failed access to the cluster log is repeated.
inline constexpr Duration kLogRetryInterval = 200ms;

struct LogSegment {
  BatchPointer snapshot;  // If not null, it replaces all earlier state, and there are no batches.
  std::vector<BatchPointer> batches;
  cluster_log::LogIndex last_index = 0;
};

// Reads the log in storage jobs, and ends the process if the log cannot be trusted.
class LogReader {
 public:
  // `refuse_to_serve` must end the process.
  LogReader(Environment environment, Storage& storage, std::string cluster_directory,
            Function<void(std::string reason)> refuse_to_serve)
      : environment_(environment),
        storage_(storage),
        cluster_directory_(std::move(cluster_directory)),
        refuse_to_serve_(std::move(refuse_to_serve)) {}

  const std::string& GetClusterDirectory() const { return cluster_directory_; }

  // Returns a durable prefix of the entries from `first_index` through `last_index`, or the
  // snapshot that has replaced the first. Requires: these entries were appended, and there is at
  // least one.
  Task<cluster_log::LogResult<LogSegment>> ReadSegment(cluster_log::LogIndex first_index,
                                                       cluster_log::LogIndex last_index);

  // Requires: entry `known_index` was appended.
  Task<cluster_log::LogResult<cluster_log::LogIndex>> FindTailIndex(
      cluster_log::LogIndex known_index);

  // Returns when a read that failed with `error` should be repeated. If the log is damaged, the
  // node refuses to serve, and this never returns.
  Task<> WaitToRepeatRead(cluster_log::LogError error, bool should_warn);

  // For a log that is damaged or was rolled back. The second form never returns.
  void RefuseToServe(std::string reason) { refuse_to_serve_(std::move(reason)); }
  Task<> RefuseAndSuspend(std::string reason);

 private:
  Task<std::vector<cluster_log::LogResult<BatchPointer>>> ReadBatches(
      cluster_log::LogIndex first_index, std::size_t count);

  Environment environment_;
  Storage& storage_;
  const std::string cluster_directory_;
  Function<void(std::string reason)> refuse_to_serve_;
};

// Returns null for an entry that is not a batch. It blocks. Requires: the entry was appended.
cluster_log::LogResult<BatchPointer> ReadBatch(FileSystem& file_system,
                                               const std::string& cluster_directory,
                                               cluster_log::LogIndex index);

// Fails with kDamaged if `batch` was decided on other data than `store`.
cluster_log::LogResult<> CheckPredecessor(const Batch& batch, const Store& store,
                                          const std::string& cluster_directory);

// Returns the data after entry `last_index`. It blocks, and fails if the log is compacted
// meanwhile.
cluster_log::LogResult<Store> ReadStore(FileSystem& file_system,
                                        const std::string& cluster_directory,
                                        cluster_log::LogIndex last_index);

}  // namespace godwit::persistent
