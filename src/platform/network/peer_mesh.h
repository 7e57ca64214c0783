#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster_log/cluster_version.h"
#include "effects/environment.h"
#include "godwit/proto/transport.pb.h"
#include "platform/network/connection.h"
#include "platform/network/listener.h"

namespace godwit::platform {

struct PeerMeshOptions {
  std::string cluster_name;
  TlsContext tls;                        // From TlsContext::CreateForPeer.
  std::map<NodeId, Endpoint> endpoints;  // Of every node, including this one.
  // Nodes connect if their ranges overlap.
  cluster_log::ClusterVersionRange versions = cluster_log::GetSupportedVersions();
};

// Keeps one mutually authenticated connection to every other node, and identifies the incarnation
// at its other end. The node with the higher ID connects, and reconnects after a failure.
class PeerMesh {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // `connection` replaces any earlier connection to that node.
    virtual void HandleConnected(Member peer, Connection& connection) = 0;
    // Returns false if the frame is malformed, which closes the connection.
    virtual bool HandleFrame(Member peer, std::string_view payload) = 0;
    virtual void HandleDisconnected(NodeId /*peer*/) {}
  };

  // `environment` belongs to `loop`.
  PeerMesh(Environment environment, EventLoop& loop, PeerMeshOptions options,
           proto::PeerHello::Channel channel, Handler& handler);
  ~PeerMesh();

  // Listens on this node's endpoint and starts to connect.
  Result<void, std::string> Start();

  const std::map<NodeId, Endpoint>& GetEndpoints() const { return options_.endpoints; }

  // Requires: Start has run, and `peer` is new.
  void AddPeer(NodeId peer, const Endpoint& endpoint);

  // Closes and refuses the connections of `peers`, whose certificates are still valid.
  void SetRevokedPeers(const std::set<NodeId>& peers);

  // Both return null while there is no connection. The pointer is valid in the current callback.
  Connection* FindConnection(NodeId peer) const;
  Connection* FindConnection(Member peer) const;

  // Closes the connection to `peer`, if there is one. It is then replaced as after a failure.
  void ResetConnection(NodeId peer);

 private:
  class Link;

  void AcceptConnection(UniqueDescriptor socket);
  void ConnectToPeer(NodeId peer);
  void LogRejection(const Endpoint& remote, const std::string& cause);

  Environment environment_;
  EventLoop& loop_;
  PeerMeshOptions options_;
  ConnectionOptions connection_options_;
  proto::PeerHello hello_;
  Handler& handler_;
  std::unique_ptr<Listener> listener_;
  std::list<Link> links_;
  boost::unordered_flat_map<NodeId, Link*> established_links_;
  std::map<NodeId, Timer> reconnect_timers_;
  std::map<NodeId, int> quick_attempt_counts_;  // Those that remain.
  std::set<NodeId> revoked_peers_;
  Time next_rejection_log_time_;
};

}  // namespace godwit::platform
