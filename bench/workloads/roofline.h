#pragma once

#include <cstddef>

#include "bench/history/history.h"
#include "bench/workloads/options.h"

namespace godwit::bench {

struct RooflineProtocol {
  bool has_tls = false;
  bool has_replies = false;  // Each message is echoed; otherwise the clients stream.
};

// Measures bare loopback connections between worker processes, without a cluster: the upper bound
// for any server on this host. Records a kEcho or kWrite per message; returns the measured
// interval.
Interval RunRoofline(RooflineProtocol protocol, const WorkloadOptions& options,
                     std::size_t worker_count, History& history);

}  // namespace godwit::bench
