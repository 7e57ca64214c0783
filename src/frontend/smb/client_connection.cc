#include "frontend/smb/client_connection.h"

#include "frontend/smb/compound.h"
#include "platform/tls/random.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::size_t kMaxFrameSize = std::size_t{2} * kMaxPayloadSize;
// Enough to overlap storage with the network. More buffers only cost cache misses and page faults.
constexpr sessions::Limits kFrameLimits{.max_request_bytes = std::size_t{3} * kMaxPayloadSize};

}  // namespace

ClientConnection::ClientConnection(ServerContext& server, ConnectionId id,
                                   TransportFactory create_transport)
    : server_(server),
      id_(id),
      transport_(create_transport(*this)),
      attachment_{.link = this,
                  .client_address = transport_->GetRemoteEndpoint().ToString(),
                  .server_address = transport_->GetLocalEndpoint().ToString(),
                  .is_transferable = false},
      authentication_timer_(server.environment.scheduler),
      negotiation_(server.options),
      budget_(kFrameLimits) {
  server_.unauthenticated_ids.insert(id_);
  transport_->SetMaxFrameSize(server_.options.max_unauthenticated_frame_size);
  authentication_timer_.Start(server_.options.authentication_timeout, [this] {
    server_.environment.counters.Increment("smb.authentication_timeouts");
    Reset();
  });
}

SmbSessionPointer ClientConnection::AddSession() {
  // An unauthenticated client can make each unfinished logon retain one frame.
  constexpr std::size_t kMaxUnauthenticatedSessionCount = 4;
  boost::unordered::erase_if(sessions_, [](const auto& entry) {
    return entry.second->core && !entry.second->IsEstablished();
  });
  if (sessions_.size() >= (authentication_timer_.IsPending() ? kMaxUnauthenticatedSessionCount
                                                             : server_.options.max_session_count)) {
    return nullptr;
  }
  SmbSessionPointer session(new SmbSession(server_.environment.scheduler));
  session->id = ToInteger(server_.sessions.GenerateSessionId());
  session->preauth_hash = negotiation_.GetPreauthHash();
  sessions_.emplace(session->id, session);
  return session;
}

SmbSessionPointer ClientConnection::FindSession(std::uint64_t session_id) const {
  const auto entry = sessions_.find(session_id);
  return entry == sessions_.end() ? nullptr : entry->second;
}

Task<Status> ClientConnection::EndSession(SmbSessionPointer session) {
  sessions_.erase(session->id);
  if (!session->core) co_return Status::kSuccess;
  co_return co_await server_.sessions.EndSession(session->core);
}

void ClientConnection::MarkAuthenticated() {
  if (!transport_) return;
  server_.unauthenticated_ids.erase(id_);
  authentication_timer_.Cancel();
  transport_->SetMaxFrameSize(kMaxFrameSize);
}

void ClientConnection::CancelRequest(std::uint64_t message_id) {
  for (const auto& [id, session] : sessions_) {
    if (session->core) session->core->CancelLock(sessions::RequestId{message_id});
  }
}

void ClientConnection::ReserveBudget(std::size_t byte_count) {
  budget_.AddRequest(byte_count);
  UpdateFlowControl();
}

void ClientConnection::ReleaseBudget(std::size_t byte_count) {
  budget_.RemoveRequest(byte_count);
  UpdateFlowControl();
}

void ClientConnection::SendFrame(std::string_view messages, MessageCipher* cipher) {
  if (!transport_) return;
  if (cipher == nullptr) return SendResponse(messages, {});
  cipher->EncryptFrame(messages,
                       transport_->AllocateFrame(sizeof(TransformHeader) + messages.size()));
}

void ClientConnection::Reset() {
  if (!transport_) return;
  const ClientConnectionPointer self(this);
  std::exchange(transport_, nullptr)->Abort();
  authentication_timer_.Cancel();
  server_.unauthenticated_ids.erase(id_);
  server_.connections.erase(id_);
  for (const auto& [id, session] : std::exchange(sessions_, {})) {
    // The session manager is already ending a session that has no link.
    if (session->core && session->core->GetAttachment().link != nullptr) {
      server_.sessions.AbandonSession(*session->core);
    }
  }
}

void ClientConnection::ResetAfterProtocolError(std::string_view cause) {
  server_.environment.counters.Increment("smb.protocol_errors");
  server_.environment.logger.debug("reset the SMB connection of client={}: {}",
                                   attachment_.client_address, cause);
  Reset();
}

void ClientConnection::HandleFrame(std::string_view payload) {
  server_.requests.Spawn(ServeFrame(this, payload));
}

void ClientConnection::HandleClosed(const platform::CloseReason& reason) {
  if (reason.kind == platform::CloseReason::Kind::kProtocolError) {
    ResetAfterProtocolError(reason.message);
  } else {
    Reset();
  }
}

void ClientConnection::SendResponse(std::string_view head, std::string_view tail) {
  transport_->SendFrame(head, tail);
}

void ClientConnection::UpdateFlowControl() {
  if (!transport_) return;
  const std::size_t unsent_count = transport_->GetUnsentByteCount();
  // An unauthenticated connection has one frame in progress, so the logon failure delay limits it.
  const bool is_congested =
      authentication_timer_.IsPending()
          ? !budget_.IsUnused() || unsent_count > server_.options.max_unauthenticated_frame_size
          : budget_.IsExhausted() || unsent_count > server_.options.max_unsent_bytes;
  if (is_congested) {
    transport_->PauseReading();
  } else {
    transport_->ResumeReading();
  }
}

}  // namespace godwit::frontend::smb
