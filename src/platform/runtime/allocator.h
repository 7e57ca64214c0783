#pragma once

// The programs use mimalloc, which has a heap per thread and no lock. So a starved thread that is
// preempted inside malloc stops neither heartbeats nor lease renewals; see journal/allocator.md.
namespace godwit::platform {

// Makes the process reuse the memory of large frames, instead of faulting it in for each.
void ConfigureAllocator();

// Asks the kernel to back the calling thread's heap with transparent huge pages, which make
// cache misses cheaper; see journal/processor-time.md. Requires: the thread has allocated nothing.
void UseHugePages();

// Returns the free memory of the calling thread, and of threads that have exited, to the kernel.
void ReleaseFreeMemory();

}  // namespace godwit::platform
