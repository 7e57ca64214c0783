#pragma once

#include <cstdint>
#include <string>

#include "base/task.h"
#include "platform/network/connection_registry.h"
#include "platform/runtime/event_loop.h"

namespace godwit::frontend::native {

// Implements ResumeTimeouts::ClientProbe. It sends no data.
Task<bool> ProbeClient(platform::EventLoop& loop, platform::ConnectionRegistry& registry,
                       std::string host, std::uint16_t port, bool awaits_end = true);

}  // namespace godwit::frontend::native
