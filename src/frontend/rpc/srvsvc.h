#pragma once

// The calls of the server service (MS-SRVS) with which clients browse a server's shares.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "frontend/rpc/fault.h"

namespace godwit::frontend::rpc {

// `share_names` are those that the caller may use, without
// IPC$.
CallResult CallServerService(std::uint16_t operation, std::string_view arguments,
                             std::span<const std::string> share_names);

}  // namespace godwit::frontend::rpc
