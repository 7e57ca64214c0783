#include "apps/godwit/guard_process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "apps/godwit/process.h"
#include "apps/godwit/process_tree.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {
namespace {

// The wait for a signal does not count the time for which this process is stopped.
constexpr Duration kLeaseCheckInterval = 100ms;

// A process keeps its children across exec, and the launcher kills all its descendants. If this
// process has any, it only forwards signals to a new child, in which this function returns.
Result<void, Error> LeaveInheritedChildren() {
  if (siginfo_t info{}; waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) != 0) return {};
  const pid_t parent = getpid();
  const pid_t launcher = fork();
  if (launcher < 0) return FailSystemCall("start", "lock-launcher");
  setpgid(launcher, launcher);  // A signal to the process group must arrive only once.
  if (launcher == 0) {
    prctl(PR_SET_NAME, "lock-launcher");
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(EXIT_FAILURE);
    return {};
  }
  closefrom(STDERR_FILENO + 1);
  int wait_status = 0;
  while (waitpid(launcher, &wait_status, WNOHANG) == 0) {
    const int signal_number =
        platform::WaitForSignal({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM}, kLeaseCheckInterval);
    if (signal_number > 0 && signal_number != SIGCHLD) kill(launcher, signal_number);
  }
  _exit(GetShellExitCode(wait_status));
}

// `terminal_group` gets the terminal back from the command.
[[noreturn]] void RunLauncher(pid_t guard, std::optional<pid_t> terminal_group, GuardState& state) {
  closefrom(STDERR_FILENO + 1);  // The session's sockets must close when the guard closes them.
  const auto take_terminal = [&] {
    if (terminal_group) tcsetpgrp(STDIN_FILENO, *terminal_group);
  };
  bool has_command_ended = false;
  int wait_status = 0;
  while (waitpid(guard, &wait_status, WNOHANG) == 0) {
    if (!has_command_ended && platform::ReadBootClock() >= state.lease_end_time.load()) {
      state.has_launcher_killed = true;
      SignalDescendants(SIGKILL, /*excluded_group=*/guard);
    }
    const int signal_number = platform::WaitForSignal(
        {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, GetGuardSignal()}, kLeaseCheckInterval);
    if (signal_number == GetGuardSignal()) {
      has_command_ended = true;
      take_terminal();
    }
    if (signal_number > 0 && signal_number != SIGCHLD) kill(guard, signal_number);
  }
  if (!has_command_ended) {
    KillDescendants();
    take_terminal();
  }
  _exit(GetShellExitCode(wait_status));
}

}  // namespace

Result<GuardState*, Error> ForkGuard(bool has_terminal, Time lease_end_time) {
  const auto terminal_group = has_terminal ? std::optional(getpgrp()) : std::nullopt;
  if (auto left = LeaveInheritedChildren(); !left) return Fail(left.error());
  void* const memory =
      mmap(nullptr, sizeof(GuardState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return FailSystemCall("start", "lock-guard");
  auto* const state = new (memory) GuardState{getpid(), lease_end_time};
  AdoptOrphans();
  const pid_t guard = fork();
  if (guard < 0) return FailSystemCall("start", "lock-guard");
  // A kill of the launcher by its process group or its name must not reach the guard. In both
  // processes, so that the group exists whichever runs first.
  setpgid(guard, guard);
  if (guard > 0) RunLauncher(guard, terminal_group, *state);

  prctl(PR_SET_NAME, "lock-guard");
  AdoptOrphans();
  prctl(PR_SET_PDEATHSIG, GetGuardSignal());
  if (getppid() != state->launcher) _exit(EXIT_FAILURE);
  return state;
}

}  // namespace godwit::cli
