#include "frontend/smb/server.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kNetBiosKeepalive = 0x85000000;  // RFC 1002, section 4.3.7.

}  // namespace

Server::Server(platform::EventLoop& loop, platform::IoThreadPool& io_threads,
               sessions::SessionManager& sessions, platform::ConnectionRegistry& registry,
               const Options& options)
    : loop_(loop), io_threads_(io_threads), registry_(registry), context_{sessions, options} {}

Result<void, std::string> Server::Listen(const platform::Endpoint& endpoint) {
  return platform::Listener::Listen(loop_, endpoint,
                                    std::bind_front(&Server::AcceptConnection, this))
      .map([this](std::unique_ptr<platform::Listener> listener) {
        listeners_.push_back(std::move(listener));
      });
}

void Server::AcceptConnection(platform::UniqueDescriptor socket) {
  // Unauthenticated connections get half of the limit, because a native client cannot replace them.
  const std::size_t max_count = context_.options.max_connection_count;
  if (registry_.GetConnectionCount() >= max_count ||
      context_.unauthenticated_ids.size() >= max_count / 2) {
    context_.environment.counters.Increment("smb.connection_overflows");
    if (context_.unauthenticated_ids.empty()) return;
    context_.connections.at(*context_.unauthenticated_ids.begin())->Reset();
  }
  const auto create_socket = [&](platform::ClientSocket::Decoder decoder,
                                 platform::ClientSocket::Handler& handler) {
    return platform::ClientSocket::Accept(
        io_threads_.SelectLoop(), std::move(socket),
        {.can_peer_pause = true, .keepalive_header = kNetBiosKeepalive}, registry_,
        std::move(decoder), handler);
  };
  const ConnectionId id{++last_connection_id_};
  context_.connections.emplace(id, new ClientConnection(context_, id, create_socket));
}

}  // namespace godwit::frontend::smb
