#pragma once

#include <string_view>

#include "cluster_log/directory.h"
#include "cluster_log/encoding.h"

namespace godwit::cluster_log {

// Reads the directory of entries during one Storage job.
class EntryReader {
 public:
  static LogResult<EntryReader> Open(FileSystem& file_system, std::string_view cluster_directory);

  const Directory& GetDirectory() const { return directory_; }

  // Fails with kMissing past the tail, and with kCompacted for an emptied entry.
  LogResult<LinkedEntry> ReadEntry(LogIndex index) const;

  // Like ReadEntry, for an index that a StateReference names.
  LogResult<LinkedEntry> ReadStateEntry(LogIndex index) const;

  // Returns an entry that was the last at some moment during the call.
  // Requires: entry `known_index` exists.
  LogResult<LinkedEntry> ReadTail(LogIndex known_index) const;

 private:
  explicit EntryReader(Directory directory) : directory_(std::move(directory)) {}

  LogResult<LogIndex> FindTail(LogIndex known_index) const;
  LogError DescribeEntry(LogErrorCode code, LogIndex index, std::string_view problem) const;

  Directory directory_;
};

}  // namespace godwit::cluster_log
