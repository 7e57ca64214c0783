#pragma once

#include <deque>
#include <map>
#include <string>

#include "effects/transport.h"
#include "platform/peer_mesh.h"

namespace godwit::platform {

// Numbers the messages for each incarnation, keeps them until they are acknowledged, and sends the
// unacknowledged ones again on every new connection. The recipient drops duplicates.
class TcpReliableTransport final : public ReliableTransport, private PeerMesh::Handler {
 public:
  TcpReliableTransport(Environment environment, EventLoop& loop, PeerMeshOptions options);

  // Listens and starts to connect. The receiver must be set before the loop runs.
  Result<void, std::string> Start() { return mesh_.Start(); }

  void SetReceiver(PeerReceiver receiver) override { receiver_ = std::move(receiver); }
  void Send(Member recipient, std::string_view payload) override;
  void Disconnect(Member recipient) override;

  std::size_t GetUnacknowledgedMessageCount() const;

 private:
  // Both directions of the traffic with one incarnation. Sequence numbers start at 1.
  struct Stream {
    std::deque<std::string> unacknowledged_messages;  // The last has last_sent_number.
    std::uint64_t last_sent_number = 0;
    std::uint64_t last_received_number = 0;
    bool is_acknowledgement_due = false;
  };

  void HandleConnected(Member peer, Connection& connection) override;
  bool HandleFrame(Member peer, std::string_view frame) override;

  void SendDueAcknowledgements();
  static void SendFrame(Connection& connection, Stream& stream, std::uint64_t sequence_number,
                        std::string_view payload);

  Counters& counters_;
  PeerReceiver receiver_;
  std::map<Member, Stream> streams_;
  Timer acknowledgement_timer_;
  PeerMesh mesh_;
};

}  // namespace godwit::platform
