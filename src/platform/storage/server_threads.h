#pragma once

// A FUSE server does not state how many calls it serves at once. If its calls take long, a burst of
// them gives a lower bound: a thread cannot complete calls faster than the fastest one has taken.
// See journal/hot-files.md.

#include <cstddef>
#include <optional>
#include <vector>

#include "base/function.h"
#include "base/time.h"

namespace godwit::platform {

// The threads of the largest burst, and so the largest result.
inline constexpr std::size_t kMaxServerThreadCount = 128;

struct CallInterval {
  Time start_time;
  Time end_time;
};

// Returns the fewest threads with which a server can have completed `calls`.
std::size_t ComputeMinThreadCount(std::vector<CallInterval> calls);

// Makes bursts of calls of `call`, which is thread-safe, and returns false after a failure. A lease
// renewal can queue behind a burst, so slow calls get only a small multiple of the threads that the
// previous burst has shown.
// Returns nullopt, without a burst, if the calls are too fast to show anything.
std::optional<std::size_t> MeasureMinThreadCount(const Function<bool() const>& call);

}  // namespace godwit::platform
