#pragma once

#include <string_view>

#include "cluster_log/directory.h"
#include "cluster_log/entry.h"

namespace godwit::cluster_log {

// The snapshots of a cluster directory, during one Storage job. Each is named after its index.
class SnapshotDirectory {
 public:
  static LogResult<SnapshotDirectory> Open(FileSystem& file_system,
                                           std::string_view cluster_directory);

  // Returns the index of the newest snapshot that was published before the call, or of a later
  // one; 0 if there is none. Opens the directory again, which makes NFS revalidate its names.
  static LogResult<LogIndex> FindNewestIndex(FileSystem& file_system,
                                             std::string_view cluster_directory);

  // Fails with kMissing if a newer snapshot has replaced it.
  LogResult<Snapshot> ReadSnapshot(LogIndex index) const;

  // On success a snapshot with this index is intact and durable, also if it existed before.
  LogResult<> StoreSnapshot(Snapshot snapshot) const;

  LogResult<> DeleteSnapshotsBelow(LogIndex end_index) const;

 private:
  SnapshotDirectory(Directory directory, std::string_view cluster_directory)
      : directory_(std::move(directory)), cluster_directory_(cluster_directory) {}

  Directory directory_;
  std::string_view cluster_directory_;
};

}  // namespace godwit::cluster_log
