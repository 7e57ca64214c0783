#include <ranges>
#include <tuple>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "files/handles/handle.h"
#include "records/master/orphan_guards.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/clients.h"
#include "simulation/cluster/handover_scenario.h"

namespace godwit::simulation {
namespace {

// A session on the source holds a lock. Sessions on the third node, the source and again the third
// node wait for it, in that order.
class HandoverTest : public testing::Test {
 protected:
  struct Client {
    ClientSession& session;
    ClientHandle handle;
    Status lock_status = Status::kPending;
  };

  explicit HandoverTest(Scenario scenario = CreateHandoverScenario())
      : cluster_(simulation_, std::move(scenario)) {
    StartWithFourthNodeAsMaster(simulation_);
    EXPECT_EQ(GetDaemon(kSource).GetNode().GetView().recovery_master, kFourthNode);
    for (const NodeId node : {kSource, kThirdNode, kSource, kThirdNode}) {
      tasks_.Spawn(
          OpenAndLock(queue_.emplace_back(Client{clients_.CreateSession(GetDaemon(node))})));
      simulation_.RunFor(1s);
    }
  }

  Daemon& GetDaemon(NodeId node) {
    const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
    return **std::ranges::find(daemons, node, &Daemon::GetId);
  }

  void StartIdleSessions(NodeId node, int session_count) {
    const auto start = [](ClientSession& session) -> Task<> { co_await session.Start(); };
    for (int index = 0; index < session_count; ++index) {
      tasks_.Spawn(start(clients_.CreateSession(GetDaemon(node))));
    }
    simulation_.RunFor(1s);
  }

  static Task<> OpenAndLock(Client& client) {
    co_await client.session.Start();
    client.handle =
        (co_await client.session.Open({.path = "file", .disposition = proto::OpenRequest::OPEN_IF}))
            .value();
    client.lock_status =
        co_await client.session.Lock(client.handle, {.length = 1, .timeout = kNever});
  }

  void DrainSource() { GetDaemon(kSource).GetNode().SetHealthy(false); }

  // Releases the lock in each surviving session, which must by then be the only one with a grant.
  void ExpectGrantsInOrder(bool do_source_sessions_survive) {
    for (std::size_t index = 0; index < queue_.size(); ++index) {
      SCOPED_TRACE(index);
      Client& client = queue_[index];
      ASSERT_EQ(client.session.IsLost(), index % 2 == 0 && !do_source_sessions_survive);
      if (client.session.IsLost()) continue;
      ASSERT_EQ(client.lock_status, Status::kSuccess);
      for (std::size_t later = index + 1; later < queue_.size(); ++later) {
        EXPECT_NE(queue_[later].lock_status, Status::kSuccess);
      }
      tasks_.Spawn(client.session.Unlock(client.handle, 0, 1));
      simulation_.RunFor(1s);
    }
    EXPECT_THAT(clients_.CheckHistory([](Duration, Duration) { return false; }),
                testing::IsEmpty());
    EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty());
  }

  Simulation simulation_;
  Cluster cluster_;
  Clients clients_{cluster_};
  std::deque<Client> queue_;
  TaskScope tasks_;
};

TEST_F(HandoverTest, StoppingNodeExitsWithoutSessionsOrAddresses) {
  Daemon& source = GetDaemon(kSource);
  source.GetNode().PrepareToStop([&] {
    EXPECT_EQ(source.GetNode().GetSessionManager().GetSessionCount(), 0);
    EXPECT_FALSE(source.GetAddressBackend().IsHolding("192.0.2.1"));
    source.Kill();
  });
  simulation_.RunFor(30s);
  EXPECT_FALSE(source.GetProcess().IsRunning());
  EXPECT_EQ(GetDaemon(kSource).GetNode().GetSessionManager().GetSessionCount(), 2);
  ExpectGrantsInOrder(true);
}

// The blocked write makes the idle sessions wait, so their round outlasts the destination's stop.
TEST_F(HandoverTest, NodeAcceptsNoSessionBetweenItsStopAndItsExit) {
  const auto write_file = [](ClientSession& session) -> Task<> {
    co_await session.Start();
    auto handle =
        (co_await session.Open({.path = "other", .disposition = proto::OpenRequest::OPEN_IF}))
            .value();
    std::ignore = co_await session.Write(handle, 0, "data");
  };
  const auto stall = simulation_.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kWrite && call.path.ends_with("/other");
  });
  tasks_.Spawn(write_file(clients_.CreateSession(GetDaemon(kSource))));
  simulation_.RunFor(1s);
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters()["handover.quiesced"] > 0; }));
  Daemon& destination = GetDaemon(kDestination);
  bool has_stopped = false;
  destination.GetNode().PrepareToStop([&] { has_stopped = true; });
  ASSERT_TRUE(simulation_.RunUntil([&] { return has_stopped; }));
  ASSERT_EQ(cluster_.SumCounters()["handover.copied"], 0);
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters()["handover.completed"] > 0; }));
  EXPECT_EQ(destination.GetNode().GetSessionManager().GetSessionCount(), 0);
  destination.Kill();
  simulation_.EndStall(stall);
  simulation_.RunFor(30s);
  ExpectGrantsInOrder(true);
}

