#pragma once

#include <csignal>

#include "apps/godwit/errors.h"

namespace godwit::cli {

// The *guard* is a child of `godwit lock` that takes over its session and runs its command. So a
// kill or a pause of the process that the user has started, the *launcher*, neither releases the
// lock nor leaves the command unguarded. The launcher forwards signals and exits with the guard's
// code. Each of the two kills the command's processes if the other one dies.

// The guard sends it when the command has ended, and the launcher answers with it once it has the
// terminal again. The guard also gets it when the launcher dies.
inline int GetGuardSignal() { return SIGRTMIN; }

// Returns in the guard only, which has its own process group, with the launcher's ID. Requires: the
// process has one thread, and blocks SIGCHLD, the forwarded signals and the guard signal.
Result<pid_t, Error> ForkGuard(bool has_terminal);

}  // namespace godwit::cli
