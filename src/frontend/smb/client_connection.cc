#include "frontend/smb/client_connection.h"

#include <algorithm>

#include "files/handles/handle.h"
#include "frontend/smb/compound.h"
#include "frontend/smb/leases.h"
#include "godwit/proto/smb_connection.pb.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::size_t kMaxFrameSize = std::size_t{2} * kMaxPayloadSize;
// Enough to overlap storage with the network. More buffers only cost cache misses and page faults.
constexpr std::size_t kMaxRequestBytes = std::size_t{3} * kMaxPayloadSize;
// For a drained connection. Its address cannot move meanwhile.
constexpr Duration kMaxBreakDelay = 100ms;
constexpr Duration kCloseTimeout = 1s;

}  // namespace

ClientConnection::ClientConnection(ServerContext& server, ConnectionId id,
                                   SocketFactory create_socket,
                                   std::unique_ptr<FrameCodec> imported_keys)
    : server_(server),
      id_(id),
      move_count_(imported_keys ? 1 : 0),
      transport_(std::make_unique<Transport>(
          std::move(create_socket),
          imported_keys ? std::move(imported_keys) : std::make_unique<FrameCodec>(),
          static_cast<Transport::Handler&>(*this))),
      attachment_{.client_address = transport_->GetSocket().GetRemoteEndpoint().ToString(),
                  .server_address = transport_->GetSocket().GetLocalEndpoint().ToString(),
                  .is_transferable = false},
      request_gate_(server.sessions.GetBudget()->GetScheduler(), attachment_.client_address),
      frame_gate_(server.environment.scheduler,
                  std::bind_front(&ClientConnection::StartFrame, this),
                  [this] { UpdateFlowControl(); }),
      reset_timer_(server.environment.scheduler),
      reconnection_state_(std::make_shared<ReconnectionState>(server.environment.scheduler)),
      negotiation_(server.options, server.sessions.GetMaxTicketSize() > 0, local_address_),
      request_window_(server.sessions.GetSlowRequestMonitor(),
                      server.sessions.GetLimits().max_request_count, kMaxRequestBytes),
      break_timer_(server.environment.scheduler) {
  if (move_count_ == 0) LimitUnauthenticatedFrames();
  AwaitAuthentication();
}

void ClientConnection::LimitUnauthenticatedFrames() {
  transport_->GetSocket().SetMaxFrameSize(server_.options.max_unauthenticated_frame_size +
                                          server_.sessions.GetMaxTicketSize());
}

bool ClientConnection::IsRedundant() const {
  return std::ranges::all_of(sessions_, [this](const auto& entry) {
    return !entry.second->IsAttached() || entry.second->channels.SurvivesLossOf(*this);
  });
}

bool ClientConnection::IsSpareChannel() const {
  const auto is_attached = [](const auto& entry) { return entry.second->IsAttached(); };
  return std::ranges::any_of(sessions_, is_attached) &&
         std::ranges::all_of(sessions_, [&](const auto& entry) {
           return !is_attached(entry) || entry.second->channels.HasSpareChannel();
         });
}

std::unique_ptr<Authenticator> ClientConnection::CreateAuthenticator() const {
  return std::make_unique<Authenticator>(server_.sessions.GetPolicy().GetLogonService(),
                                         attachment_.client_address);
}

bool ClientConnection::CanAddSession() {
  // Each unfinished logon can retain one token, which counts against no user's memory.
  constexpr std::size_t kMaxUnauthenticatedSessionCount = 4;
  constexpr std::ptrdiff_t kMaxUnfinishedLogonCount = 16;
  RemoveEndedSessions();
  const auto is_unfinished = [](const auto& entry) { return !entry.second->core; };
  return sessions_.size() < (has_authenticated_ ? server_.options.max_session_count
                                                : kMaxUnauthenticatedSessionCount) &&
         std::ranges::count_if(sessions_, is_unfinished) < kMaxUnfinishedLogonCount;
}