// A granted lock is answered only once it has broken the other nodes' read caching. Its repetition
// after a reconnection would conflict with it, unless it has a sequence number or is undone.
TEST_F(HandoverTest, RetainedHandleCanRepeatALockRequestThatAwaitedABreak) {
  using files::LockElement;
  constexpr sessions::TreeId kTreeId{1};
  struct SilentLink : sessions::ClientLink {
    void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
    void HandleDetached() override {}
  } link;
  struct LeaseHolder {
    sessions::LockSequence sequence;
    records::LeaseRequest lease;
    sessions::SessionPointer session;
    sessions::HandleId handle_id{};
    std::vector<Status> statuses;
  };
  const auto connect = [&](sessions::SessionManager& manager, LeaseHolder& holder) -> Task<> {
    const auto user = co_await manager.Authenticate({kUserName}, kPassword);
    holder.session =
        manager.CreateSession(user.value(), {.link = &link, .is_transferable = false}).value();
    std::ignore = co_await holder.session->GetTrees().Connect(kTreeId, kShareName);
  };
  const auto open_file = [&](sessions::SessionManager& manager, LeaseHolder& holder) -> Task<> {
    co_await connect(manager, holder);
    holder.lease.caching = records::Caching::kRead | records::Caching::kHandle;
    fmt::format_to(holder.lease.key.emplace().key.begin(), "{:x}",
                   ToInteger(holder.session->GetId()) >> 8);
    const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                     .share = locking::Access::kAll,
                                     .disposition = files::Disposition::kOpen,
                                     .lease = &holder.lease};
    const auto opened =
        co_await holder.session->GetDurableOpener().Open(kTreeId, "cached", options, {});
    holder.handle_id = opened.value().handle_id;
  };
  const auto change_lock = [](LeaseHolder& holder, bool is_unlock) -> Task<> {
    const sessions::SessionPointer session = holder.session;
    const LockElement element{
        {holder.sequence.index, 1},
        is_unlock ? LockElement::kUnlock : LockElement::kExclusive | LockElement::kFailImmediately};
    const auto version = co_await session->GetLocks().ChangeLocks(
        holder.handle_id, {&element, 1}, {},
        is_unlock ? sessions::LockSequence() : holder.sequence);
    if (!session->HasEnded())
      holder.statuses.push_back(version ? Status::kSuccess : version.error());
  };
  sessions::SessionManager& source = GetDaemon(kSource).GetNode().GetSessionManager();
  const auto close_session = [&](SessionId id) -> Task<> {
    std::ignore = co_await source.ForceCloseSession(id, sessions::DurableHandles::kKeep);
  };
  const auto repeat_request = [&](LeaseHolder& holder) -> Task<> {
    co_await connect(source, holder);
    std::ignore = co_await holder.session->GetDurableOpener().Reconnect(
        kTreeId, "cached", {.handle_id = holder.handle_id, .lease_key = holder.lease.key});
    for (const bool is_unlock : {false, true, true}) co_await change_lock(holder, is_unlock);
  };
  LeaseHolder reader;
  std::array<LeaseHolder, 2> holders{{{.sequence = {}}, {.sequence = {1, 1}}}};
  simulation_.GetVolume().WriteFile(GetStoragePath("cached"), "");
  for (LeaseHolder& holder : holders) tasks_.Spawn(open_file(source, holder));
  simulation_.RunFor(1s);
  // The held link must delay only the break, and not the record's master or the handles' backups.
  const auto backup_node =
      GetDaemon(kSource)
          .GetNode()
          .GetRecordManager()
          .GetLockService()
          .GetOrphanGuards()
          .ListBackupNodes(
              holders[0].session->GetHandles().Find(holders[0].handle_id)->claim->file->key,
              kSource, 1)
          .front();
  const NodeId reader_node = backup_node == kThirdNode ? kFourthNode : kThirdNode;
  tasks_.Spawn(open_file(GetDaemon(reader_node).GetNode().GetSessionManager(), reader));
  simulation_.RunFor(1s);

  simulation_.GetNetwork().HoldLink(reader_node, kSource);
  for (LeaseHolder& holder : holders) tasks_.Spawn(change_lock(holder, /*is_unlock=*/false));
  simulation_.RunFor(500ms);
  for (const LeaseHolder& holder : holders) {
    const records::HandleClaim& claim = *holder.session->GetHandles().Find(holder.handle_id)->claim;
    ASSERT_TRUE(claim.ranges && claim.ranges->HasLocks() && holder.statuses.empty());
  }
  for (const sessions::SessionPointer& session : source.GetDrainer().DisconnectSessions())
    tasks_.Spawn(close_session(session->GetId()));
  for (LeaseHolder& holder : holders) tasks_.Spawn(repeat_request(holder));
  simulation_.RunFor(500ms);
  simulation_.GetNetwork().ReleaseLink(reader_node, kSource);
  simulation_.RunFor(5s);
  for (const LeaseHolder& holder : holders) {
    EXPECT_THAT(holder.statuses,
                testing::ElementsAre(Status::kSuccess, Status::kSuccess, Status::kRangeNotLocked));
  }
}

