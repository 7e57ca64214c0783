#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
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

// One client's connection: its sessions, credits and flow control. A session ends with it, unless
// that has another channel.
// Requests in progress keep the object alive, and may call every method after the socket is closed.
class ClientConnection final
    : public boost::intrusive_ref_counter<ClientConnection, boost::thread_unsafe_counter>,
      public boost::intrusive::list_base_hook<
          boost::intrusive::link_mode<boost::intrusive::auto_unlink>>,
      private Transport::Handler {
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
  // It has no link; see ChannelSet::MakeAttachment.
  const sessions::Attachment& GetAttachment() const { return attachment_; }
  const std::string& GetLocalAddress() const { return local_address_; }
  FrameGate& GetFrameGate() { return frame_gate_; }
  bool HasAuthenticated() const { return has_authenticated_; }
  bool IsOpen() const { return transport_ != nullptr && close_callbacks_.empty(); }
  bool CanDropFrames() const { return frame_gate_.CanDropFrames(); }
  bool HoldsFrames() const { return request_gate_.IsHolding() || frame_gate_.HasHeldFrames(); }
  // Returns true if the node keeps a frame of the client from starting, or from arriving.
  bool DelaysFrames() const { return HoldsFrames() || is_frame_deferred_; }
  // Returns true if all of its sessions would continue without it.
  bool IsRedundant() const;
  // Returns true if it has sessions, which would all continue without it outside a move.
  bool IsSpareChannel() const;
  // Returns true if its socket has failed during a move, whose outcome decides which node ends it.
  bool IsLost() const { return is_lost_; }

  std::unique_ptr<Authenticator> CreateAuthenticator() const;
  // Returns null at the limit.
  SmbSessionPointer AddSession();
  // Makes this connection a channel of `session`. Returns false at a limit.
  bool BindSession(SmbSession& session, KeyMaterial signing_material);
  // By session ID, between two steps.
  std::map<std::uint64_t, Binding>& GetBindings() { return bindings_; }
  SmbSessionPointer FindSession(std::uint64_t session_id) const;
  std::vector<SessionId> ListEstablishedSessions() const;
  // Returns that of the frame's session, or else of the first user, or else null.
  const sessions::UserQueuePointer& FindUserQueue(const RequestFrame& frame) const;
  // Returns the first error of closing a handle.
  Task<Status> EndSession(SmbSessionPointer session);
  // Requires: `session` has key material.
  void AddKeys(const SmbSession& session);
  // Removes the limits of an unauthenticated connection. Its buffers count against its first user.
  void MarkAuthenticated(const sessions::User& user);
  // An AsyncId is the MessageId XOR a random value of this connection, so that a CANCEL for a
  // request of a lost connection matches no request. This function converts in both directions.
  std::uint64_t ConvertAsyncId(std::uint64_t id) const { return id ^ async_id_mask_; }
  // The result differs from those of the session's other channels, and keeps the order of the IDs.
  sessions::RequestId GetRequestId(std::uint64_t message_id) const {
    return sessions::RequestId{message_id + async_id_mask_ / 2};
  }
  void CancelRequest(std::uint64_t message_id);
  void CancelRequests();
  // Runs the request's CancelScope, if it has one, without making it IsCancelled.
  void InterruptRequest(std::uint64_t message_id);
  // From the arrival of a request that can wait to its response, a CANCEL for it is remembered.
  void AddCancellableRequest(std::uint64_t message_id) { cancel_flags_.emplace(message_id, false); }
  void RemoveCancellableRequest(std::uint64_t message_id) { cancel_flags_.erase(message_id); }
  bool IsCancelled(std::uint64_t message_id) const;

  // See Transport::SendResponses.
  void SendResponses(std::span<char> messages, std::uint64_t encrypting_session_id);
  // The same without a copy.
  void SendResponses(Buffer&& messages, std::uint64_t encrypting_session_id);
  void SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                      const records::LeaseBreak& notification);
  // Until the break of the handle's lease ends, frames are exempt from their rate limit.
  void AwaitBreak(SessionId session_id, sessions::HandleId handle_id);
  void SendUnsentGrants();
  // Returns about the most output that its client has not acknowledged, and starts a measurement
  // that lowers the next result.
  std::size_t EstimateUndeliveredBytes();
  // See platform::Connection::ExpectAcknowledgement.
  void ExpectAcknowledgement(std::chrono::seconds timeout);
  void UpdateFlowControl();
  void HandleSessionEnd();

  // See sessions::ClientLink::HandleDrained.
  void CloseAfterResponses(Callback on_closed);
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
  std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit) override;
  void HandleClosed(std::string_view protocol_error) override;

  // Shared with the I/O loop.
  struct Delivery {
    std::atomic<std::uint64_t> byte_count = 0;  // Those of `sent_byte_count_` that have arrived.
    std::atomic<bool> is_measuring = false;
  };

  bool CanAddSession();
  bool HasAwaitedBreak();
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
  std::unique_ptr<Transport> transport_;   // Null after Reset.
  std::vector<Callback> close_callbacks_;  // From CloseAfterResponses or Detach to Reset.
  sessions::Attachment attachment_;
  const std::string local_address_ = sessions::GetHost(attachment_.server_address);
  sessions::RequestGate request_gate_;  // Each frame passes it before `frame_gate_`.
  FrameGate frame_gate_;
  bool has_authenticated_ = false;
  Timer reset_timer_;  // Pending without an authenticated session, or after an overflow or a drain.
  bool has_overflowed_ = false;
  bool is_frame_deferred_ = false;  // It waits for memory.
  bool is_lost_ = false;
  std::shared_ptr<ReconnectionState> reconnection_state_;
  Negotiation negotiation_;
  CreditWindow credit_window_;
  std::uint64_t async_id_mask_ = platform::GenerateRandomInteger();
  sessions::RequestWindow request_window_;
  boost::unordered_flat_map<std::uint64_t, SmbSessionPointer> sessions_;
  std::map<std::uint64_t, Binding> bindings_;
  boost::unordered_flat_map<std::uint64_t, Callback> cancel_callbacks_;  // By MessageId.
  boost::unordered_flat_map<std::uint64_t, bool> cancel_flags_;          // Likewise.
  boost::intrusive::list<UnsentGrant, boost::intrusive::constant_time_size<false>> unsent_grants_;
  std::uint32_t change_count_ = 0;  // Of the ChangeScopes.
  std::vector<std::string> deferred_breaks_;
  Timer break_timer_;
  std::uint64_t sent_byte_count_ = 0;
  std::shared_ptr<Delivery> delivery_ = std::make_shared<Delivery>();
  std::set<std::pair<SessionId, sessions::HandleId>> awaited_breaks_;  // Some may have ended.
};

using ClientConnectionPointer = boost::intrusive_ptr<ClientConnection>;

// What the connections of one server share.
struct ServerContext {
  sessions::SessionManager& sessions;
  Options options;
  Environment environment = sessions.GetEnvironment();
  CachedWrites cached_writes{environment.scheduler};  // It outlives `requests`.
  boost::unordered_flat_map<ConnectionId, ClientConnectionPointer> connections;
  // The closed connections that a session has outlived, while their requests are in progress.
  boost::intrusive::list<ClientConnection, boost::intrusive::constant_time_size<false>>
      lost_channels;
  absl::btree_set<ConnectionId> unauthenticated_ids;
  boost::unordered_flat_map<std::size_t, LatencyHistogram*> latency_histograms;  // By command.
  TaskScope requests;
};

}  // namespace godwit::frontend::smb
