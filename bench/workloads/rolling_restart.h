#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/driver/workload.h"
#include "bench/workloads/options.h"

namespace godwit::bench {

// Runs `command` during office-peak. `options.node_count` is the number of public addresses.
std::unique_ptr<Workload> MakeRollingRestart(const WorkloadOptions& options,
                                             std::vector<std::string> command);

}  // namespace godwit::bench
