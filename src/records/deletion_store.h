#pragma once

#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "locking/link.h"
#include "records/record_key.h"

namespace godwit::records {

// Durable storage for deletions, from which a survivor restores those of a dead node. A deletion
// is stored under each name that its link may have.
class DeletionStore {
 public:
  virtual ~DeletionStore() = default;

  virtual Task<Status> StoreDeletion(RecordKey key, const locking::LinkState& link) = 0;
  // Ends the deletions of `names` up to `deletion_version`, in the stores of all nodes.
  virtual Task<Status> EndDeletion(RecordKey key, std::vector<locking::NameHash> names,
                                   Version deletion_version) = 0;
  // The same in this node's store only.
  virtual Task<Status> ForgetDeletion(RecordKey key, std::vector<locking::NameHash> names,
                                      Version deletion_version) = 0;
};

// Keeps the paths in the state of a link valid, by keeping their directories from being renamed.
class LinkPathObserver {
 public:
  virtual ~LinkPathObserver() = default;

  // This node has the link open. It acknowledges `link` only after this call.
  virtual Task<> LockPaths(RecordKey key, locking::LinkState link) = 0;
  // An evicted node that has the link open is not told of `link`, so this node keeps its paths
  // until that one is dead.
  virtual void RetainPaths(const locking::LinkState& link) = 0;
};

}  // namespace godwit::records
