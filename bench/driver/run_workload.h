#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "bench/driver/connect.h"
#include "bench/driver/host_group.h"
#include "bench/driver/workload.h"
#include "bench/history/history.h"

namespace godwit::bench {

struct WorkloadRun {
  Workload& workload;
  std::size_t worker_count = 0;  // Per host.
  History& history;
};

struct RunResult {
  Interval measured_interval;
  std::size_t lost_session_count = 0;
  std::size_t unexpected_loss_count = 0;  // See Workload::WillReconnect.
  std::size_t timeout_count = 0;          // See ProtocolSession::GetTimeoutCount.
  std::size_t reclaimed_handle_count = 0;
  std::size_t unreclaimed_handle_count = 0;
  double max_worker_cpu_percent = 0;         // Of one core, while the clients ran.
  Duration max_clock_error{};                // Of the times in the history.
  std::span<const Operation> local_history;  // The part that this host's clients have recorded.
};

// Connects and prepares the clients of each workload in its own worker processes, and starts all
// at the same time. Prints the diagnostics `measuring` and `measured` at the bounds of the first
// workload's timed measurement, and `finished` when the last client has ended. Returns a result
// for each of `runs`. The clients are divided among `hosts`, and the coordinator gets the histories
// and results of all. Requires: the workloads' files exist, and no two of them share one.
std::vector<RunResult> RunWorkloads(std::span<const WorkloadRun> runs, const Target& target,
                                    const HostGroup& hosts);

}  // namespace godwit::bench
