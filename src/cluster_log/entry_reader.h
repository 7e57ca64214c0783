#pragma once

#include <string_view>

#include "cluster_log/directory.h"
#include "cluster_log/encoding.h"

namespace godwit::cluster_log {

// Reads the directory of entries during one Storage job. It does not know what compaction has
// deleted: a result is valid only if the newest snapshot, afterwards, covers no index that was
// read.
class EntryReader {
 public:
  static LogResult<EntryReader> Open(FileSystem& file_system, std::string_view cluster_directory);

  const Directory& GetDirectory() const { return directory_; }

  // Fails with kMissing past the tail.
  LogResult<LinkedEntry> ReadEntry(LogIndex index) const;

  // Like ReadEntry, for an index that a StateReference names.
  LogResult<LinkedEntry> ReadStateEntry(LogIndex index) const;

  // Returns the latest state up to and including entry `index`. Reads only the header of a batch.
  LogResult<StateReference> ReadLatestState(LogIndex index) const;

  // Returns the index of an entry that was the last at some moment during the call. Fails with
  // kMissing if neither entry `known_index` nor its successor exists.
  LogResult<LogIndex> FindTail(LogIndex known_index) const;

  // Like FindTail, but lists the directory, and so does not take a lost file for the log's end.
  LogResult<LogIndex> FindListedTail(LogIndex known_index) const;

 private:
  explicit EntryReader(Directory directory) : directory_(std::move(directory)) {}

  LogError DescribeEntry(LogErrorCode code, LogIndex index, std::string_view problem) const;

  Directory directory_;
};

}  // namespace godwit::cluster_log
