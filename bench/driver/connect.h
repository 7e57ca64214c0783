#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "client/session.h"

namespace godwit::bench {

inline constexpr std::string_view kShareName = "data";

// Starts a session on node `client_id` modulo the node count, or on any node if either is
// absent. Exits the program on failure.
Task<std::unique_ptr<client::Session>> ConnectSession(platform::EventLoop& loop,
                                                      const client::Configuration& configuration,
                                                      std::optional<std::uint32_t> client_id = {});

}  // namespace godwit::bench
