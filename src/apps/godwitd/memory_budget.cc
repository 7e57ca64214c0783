#include "apps/godwitd/memory_budget.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

#include <sys/resource.h>
#include <unistd.h>

#include "sessions/limits.h"

namespace godwit::daemon {
namespace {

// Returns the lowest memory.max of the process's version 2 control group and of its ancestors.
std::size_t ReadControlGroupLimit() {
  std::size_t limit = std::numeric_limits<std::size_t>::max();
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const auto& component : std::filesystem::path(line.substr(3))) {
      directory /= component.relative_path();
      // The file is absent, or contains "max", if the group has no limit.
      std::size_t group_limit = 0;
      if (std::ifstream(directory / "memory.max") >> group_limit) {
        limit = std::min(limit, group_limit);
      }
    }
  }
  return limit;
}

}  // namespace

std::size_t ComputeDefaultMemoryBudget() {
  std::size_t limit = std::min<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                                            ReadControlGroupLimit());
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit resource_limit{};
    getrlimit(resource, &resource_limit);
    limit = std::min<std::size_t>(limit, resource_limit.rlim_cur);
  }
  return std::min(limit / 2, sessions::Limits().max_node_memory_bytes);
}

}  // namespace godwit::daemon
