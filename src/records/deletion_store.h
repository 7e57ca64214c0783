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

}  // namespace godwit::records
