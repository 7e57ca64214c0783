#pragma once

#include "frontend/native/exchange.h"
#include "sessions/session.h"

namespace godwit::frontend::native {

// These execute Request.get_acl and Request.set_acl.
Task<Status> GetAcl(sessions::Session& session, Exchange& exchange);
Task<Status> SetAcl(sessions::Session& session, Exchange& exchange);

}  // namespace godwit::frontend::native
