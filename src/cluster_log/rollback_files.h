#pragma once

// The files of the cluster directory that concern a log which has lost entries. These functions
// block.

#include <optional>
#include <string>
#include <string_view>

#include "cluster_log/entry.h"
#include "cluster_log/log_error.h"
#include "effects/file_system.h"

namespace godwit::cluster_log {

// Returns true if the log was recovered from a rollback between these two of its indexes.
inline bool HasRecoveryBetween(LogIndex earlier_index, LogIndex later_index) {
  return later_index >= earlier_index + kRecoveryIndexGap / 2;
}

// States durably that a replica has applied entries through `replica_index`, which the log lacks.
LogResult<> ReportRollback(FileSystem& file_system, std::string_view cluster_directory,
                           LogIndex replica_index);

struct RollbackReport {
  LogIndex replica_index = 0;
  std::string path;
};

// Returns the highest report that no recovery up to the entry `log_index` has answered.
LogResult<std::optional<RollbackReport>> FindRollbackReport(FileSystem& file_system,
                                                            std::string_view cluster_directory,
                                                            LogIndex log_index);

// Stores data that the log does not continue, unless a file has that name. Returns its path.
LogResult<std::string> StoreDiscardedData(FileSystem& file_system,
                                          std::string_view cluster_directory,
                                          const std::string& name, std::string_view content);

}  // namespace godwit::cluster_log
