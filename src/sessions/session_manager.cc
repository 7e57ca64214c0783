#include "sessions/session_manager.h"

#include <algorithm>

#include "godwit/proto/session.pb.h"
#include "identity/constant_time.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::sessions {
namespace {

constexpr Duration kAnswerDeliveryTime = 1s;
// Short, because clients that log off in turn would otherwise keep an address from moving.
constexpr Duration kLogoffDeliveryTime = 100ms;
constexpr std::size_t kSecretSize = 16;

User GetUser(const Durability& state) {
  User user{state.user_name(), state.user_sid()};
  if (state.is_domain_user())
    user.domain_groups = std::make_shared<identity::DomainGroups>(std::vector<access::Sid>());
  return user;
}

// A node that has just joined can lack the user. The listing waits for the latest records.
Task<bool> IsOwnerActive(AccessPolicy& policy, const Durability& state) {
  const User user = GetUser(state);
  if (!policy.IsUserActive(user)) std::ignore = co_await policy.ListShares(user);
  co_return policy.IsUserActive(user);
}

Task<> CloseHandle(SessionPointer session, HandleId id) {
  if (session) std::ignore = co_await session->GetCloser().Close(id);
}

Task<> CloseRevokedHandle(SessionPointer session, HandleId id) {
  std::ignore = co_await session->GetCloser().ForceClose(id);
}

}  // namespace

SessionManager::SessionManager(const Context& context, Dependencies dependencies)
    : context_(context),
      dependencies_(std::move(dependencies)),
      resume_timeouts_(
          context_.environment, context_.limits,
          {.find_session = std::bind_front(&SessionManager::FindSession, this),
           .await_client_input = std::bind_front(&SessionManager::AwaitClientInput, this),
           .abandon_session = std::bind_front(&SessionManager::AbandonSession, this)}) {
  durable_service_ = std::make_unique<DurableService>(
      context_.environment, context_.lease, context_.files, context_.policy.GetIdentityMap(),
      [this](NodeId recipient, DurableService::Message content) {
        SessionMessenger::Message message;
        *message.mutable_durable() = std::move(content);
        messenger_.SendMessage(recipient, std::move(message));
      },
      [this](SessionId id) { return sessions_.contains(id); },
      [this](SessionId id, HandleId handle_id) { return CloseHandle(FindSession(id), handle_id); });
  durable_service_->GetMover().SetOwnerCheck(
      [this](const Durability& state) { return IsOwnerActive(context_.policy, state); });
  context_.durable_service = durable_service_.get();
  context_.files.GetLockService().GetLeases().SetHandlers(
      {.send_break = std::bind_front(&SessionManager::SendLeaseBreak, this),
       .withdraw_backup =
           [this](const records::LeaseHandle& handle) {
             durable_service_->GetTable().StartCachingWithdrawal(HandleId{handle.id});
           },
       .check_backups = [this] { durable_service_->GetTable().CheckBackups(); },
       .is_break_delayed =
           [this](std::span<const records::LeaseHandle> handles,
                  const records::LeaseBreak& notification) {
             return std::ranges::any_of(handles, [&](const records::LeaseHandle& handle) {
               const SessionPointer session = FindSession(handle.claim->session);
               const ClientLink* link = session ? session->GetAttachment().link : nullptr;
               return link != nullptr && link->IsBreakDelayed(HandleId{handle.id}, notification);
             });
           }});
}

SessionManager::~SessionManager() = default;

void SessionManager::HandleMessage(NodeId sender, const SessionMessenger::Message& message) {
  if (message.has_durable()) return durable_service_->HandleMessage(sender, message.durable());
  messenger_.HandleMessage(sender, message);
}

void SessionManager::HandleView(const cluster_log::View& view) {
  view_ = view;
  messenger_.HandleView(view);
  durable_service_->HandleView(view);
}

