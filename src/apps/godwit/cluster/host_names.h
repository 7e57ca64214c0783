#pragma once

#include <string>

#include "apps/godwit/errors.h"

namespace godwit::cli {

// Returns the IP address that the value of --host stands for. A name must have exactly one IPv4
// address, or none of those and one IPv6 address.
Result<std::string, Error> ResolveHost(const std::string& host);

bool IsLoopbackAddress(const std::string& address);

}  // namespace godwit::cli
