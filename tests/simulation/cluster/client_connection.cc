#include "simulation/cluster/client_connection.h"

#include "frontend/native/operations.h"
#include "godwit/proto/handover.pb.h"
#include "simulation/cluster/withdrawal_rule.h"

namespace godwit::simulation {
namespace {

std::vector<const DaemonHistory*> ListDaemonHistories(Cluster& cluster) {
  std::vector<const DaemonHistory*> histories;
  for (Daemon& daemon : cluster.GetDaemons()) histories.push_back(&daemon.GetHistory());
  return histories;
}

constexpr double kBreakProbability = 0.003;
constexpr Duration kConnectionLossPollInterval = 500ms;
constexpr Duration kFollowInterval = 50ms;
constexpr Duration kResumeTimeout = 10s;
constexpr Duration kHandoverTimeout = 5s;
// A healthy cluster releases the grants of an ended session within this time.
constexpr Duration kReleaseTime = 2s;

}  // namespace

ClientConnection::ClientConnection(Cluster& cluster, Daemon& daemon, Scheduler& client_scheduler,
                                   int index)
    : cluster_(cluster),
      simulation_(cluster.GetSimulation()),
      client_scheduler_(client_scheduler),
      daemon_(&daemon),
      index_(index),
      history_{.member = daemon.GetProcess().GetMember()},
      change_(client_scheduler),
      loss_timer_(client_scheduler) {
  PollLoss();
}

bool ClientConnection::IsLost() const {
  return history_.end_time != kNever || (!daemon_->GetProcess().IsRunning() && !MayHaveMoved());
}

Task<proto::Response> ClientConnection::Call(proto::Request request, Acquisition* acquisition) {
  const std::uint64_t id = next_request_id_++;
  request.set_id(id);
  PendingCall& call = calls_[id] = {std::move(request), acquisition};
  if (!IsLost()) PostTask(StartCalls());
  if (Random& random = simulation_.GetRandom(); can_fail_ && random.DrawBool(kBreakProbability)) {
    simulation_.Schedule(random.DrawDuration({}, cluster_.GetScenario().max_network_latency),
                         [this] { BreakConnection(); });
  }
  while (!IsLost() && (!call.response || is_detached_)) co_await change_.Wait();

  proto::Response loss;
  loss.set_status(ToInteger(Status::kSessionLost));
  co_return std::move(calls_.extract(id).mapped().response).value_or(loss);
}

void ClientConnection::RunOnNode(Function<Task<>(sessions::SessionPointer, Process&)> task) {
  if (session_) PostTask(task(session_, daemon_->GetProcess()));
}

void ClientConnection::Close() {
  if (session_ && !IsLost()) PostTask(AbandonSession());
  MarkAbandoned(Duration::zero());
}

void ClientConnection::RecordHealthyPeriod(Duration start_time) {
  const Duration now = simulation_.GetTime();
  // The new node does not know of a close during the move.
  const Duration delay =
      GetNewHosts().empty() ? release_delay_
                            : cluster_.GetScenario().node_options.sessions.migration_resume_timeout;
  if (now - std::max(start_time, history_.end_time) >= delay + kReleaseTime) {
    history_.release_time = std::min(history_.release_time, now);
  }
}

void ClientConnection::RecordNodeFailure() {
  const DaemonHistory& node = daemon_->GetHistory();
  history_.end_time = std::min({history_.end_time, node.stop_time, node.death_time});
  history_.lease_end_time = std::min(history_.lease_end_time, node.lease_end_time);
  if (GetNewHosts().empty()) history_.death_generation = node.death_generation;
}

// Only interim responses take this path.
void ClientConnection::SendResponse(std::string_view head, std::string_view /*tail*/) {
  proto::Response response;
  response.ParseFromArray(head.data(), static_cast<int>(head.size()));
  cluster_.GetLogger().debug("session {} at node {}: response {} PENDING", index_, daemon_->GetId(),
                             response.id());
  if (const auto call = calls_.find(response.id()); call != calls_.end()) {
    RecordAnswer(*call->second.acquisition, Status::kPending);
  }
}

void ClientConnection::HandleDetached() {
  // A node that stops closes the sessions whose destination cannot open their share.
  if (cluster_.GetShareFaults().HasErrorSince(simulation_.GetTime() - kHandoverTimeout)) {
    cluster_.RecordEvent("client.closed_after_share_error", daemon_->GetId());
    return MarkAbandoned(Duration::zero());
  }
  cluster_.ReportViolation(fmt::format("a node closed a connection: session={}", index_));
}

void ClientConnection::HandleMoved(const std::string& /*server_address*/) {
  // A paused source can send its notice after the client has reached the destination.
  if (!session_ || !session_->HasEnded()) return;
  cluster_.RecordEvent("client.session_moved", daemon_->GetId());
  server_tasks_.Spawn(FollowSession(
      simulation_.GetRandom().DrawOneOf<Duration>({1ms, 1ms, 300ms, kResumeTimeout + 2s})));
}

// The connection outlives an eviction, so that a node that resumes can be caught answering.
void ClientConnection::PollLoss() {
  if (IsLost()) return change_.NotifyAll();
  const bool is_silent = !daemon_->GetProcess().IsRunning() || (session_ && session_->IsQuiesced());
  if (is_silent) server_tasks_.Spawn(FollowSession({}));
  loss_timer_.Start(kConnectionLossPollInterval, [this] { PollLoss(); });
}

void ClientConnection::BreakConnection() {
  if (!session_ || IsLost() || is_detached_) return;
  Random& random = simulation_.GetRandom();
  if (random.DrawBool(0.5)) {
    cluster_.RecordEvent("client.disconnect", daemon_->GetId());
    Close();
  } else if (random.DrawBool(0.8)) {
    cluster_.RecordEvent("client.reset_and_resume", daemon_->GetId());
    is_detached_ = true;
    PostTask(
        DetachSession(random.DrawOneOf<Duration>({1ms, 1ms, 300ms, 300ms, kResumeTimeout - 1ms})));
  } else {
    cluster_.RecordEvent("client.reset_without_resume", daemon_->GetId());
    PostTask(DetachSession(std::nullopt));
    MarkAbandoned(kResumeTimeout);
  }
}

void ClientConnection::MarkAbandoned(Duration release_delay) {
  if (history_.end_time != kNever) return;
  cluster_.GetLogger().debug("session {} at node {}: abandoned", index_, daemon_->GetId());
  history_.end_time = simulation_.GetTime();
  release_delay_ = release_delay;
  change_.NotifyAll();
}

void ClientConnection::PostTask(Task<> task) {
  // A task for a node that the session has left is dropped, like input on the old connection.
  daemon_->GetProcess().GetEventLoop().Post(
      [this, daemon = daemon_, posted = std::move(task)]() mutable {
        if (daemon == daemon_) server_tasks_.Spawn(std::move(posted));
      });
}

Task<> ClientConnection::StartCalls() {
  if (is_following_ || (session_ && (session_->IsQuiesced() || session_->HasEnded()))) co_return;
  for (auto& [id, call] : calls_) {
    if (std::exchange(call.is_started, true)) continue;
    call.start_time = simulation_.GetTime();
    call.start_generation = daemon_->GetNode().GetThawedGeneration();
    server_tasks_.Spawn(ServeRequest(call.request, call.acquisition));
  }
}

Task<> ClientConnection::ServeRequest(proto::Request request, Acquisition* acquisition) {
  spdlog::logger& logger = cluster_.GetLogger();
  const bool is_verbose = logger.should_log(spdlog::level::debug);
  if (is_verbose) {
    logger.debug("session {} at node {}: {}", index_, daemon_->GetId(), request.ShortDebugString());
  }
  Daemon& daemon = *daemon_;
  const Duration start_time = simulation_.GetTime();
  const sessions::SessionPointer session = session_;
  std::optional<sessions::Session::RequestScope> request_scope;
  if (session) {
    request_scope.emplace(*session);
    std::ignore = session->GetReplayLog().RegisterRequest(request.id());
  }
  if (acquisition != nullptr && acquisition->request_time == kNever) {
    acquisition->request_time = simulation_.GetTime();
    acquisition->request_generation = daemon_->GetNode().GetThawedGeneration();
  }

  frontend::native::Exchange exchange;
  exchange.GetRequest() = request;
  Status status{};
  if (request.has_session_setup()) {
    status = co_await StartSession(request.session_setup());
  } else if (request.has_logoff()) {
    status = co_await GetSessionManager().EndSession(std::exchange(session_, nullptr));
  } else {
    status = co_await frontend::native::ExecuteRequest(*session_, exchange);
  }
  const bool has_moved =
      session && session->HasEnded() &&
      (&daemon != daemon_ || (session_ && session != session_) || MayHaveMoved());
  if (!daemon.GetProcess().IsRunning() || has_moved) co_return;

  proto::Response& response = exchange.GetResponse();
  response.set_data(std::string(exchange.GetResponseData()));
  if (is_verbose)
    logger.debug("session {} at node {}: response {} {} {}", index_, daemon_->GetId(), request.id(),
                 GetStatusName(status), response.ShortDebugString());
  response.set_status(ToInteger(status));
  simulation_.GetEventQueue().AddToTrace(response.status());
  cluster_.CountAnswer(status);
  // The answer to a cancel request is constant, so it states nothing about the cluster.
  if (status != Status::kRetry && !request.has_cancel() && !daemon_->MayAnswer(start_time)) {
    cluster_.ReportViolation(fmt::format(
        "a node answered after it was declared dead: session={} request={}", index_, request.id()));
  }
  if (acquisition != nullptr) RecordAnswer(*acquisition, status);
  if (const auto call = calls_.find(request.id()); call != calls_.end()) {
    call->second.response = response;
    if (status == Status::kUnexpectedIoError &&
        MayInterruptDeletion(daemon.GetHistory(), call->second.start_generation,
                             ListDaemonHistories(cluster_))) {
      interruptible_request_ids_.insert(request.id());
    }
  }
  change_.NotifyAll();
}

Task<Status> ClientConnection::StartSession(const proto::SessionSetupRequest& request) {
  const auto user = co_await GetSessionManager().Authenticate({request.user()}, request.password());
  if (!user) co_return user.error();
  sessions::Attachment attachment{.link = this};
  for (const auto& [address, home] : cluster_.GetScenario().node_options.addresses.home_nodes) {
    if (daemon_->GetAddressBackend().IsHolding(address) && simulation_.GetRandom().DrawBool(0.7)) {
      attachment.server_address = address + ":4455";
    }
  }
  const auto session = GetSessionManager().CreateSession(*user, std::move(attachment));
  if (!session) co_return session.error();
  session_ = *session;
  session_id_ = session_->GetId();
  co_return Status::kSuccess;
}

Task<> ClientConnection::AbandonSession() {
  if (session_) GetSessionManager().AbandonSession(*session_);
  co_return;
}

Task<> ClientConnection::DetachSession(std::optional<Duration> resume_delay) {
  if (session_) GetSessionManager().DetachSession(*session_);
  if (!resume_delay) co_return;
  co_await SleepFor(client_scheduler_, *resume_delay);
  if (MayHaveMoved()) co_return co_await FollowSession({});
  PostTask(ResumeSession());
}

Task<> ClientConnection::ResumeSession() {
  if (!is_detached_ || is_following_) co_return;
  // A logoff that was already under way clears session_.
  if (session_) {
    const auto session =
        co_await GetSessionManager().FindResumableSession(session_->GetResumeToken(), 0);
    if (!is_detached_ || is_following_) co_return;
    if (session == session_) {
      GetSessionManager().AttachSession(**session, {.link = this});
    } else if (MayHaveMoved()) {
      co_return server_tasks_.Spawn(FollowSession({}));
    } else if (session_ && !IsLost()) {
      cluster_.ReportViolation(
          fmt::format("a session expired before its resume timeout: session={}", index_));
    }
  }
  is_detached_ = false;
  change_.NotifyAll();
  co_await StartCalls();
}

std::span<Daemon* const> ClientConnection::GetNewHosts() const {
  return std::span(cluster_.GetSessionImporters(session_id_)).subspan(known_host_count_);
}

bool ClientConnection::MayHaveMoved() const {
  return session_ && (session_->IsQuiesced() || (session_->HasEnded() && !GetNewHosts().empty()));
}

Task<> ClientConnection::FollowSession(Duration delay) {
  if (std::exchange(is_following_, true)) co_return;
  is_detached_ = true;
  const sessions::SessionPointer old_session = session_;
  co_await SleepFor(client_scheduler_, delay);
  std::vector<NodeId> nodes{daemon_->GetId()};
  while (is_following_ && session_ == old_session && !IsLost()) {
    for (const NodeId node : nodes) SendResume(node, /*is_redirected=*/false);
    co_await SleepFor(client_scheduler_, kFollowInterval);
    nodes = cluster_.GetNodeIds();
  }
}

void ClientConnection::SendResume(NodeId node, bool is_redirected) {
  for (Daemon* daemon : cluster_.GetRunningDaemons()) {
    if (daemon->GetId() != node) continue;
    daemon->GetProcess().GetEventLoop().Post([this, daemon, is_redirected] {
      if (is_following_) server_tasks_.Spawn(ResumeMovedSession(*daemon, is_redirected));
    });
  }
}

Task<> ClientConnection::ResumeMovedSession(Daemon& daemon, bool is_redirected) {
  const sessions::SessionPointer old_session = session_;
  sessions::SessionManager& manager = daemon.GetNode().GetSessionManager();
  const auto session = co_await manager.FindResumableSession(old_session->GetResumeToken(), 0);
  if (!is_following_ || session_ != old_session || IsLost() || !daemon.GetProcess().IsRunning()) {
    co_return;
  }
  if (session == Fail(Status::kRetry)) {
    // FollowSession asks again, so each of its rounds would add another endless chain.
    if (is_redirected) co_return;
    const std::string redirect = manager.GetRedirectForResume(old_session->GetResumeToken());
    co_await SleepFor(client_scheduler_, 1ms);
    for (const auto& [node, address] : cluster_.GetScenario().node_options.client_addresses) {
      if (address == redirect) SendResume(node, /*is_redirected=*/true);
    }
    co_return;
  }
  change_.NotifyAll();
  if (!session) co_return RecordLossDuringMove(daemon);
  is_following_ = is_detached_ = false;
  if ((*session)->GetAttachment().link == nullptr) manager.AttachSession(**session, {.link = this});
  if (session != old_session) AdoptMovedSession(daemon, *session);
  co_await StartCalls();
}

void ClientConnection::AdoptMovedSession(Daemon& daemon, sessions::SessionPointer session) {
  cluster_.RecordEvent(session_->HasEnded() ? "client.followed" : "client.outlived_source",
                       daemon.GetId());
  if (const Duration lease_end_time = daemon_->GetHistory().lease_end_time;
      &daemon != daemon_ && lease_end_time < cluster_.GetAdoptionTime(session_id_)) {
    for (auto& [id, call] : calls_) {
      if (call.acquisition != nullptr && call.is_started)
        call.acquisition->source_lease_end_time = lease_end_time;
    }
  }
  const bool is_source_stopping =
      daemon_->GetHistory().is_stopping || std::ranges::any_of(GetNewHosts(), [&](Daemon* host) {
        return host != &daemon && host->GetHistory().is_stopping;
      });
  daemon_ = &daemon;
  session_ = std::move(session);
  known_host_count_ = cluster_.GetSessionImporters(session_id_).size();
  for (const sessions::RequestId id : session_->GetLocks().GetQueuedRequests()) {
    Acquisition& waiter = *calls_.at(ToInteger(id)).acquisition;
    if (waiter.queued_time == kNever) RecordAnswer(waiter, Status::kPending);
  }
  proto::handover::ReplayLog log;
  session_->GetReplayLog().ExportState(log);
  Duration max_age{};
  for (auto& [id, call] : calls_) {
    if (call.response) continue;
    const bool is_listed = std::ranges::count(log.withdrawn_request_ids(), id) > 0;
    if (is_listed) max_age = std::max(max_age, simulation_.GetTime() - call.start_time);
    const UnansweredRequest request{
        .age = max_age,
        .has_interim_answer = call.acquisition && call.acquisition->queued_time != kNever,
        .is_blocking_lock = call.acquisition && call.acquisition->timeout != Duration::zero(),
        .is_source_stopping = is_source_stopping};
    const bool is_withdrawn = is_listed && MayBeWithdrawn(request);
    if (std::exchange(call.is_started, false) && !is_withdrawn &&
        !session_->GetLocks().HasImportedRequest(sessions::RequestId{id})) {
      cluster_.ReportViolation(
          fmt::format("a move lost a request: session={} request={}", index_, id));
    }
  }
}

// The session held its grants until a node that had it failed, and `reporter` has released them.
void ClientConnection::RecordLossDuringMove(Daemon& reporter) {
  cluster_.RecordEvent("client.lost_during_move", reporter.GetId());
  std::vector<Daemon*> hosts(GetNewHosts().begin(), GetNewHosts().end());
  if (!session_->HasEnded()) hosts.push_back(daemon_);
  // The thawed generation is older than a host's death while another node is unfenced.
  history_.death_generation = reporter.GetNode().GetThawedGeneration();
  for (Daemon* host : hosts) {
    history_.death_generation =
        std::max(history_.death_generation, host->GetHistory().death_generation);
    history_.end_time =
        std::min({history_.end_time, host->GetHistory().stop_time, host->GetHistory().death_time});
    history_.lease_end_time = std::min(history_.lease_end_time, host->GetHistory().lease_end_time);
  }
  if (history_.end_time == kNever) {
    cluster_.ReportViolation(fmt::format("a move lost a session: session={}", index_));
    MarkAbandoned({});
  }
}

// Once the client has abandoned the session, its requests count as pending until the release.
void ClientConnection::RecordAnswer(Acquisition& acquisition, Status status) {
  if (IsLost()) return;
  if (acquisition.queued_time == kNever) {
    const std::vector<Duration>& return_times = daemon_->GetHistory().return_times;
    if (!return_times.empty()) acquisition.node_return_time = return_times.back();
    acquisition.had_blocked_link =
        simulation_.GetNetwork().HasBlockedLinkSince(daemon_->GetId(), acquisition.request_time);
    // A thaw sends interim answers before the node reports its new generation.
    simulation_.Schedule({}, [this, &acquisition] {
      acquisition.answer_generation = daemon_->GetNode().GetThawedGeneration();
      acquisition.has_awaited_takeover =
          cluster_.HasTakeoverView(acquisition.request_generation, acquisition.answer_generation);
    });
  }
  (status == Status::kPending ? acquisition.queued_time : acquisition.answer_time) =
      simulation_.GetTime();
  acquisition.status = status;
}

}  // namespace godwit::simulation
