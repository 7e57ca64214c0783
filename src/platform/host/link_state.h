#pragma once

#include "platform/network/endpoint.h"

namespace godwit::platform {

// Returns whether an interface that is up and has a carrier has the address of `endpoint`.
bool HasCarrier(const Endpoint& endpoint);

}  // namespace godwit::platform
