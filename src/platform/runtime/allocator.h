#pragma once

#include <malloc.h>

namespace godwit::platform {

// Makes the process reuse the memory of large frames. By default glibc returns it to the kernel,
// and each frame faults it in again.
inline void ConfigureAllocator() {
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
}

// Returns the free pages of glibc's heap to the kernel, and locks that heap for some milliseconds.
inline void ReleaseFreeMemory() { malloc_trim(0); }

}  // namespace godwit::platform
