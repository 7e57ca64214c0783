#pragma once

#include <string>

#include "platform/network/endpoint.h"

namespace godwit::platform {

// Returns whether an interface that is up and has a carrier has the address of `endpoint`.
bool HasCarrier(const Endpoint& endpoint);

// Returns whether the interface `name` exists, is up and has a carrier.
bool IsInterfaceRunning(const std::string& name);

}  // namespace godwit::platform
