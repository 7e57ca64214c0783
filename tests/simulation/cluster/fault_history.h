#pragma once

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// Returns true if a fault, or the cluster's reaction to it, overlaps the interval.
bool CanFaultDelayMessage(const Cluster& cluster, Duration start_time, Duration end_time);

// Reports each member that was evicted or killed without a fault that explains it.
void CheckEvictionCauses(Cluster& cluster);

// Reports a node that still enforces the locks of a member that failed over 15 s ago, unless the
// storage or the fence agent has failed in that time.
void CheckReleaseDeadlines(Cluster& cluster);

}  // namespace godwit::simulation
