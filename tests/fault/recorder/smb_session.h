#pragma once

#include "bench/smb/smb_channel.h"
#include "client/configuration.h"
#include "fault/recorder/protocol_session.h"

namespace godwit::fault {

// An encrypted SMB 3.1.1 session of the configuration's user. It has no administration requests,
// and a lock with a timeout waits forever.
class SmbSession final : public ProtocolSession {
 public:
  // A `port` of 0 selects the one after the native port.
  SmbSession(platform::EventLoop& loop, const client::Configuration& configuration,
             std::string_view share, std::uint16_t port, std::optional<NodeId> node)
      : loop_(loop), configuration_(configuration), share_(share), port_(port), node_(node) {}

  Task<Answer> SendRequest(Request request) override;

 private:
  Task<Status> ConnectShare();
  platform::Endpoint SelectNativeAddress();
  platform::Endpoint SelectServer();

  platform::EventLoop& loop_;
  const client::Configuration& configuration_;
  const std::string share_;
  const std::uint16_t port_;
  const std::optional<NodeId> node_;
  std::uint8_t address_index_ = 0;
  std::optional<bench::SmbChannel> channel_;
};

}  // namespace godwit::fault
