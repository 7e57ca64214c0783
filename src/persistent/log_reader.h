#pragma once

// Blocking reads of batches from the cluster log, for Storage jobs.

#include <string>
#include <vector>

#include "cluster_log/cluster_log.h"
#include "persistent/batch.h"

namespace godwit::persistent {

struct LogSegment {
  BatchPointer snapshot;  // If not null, it replaces all earlier state, and there are no batches.
  std::vector<BatchPointer> batches;
  cluster_log::LogIndex last_index = 0;
};

// Returns durable entries from `first_index`, or the snapshot that has replaced that entry.
// Requires: the entry was appended.
cluster_log::LogResult<LogSegment> ReadLogSegment(FileSystem& file_system,
                                                  const std::string& cluster_directory,
                                                  cluster_log::LogIndex first_index);

// Returns false if the batch at `position` was compacted, cannot be read, or is not in this log.
bool IsPositionInLog(FileSystem& file_system, const std::string& cluster_directory,
                     const Batch::Position& position);

}  // namespace godwit::persistent
