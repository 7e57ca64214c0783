#pragma once

#include <cstddef>

#include "bench/driver/connect.h"
#include "bench/driver/workload.h"
#include "bench/history/history.h"

namespace godwit::bench {

struct RunResult {
  Interval measured_interval;
  std::size_t lost_session_count = 0;
  double max_worker_cpu_percent = 0;  // Of one core, while the clients ran.
};

// Connects, prepares and runs the workload's clients in worker processes.
// Requires: the workload's files exist.
RunResult RunWorkload(Workload& workload, const client::Configuration& configuration,
                      std::size_t worker_count, History& history);

}  // namespace godwit::bench