SmbSessionPointer ClientConnection::AddSession() {
  if (!CanAddSession()) return nullptr;
  SmbSessionPointer session(new SmbSession(negotiation_));
  session->id = ToInteger(server_.sessions.GenerateSessionId());
  session->preauth_hash = negotiation_.GetPreauthHash();
  session->reconnection_state = reconnection_state_;
  session->channels.Add({this});
  sessions_.emplace(session->id, session);
  return session;
}

bool ClientConnection::BindSession(SmbSession& session, KeyMaterial signing_material) {
  // The other half is for first connections, which another node's failure can bring at once.
  if (server_.connections.size() > server_.options.max_connection_count / 2 || !CanAddSession())
    return false;
  const std::optional<std::uint16_t> index = session.channels.AllocateIndex();
  if (!index) return false;
  session.channels.Add({this, *index, std::move(signing_material)});
  sessions_.emplace(session.id, &session);
  // The client's later sessions on this connection can have lost handles too.
  reconnection_state_->has_predecessor |= session.has_predecessor;
  AddKeys(session);
  MarkAuthenticated(session.core->GetUser());
  server_.sessions.PublishConnection(attachment_);
  server_.environment.counters.Increment("smb.bound_channels");
  return true;
}

SmbSessionPointer ClientConnection::FindSession(std::uint64_t session_id) const {
  const auto entry = sessions_.find(session_id);
  return entry == sessions_.end() ? nullptr : entry->second;
}

std::vector<SessionId> ClientConnection::ListEstablishedSessions() const {
  std::vector<SessionId> ids;
  for (const auto& [id, session] : sessions_) {
    if (session->IsEstablished()) ids.push_back(SessionId{id});
  }
  return ids;
}

const sessions::UserQueuePointer& ClientConnection::FindUserQueue(const RequestFrame& frame) const {
  const auto entry = sessions_.find(frame.requests.front().header.session_id);
  const bool has_user = entry != sessions_.end() && entry->second->core;
  return (has_user ? entry->second->core->GetRequestWindow() : request_window_).GetUserQueue();
}

Task<Status> ClientConnection::EndSession(SmbSessionPointer session) {
  if (session->core) co_return co_await server_.sessions.EndSession(session->core);
  if (sessions_.erase(session->id) > 0) session->channels.Remove(*this);
  co_return Status::kSuccess;
}

void ClientConnection::AddKeys(const SmbSession& session) {
  if (!transport_) return;
  const ChannelSet::Channel& channel = session.channels.GetChannel(*this);
  transport_->AddKeys(session.id, negotiation_.DeriveSessionKeys(
                                      session.id, session.key_material.value(),
                                      channel.signing_material, {move_count_, channel.index}));
}

void ClientConnection::MarkAuthenticated(const sessions::User& user) {
  if (!IsOpen() || has_overflowed_) return;
  has_authenticated_ = true;
  server_.unauthenticated_ids.erase(id_);
  reset_timer_.Cancel();
  request_window_.SetUser(server_.sessions.GetBudget(), user);
  transport_->GetSocket().SetMaxFrameSize(kMaxFrameSize);
}

void ClientConnection::CancelRequest(std::uint64_t message_id) {
  if (const auto flag = cancel_flags_.find(message_id); flag != cancel_flags_.end())
    flag->second = true;
  const auto callback = cancel_callbacks_.find(message_id);
  if (callback != cancel_callbacks_.end()) return callback->second();
  for (const auto& [id, session] : sessions_) {
    if (session->core) session->core->GetLocks().Cancel(GetRequestId(message_id));
  }
}

// Latest first, because the cancellation of a lock request can grant those behind it.
void ClientConnection::CancelRequests() {
  std::set<std::uint64_t, std::greater<>> message_ids;
  for (const auto& [message_id, is_cancelled] : cancel_flags_) message_ids.insert(message_id);
  for (const auto& [message_id, callback] : cancel_callbacks_) message_ids.insert(message_id);
  for (const std::uint64_t message_id : message_ids) CancelRequest(message_id);
}

