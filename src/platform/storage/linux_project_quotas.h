#pragma once

#include "effects/project_quotas.h"

namespace godwit::platform {

// It has no state, so any thread can use it.
ProjectQuotas& GetLinuxProjectQuotas();

}  // namespace godwit::platform
