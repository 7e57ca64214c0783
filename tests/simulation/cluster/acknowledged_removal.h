#pragma once

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// A deletion or rename that has succeeded.
class AcknowledgedRemoval {
 public:
  // Call this before its request.
  explicit AcknowledgedRemoval(Cluster& cluster)
      : cluster_(&cluster),
        request_time_(cluster.GetSimulation().GetTime()),
        power_loss_count_(cluster.GetStoragePowerLossCount()) {}

  // The known issue journal/bugs/failed-sync-ends-deletion-intent.md.
  bool MayBeUndone() const {
    return cluster_->GetStoragePowerLossCount() > power_loss_count_ &&
           cluster_->GetShareFaults().HasErrorSince(request_time_);
  }

 private:
  Cluster* cluster_;
  Duration request_time_;
  std::uint32_t power_loss_count_;
};

}  // namespace godwit::simulation
