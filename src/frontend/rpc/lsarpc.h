#pragma once

// The calls of the local security authority (MS-LSAD and MS-LSAT) with which clients translate
// between names and SIDs, as Explorer's Security tab does.

#include <cstdint>
#include <string_view>

#include "base/task.h"
#include "frontend/rpc/fault.h"
#include "identity/principal_lookup.h"
#include "identity/user.h"

namespace godwit::frontend::rpc {

// Refuses a guest, who could otherwise list the names of all users.
Task<CallResult> CallLocalSecurityAuthority(std::uint16_t operation, std::string_view arguments,
                                            identity::User caller,
                                            identity::PrincipalLookup& principals);

}  // namespace godwit::frontend::rpc
