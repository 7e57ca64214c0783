#pragma once

#include <array>
#include <list>
#include <span>

#include "records/master/location_master.h"

namespace godwit::records {

// Keeps the grants to an absent node's waiters from that node, so that later requests need not wait
// for its fence. They are sent when it returns, and released once its lease has ended.
//
// A hand-off can have given such a waiter the lock anyway. So a master names no successors while a
// node is absent, and releases a grant only if its origin has stated since then that all its
// hand-offs are in their records. tests/model/withheld_grant.pml models the protocol.
class WithheldGrants {
 public:
  WithheldGrants(Environment environment, const BucketMap& buckets, DataMaster& data_master,
                 LocationMaster& location_master)
      : environment_(environment),
        buckets_(buckets),
        data_master_(data_master),
        location_master_(location_master),
        release_timer_(environment.scheduler) {}

  // Requires: `resolution` has a lock.
  void AddGrant(const RecordKey& key, locking::Resolution resolution, Version version);
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  // Follows each change of the BucketMap, and precedes all that it grants.
  void HandleChange(std::span<const NodeId> dead_nodes);

 private:
  struct Grant {
    RecordKey key;
    locking::Resolution resolution;
    Version version;
  };

  void ScheduleReleases();
  void ReleaseGrants();

  Environment environment_;
  const BucketMap& buckets_;
  DataMaster& data_master_;
  LocationMaster& location_master_;
  std::list<Grant> grants_;
  std::array<Epoch, kMaxNodeCount> report_epochs_{};  // Of each node's latest such statement.
  Timer release_timer_;
};

}  // namespace godwit::records
