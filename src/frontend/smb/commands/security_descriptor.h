#pragma once

// QUERY_INFO and SET_INFO of a security descriptor. `information` has the SECURITY_INFORMATION bits
// (MS-DTYP 2.4.7).

#include <cstdint>
#include <string>
#include <string_view>

#include "access/security_descriptor.h"
#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Returns the encoded descriptor.
Task<Result<std::string>> QuerySecurityInformation(Exchange& exchange, std::uint32_t information);

Task<Status> SetSecurityInformation(Exchange& exchange, std::uint32_t information,
                                    std::string_view descriptor);

}  // namespace godwit::frontend::smb
