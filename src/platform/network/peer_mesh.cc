#include "platform/network/peer_mesh.h"

#include <algorithm>
#include <utility>

#include "effects/transport.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxHelloSize = 4096;
constexpr std::size_t kMaxTransportHeaderSize = 64;
constexpr std::size_t kSpareConnectionCount = 16;
constexpr Duration kHelloTimeout = 20s;
constexpr Duration kReconnectDelay = 100ms;
constexpr Duration kRejectionLogInterval = 10s;
// TCP doubles its retransmission delay throughout a partition. Replacing the connection this often
// bounds the delay after the partition heals to about a second.
constexpr std::chrono::seconds kUserTimeout = 2s;
// The kernel repeats a lost SYN only after 1 s, and a peer is evicted after 3 s. So the first
// attempts after a connection's loss are replaced sooner.
constexpr Duration kQuickConnectTimeout = 100ms;
constexpr int kQuickAttemptCount = 8;

Result<void, std::string> CheckCompatibility(const proto::PeerHello& own,
                                             const proto::PeerHello& peer) {
  if (peer.min_protocol_version() > own.max_protocol_version() ||
      peer.max_protocol_version() < own.min_protocol_version()) {
    return Fail(fmt::format("it implements protocol versions {} to {}; expected one of {} to {}",
                            peer.min_protocol_version(), peer.max_protocol_version(),
                            own.min_protocol_version(), own.max_protocol_version()));
  }
  if (peer.cluster_name() != own.cluster_name()) {
    return Fail(fmt::format("it has cluster.name={:?}; expected {:?}", peer.cluster_name(),
                            own.cluster_name()));
  }
  if (peer.channel() != own.channel()) {
    return Fail<std::string>("the configurations disagree on peer_address and control_address");
  }
  return {};
}

}  // namespace

// One connection, from its first packet to its close.
class PeerMesh::Link final : private Connection::Handler {
 public:
  Link(PeerMesh& mesh, UniqueDescriptor socket) : Link(mesh) {
    connection_ =
        Connection::Accept(mesh.loop_, std::move(socket), mesh.connection_options_, *this);
  }

  Link(PeerMesh& mesh, NodeId destination) : Link(mesh) {
    destination_ = destination;
    connection_ = Connection::Connect(mesh.loop_, mesh.options_.endpoints.at(destination),
                                      mesh.connection_options_, *this);
    if (int& count = mesh.quick_attempt_counts_[destination]; count > 0) {
      --count;
      connect_timer_.Start(kQuickConnectTimeout, [this] {
        mesh_.environment_.counters.Increment("transport.connect_replaced");
        Destroy();
      });
    }
  }

  Connection* GetConnection() const { return connection_.get(); }
  std::optional<Member> GetPeer() const { return peer_; }
  bool IsUnidentified() const { return !peer_ && !destination_; }

  void Reset() {
    connection_->Abort();
    Destroy();
  }

 private:
  explicit Link(PeerMesh& mesh)
      : mesh_(mesh), hello_timer_(mesh.loop_), connect_timer_(mesh.loop_) {
    hello_timer_.Start(kHelloTimeout, [this] { Destroy(); });
  }

  void HandleTcpConnected() override { connect_timer_.Cancel(); }

  void HandleConnected() override { connection_->SendFrame(mesh_.hello_.SerializeAsString()); }

  void HandleFrame(std::string_view payload) override {
    if (peer_) {
      if (!mesh_.handler_.HandleFrame(*peer_, payload)) Reject("it sent a malformed frame");
    } else if (const auto peer = IdentifyPeer(payload)) {
      Establish(*peer);
    } else {
      Reject(peer.error());
    }
  }

  void HandleClosed(const CloseReason& reason) override {
    if (reason.kind == CloseReason::Kind::kProtocolError) return Reject(reason.message);
    if (peer_) {
      mesh_.environment_.logger.debug("connection to node={} ended: {}", peer_->id, reason.message);
    }
    Destroy();
  }

  Result<Member, std::string> IdentifyPeer(std::string_view payload) const {
    proto::PeerHello hello;
    if (!hello.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return Fail<std::string>("it sent a malformed hello");
    }
    if (const auto compatible = CheckCompatibility(mesh_.hello_, hello); !compatible) {
      return Fail(compatible.error());
    }
    const std::optional<NodeId> id = connection_->GetPeerNodeId();
    if (!id || *id == mesh_.environment_.self.id || !mesh_.options_.endpoints.contains(*id)) {
      return Fail<std::string>("its certificate does not name another configured node");
    }
    if (mesh_.revoked_peers_.contains(*id)) {
      return Fail(fmt::format("its certificate names node={}, which is removed", *id));
    }
    if (destination_ && id != destination_) {
      return Fail(
          fmt::format("its certificate names node={}; expected node={}", *id, *destination_));
    }
    return Member{*id, Incarnation{hello.incarnation()}};
  }

