#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <string>

#include "effects/transport.h"
#include "platform/network/peer_mesh.h"

namespace godwit::platform {

// Sends each message at most once. It drops messages for a peer that has stopped reading, and
// keeps only the latest few for one that is not connected.
class TcpDatagramTransport final : public DatagramTransport, private PeerMesh::Handler {
 public:
  // Called when an established connection ends, as it does at once when the peer's process exits.
  using ConnectionLossHandler = Function<void(NodeId peer)>;

  TcpDatagramTransport(Environment environment, EventLoop& loop, PeerMeshOptions options,
                       ConnectionLossHandler connection_loss_handler);

  // Listens and starts to connect. The receiver must be set before the loop runs.
  Result<void, std::string> Start() { return mesh_.Start(); }
  void AddPeer(NodeId peer, const Endpoint& endpoint) { mesh_.AddPeer(peer, endpoint); }
  void SetRevokedPeers(const std::set<NodeId>& peers) { mesh_.SetRevokedPeers(peers); }

  void SetReceiver(PeerReceiver receiver) override { receiver_ = std::move(receiver); }
  void Send(NodeId recipient, std::string_view payload) override;

  // While a peer is ignored, its messages are dropped.
  void SetPeerIgnored(NodeId peer, bool is_ignored) {
    ignored_peers_[ToInteger(peer)] = is_ignored;
  }

 private:
  void HandleConnected(Member peer, Connection& connection) override;
  bool HandleFrame(Member peer, std::string_view payload) override;
  void HandleDisconnected(NodeId peer) override { connection_loss_handler_(peer); }

  Counters& counters_;
  PeerReceiver receiver_;
  ConnectionLossHandler connection_loss_handler_;
  std::map<NodeId, std::deque<std::string>> unsent_messages_;
  std::bitset<kMaxNodeCount> ignored_peers_;
  PeerMesh mesh_;
};

}  // namespace godwit::platform
