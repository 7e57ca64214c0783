#pragma once

// Reads batches from the cluster log.

#include <string>
#include <vector>

#include "cluster_log/cluster_log.h"
#include "persistent/batch.h"
#include "persistent/context.h"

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

// Returns false if the batch at `position` was compacted, cannot be read, or is not in this log.
// It blocks.
bool IsPositionInLog(FileSystem& file_system, const std::string& cluster_directory,
                     const Batch::Position& position);

Task<cluster_log::LogResult<cluster_log::LogIndex>> ReadTailIndex(const Context& context);

}  // namespace godwit::persistent