void SessionManager::HandleIdentityChange() {
  GetBudget()->GetScheduler().HandleLimitChange();
  std::vector<SessionPointer> revoked_sessions;
  for (const auto& [id, session] : sessions_) {
    if (!context_.policy.IsUserActive(session->GetUser())) revoked_sessions.push_back(session);
    session->GetTrees().ReleaseRemovedRoots();
  }
  std::ranges::sort(revoked_sessions, {}, &Session::GetId);
  for (const SessionPointer& session : revoked_sessions) tasks_.Spawn(RevokeSession(session));
  RevokeDurableHandles();
}

void SessionManager::RevokeDurableHandles() {
  std::map<std::string, bool> is_active_by_sid;
  durable_service_->DiscardHandles([&](const Durability& state) {
    const auto [entry, is_new] = is_active_by_sid.try_emplace(state.user_sid());
    if (is_new) entry->second = context_.policy.IsUserActive(GetUser(state));
    return !entry->second;
  });
}

Task<> SessionManager::RevokeSession(SessionPointer session) {
  context_.environment.logger.info("ending the session of removed or disabled user={:?} client={}",
                                   session->GetUser().name,
                                   session->state_.attachment.client_address);
  if (revoked_ids_.insert(session->GetId()).second) revocation_order_.push_back(session->GetId());
  if (revocation_order_.size() > context_.limits.max_node_session_count) {
    revoked_ids_.erase(revocation_order_.front());
    revocation_order_.pop_front();
  }
  // An administrator's own request, such as a restore, can remove it. The answer is delivered
  // first, but its handles end now, and no share admits it any more.
  if (session->admin_request_count_ > 0) {
    for (const HandleId id : session->GetHandles().ListIds())
      tasks_.Spawn(CloseRevokedHandle(session, id));
    while (session->admin_request_count_ > 0) co_await session->state_.change.Wait();
    co_await SleepFor(context_.environment.scheduler, kAnswerDeliveryTime);
  }
  std::ignore = co_await ForceCloseSession(session->GetId());
}

Task<Result<User>> SessionManager::Authenticate(LogonAttempt attempt, std::string password) {
  if (!IsServing()) co_return Fail(Status::kRetry);
  co_return co_await context_.policy.Authenticate(std::move(attempt), std::move(password));
}

Task<Result<User, AdminError>> SessionManager::AuthenticateWithTicket(std::string token,
                                                                      std::string& user_name) {
  if (!IsServing()) co_return Fail(AdminError{Status::kRetry});
  auto logon = co_await context_.policy.GetLogonService().AuthenticateWithTicket(
      std::move(token), identity::LogonProtocol::kNative, &user_name);
  if (logon) co_return std::move(logon->user);
  co_return Fail(AdminError{Status::kLogonFailure, std::move(logon.error())});
}

void SessionManager::ReportLogonFailure(std::string_view protocol, const LogonAttempt& attempt,
                                        std::string_view cause, Status status) {
  constexpr std::size_t kMaxLoggedNameSize = 64;
  context_.environment.counters.Increment("sessions.logon_failures");
  context_.policy.RecordEvent({.type = "logon",
                               .user = attempt.name.substr(0, kMaxLoggedNameSize),
                               .client_address = attempt.client_address,
                               .detail = std::string(cause),
                               .status = status});
  context_.environment.logger.info("{} logon failed: user={:?} client={}{}", protocol,
                                   attempt.name.substr(0, kMaxLoggedNameSize),
                                   attempt.client_address,
                                   cause.empty() ? "" : fmt::format(" cause={:?}", cause));
}

std::size_t SessionManager::GetMaxTicketSize() const {
  return context_.policy.GetLogonService().MayAcceptTickets() ? std::size_t{64} << 10 : 0;
}

