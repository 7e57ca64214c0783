#include "frontend/smb/server.h"

#include "platform/network/tcp_repair.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kNetBiosKeepalive = 0x85000000;  // RFC 1002, section 4.3.7.

}  // namespace

Server::Server(platform::EventLoop& loop, platform::IoThreadPool& io_threads,
               sessions::SessionManager& sessions, platform::ConnectionRegistry& registry,
               const Options& options)
    : loop_(loop), io_threads_(io_threads), registry_(registry), context_{sessions, options} {
  if (options.has_connection_moves && platform::CanRepairSockets())
    sessions.SetMovableConnections(mover_);
}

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
  if (registry_.GetDescriptorCount() >= max_count ||
      context_.unauthenticated_ids.size() >= max_count / 2) {
    context_.environment.counters.Increment("smb.connection_overflows");
    if (context_.unauthenticated_ids.empty()) return;
    context_.connections.at(*context_.unauthenticated_ids.begin())->Reset();
  }
  AddConnection({std::move(socket)}, nullptr);
}

ClientConnectionPointer Server::AddConnection(platform::DetachedSocket socket,
                                              std::unique_ptr<FrameCodec> imported_keys) {
  const auto create_socket = [&](platform::ClientSocket::Decoder decoder,
                                 platform::ClientSocket::Handler& handler) {
    return platform::ClientSocket::Accept(
        io_threads_.SelectLoop(), std::move(socket),
        {.can_peer_pause = true, .keepalive_header = kNetBiosKeepalive}, registry_,
        std::move(decoder), handler);
  };
  const ConnectionId id{++last_connection_id_};
  ClientConnectionPointer connection(
      new ClientConnection(context_, id, create_socket, std::move(imported_keys)));
  context_.connections.emplace(id, connection);
  mover_.ApplyPhase(*connection);
  return connection;
}

}  // namespace godwit::frontend::smb
