#pragma once

#include <memory>
#include <string>

#include "platform/network/listener.h"

namespace godwit::client {

// Returns the probe port's listener for the connections of `loop` from `local_address`, or null if
// the host has no port to spare; see "Probe port" in docs/protocol.md. Internal to the library.
//
// A probe lasts while the loop does not run. A loop that runs follows its sessions by itself, and
// closes each probe. The connections share the listener because bind() scans the ephemeral ports,
// which takes milliseconds once most of them are bound.
std::shared_ptr<platform::Listener> AcquireProbeListener(platform::EventLoop& loop,
                                                         const std::string& local_address);

}  // namespace godwit::client
