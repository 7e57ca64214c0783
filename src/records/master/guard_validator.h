#pragma once

#include <span>

#include "records/master/bound_table.h"
#include "records/master/guard_copies.h"

namespace godwit::records {

class LocationMaster;

// Decides whether a master can have served an orphan's record after the death, without its guard.
//
// If one node can have, the guard starts with a PendingValidation. It is enforced, copied and
// reported as usual, but restores nothing until it reaches that node, which knows what it has done.
// tests/model/guard_validation.pml has the rules.
class GuardValidator {
 public:
  GuardValidator(Member self, const BucketMap& buckets, const BoundTable& bounds,
                 const LocationMaster& location_master)
      : self_(self), buckets_(buckets), bounds_(bounds), location_master_(location_master) {}

  // For a backup whose node is among `dead_nodes`. Returns false if `guard` cannot start.
  bool PrepareGuard(const RecordKey& key, OrphanGuard& guard, std::span<const Incarnation> anchors,
                    std::span<const NodeId> dead_nodes) const;
  // For the record's master. Completes a validation that is pending on this node. Returns false if
  // that fails, or if the pending validation can no longer take place.
  bool ValidateGuard(const RecordKey& key, OrphanGuard& guard) const;

  // For a guard that was intact when this node stopped serving its buckets.
  void RetainGuard(const RecordKey& key, OrphanGuard guard);
  // Follows each change of the BucketMap, and each activation.
  void HandleProgress();

 private:
  // Returns true if `master` has learned of its buckets, or does so from the views.
  bool KnowsOwnBuckets(NodeId master) const;
  // Returns true if the bound of an absent member may conflict with `guard`.
  bool HasConflictingBound(const RecordKey& key, const OrphanGuard& guard) const;

  Member self_;
  const BucketMap& buckets_;
  const BoundTable& bounds_;
  const LocationMaster& location_master_;
  Generation active_generation_{};  // The latest in which this node could serve a record.
  GuardCopies retained_guards_;     // Until it serves again.
};

}  // namespace godwit::records
