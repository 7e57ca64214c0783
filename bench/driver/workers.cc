#include "bench/driver/workers.h"

#include <csignal>
#include <cstdio>
#include <cstring>

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

namespace godwit::bench {
namespace {

void InitializeWorker(pid_t parent_pid) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(kErrorExitCode);
  std::signal(SIGPIPE, SIG_IGN);
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

}  // namespace

void PrintDiagnostic(std::string_view message) {
  fmt::print(stderr, "godwit-bench: {}\n", message);
}

void ExitWithError(std::string_view message) {
  PrintDiagnostic(message);
  _exit(kErrorExitCode);
}

void RunWorkers(std::size_t worker_count, absl::FunctionRef<void(std::size_t)> function) {
  const pid_t parent_pid = getpid();
  for (std::size_t index = 0; index < worker_count; ++index) {
    const pid_t pid = fork();
    if (pid < 0) ExitWithError(fmt::format("cannot fork a worker: {}", std::strerror(errno)));
    if (pid == 0) {
      InitializeWorker(parent_pid);
      function(index);
      _exit(0);
    }
  }
  for (int status = 0; TEMP_FAILURE_RETRY(wait(&status)) > 0;) {
    if (WIFSIGNALED(status)) {
      ExitWithError(fmt::format("a worker was ended by signal {}", WTERMSIG(status)));
    }
    if (status != 0) _exit(kErrorExitCode);  // The worker has printed the cause.
  }
}

void Barrier::Arrive() {
  if (++state_[0].arrival_count < worker_count_) return;
  state_[0].release_time = Clock::now() + 5 * kPollInterval;
}

std::optional<Timestamp> Barrier::GetReleaseTime() const {
  const Timestamp time = state_[0].release_time;
  if (time == Timestamp{}) return std::nullopt;
  return time;
}

}  // namespace godwit::bench