Result<SessionPointer> SessionManager::CreateSession(User user, Attachment attachment,
                                                     std::optional<SessionId> id) {
  const RedirectResolver& redirect_resolver = *dependencies_.redirect_resolver;
  if (!IsServing() ||
      redirect_resolver.FindRedirectTarget(attachment.server_address, attachment.is_transferable)) {
    return Fail(Status::kRetry);
  }
  const auto refuse_logon = [&](std::string_view cause, Status status) {
    ReportLogonFailure("authenticated", {user.name, attachment.client_address}, cause, status);
    return Fail(status);
  };
  if (!context_.policy.IsUserActive(user)) {
    return refuse_logon("the user was removed or disabled", Status::kLogonFailure);
  }
  if (!ResourceCharge(context_.budget, user).CheckAvailable(Resource::kSessions, 1)) {
    return refuse_logon("the user has too many sessions", Status::kInsufficientResources);
  }
  SessionPointer session = AddSession(id ? *id : GenerateSessionId(), std::move(user));
  session->home_node_ = redirect_resolver.GetHomeNode(attachment.server_address);
  session->state_.attachment = std::move(attachment);
  resume_timeouts_.HandleAttachment(*session);
  if (!session->state_.attachment.is_transferable)
    dependencies_.publish_connection(session->state_.attachment);
  context_.environment.counters.Increment("sessions.started");
  audit::Event event = session->auditor_.MakeEvent("logon");
  event.detail = "at " + session->state_.attachment.server_address;
  context_.policy.RecordEvent(std::move(event));
  return session;
}

SessionPointer SessionManager::CreateEndedSession(SessionId id) {
  SessionPointer session(new Session(context_, id, {}, /*resume_token=*/"", /*last_handle_id=*/0));
  session->state_.has_ended = true;
  return session;
}

SessionPointer SessionManager::AddSession(SessionId id, User user) {
  proto::ResumeToken token;
  token.set_session_id(ToInteger(id));
  token.set_secret(dependencies_.generate_random_bytes(kSecretSize));
  token.set_node_id(ToInteger(context_.environment.self.id));
  token.set_incarnation(ToInteger(context_.environment.self.incarnation));
  token.set_generation(ToInteger(view_.generation));

  // The shift leaves room for 2^62 handles below the largest signed integer.
  SessionPointer session(new Session(context_, id, std::move(user), token.SerializeAsString(),
                                     GenerateRandomInteger() >> 2));
  sessions_.emplace(id, session);
  ntlm_renewer_.HandleNewSession(session->GetUser());
  return session;
}

Task<Result<SessionPointer>> SessionManager::FindResumableSession(
    std::string resume_token, std::uint64_t acknowledged_sequence_number) {
  proto::ResumeToken token;
  if (!token.ParseFromString(resume_token)) co_return Fail(Status::kSessionLost);
  const SessionId id{token.session_id()};
  SessionPointer session = co_await FindSettledSession(id);
  if (!session) {
    const Member self = context_.environment.self;
    const Member host{static_cast<NodeId>(token.node_id()), Incarnation{token.incarnation()}};
    const std::optional<NodeId> new_host = dependencies_.redirect_resolver->FindMovedSession(id);
    const bool may_exist = new_host
                               ? new_host != self.id
                               : host != self && MayBeAlive(host, Generation{token.generation()});
    co_return Fail(may_exist ? Status::kRetry : Status::kSessionLost);
  }

  const auto is_presented = [&](const std::string& valid_token) {
    return identity::AreEqualInConstantTime(resume_token, valid_token);
  };
  if (!is_presented(session->resume_token_) &&
      std::ranges::none_of(session->previous_resume_tokens_, is_presented)) {
    co_return Fail(Status::kSessionLost);
  }
  // The session can have been on its way to this node when its user was removed.
  if (!context_.policy.IsUserActive(session->GetUser())) co_await RevokeSession(session);
  if (!session->GetReplayLog().CanReplayAfter(acknowledged_sequence_number)) {
    context_.environment.counters.Increment("sessions.replay_overflows");
    std::ignore = co_await ForceCloseSession(session->GetId());
  }
  if (session->HasEnded() || session->IsAbandoned()) co_return Fail(Status::kSessionLost);
  co_return session;
}

Task<SessionPointer> SessionManager::FindSettledSession(SessionId id) {
  while (true) {
    const auto entry = sessions_.find(id);
    if (entry == sessions_.end()) {
      if (view_.members.empty() || !dependencies_.is_frozen()) co_return nullptr;
      co_await thaw_.Wait();
    } else if (const SessionPointer session = entry->second; session->state_.is_quiesced) {
      co_await session->state_.change.Wait();
    } else if (!context_.lease.HasTimeLeft()) {
      co_await context_.lease.WaitForTimeLeft();
    } else {
      co_return session;
    }
  }
}

