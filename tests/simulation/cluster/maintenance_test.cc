// A stop or a drain ends no handle that can move, however long that takes.

#include <gmock/gmock.h>

#include "sessions/continuity/durable_service.h"
#include "simulation/cluster/clients.h"
#include "simulation/cluster/handover_scenario.h"

namespace godwit::simulation {
namespace {

constexpr sessions::TreeId kMaintainedTreeId{1};

class MaintenanceTest : public testing::Test {
 protected:
  MaintenanceTest() { simulation_.RunFor(10s); }

  Daemon& GetDaemon(NodeId node) {
    const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
    return **std::ranges::find(daemons, node, &Daemon::GetId);
  }
  sessions::SessionManager& GetManager(NodeId node) {
    return GetDaemon(node).GetNode().GetSessionManager();
  }

  // Returns a session at the source's address that has written the file `path`.
  sessions::SessionPointer AddWriter(const std::string& path, bool is_transferable = false,
                                     locking::Access share = locking::Access::kAll) {
    MovedConnection& connection = connections_.emplace_back();
    connection.address = "192.0.2.1";
    connection.manager = &GetManager(kSource);
    sessions::Attachment attachment = connection.MakeAttachment();
    attachment.is_transferable = is_transferable;
    const auto user = simulation_.RunTask(connection.manager->Authenticate({kUserName}, kPassword));
    auto session = connection.manager->CreateSession(user.value(), attachment).value();
    connection.session_id = session->GetId();
    if (!is_transferable) GetDaemon(kSource).GetSockets().AddSocket(connection);
    std::ignore = simulation_.RunTask(session->GetTrees().Connect(kMaintainedTreeId, kShareName));
    const auto opened = simulation_.RunTask(
        session->GetOpener().Open(kMaintainedTreeId, path,
                                  {.access = files::AccessMask::kWriteData,
                                   .share = share,
                                   .disposition = files::Disposition::kOpenIf}));
    EXPECT_EQ(simulation_.RunTask(session->GetOperations().CallOnHandle(
                  opened.value().handle_id, &files::FileService::Write, 0, "data")),
              Status::kSuccess);
    return session;
  }

  void StopSource() {
    GetDaemon(kSource).GetNode().PrepareToStop([this] { has_stopped_ = true; });
  }

  std::size_t CountMovedSessions() {
    return GetManager(kDestination).GetSessionCount() + GetManager(kThirdNode).GetSessionCount() +
           GetManager(kFourthNode).GetSessionCount();
  }

  // Stops the source, whose sessions' syncs end at intervals of 1 s.
  void StopWithSlowSyncs(int session_count, bool is_transferable) {
    for (int index = 0; index < session_count; ++index)
      AddWriter(fmt::to_string(index), is_transferable);
    std::vector<Simulation::StallId> stalls;
    stalls.reserve(session_count);
    for (int index = 0; index < session_count; ++index) {
      stalls.push_back(simulation_.StallStorage(
          [path = GetStoragePath(fmt::to_string(index))](const FileCall& call) {
            return call.operation == FileOperation::kSync && call.path == path;
          }));
    }
    StopSource();
    for (const auto stall : stalls) {
      simulation_.RunFor(1s);
      ASSERT_FALSE(has_stopped_);
      simulation_.EndStall(stall);
    }
    simulation_.RunFor(5s);
    EXPECT_TRUE(has_stopped_);
    EXPECT_EQ(CountMovedSessions(), session_count);
  }

  Simulation simulation_;
  Cluster cluster_{simulation_, CreateHandoverScenario()};
  std::deque<MovedConnection> connections_;
  bool has_stopped_ = false;
};

TEST_F(MaintenanceTest, StopWaitsForTheSyncsOfConnections) { StopWithSlowSyncs(20, false); }

TEST_F(MaintenanceTest, StopWaitsWhileSessionsMove) { StopWithSlowSyncs(40, true); }

TEST_F(MaintenanceTest, StopWaitsForADestinationThatOpensTheShareSlowly) {
  AddWriter("file");
  const auto stall = simulation_.StallStorage([](const FileCall& call) {
    return call.caller.id != kSource && call.path.starts_with(kShareDirectory);
  });
  StopSource();
  simulation_.RunFor(6s);
  simulation_.EndStall(stall);
  simulation_.RunFor(5s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 1);
}

// An exit during the outage could not record its own death, so its host would be fenced.
TEST_F(MaintenanceTest, StopWithoutSessionsOutlastsAnOutage) {
  const auto stall = simulation_.StallStorage([](const FileCall&) { return true; });
  StopSource();
  simulation_.RunFor(60s);
  EXPECT_FALSE(has_stopped_);
  simulation_.EndStall(stall);
  simulation_.RunFor(20s);
  EXPECT_TRUE(has_stopped_);
}

TEST_F(MaintenanceTest, LastStopInAnOutageDoesNotWaitForAShareMode) {
  AddWriter("file", /*is_transferable=*/false, locking::Access::kRead);
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode})
    GetDaemon(node).GetNode().PrepareToStop([] {});
  simulation_.RunFor(10s);
  const auto stall = simulation_.StallStorage([](const FileCall&) { return true; });
  StopSource();
  simulation_.RunFor(160s);  // The timeout and its extension take 150 s.
  EXPECT_TRUE(has_stopped_);
  simulation_.EndStall(stall);
}

