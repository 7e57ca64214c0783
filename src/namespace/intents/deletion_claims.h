#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "effects/wait_queue.h"
#include "records/deletion_store.h"
#include "records/directories/name_service.h"

namespace godwit::files {

// Keeps a deletion claim on each name whose deletion this node has in `store`. So a directory's
// master knows which entries may be delete-pending, and a stat of any other entry needs no message
// to the file's record. See tests/model/deletion_claims.pml.
class DeletionClaims final : public records::DeletionStore {
 public:
  DeletionClaims(Scheduler& scheduler, names::NameService& names, records::DeletionStore& store)
      : names_(names), store_(store), grant_(scheduler) {}

  Task<Status> StoreDeletion(records::RecordKey key, const locking::LinkState& link) override;
  Task<Status> EndDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                           Version deletion_version) override;
  Task<Status> ForgetDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                              Version deletion_version) override;

 private:
  // The file, the link's hash, the directory's inode and the folded name. All names of a directory
  // have one hash.
  using Key = std::tuple<records::RecordKey, locking::NameHash, std::uint64_t, std::string>;

  struct Deletion {
    names::Claim claim;  // Not held while it is requested.
    std::uint64_t store_number = 0;
  };

  Task<> ClaimName(Key key);
  // Releases the claims once `end` has succeeded, except those that were stored again meanwhile.
  Task<Status> ReleaseAfter(Task<Status> end, records::RecordKey key,
                            std::vector<locking::NameHash> names);

  names::NameService& names_;
  records::DeletionStore& store_;
  std::map<Key, Deletion> deletions_;
  std::uint64_t store_count_ = 0;
  WaitQueue grant_;
  TaskScope tasks_;  // The callers' tasks can outlive the NameService.
};

}  // namespace godwit::files
