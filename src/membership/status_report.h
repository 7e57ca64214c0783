#pragma once

#include "membership/admission.h"
#include "membership/cluster_status.h"
#include "membership/failure_detector.h"
#include "membership/local_node.h"
#include "membership/options.h"

namespace godwit::membership {

// Describes every node from the view and the latest messages; sends none.
ClusterStatus BuildClusterStatus(const LocalNode& local, const Options& options,
                                 const FailureDetector& detector,
                                 const std::vector<Member>& suspects, const Admission& admission,
                                 const proto::Heartbeat& own_heartbeat);

}  // namespace godwit::membership
