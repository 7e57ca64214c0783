#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include <absl/container/btree_map.h>

#include "frontend/smb/frame_gate.h"
#include "frontend/smb/linux_client/cached_writes.h"
#include "frontend/smb/linux_client/reconnection_state.h"
#include "frontend/smb/smb_session.h"
#include "frontend/smb/wire/credit_window.h"
#include "frontend/smb/wire/transport.h"
#include "sessions/session_manager.h"

namespace godwit::frontend::smb {

struct ServerContext;

enum class ConnectionId : std::uint64_t {};  // In the order of acceptance.

// One client's connection: its sessions, credits and flow control. The sessions end with it.
// Requests in progress keep the object alive, and may call every method after the socket is closed.
class ClientConnection final
    : public boost::intrusive_ref_counter<ClientConnection, boost::thread_unsafe_counter>,
      private Transport::Handler,
      private sessions::ClientLink {
 public:
  // While it exists, a CANCEL for `message_id` calls `cancel`. An earlier one does so at once.
  class CancelScope {
   public:
    CancelScope(ClientConnection& connection, std::uint64_t message_id, Callback cancel)
        : connection_(connection), message_id_(message_id) {
      if (connection_.IsCancelled(message_id)) cancel();
      connection_.cancel_callbacks_.emplace(message_id, std::move(cancel));
    }
    CancelScope(const CancelScope&) = delete;
    CancelScope& operator=(const CancelScope&) = delete;
    ~CancelScope() { connection_.cancel_callbacks_.erase(message_id_); }

   private:
    ClientConnection& connection_;
    std::uint64_t message_id_;
  };

  // While it exists, a break notification first calls `send_responses`, because a client cannot
  // handle the break of a lease that it does not know. So does a forced drain, which keeps locks.
  class UnsentGrant : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    UnsentGrant(ClientConnection& connection, Callback send_responses)
        : send_responses_(std::move(send_responses)) {
      connection.unsent_grants_.push_back(*this);
    }

   private:
    friend class ClientConnection;

    Callback send_responses_;
  };

  // For a request that can change a directory. As in Windows, the breaks of this connection's
  // directory leases then follow its response.
  class ChangeScope {
   public:
    explicit ChangeScope(ClientConnection& connection) : connection_(connection) {
      ++connection_.change_count_;
    }
    ChangeScope(const ChangeScope&) = delete;
    ChangeScope& operator=(const ChangeScope&) = delete;
    ~ChangeScope() {
      --connection_.change_count_;
      if (!connection_.deferred_breaks_.empty()) connection_.ScheduleDeferredBreaks(Duration());
    }

   private:
    ClientConnection& connection_;
  };

  // With `imported_keys`, ConnectionState::Import follows.
  ClientConnection(ServerContext& server, ConnectionId id, SocketFactory create_socket,
                   std::unique_ptr<FrameCodec> imported_keys = nullptr);

  ServerContext& GetServer() const { return server_; }
  Negotiation& GetNegotiation() { return negotiation_; }
  CreditWindow& GetCreditWindow() { return credit_window_; }
  sessions::RequestWindow& GetRequestWindow() { return request_window_; }
  const sessions::Attachment& GetAttachment() const { return attachment_; }
  const std::string& GetLocalAddress() const { return local_address_; }
  FrameGate& GetFrameGate() { return frame_gate_; }
  bool HasAuthenticated() const { return has_authenticated_; }
  bool IsOpen() const { return transport_ != nullptr && !on_closed_; }

  // Returns null at the limit.
  SmbSessionPointer AddSession();
  SmbSessionPointer FindSession(std::uint64_t session_id) const;
  // Returns that of the frame's session, or else of the first user, or else null.
  const sessions::UserQueuePointer& FindUserQueue(const RequestFrame& frame) const;
  // Returns the first error of closing a handle.
  Task<Status> EndSession(SmbSessionPointer session);
  void AddKeys(SmbSession& session, KeyMaterial material);
  // Removes the limits of an unauthenticated connection. Its buffers count against its first user.
  void MarkAuthenticated(const sessions::User& user);
  // An AsyncId is the MessageId XOR a random value of this connection, so that a CANCEL for a
  // request of a lost connection matches no request. This function converts in both directions.
  std::uint64_t ConvertAsyncId(std::uint64_t id) const { return id ^ async_id_mask_; }
  void CancelRequest(std::uint64_t message_id);
  // Runs the request's CancelScope, if it has one, without making it IsCancelled.
  void InterruptRequest(std::uint64_t message_id);
  // From the arrival of a request that can wait to its response, a CANCEL for it is remembered.
  void AddCancellableRequest(std::uint64_t message_id) { cancel_flags_.emplace(message_id, false); }
  void RemoveCancellableRequest(std::uint64_t message_id) { cancel_flags_.erase(message_id); }
  bool IsCancelled(std::uint64_t message_id) const;

