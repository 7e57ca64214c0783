#pragma once

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Returns the output of FSCTL_DFS_GET_REFERRALS, or of its extended form.
Task<Result<std::string>> GetDfsReferrals(Exchange& exchange, std::string_view input,
                                          bool is_extended);

// A client starts the paths in a DFS root with the server and the share. This removes those.
void RemoveDfsPrefix(const Exchange& exchange, std::string& path);

}  // namespace godwit::frontend::smb
