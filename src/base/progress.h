#pragma once

#include <atomic>
#include <cstdint>

namespace godwit {

// Only the monitor of the record loop reads it, so it affects no state machine.
inline std::atomic<std::uint64_t> bulk_step_count = 0;

// Shows that the record loop is busy, not stuck. For each step of a finite task that cannot yield,
// such as a move or a takeover.
inline void CountBulkStep() { bulk_step_count.fetch_add(1, std::memory_order_relaxed); }

}  // namespace godwit
