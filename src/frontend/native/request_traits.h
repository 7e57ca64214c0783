#pragma once

#include <cstddef>

#include "godwit/proto/client.pb.h"

namespace godwit::frontend::native {

inline constexpr std::size_t kMaxIoSize = std::size_t{1} << 20;

// Returns true if a repetition of `request` runs again, so that its response need not be retained.
bool IsIdempotent(const proto::Request& request);

// Returns true for a lock request that can wait for another client.
bool CanWaitForLock(const proto::Request& request);

// Returns about the most memory that the response needs, or zero if that is negligible.
std::size_t EstimateResponseSize(const proto::Request& request);

}  // namespace godwit::frontend::native
