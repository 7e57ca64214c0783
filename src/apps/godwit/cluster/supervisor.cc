#include "apps/godwit/cluster/supervisor.h"

#include <algorithm>
#include <csignal>
#include <optional>

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "apps/godwit/process.h"
#include "platform/runtime/clock.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {
namespace {

using platform::UniqueDescriptor;
using platform::WaitForSignal;

constexpr Duration kStopTimeout = 2s;       // From SIGINT to SIGKILL.
constexpr Duration kMinStartInterval = 1s;  // Limits the load of a node that fails at once.
// A node that refuses to serve, as over a damaged log, can cause a recovery at each start. The
// cause can also pass, as when the storage is mounted, so the interval doubles up to this.
constexpr Duration kMaxStartInterval = 32s;
constexpr int kInvalidConfigurationExitCode = 2;

void StopNode(pid_t node) {
  kill(node, SIGINT);  // SIGTERM would hand sessions to nodes that are stopping too.
  kill(node, SIGCONT);
  WaitForSignal({SIGCHLD}, kStopTimeout);
  kill(node, SIGKILL);  // The PID is not reused before waitpid.
  waitpid(node, nullptr, 0);
}

// Returns the node's exit code, or nothing if the supervisor is to stop.
std::optional<int> RunNode(const SupervisorOptions& options) {
  const auto node = StartProcess(options.command);
  if (!node) {
    PrintDiagnostic("supervisor: {}\n", node.error().message);
    return EXIT_FAILURE;
  }
  int wait_status = 0;
  while (waitpid(*node, &wait_status, WNOHANG) == 0) {
    const int signal_number = WaitForSignal({SIGCHLD, SIGHUP, SIGTERM}, Duration::max());
    if (signal_number == SIGHUP) kill(*node, SIGHUP);
    if (signal_number == SIGTERM) {
      StopNode(*node);
      return std::nullopt;
    }
  }
  const int exit_code = GetShellExitCode(wait_status);
  // Unlike fmt::print, this does not throw when the disk is full.
  dprintf(STDERR_FILENO, "supervisor: node exited: pid=%d exit_code=%d\n", *node, exit_code);
  return exit_code;
}

void SuperviseNode(const SupervisorOptions& options) {
  Duration start_interval = kMinStartInterval;
  for (bool is_first_start = true;; is_first_start = false) {
    const Time start_time = platform::ReadBootClock();
    const std::optional<int> exit_code = RunNode(options);
    if (!options.should_restart || !exit_code || exit_code == kInvalidConfigurationExitCode) return;
    const Duration uptime = platform::ReadBootClock() - start_time;
    const bool has_refused = exit_code == EXIT_FAILURE && uptime < kMaxStartInterval;
    // The command that waits for the first start then reports the cause at once.
    if (has_refused && is_first_start) return;
    start_interval =
        has_refused ? std::min(2 * start_interval, kMaxStartInterval) : kMinStartInterval;
    if (WaitForSignal({SIGTERM}, start_interval - uptime) == SIGTERM) return;
  }
}

// Closes every inherited descriptor, after taking the lock. Returns false if another process has
// it.
bool DetachProcess(int lock_file, int log_file) {
  flock lock{.l_type = F_WRLCK};
  if (fcntl(lock_file, F_SETLK, &lock) != 0 || setsid() < 0 || chdir("/") != 0) return false;
  prctl(PR_SET_NAME, "godwit-superv");
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(log_file, STDOUT_FILENO);
  dup2(log_file, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, lock_file - 1, 0);
  closefrom(lock_file + 1);
  return true;
}

[[noreturn]] void RunSupervisor(const SupervisorOptions& options, int lock_file, int log_file) {
  platform::BlockSignals({SIGCHLD, SIGHUP, SIGTERM});
  const struct sigaction report_exit_only = {.sa_flags = SA_NOCLDSTOP};
  sigaction(SIGCHLD, &report_exit_only, nullptr);
  if (!DetachProcess(lock_file, log_file)) _exit(EXIT_FAILURE);
  SuperviseNode(options);
  _exit(EXIT_SUCCESS);
}

// Succeeds also if the process has exited.
bool SendSignal(const UniqueDescriptor& process, int signal_number) {
  return syscall(SYS_pidfd_send_signal, *process, signal_number, nullptr, 0) == 0 || errno == ESRCH;
}

// Returns zero if the file is not locked.
pid_t GetLockHolder(int lock_file) {
  flock lock{.l_type = F_WRLCK};
  return fcntl(lock_file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

}  // namespace

CommandResult StartSupervisor(const SupervisorOptions& options) {
  constexpr mode_t kMode = S_IRUSR | S_IWUSR;
  const UniqueDescriptor log(open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, kMode));
  if (!log.IsOpen()) return FailSystemCall("open", options.log_path);
  const UniqueDescriptor lock(open(options.lock_path.c_str(), O_WRONLY | O_CREAT, kMode));
  if (!lock.IsOpen()) return FailSystemCall("open", options.lock_path);
  int pipe_ends[2];
  if (pipe(pipe_ends) != 0) return FailSystemCall("start", options.command.front());
  const UniqueDescriptor reader(pipe_ends[0]);
  UniqueDescriptor writer(pipe_ends[1]);

  const pid_t supervisor = fork();
  if (supervisor < 0) return FailSystemCall("start", options.command.front());
  if (supervisor == 0) RunSupervisor(options, *lock, *log);
  writer = {};
  pollfd end_of_file{.fd = *reader, .events = POLLIN};
  poll(&end_of_file, 1, -1);
  return {};
}

Result<UniqueDescriptor, Error> FindSupervisor(const std::filesystem::path& lock_path) {
  const UniqueDescriptor lock(open(lock_path.c_str(), O_RDONLY));
  if (!lock.IsOpen() && errno != ENOENT) return FailSystemCall("open", lock_path);
  while (const pid_t pid = GetLockHolder(*lock)) {
    UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
    // Otherwise the supervisor has exited, and its PID may have been reused before pidfd_open.
    if (GetLockHolder(*lock) != pid) continue;
    if (!process.IsOpen()) return FailSystemCall("find the holder of", lock_path);
    return process;
  }
  return UniqueDescriptor();
}

CommandResult ReloadNode(const std::filesystem::path& lock_path) {
  const auto supervisor = FindSupervisor(lock_path);
  if (!supervisor) return Fail(supervisor.error());
  if (supervisor->IsOpen() && !SendSignal(*supervisor, SIGHUP)) {
    return FailSystemCall("signal the holder of", lock_path);
  }
  return {};
}

CommandResult StopSupervisors(const std::vector<std::filesystem::path>& lock_paths) {
  std::vector<UniqueDescriptor> supervisors;
  for (const std::filesystem::path& lock_path : lock_paths) {
    auto supervisor = FindSupervisor(lock_path);
    if (!supervisor) return Fail(supervisor.error());
    if (!supervisor->IsOpen()) continue;
    for (const int signal_number : {SIGTERM, SIGCONT}) {
      if (!SendSignal(*supervisor, signal_number)) {
        return FailSystemCall("stop the holder of", lock_path);
      }
    }
    supervisors.push_back(std::move(*supervisor));
  }
  for (const UniqueDescriptor& supervisor : supervisors) {
    pollfd process_exit{.fd = *supervisor, .events = POLLIN};
    poll(&process_exit, 1, -1);
  }
  return {};
}

}  // namespace godwit::cli
