#pragma once

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <initializer_list>

#include <unistd.h>

#include "platform/runtime/clock.h"

namespace godwit::platform {

inline sigset_t MakeSignalSet(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal_number : signals) sigaddset(&set, signal_number);
  return set;
}

inline void BlockSignals(std::initializer_list<int> signals) {
  const sigset_t set = MakeSignalSet(signals);
  sigprocmask(SIG_BLOCK, &set, nullptr);
}

inline void UnblockAllSignals() {
  const sigset_t no_signals = MakeSignalSet({});
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
}

// Returns the first of `signals` to arrive, or -1 after `timeout`, which starts again if the
// process is stopped and continued. Requires: every thread blocks `signals`.
inline int WaitForSignal(std::initializer_list<int> signals, Duration timeout = Duration::max()) {
  const sigset_t set = MakeSignalSet(signals);
  const timespec relative_timeout = ToTimespec(std::max<Duration>(timeout, 0s));
  return static_cast<int>(TEMP_FAILURE_RETRY(sigtimedwait(&set, nullptr, &relative_timeout)));
}

}  // namespace godwit::platform
