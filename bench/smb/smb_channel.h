#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "bench/smb/ntlm_client.h"
#include "effects/wait_queue.h"
#include "frontend/smb/message_protection.h"
#include "platform/network/connection.h"

namespace godwit::bench {

namespace smb = frontend::smb;

// An SMB 2.1 connection with one session, one tree and one request in progress. Once the connection
// is closed, every request gets kSessionLost. A malformed or wrongly signed response aborts.
class SmbChannel final : private platform::Connection::Handler {
 public:
  SmbChannel(platform::EventLoop& loop, const platform::Endpoint& server,
             const platform::ConnectionOptions& options = {});

  // Negotiates, logs on and connects to `share`. A user's later messages are signed.
  Task<Status> ConnectShare(SmbCredentials credentials, std::string_view share);

  // Sends the request before it returns. `interim_handler` runs if the server answers kPending.
  Task<Status> ExecuteRequest(smb::Command command, const smb::WireStructure auto& body,
                              std::string_view payload = {}, Callback interim_handler = nullptr) {
    interim_handler_ = std::move(interim_handler);
    SendMessage(CreateHeader(command, next_message_id_++), smb::GetBytes(body), payload);
    return ReceiveStatus();
  }

  // Requires: the caller is an `interim_handler`.
  void CancelRequest();

  // The latest response, including its header.
  std::string_view GetResponse() const { return response_; }
  template <smb::WireStructure Body>
  Body GetResponseBody() const {
    return smb::ReadStructure<Body>(response_, sizeof(smb::Header)).value();
  }

 private:
  void HandleFrame(std::string_view payload) override;
  void HandleClosed(const platform::CloseReason& reason) override;

  Task<Status> LogOn(SmbCredentials credentials);
  Task<Status> SendToken(std::string_view token);
  smb::Header CreateHeader(smb::Command command, std::uint64_t message_id) const;
  void SendMessage(const smb::Header& header, std::string_view body, std::string_view payload);
  Task<Status> ReceiveStatus();

  std::unique_ptr<platform::Connection> connection_;
  std::optional<smb::MessageSigner> signer_;
  std::uint64_t next_message_id_ = 0;
  smb::Le32 tree_id_ = 0;
  smb::Header response_header_{};
  std::string response_;
  bool is_awaiting_response_ = false;
  bool is_closed_ = false;
  Callback interim_handler_;
  WaitQueue response_arrival_;
};

}  // namespace godwit::bench
