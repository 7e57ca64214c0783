#pragma once

#include <sys/types.h>

#include "membership/host.h"

namespace godwit::platform {

// `thread_id` is of this process. A thread that has exited counts as runnable, because its
// successor is waiting for a processor.
membership::ThreadActivity ReadThreadActivity(pid_t thread_id);

}  // namespace godwit::platform
