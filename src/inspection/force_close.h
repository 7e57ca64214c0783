#pragma once

#include "inspection/context.h"

namespace godwit::inspection {

// Writes an audit line, and closes the session or handle as its client would. Returns nullopt if
// this node does not have it.
Task<std::optional<Status>> ForceCloseLocally(Context& context, const Message::ForceClose& message);

}  // namespace godwit::inspection
