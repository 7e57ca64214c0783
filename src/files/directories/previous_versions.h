#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorCloser;

// Serves a snapshot as a read-only tree with a file system ID of its own: its files have the live
// ones' inode numbers, and must not share their records. FileService documents the methods of the
// same names.
class PreviousVersions {
 public:
  PreviousVersions(Storage& storage, DescriptorCloser& closer, std::string snapshot_directory)
      : storage_(storage), closer_(closer), snapshot_directory_(std::move(snapshot_directory)) {}

  Task<Result<std::vector<VersionTime>>> ListVersions(const Tree& tree);
  Task<Result<TreePointer>> ConnectVersion(const Tree& tree, VersionTime time);

 private:
  Task<Result<std::shared_ptr<const ShareRoot>>> OpenSnapshot(const Tree& tree, VersionTime time);

  Storage& storage_;
  DescriptorCloser& closer_;
  std::string snapshot_directory_;
};

}  // namespace godwit::files
