#pragma once

#include <optional>
#include <string_view>

#include "identity/domain_backend.h"

namespace godwit::domain {

// Decodes the KERB_VALIDATION_INFO buffer of a ticket's PAC (MS-PAC 2.5) into `user` and
// `group_sids`. Returns nullopt if it is malformed.
std::optional<identity::DomainLogon> DecodeLogonInformation(std::string_view buffer);

}  // namespace godwit::domain
