#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace godwit::frontend::rpc {

// The status of a fault PDU.
enum class Fault : std::uint32_t {
  kAccessDenied = 0x00000005,
  kBadStubData = 0x000006F7,
  kUnknownOperation = 0x1C010002,
  kUnknownInterface = 0x1C010003,
};

// The stub data of a response.
using CallResult = Result<std::string, Fault>;

}  // namespace godwit::frontend::rpc
