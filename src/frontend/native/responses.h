#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "frontend/native/exchange.h"
#include "sessions/session.h"

namespace godwit::frontend::native {

// Encodes the final response into `buffer`, except for the bytes of its data, which follow it in
// the frame.
std::string_view EncodeResponse(Exchange& exchange, Status status, std::string& buffer);

// Sends PENDING, if the session has a connection.
void SendInterimResponse(const sessions::Session& session, sessions::RequestId request_id);

}  // namespace godwit::frontend::native