TEST_F(HandoverTest, FailbackIsDelayedByTenTimesTheRejoinsFreeze) {
  Daemon& source = GetDaemon(kSource);
  source.GetNode().PrepareToStop([&] { source.Kill(); });
  const node::Node& destination = GetDaemon(kDestination).GetNode();
  const auto run_until = [&](absl::FunctionRef<bool()> condition) {
    EXPECT_TRUE(simulation_.RunUntil(condition));
    return simulation_.GetTime();
  };
  const auto count_moves = [&] { return cluster_.SumCounters()["handover.quiesced"]; };
  run_until([&] { return destination.GetView().members.size() == 3; });
  const std::uint64_t move_count = count_moves();

  const Duration freeze_time = run_until([&] { return destination.GetView().members.size() == 4; });
  const Duration thaw_time = run_until(
      [&] { return destination.GetThawedGeneration() == destination.GetView().generation; });
  const Duration delay = run_until([&] { return count_moves() > move_count; }) - thaw_time;
  const Duration expected_delay = 10 * (thaw_time - freeze_time);
  EXPECT_GE(delay, expected_delay);
  EXPECT_LE(delay, expected_delay + 50ms);

  simulation_.RunFor(30s);
  EXPECT_TRUE(GetDaemon(kSource).GetAddressBackend().IsHolding("192.0.2.1"));
  ExpectGrantsInOrder(true);
}

// The rounds of a busy session double to 16 s, and a stop has 30 s.
TEST_F(HandoverTest, BusySessionsRoundDoesNotPostponeTheDisconnectionsOfAStop) {
  constexpr sessions::TreeId kTreeId{1};
  struct IdleLink : sessions::ClientLink {
    void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
    void HandleDetached() override {}
  } link;
  node::Node& source = GetDaemon(kSource).GetNode();
  sessions::SessionManager& manager = source.GetSessionManager();
  const sessions::SessionPointer busy_session = manager.ListSessions().front();
  const sessions::Session::RequestScope request(*busy_session);
  sessions::SessionPointer smb_session;
  sessions::HandleId handle_id{};
  const auto lock_file = [&]() -> Task<> {
    const auto user = co_await manager.Authenticate({kUserName}, kPassword);
    smb_session =
        manager.CreateSession(user.value(), {.link = &link, .is_transferable = false}).value();
    std::ignore = co_await smb_session->GetTrees().Connect(kTreeId, kShareName);
    const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                     .disposition = files::Disposition::kCreate};
    const auto opened = co_await smb_session->GetOpener().Open(kTreeId, "locked", options);
    const files::LockElement element{
        {0, 1}, files::LockElement::kExclusive | files::LockElement::kFailImmediately};
    handle_id = opened.value().handle_id;
    EXPECT_TRUE(co_await smb_session->GetLocks().ChangeLocks(handle_id, {&element, 1}));
  };
  simulation_.RunTask(lock_file());
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters()["handover.quiesced"] == 5; }));
  source.PrepareToStop([] {});
  // The round in progress takes 8 s. The stop then waits for the lock, which cannot move.
  simulation_.RunFor(14s);
  ASSERT_FALSE(smb_session->HasEnded());
  const files::LockElement unlock{{0, 1}, files::LockElement::kUnlock};
  EXPECT_TRUE(simulation_.RunTask(smb_session->GetLocks().ChangeLocks(handle_id, {&unlock, 1})));
  simulation_.RunFor(1s);
  EXPECT_TRUE(smb_session->HasEnded());
}

TEST_F(HandoverTest, NodeWithoutALeaseDoesNotAnswerARequestForAnUnknownHandle) {
  const auto stall = simulation_.StallStorage([](const FileCall&) { return true; });
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetDaemon(kSource).GetNode().IsServing(); }));
  proto::Request request;
  request.mutable_flush()->set_handle_id(1);
  Future response(queue_.front().session.Call(request));
  simulation_.RunFor(1s);
  EXPECT_FALSE(response.IsReady());
  simulation_.EndStall(stall);
  simulation_.RunFor(5s);
  ASSERT_TRUE(response.IsReady());
  EXPECT_EQ(Status{response.GetResult().status()}, Status::kFileClosed);
}

TEST_F(HandoverTest, SpreadsManySessionsOverAllServingNodes) {
  StartIdleSessions(kSource, 300);
  DrainSource();
  simulation_.RunFor(5s);
  EXPECT_EQ(GetDaemon(kSource).GetNode().GetSessionManager().GetSessionCount(), 0);
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode}) {
    EXPECT_GT(GetDaemon(node).GetNode().GetSessionManager().GetSessionCount(), 50);
  }
}

TEST_F(HandoverTest, DrainMovesNoBucket) {
  const std::uint64_t takeover_count = cluster_.SumCounters()["recovery.queue"];
  DrainSource();
  simulation_.RunFor(5s);
  EXPECT_EQ(GetDaemon(kSource).GetNode().GetSessionManager().GetSessionCount(), 0);
  EXPECT_EQ(cluster_.SumCounters()["recovery.queue"], takeover_count);
  simulation_.RunFor(10s);  // A simulated client can follow after its resume timeout.
  ExpectGrantsInOrder(true);
}

// A token can name an incarnation that has ended, so only an announcement shows that it is valid.
TEST_F(HandoverTest, MembersKnowTheDestinationThatIsSilentBeforeItsAnnouncement) {
  const std::string token =
      GetDaemon(kSource).GetNode().GetSessionManager().ListSessions().front()->GetResumeToken();
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.yielded"); }));
  GetDaemon(kDestination).GetProcess().Pause();
  node::Node& third_node = GetDaemon(kThirdNode).GetNode();
  ASSERT_TRUE(simulation_.RunUntil([&] { return !third_node.GetView().evicted.empty(); }));
  simulation_.RunFor(20ms);
  ASSERT_FALSE(third_node.GetView().evicted.empty());
  EXPECT_EQ(third_node.GetSessionManager().GetRedirectForResume(token), "node-0:4455");
}

