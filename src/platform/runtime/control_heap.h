#pragma once

namespace godwit::platform {

// Set on the control loop's thread; the threads of its ThreadPoolStorage inherit it. In a program
// that links godwit::control_heap, such threads share no allocator lock with the others, so a
// starved thread that is preempted inside malloc stops neither heartbeats nor lease renewals.
// Any thread may free any block. See journal/priority-inversion.md.
inline thread_local constinit bool uses_control_heap = false;

}  // namespace godwit::platform