void ClientConnection::InterruptRequest(std::uint64_t message_id) {
  const auto callback = cancel_callbacks_.find(message_id);
  if (callback != cancel_callbacks_.end()) callback->second();
}

bool ClientConnection::IsCancelled(std::uint64_t message_id) const {
  const auto flag = cancel_flags_.find(message_id);
  return flag != cancel_flags_.end() && flag->second;
}

void ClientConnection::SendResponses(std::span<char> messages,
                                     std::uint64_t encrypting_session_id) {
  Buffer copy;
  copy.append(messages.data(), messages.data() + messages.size());
  SendResponses(std::move(copy), encrypting_session_id);
}

void ClientConnection::SendResponses(Buffer&& messages, std::uint64_t encrypting_session_id) {
  sent_byte_count_ += messages.size();
  if (IsOpen()) transport_->SendResponses(std::move(messages), encrypting_session_id);
}

// A lease belongs to no session, so its notification has no key to be signed or encrypted with.
void ClientConnection::SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                                      const records::LeaseBreak& notification) {
  const SmbSessionPointer session = FindSession(ToInteger(session_id));
  if (!session) return;
  SendUnsentGrants();
  const bool is_oplock = !notification.previous.key;
  std::string message =
      is_oplock ? EncodeOplockBreak(notification, session->id, session->GetFileId(handle_id))
                : EncodeLeaseBreak(notification);
  const files::Handle* handle = session->core->GetHandles().Find(handle_id);
  if (change_count_ > 0 && handle != nullptr && handle->is_directory && !handle->stream &&
      notification.retained == records::Caching::kNone) {
    // The request can be waiting for this acknowledgement, or be an unrelated slow one.
    if (deferred_breaks_.empty()) ScheduleDeferredBreaks(kMaxBreakDelay);
    return deferred_breaks_.push_back(std::move(message));
  }
  SendResponses(message, is_oplock && session->requires_encryption ? session->id : 0);
}

void ClientConnection::AwaitBreak(SessionId session_id, sessions::HandleId handle_id) {
  awaited_breaks_.emplace(session_id, handle_id);
  request_gate_.ExemptHeldFrame();
}

bool ClientConnection::HasAwaitedBreak() {
  for (; !awaited_breaks_.empty(); awaited_breaks_.erase(awaited_breaks_.begin())) {
    const auto [session_id, handle_id] = *awaited_breaks_.begin();
    const SmbSessionPointer session = FindSession(ToInteger(session_id));
    const files::Handle* handle = session ? session->core->GetHandles().Find(handle_id) : nullptr;
    const auto lease =
        handle != nullptr ? records::LeaseTable::GetState(GetDataClaim(*handle)) : std::nullopt;
    if (lease && lease->is_breaking) return true;
  }
  return false;
}

std::size_t ClientConnection::EstimateUndeliveredBytes() {
  constexpr std::size_t kMinMeasuredSize = 4096;
  const std::size_t size = sent_byte_count_ - delivery_->byte_count;
  if (size < kMinMeasuredSize || !IsOpen() || delivery_->is_measuring.exchange(true)) return size;
  transport_->GetSocket().PostWriter(
      0, [delivery = delivery_, sent_count = sent_byte_count_](platform::Connection& connection) {
        delivery->byte_count =
            sent_count - std::min(sent_count, connection.CountUndeliveredBytes());
        delivery->is_measuring = false;
      });
  return size;
}

void ClientConnection::SendUnsentGrants() {
  for (UnsentGrant& grant : unsent_grants_) grant.send_responses_();
}

void ClientConnection::ExpectAcknowledgement(std::chrono::seconds timeout) {
  if (!IsOpen()) return;
  transport_->GetSocket().PostWriter(0, [timeout](platform::Connection& connection) {
    connection.ExpectAcknowledgement(timeout);
  });
}

void ClientConnection::ScheduleDeferredBreaks(Duration delay) {
  break_timer_.Start(delay, [this] { SendDeferredBreaks(); });
}

