#pragma once

#include <map>

#include "records/leases/lease_table.h"
#include "records/master/record.h"
#include "records/protocol/bucket_map.h"

namespace godwit::records {

// Moves the lease of a dead node's client to this node. tests/model/restoration.pml has the rules.
//
// The new node adds the lease to its own caching entry, beside that of the previous holder. That
// alone proves nothing. It is valid if the lease was never broken up to a moment at which both
// entries existed, because every later conflict finds the new one.
class LeaseAdopter {
 public:
  using ChangeHandler = Function<void(std::span<const NodeId> dead_nodes)>;

  using KeyPredicate = Function<bool(const RecordKey&)>;

  // `has_bound` returns true if an absent node may have entries that the key's record lacks.
  LeaseAdopter(NodeId self, LeaseTable& table, const BucketMap& buckets, KeyPredicate has_bound)
      : self_(self), table_(table), buckets_(buckets), has_bound_(std::move(has_bound)) {}

  // Returns the node that will be the key's location master if this node dies.
  std::optional<NodeId> FindBackupNode(const RecordKey& key) const;

  // `handler` runs whenever that may have changed, and before any operation that the deaths of
  // `dead_nodes` have released.
  void SetChangeHandler(ChangeHandler handler) { handle_change_ = std::move(handler); }

  // LeaseTable::AdoptCaching with that proof for a dead holder, which only a location master can
  // give: it has seen every operation since the entry was erased. Must start inside the
  // ChangeHandler. `import` returns a placeholder of the lease, or null, and may take time.
  Task<bool> AdoptFromDeadNode(RecordKey key, Caching caching, locking::ShareMode mode,
                               Task<HandleClaim*> import);

  void HandleDeadNodes(std::span<const NodeId> dead_nodes);
  // Precedes each operation on a record of this node. `record` is null if it leaves instead.
  void ObserveRecord(const RecordKey& key, Record* record) {
    if (!watches_.empty()) UpdateWatches(key, record);
  }

 private:
  struct Watch {
    Caching caching = Caching::kNone;
    locking::ShareMode mode;
    bool has_conflict = false;
  };

  void UpdateWatches(const RecordKey& key, Record* record);

  NodeId self_;
  LeaseTable& table_;
  const BucketMap& buckets_;
  KeyPredicate has_bound_;
  ChangeHandler handle_change_;
  std::multimap<RecordKey, Watch> watches_;
};

}  // namespace godwit::records