TEST_F(HandoverTest, SessionThatMovedTwiceIsReportedLostWithItsSecondDestination) {
  struct IdleLink : sessions::ClientLink {
    void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
    void HandleDetached() override {}
  } link;
  sessions::SessionManager& manager = GetDaemon(kSource).GetNode().GetSessionManager();
  std::string token;
  const auto start_session = [&]() -> Task<> {
    const auto user = co_await manager.Authenticate({kUserName}, kPassword);
    token = manager.CreateSession(user.value(), {.link = &link}).value()->GetResumeToken();
  };
  tasks_.Spawn(start_session());
  simulation_.RunFor(1s);
  DrainSource();
  simulation_.RunFor(1s);
  const std::string first_address = manager.GetRedirectForResume(token);
  const auto find_node = [&](const std::string& address) {
    const auto& addresses = cluster_.GetScenario().node_options.client_addresses;
    return std::ranges::find(addresses, address, [](const auto& entry) { return entry.second; })
        ->first;
  };
  ASSERT_NE(first_address, "");
  Daemon& first_host = GetDaemon(find_node(first_address));

  // The node that the token names does not get the second destination's announcement.
  first_host.GetNode().SetHealthy(false);
  ASSERT_TRUE(simulation_.RunUntil([&] {
    const node::Node& source = GetDaemon(kSource).GetNode();
    return source.GetView().GetMode(first_host.GetId()) != cluster_log::NodeMode::kEnabled;
  }));
  const std::uint64_t move_count = cluster_.SumCounters()["handover.quiesced"];
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return cluster_.SumCounters()["handover.quiesced"] > move_count; }));
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode}) {
    if (node != first_host.GetId()) simulation_.GetNetwork().HoldLink(node, kSource);
  }
  const sessions::SessionManager& first_manager = first_host.GetNode().GetSessionManager();
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return first_manager.GetRedirectForResume(token) != first_address; }));
  const NodeId second_host = find_node(first_manager.GetRedirectForResume(token));
  GetDaemon(second_host).Kill();
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return !GetDaemon(kSource).GetNode().GetView().HasNode(second_host); }));
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode}) {
    if (node != first_host.GetId()) simulation_.GetNetwork().ReleaseLink(node, kSource);
  }
  simulation_.RunFor(5s);

  Status status = Status::kPending;
  const auto resume_session = [&]() -> Task<> {
    status = (co_await manager.FindResumableSession(token, 0)).error();
  };
  tasks_.Spawn(resume_session());
  simulation_.RunFor(1s);
  EXPECT_EQ(status, Status::kSessionLost);
}

// The other members learn of a planned view only from the storage.
TEST_F(HandoverTest, StorageOutageAtThePlannedViewEvictsNobody) {
  const node::Node& master = GetDaemon(kFourthNode).GetNode();
  const std::vector<Member> members = master.GetView().members;
  DrainSource();
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return master.GetView().GetMode(kSource) != cluster_log::NodeMode::kEnabled; }));
  const auto stall = simulation_.StallStorage([](const FileCall&) { return true; });
  simulation_.RunFor(20s);
  ASSERT_GT(cluster_.SumCounters()["recovery.stalled"], 0);
  simulation_.EndStall(stall);
  // Degraded nodes take their sessions back after 30 s, and a client can follow its session late.
  simulation_.RunFor(60s);
  EXPECT_EQ(GetDaemon(kFourthNode).GetNode().GetView().members, members);
  ExpectGrantsInOrder(true);
}

TEST_F(HandoverTest, RequestWhoseReplyIsInFlightKeepsItsPosition) {
  const auto open_file = [](Client& client) -> Task<> {
    co_await client.session.Start();
    client.handle = (co_await client.session.Open({.path = "file"})).value();
  };
  const auto lock_file = [](Client& client) -> Task<> {
    client.lock_status =
        co_await client.session.Lock(client.handle, {.length = 1, .timeout = kNever});
  };
  for (const NodeId node : {kSource, kThirdNode}) {
    tasks_.Spawn(open_file(queue_.emplace_back(Client{clients_.CreateSession(GetDaemon(node))})));
  }
  simulation_.RunFor(1s);

  // The fourth node is the file's location master. It queues both requests, in this order.
  simulation_.GetNetwork().HoldLink(kFourthNode, kSource);
  for (Client& client : queue_ | std::views::drop(4)) {
    tasks_.Spawn(lock_file(client));
    simulation_.RunFor(10ms);
  }
  DrainSource();
  simulation_.RunFor(400ms);
  simulation_.GetNetwork().ReleaseLink(kFourthNode, kSource);
  simulation_.RunFor(60s);  // A client can follow its session late.

  EXPECT_EQ(GetDaemon(kSource).GetNode().GetSessionManager().GetSessionCount(), 0);
  ExpectGrantsInOrder(true);
}