std::string SessionManager::GetRedirectForSetup(std::string_view server_address) const {
  const std::optional<NodeId> node =
      dependencies_.redirect_resolver->FindRedirectTarget(server_address, /*is_transferable=*/true);
  return node ? dependencies_.redirect_resolver->GetClientAddress(*node) : "";
}

std::string SessionManager::GetRedirectForResume(const std::string& resume_token) const {
  proto::ResumeToken token;
  token.ParseFromString(resume_token);
  const auto node =
      dependencies_.redirect_resolver->FindMovedSession(SessionId{token.session_id()});
  return node ? dependencies_.redirect_resolver->GetClientAddress(*node) : "";
}

bool SessionManager::IsHostEvicted(const std::string& resume_token) const {
  proto::ResumeToken token;
  token.ParseFromString(resume_token);
  const Member host{static_cast<NodeId>(token.node_id()), Incarnation{token.incarnation()}};
  return std::ranges::count(view_.evicted, host) > 0;
}

bool SessionManager::WasRevoked(const std::string& resume_token) const {
  proto::ResumeToken token;
  return token.ParseFromString(resume_token) &&
         revoked_ids_.contains(SessionId{token.session_id()});
}

void SessionManager::AttachSession(Session& session, Attachment attachment) {
  context_.environment.counters.Increment("sessions.resumed");
  attachment.is_probe_port_reachable =
      session.state_.attachment.is_probe_port_reachable &&
      GetHost(attachment.client_address) == GetHost(session.state_.attachment.client_address);
  ClientLink* const previous_link =
      std::exchange(session.state_.attachment, std::move(attachment)).link;
  resume_timeouts_.HandleAttachment(session);
  if (previous_link != nullptr) previous_link->HandleDetached();
}

void SessionManager::DetachSession(Session& session) {
  session.state_.attachment.link = nullptr;
  session.state_.attachment.probe_port = 0;
  // That client must first ask its domain controller.
  resume_timeouts_.StartTimeout(session, session.IsTicketDemanded()
                                             ? context_.limits.migration_resume_timeout
                                             : context_.limits.resume_timeout);
}

// A resume waits while its session is quiesced, so that time does not count against the client.
void SessionManager::SetQuiesced(Session& session, bool is_quiesced) {
  session.state_.is_quiesced = is_quiesced;
  if (!is_quiesced) session.is_export_prepared_ = false;
  session.state_.change.NotifyAll();
  if (ClientLink* link = session.state_.attachment.link) {
    link->UpdateFlowControl();
  } else if (is_quiesced) {
    resume_timeouts_.SuspendTimeout(session);
  } else if (!session.state_.has_ended) {
    resume_timeouts_.ContinueTimeout(session);
  }
}

void SessionManager::AbandonSession(Session& session) {
  session.state_.attachment.link = nullptr;
  tasks_.Spawn(EndUnattendedSession(&session, CloseMode::kUnconfirmed));
}

Task<Status> SessionManager::EndSession(SessionPointer session, CloseMode mode,
                                        DurableHandles durable_handles) {
  while (session->state_.is_quiesced) co_await session->state_.change.Wait();
  if (session->state_.has_ended) co_return Status::kSessionLost;
  sessions_.erase(session->GetId());
  const records::ScopedLock release = messenger_.TrackRelease(*session);
  context_.environment.counters.Increment("sessions.ended");
  const Attachment& attachment = session->state_.attachment;
  Logoffs* const logoffs = attachment.link != nullptr && !attachment.is_transferable
                               ? &logoffs_[GetHost(attachment.server_address)]
                               : nullptr;
  if (logoffs != nullptr) ++logoffs->running_count;
  const Status status = co_await session->closer_.ReleaseAll(mode, durable_handles);
  if (logoffs != nullptr) {
    --logoffs->running_count;
    logoffs->delivery_deadline = context_.environment.scheduler.GetTime() + kLogoffDeliveryTime;
  }
  if (ClientLink* const link = std::exchange(session->state_.attachment.link, nullptr))
    link->HandleEnded();
  co_return status;
}

