#pragma once

#include <cstdint>

#include "base/ids.h"

namespace godwit::sessions {

// Clients keep these two across reconnections and can send them to any node, so they must not
// repeat in another session, node or incarnation. Sessions and handles move between nodes, so the
// IDs name no node either. See journal/client-ids.md.

using godwit::SessionId;
// Nonzero. The IDs of one session count up from a random value.
enum class HandleId : std::uint64_t {};

// The front end chooses these two.
enum class TreeId : std::uint32_t {};
enum class RequestId : std::uint64_t {};

}  // namespace godwit::sessions
