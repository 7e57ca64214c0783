#pragma once

#include <deque>
#include <map>
#include <string>

#include "effects/transport.h"
#include "platform/network/peer_mesh.h"

namespace godwit::platform {

struct LinkLimits {
  // A link is checked this often. After 6 checks without progress its connection is replaced, and
  // after 12 it is stalled.
  Duration check_interval = 500ms;
  // An incarnation that has more, and has made no progress for 12 checks, gets no further message.
  // Its link stays stalled.
  std::size_t max_queued_byte_count = std::size_t{512} << 20;
};

// Numbers the messages for each incarnation, keeps them until they are acknowledged, and sends the
// unacknowledged ones again on every new connection. The recipient drops duplicates.
class TcpReliableTransport final : public ReliableTransport, private PeerMesh::Handler {
 public:
  // Called when the link to a node stalls, because it has no connection or gets no acknowledgement,
  // and when it recovers. While it is stalled, the two nodes must not both remain members.
  using StallHandler = Function<void(NodeId peer, bool is_stalled)>;

  TcpReliableTransport(Environment environment, EventLoop& loop, PeerMeshOptions options,
                       StallHandler stall_handler, LinkLimits limits = {});

  // Listens and starts to connect. The receiver must be set before the loop runs.
  Result<void, std::string> Start() { return mesh_.Start(); }
  void AddPeer(NodeId peer, const Endpoint& endpoint) { mesh_.AddPeer(peer, endpoint); }
  void SetRevokedPeers(const std::set<NodeId>& peers) { mesh_.SetRevokedPeers(peers); }

  void SetReceiver(PeerReceiver receiver) override { receiver_ = std::move(receiver); }
  void Send(Member recipient, std::string_view payload) override;
  void Disconnect(Member recipient) override;
  void SetOverloaded(bool is_overloaded) override { is_overloaded_ = is_overloaded; }

  std::size_t GetUnacknowledgedMessageCount() const;

 private:
  // Both directions of the traffic with one incarnation. Sequence numbers start at 1.
  struct Stream {
    std::deque<std::string> unacknowledged_messages;  // The last has last_sent_number.
    std::uint64_t last_sent_number = 0;
    std::uint64_t last_received_number = 0;
    std::size_t unacknowledged_byte_count = 0;
    int idle_check_count = 0;  // Since its latest progress.
    bool is_acknowledgement_due = false;
    bool has_progressed = false;  // Since the latest check.
    bool has_overflowed = false;
  };

  struct LinkHealth {
    std::optional<Member> peer;         // Of the latest connection.
    std::size_t unsent_byte_count = 0;  // At the latest check.
    int failed_check_count = 0;
    bool is_stalled = false;
  };

  void HandleConnected(Member peer, Connection& connection) override;
  bool HandleFrame(Member peer, std::string_view frame) override;

  void CheckLinks();
  void DiscardOverflowedQueues();
  bool CheckProgress(LinkHealth& link);
  void SetStalled(NodeId peer, bool is_stalled);
  void SendDueAcknowledgements();
  static void SendFrame(Connection& connection, Stream& stream, std::uint64_t sequence_number,
                        std::string_view payload);

  Environment environment_;
  StallHandler stall_handler_;
  LinkLimits limits_;
  bool is_overloaded_ = false;
  PeerReceiver receiver_;
  std::map<Member, Stream> streams_;
  std::map<NodeId, LinkHealth> links_;
  Timer acknowledgement_timer_;
  Timer check_timer_;
  PeerMesh mesh_;
};

}  // namespace godwit::platform
