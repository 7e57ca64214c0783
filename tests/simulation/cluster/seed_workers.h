#pragma once

#include <chrono>

#include "simulation/cluster/report.h"

namespace godwit::simulation {

struct SeedRange {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
};

// Runs `seeds` in `job_count` worker processes, and prints each failure to the standard error. A
// seed that crashes its worker, or exceeds `cpu_timeout`, has failed, and a new worker continues.
Report RunSeeds(SeedRange seeds, unsigned job_count, std::chrono::duration<double> cpu_timeout);

}  // namespace godwit::simulation