void ClientConnection::SendDeferredBreaks() {
  for (std::string& message : std::exchange(deferred_breaks_, {}))
    SendResponses(message, /*encrypting_session_id=*/0);
}

std::shared_ptr<void> ClientConnection::ReserveFrame(std::size_t byte_count, Callback admit) {
  is_frame_deferred_ = true;
  return request_window_.ReserveFrame(byte_count, [this, admit = std::move(admit)]() mutable {
    is_frame_deferred_ = false;
    admit();
  });
}

void ClientConnection::UpdateFlowControl() {
  if (!IsOpen()) return;
  platform::ClientSocket& socket = transport_->GetSocket();
  // The reset is deferred, because a caller may be inside the lock service.
  if (!request_window_.SetBufferedBytes(socket.GetBufferedByteCount())) {
    has_overflowed_ = true;
    reset_timer_.Start(0s, [this] { Reset(); });
  }
  const std::size_t unsent_count = socket.GetUnsentByteCount();
  // An unauthenticated connection has one frame in progress, so the logon failure delay limits it.
  const bool is_congested =
      has_authenticated_
          ? request_window_.IsFull() ||
                unsent_count > request_window_.GetMaxUnsentBytes(server_.options.max_unsent_bytes)
          : request_window_.HasRequests() ||
                unsent_count > server_.options.max_unauthenticated_frame_size;
  if (is_congested || has_overflowed_ || HoldsFrames()) {
    socket.PauseReading();
  } else {
    socket.ResumeReading();
  }
}

void ClientConnection::Reset() {
  if (!transport_) return;
  const ClientConnectionPointer self(this);
  std::exchange(transport_, nullptr)->GetSocket().Abort();
  std::ignore = request_window_.SetBufferedBytes(0);
  reset_timer_.Cancel();
  request_gate_.TakeHeldFrame();
  server_.unauthenticated_ids.erase(id_);
  server_.connections.erase(id_);
  const auto survives = [this](const auto& entry) {
    return entry.second->channels.SurvivesLossOf(*this);
  };
  if (std::ranges::any_of(sessions_, survives)) {
    server_.lost_channels.push_back(*this);
    // The move decides which node cancels a request that it has copied; see ConnectionMover.
    if (frame_gate_.GetPhase() != MovePhase::kFrozen) CancelRequests();
  }
  for (const auto& [id, session] : std::exchange(sessions_, {}))
    session->channels.HandleLoss(*this);
  frame_gate_.Close();
  for (Callback& on_closed : std::exchange(close_callbacks_, {})) on_closed();
}

// A reset would discard queued responses, and a reconnected handle would then hold a lock whose
// grant its client has not received.
void ClientConnection::CloseAfterResponses(Callback on_closed) {
  SendUnsentGrants();
  close_callbacks_.push_back(std::move(on_closed));
  if (close_callbacks_.size() > 1) return;
  platform::ClientSocket& socket = transport_->GetSocket();
  socket.PostWriter(0, [](platform::Connection& connection) { connection.FinishOutput(); });
  socket.ResumeReading();
  reset_timer_.Start(kCloseTimeout, [this] { Reset(); });
}

void ClientConnection::Detach(Function<void(platform::DetachedSocket)> on_detached,
                              Callback on_closed) {
  SendDeferredBreaks();
  ReleaseHeldFrame();
  close_callbacks_.push_back(std::move(on_closed));
  if (is_lost_) return reset_timer_.Start(0s, [this] { Reset(); });
  transport_->GetSocket().Detach(
      [this, on_detached = std::move(on_detached)](platform::DetachedSocket socket) mutable {
        on_detached(std::move(socket));
        Reset();
      });
}

void ClientConnection::ResetAfterProtocolError(std::string_view cause) {
  server_.environment.counters.Increment("smb.protocol_errors");
  server_.environment.logger.debug("reset the SMB connection of client={}: {}",
                                   attachment_.client_address, cause);
  Reset();
}

