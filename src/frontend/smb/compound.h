#pragma once

#include <string_view>

#include "frontend/smb/client_connection.h"

namespace godwit::frontend::smb {

// Decrypts and splits one frame, verifies and executes its requests in order, and sends their
// responses (MS-SMB2 3.3.5.2). An error of framing, encryption or credits resets the connection.
// Uses `frame` only until its first suspension.
Task<> ServeFrame(ClientConnectionPointer connection, std::string_view frame);

}  // namespace godwit::frontend::smb
