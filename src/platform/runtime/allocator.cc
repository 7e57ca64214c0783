#include "platform/runtime/allocator.h"

#include <mimalloc.h>

namespace godwit::platform {

void ConfigureAllocator() {
#ifdef GODWIT_USES_MIMALLOC
  constexpr int kDecommitDelayMs = 1000;
  mi_option_set_default(mi_option_decommit_delay, kDecommitDelayMs);
#endif
}

void ReleaseFreeMemory() {
#ifdef GODWIT_USES_MIMALLOC
  mi_collect(/*force=*/true);
#endif
}

}  // namespace godwit::platform
