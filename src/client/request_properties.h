#pragma once

#include <cstdint>

#include "godwit/proto/client.pb.h"

namespace godwit::client {

inline constexpr std::uint32_t kInfiniteTimeoutMs = 0xFFFFFFFF;

// Returns zero if the request names no tree.
std::uint32_t GetRequestTreeId(const proto::Request& request);

// Returns true if the request may be sent in a new session although it may have been applied in a
// lost one: rule 7 of "Reconnection" in docs/protocol.md. Requires: it names no handle.
bool IsSafeToRepeat(const proto::Request& request);

}  // namespace godwit::client
