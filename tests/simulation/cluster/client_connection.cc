#include "simulation/cluster/client_connection.h"

#include "frontend/native/operations.h"

namespace godwit::simulation {
namespace {

constexpr double kBreakProbability = 0.003;
constexpr Duration kLossPollInterval = 500ms;
constexpr Duration kResumeTimeout = 10s;
// A healthy cluster releases the grants of an ended session within this time.
constexpr Duration kReleaseTime = 2s;

}  // namespace

ClientConnection::ClientConnection(Cluster& cluster, Daemon& daemon, Scheduler& client_scheduler,
                                   int index)
    : cluster_(cluster),
      simulation_(cluster.GetSimulation()),
      daemon_(daemon),
      index_(index),
      history_{.member = daemon.GetProcess().GetMember()},
      change_(client_scheduler),
      loss_timer_(client_scheduler) {
  PollLoss();
}

bool ClientConnection::IsLost() const {
  return history_.end_time != kNever || !daemon_.GetProcess().IsRunning();
}

Task<proto::Response> ClientConnection::Call(proto::Request request, Acquisition* acquisition) {
  const std::uint64_t id = next_request_id_++;
  request.set_id(id);
  PendingCall& call = calls_[id] = {.acquisition = acquisition};
  if (!IsLost()) PostTask(ServeRequest(std::move(request), acquisition));
  if (Random& random = simulation_.GetRandom(); can_fail_ && random.DrawBool(kBreakProbability)) {
    simulation_.Schedule(random.DrawDuration({}, cluster_.GetScenario().max_network_latency),
                         [this] { BreakConnection(); });
  }
  while (!IsLost() && (!call.response || is_detached_)) co_await change_.Wait();

  proto::Response loss;
  loss.set_status(ToInteger(Status::kSessionLost));
  co_return std::move(calls_.extract(id).mapped().response).value_or(loss);
}

void ClientConnection::Close() {
  if (session_ && !IsLost()) PostTask(AbandonSession());
  MarkAbandoned(Duration::zero());
}

void ClientConnection::RecordHealthyPeriod(Duration start_time) {
  const Duration now = simulation_.GetTime();
  if (now - std::max(start_time, history_.end_time) >= release_delay_ + kReleaseTime) {
    history_.release_time = std::min(history_.release_time, now);
  }
}

void ClientConnection::RecordNodeFailure() {
  const DaemonHistory& node = daemon_.GetHistory();
  history_.end_time = std::min({history_.end_time, node.stop_time, node.death_time});
  history_.death_generation = node.death_generation;
}

// Only interim responses take this path.
void ClientConnection::SendResponse(std::string_view head, std::string_view /*tail*/) {
  proto::Response response;
  response.ParseFromArray(head.data(), static_cast<int>(head.size()));
  cluster_.GetLogger().debug("session {} at node {}: response {} PENDING", index_, daemon_.GetId(),
                             response.id());
  if (const auto call = calls_.find(response.id()); call != calls_.end()) {
    RecordAnswer(*call->second.acquisition, Status::kPending);
  }
}

void ClientConnection::HandleDetached() {
  cluster_.ReportViolation(fmt::format("a node closed a connection: session={}", index_));
}

// The connection outlives an eviction, so that a node that resumes can be caught answering.
void ClientConnection::PollLoss() {
  if (IsLost()) return change_.NotifyAll();
  loss_timer_.Start(kLossPollInterval, [this] { PollLoss(); });
}

void ClientConnection::BreakConnection() {
  if (!session_ || IsLost() || is_detached_) return;
  Random& random = simulation_.GetRandom();
  if (random.DrawBool(0.5)) {
    cluster_.RecordEvent("client.disconnect", daemon_.GetId());
    Close();
  } else if (random.DrawBool(0.8)) {
    cluster_.RecordEvent("client.reset_and_resume", daemon_.GetId());
    is_detached_ = true;
    PostTask(
        DetachSession(random.DrawOneOf<Duration>({1ms, 1ms, 300ms, 300ms, kResumeTimeout - 1ms})));
  } else {
    cluster_.RecordEvent("client.reset_without_resume", daemon_.GetId());
    PostTask(DetachSession(std::nullopt));
    MarkAbandoned(kResumeTimeout);
  }
}

void ClientConnection::MarkAbandoned(Duration release_delay) {
  if (history_.end_time != kNever) return;
  cluster_.GetLogger().debug("session {} at node {}: abandoned", index_, daemon_.GetId());
  history_.end_time = simulation_.GetTime();
  release_delay_ = release_delay;
  change_.NotifyAll();
}

void ClientConnection::PostTask(Task<> task) {
  daemon_.GetProcess().GetEventLoop().Post(
      [this, posted = std::move(task)]() mutable { server_tasks_.Spawn(std::move(posted)); });
}

Task<> ClientConnection::ServeRequest(proto::Request request, Acquisition* acquisition) {
  spdlog::logger& logger = cluster_.GetLogger();
  const bool is_verbose = logger.should_log(spdlog::level::debug);
  if (is_verbose)
    logger.debug("session {} at node {}: {}", index_, daemon_.GetId(), request.ShortDebugString());
  if (acquisition != nullptr) {
    acquisition->request_time = simulation_.GetTime();
    acquisition->request_generation = daemon_.GetNode().GetThawedGeneration();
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
  if (!daemon_.GetProcess().IsRunning()) co_return;

  proto::Response& response = exchange.GetResponse();
  response.set_data(std::string(exchange.GetResponseData()));
  if (is_verbose)
    logger.debug("session {} at node {}: response {} {} {}", index_, daemon_.GetId(), request.id(),
                 GetStatusName(status), response.ShortDebugString());
  response.set_status(ToInteger(status));
  simulation_.GetEventQueue().AddToTrace(response.status());
  cluster_.CountAnswer(status);
  // The answer to a cancel request is constant, so it states nothing about the cluster.
  if (status != Status::kRetry && !request.has_cancel() && daemon_.GetHistory().death_generation) {
    cluster_.ReportViolation(fmt::format(
        "a node answered after it was declared dead: session={} request={}", index_, request.id()));
  }
  if (acquisition != nullptr) RecordAnswer(*acquisition, status);
  if (const auto call = calls_.find(request.id()); call != calls_.end())
    call->second.response = response;
  change_.NotifyAll();
}

Task<Status> ClientConnection::StartSession(const proto::SessionSetupRequest& request) {
  const auto user = co_await GetSessionManager().Authenticate(request.user(), request.password());
  if (!user) co_return user.error();
  const auto session = GetSessionManager().CreateSession(*user, {.link = this});
  if (!session) co_return session.error();
  session_ = *session;
  co_return Status::kSuccess;
}

Task<> ClientConnection::AbandonSession() {
  if (session_) GetSessionManager().AbandonSession(*session_);
  co_return;
}

Task<> ClientConnection::DetachSession(std::optional<Duration> resume_delay) {
  if (session_) GetSessionManager().DetachSession(*session_);
  if (!resume_delay) co_return;
  co_await SleepFor(daemon_.GetProcess().GetEventLoop(), *resume_delay);
  // A logoff that was already under way clears session_.
  if (session_) {
    const auto session =
        co_await GetSessionManager().FindResumableSession(session_->GetResumeToken(), 0);
    if (session) {
      GetSessionManager().AttachSession(**session, {.link = this});
    } else if (session_ && !IsLost()) {
      cluster_.ReportViolation(
          fmt::format("a session expired before its resume timeout: session={}", index_));
    }
  }
  is_detached_ = false;
  change_.NotifyAll();
}

// Once the client has abandoned the session, its requests count as pending until the release.
void ClientConnection::RecordAnswer(Acquisition& acquisition, Status status) {
  if (IsLost()) return;
  if (acquisition.queued_time == kNever) {
    // A thaw sends interim answers before the node reports its new generation.
    simulation_.Schedule({}, [this, &acquisition] {
      acquisition.answer_generation = daemon_.GetNode().GetThawedGeneration();
    });
  }
  (status == Status::kPending ? acquisition.queued_time : acquisition.answer_time) =
      simulation_.GetTime();
  acquisition.status = status;
}

}  // namespace godwit::simulation
