#pragma once

// Lists of extended attributes (MS-FSCC 2.4.15), and the requests that carry them.

#include <string>
#include <string_view>
#include <vector>

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Decodes FILE_FULL_EA_INFORMATION entries.
Result<std::vector<files::ClientAttribute>> ParseAttributeList(std::string_view bytes);

// Returns the size of the whole encoded list, or zero if the handle may not read it.
Task<Result<std::uint32_t>> QueryAttributeListSize(Exchange& exchange);

// Sets `output` to the entries that fit.
Task<Status> QueryAttributeList(Exchange& exchange, const QueryInfoRequest& request,
                                std::string& output);

Task<Status> SetAttributeList(Exchange& exchange,
                              std::span<const files::ClientAttribute> attributes);

}  // namespace godwit::frontend::smb
