#pragma once

// The programs use mimalloc, which has a heap per thread and no lock. So a starved thread that is
// preempted inside malloc stops neither heartbeats nor lease renewals; see journal/allocator.md.
namespace godwit::platform {

// Makes the process reuse the memory of large frames, instead of faulting it in for each.
void ConfigureAllocator();

// Gives the calling thread's heap a HugePageAdvisor. Requires: the thread has allocated nothing.
void UseHugePages();

// Returns the free memory of the calling thread, and of threads that have exited, to the kernel.
void ReleaseFreeMemory();

}  // namespace godwit::platform
