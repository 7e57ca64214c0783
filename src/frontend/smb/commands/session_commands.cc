// SESSION_SETUP and LOGOFF.

#include "frontend/smb/commands/commands.h"

namespace godwit::frontend::smb {
namespace {

// An SMB client need not repeat a logon, so it waits for a node that is about to serve. After that
// the connection is reset: its address can have moved, and Linux would repeat a refused logon on
// it.
Task<Result<sessions::SessionPointer>> CreateCoreSession(ClientConnection& connection,
                                                         std::uint64_t session_id,
                                                         const sessions::User& user) {
  constexpr Duration kTimeout = 5s;
  constexpr Duration kPollInterval = 50ms;
  ServerContext& server = connection.GetServer();
  Scheduler& scheduler = server.environment.scheduler;
  const Time deadline = scheduler.GetTime() + kTimeout;
  while (connection.IsOpen() && connection.FindSession(session_id)) {
    auto core = server.sessions.CreateSession(user, connection.GetAttachment(),
                                              sessions::SessionId{session_id});
    if (core != Fail(Status::kRetry)) co_return core;
    if (scheduler.GetTime() >= deadline) {
      connection.GetAttachment().link->HandleDetached();
      break;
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
  const auto refuse_logon = [&](std::string_view cause) {
    server.sessions.ReportLogonFailure("SMB",
                                       {step.user->name, connection.GetAttachment().client_address},
                                       cause, Status::kAccessDenied);
    return Status::kAccessDenied;
  };
  // A reauthentication keeps the keys, and cannot change the user.
  if (session.core) {
    co_return session.core->Reauthenticate(*step.user)
        ? Status::kSuccess
        : refuse_logon("the session has another user");
  }
  const bool is_guest = step.user->IsGuest();
  const Negotiation& negotiation = connection.GetNegotiation();
  const bool can_encrypt = !is_guest && negotiation.CanEncrypt();
  if (server.options.encryption_mode == EncryptionMode::kRequired && !can_encrypt) {
    co_return refuse_logon("the client cannot encrypt, which smb.encryption requires");
  }
  // A client that has lost a connection names its old session, whose locks would otherwise remain
  // until that session's node notices the loss too.
  co_await server.sessions.GetMessenger().EndSessionOfUser(
      sessions::SessionId{request.previous_session_id.value()}, *step.user);
  auto core = co_await CreateCoreSession(connection, session.id, *step.user);
  if (!core) co_return core.error();
  session.core = std::move(*core);
  session.has_predecessor = request.previous_session_id.value() != 0;
  // A guest's key is no secret. But if the server requires signing, Linux verifies it for a guest
  // too.
  if (!step.session_key.empty()) {
    // As on Windows, a connection needs a user before a guest can encrypt on it.
    connection.AddKeys(session, {step.session_key, session.preauth_hash,
                                 /*can_encrypt=*/!is_guest || connection.HasAuthenticated()});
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

// Runs one step of the logon of the exchange's session.
Task<Status> ContinueLogon(Exchange& exchange, const SessionSetupRequest& request,
                           std::string_view token, std::unique_ptr<Authenticator> authenticator) {
  const ServerContext& server = exchange.connection.GetServer();
  SmbSession& session = *exchange.chain.session;
  session.preauth_hash.AddMessage(exchange.message);
  const auto step =
      co_await authenticator->AcceptToken(token, server.environment.scheduler.GetWallTime());
  if (!step && step.error() == Status::kLogonFailure) {
    server.sessions.ReportLogonFailure(
        "SMB",
        {authenticator->GetClaimedName(), exchange.connection.GetAttachment().client_address},
        authenticator->GetFailureCause());
  }
  if (!step) co_return step.error();

  SessionSetupResponse response{
      .token = {kPayloadOffset<SessionSetupResponse>, ToLe16(step->token.size())}};
  Status status = kMoreProcessingRequired;
  if (step->user) {
    status = co_await EstablishSession(exchange, request, *step);
    if (step->user->IsGuest()) {
      response.flags =
          step->is_anonymous ? SessionSetupResponse::kAnonymous : SessionSetupResponse::kGuest;
    }
    if (session.requires_encryption) response.flags = SessionSetupResponse::kEncryptData;
  } else {
    session.authenticator = std::move(authenticator);
    exchange.preauth_hash = &session.preauth_hash;
  }
  AppendStructure(exchange.output, response);
  exchange.output.append(step->token);
  co_return status;
}

}  // namespace

Task<Status> ExecuteSessionSetup(Exchange& exchange, SessionSetupRequest request) {
  ClientConnection& connection = exchange.connection;
  const auto token = request.token.ReadFrom(exchange.message);
  if (!token) co_return Status::kInvalidParameter;
  if ((request.flags & SessionSetupRequest::kBinding) != 0) co_return Status::kRequestNotAccepted;

  SmbSessionPointer& session = exchange.chain.session;
  const bool is_new = exchange.header.session_id == 0;
  if (is_new) session = connection.AddSession();
  if (!session) co_return is_new ? Status::kInsufficientResources : Status::kSessionLost;
  if (session->core && !session->IsEstablished()) co_return Status::kSessionLost;
  std::unique_ptr<Authenticator> authenticator = std::move(session->authenticator);
  if (!authenticator) {
    if (!is_new && !session->core)
      co_return Status::kRequestNotAccepted;  // Another step is in progress.
    authenticator = std::make_unique<Authenticator>(
        connection.GetServer().sessions.GetPolicy().GetLogonService(),
        connection.GetAttachment().client_address);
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