Task<Status> SessionManager::ForceCloseSession(SessionId id, DurableHandles durable_handles) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end()) co_return Status::kSessionLost;
  SessionPointer session = entry->second;
  session->state_.is_force_closed = true;
  session->Abandon();
  // To a move's destination, a reset would be a lost connection, which keeps durable handles.
  while (session->state_.is_quiesced) co_await session->state_.change.Wait();
  ClientLink* const link = std::exchange(session->state_.attachment.link, nullptr);
  if (link != nullptr) link->HandleDetached();
  co_return co_await EndSession(std::move(session), CloseMode::kDurable, durable_handles);
}

Task<> SessionManager::HandOverDurableHandles(std::vector<NodeId> peers, bool is_stopping) {
  return durable_service_->HandOverHandles(std::move(peers), is_stopping);
}

void SessionManager::StoreCachingEnds(Callback completion) {
  const auto store_ends = [](SessionManager& manager, Callback callback) -> Task<> {
    co_await manager.durable_service_->PrepareExit();
    callback();
  };
  tasks_.Spawn(store_ends(*this, std::move(completion)));
}

std::vector<SessionPointer> SessionManager::ListSessions() const {
  std::vector<SessionPointer> sessions;
  sessions.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_) sessions.push_back(session);
  std::ranges::sort(sessions, {}, &Session::GetId);
  return sessions;
}

bool SessionManager::HasPendingLogoff(const std::string& address) const {
  const auto entry = logoffs_.find(address);
  return entry != logoffs_.end() &&
         (entry->second.running_count > 0 ||
          context_.environment.scheduler.GetTime() < entry->second.delivery_deadline);
}

SessionPointer SessionManager::FindSession(SessionId id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second;
}

bool SessionManager::IsMember() const { return view_.HasMember(context_.environment.self); }

bool SessionManager::IsServing() const { return IsMember() && !context_.lease.HasExpired(); }

bool SessionManager::MayBeAlive(Member host, Generation generation) const {
  return view_.generation < generation || view_.HasMember(host) ||
         std::ranges::find(view_.evicted, host) != view_.evicted.end();
}

std::uint64_t SessionManager::GenerateRandomInteger() {
  std::uint64_t value = 0;
  dependencies_.generate_random_bytes(sizeof(value))
      .copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

SessionId SessionManager::GenerateSessionId() {
  SessionId id{};
  while (id == SessionId{} || id == SessionId{UINT64_MAX} || sessions_.contains(id)) {
    id = SessionId{GenerateRandomInteger()};
  }
  return id;
}

Task<> SessionManager::EndUnattendedSession(SessionPointer session, CloseMode mode) {
  session->Abandon();
  const Status status = co_await EndSession(session, mode);
  if (status != Status::kSuccess && status != Status::kSessionLost) {
    context_.environment.logger.warn(
        "cannot close a file of disconnected user={:?} client={}: {}", session->GetUser().name,
        session->state_.attachment.client_address, GetStatusName(status));
  }
}

// If no handle can deliver it, all are disconnected or being closed, which ends the break too.
void SessionManager::SendLeaseBreak(std::span<const records::LeaseHandle> handles,
                                    const records::LeaseBreak& notification) {
  for (const records::LeaseHandle& handle : handles) {
    durable_service_->GetTable().HandleBreak(HandleId{handle.id});
  }
  for (const records::LeaseHandle& handle : handles) {
    const SessionPointer session = FindSession(handle.claim->session);
    ClientLink* const link = session ? session->GetAttachment().link : nullptr;
    if (link != nullptr && session->GetHandles().Contains(HandleId{handle.id}))
      return link->SendLeaseBreak(session->GetId(), HandleId{handle.id}, notification);
  }
}

}  // namespace godwit::sessions
