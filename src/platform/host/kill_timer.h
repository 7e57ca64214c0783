#pragma once

#include <ctime>

#include "base/time.h"

namespace godwit::platform {

// A kernel timer that sends SIGKILL to this process, also while it is stopped.
class KillTimer {
 public:
  KillTimer();
  KillTimer(const KillTimer&) = delete;
  KillTimer& operator=(const KillTimer&) = delete;
  ~KillTimer();

  // Replaces the previous deadline.
  void SetDeadline(Time deadline);

 private:
  timer_t timer_{};
};

}  // namespace godwit::platform
