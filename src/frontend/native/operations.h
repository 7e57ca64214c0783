#pragma once

#include "frontend/native/exchange.h"
#include "sessions/session.h"

namespace godwit::frontend::native {

// Translates the exchange's request into calls on `session`, and fills in the response's body.
Task<Status> ExecuteRequest(sessions::Session& session, Exchange& exchange);

}  // namespace godwit::frontend::native