TEST_F(HandoverTest, SourceIsNotEvictedWhileTheDestinationsStorageStalls) {
  Daemon& source = GetDaemon(kSource);
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.prepared"); }));
  const auto stall = simulation_.StallStorage(kDestination);
  simulation_.RunFor(10s);
  simulation_.EndStall(stall);
  simulation_.RunFor(60s);
  EXPECT_EQ(source.GetHistory().eviction_time, kNever);
  ExpectGrantsInOrder(true);
}

TEST_F(HandoverTest, DrainCompletesWhileAMemberIsSilent) {
  const node::Node& source = GetDaemon(kSource).GetNode();
  DrainSource();
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return source.GetView().GetMode(kSource) != cluster_log::NodeMode::kEnabled; }));
  GetDaemon(kFourthNode).GetProcess().Pause();
  cluster_.DelayRestart(kFourthNode, 1000s);
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.completed"); }));
  EXPECT_TRUE(source.GetView().HasNode(kFourthNode));
  simulation_.RunFor(15s);
  ExpectGrantsInOrder(true);
}

// The fourth node is the master of files that it shares with the source.
class HandoverBesideSilentMasterTest : public HandoverTest {
 protected:
  void StartDrain() {
    const auto open_files = [](ClientSession& session, bool is_new) -> Task<> {
      if (is_new) co_await session.Start();
      for (int index = 0; index < 32; ++index) {
        const std::string path = fmt::format("shared{}", index);
        std::ignore =
            co_await session.Open({.path = path, .disposition = proto::OpenRequest::OPEN_IF});
      }
    };
    tasks_.Spawn(open_files(queue_[0].session, /*is_new=*/false));
    tasks_.Spawn(open_files(clients_.CreateSession(GetDaemon(kFourthNode)), /*is_new=*/true));
    simulation_.RunFor(2s);
    const node::Node& source = GetDaemon(kSource).GetNode();
    DrainSource();
    ASSERT_TRUE(simulation_.RunUntil(
        [&] { return source.GetView().GetMode(kSource) != cluster_log::NodeMode::kEnabled; }));
  }

  void PauseMaster() {
    GetDaemon(kFourthNode).GetProcess().Pause();
    cluster_.DelayRestart(kFourthNode, 1000s);
  }

  bool RunUntilQuiesced() {
    return simulation_.RunUntil(
        [&] { return cluster_.SumCounters().contains("handover.quiesced"); });
  }
};

TEST_F(HandoverBesideSilentMasterTest, NoSessionIsQuiescedWhileItsAdoptionWouldWait) {
  StartDrain();
  PauseMaster();
  ASSERT_TRUE(RunUntilQuiesced());
  simulation_.RunFor(500ms);
  EXPECT_TRUE(cluster_.SumCounters().contains("handover.completed"));
  simulation_.RunFor(15s);
  ExpectGrantsInOrder(true);
}

// An expected failure; see docs/known-issues.md.
TEST_F(HandoverBesideSilentMasterTest, HangAfterTheProbePausesNoSession) {
  StartDrain();
  ASSERT_TRUE(RunUntilQuiesced());
  PauseMaster();
  simulation_.RunFor(2s);
  const bool has_moved = cluster_.SumCounters().contains("handover.completed");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_moved), "has_moved");
  simulation_.RunFor(15s);
  ExpectGrantsInOrder(true);
}

// The destination has the source's address, with connections whose requests end at given times
// after the start of a failback's freeze.
class FailbackOfConnectionsTest : public HandoverTest {
 protected:
  struct BusySocket final : MovableSocket {
    BusySocket(Simulation& simulation, Duration request_duration)
        : simulation(simulation), request_duration(request_duration) {}

    bool HasRequest() const override {
      if (!freeze_time) freeze_time = simulation.GetTime();
      return simulation.GetTime() < *freeze_time + request_duration;
    }
    void HandleExport() override {}
    void HandleImport(Daemon& daemon) override { importer = daemon.GetId(); }
    void HandleResumption() override {
      if (freeze_time) pauses.push_back(simulation.GetTime() - *std::exchange(freeze_time, {}));
    }
    void HandleReset() override { ADD_FAILURE() << "the connection is reset"; }

    Simulation& simulation;
    Duration request_duration;
    mutable std::optional<Duration> freeze_time;
    std::vector<Duration> pauses;
    std::optional<NodeId> importer;
  };

  void OpenDurableHandles(sessions::Session& session, int handle_count) {
    constexpr sessions::TreeId kTreeId{1};
    ASSERT_EQ(simulation_.RunTask(session.GetTrees().Connect(kTreeId, kShareName)),
              Status::kSuccess);
    for (int index = 0; index < handle_count; ++index) {
      const records::LeaseRequest lease{
          .key = records::LeaseKey{.client = {static_cast<char>(index)}},
          .caching = records::Caching::kAll};
      const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                       .disposition = files::Disposition::kOpenIf,
                                       .lease = &lease};
      ASSERT_TRUE(simulation_.RunTask(
          session.GetDurableOpener().Open(kTreeId, fmt::to_string(index), options, {})));
    }
  }

  void StartFailback(std::span<const Duration> request_durations, int durable_handle_count = 0) {
    DrainSource();
    simulation_.RunFor(15s);
    Daemon& destination = GetDaemon(kDestination);
    ASSERT_TRUE(destination.GetAddressBackend().IsHolding("192.0.2.1"));
    for (const Duration duration : request_durations) {
      sockets_.emplace_back(simulation_, duration).address = "192.0.2.1";
      destination.GetSockets().AddSocket(sockets_.back());
    }
    sessions::SessionManager& manager = destination.GetNode().GetSessionManager();
    const auto user = simulation_.RunTask(manager.Authenticate({kUserName}, kPassword));
    const auto session = manager.CreateSession(
        user.value(),
        {.link = &link_, .server_address = "192.0.2.1:445", .is_transferable = false});
    ASSERT_TRUE(session);
    if (durable_handle_count > 0) OpenDurableHandles(**session, durable_handle_count);
    GetDaemon(kSource).GetNode().SetHealthy(true);
  }

  void RunFailback(std::span<const Duration> request_durations) {
    StartFailback(request_durations);
    simulation_.RunFor(8s);
  }

  struct IdleLink : sessions::ClientLink {
    void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
    void HandleDetached() override {}
  } link_;
  std::deque<BusySocket> sockets_;
};

