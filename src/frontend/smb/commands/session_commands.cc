// SESSION_SETUP and LOGOFF.

#include "frontend/smb/commands/commands.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::string_view kOtherUserCause = "the session has another user";

Status RefuseLogon(const ClientConnection& connection, const sessions::User& user,
                   std::string_view cause) {
  connection.GetServer().sessions.ReportLogonFailure(
      "SMB", {user.name, connection.GetAttachment().client_address}, cause, Status::kAccessDenied);
  return Status::kAccessDenied;
}

// An SMB client need not repeat a logon, so it waits for a node that is about to serve. After that
// the connection is reset: its address can have moved, and Linux would repeat a refused logon on
// it. A reset would end the connection's other sessions, so with those the logon waits through an
// outage, and then fails.
Task<Result<sessions::SessionPointer>> CreateCoreSession(ClientConnection& connection,
                                                         SmbSession& session,
                                                         const sessions::User& user) {
  constexpr Duration kTimeout = 5s;
  constexpr Duration kPollInterval = 50ms;
  ServerContext& server = connection.GetServer();
  Scheduler& scheduler = server.environment.scheduler;
  const Time deadline = scheduler.GetTime() + kTimeout;
  const Time serving_deadline = server.environment.serving_clock.GetTime() + kTimeout;
  while (connection.IsOpen() && connection.FindSession(session.id)) {
    auto core = server.sessions.CreateSession(user, session.channels.MakeAttachment(),
                                              sessions::SessionId{session.id});
    if (core != Fail(Status::kRetry)) co_return core;
    if (scheduler.GetTime() >= deadline) {
      if (connection.ListEstablishedSessions().empty()) {
        connection.Reset();
        break;
      }
      if (server.environment.serving_clock.GetTime() >= serving_deadline) co_return core;
    }
    co_await SleepFor(scheduler, kPollInterval);
  }
  co_return Fail(Status::kSessionLost);
}

Task<Status> EstablishSession(Exchange& exchange, const SessionSetupRequest& request,
                              const AuthenticationStep& step) {
  ClientConnection& connection = exchange.connection;
  ServerContext& server = connection.GetServer();
  SmbSession& session = *exchange.chain.session;
  // A reauthentication keeps the keys, and cannot change the user.
  if (session.core) {
    co_return session.core->Reauthenticate(*step.user)
        ? Status::kSuccess
        : RefuseLogon(connection, *step.user, kOtherUserCause);
  }
  const bool is_guest = step.user->IsGuest();
  const Negotiation& negotiation = connection.GetNegotiation();
  const bool can_encrypt = !is_guest && negotiation.CanEncrypt();
  if (server.options.encryption_mode == EncryptionMode::kRequired && !can_encrypt) {
    co_return RefuseLogon(connection, *step.user,
                          "the client cannot encrypt, which smb.encryption requires");
  }
  // A client that has lost a connection names its old session, whose locks would otherwise remain
  // until that session's node notices the loss too.
  co_await server.sessions.GetMessenger().EndSessionOfUser(
      sessions::SessionId{request.previous_session_id.value()}, *step.user);
  auto core = co_await CreateCoreSession(connection, session, *step.user);
  if (!core) co_return core.error();
  session.core = std::move(*core);
  if (step.system_version != 0) connection.GetNegotiation().SetSystemVersion(step.system_version);
  session.has_predecessor = request.previous_session_id.value() != 0;
  // A guest's key is no secret. But if the server requires signing, Linux verifies it for a guest
  // too.
  if (!step.session_key.empty()) {
    // As on Windows, a connection needs a user before a guest can encrypt on it.
    session.key_material = {step.session_key, session.preauth_hash,
                            /*can_encrypt=*/!is_guest || connection.HasAuthenticated()};
    connection.AddKeys(session);
  }
  if (!is_guest) {
    session.requires_encryption =
        can_encrypt && server.options.encryption_mode != EncryptionMode::kOptional;
    // Whoever has seen a Kerberos token can repeat it at another node, but cannot sign.
    session.requires_signing = step.user->expiry_time.has_value() ||
                               server.options.requires_signing ||
                               (request.security_mode & kSigningRequired) != 0;
    connection.MarkAuthenticated(session.core->GetUser());
  }
  co_return Status::kSuccess;
}

