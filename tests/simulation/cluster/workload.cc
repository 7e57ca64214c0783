#include "simulation/cluster/workload.h"

namespace godwit::simulation {

Task<> CheckFilesAreUnused(Cluster& cluster, ClientSession& session,
                           std::span<const OpenArguments> files) {
  constexpr std::uint64_t kLength = 1024;  // Covers every range that a workload locks.
  for (OpenArguments arguments : files) {
    arguments.access = kAllAccess;
    arguments.share = 0;
    auto handle = co_await session.Open(arguments);
    if (!handle) {
      cluster.ReportViolation(fmt::format("the final open failed: path={} status={}",
                                          arguments.path, GetStatusName(handle.error())));
      continue;
    }
    std::ignore = co_await session.Lock(*handle, {.length = kLength});
    std::ignore = co_await session.Close(*handle);
  }
}

}  // namespace godwit::simulation
