#pragma once

#include "bench/smb/smb_channel.h"
#include "client/configuration.h"
#include "fault/recorder/protocol_session.h"
#include "frontend/smb/information_classes.h"

namespace godwit::fault {

// A signed SMB 2.1 session of the configuration's user. It has no administration requests, and a
// lock with a timeout waits forever.
class SmbSession final : public ProtocolSession {
 public:
  // A `port` of 0 selects the one after the native port.
  SmbSession(platform::EventLoop& loop, const client::Configuration& configuration,
             std::string_view share, std::uint16_t port, std::optional<NodeId> node)
      : loop_(loop), configuration_(configuration), share_(share), port_(port), node_(node) {}

  Task<Answer> SendRequest(Request request) override;

 private:
  Task<Status> ExecuteOperation(Request& request, Answer& answer);
  Task<Status> ConnectShare();
  platform::Endpoint SelectServer() const;
  Task<Status> OpenFile(bench::smb::CreateRequest create, std::string path, Answer& answer);
  Task<Status> CloseFile(HandleId handle_id);
  Task<Status> ChangeLock(Request& request);
  Task<Status> ReadSlot(const Request& request, Answer& answer);
  Task<Status> WriteSlot(const Request& request);
  Task<Status> AssignName(const Request& request, bench::smb::FileClass info_class);
  Task<Status> SetTime(const Request& request);
  Task<Status> SetInformation(HandleId handle_id, bench::smb::FileClass info_class,
                              std::string_view input);
  Task<Status> StatPath(const Request& request, Answer& answer);
  Task<Status> ListDirectory(const Request& request, Answer& answer);

  platform::EventLoop& loop_;
  const client::Configuration& configuration_;
  const std::string share_;
  const std::uint16_t port_;
  const std::optional<NodeId> node_;
  std::optional<bench::SmbChannel> channel_;
  bool is_channel_busy_ = false;  // SmbChannel has one request in progress at a time.
  WaitQueue channel_release_{loop_};
};

}  // namespace godwit::fault
