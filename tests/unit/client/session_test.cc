#include "client/session.h"

#include <list>
#include <set>

#include <gmock/gmock.h>

#include "base/check.h"
#include "client/file.h"
#include "client/probe_listener.h"
#include "client/run_task.h"
#include "frontend/native/client_probe.h"
#include "platform/tls/certificates.h"
#include "unit/client/scripted_node.h"

namespace godwit::client {
namespace {

using platform::TlsContext;
using testing::ElementsAre;

// Returns the contexts of a client and of a server.
std::pair<TlsContext, TlsContext> CreateTlsContexts() {
  std::string name = testing::TempDir() + "client-test-XXXXXX";
  const std::filesystem::path directory = mkdtemp(name.data());
  const platform::CertificateFiles authority{directory / "ca.pem", directory / "ca.key"};
  const platform::CertificateFiles node{directory / "node.pem", directory / "node.key"};
  EXPECT_TRUE(platform::CreateCertificateAuthority(authority));
  EXPECT_TRUE(platform::CreateNodeCertificate(authority, NodeId{0}, node));
  std::pair contexts{
      TlsContext::CreateForClient(authority.certificate).value(),
      TlsContext::CreateForServer({authority.certificate, node.certificate, node.private_key})
          .value()};
  remove_all(directory);
  return contexts;
}

Status GetStatus(Call& call) {
  return static_cast<Status>(call.operator co_await().await_resume().status());
}

class SessionTest : public testing::Test {
 protected:
  void RunUntil(const std::function<bool()>& condition) {
    const Time deadline = loop.GetTime() + 30s;
    while (!condition()) {
      GODWIT_CHECK(loop.GetTime() < deadline, "the condition is false after 30 s");
      loop.StartTimer(loop.GetTime() + 1ms, [this] { loop.Stop(); });
      loop.Run();
    }
  }

  proto::Request ReceiveRequest(ScriptedNode& recipient) {
    RunUntil([&] { return !recipient.requests.empty(); });
    proto::Request request = recipient.requests.front();
    recipient.requests.pop_front();
    return request;
  }

  Status WaitForStatus(Call& call) {
    RunUntil([&] { return call.IsFinished(); });
    return GetStatus(call);
  }

  Call StartStat() {
    proto::Request request;
    request.mutable_stat()->set_tree_id(session.GetTreeId("data"));
    return {session, request};
  }

  Call StartRemove() {
    proto::Request request;
    request.mutable_remove()->set_tree_id(session.GetTreeId("data"));
    return {session, request};
  }

  // Node 0 reports the loss, and has the next session.
  void LoseSession() {
    const std::uint32_t loss_count = session.GetLossCount();
    node.resume_status = Status::kSessionLost;
    node.ResetConnection();
    RunUntil([&] { return session.GetLossCount() > loss_count; });
    ASSERT_TRUE(RunTask(loop, session.Connect()));
  }

  // Runs LogOff. `handle_request` gets its request at node 0.
  Status LogOff(const std::function<void(const proto::Request&)>& handle_request) {
    std::optional<Status> status;
    const auto store_status = [&]() -> Task<> {
      const auto result = co_await session.LogOff();
      status = result ? Status::kSuccess : result.error().status;
    };
    TaskScope tasks;
    tasks.Spawn(store_status());
    handle_request(ReceiveRequest(node));
    RunUntil([&] { return status.has_value(); });
    return *status;
  }

  void SetUp() override {
    other_node.resume_status = Status::kRetry;
    session.SetEventHandler([this](SessionEvent event) { events.push_back(event); });
  }

