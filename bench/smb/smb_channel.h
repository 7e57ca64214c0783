#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "bench/smb/ntlm_client.h"
#include "bench/smb/smb_compound.h"
#include "effects/wait_queue.h"
#include "frontend/smb/authentication/negotiation.h"
#include "frontend/smb/leases.h"
#include "frontend/smb/wire/message_protection.h"
#include "platform/network/connection.h"

namespace godwit::bench {

// An SMB connection with one session and one tree. A user's session is SMB 3.1.1 with AES-128-GCM.
// A guest has no key, and uses SMB 2.1. Any number of tasks can have requests in progress; the
// channel must outlive them. Once the connection is closed, every request gets kSessionLost. A
// malformed response, or one that is not authentic, aborts. It acknowledges lease breaks at once.
class SmbChannel final : private platform::Connection::Handler {
 public:
  // Receives the header of each response with kPending.
  using InterimHandler = Function<void(const smb::Header&)>;
  using ConnectionFactory =
      absl::FunctionRef<std::unique_ptr<platform::Connection>(platform::Connection::Handler&)>;

  SmbChannel(Scheduler& scheduler, ConnectionFactory create_connection);
  // Connects over TCP.
  SmbChannel(platform::EventLoop& loop, const platform::Endpoint& server,
             const platform::ConnectionOptions& options = {});

  // Makes this a new connection of the client of `previous`. Precedes ConnectShare.
  void ContinueClient(const SmbChannel& previous) {
    client_guid_ = previous.client_guid_;
    previous_session_id_ = previous.session_id_;
  }
  // Negotiates, logs on and connects to `share`. Precedes every other request.
  Task<Status> ConnectShare(SmbCredentials credentials, std::string_view share);

  // Replaces ConnectShare, and makes this a further channel of the user's session and tree at
  // `first`, which can belong to another thread. Each channel has its own `channel_index`.
  Task<Status> BindSession(SmbCredentials credentials, const SmbChannel& first,
                           std::uint16_t channel_index);

  // Sends the compound when the task starts, or as soon as there are enough credits.
  Task<SmbResponses> ExecuteCompound(SmbCompound compound,
                                     InterimHandler interim_handler = nullptr);
  // Ends the request to which `interim_header` belongs, unless it has ended already.
  void CancelRequest(const smb::Header& interim_header);

  std::uint32_t GetBreakCount() const { return break_count_; }
  bool IsClosed() const { return is_closed_; }
  // Resets the connection.
  void Close();

  // These four serve a caller that has one request in progress.
  Task<Status> ExecuteRequest(smb::Command command, const smb::WireStructure auto& body,
                              std::string_view payload = {}, Callback interim_handler = nullptr) {
    return ExecuteAndStore(SmbCompound(command, body, payload), std::move(interim_handler));
  }
  // Requires: the caller is an `interim_handler`.
  void CancelRequest() { CancelRequest(latest_header_); }
  // The latest response, including its header.
  std::string_view GetResponse() const { return response_.message; }
  template <smb::WireStructure Body>
  Body GetResponseBody() const {
    return response_.GetBody<Body>();
  }

 private:
  struct Keys {
    std::string signing;
    std::string encryption;
    std::string decryption;
  };

  struct PendingCompound : boost::intrusive::list_base_hook<
                               boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit PendingCompound(Scheduler& scheduler) : completion(scheduler) {}

    boost::container::small_vector<std::uint64_t, 3> message_ids;
    SmbResponses responses;
    std::size_t response_count = 0;
    InterimHandler interim_handler;
    WaitQueue completion;
  };

  void HandleFrame(std::string_view payload) override;
  void HandleClosed(const platform::CloseReason& reason) override;
  void HandleResponse(const smb::Header& header, std::string_view message);
  void HandleLeaseBreak(std::string_view message);
  Task<> AcknowledgeBreak(smb::LeaseBreakNotification notification);

  Task<Status> ExecuteAndStore(SmbCompound compound, Callback interim_handler);
  Task<Status> Negotiate(bool is_guest);
  // Returns the keys that the logon yields, which are empty for a guest.
  Task<Result<Keys>> LogOn(SmbCredentials credentials);
  Task<Status> SendToken(std::string_view token);
  void SendFrame(std::string_view plaintext);

  Scheduler& scheduler_;
  std::unique_ptr<platform::Connection> connection_;
  bool is_closed_ = false;
  std::optional<smb::PreauthHash> preauth_hash_;      // Exists during a user's logon.
  std::optional<smb::MessageSigner> binding_signer_;  // Exists during a binding.
  Keys keys_;                                         // Of the session's first channel.
  std::optional<smb::MessageCipher> cipher_;
  smb::Guid client_guid_;
  smb::Le64 previous_session_id_ = 0;
  smb::Le64 session_id_ = 0;
  smb::Le32 tree_id_ = 0;
  std::uint64_t next_message_id_ = 0;
  std::size_t credit_count_ = 1;
  std::uint32_t break_count_ = 0;
  WaitQueue credit_arrival_;
  boost::intrusive::list<PendingCompound, boost::intrusive::constant_time_size<false>> pending_;
  smb::Header latest_header_{};
  SmbResponse response_;
  TaskScope acknowledgements_;
};

}  // namespace godwit::bench
