#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include <absl/container/btree_set.h>

#include "frontend/smb/credit_window.h"
#include "frontend/smb/smb_session.h"
#include "platform/network/connection.h"
#include "sessions/session_manager.h"

namespace godwit::frontend::smb {

struct ServerContext;

enum class ConnectionId : std::uint64_t {};  // In the order of acceptance.

using TransportFactory =
    Function<std::unique_ptr<platform::Connection>(platform::Connection::Handler&)>;

// One client's connection: its sessions, credits and flow control. The sessions end with it.
// Requests in progress keep the object alive, and may call every method after the socket is closed.
class ClientConnection final
    : public boost::intrusive_ref_counter<ClientConnection, boost::thread_unsafe_counter>,
      private platform::Connection::Handler,
      private sessions::ClientLink {
 public:
  ClientConnection(ServerContext& server, ConnectionId id, TransportFactory create_transport);

  ServerContext& GetServer() const { return server_; }
  Negotiation& GetNegotiation() { return negotiation_; }
  CreditWindow& GetCreditWindow() { return credit_window_; }
  const sessions::Attachment& GetAttachment() const { return attachment_; }
  bool IsOpen() const { return transport_ != nullptr; }

  // Returns null at the limit.
  SmbSessionPointer AddSession();
  SmbSessionPointer FindSession(std::uint64_t session_id) const;
  // Returns the first error of closing a handle.
  Task<Status> EndSession(SmbSessionPointer session);
  // Removes the limits of an unauthenticated connection.
  void MarkAuthenticated();
  // An AsyncId is the MessageId XOR a random value of this connection, so that a CANCEL for a
  // request of a lost connection matches no request. This function converts in both directions.
  std::uint64_t ConvertAsyncId(std::uint64_t id) const { return id ^ async_id_mask_; }
  void CancelRequest(std::uint64_t message_id);

  // Counts the frames in progress and their buffers; reading stops at a limit.
  void ReserveBudget(std::size_t byte_count);
  void ReleaseBudget(std::size_t byte_count);

  // Encrypts `messages` unless `cipher` is null.
  void SendFrame(std::string_view messages, MessageCipher* cipher);

  // Both may destroy this object.
  void Reset();
  void ResetAfterProtocolError(std::string_view cause);

 private:
  void HandleFrame(std::string_view payload) override;
  void HandleDrained() override { UpdateFlowControl(); }
  void HandleClosed(const platform::CloseReason& reason) override;
  void SendResponse(std::string_view head, std::string_view tail) override;
  void HandleDetached() override { Reset(); }

  void UpdateFlowControl();

  ServerContext& server_;
  ConnectionId id_;
  std::unique_ptr<platform::Connection> transport_;
  sessions::Attachment attachment_;
  Timer authentication_timer_;  // Pending while the connection is unauthenticated.
  Negotiation negotiation_;
  CreditWindow credit_window_;
  const std::uint64_t async_id_mask_ = platform::GenerateRandomInteger();
  sessions::RequestBudget budget_;
  boost::unordered_flat_map<std::uint64_t, SmbSessionPointer> sessions_;
};

using ClientConnectionPointer = boost::intrusive_ptr<ClientConnection>;

// What the connections of one server share.
struct ServerContext {
  sessions::SessionManager& sessions;
  CredentialLookup find_credential;
  Options options;
  Environment environment = sessions.GetEnvironment();
  boost::unordered_flat_map<ConnectionId, ClientConnectionPointer> connections;
  absl::btree_set<ConnectionId> unauthenticated_ids;
  boost::unordered_flat_map<std::size_t, LatencyHistogram*> latency_histograms;  // By command.
  TaskScope requests;
};

}  // namespace godwit::frontend::smb
