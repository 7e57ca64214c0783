#include "apps/godwitd/instrumentation.h"

namespace godwit::daemon {

void InstrumentEventLoops(const Environment& /*control*/, const Environment& /*record*/) {}

}  // namespace godwit::daemon
