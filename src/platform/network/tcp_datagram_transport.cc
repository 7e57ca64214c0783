#include "platform/network/tcp_datagram_transport.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxUnsentByteCount = std::size_t{64} << 10;  // While connected.
constexpr std::size_t kMaxUnsentMessageCount = 4;                   // While not connected.

}  // namespace

TcpDatagramTransport::TcpDatagramTransport(Environment environment, EventLoop& loop,
                                           PeerMeshOptions options,
                                           ConnectionLossHandler connection_loss_handler)
    : counters_(environment.counters),
      connection_loss_handler_(std::move(connection_loss_handler)),
      mesh_(environment, loop, std::move(options), proto::PeerHello::CHANNEL_DATAGRAM, *this) {}

void TcpDatagramTransport::Send(NodeId recipient, std::string_view payload) {
  Connection* const connection = mesh_.FindConnection(recipient);
  if (connection == nullptr) {
    std::deque<std::string>& messages = unsent_messages_[recipient];
    if (messages.size() == kMaxUnsentMessageCount) messages.pop_front();
    messages.emplace_back(payload);
  } else if (connection->GetUnsentByteCount() < kMaxUnsentByteCount) {
    connection->SendFrame(payload);
  } else {
    counters_.Increment("transport.datagram_dropped");
  }
}

void TcpDatagramTransport::HandleConnected(Member peer, Connection& connection) {
  for (const std::string& message : unsent_messages_[peer.id]) connection.SendFrame(message);
  unsent_messages_.erase(peer.id);
}

bool TcpDatagramTransport::HandleFrame(Member peer, std::string_view payload) {
  if (!ignored_peers_[ToInteger(peer.id)]) receiver_(peer, payload);
  return true;
}

}  // namespace godwit::platform
