#pragma once

#include <cstddef>

#include "bench/driver/connect.h"
#include "bench/driver/workload.h"
#include "bench/history/history.h"

namespace godwit::bench {

struct RunResult {
  Interval measured_interval;
  std::size_t lost_session_count = 0;
  std::size_t unexpected_loss_count = 0;  // See Workload::WillReconnect.
  double max_worker_cpu_percent = 0;      // Of one core, while the clients ran.
};

// Connects, prepares and runs the workload's clients in worker processes. Prints the diagnostics
// `measuring` and `measured` at the bounds of a timed measurement, and `finished` when the last
// client has ended. Requires: the workload's files exist.
RunResult RunWorkload(Workload& workload, const Target& target, std::size_t worker_count,
                      History& history);

}  // namespace godwit::bench
