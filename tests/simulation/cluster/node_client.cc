#include "simulation/cluster/node_client.h"

namespace godwit::simulation {
namespace {

constexpr Duration kLossPollInterval = 100ms;
constexpr Duration kImportTimeout = 30s;

}  // namespace

void NodeClient::HandleImport(Daemon& daemon) {
  cluster_.RecordEvent("client.moved_connection", daemon.GetId());
  daemon_ = &daemon;
  if (!session_) return;
  sessions::SessionManager& manager = daemon.GetNode().GetSessionManager();
  session_ = manager.FindSession(session_->GetId());
  GODWIT_CHECK(session_, "a connection to address={} has moved without its session", address);
  manager.AttachSession(*session_, CreateAttachment());
}

void NodeClient::HandleReset() {
  sessions::SessionManager& manager = daemon_->GetNode().GetSessionManager();
  LoseConnection();
  if (session_) manager.AbandonSession(*session_);
}

void NodeClient::LoseConnection() {
  unlink();
  transfer_id.clear();
  daemon_ = nullptr;
}

Task<> NodeClient::WaitForMove() {
  while (IsConnected() && (!transfer_id.empty() || daemon_->GetSockets().IsHeld(*this))) {
    if (transfer_id.empty() ? !daemon_->GetProcess().IsRunning()
                            : simulation_.GetTime() >= export_time_ + kImportTimeout) {
      co_return LoseConnection();
    }
    Timer timer(scheduler_);
    timer.Start(kLossPollInterval, [this] { change_.NotifyAll(); });
    co_await change_.Wait();
  }
}

Task<Status> NodeClient::CallOnNode(Call call) {
  co_await WaitForMove();
  if (!IsConnected()) co_return Status::kSessionLost;
  has_request_ = true;
  const records::ScopedLock request = TrackRequest();
  Process& process = daemon_->GetProcess();
  const auto status = std::make_shared<std::optional<Status>>();
  const auto run = [](Call body, auto result, WaitQueue& completion) -> Task<> {
    *result = co_await body();
    completion.NotifyAll();
  };
  process.GetEventLoop().Post([this, task = run(std::move(call), status, change_)]() mutable {
    server_tasks_.Spawn(std::move(task));
  });
  while (!*status && process.IsRunning()) {
    Timer timer(scheduler_);
    timer.Start(kLossPollInterval, [this] { change_.NotifyAll(); });
    co_await change_.Wait();
  }
  has_request_ = false;
  if (!process.IsRunning()) LoseConnection();
  co_return status->value_or(Status::kSessionLost);
}

Task<Status> NodeClient::Connect() {
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  if (daemons.empty()) co_return Status::kRetry;
  daemon_ = random_.DrawElement(daemons);
  session_ = nullptr;
  unlink();
  const std::vector<std::string> addresses = daemon_->GetAddressBackend().ListAcceptingAddresses();
  address = !addresses.empty() && random_.DrawBool(0.8) ? random_.DrawElement(addresses) : "fixed";
  daemon_->GetSockets().AddSocket(*this);
  co_return co_await CallOnNode([this]() -> Task<Status> {
    if (!IsConnected()) co_return Status::kSessionLost;
    sessions::SessionManager& manager = daemon_->GetNode().GetSessionManager();
    const auto user = co_await manager.Authenticate({kUserName}, kPassword);
    if (!user) co_return user.error();
    const auto session = manager.CreateSession(*user, CreateAttachment());
    if (!session) co_return session.error();
    session_ = *session;
    co_return co_await session_->GetTrees().Connect(kTreeId, kShareName);
  });
}

Task<> NodeClient::Disconnect() {
  std::ignore = co_await CallOnNode([this]() -> Task<Status> {
    Daemon* const daemon = daemon_;
    LoseConnection();
    if (daemon != nullptr && session_)
      daemon->GetNode().GetSessionManager().AbandonSession(*session_);
    co_return Status::kSuccess;
  });
}

}  // namespace godwit::simulation
