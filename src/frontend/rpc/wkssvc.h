#pragma once

// The calls of the workstation service (MS-WKST) with which Explorer learns a server's name and
// domain.

#include <cstdint>
#include <optional>
#include <string_view>

#include "frontend/rpc/fault.h"
#include "identity/principal_lookup.h"

namespace godwit::frontend::rpc {

CallResult CallWorkstationService(std::uint16_t operation, std::string_view arguments,
                                  const std::optional<identity::JoinedDomain>& domain);

}  // namespace godwit::frontend::rpc
