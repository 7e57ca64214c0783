#pragma once

#include <vector>

#include "namespace/resolution/used_directories.h"
#include "records/deletion_store.h"

namespace godwit::files {

// Makes this node a user of the directories in the state of a link that it has open.
class LinkPathLocks : public records::LinkPathObserver {
 public:
  LinkPathLocks(const records::LockService& locks, UsedDirectories& used_directories)
      : locks_(locks), used_directories_(used_directories) {}

  Task<> LockPaths(records::RecordKey key, locking::LinkState link) override;
  void RetainPaths(const locking::LinkState& link) override;

  // Requires: the LockService has the view.
  void HandleView() {
    if (!locks_.HasEvictedNode()) retained_paths_.clear();
  }

 private:
  const records::LockService& locks_;
  UsedDirectories& used_directories_;
  std::vector<records::ScopedLock> retained_paths_;
};

}  // namespace godwit::files
