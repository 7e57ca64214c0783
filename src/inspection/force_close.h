#pragma once

#include "inspection/poll.h"
#include "sessions/session_manager.h"

namespace godwit::inspection {

// Writes an audit line, and closes the session or handle as its client would. Returns nullopt if
// this node does not have it.
Task<std::optional<Status>> ForceCloseLocally(const Environment& environment,
                                              sessions::SessionManager& sessions,
                                              const Message::ForceClose& message);

}  // namespace godwit::inspection