TEST_F(FailbackOfConnectionsTest, FirstAttemptOutlastsABacklog) {
  std::array<Duration, 20> request_durations{};
  for (std::size_t index = 0; index < request_durations.size(); ++index)
    request_durations[index] = static_cast<int>(index) * 100ms;
  RunFailback(request_durations);
  for (const BusySocket& socket : sockets_) {
    EXPECT_EQ(socket.importer, kSource);
    EXPECT_EQ(socket.pauses.size(), 1);
  }
}

TEST_F(FailbackOfConnectionsTest, NewConnectionAwaitsTheMovedOnes) {
  StartFailback(std::array<Duration, 1>{0ms});
  Daemon& home = GetDaemon(kSource);
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return home.GetAddressBackend().IsHolding("192.0.2.1"); }));
  ASSERT_EQ(sockets_.front().importer, std::nullopt);
  EXPECT_TRUE(home.GetSockets().IsHeld(sockets_.front()));
  simulation_.RunFor(1s);
  EXPECT_FALSE(home.GetSockets().IsHeld(sockets_.front()));
}

// Otherwise the sender's crash would leave backups that claim to be their handles' sole copies.
TEST_F(FailbackOfConnectionsTest, YieldAwaitsTheReplacementOfTheBackups) {
  StartFailback(std::array<Duration, 1>{0ms}, /*durable_handle_count=*/20);
  Network& network = simulation_.GetNetwork();
  ASSERT_TRUE(simulation_.RunUntil([this] { return sockets_.front().freeze_time.has_value(); }));
  network.HoldLink(kDestination, kThirdNode);
  const auto sum_counters = [this] { return cluster_.SumCounters(); };
  auto initial_counts = sum_counters();
  simulation_.RunFor(200ms);
  EXPECT_GT(sum_counters()["handover.imported"], initial_counts["handover.imported"]);
  EXPECT_EQ(sum_counters()["handover.yielded"], initial_counts["handover.yielded"]);
  network.ReleaseLink(kDestination, kThirdNode);
  simulation_.RunFor(1s);
  EXPECT_EQ(sockets_.front().importer, kSource);
}

TEST_F(FailbackOfConnectionsTest, BlockedRequestPausesTheOthersOnlyBriefly) {
  RunFailback(std::array<Duration, 3>{1ms, 50ms, 1000s});
  EXPECT_EQ(sockets_.front().importer, std::nullopt);
  EXPECT_THAT(sockets_.front().pauses,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Lt(410ms))));
}

// The source has the only handles of deleted files, whose masters include each node. Its
// destination fails before it has logged a deletion. The parameters are whether the deletions
// follow the yield, whether the destination starts its adoptions, and whether it is paused or
// killed.
class HandoverOfDeletionTest : public HandoverTest,
                               public testing::WithParamInterface<std::tuple<bool, bool, bool>> {};

