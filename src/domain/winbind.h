#pragma once

#include <string>

#include "identity/user.h"
#include "platform/host/child_process.h"

namespace godwit::domain {

// Has this host's winbindd pass `exchange` to a domain controller, through Samba's ntlm_auth.
// Returns the session base key.
Task<Result<std::string, std::string>> VerifyWithWinbind(platform::ProcessLauncher& launcher,
                                                         const identity::NtlmExchange& exchange);

}  // namespace godwit::domain
