#pragma once

#include <cstddef>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace godwit::daemon {

// The descriptors that clients can make the daemon hold. The rest is reserved, because a node that
// cannot open its cluster log loses its lease.
struct DescriptorBudget {
  std::size_t descriptor_limit = 0;
  std::size_t connection_count = 0;
  std::size_t idle_file_count = 0;
  std::size_t operation_count = 0;  // Held by file operations between their storage jobs.
  std::size_t job_count = 0;        // Concurrent storage jobs, each with several descriptors.
};

// Divides `descriptor_limit`, or fails if it is too low for a cluster of `node_count` nodes.
Result<DescriptorBudget, std::string> ComputeDescriptorBudget(std::size_t descriptor_limit,
                                                              std::size_t node_count,
                                                              std::size_t io_thread_count);

// Raises RLIMIT_NOFILE to its hard limit, and returns it.
std::size_t RaiseDescriptorLimit();

// Blocks SIGHUP, SIGINT and SIGTERM, and sets the umask and the allocator options.
// Requires: the process has one thread.
void ConfigureProcess();

}  // namespace godwit::daemon