void ClientConnection::HandleRequests(std::unique_ptr<RequestFrame> frame) {
  // A connection that moves or closes delivers its frames regardless of a pause.
  if (!IsOpen() || frame->requests.empty() || frame_gate_.GetPhase() != MovePhase::kNone) {
    const ClientConnectionPointer self(this);
    ReleaseHeldFrame();
    return frame_gate_.AddFrame(std::move(frame));
  }
  const sessions::UserQueuePointer& user = FindUserQueue(*frame);
  sessions::RequestLoad load = EstimateLoad(*frame);
  if (HasAwaitedBreak()) load = request_gate_.ExemptFromRateLimit(user, load);
  if (request_gate_.TryStart(user, load)) return frame_gate_.AddFrame(std::move(frame));
  request_gate_.Hold(user, load, [this, held = std::move(frame)]() mutable {
    const ClientConnectionPointer self(this);
    frame_gate_.AddFrame(std::move(held));
    UpdateFlowControl();
  });
  UpdateFlowControl();
}

void ClientConnection::ReleaseHeldFrame() {
  if (Callback start = request_gate_.TakeHeldFrame()) start();
}

void ClientConnection::StartFrame(std::unique_ptr<RequestFrame> frame,
                                  std::unique_ptr<FrameProgress> progress) {
  if (!IsOpen() || server_.sessions.GetDurableService().IsExiting()) return;
  if (frame->requests.empty()) return HandleSmb1Message(GetBytes(frame->bytes));
  if (frame->encrypting_session_id != 0 && !sessions_.contains(frame->encrypting_session_id)) {
    return ResetAfterProtocolError("a frame is encrypted for a session that has been removed");
  }
  server_.requests.Spawn(ServeFrame(this, std::move(frame), std::move(progress)));
}

void ClientConnection::HandleSmb1Message(std::string_view message) {
  const WallTime now = server_.environment.scheduler.GetWallTime();
  const auto body = negotiation_.AcceptMultiProtocolRequest(message, now);
  if (!body || !credit_window_.ConsumeIds(0, 1)) {
    return ResetAfterProtocolError("expected dialect 2.0.2 or later");
  }
  const Header header{.credit_count = credit_window_.GrantCredits(1), .flags = Header::kResponse};
  std::string response = std::string(GetBytes(header)) + *body;
  SendResponses(response, /*encrypting_session_id=*/0);
}

void ClientConnection::HandleClosed(std::string_view protocol_error) {
  if (!protocol_error.empty()) return ResetAfterProtocolError(protocol_error);
  is_lost_ = IsOpen() && !CanDropFrames() && IsSpareChannel();
  if (!is_lost_) Reset();
}

// Without a session, the connection would count against no user's limit.
void ClientConnection::HandleSessionEnd() {
  const auto has_session = [](const auto& entry) { return entry.second->IsAttached(); };
  if (!reset_timer_.IsPending() && std::ranges::none_of(sessions_, has_session)) {
    AwaitAuthentication();
  }
}

void ClientConnection::AwaitAuthentication() {
  server_.unauthenticated_ids.insert(id_);
  reset_timer_.Start(server_.options.authentication_timeout,
                     [this] { server_.requests.Spawn(HandleAuthenticationTimeout()); });
}

Task<> ClientConnection::HandleAuthenticationTimeout() {
  const ClientConnectionPointer self(this);
  co_await server_.sessions.AwaitClientInput();
  if (!server_.unauthenticated_ids.contains(id_) || reset_timer_.IsPending()) co_return;
  server_.environment.counters.Increment("smb.authentication_timeouts");
  Reset();
}

// A session stays while it releases its handles, and while a request refers to it.
void ClientConnection::RemoveEndedSessions() {
  boost::unordered::erase_if(sessions_, [this](const auto& entry) {
    SmbSession& session = *entry.second;
    if (!session.core || session.IsAttached() || session.use_count() > session.channels.GetCount())
      return false;
    transport_->RemoveKeys(session.id);
    session.channels.Remove(*this);
    return true;
  });
}

}  // namespace godwit::frontend::smb
