// Kills a node at each step of a join, and of the failback of its public address.

#include <cstdlib>

#include <gmock/gmock.h>

#include "sessions/continuity/durable_service.h"
#include "simulation/cluster/clients.h"
#include "simulation/cluster/handover_scenario.h"

namespace godwit::simulation {
namespace {

using files::AccessMask;
using files::LockElement;
using records::Caching;
using sessions::SessionPointer;

constexpr sessions::TreeId kDesktopTreeId{1};
constexpr NodeId kHomeNode{1};
constexpr char kHomeAddress[] = "192.0.2.1";
constexpr int kDesktopCount = 4;
constexpr int kHandlesPerDesktop = 12;
constexpr Duration kClientPollInterval = 250us;
constexpr Duration kSocketTransferTimeout = 500ms;

Scenario CreateFailbackScenario(int node_count) {
  Scenario scenario = CreateHandoverScenario();
  node::Options& options = scenario.node_options;
  for (int index = ToInteger(kFourthNode) + 1; index < node_count; ++index)
    options.membership.node_ids.push_back(static_cast<NodeId>(index));
  return scenario;
}

// Reconnects its handles through the holder of kHomeAddress whenever it loses its connection.
class Desktop final : MovableSocket, sessions::ClientLink {
 public:
  Desktop(Cluster& cluster, int index) : cluster_(cluster), index_(index) {
    address = kHomeAddress;
  }

  // Starts the next request, or notices the end of the connection.
  void PollConnection() {
    const Duration now = cluster_.GetSimulation().GetTime();
    if (daemon_ != nullptr && (transfer_id.empty() ? !daemon_->GetProcess().IsRunning()
                                                   : now > export_time_ + kSocketTransferTimeout)) {
      HandleReset();
    }
    if (daemon_ == nullptr) return Connect();
    if (HasRequest() || !is_linked() || daemon_->GetSockets().IsHeld(*this)) return;
    if (connected_count_ < kHandlesPerDesktop) StartRequest(ConnectHandle(connected_count_));
  }

  bool IsWorking() const {
    return daemon_ != nullptr && is_linked() && daemon_->GetProcess().IsRunning() &&
           !daemon_->GetSockets().IsHeld(*this) && connected_count_ == kHandlesPerDesktop;
  }
  NodeId GetNodeId() const { return daemon_->GetId(); }
  sessions::HandleId GetFirstHandleId() const { return handle_ids_.begin()->second; }
  const std::vector<std::string>& GetLosses() const { return losses_; }

  // Requires: IsWorking.
  void ExpectLocks() {
    const SessionPointer session = FindSession();
    for (const auto& [index, id] : handle_ids_) {
      const LockElement element = GetLockElement(LockElement::kUnlock);
      const auto version =
          cluster_.GetSimulation().RunTask(session->GetLocks().ChangeLocks(id, {&element, 1}));
      EXPECT_EQ(version.has_value(), HasLock(index)) << GetPath(index);
    }
  }

 private:
  static bool HasLock(int index) { return index % 3 != 0; }
  static bool IsPersistent(int index) { return index % 2 != 0; }
  static bool IsShared(int index) { return index % 4 >= 2; }

  std::string GetPath(int index) const {
    return IsShared(index) ? fmt::format("shared-{}", index) : fmt::format("{}-{}", index_, index);
  }
  LockElement GetLockElement(std::uint32_t flags) const {
    return {{static_cast<std::uint64_t>(index_ + 1) << 20, 1}, flags};
  }
  sessions::SessionManager& GetManager() { return daemon_->GetNode().GetSessionManager(); }
  SessionPointer FindSession() { return GetManager().FindSession(session_id); }
  sessions::Attachment MakeAttachment() {
    return {.link = this, .server_address = address + ":445", .is_transferable = false};
  }

  void Connect() {
    for (Daemon* daemon : cluster_.GetRunningDaemons()) {
      if (std::ranges::count(daemon->GetAddressBackend().ListAcceptingAddresses(), address) == 0 ||
          daemon->GetSockets().IsHeld(*this)) {
        continue;
      }
      daemon_ = daemon;
      connected_count_ = 0;
      daemon->GetSockets().AddSocket(*this);
      return StartRequest(LogOn());
    }
  }

  void StartRequest(Task<> request) { request_ = &requests_.emplace_back(std::move(request)); }

