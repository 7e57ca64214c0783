#pragma once

#include <memory>

#include "bench/sessions/protocol_session.h"
#include "client/session.h"

namespace godwit::bench {

// Each operation is one request of the C++ client, except that a listing takes one per page.
std::unique_ptr<ProtocolSession> MakeNativeSession(std::unique_ptr<client::Session> session);

}  // namespace godwit::bench
