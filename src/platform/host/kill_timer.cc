#include "platform/host/kill_timer.h"

#include <csignal>

#include "base/check.h"
#include "platform/runtime/clock.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {

KillTimer::KillTimer() {
  sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  GODWIT_CHECK(timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0,
               "cannot create the kill timer: {}", DescribeErrno());
}

KillTimer::~KillTimer() { timer_delete(timer_); }

void KillTimer::SetDeadline(Time deadline) {
  // Absolute, so that a pause just before this call cannot move the deadline.
  const itimerspec setting{.it_value = ToTimespec(deadline.time_since_epoch())};
  GODWIT_CHECK(timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr) == 0,
               "cannot arm the kill timer: {}", DescribeErrno());
}

}  // namespace godwit::platform