Task<Result<AuthenticationStep>> AcceptToken(const Exchange& exchange, std::string_view token,
                                             Authenticator& authenticator) {
  const ServerContext& server = exchange.connection.GetServer();
  auto step = co_await authenticator.AcceptToken(token, server.environment.scheduler.GetWallTime());
  if (!step && step.error() == Status::kLogonFailure) {
    server.sessions.ReportLogonFailure(
        "SMB", {authenticator.GetClaimedName(), exchange.connection.GetAttachment().client_address},
        authenticator.GetFailureCause());
  }
  co_return step;
}

void AppendSetupResponse(Exchange& exchange, const SmbSession& session,
                         const AuthenticationStep& step) {
  SessionSetupResponse response{
      .token = {kPayloadOffset<SessionSetupResponse>, ToLe16(step.token.size())}};
  if (step.user && step.user->IsGuest()) {
    response.flags =
        step.is_anonymous ? SessionSetupResponse::kAnonymous : SessionSetupResponse::kGuest;
  }
  if (step.user && session.requires_encryption) response.flags = SessionSetupResponse::kEncryptData;
  AppendStructure(exchange.output, response);
  exchange.output.append(step.token);
}

// Runs one step of the logon of the exchange's session.
Task<Status> ContinueLogon(Exchange& exchange, const SessionSetupRequest& request,
                           std::string_view token, std::unique_ptr<Authenticator> authenticator) {
  SmbSession& session = *exchange.chain.session;
  session.preauth_hash.AddMessage(exchange.message);
  const auto step = co_await AcceptToken(exchange, token, *authenticator);
  if (!step) co_return step.error();
  Status status = kMoreProcessingRequired;
  if (step->user) {
    status = co_await EstablishSession(exchange, request, *step);
  } else {
    session.authenticator = std::move(authenticator);
    exchange.preauth_hash = &session.preauth_hash;
  }
  AppendSetupResponse(exchange, session, *step);
  co_return status;
}

// Returns null unless the session is established at the connection's local address.
SmbSessionPointer FindBindingTarget(const ClientConnection& connection, std::uint64_t session_id) {
  const sessions::SessionPointer core =
      connection.GetServer().sessions.FindSession(sessions::SessionId{session_id});
  if (!core ||
      sessions::GetHost(core->GetAttachment().server_address) != connection.GetLocalAddress())
    return nullptr;
  return ChannelSet::FindSession(core->GetAttachment().link);
}

// MS-SMB2 3.3.5.5.
Status CheckBinding(const Negotiation& negotiation, const SmbSession& session) {
  if (!negotiation.HasMultichannel()) return Status::kRequestNotAccepted;
  if (negotiation.GetDialect() != session.negotiation.GetDialect() ||
      negotiation.GetCipherAlgorithm() != session.negotiation.GetCipherAlgorithm()) {
    return Status::kInvalidParameter;
  }
  // The GUID is part of each lease key.
  if (negotiation.GetClientGuid() != session.negotiation.GetClientGuid())
    return Status::kSessionLost;
  if (!session.negotiation.HasMultichannel()) return Status::kRequestNotAccepted;
  if (session.core->GetUser().IsGuest()) return Status::kNotSupported;
  return session.core->HasExpired() ? kSessionExpired : Status::kSuccess;
}

