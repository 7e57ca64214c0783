#pragma once

#include <cstddef>

namespace godwit::daemon {

// Returns the memory that clients may make this node hold: half of what the host, the process's
// control groups and its resource limits allow, and at most 4 GiB.
std::size_t ComputeDefaultMemoryBudget();

}  // namespace godwit::daemon
