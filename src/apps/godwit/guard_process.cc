#include "apps/godwit/guard_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include "apps/godwit/process.h"
#include "apps/godwit/process_tree.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {
namespace {

[[noreturn]] void RunLauncher(pid_t guard, bool has_terminal) {
  closefrom(STDERR_FILENO + 1);  // The session's sockets must close when the guard closes them.
  const auto take_terminal = [&] {
    if (has_terminal) tcsetpgrp(STDIN_FILENO, getpgrp());
  };
  bool has_command_ended = false;
  int wait_status = 0;
  while (waitpid(guard, &wait_status, WNOHANG) == 0) {
    const int signal_number =
        platform::WaitForSignal({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, GetGuardSignal()});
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

Result<pid_t, Error> ForkGuard(bool has_terminal) {
  const pid_t launcher = getpid();
  AdoptOrphans();
  const pid_t guard = fork();
  if (guard < 0) return FailSystemCall("start", "lock-guard");
  if (guard > 0) RunLauncher(guard, has_terminal);

  // A kill of the launcher by its process group or its name must not reach the guard.
  setpgid(0, 0);
  prctl(PR_SET_NAME, "lock-guard");
  AdoptOrphans();
  prctl(PR_SET_PDEATHSIG, GetGuardSignal());
  if (getppid() != launcher) _exit(EXIT_FAILURE);
  return launcher;
}

}  // namespace godwit::cli