Status CompleteBinding(Exchange& exchange, SmbSession& session, const AuthenticationStep& step,
                       PreauthHash preauth_hash) {
  ClientConnection& connection = exchange.connection;
  if (step.user->sid != session.core->GetUser().sid)
    return RefuseLogon(connection, *step.user, kOtherUserCause);
  if (!session.IsEstablished() || !session.IsAttached() || !connection.IsOpen())
    return Status::kSessionLost;
  if (connection.FindSession(session.id)) return Status::kRequestNotAccepted;
  if (!connection.BindSession(session, {step.session_key, std::move(preauth_hash)}))
    return Status::kInsufficientResources;
  exchange.chain.session = &session;
  exchange.signer.reset();  // The last response has the channel's own key.
  return Status::kSuccess;
}

// Runs one step of a binding. Each is signed with the key of the session's logon, and a failure
// leaves the session as it is.
Task<Status> ContinueBinding(Exchange& exchange, std::string_view token) {
  constexpr std::size_t kMaxBindingCount = 16;
  ClientConnection& connection = exchange.connection;
  const Negotiation& negotiation = connection.GetNegotiation();
  if (exchange.chain.session) co_return Status::kRequestNotAccepted;
  if (!exchange.header.HasFlag(Header::kSigned))
    co_return negotiation.HasMultichannel() ? Status::kInvalidParameter
                                            : Status::kRequestNotAccepted;
  auto& bindings = connection.GetBindings();
  auto previous = bindings.extract(exchange.header.session_id);
  const SmbSessionPointer session = FindBindingTarget(connection, exchange.header.session_id);
  if (!session) co_return Status::kSessionLost;
  if (!session->key_material) co_return Status::kNotSupported;
  MessageSigner signer = session->negotiation.DeriveSigner(*session->key_material);
  if (!signer.VerifyMessage(exchange.message)) co_return Status::kAccessDenied;
  exchange.signer = std::make_unique<MessageSigner>(std::move(signer));
  if (const Status status = CheckBinding(negotiation, *session); status != Status::kSuccess)
    co_return status;

  Binding binding = previous ? std::move(previous.mapped())
                             : Binding{connection.CreateAuthenticator(),
                                       connection.GetNegotiation().GetPreauthHash()};
  binding.preauth_hash.AddMessage(exchange.message);
  const auto step = co_await AcceptToken(exchange, token, *binding.authenticator);
  if (!step) co_return step.error();
  AppendSetupResponse(exchange, *session, *step);
  if (step->user) co_return CompleteBinding(exchange, *session, *step, binding.preauth_hash);
  if (bindings.size() >= kMaxBindingCount) co_return Status::kInsufficientResources;
  exchange.preauth_hash = &(bindings[session->id] = std::move(binding)).preauth_hash;
  co_return kMoreProcessingRequired;
}

}  // namespace

Task<Status> ExecuteSessionSetup(Exchange& exchange, SessionSetupRequest request) {
  ClientConnection& connection = exchange.connection;
  const auto token = request.token.ReadFrom(exchange.message);
  if (!token) co_return Status::kInvalidParameter;
  if ((request.flags & SessionSetupRequest::kBinding) != 0)
    co_return co_await ContinueBinding(exchange, *token);

  SmbSessionPointer& session = exchange.chain.session;
  const bool is_new = exchange.header.session_id == 0;
  if (is_new) session = connection.AddSession();
  if (!session) co_return is_new ? Status::kInsufficientResources : Status::kSessionLost;
  if (session->core && !session->IsEstablished()) co_return Status::kSessionLost;
  std::unique_ptr<Authenticator> authenticator = std::move(session->authenticator);
  if (!authenticator) {
    if (!is_new && !session->core)
      co_return Status::kRequestNotAccepted;  // Another step is in progress.
    authenticator = connection.CreateAuthenticator();
  }
  const Status status = co_await ContinueLogon(exchange, request, *token, std::move(authenticator));
  if (status != Status::kSuccess && status != kMoreProcessingRequired) {
    std::ignore = co_await connection.EndSession(session);
  }
  co_return status;
}

Task<Status> ExecuteLogoff(Exchange& exchange, EmptyBody /*request*/) {
  AppendStructure(exchange.output, EmptyBody{});
  return exchange.connection.EndSession(exchange.chain.session);
}

}  // namespace godwit::frontend::smb
