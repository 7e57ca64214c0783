#pragma once

#include <atomic>
#include <csignal>

#include "apps/godwit/errors.h"
#include "base/time.h"

namespace godwit::cli {

// The *guard* is a child of `godwit lock` that takes over its session and runs its command. So a
// kill or a pause of the process that the user has started, the *launcher*, neither releases the
// lock nor leaves the command unguarded. The launcher forwards signals and exits with the guard's
// code. Each of the two kills the command's processes if the other one dies. The
// launcher also kills them if the guard is paused until the node's lease has ended.

// The guard sends it when the command has ended, and the launcher answers with it once it has the
// terminal again. The guard also gets it when the launcher dies.
inline int GetGuardSignal() { return SIGRTMIN; }

// In memory that the two processes share.
struct GuardState {
  pid_t launcher = 0;
  std::atomic<Time> lease_end_time;
  std::atomic<bool> has_launcher_killed = false;
};

// Returns in the guard only, which has its own process group. Requires: the process has one thread,
// and blocks SIGCHLD, the forwarded signals and the guard signal.
Result<GuardState*, Error> ForkGuard(bool has_terminal, Time lease_end_time);

}  // namespace godwit::cli
