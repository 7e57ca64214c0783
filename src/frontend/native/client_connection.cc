#include "frontend/native/client_connection.h"

#include <algorithm>
#include <utility>

#include "frontend/native/operations.h"
#include "frontend/native/request_traits.h"
#include "frontend/native/responses.h"
#include "platform/network/socket.h"

namespace godwit::frontend::native {
namespace {

constexpr std::size_t kInlineResponseSize = 128;

// A lock request that can wait has its own histogram, because other clients decide its latency.
LatencyHistogram& GetLatencyHistogram(ServerContext& server, const proto::Request& request) {
  constexpr int kBlockingLock = -1;
  const int operation = CanWaitForLock(request) ? kBlockingLock : request.body_case();
  LatencyHistogram*& histogram = server.latency_histograms[operation];
  if (histogram == nullptr) {
    std::string_view name = operation == kBlockingLock ? "blocking_lock" : "invalid";
    if (const auto* body = proto::Request::descriptor()->FindFieldByNumber(operation)) {
      name = body->name();
    }
    histogram = &server.sessions.GetEnvironment().counters.GetRequestLatency("native", name);
  }
  return *histogram;
}

sessions::SessionMessenger::MovedClient IdentifyClient(const sessions::Session& session) {
  return {session.GetId(), session.GetAttachment().client_address};
}

// Tells the client where to continue, unless `address` is empty.
void SetRedirect(const std::string& address, proto::Response& response) {
  if (!address.empty()) response.mutable_session_moved()->set_address(address);
}

}  // namespace

ClientConnection::ClientConnection(ServerContext& server, ConnectionId id,
                                   platform::UniqueDescriptor socket)
    : server_(server),
      id_(id),
      transport_(platform::ClientSocket::Accept(
          server.io_threads.SelectLoop(), std::move(socket),
          {.tls = &server.tls, .can_peer_pause = true}, server.registry,
          [this](std::string_view payload) -> Callback {
            return [this, request = DecodeRequest(payload)]() mutable {
              HandleFrame(std::move(request));
            };
          },
          *this)),
      close_timer_(server.loop),
      client_address_(transport_->GetRemoteEndpoint().ToString()),
      request_gate_(server.sessions.GetBudget()->GetScheduler(), client_address_),
      deferred_input_timer_(server.loop) {
  AwaitAuthentication();
}

void ClientConnection::Reset() {
  transport_->Abort();
  if (session_) server_.sessions.DetachSession(*session_);
  Close();
}

// A logon is cheap beside its TLS handshake, which the I/O loop schedules. A resume is urgent.
void ClientConnection::HandleFrame(RequestPointer decoded) {
  if (!session_) return HandleRequest(std::move(decoded));
  const sessions::UserQueuePointer& user = session_->GetRequestWindow().GetUserQueue();
  const sessions::RequestLoad load = EstimateLoad(decoded->exchange.GetRequest());
  if (request_gate_.TryStart(user, load)) return HandleRequest(std::move(decoded));
  request_gate_.Hold(user, load, [this, request = std::move(decoded)]() mutable {
    UpdateFlowControl();
    HandleRequest(std::move(request));
  });
  transport_->PauseReading();
}

void ClientConnection::HandleRequest(RequestPointer decoded) {
  if (moved_session_) return;
  if (is_logging_off_) return HandleRequestDuringLogoff(std::move(decoded));
  if (session_ && !session_->CanStartRequest(decoded->exchange.GetRequest().has_echo())) {
    return DeferInput(
        [this, request = std::move(decoded)]() mutable { HandleRequest(std::move(request)); });
  }
  is_resume_unconfirmed_ = false;
  server_.requests.Spawn(session_ ? ServeSessionRequest(std::move(decoded))
                                  : ServeSetupRequest(std::move(decoded)));
}

void ClientConnection::DeferInput(Callback handler) {
  deferred_input_ = std::move(handler);
  transport_->PauseReading();
}

void ClientConnection::HandleDeferredInput() {
  Callback handler = std::exchange(deferred_input_, nullptr);
  UpdateFlowControl();
  handler();
}

void ClientConnection::HandleClosed(const platform::CloseReason& reason) {
  using Kind = platform::CloseReason::Kind;
  if (session_ && session_->IsQuiesced() && reason.kind == Kind::kOrderly)
    return DeferInput([this, reason] { HandleClosed(reason); });
  if (moved_session_) {
    // Once a public address has moved to another host, its connections time out here.
    const bool has_disconnected =
        reason.kind != Kind::kTimedOut || platform::IsLocalAddress(transport_->GetLocalEndpoint());
    server_.sessions.GetMessenger().RemoveMovedClient(IdentifyClient(*moved_session_),
                                                      has_disconnected);
  }
  if (reason.kind == Kind::kProtocolError) return ResetAfterProtocolError(reason.message);
  if (!session_ || reason.kind != Kind::kOrderly || is_resume_unconfirmed_ || is_redirected_)
    return Reset();
  server_.sessions.AbandonSession(*session_);
  Close();
}

void ClientConnection::SendResponse(std::string_view head, std::string_view tail) {
  fmt::basic_memory_buffer<char, kInlineResponseSize> frame;
  frame.reserve(head.size() + tail.size());
  frame.append(head);
  frame.append(tail);
  transport_->PostWriter(head.size() + tail.size(), [frame = std::move(frame)](auto& connection) {
    connection.SendFrame({frame.data(), frame.size()});
  });
  UpdateFlowControl();
}

void ClientConnection::HandleDetached() {
  session_ = nullptr;
  Reset();
}

// The connection stays open, and its requests are discarded, until the client closes it. A client
// that is paused thus keeps its session; see SessionMessenger::AddMovedClient.
void ClientConnection::HandleMoved(const std::string& server_address) {
  if (server_address.empty()) return HandleDetached();
  moved_session_ = std::exchange(session_, nullptr);
  server_.sessions.GetMessenger().AddMovedClient(IdentifyClient(*moved_session_));
  has_overflowed_ = false;
  close_timer_.Cancel();
  RedirectClient(server_address);
}

void ClientConnection::RedirectClient(const std::string& server_address) {
  is_redirected_ = true;
  proto::Response notice;
  SetRedirect(server_address, notice);
  SendResponse(notice.SerializeAsString(), {});
}

Task<> ClientConnection::ServeSessionRequest(RequestPointer decoded) {
  const ClientConnectionPointer self(this);
  const sessions::SessionPointer session = session_;
  Exchange& exchange = decoded->exchange;
  const proto::Request& request = exchange.GetRequest();
  const sessions::Session::RequestScope request_scope(*session, request.has_echo());
  Status status = decoded->status;
  if (request.id() == 0) co_return ResetAfterProtocolError("a frame has no request ID");

  // The client resumes, is asked for a new ticket, and then repeats the request.
  if (session->HasExpired() && NeedsValidTicket(request)) {
    session->SetTicketDemanded(true);
    co_return Reset();
  }

  sessions::ReplayLog& replay_log = session->GetReplayLog();
  replay_log.AcknowledgeResponses(request.acknowledged_sequence_number());
  const bool is_retained = !IsIdempotent(request);
  if (!replay_log.RegisterRequest(request.id()) && is_retained &&
      !session->GetLocks().HasImportedRequest(sessions::RequestId{request.id()})) {
    server_.sessions.GetEnvironment().counters.Increment("native.repeated_requests");
    co_return;
  }
  if (request.has_logoff()) co_return co_await LogOff(exchange);

  if (status == Status::kSuccess) {
    status = co_await RunInWindow(*session, exchange, decoded->payload_size);
  }
  if (status == Status::kInsufficientResources && exchange.GetResponse().error_message().empty()) {
    exchange.GetResponse().set_error_message(session->DescribeLimits());
  }

  if (is_retained) exchange.GetResponse().set_sequence_number(replay_log.GetNextSequenceNumber());
  const std::string_view response = EncodeResponse(exchange, status, server_.encoding_buffer);
  if (is_retained) replay_log.RetainResponse(response);
  sessions::ClientLink* const link = session->GetAttachment().link;
  if (link == this && !exchange.GetResponseData().empty()) {
    SendReadResponse(response, std::move(decoded));
  } else if (link != nullptr) {
    link->SendResponse(response, exchange.GetResponseData());
  }
}

// The I/O loop gets the exchange, so that this loop does not copy its data.
void ClientConnection::SendReadResponse(std::string_view head, RequestPointer decoded) {
  const std::size_t size = head.size() + decoded->exchange.GetResponseData().size();
  transport_->PostWriter(size,
                         [prefix = std::string(head), read = std::move(decoded)](auto& connection) {
                           connection.SendFrame(prefix, read->exchange.GetResponseData());
                         });
  UpdateFlowControl();
}

Task<Status> ClientConnection::RunInWindow(sessions::Session& session, Exchange& exchange,
                                           std::size_t payload_size) {
  const proto::Request& request = exchange.GetRequest();
  sessions::RequestWindow& window = session.GetRequestWindow();
  const sessions::RequestCost cost = EstimateCost(request, payload_size + exchange.GetArenaSize());
  // An imported lock request already waits, and only its repetition can take its outcome.
  if (!IsAlwaysAdmitted(request) &&
      !session.GetLocks().HasImportedRequest(sessions::RequestId{request.id()}) &&
      !window.CheckAdmission(cost)) {
    co_return Status::kInsufficientResources;
  }
  sessions::RequestWindow::Request entry(window, cost, [&session] {
    if (sessions::ClientLink* const link = session.GetAttachment().link) link->UpdateFlowControl();
  });
  // A waiting lock request must not keep the unlock or cancel that ends it from being read.
  if (CanWaitForLock(request)) entry.MarkWaiting();
  const sessions::RequestSlot slot(
      CanWaitForLock(request) || IsAlwaysAdmitted(request) ? nullptr : window.GetUserQueue());
  if (window.IsFull()) transport_->PauseReading();
  const Status status = co_await ExecuteRequest(session, exchange);
  GetLatencyHistogram(server_, request).AddSample(server_.loop.GetTime() - entry.GetStartTime());
  co_return status;
}

Task<> ClientConnection::ServeSetupRequest(RequestPointer decoded) {
  const ClientConnectionPointer self(this);
  Exchange& exchange = decoded->exchange;
  Status status = decoded->status;
  if (exchange.GetRequest().id() == 0)
    co_return ResetAfterProtocolError("a frame has no request ID");

  is_changing_session_ = true;
  UpdateFlowControl();
  if (status == Status::kSuccess) status = co_await ExecuteSetupRequest(exchange);
  is_changing_session_ = false;
  if (!transport_) co_return;
  SendResponse(EncodeResponse(exchange, status, server_.encoding_buffer), {});
  if (session_) RepeatResponses();
}

Task<Status> ClientConnection::ExecuteSetupRequest(Exchange& exchange) {
  const proto::Request& request = exchange.GetRequest();
  if (request.has_negotiate()) co_return NegotiateVersion(exchange);
  if (!is_negotiated_) {
    exchange.GetResponse().set_error_message("expected negotiate as the first request");
    co_return Status::kInvalidParameter;
  }
  if (request.has_session_setup()) co_return co_await StartSession(exchange);
  if (request.has_session_resume()) co_return co_await ResumeSession(exchange);
  co_return Status::kSessionLost;
}

Status ClientConnection::NegotiateVersion(Exchange& exchange) {
  constexpr std::uint32_t kVersion = proto::PROTOCOL_VERSION_1;
  if (std::ranges::count(exchange.GetRequest().negotiate().versions(), kVersion) == 0) {
    exchange.GetResponse().set_error_message(fmt::format("expected protocol version {}", kVersion));
    return Status::kNotSupported;
  }
  const std::uint32_t probe_port = exchange.GetRequest().negotiate().probe_port();
  if (probe_port > UINT16_MAX) {
    exchange.GetResponse().set_error_message(
        fmt::format("probe_port={} is invalid; expected probe_port <= {}", probe_port, UINT16_MAX));
    return Status::kInvalidParameter;
  }
  probe_port_ = static_cast<std::uint16_t>(probe_port);
  is_negotiated_ = true;
  exchange.GetResponse().mutable_negotiate()->set_version(kVersion);
  return Status::kSuccess;
}

Task<Result<sessions::User>> ClientConnection::Authenticate(Exchange& exchange,
                                                            std::string client_address) {
  const proto::SessionSetupRequest& request = exchange.GetRequest().session_setup();
  if (!request.kerberos_token().empty())
    co_return co_await AuthenticateWithTicket(exchange, request.kerberos_token());
  auto user =
      co_await server_.sessions.Authenticate({request.user(), client_address}, request.password());
  if (!user && user.error() == Status::kLogonFailure) {
    server_.sessions.ReportLogonFailure("native", {request.user(), client_address}, "");
  }
  co_return user;
}

Task<Result<sessions::User>> ClientConnection::AuthenticateWithTicket(Exchange& exchange,
                                                                      std::string token) {
  sessions::LogonAttempt attempt{.client_address = client_address_};
  auto user = co_await server_.sessions.AuthenticateWithTicket(std::move(token), attempt.name);
  if (user) co_return *std::move(user);
  if (user.error().status == Status::kLogonFailure)
    server_.sessions.ReportLogonFailure("native", attempt, user.error().message);
  exchange.GetResponse().set_error_message(user.error().message);
  co_return Fail(user.error().status);
}

Task<Status> ClientConnection::RenewTicket(Exchange& exchange, sessions::SessionPointer session) {
  const std::string& token = exchange.GetRequest().session_resume().kerberos_token();
  if (token.empty()) {
    exchange.GetResponse().set_needs_kerberos_token(session->IsTicketDemanded());
    co_return exchange.GetResponse().needs_kerberos_token() ? Status::kLogonFailure
                                                            : Status::kSuccess;
  }
  auto user = co_await AuthenticateWithTicket(exchange, token);
  if (!user) co_return user.error();
  // A handover has begun meanwhile, or has taken the session.
  if (session->IsQuiesced() || session->HasEnded()) co_return Status::kRetry;
  if (session->Reauthenticate(*std::move(user))) {
    session->SetTicketDemanded(false);
    co_return Status::kSuccess;
  }
  exchange.GetResponse().set_error_message("the ticket is not that of the session's user");
  co_return Status::kLogonFailure;
}

Task<Status> ClientConnection::StartSession(Exchange& exchange) {
  sessions::Attachment attachment = MakeAttachment();
  exchange.GetResponse().set_is_node_joining(!server_.sessions.IsMember());
  SetRedirect(server_.sessions.GetRedirectForSetup(attachment.server_address),
              exchange.GetResponse());
  if (exchange.GetResponse().has_session_moved()) co_return Status::kRetry;
  auto user = co_await Authenticate(exchange, attachment.client_address);
  if (!user) co_return user.error();
  co_await server_.sessions.GetMessenger().EndSessionOfUser(
      sessions::SessionId{exchange.GetRequest().session_setup().previous_session_id()}, *user);
  if (!transport_) co_return Status::kSessionLost;
  auto session = server_.sessions.CreateSession(std::move(*user), std::move(attachment));
  if (session == Fail(Status::kInsufficientResources)) {
    exchange.GetResponse().set_error_message("the user has too many sessions on this node");
  }
  if (!session) co_return session.error();
  BindSession(std::move(*session), exchange);
  co_return Status::kSuccess;
}

Task<Status> ClientConnection::ResumeSession(Exchange& exchange) {
  const proto::Request& request = exchange.GetRequest();
  const std::string& token = request.session_resume().resume_token();
  auto session =
      co_await server_.sessions.FindResumableSession(token, request.acknowledged_sequence_number());
  if (const auto logoff = server_.logoff_statuses.find(token);
      session == Fail(Status::kSessionLost) && logoff != server_.logoff_statuses.end()) {
    if (!logoff->second) co_return Status::kRetry;
    exchange.GetResponse().set_logoff_status(ToInteger(*logoff->second));
  } else if (session == Fail(Status::kRetry)) {
    exchange.GetResponse().set_is_node_joining(!server_.sessions.IsMember());
    exchange.GetResponse().set_is_session_node_evicted(server_.sessions.IsHostEvicted(token));
    SetRedirect(server_.sessions.GetRedirectForResume(token), exchange.GetResponse());
  } else if (!session && server_.sessions.WasRevoked(token)) {
    exchange.GetResponse().set_is_user_revoked(true);
    exchange.GetResponse().set_error_message("the session's user was removed or disabled");
  }
  if (!session) co_return session.error();
  const Status status = co_await RenewTicket(exchange, *session);
  if (status != Status::kSuccess) co_return status;
  if (!transport_) co_return Status::kSessionLost;
  server_.sessions.AttachSession(**session, MakeAttachment());
  BindSession(std::move(*session), exchange);
  session_->GetReplayLog().AcknowledgeResponses(request.acknowledged_sequence_number());
  is_resume_unconfirmed_ = true;
  co_return Status::kSuccess;
}

Task<> ClientConnection::LogOff(Exchange& exchange) {
  is_logging_off_ = true;
  const std::string token = session_->GetResumeToken();
  server_.logoff_statuses[token] = std::nullopt;
  const sessions::SessionPointer session = session_;
  Status status = co_await server_.sessions.EndSession(session);
  if (status == Status::kSuccess) status = session->GetCloser().GetForcedCloseStatus();
  server_.logoff_statuses[token] = status;
  server_.logoff_order.push_back(token);
  if (server_.logoff_order.size() > server_.limits.max_connection_count) {
    server_.logoff_statuses.erase(server_.logoff_order.front());
    server_.logoff_order.pop_front();
  }
  is_logging_off_ = is_changing_session_ = false;
  if (!transport_) co_return;
  AwaitAuthentication();
  SendResponse(EncodeResponse(exchange, status, server_.encoding_buffer), {});
  if (request_after_logoff_) HandleRequest(std::move(request_after_logoff_));
}

// A logoff syncs the written files. Without answers to its echoes, the client would try to resume
// meanwhile, and give up after its timeout. Any other request waits.
void ClientConnection::HandleRequestDuringLogoff(RequestPointer decoded) {
  Exchange& exchange = decoded->exchange;
  if (exchange.GetRequest().has_echo()) {
    exchange.GetResponse().mutable_echo();
    return SendResponse(EncodeResponse(exchange, Status::kSuccess, server_.encoding_buffer), {});
  }
  request_after_logoff_ = std::move(decoded);
  is_changing_session_ = true;
  UpdateFlowControl();
}

sessions::Attachment ClientConnection::MakeAttachment() {
  return {.link = this,
          .client_address = client_address_,
          .server_address = transport_->GetLocalEndpoint().ToString(),
          .probe_port = probe_port_};
}

void ClientConnection::BindSession(sessions::SessionPointer session, Exchange& exchange) {
  proto::SessionResponse& response = *exchange.GetResponse().mutable_session();
  response.set_session_id(ToInteger(session->GetId()));
  response.set_resume_token(session->GetResumeToken());
  response.set_node_id(ToInteger(server_.sessions.GetEnvironment().self.id));

  session_ = std::move(session);
  server_.unauthenticated_ids.erase(id_);
  transport_->SetMaxFrameSize(server_.limits.max_frame_size);
  close_timer_.Cancel();
  has_overflowed_ = false;
}

void ClientConnection::AwaitAuthentication() {
  session_ = nullptr;
  server_.unauthenticated_ids.insert(id_);
  transport_->SetMaxFrameSize(server_.limits.max_unauthenticated_frame_size +
                              server_.sessions.GetMaxTicketSize());
  close_timer_.Start(server_.limits.authentication_timeout,
                     [this] { server_.requests.Spawn(HandleAuthenticationTimeout()); });
}

Task<> ClientConnection::HandleAuthenticationTimeout() {
  const ClientConnectionPointer self(this);
  co_await server_.sessions.AwaitClientInput();
  if (!server_.unauthenticated_ids.contains(id_) || close_timer_.IsPending()) co_return;
  server_.sessions.GetEnvironment().counters.Increment("native.authentication_timeouts");
  Reset();
}

void ClientConnection::RepeatResponses() {
  for (const std::string_view response : session_->GetReplayLog().GetResponses()) {
    SendResponse(response, {});
  }
  for (const sessions::RequestId request_id : session_->GetLocks().GetQueuedRequests()) {
    SendInterimResponse(*session_, request_id);
  }
}

void ClientConnection::UpdateFlowControl() {
  std::size_t max_unsent_bytes = server_.limits.max_unauthenticated_frame_size;
  bool is_session_busy = false;
  if (session_) {
    sessions::RequestWindow& window = session_->GetRequestWindow();
    const std::size_t buffered_bytes =
        transport_->GetBufferedByteCount() + session_->GetReplayLog().GetByteCount();
    if (!window.SetBufferedBytes(buffered_bytes) && !std::exchange(has_overflowed_, true)) {
      // Deferred, because the caller may be inside the session or the lock service.
      close_timer_.Start(0s, [this] { EndSessionAfterOverflow(); });
    }
    max_unsent_bytes = window.GetMaxUnsentBytes(server_.limits.max_unsent_bytes);
    is_session_busy =
        (session_->IsQuiesced() && deferred_input_) || window.IsFull() || has_overflowed_;
  }
  // After a move, input is discarded, and reading must continue to see the end of the connection.
  if (!moved_session_ && (is_changing_session_ || is_session_busy || request_gate_.IsHolding() ||
                          transport_->GetUnsentByteCount() > max_unsent_bytes)) {
    transport_->PauseReading();
  } else if (deferred_input_) {
    deferred_input_timer_.Start(0s, [this] { HandleDeferredInput(); });
  } else {
    transport_->ResumeReading();
  }
}

std::shared_ptr<void> ClientConnection::ReserveFrame(std::size_t byte_count, Callback admit) {
  return session_ ? session_->GetRequestWindow().ReserveFrame(byte_count, std::move(admit))
                  : Handler::ReserveFrame(byte_count, std::move(admit));
}

void ClientConnection::EndSessionAfterOverflow() {
  if (session_) server_.sessions.AbandonSession(*session_);
  HandleDetached();
}

void ClientConnection::ResetAfterProtocolError(std::string_view cause) {
  const Environment& environment = server_.sessions.GetEnvironment();
  environment.counters.Increment("native.protocol_errors");
  environment.logger.debug("reset the connection of client={}: {}", client_address_, cause);
  Reset();
}

void ClientConnection::Close() {
  transport_ = nullptr;
  session_ = nullptr;
  close_timer_.Cancel();
  deferred_input_timer_.Cancel();
  request_gate_.TakeHeldFrame();
  server_.unauthenticated_ids.erase(id_);
  const ClientConnectionPointer self(this);
  server_.connections.erase(id_);
}

}  // namespace godwit::frontend::native
