#pragma once

#include <sys/types.h>

#include "membership/host.h"

namespace godwit::platform {

// `thread_id` is of this process. A thread that does not exist is not runnable.
membership::ThreadActivity ReadThreadActivity(pid_t thread_id);

}  // namespace godwit::platform
