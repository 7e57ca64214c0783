#include "apps/godwitd/process_setup.h"

#include <algorithm>
#include <csignal>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/runtime/allocator.h"
#include "platform/runtime/signals.h"

namespace godwit::daemon {
namespace {

// Bounds the memory of connections and cached files where the hard limit is far above real use.
constexpr std::size_t kMaxUsedDescriptorCount = 100'000;
constexpr std::size_t kMinClientDescriptorCount = 256;
// For the event loops, the cluster log, the replica and unauthenticated peer connections.
constexpr std::size_t kFixedDescriptorCount = 128;
constexpr std::size_t kDescriptorCountPerIoThread = 4;  // Two event loops.
// Two connections, their replacements, and the node's files in the cluster directory.
constexpr std::size_t kDescriptorCountPerNode = 6;
constexpr std::size_t kDescriptorCountPerJob = 3;

// Once a process has several threads, each doubling of its descriptor table waits for an RCU grace
// period, which blocks every open and accept for many milliseconds.
void PreallocateDescriptorTable() {
  const int size = std::min<int>(getdtablesize(), kMaxUsedDescriptorCount);
  close(fcntl(STDERR_FILENO, F_DUPFD, size - 1));
}

}  // namespace

Result<DescriptorBudget, std::string> ComputeDescriptorBudget(std::size_t descriptor_limit,
                                                              std::size_t node_count,
                                                              std::size_t io_thread_count) {
  const std::size_t reserved_count = kFixedDescriptorCount + kDescriptorCountPerNode * node_count +
                                     kDescriptorCountPerIoThread * io_thread_count;
  if (descriptor_limit < reserved_count + kMinClientDescriptorCount) {
    return Fail(fmt::format("the hard limit on open files (ulimit -Hn) is {}; expected at least {}",
                            descriptor_limit, reserved_count + kMinClientDescriptorCount));
  }
  const std::size_t client_count =
      std::min(descriptor_limit, kMaxUsedDescriptorCount) - reserved_count;
  return DescriptorBudget{.descriptor_limit = descriptor_limit,
                          .connection_count = client_count * 6 / 10,
                          .idle_file_count = client_count / 4,
                          .operation_count = client_count / 20,
                          .job_count = client_count / 10 / kDescriptorCountPerJob};
}

std::size_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{.rlim_cur = limit.rlim_max, .rlim_max = limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

void ConfigureProcess() {
  platform::BlockSignals({SIGHUP, SIGINT, SIGTERM, SIGUSR1});
  // The failed write reports these conditions.
  signal(SIGPIPE, SIG_IGN);
  signal(SIGXFSZ, SIG_IGN);
  umask(0);
  PreallocateDescriptorTable();
  platform::ConfigureAllocator();
}

}  // namespace godwit::daemon