TEST_P(HandoverOfDeletionTest, DeletionSurvivesTheFailureOfItsHandlesDestination) {
  const auto [follows_yield, is_adopted, is_pause] = GetParam();
  std::array<std::string, 16> paths;
  for (std::size_t index = 0; index < paths.size(); ++index)
    paths[index] = fmt::format("deleted{}", index);
  ClientSession& deleter = queue_[1].session;
  const auto delete_files = [&] {
    for (const std::string& path : paths)
      ASSERT_EQ(simulation_.RunTask(deleter.RemovePath(path)), Status::kSuccess);
  };
  for (const std::string& path : paths) {
    ASSERT_TRUE(simulation_.RunTask(
        queue_[0].session.Open({.path = path, .disposition = proto::OpenRequest::OPEN_IF})));
  }
  if (!follows_yield) delete_files();
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.yielded"); }));
  // The masters execute the adoptions, and their answers are lost.
  for (const NodeId master : {kThirdNode, kFourthNode})
    simulation_.GetNetwork().HoldLink(master, kDestination);
  if (is_adopted) simulation_.RunFor(100ms);
  ASSERT_FALSE(cluster_.SumCounters().contains("handover.adopted"));
  is_pause ? GetDaemon(kDestination).GetProcess().Pause() : GetDaemon(kDestination).Kill();
  cluster_.DelayRestart(kDestination, 1000s);
  cluster_.FailFenceAgentFor(20s);
  if (follows_yield) delete_files();

  for (const std::string& path : paths)
    EXPECT_FALSE(simulation_.RunTask(deleter.Open({.path = path}))) << path;
  simulation_.RunFor(60s);
  ASSERT_EQ(cluster_.SumCounters()["handover.destination_lost"], 1);
  for (const std::string& path : paths)
    EXPECT_EQ(simulation_.GetVolume().FindInode(GetStoragePath(path)), nullptr) << path;
  EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Failures, HandoverOfDeletionTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

// Each run suspects every node in turn, so the record's bucket moves in that step.
class HandoverTakeoverTest : public HandoverTest,
                             public testing::WithParamInterface<std::string_view> {};

TEST_P(HandoverTakeoverTest, ClaimsCountOnExactlyOneNode) {
  bool has_suspected = false;
  cluster_.SetFaultHooks({.handle_counter = [&](Daemon&, std::string_view counter) {
    if (counter != GetParam() || std::exchange(has_suspected, true)) return;
    for (Daemon* observer : cluster_.GetRunningDaemons()) {
      const NodeId next{static_cast<std::uint16_t>((ToInteger(observer->GetId()) + 1) % 4)};
      const Member suspect = GetDaemon(next).GetProcess().GetMember();
      observer->GetProcess().GetEnvironment().scheduler.Post(
          [observer, suspect] { observer->GetNode().HandleSuspicion({suspect}); });
    }
  }});
  DrainSource();
  simulation_.RunFor(15s);
  ASSERT_TRUE(has_suspected);
  EXPECT_EQ(GetDaemon(kSource).GetNode().GetSessionManager().GetSessionCount(), 0);
  ExpectGrantsInOrder(true);
  cluster_.SetFaultHooks({});
}

INSTANTIATE_TEST_SUITE_P(Steps, HandoverTakeoverTest,
                         testing::Values("handover.imported", "handover.yielded",
                                         "handover.adopted", "handover.completed"));

// The parameters are the limit and the number of the source's two sessions that can move within it.
class LimitedHandoverTest : public HandoverTest,
                            public testing::WithParamInterface<std::pair<std::size_t, int>> {
 protected:
  LimitedHandoverTest() : HandoverTest(CreateLimitedScenario()) {}

  static Scenario CreateLimitedScenario() {
    Scenario scenario = CreateHandoverScenario();
    scenario.node_options.sessions.max_transfer_bytes = GetParam().first;
    return scenario;
  }
};

TEST_P(LimitedHandoverTest, LargeSessionsMoveOneAtATimeOrStay) {
  DrainSource();
  simulation_.RunFor(30s);
  // The move of the public address is a further completed transfer.
  EXPECT_EQ(cluster_.SumCounters()["handover.copied"], GetParam().second);
  EXPECT_EQ(GetDaemon(kDestination).GetNode().GetSessionManager().GetSessionCount(),
            GetParam().second);
  ExpectGrantsInOrder(true);
}

INSTANTIATE_TEST_SUITE_P(Limits, LimitedHandoverTest,
                         testing::Values(std::pair(400, 2), std::pair(100, 0)));

// A node that is declared dead keeps its process and its clients' connections.
class UnfencedHandoverTest : public HandoverTest {
 protected:
  UnfencedHandoverTest() : HandoverTest(CreateUnfencedScenario()) {}

  static Scenario CreateUnfencedScenario() {
    Scenario scenario = CreateHandoverScenario();
    scenario.node_options.membership.fencing_method = membership::FencingMethod::kCommand;
    scenario.has_kill_timer = false;
    scenario.is_fence_agent_inert = true;
    return scenario;
  }
};

TEST_F(UnfencedHandoverTest, SessionsOutliveASourceThatIsPausedBeyondTheFollowTimeout) {
  Process& source = GetDaemon(kSource).GetProcess();
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.adopted"); }));
  source.Pause();
  simulation_.RunFor(100s);
  source.Resume();
  simulation_.RunFor(30s);
  EXPECT_EQ(cluster_.SumCounters()["client.outlived_source"], 2);
  ExpectGrantsInOrder(true);
}

// The source is the second node to fail, so the grant of its waiter is withheld only until its
// lease ends. It then resumes, and yields the session before it learns of its eviction.
TEST_F(UnfencedHandoverTest, SessionThatMovesAfterItsSourcesLeaseLosesOnlyAWithheldGrant) {
  ExpectGrantsInOrder(true);
  for (Client& client : queue_) simulation_.RunTask(client.session.LogOff());
  cluster_.FailFenceAgentFor(25s);
  GetDaemon(kThirdNode).GetProcess().Pause();
  simulation_.RunFor(10s);
  const auto add_client = [this](NodeId node) -> Client& {
    Client& client = queue_.emplace_back(Client{clients_.CreateSession(GetDaemon(node))});
    tasks_.Spawn(OpenAndLock(client));
    simulation_.RunFor(1s);
    return client;
  };
  Client& holder = add_client(kFourthNode);
  Client& moved_waiter = add_client(kSource);
  Client& later_waiter = add_client(kFourthNode);
  ASSERT_EQ(holder.lock_status, Status::kSuccess);

  Process& source = GetDaemon(kSource).GetProcess();
  DrainSource();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return cluster_.SumCounters().contains("handover.committed"); }));
  source.Pause();
  simulation_.RunFor(1s);
  simulation_.RunTask(holder.session.Unlock(holder.handle, 0, 1));
  simulation_.RunFor(1s);
  EXPECT_EQ(later_waiter.lock_status, Status::kPending);
  ASSERT_TRUE(simulation_.RunUntil([&] { return later_waiter.lock_status == Status::kSuccess; }));
  source.GetEventLoop(Loop::kControl).Pause();
  source.Resume();
  simulation_.RunFor(30s);
  EXPECT_FALSE(moved_waiter.session.IsLost());
  EXPECT_EQ(moved_waiter.lock_status, Status::kRetry);
  EXPECT_THAT(clients_.CheckHistory([](Duration, Duration) { return true; }), testing::IsEmpty());
  EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty());
}

