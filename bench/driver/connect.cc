#include "bench/driver/connect.h"

#include <fmt/format.h>

#include "bench/driver/workers.h"

namespace godwit::bench {

Task<std::unique_ptr<client::Session>> ConnectSession(platform::EventLoop& loop,
                                                      const client::Configuration& configuration,
                                                      std::optional<std::uint32_t> client_id) {
  client::SessionOptions options;
  if (const auto& nodes = configuration.node_addresses; client_id && !nodes.empty()) {
    options.node = std::next(nodes.begin(), *client_id % std::ssize(nodes))->first;
  }
  auto session = std::make_unique<client::Session>(loop, configuration, options);
  if (const auto result = co_await session->Connect(); !result) {
    ExitWithError(fmt::format("cannot start a session: {} {}", GetStatusName(result.error().status),
                              result.error().message));
  }
  co_return session;
}

}  // namespace godwit::bench