  void Establish(Member peer) {
    if (const auto old = mesh_.established_links_.find(peer.id);
        old != mesh_.established_links_.end()) {
      old->second->Destroy();
    }
    peer_ = peer;
    hello_timer_.Cancel();
    connection_->SetMaxFrameSize(kMaxTransportHeaderSize + kMaxPeerMessageSize);
    mesh_.established_links_.emplace(peer.id, this);
    mesh_.environment_.counters.Increment("transport.connection_established");
    mesh_.handler_.HandleConnected(peer, *connection_);
  }

  void Reject(const std::string& cause) {
    mesh_.LogRejection(connection_->GetRemoteEndpoint(), cause);
    Destroy();
  }

  void Destroy() {
    if (destination_) {
      Timer& timer = mesh_.reconnect_timers_.try_emplace(*destination_, mesh_.loop_).first->second;
      timer.Start(kReconnectDelay, [&mesh = mesh_, id = *destination_] { mesh.ConnectToPeer(id); });
    }
    if (peer_) {
      mesh_.established_links_.erase(peer_->id);
      mesh_.quick_attempt_counts_[peer_->id] = kQuickAttemptCount;
      mesh_.environment_.counters.Increment("transport.connection_lost");
      mesh_.handler_.HandleDisconnected(peer_->id);
    }
    mesh_.links_.erase(std::ranges::find(mesh_.links_, this, [](Link& link) { return &link; }));
  }

  PeerMesh& mesh_;
  Timer hello_timer_;
  Timer connect_timer_;
  std::optional<NodeId> destination_;  // Set if this node connected.
  std::optional<Member> peer_;         // Set once the link is established.
  std::unique_ptr<Connection> connection_;
};

PeerMesh::PeerMesh(Environment environment, EventLoop& loop, PeerMeshOptions options,
                   proto::PeerHello::Channel channel, Handler& handler)
    : environment_(environment),
      loop_(loop),
      options_(std::move(options)),
      connection_options_{
          .tls = &options_.tls,
          .max_frame_size = kMaxHelloSize,
          // Firewall rules can then identify a node by its address.
          .source = Endpoint::Parse(options_.endpoints.at(environment.self.id).GetAddress(), 0),
          .user_timeout = kUserTimeout,
          .is_peer_link = true},
      handler_(handler) {
  hello_.set_min_protocol_version(ToInteger(options_.versions.min));
  hello_.set_max_protocol_version(ToInteger(options_.versions.max));
  hello_.set_cluster_name(options_.cluster_name);
  hello_.set_channel(channel);
  hello_.set_incarnation(ToInteger(environment.self.incarnation));
}

PeerMesh::~PeerMesh() = default;

Result<void, std::string> PeerMesh::Start() {
  auto listener =
      Listener::Listen(loop_, options_.endpoints.at(environment_.self.id),
                       [this](UniqueDescriptor socket) { AcceptConnection(std::move(socket)); });
  if (!listener) return Fail(listener.error());
  listener_ = std::move(*listener);
  for (const auto& [id, endpoint] : options_.endpoints) {
    if (id < environment_.self.id) ConnectToPeer(id);
  }
  return {};
}

void PeerMesh::AddPeer(NodeId peer, const Endpoint& endpoint) {
  options_.endpoints.emplace(peer, endpoint);
  if (peer < environment_.self.id) ConnectToPeer(peer);
}

void PeerMesh::SetRevokedPeers(const std::set<NodeId>& peers) {
  revoked_peers_ = peers;
  for (const NodeId peer : peers) ResetConnection(peer);
}

Connection* PeerMesh::FindConnection(NodeId peer) const {
  const auto entry = established_links_.find(peer);
  return entry == established_links_.end() ? nullptr : entry->second->GetConnection();
}

Connection* PeerMesh::FindConnection(Member peer) const {
  const auto entry = established_links_.find(peer.id);
  if (entry == established_links_.end() || entry->second->GetPeer() != peer) return nullptr;
  return entry->second->GetConnection();
}

void PeerMesh::ResetConnection(NodeId peer) {
  const auto entry = established_links_.find(peer);
  if (entry != established_links_.end()) entry->second->Reset();
}

void PeerMesh::AcceptConnection(UniqueDescriptor socket) {
  // Anyone can connect, so the oldest unidentified connection is closed at the limit.
  if (std::cmp_greater_equal(std::ranges::count_if(links_, &Link::IsUnidentified),
                             options_.endpoints.size() + kSpareConnectionCount)) {
    links_.erase(std::ranges::find_if(links_, &Link::IsUnidentified));
  }
  links_.emplace_back(*this, std::move(socket));
}

void PeerMesh::ConnectToPeer(NodeId peer) { links_.emplace_back(*this, peer); }

void PeerMesh::LogRejection(const Endpoint& remote, const std::string& cause) {
  environment_.counters.Increment("transport.connection_rejected");
  if (loop_.GetTime() < next_rejection_log_time_) return;
  next_rejection_log_time_ = loop_.GetTime() + kRejectionLogInterval;
  environment_.logger.warn("no connection to the peer at {}: {}", remote.ToString(), cause);
}

}  // namespace godwit::platform
