#pragma once

#include <deque>
#include <list>
#include <optional>

#include "base/status.h"
#include "godwit/proto/client.pb.h"
#include "platform/network/connection.h"
#include "platform/network/listener.h"

namespace godwit::client {

// A server that answers set-up requests and echoes by itself, and leaves the others to the test.
class ScriptedNode {
 public:
  ScriptedNode(platform::EventLoop& loop, const platform::TlsContext& tls)
      : loop_(loop), tls_(tls) {
    StartListening();
  }

  void StartListening() {
    const auto accept = [this](platform::UniqueDescriptor socket) {
      Peer& peer = peers_.emplace_back(*this);
      peer.connection =
          platform::Connection::Accept(loop_, std::move(socket), {.tls = &tls_}, peer);
    };
    listener_ = platform::Listener::Listen(loop_, address_, accept).value();
    address_ = listener_->GetLocalEndpoint();
  }
  void StopListening() { listener_.reset(); }

  platform::Endpoint GetAddress() const { return address_; }
  void ResetConnection() { session_peer_->connection->Abort(); }
  void SendResponse(const proto::Response& response) {
    session_peer_->connection->SendFrame(response.SerializeAsString());
  }
  void SendStatus(const proto::Request& request, Status status, std::uint64_t sequence_number = 0) {
    proto::Response response;
    response.set_id(request.id());
    response.set_status(ToInteger(status));
    response.set_sequence_number(sequence_number);
    SendResponse(response);
  }

  std::deque<proto::Request> requests;
  Status resume_status = Status::kSuccess;
  std::optional<Status> logoff_status;
  bool is_silent = false;
  bool is_joining = false;
  bool reports_eviction = false;
  int tree_connect_count = 0;
  int resume_count = 0;
  std::uint16_t probe_port = 0;
  bool is_session_connection_closed = false;

 private:
  struct Peer : platform::Connection::Handler {
    explicit Peer(ScriptedNode& owner) : node(owner) {}

    void HandleFrame(std::string_view payload) override {
      proto::Request request;
      request.ParseFromString(std::string(payload));
      if (!node.is_silent) node.HandleRequest(*this, request);
    }
    void HandleClosed(const platform::CloseReason& /*reason*/) override {
      if (this == node.session_peer_) node.is_session_connection_closed = true;
    }

    ScriptedNode& node;
    std::unique_ptr<platform::Connection> connection;
  };

  void HandleRequest(Peer& peer, const proto::Request& request) {
    proto::Response response;
    response.set_id(request.id());
    if (request.has_session_setup() || request.has_session_resume()) {
      resume_count += request.has_session_resume() ? 1 : 0;
      response.set_status(request.has_session_resume() ? ToInteger(resume_status) : 0);
      response.set_is_node_joining(is_joining);
      response.set_is_session_node_evicted(reports_eviction);
      if (logoff_status) response.set_logoff_status(ToInteger(*logoff_status));
      response.mutable_session()->set_resume_token("token");
      if (response.status() == 0) session_peer_ = &peer;
    } else if (request.has_tree_connect()) {
      ++tree_connect_count;
    } else if (request.has_negotiate()) {
      probe_port = static_cast<std::uint16_t>(request.negotiate().probe_port());
    } else if (!request.has_echo()) {
      return requests.push_back(request);
    }
    peer.connection->SendFrame(response.SerializeAsString());
  }

  platform::EventLoop& loop_;
  platform::TlsContext tls_;
  // Not 127.0.0.1, on which another process can take the port while the node does not listen.
  platform::Endpoint address_ = *platform::Endpoint::Parse("127.0.0.77:0");
  std::list<Peer> peers_;
  Peer* session_peer_ = nullptr;
  std::unique_ptr<platform::Listener> listener_;
};

}  // namespace godwit::client