  Task<> LogOn() {
    sessions::SessionManager& manager = GetManager();
    const auto user = co_await manager.Authenticate({kUserName}, kPassword);
    if (!user) co_return HandleReset();
    if (session_id != SessionId{})
      co_await manager.GetMessenger().EndSessionOfUser(session_id, *user);
    const auto session = manager.CreateSession(*user, MakeAttachment());
    if (!session) co_return HandleReset();
    session_id = (*session)->GetId();
    if (co_await (*session)->GetTrees().Connect(kDesktopTreeId, kShareName) != Status::kSuccess)
      HandleReset();
  }

  Task<> ConnectHandle(int index) {
    const SessionPointer session = FindSession();
    const std::string path = GetPath(index);
    const records::LeaseKey key{.client = {static_cast<char>(index_), static_cast<char>(index)}};
    if (const auto id = handle_ids_.find(index); id != handle_ids_.end()) {
      const auto file = co_await session->GetDurableOpener().Reconnect(
          kDesktopTreeId, path, {.handle_id = id->second, .lease_key = key});
      if (!file) {
        losses_.push_back(fmt::format("{}: {}", path, GetStatusName(file.error())));
        handle_ids_.erase(id);
      }
    } else if (losses_.empty()) {
      const records::LeaseRequest lease{
          .key = key,
          .caching = IsShared(index) ? Caching::kRead | Caching::kHandle : Caching::kAll};
      const files::OpenOptions options{.access = AccessMask::kReadData | AccessMask::kWriteData,
                                       .share = IsShared(index) || index % 8 >= 4
                                                    ? locking::Access::kAll
                                                    : locking::Access::kRead,
                                       .disposition = files::Disposition::kOpenIf,
                                       .lease = &lease};
      const auto file = co_await session->GetDurableOpener().Open(
          kDesktopTreeId, path, options, {.is_persistent = IsPersistent(index)});
      EXPECT_TRUE(file.value().durable_timeout) << path;
      handle_ids_[index] = file->handle_id;
      const LockElement element =
          GetLockElement(LockElement::kExclusive | LockElement::kFailImmediately);
      if (HasLock(index))
        EXPECT_TRUE(co_await session->GetLocks().ChangeLocks(file->handle_id, {&element, 1}));
    }
    ++connected_count_;
  }

  bool HasRequest() const override { return request_ != nullptr && !request_->IsReady(); }
  void HandleExport() override { export_time_ = cluster_.GetSimulation().GetTime(); }
  void HandleImport(Daemon& daemon) override {
    daemon_ = &daemon;
    GetManager().AttachSession(*FindSession(), MakeAttachment());
  }
  void HandleResumption() override {}
  void HandleReset() override {
    unlink();
    if (transfer_id.empty() && daemon_->GetProcess().IsRunning()) {
      if (const SessionPointer session = FindSession(); session && session->GetAttachment().link)
        GetManager().AbandonSession(*session);
    }
    transfer_id.clear();
    daemon_ = nullptr;
    request_ = nullptr;
  }
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void SendLeaseBreak(SessionId /*session_id*/, sessions::HandleId /*handle_id*/,
                      const records::LeaseBreak& /*notification*/) override {}
  void HandleDetached() override {}

  Cluster& cluster_;
  int index_;
  Daemon* daemon_ = nullptr;
  Duration export_time_{};
  int connected_count_ = 0;
  std::map<int, sessions::HandleId> handle_ids_;
  std::vector<std::string> losses_;
  std::deque<Future<>> requests_;
  Future<>* request_ = nullptr;
};

// The desktops' home node has crashed, and they work through another node until it is back.
class FailbackRun {
 public:
  FailbackRun(std::uint64_t seed, int node_count)
      : simulation_(seed), cluster_(simulation_, CreateFailbackScenario(node_count)) {
    simulation_.RunFor(4s);
    sessions::SessionManager& manager = FindDaemon(kHomeNode).GetNode().GetSessionManager();
    const auto user = simulation_.RunTask(manager.Authenticate({kUserName}, kPassword));
    proto::AdminRequest request;
    request.mutable_share_set()->set_name(kShareName);
    request.mutable_share_set()->set_is_continuously_available(true);
    const SessionPointer session = manager.CreateSession(user.value(), {}).value();
    EXPECT_TRUE(simulation_.RunTask(session->Administer(request)));
    for (int index = 0; index < kDesktopCount; ++index) desktops_.emplace_back(cluster_, index);
    WaitForDesktops();
    RunClients(50ms);
    // An idle handle has further backups at the join.
    cluster_.DelayRestart(kHomeNode, seed % 2 == 0 ? 5s : 1s);
    FindDaemon(kHomeNode).Kill();
    WaitForDesktops();
    source_ = desktops_.front().GetNodeId();
  }

