#pragma once

#include <spdlog/logger.h>

#include "base/ids.h"
#include "effects/counters.h"
#include "effects/scheduler.h"

namespace godwit {

// What every state machine on one event loop of one node receives. Copied by value; the
// referenced objects outlive the state machines.
struct Environment {
  Member self;
  Scheduler& scheduler;
  Counters& counters;
  spdlog::logger& logger;
  // For the deadlines that clients must meet. A node's record loop has a ServingClock here.
  Scheduler& serving_clock = scheduler;
};

}  // namespace godwit
