#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_set.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "frontend/native/request_decoder.h"
#include "platform/network/client_socket.h"
#include "platform/runtime/io_thread_pool.h"
#include "sessions/session_manager.h"

namespace godwit::frontend::native {

struct ServerContext;

// docs/security.md lists these for users.
struct ConnectionLimits {
  // Includes the SMB connections. At this count, a new connection replaces the oldest one without a
  // session, or is refused.
  std::size_t max_connection_count = 12'000;
  Duration authentication_timeout = 20s;
  std::size_t max_unauthenticated_frame_size = std::size_t{4} << 10;
  std::size_t max_frame_size = std::size_t{2} << 20;
  // Reading stops beyond this much unsent output, or beyond one frame of it without a session.
  std::size_t max_unsent_bytes = std::size_t{4} << 20;
};

enum class ConnectionId : std::uint64_t {};  // In the order of acceptance.

// One client's connection: negotiation, logon, flow control, and each request's path from its frame
// to its response. A request outlives its connection, and is answered on the session's current one.
class ClientConnection final
    : public boost::intrusive_ref_counter<ClientConnection, boost::thread_unsafe_counter>,
      private platform::ClientSocket::Handler,
      private sessions::ClientLink {
 public:
  ClientConnection(ServerContext& server, ConnectionId id, platform::UniqueDescriptor socket);

  // Resets the connection, and may destroy this object. Its session can be resumed.
  void Reset();

 private:
  using RequestPointer = std::unique_ptr<DecodedRequest>;

  void HandleBufferChange() override { UpdateFlowControl(); }
  std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit) override;
  void HandleClosed(const platform::CloseReason& reason) override;
  void SendResponse(std::string_view head, std::string_view tail) override;
  void HandleDetached() override;
  void UpdateFlowControl() override;
  void HandleMoved(const std::string& server_address) override;
  void RedirectClient(const std::string& server_address) override;

  void HandleFrame(RequestPointer decoded);
  void HandleRequest(RequestPointer decoded);
  // Pauses reading, and runs `handler` once the session is no longer quiesced, or has moved.
  void DeferInput(Callback handler);
  void HandleDeferredInput();
  Task<> ServeSessionRequest(RequestPointer decoded);
  Task<> ServeSetupRequest(RequestPointer decoded);
  void SendReadResponse(std::string_view head, RequestPointer decoded);

  Task<Status> RunInWindow(sessions::Session& session, Exchange& exchange,
                           std::size_t payload_size);
  Task<Status> ExecuteSetupRequest(Exchange& exchange);
  Status NegotiateVersion(Exchange& exchange);
  Task<Result<sessions::User>> Authenticate(Exchange& exchange, std::string client_address);
  Task<Result<sessions::User>> AuthenticateWithTicket(Exchange& exchange, std::string token);
  // Applies the request's Kerberos token, which a session with an expired ticket requires.
  Task<Status> RenewTicket(Exchange& exchange, sessions::SessionPointer session);
  Task<Status> StartSession(Exchange& exchange);
  Task<Status> ResumeSession(Exchange& exchange);
  Task<> LogOff(Exchange& exchange);
  void HandleRequestDuringLogoff(RequestPointer decoded);

  sessions::Attachment MakeAttachment();
  void BindSession(sessions::SessionPointer session, Exchange& exchange);
  void AwaitAuthentication();
  Task<> HandleAuthenticationTimeout();
  void RepeatResponses();
  void EndSessionAfterOverflow();
  void ResetAfterProtocolError(std::string_view cause);
  // Closes the socket, and may destroy this object.
  void Close();

  ServerContext& server_;
  ConnectionId id_;
  platform::ClientSocket::Pointer transport_;  // Null after Close.
  sessions::SessionPointer session_;
  // Set once the session has moved away, until the client disconnects. Its charge stays too.
  sessions::SessionPointer moved_session_;
  Timer close_timer_;  // Pending without a session, and after an overflow of the buffers.
  const std::string client_address_;
  sessions::RequestGate request_gate_;
  RequestPointer request_after_logoff_;
  Callback deferred_input_;
  Timer deferred_input_timer_;
  std::uint16_t probe_port_ = 0;
  bool is_negotiated_ = false;
  bool is_logging_off_ = false;
  bool has_overflowed_ = false;
  bool is_changing_session_ = false;    // No other request starts meanwhile.
  bool is_resume_unconfirmed_ = false;  // The client has sent nothing since its resume.
  bool is_redirected_ = false;          // The client's close is then no logoff.
};

using ClientConnectionPointer = boost::intrusive_ptr<ClientConnection>;

// What the connections of one server share.
struct ServerContext {
  platform::EventLoop& loop;
  platform::IoThreadPool& io_threads;
  const platform::TlsContext& tls;
  sessions::SessionManager& sessions;
  platform::ConnectionRegistry& registry;
  ConnectionLimits limits;
  boost::unordered_flat_map<ConnectionId, ClientConnectionPointer> connections;
  absl::btree_set<ConnectionId> unauthenticated_ids;
  boost::unordered_flat_map<int, LatencyHistogram*> latency_histograms;  // By operation.
  // The statuses of the latest logoffs by resume token, for a client that has missed the response.
  // One that is in progress has none.
  boost::unordered_flat_map<std::string, std::optional<Status>> logoff_statuses;
  std::deque<std::string> logoff_order;
  std::string encoding_buffer;
  TaskScope requests;
};

}  // namespace godwit::frontend::native