  ReconnectionState& GetReconnectionState() { return reconnection_state_; }

  // See Transport::SendResponses.
  void SendResponses(std::span<char> messages, std::uint64_t encrypting_session_id);
  // The same without a copy.
  void SendResponses(Buffer&& messages, std::uint64_t encrypting_session_id);
  void SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                      const records::LeaseBreak& notification) override;
  void UpdateFlowControl() override;

  // Sends nothing more, and gives its socket to `on_detached` unless that fails first. The frames
  // that were received are held by then. `on_closed` runs last, in both cases.
  void Detach(Function<void(platform::DetachedSocket)> on_detached, Callback on_closed);

  // Both may destroy this object.
  void Reset();
  void ResetAfterProtocolError(std::string_view cause);

 private:
  friend class ConnectionState;

  void HandleRequests(std::unique_ptr<RequestFrame> frame) override;
  void HandleBufferChange() override { UpdateFlowControl(); }
  void HandleClosed(std::string_view protocol_error) override;
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override { Reset(); }
  void HandleDrained(Callback on_closed) override;
  void HandleEnded() override;

  // Passes the frame that awaits its turn, if any, to `frame_gate_`.
  void ReleaseHeldFrame();
  void StartFrame(std::unique_ptr<RequestFrame> frame, std::unique_ptr<FrameProgress> progress);
  void HandleSmb1Message(std::string_view message);
  void ScheduleDeferredBreaks(Duration delay);
  void SendDeferredBreaks();
  void LimitUnauthenticatedFrames();
  void AwaitAuthentication();
  Task<> HandleAuthenticationTimeout();
  void RemoveEndedSessions();

  ServerContext& server_;
  ConnectionId id_;
  std::uint32_t move_count_;
  std::unique_ptr<Transport> transport_;  // Null after Reset.
  Callback on_closed_;                    // Set from HandleDrained or Detach to Reset.
  sessions::Attachment attachment_;
  const std::string local_address_ = sessions::GetHost(attachment_.server_address);
  sessions::RequestGate request_gate_;  // Each frame passes it before `frame_gate_`.
  FrameGate frame_gate_;
  bool has_authenticated_ = false;
  Timer reset_timer_;  // Pending without an authenticated session, or after an overflow or a drain.
  bool has_overflowed_ = false;
  ReconnectionState reconnection_state_;
  Negotiation negotiation_;
  CreditWindow credit_window_;
  std::uint64_t async_id_mask_ = platform::GenerateRandomInteger();
  sessions::RequestWindow request_window_;
  boost::unordered_flat_map<std::uint64_t, SmbSessionPointer> sessions_;
  boost::unordered_flat_map<std::uint64_t, Callback> cancel_callbacks_;  // By MessageId.
  boost::unordered_flat_map<std::uint64_t, bool> cancel_flags_;          // Likewise.
  boost::intrusive::list<UnsentGrant, boost::intrusive::constant_time_size<false>> unsent_grants_;
  std::uint32_t change_count_ = 0;  // Of the ChangeScopes.
  std::vector<std::string> deferred_breaks_;
  Timer break_timer_;
};

using ClientConnectionPointer = boost::intrusive_ptr<ClientConnection>;

// What the connections of one server share.
struct ServerContext {
  sessions::SessionManager& sessions;
  Options options;
  Environment environment = sessions.GetEnvironment();
  CachedWrites cached_writes{environment.scheduler};  // It outlives `requests`.
  boost::unordered_flat_map<ConnectionId, ClientConnectionPointer> connections;
  absl::btree_set<ConnectionId> unauthenticated_ids;
  boost::unordered_flat_map<std::size_t, LatencyHistogram*> latency_histograms;  // By command.
  TaskScope requests;
};

}  // namespace godwit::frontend::smb
