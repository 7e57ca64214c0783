#pragma once

#include <cstdint>
#include <string_view>

#include "frontend/rpc/fault.h"
#include "platform/network/endpoint.h"

namespace godwit::frontend::witness {

// Executes ept_map (C706, appendix O), which finds only the witness service, at `endpoint`.
rpc::CallResult CallEndpointMapper(std::uint16_t operation, std::string_view arguments,
                                   const platform::Endpoint& endpoint);

}  // namespace godwit::frontend::witness
