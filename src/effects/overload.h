#pragma once

namespace godwit {

// While any member's record loop is slow, the timeouts that wait for a record loop and end in an
// eviction are this many times as long. An eviction would only add to the load of the others.
inline constexpr int kOverloadTimeoutFactor = 5;

}  // namespace godwit