  platform::EventLoop loop;
  std::pair<TlsContext, TlsContext> tls = CreateTlsContexts();
  ScriptedNode node{loop, tls.second};
  ScriptedNode other_node{loop, tls.second};
  Configuration configuration{
      .tls = tls.first,
      .node_addresses = {{NodeId{0}, node.GetAddress()}, {NodeId{1}, other_node.GetAddress()}}};
  Session session{loop, configuration, {.node = NodeId{0}}};
  File file{session, session.GetEpoch(), {}};
  std::vector<SessionEvent> events;
  platform::ConnectionRegistry registry;
};

TEST_F(SessionTest, ProbeLastsWhileTheClientsLoopDoesNotRun) {
  platform::EventLoop client_loop;
  auto listener = AcquireProbeListener(client_loop, "127.0.0.1");
  const std::uint16_t port = listener->GetLocalEndpoint().GetPort();
  const auto probe_client = [&] {
    return frontend::native::ProbeClient(loop, registry, "127.0.0.1", port);
  };
  std::optional<bool> was_connected;
  const auto store_result = [&]() -> Task<> { was_connected = co_await probe_client(); };
  TaskScope tasks;
  for (const bool should_exit : {false, true}) {
    was_connected.reset();
    tasks.Spawn(store_result());
    ASSERT_TRUE(RunTask(loop, session.Connect()));
    EXPECT_EQ(was_connected, std::nullopt);
    should_exit ? listener.reset() : void(client_loop.RunIteration());
    RunUntil([&] { return was_connected.has_value(); });
    EXPECT_EQ(was_connected, true);
  }
  EXPECT_FALSE(RunTask(loop, probe_client()));
}

TEST_F(SessionTest, ProbeWithoutADescriptorWaitsOrProvesNothing) {
  const auto listener = AcquireProbeListener(loop, "127.0.0.1");
  const std::uint16_t port = listener->GetLocalEndpoint().GetPort();
  platform::ConnectionRegistry small_registry(2);
  auto reservation =
      small_registry.ReserveDescriptor(platform::ConnectionRegistry::Purpose::kClientProbe);
  const auto probe_client = [&](bool awaits_end) {
    return frontend::native::ProbeClient(loop, small_registry, "127.0.0.1", port, awaits_end);
  };
  EXPECT_FALSE(RunTask(loop, probe_client(false)));
  loop.Post([&] { reservation.reset(); });
  EXPECT_TRUE(RunTask(loop, probe_client(true)));
}

TEST_F(SessionTest, SessionsOfALoopShareAProbePortUntilTheLastIsDestroyed) {
  std::list<Session> sessions;
  std::set<std::uint16_t> ports;
  while (sessions.size() < 2) {
    sessions.emplace_back(loop, configuration, SessionOptions{.node = NodeId{0}});
    ASSERT_TRUE(RunTask(loop, sessions.back().Connect()));
    ports.insert(node.probe_port);
  }
  EXPECT_EQ(ports.size(), 1);
  for (const bool is_listening : {true, false}) {
    sessions.pop_back();
    EXPECT_EQ(
        RunTask(loop, frontend::native::ProbeClient(loop, registry, "127.0.0.1", node.probe_port)),
        is_listening);
  }
}

TEST_F(SessionTest, MatchesPipelinedResponsesInAnyOrder) {
  Call first = StartStat();
  Call second = StartStat();
  const proto::Request first_request = ReceiveRequest(node);
  node.SendStatus(ReceiveRequest(node), Status::kAccessDenied);
  EXPECT_EQ(WaitForStatus(second), Status::kAccessDenied);
  node.SendStatus(first_request, Status::kObjectNameNotFound);
  EXPECT_EQ(WaitForStatus(first), Status::kObjectNameNotFound);
  EXPECT_EQ(node.tree_connect_count, 1);
}

TEST_F(SessionTest, LogOffReportsUnflushedWritesOfALostSession) {
  for (const bool is_flushed : {true, false}) {
    const auto execute = [&](const proto::Request& request, Status status) {
      Call call(session, request, {.handle = Handle{0, session.GetEpoch()}});
      RunUntil([&] { return !node.requests.empty() || !other_node.requests.empty(); });
      ScriptedNode& recipient = node.requests.empty() ? other_node : node;
      recipient.SendStatus(ReceiveRequest(recipient), status);
      EXPECT_EQ(WaitForStatus(call), status);
    };
    proto::Request request;
    request.mutable_write()->set_handle_id(7);
    execute(request, Status::kSuccess);
    request.mutable_flush()->set_handle_id(7);
    if (is_flushed) execute(request, Status::kSuccess);
    request.mutable_query_info();
    execute(request, Status::kSessionLost);
    EXPECT_EQ(RunTask(loop, session.LogOff()).has_value(), is_flushed);
  }
}

TEST_F(SessionTest, LogOffReportsLostCreationThatNoAwaitedCallHasReported) {
  proto::Request request;
  request.mutable_open()->set_disposition(proto::OpenRequest::CREATE);
  Call open(session, request);
  proto::Response response;
  response.set_id(ReceiveRequest(node).id());
  response.mutable_open()->set_action(proto::OpenResponse::CREATED);
  node.SendResponse(response);
  ASSERT_EQ(WaitForStatus(open), Status::kSuccess);
  LoseSession();
  const Call unawaited_lock = file.StartLock({});
  EXPECT_EQ(LogOff([&](const auto& logoff) { node.SendStatus(logoff, Status::kSuccess); }),
            Status::kSessionLost);
}

TEST_F(SessionTest, LogOffReportsLostHandleOfRepeatedOpenThatCanHaveCreatedItsFile) {
  proto::Request request;
  request.mutable_open()->set_disposition(proto::OpenRequest::OPEN_IF);
  Call open(session, request);
  ReceiveRequest(node);
  LoseSession();
  proto::Response response;
  response.set_id(ReceiveRequest(node).id());
  response.mutable_open()->set_action(proto::OpenResponse::OPENED);
  node.SendResponse(response);
  ASSERT_EQ(WaitForStatus(open), Status::kSuccess);
  LoseSession();
  EXPECT_EQ(LogOff([&](const auto& logoff) { node.SendStatus(logoff, Status::kSuccess); }),
            Status::kSessionLost);
}

TEST_F(SessionTest, LogOffGetsItsStatusAfterReset) {
  for (const Status status : {Status::kSuccess, Status::kDiskFull}) {
    ASSERT_TRUE(RunTask(loop, session.Connect()));
    node.resume_status = Status::kSessionLost;
    node.logoff_status = status;
    EXPECT_EQ(LogOff([&](const auto& /*logoff*/) { node.ResetConnection(); }), status);
  }
}

TEST_F(SessionTest, ReportsNoSuccessForHandleThatIsKnownToBeLost) {
  Call lock = file.StartLock({});
  node.SendStatus(ReceiveRequest(node), Status::kSuccess);
  RunUntil([&] { return lock.IsFinished(); });
  bool is_lost_in_handler = false;
  session.SetEventHandler([&](SessionEvent /*event*/) { is_lost_in_handler = file.IsLost(); });
  LoseSession();
  EXPECT_TRUE(is_lost_in_handler);
  EXPECT_EQ(GetStatus(lock), Status::kSessionLost);
  EXPECT_FALSE(RunTask(loop, file.Read(0, 0)));
  EXPECT_FALSE(RunTask(loop, file.Write(0, "")));
}

TEST_F(SessionTest, FailureOfRepeatedCommitHasUnknownOutcome) {
  proto::Request request;
  request.mutable_admin()->mutable_database_commit();
  Call commit(session, request);
  ReceiveRequest(node);
  LoseSession();
  node.SendStatus(ReceiveRequest(node), Status::kDiskFull);
  EXPECT_EQ(WaitForStatus(commit), Status::kSessionLost);
}

TEST_F(SessionTest, RetriesWithNewIdAndRemainingLockTimeout) {
  Call lock = file.StartLock({.timeout = 50s});
  const proto::Request first = ReceiveRequest(node);
  node.SendStatus(first, Status::kRetry);
  const proto::Request second = ReceiveRequest(node);
  EXPECT_GT(second.id(), first.id());
  EXPECT_THAT(second.lock().timeout_ms(), testing::AllOf(testing::Gt(0), testing::Lt(50'000)));
  node.SendStatus(second, Status::kSuccess);
  EXPECT_EQ(WaitForStatus(lock), Status::kSuccess);
}

// This test and the next check only lower bounds, which a slow host cannot violate.
TEST_F(SessionTest, IncreasesRetryDelay) {
  const Time start_time = loop.GetTime();
  Call stat = StartStat();
  for (int index = 0; index < 12; ++index) node.SendStatus(ReceiveRequest(node), Status::kRetry);
  node.SendStatus(ReceiveRequest(node), Status::kSuccess);
  EXPECT_EQ(WaitForStatus(stat), Status::kSuccess);
  EXPECT_GE(loop.GetTime() - start_time, 200ms);
}

TEST_F(SessionTest, DelaysSecondResumeAttemptAfterRefusedConnection) {
  Call stat = StartStat();
  ReceiveRequest(node);
  const Time failure_time = loop.GetTime();
  node.StopListening();
  node.ResetConnection();
  RunUntil([&] { return other_node.resume_count > 0; });
  node.StartListening();
  node.SendStatus(ReceiveRequest(node), Status::kSuccess);
  EXPECT_EQ(WaitForStatus(stat), Status::kSuccess);
  EXPECT_GE(loop.GetTime() - failure_time, 1s);
}

TEST_F(SessionTest, RepeatsUnansweredRequestsAndCancelAfterReset) {
  int queued_count = 0;
  Call remove = StartRemove();
  Call lock = file.StartLock({.timeout = kWaitForever, .queued_handler = [&] { ++queued_count; }});
  node.SendStatus(ReceiveRequest(node), Status::kSuccess, /*sequence_number=*/1);
  const proto::Request original = ReceiveRequest(node);
  node.SendStatus(original, Status::kPending);
  RunUntil([&] { return queued_count > 0; });
  lock.Cancel();
  EXPECT_EQ(ReceiveRequest(node).cancel().request_id(), original.id());

  node.ResetConnection();
  const proto::Request repeated = ReceiveRequest(node);
  EXPECT_EQ(repeated.id(), original.id());
  EXPECT_EQ(repeated.acknowledged_sequence_number(), 1);
  EXPECT_EQ(ReceiveRequest(node).cancel().request_id(), original.id());
  node.SendStatus(original, Status::kPending);
  node.SendStatus(original, Status::kSuccess);
  EXPECT_EQ(WaitForStatus(lock), Status::kSuccess) << "a grant that precedes the cancel stands";
  EXPECT_EQ(queued_count, 1);
  EXPECT_THAT(events, ElementsAre(SessionEvent::kDisconnected, SessionEvent::kResumed));
}

TEST_F(SessionTest, KeepsSilentConnectionUntilLossAndThenRepeatsOnlySafeRequests) {
  Call lock = file.StartLock({});
  Call remove = StartRemove();
  Call stat = StartStat();
  RunUntil([&] { return node.requests.size() == 3; });
  node.is_silent = true;
  RunUntil([&] { return other_node.resume_count >= 2; });
  EXPECT_FALSE(node.is_session_connection_closed);
  EXPECT_FALSE(file.IsLost());

  other_node.resume_status = Status::kSessionLost;
  EXPECT_EQ(WaitForStatus(lock), Status::kSessionLost);
  EXPECT_EQ(WaitForStatus(remove), Status::kSessionLost);
  RunUntil([&] { return node.is_session_connection_closed; });
  const proto::Request repeated = ReceiveRequest(other_node);
  Call later_lock = file.StartLock({});
  other_node.SendStatus(repeated, Status::kSuccess);
  EXPECT_EQ(WaitForStatus(stat), Status::kSuccess);
  EXPECT_EQ(WaitForStatus(later_lock), Status::kSessionLost);
  EXPECT_THAT(other_node.requests, testing::IsEmpty());
  EXPECT_EQ(other_node.tree_connect_count, 1);
  EXPECT_THAT(events, ElementsAre(SessionEvent::kLost));
}

TEST_F(SessionTest, IdleSessionLeavesSilentNode) {
  Call stat = StartStat();
  node.SendStatus(ReceiveRequest(node), Status::kSuccess);
  ASSERT_EQ(WaitForStatus(stat), Status::kSuccess);
  node.is_silent = true;
  other_node.resume_status = Status::kSessionLost;
  RunUntil([&] { return file.IsLost(); });
  Call later_stat = StartStat();
  other_node.SendStatus(ReceiveRequest(other_node), Status::kSuccess);
  EXPECT_EQ(WaitForStatus(later_stat), Status::kSuccess);
  EXPECT_THAT(events, ElementsAre(SessionEvent::kLost));
}

TEST_F(SessionTest, WaitsBeyondItsTimeoutForANodeThatIsOnlySlow) {
  Session slow_session(loop, configuration, {.node = NodeId{0}, .connect_timeout = 500ms});
  Call lock = File(slow_session, slow_session.GetEpoch(), {}).StartLock({});
  const proto::Request request = ReceiveRequest(node);
  node.is_silent = true;
  const Time start_time = loop.GetTime();
  RunUntil([&] { return other_node.resume_count > 0; });
  EXPECT_GE(loop.GetTime() - start_time, 7s);
  RunUntil([&] { return loop.GetTime() > start_time + 10s; });
  node.SendStatus(request, Status::kSuccess);
  EXPECT_EQ(WaitForStatus(lock), Status::kSuccess);
  EXPECT_EQ(slow_session.GetLossCount(), 0);
}

TEST_F(SessionTest, TriesToResumeLaterAfterASlowAnswer) {
  for (const Duration delay : {2s, 10s}) {
    Call stat = StartStat();
    const proto::Request request = ReceiveRequest(node);
    node.is_silent = true;
    const Time start_time = loop.GetTime();
    RunUntil([&] { return loop.GetTime() > start_time + delay; });
    node.is_silent = false;
    node.SendStatus(request, Status::kSuccess);
    EXPECT_EQ(WaitForStatus(stat), Status::kSuccess);
  }
  EXPECT_EQ(other_node.resume_count, 0);
}

TEST_F(SessionTest, GivesUpASilentConnectionToAnAddressThatRefusesNewOnes) {
  Session silent_session(loop, configuration, {.node = NodeId{0}, .connect_timeout = 500ms});
  Call lock = File(silent_session, silent_session.GetEpoch(), {}).StartLock({});
  ReceiveRequest(node);
  node.is_silent = true;
  node.StopListening();
  EXPECT_EQ(WaitForStatus(lock), Status::kSessionLost);
}

TEST_F(SessionTest, WaitsForAnUnansweredResumeUntilItsNodeIsEvicted) {
  Session slow_session(loop, configuration, {.node = NodeId{0}, .connect_timeout = 2500ms});
  Call lock = File(slow_session, slow_session.GetEpoch(), {}).StartLock({});
  ReceiveRequest(node);
  node.is_silent = true;
  node.ResetConnection();
  const Time start_time = loop.GetTime();
  RunUntil([&] { return loop.GetTime() > start_time + 3s; });
  EXPECT_FALSE(lock.IsFinished());
  other_node.reports_eviction = true;
  EXPECT_EQ(WaitForStatus(lock), Status::kSessionLost);
}

TEST_F(SessionTest, DoesNotAskAJoiningNodeAgainBeforeTheNextAddress) {
  ScriptedNode third_node{loop, tls.second};
  configuration.node_addresses.emplace(NodeId{2}, third_node.GetAddress());
  const Call stat = StartStat();
  ReceiveRequest(node);
  for (ScriptedNode* joining_node : {&node, &other_node, &third_node}) {
    joining_node->resume_status = Status::kRetry;
    joining_node->is_joining = true;
  }
  node.ResetConnection();
  RunUntil([&] { return other_node.resume_count > 0 && third_node.resume_count > 0; });
  EXPECT_EQ(other_node.resume_count + third_node.resume_count, 2);
}

// The attempts at the silent address take 2 s, 4 s and then 8 s.
TEST_F(SessionTest, RestartOfItsNodeEndsASlowAttemptAtAnother) {
  const Call stat = StartStat();
  ReceiveRequest(node);
  node.resume_status = Status::kRetry;
  other_node.is_silent = true;
  node.ResetConnection();
  const Time restart_time = loop.GetTime() + 7s;
  RunUntil([&] { return loop.GetTime() >= restart_time; });
  other_node.is_silent = false;
  node.is_joining = true;
  RunUntil([&] { return other_node.resume_count > 0; });
  EXPECT_LT(loop.GetTime(), restart_time + 6s);
}

TEST_F(SessionTest, FollowsMoveWithItsHandles) {
  Call lock = file.StartLock({});
  const proto::Request original = ReceiveRequest(node);
  std::swap(node.resume_status, other_node.resume_status);
  proto::Response notice;
  notice.mutable_session_moved()->set_address(other_node.GetAddress().ToString());
  node.SendResponse(notice);
  EXPECT_EQ(ReceiveRequest(other_node).id(), original.id());
  other_node.SendStatus(original, Status::kSuccess);
  EXPECT_EQ(WaitForStatus(lock), Status::kSuccess);
  EXPECT_EQ(session.GetLossCount(), 0);
}

TEST_F(SessionTest, RefusesOversizedRequestWithoutSendingIt) {
  const std::string data(2 * kMaxTransferSize, 'x');
  Call write(session, {}, {.data = data});
  ASSERT_TRUE(write.IsFinished());
  EXPECT_EQ(GetStatus(write), Status::kInvalidParameter);
}

}  // namespace
}  // namespace godwit::client