  void WaitForJoin() {
    WaitUntil([this] { return FindDaemon(source_).GetNode().GetView().HasNode(kHomeNode); });
  }
  void WaitForCounter(std::string_view name) {
    bool has_changed = false;
    cluster_.SetFaultHooks({.handle_counter = [&](Daemon& /*daemon*/, std::string_view counter) {
      has_changed |= counter == name;
    }});
    WaitUntil([&] { return has_changed; });
    cluster_.SetFaultHooks({});
  }
  void RunClients(Duration duration) {
    const Duration end_time = simulation_.GetTime() + duration;
    WaitUntil([&] { return simulation_.GetTime() >= end_time; });
  }

  // A colleague on a node outside the move opens a file of which each desktop has a persistent
  // handle with read caching.
  void OpenSharedFile() {
    const NodeId node = source_ == kThirdNode ? kFourthNode : kThirdNode;
    sessions::SessionManager& manager = FindDaemon(node).GetNode().GetSessionManager();
    const auto user = simulation_.RunTask(manager.Authenticate({kUserName}, kPassword));
    colleague_ = manager.CreateSession(user.value(), {}).value();
    EXPECT_EQ(simulation_.RunTask(colleague_->GetTrees().Connect(kDesktopTreeId, kShareName)),
              Status::kSuccess);
    const auto file = simulation_.RunTask(colleague_->GetOpener().Open(
        kDesktopTreeId, "shared-3", {.access = AccessMask::kWriteData}));
    colleague_handle_id_ = file.value().handle_id;
  }
  void BreakReadCaching() {
    change_.emplace(colleague_->GetOperations().CallOnHandle(colleague_handle_id_,
                                                             &files::FileService::SetSize, 1));
  }

  // The returned node has a copy of a desktop's handle, as during a move of that handle which the
  // desktop's reconnection has overtaken.
  void ExpectMoveToAwaitHandleCopy() {
    WaitForJoin();
    WaitUntil([this] { return FindDaemon(kHomeNode).GetHistory().admission_time != kNever; });
    sessions::SessionManager& manager = FindDaemon(kHomeNode).GetNode().GetSessionManager();
    SessionPointer session;
    WaitUntil([&] {  // It refuses logons until its first recovery is complete.
      const auto user = simulation_.RunTask(manager.Authenticate({kUserName}, kPassword));
      if (user) session = manager.CreateSession(*user, {}).value_or(nullptr);
      return session != nullptr;
    });
    ASSERT_EQ(simulation_.RunTask(session->GetTrees().Connect(kDesktopTreeId, kShareName)),
              Status::kSuccess);
    const auto file = simulation_.RunTask(session->GetOpener().Open(
        kDesktopTreeId, "copy",
        {.access = AccessMask::kReadData, .disposition = files::Disposition::kCreate}));
    sessions::DurableTable& table = manager.GetDurableService().GetTable();
    const sessions::HandleId id = desktops_.front().GetFirstHandleId();
    ASSERT_FALSE(table.Find(id));
    const sessions::DurableHandlePointer copy = table.ImportLiveHandle(
        id, {}, *session->GetHandles().GetEntry(file.value().handle_id).handle);
    WaitForCounter("handover.committed");
    RunClients(200ms);
    EXPECT_EQ(desktops_.front().GetNodeId(), source_);
    table.Remove(*copy, std::nullopt);
    WaitUntil([this] {
      return desktops_.front().IsWorking() && desktops_.front().GetNodeId() == kHomeNode;
    });
    ASSERT_TRUE(table.Find(id));
  }

