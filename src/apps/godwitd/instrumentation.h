#pragma once

#include "effects/environment.h"

namespace godwit::daemon {

// Called before the loops run. It does nothing in godwitd; the daemon of the fault tests links its
// own definition.
void InstrumentEventLoops(const Environment& control, const Environment& record);

}  // namespace godwit::daemon
