#include "apps/godwit/process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "platform/host/child_process.h"
#include "platform/runtime/signals.h"
#include "platform/runtime/system_error.h"

namespace godwit::cli {

Result<pid_t, Error> StartProcess(std::vector<std::string> command, Callback prepare_child) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return FailSystemCall("start", command.front());
  // In both processes, so that the group exists whichever runs first.
  setpgid(child, child);
  if (child > 0) return child;

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(EXIT_FAILURE);
  if (prepare_child) prepare_child();
  platform::UnblockAllSignals();
  execvp(command.front().c_str(), platform::MakeArgumentVector(command).data());
  const int error = errno;
  PrintDiagnostic("godwit: cannot run {:?}: {}\n", command.front(), platform::DescribeErrno(error));
  _exit(error == ENOENT ? 127 : 126);
}

int GetShellExitCode(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

}  // namespace godwit::cli