  // A rank is 0 for the destination of the failback, 1 for its source, and more for other nodes.
  void KillAndVerify(std::initializer_list<int> ranks) {
    std::vector<NodeId> nodes = cluster_.GetNodeIds();
    std::ranges::sort(nodes, std::greater(), [this](NodeId node) {
      return std::tuple(node == kHomeNode, node == source_, node);
    });
    for (const int rank : ranks) {
      cluster_.DelayRestart(nodes[rank], 60s);
      FindDaemon(nodes[rank]).Kill();
    }
    RunClients(2 * kSocketTransferTimeout);
    WaitForDesktops();
    auto counters = cluster_.SumCounters();
    std::erase_if(counters, [](const auto& entry) {
      return !entry.first.starts_with("durable.") && !entry.first.starts_with("handover.");
    });
    std::vector<std::string> losses;
    for (Desktop& desktop : desktops_) {
      std::ranges::copy(desktop.GetLosses(), std::back_inserter(losses));
      WaitForDesktops();
      desktop.ExpectLocks();
    }
    EXPECT_THAT(losses, testing::IsEmpty()) << testing::PrintToString(counters);
    EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty());
  }

 private:
  Daemon& FindDaemon(NodeId node) {
    const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
    return **std::ranges::find(daemons, node, &Daemon::GetId);
  }
  void WaitUntil(absl::FunctionRef<bool()> condition) {
    const Duration deadline = simulation_.GetTime() + 60s;
    while (!condition()) {
      if (simulation_.GetTime() >= deadline) throw std::runtime_error("timeout=60s has expired");
      for (Desktop& desktop : desktops_) desktop.PollConnection();
      simulation_.RunFor(kClientPollInterval);
    }
  }
  void WaitForDesktops() {
    WaitUntil([this] { return std::ranges::all_of(desktops_, &Desktop::IsWorking); });
  }

  Simulation simulation_;
  Cluster cluster_;
  std::deque<Desktop> desktops_;
  NodeId source_{};
  SessionPointer colleague_;
  sessions::HandleId colleague_handle_id_{};
  std::optional<Future<Status>> change_;
};

// GODWIT_SWEEP_FACTOR=20 runs twenty times as many trials.
int GetTrialCount() {
  const char* const factor = std::getenv("GODWIT_SWEEP_FACTOR");
  return 12 * (factor == nullptr ? 1 : std::stoi(factor));
}

// The parameter is the rank of the victim.
class FailbackTest : public testing::TestWithParam<int> {
 protected:
  // Kills the victim at evenly spaced times within `duration` after `wait_for_start` has returned.
  static void SweepKillTimes(absl::FunctionRef<void(FailbackRun&)> wait_for_start,
                             Duration duration) {
    for (int trial = 0, count = GetTrialCount(); trial < count; ++trial) {
      const Duration delay = duration * trial / count;
      const int node_count = 4 + trial / 2 % 3;
      SCOPED_TRACE(fmt::format("seed={} node_count={} delay={}us", trial, node_count, delay / 1us));
      FailbackRun run(trial, node_count);
      wait_for_start(run);
      run.RunClients(delay);
      run.KillAndVerify({GetParam()});
    }
  }
};

TEST_P(FailbackTest, HandlesSurviveACrashAtAnyStepOfTheJoin) {
  SweepKillTimes([](FailbackRun& run) { run.WaitForJoin(); }, 20ms);
}

TEST_P(FailbackTest, HandlesSurviveACrashAtAnyStepOfTheMove) {
  SweepKillTimes([](FailbackRun& run) { run.WaitForCounter("handover.connections_frozen"); }, 50ms);
}

TEST_P(FailbackTest, HandlesSurviveABreakAndACrashDuringTheMove) {
  const auto break_in_move = [](FailbackRun& run) {
    run.OpenSharedFile();
    run.WaitForCounter("handover.committed");
    run.BreakReadCaching();
  };
  SweepKillTimes(break_in_move, 24ms);
}

TEST_P(FailbackTest, IdleHandlesSurviveThreeCrashesSoonAfterTheMove) {
  FailbackRun run(/*seed=*/0, /*node_count=*/6);
  run.WaitForCounter("handover.address_arrivals");
  run.RunClients(200ms);
  run.KillAndVerify({0, GetParam() + 1, GetParam() + 2});
}

TEST_P(FailbackTest, MoveAwaitsTheEndOfAHandlesEarlierCopy) {
  FailbackRun run(/*seed=*/0, /*node_count=*/6);
  ASSERT_NO_FATAL_FAILURE(run.ExpectMoveToAwaitHandleCopy());
  run.RunClients(200ms);
  run.KillAndVerify({GetParam()});
}

INSTANTIATE_TEST_SUITE_P(Victims, FailbackTest, testing::Range(0, 4));

}  // namespace
}  // namespace godwit::simulation
