#pragma once

#include <memory>
#include <string_view>

#include "godwit/proto/client.pb.h"
#include "platform/network/connection.h"
#include "platform/network/listener.h"

namespace godwit::client {

// A connection to one node, which carries requests and responses. Internal to the library.
// The destructor closes it in an orderly way, which ends the session that is on it.
class Channel final : private platform::Connection::Handler {
 public:
  // Both methods may destroy the channel.
  class Receiver {
   public:
    virtual ~Receiver() = default;

    virtual void HandleResponse(proto::Response& response) = 0;
    virtual void HandleClosed(const platform::CloseReason& reason) = 0;
  };

  Channel(platform::EventLoop& loop, const platform::TlsContext& tls,
          const platform::Endpoint& address, Receiver& receiver);

  const platform::Endpoint& GetAddress() const { return address_; }
  bool HasReachedHost() const { return has_reached_host_; }
  bool IsHostAnswering() const { return connection_->IsPeerHostAnswering(); }
  void SetReceiver(Receiver& receiver) { receiver_ = &receiver; }

  // Listens until the channel is destroyed; see NegotiateRequest.probe_port. Returns the port, or
  // zero if the host has none to spare.
  std::uint16_t OpenProbePort();

  // `data` is sent as Request.data.
  void SendRequest(const proto::Request& request, std::string_view data = {});
  // Resets the connection, which leaves its session resumable.
  void Abort() { connection_->Abort(); }
  void SetResetAtExit(bool should_reset) { connection_->SetResetAtExit(should_reset); }

 private:
  void HandleTcpConnected() override { has_reached_host_ = true; }
  void HandleFrame(std::string_view payload) override;
  void HandleClosed(const platform::CloseReason& reason) override;

  platform::EventLoop& loop_;
  platform::Endpoint address_;
  Receiver* receiver_;
  bool has_reached_host_ = false;
  std::unique_ptr<platform::Connection> connection_;
  std::shared_ptr<platform::Listener> probe_listener_;
};

}  // namespace godwit::client