TEST_F(MaintenanceTest, StopInAnOutageWaitsForAShareModeThatCanMoveLater) {
  AddWriter("file", /*is_transferable=*/false, locking::Access::kRead);
  const auto stall = simulation_.StallStorage([](const FileCall&) { return true; });
  StopSource();
  simulation_.RunFor(200s);
  EXPECT_FALSE(has_stopped_);
  simulation_.EndStall(stall);
  simulation_.RunFor(20s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 1);
}

TEST_F(MaintenanceTest, DestinationOpensTheShareOnceForAllSessions) {
  constexpr int kSessionCount = 200;
  for (int index = 0; index < kSessionCount; ++index) AddWriter(fmt::to_string(index));
  StopSource();
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return cluster_.SumCounters().contains("handover.connections_frozen"); }));
  int call_count = 0;
  const auto stall = simulation_.StallStorage([&](const FileCall& call) {
    call_count += int{call.caller.id == kDestination && call.path.starts_with(kShareDirectory)};
    return false;
  });
  ASSERT_TRUE(simulation_.RunUntil([&] { return has_stopped_; }));
  simulation_.EndStall(stall);
  EXPECT_EQ(CountMovedSessions(), kSessionCount);
  EXPECT_LT(call_count, kSessionCount / 4);
}

TEST_F(MaintenanceTest, StopDisconnectsOnlyTheBlockedConnection) {
  AddWriter("blocked");
  connections_.back().has_request = true;
  const SessionId id = AddWriter("idle")->GetId();
  StopSource();
  simulation_.RunFor(29s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 1);
  EXPECT_TRUE(GetManager(kDestination).FindSession(id));
}

TEST_F(MaintenanceTest, RestartWaitsForTheBlockedConnection) {
  AddWriter("blocked");
  connections_.back().has_request = true;
  GetDaemon(kSource).GetNode().SetRestart(true);
  StopSource();
  simulation_.RunFor(100s);
  EXPECT_FALSE(has_stopped_);
  connections_.back().has_request = false;
  simulation_.RunFor(20s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 1);
}

TEST_F(MaintenanceTest, SignalEndsARestartsWaitForTheBlockedConnection) {
  AddWriter("blocked");
  connections_.back().has_request = true;
  const SessionId id = AddWriter("idle")->GetId();
  GetDaemon(kSource).GetNode().SetRestart(true);
  StopSource();
  simulation_.RunFor(100s);
  ASSERT_FALSE(has_stopped_);
  GetDaemon(kSource).GetNode().SetRestart(false);
  simulation_.RunFor(29s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 1);
  EXPECT_TRUE(GetManager(kDestination).FindSession(id));
}

TEST_F(MaintenanceTest, AddressGoesToANodeWithFreeConnections) {
  GetManager(kDestination).SetFreeConnectionCounter([] { return 1; });
  AddWriter("first");
  AddWriter("second");
  StopSource();
  simulation_.RunFor(5s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(GetManager(kDestination).GetSessionCount(), 0);
  EXPECT_EQ(CountMovedSessions(), 2);
}

TEST_F(MaintenanceTest, StopDisconnectsOnlyTheConnectionsThatNoNodeHasRoomFor) {
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode})
    GetManager(node).SetFreeConnectionCounter([] { return 3; });
  for (int index = 0; index < 5; ++index) AddWriter(fmt::to_string(index));
  StopSource();
  simulation_.RunFor(29s);
  EXPECT_TRUE(has_stopped_);
  EXPECT_EQ(CountMovedSessions(), 3);
}

TEST_F(MaintenanceTest, SessionsBeyondTheFreeConnectionsStay) {
  for (const NodeId node : {kDestination, kThirdNode, kFourthNode})
    GetManager(node).SetFreeConnectionCounter([] { return 2; });
  for (int index = 0; index < 10; ++index)
    AddWriter(fmt::to_string(index), /*is_transferable=*/true);
  GetDaemon(kSource).GetNode().SetHealthy(false);
  simulation_.RunFor(20s);
  EXPECT_EQ(CountMovedSessions(), 6);
  EXPECT_EQ(GetManager(kSource).GetSessionCount(), 4);
}

TEST_F(MaintenanceTest, DrainHandsDisconnectedHandlesOver) {
  const sessions::SessionPointer session = AddWriter("file");
  const sessions::HandleId id = session->GetHandles().ListIds().front();
  ASSERT_EQ(simulation_.RunTask(session->GetDurableOpener().MakeResilient(id, 120s)),
            Status::kSuccess);
  connections_.back().Close();
  GetDaemon(kSource).GetNode().SetHealthy(false);
  simulation_.RunFor(5s);
  const auto has_handle = [&](NodeId node) {
    return GetManager(node).GetDurableService().GetTable().Find(id) != nullptr;
  };
  EXPECT_FALSE(has_handle(kSource));
  EXPECT_TRUE(has_handle(kDestination) || has_handle(kThirdNode) || has_handle(kFourthNode));
}

}  // namespace
}  // namespace godwit::simulation
