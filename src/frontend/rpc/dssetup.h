#pragma once

// The call of MS-DSSP with which a client learns whether the server is in a domain, before it lets
// its user select accounts.

#include <cstdint>
#include <optional>
#include <string_view>

#include "frontend/rpc/fault.h"
#include "identity/principal_lookup.h"

namespace godwit::frontend::rpc {

CallResult CallDirectorySetup(std::uint16_t operation, std::string_view arguments,
                              const std::optional<identity::JoinedDomain>& domain);

}  // namespace godwit::frontend::rpc
