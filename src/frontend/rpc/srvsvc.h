#pragma once

// The calls of the server service (MS-SRVS) with which clients browse a server's shares.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace godwit::frontend::rpc {

// The status of a fault PDU.
enum class Fault : std::uint32_t {
  kBadStubData = 0x000006F7,
  kUnknownOperation = 0x1C010002,
  kUnknownInterface = 0x1C010003,
};

// Returns the stub data of the response. `share_names` are those that the caller may use, without
// IPC$.
Result<std::string, Fault> CallServerService(std::uint16_t operation, std::string_view arguments,
                                             std::span<const std::string> share_names);

}  // namespace godwit::frontend::rpc
