#pragma once

// Changes of the computer account's password. The functions block.

#include <string>

#include "identity/domain_backend.h"

namespace godwit::domain {

// See DomainBackend::GeneratePassword.
Result<proto::PendingPassword, std::string> GeneratePassword(
    const identity::DomainCredentials& credentials);

// See DomainBackend::ApplyPendingPassword.
Result<proto::Keytab, std::string> ApplyPendingPassword(
    const identity::DomainCredentials& credentials);

}  // namespace godwit::domain
