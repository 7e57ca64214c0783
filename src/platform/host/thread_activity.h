#pragma once

#include <sys/types.h>

#include "membership/host.h"

namespace godwit::platform {

// `thread_id` is of this process. A thread that has exited counts as runnable, because its
// successor is waiting for a processor. A blocked thread may be waiting for the lock of one that
// is starved, so the result is then that of any runnable thread other than the caller.
membership::ThreadActivity ReadThreadActivity(pid_t thread_id);

}  // namespace godwit::platform