constexpr std::array<std::string_view, 8> kSteps = {"quiesced", "copied",  "prepared", "committed",
                                                    "imported", "yielded", "adopted",  "completed"};

class HandoverEndTest : public HandoverTest,
                        public testing::WithParamInterface<std::string_view> {};

TEST_P(HandoverEndTest, LogonEndsItsPreviousSession) {
  sessions::SessionPointer previous;
  for (const auto& session : GetDaemon(kSource).GetNode().GetSessionManager().ListSessions()) {
    if (session->GetLocks().GetWaiters().empty()) previous = session;
  }
  const std::string counter = fmt::format("handover.{}", GetParam());
  DrainSource();
  ASSERT_TRUE(simulation_.RunUntil([&] { return cluster_.SumCounters().contains(counter); }));
  simulation_.RunTask(GetDaemon(kThirdNode)
                          .GetNode()
                          .GetSessionManager()
                          .GetMessenger()
                          .EndSessionOfUser(previous->GetId(), previous->GetUser()));
  for (Daemon* daemon : cluster_.GetRunningDaemons()) {
    const auto copy = daemon->GetNode().GetSessionManager().FindSession(previous->GetId());
    EXPECT_TRUE(!copy || copy->IsAbandoned());
  }
  simulation_.RunFor(1s);
  EXPECT_EQ(queue_[1].lock_status, Status::kSuccess);
}

INSTANTIATE_TEST_SUITE_P(AllSteps, HandoverEndTest, testing::ValuesIn(kSteps));

// The parameters are the step, the node that fails at it, and whether it is paused or killed.
// The blocked write keeps one session out of the first round.
TEST_F(UnfencedHandoverTest, LaterRoundsDoNotWaitForTheDeathOfADestination) {
  Status status = Status::kPending;
  const auto write_file = [&](ClientSession& session) -> Task<> {
    co_await session.Start();
    auto handle =
        (co_await session.Open({.path = "other", .disposition = proto::OpenRequest::OPEN_IF}))
            .value();
    status = co_await session.Write(handle, 0, "data");
  };
  const auto stall = simulation_.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kWrite && call.path.ends_with("/other");
  });
  tasks_.Spawn(write_file(clients_.CreateSession(GetDaemon(kSource))));
  simulation_.RunFor(1s);
  cluster_.FailFenceAgentFor(1000s);
  bool has_failed = false;
  cluster_.SetFaultHooks({.handle_counter = [&](Daemon&, std::string_view counter) {
    if (counter == "handover.yielded" && !std::exchange(has_failed, true))
      GetDaemon(kDestination).GetProcess().Pause();
  }});
  DrainSource();
  ASSERT_TRUE(simulation_.RunUntil([&] { return has_failed; }));
  cluster_.SetFaultHooks({});
  simulation_.EndStall(stall);
  simulation_.RunFor(10s);
  EXPECT_EQ(status, Status::kSuccess);
  EXPECT_EQ(cluster_.SumCounters()["handover.destination_lost"], 0);
  EXPECT_EQ(cluster_.SumCounters()["handover.completed"], 1);
}

class HandoverFailureTest
    : public HandoverTest,
      public testing::WithParamInterface<std::tuple<std::string_view, NodeId, bool>> {};

TEST_P(HandoverFailureTest, SessionsSurviveUnlessTheirOwnerFails) {
  const auto [step, failed_node, is_pause] = GetParam();
  bool has_failed = false;
  cluster_.SetFaultHooks({.handle_counter = [&](Daemon&, std::string_view counter) {
    if (counter != fmt::format("handover.{}", step) || std::exchange(has_failed, true)) return;
    is_pause ? GetDaemon(failed_node).GetProcess().Pause() : GetDaemon(failed_node).Kill();
    cluster_.DelayRestart(failed_node, 1000s);
  }});
  DrainSource();
  simulation_.RunFor(15s);
  ASSERT_TRUE(has_failed);

  // A message that a node sent just before its failure may or may not arrive.
  const auto counts = cluster_.SumCounters();
  bool do_sessions_survive = true;
  if (failed_node == kSource) {
    do_sessions_survive =
        step == "adopted" || step == "completed" ||
        (step == "yielded" && GetDaemon(kDestination).GetNode().GetStatistics().session_count > 0);
  } else if (failed_node == kDestination) {
    do_sessions_survive =
        !counts.contains("handover.destination_lost") && step != "adopted" && step != "completed";
  }
  ExpectGrantsInOrder(do_sessions_survive);
  cluster_.SetFaultHooks({});
}

INSTANTIATE_TEST_SUITE_P(AllSteps, HandoverFailureTest,
                         testing::Combine(testing::ValuesIn(kSteps),
                                          testing::Values(kSource, kDestination, kFourthNode),
                                          testing::Bool()));

}  // namespace
}  // namespace godwit::simulation
