#pragma once

#include <string>
#include <vector>

#include <sys/types.h>

#include "apps/godwit/errors.h"
#include "base/function.h"

namespace godwit::cli {

// Starts `command`, found through PATH, in its own process group and with no signal blocked. The
// kernel kills it if this process dies. `prepare_child` runs in the child before exec. If exec
// fails, the child prints why and exits with 127 or 126, as a shell's does.
Result<pid_t, Error> StartProcess(std::vector<std::string> command,
                                  Callback prepare_child = nullptr);

// Returns the process's exit code, or 128 plus the signal that ended it.
int GetShellExitCode(int wait_status);

}  // namespace godwit::cli
