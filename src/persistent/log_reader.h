#pragma once

// Reads batches from the cluster log.

#include <string>
#include <vector>

#include "cluster_log/cluster_log.h"
#include "persistent/batch.h"
#include "persistent/context.h"
#include "persistent/store.h"

namespace godwit::persistent {

struct LogSegment {
  BatchPointer snapshot;  // If not null, it replaces all earlier state, and there are no batches.
  std::vector<BatchPointer> batches;
  cluster_log::LogIndex last_index = 0;
};

// Returns a durable prefix of the entries from `first_index` through `last_index`, or the snapshot
// that has replaced the first. Requires: these entries were appended, and there is at least one.
Task<cluster_log::LogResult<LogSegment>> ReadLogSegment(const Context& context,
                                                        cluster_log::LogIndex first_index,
                                                        cluster_log::LogIndex last_index);

// Returns when a read that failed with `error` should be repeated. If the log is damaged, the
// node refuses to serve, and this never returns.
Task<> WaitToRepeatRead(Context& context, cluster_log::LogError error, bool should_warn);

// Requires: entry `known_index` was appended.
Task<cluster_log::LogResult<cluster_log::LogIndex>> FindTailIndex(
    const Context& context, cluster_log::LogIndex known_index);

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
