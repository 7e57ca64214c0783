#include "sessions/continuity/session_transfer.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::sessions {
namespace {

class SessionManagerTest : public SessionFixture {
 protected:
  SessionManagerTest() { OpenHandle(); }

  Status FindSession(SessionManager& node, const std::string& token) {
    return GetStatus(simulation.RunTask(node.FindResumableSession(token, 0)));
  }

  void ExpectReleaseAfter(Duration delay) {
    simulation.RunFor(delay - 300ms);
    EXPECT_TRUE(IsFileOpen());
    simulation.RunFor(600ms);
    EXPECT_FALSE(IsFileOpen());
    EXPECT_EQ(FindSession(manager, session->GetResumeToken()), Status::kSessionLost);
  }
};

TEST_F(SessionManagerTest, ExpiresDetachedSession) {
  manager.DetachSession(*session);
  ExpectReleaseAfter(10s);
}

TEST_F(SessionManagerTest, RestartsTimeoutAfterResume) {
  manager.DetachSession(*session);
  simulation.RunFor(8s);
  manager.AttachSession(*session, {.link = &link});
  manager.DetachSession(*session);
  ExpectReleaseAfter(10s);
}

TEST_F(SessionManagerTest, PauseDoesNotShortenTimeout) {
  manager.DetachSession(*session);
  simulation.RunFor(9901ms);
  first.process.Pause();
  simulation.RunFor(2s);
  first.process.Resume();
  simulation.RunFor(98ms);
  EXPECT_FALSE(session->HasEnded());
}

TEST_F(SessionManagerTest, StopsTimeoutWhileFrozen) {
  manager.DetachSession(*session);
  simulation.RunFor(4s);
  is_frozen = true;
  simulation.RunFor(30s);
  is_frozen = false;
  ExpectReleaseAfter(6s);
}

TEST_F(SessionManagerTest, ExpiryWaitsForTheBacklogOfInput) {
  lease.ExtendTo(Time::max());
  manager.SetInputBarrier([this] { return SleepFor(manager.GetEnvironment().scheduler, 200s); });
  manager.DetachSession(*session);
  ExpectReleaseAfter(210s);
}

TEST_F(SessionManagerTest, ResumeInTheBacklogKeepsTheSession) {
  lease.ExtendTo(Time::max());
  manager.SetInputBarrier([this] { return SleepFor(manager.GetEnvironment().scheduler, 200s); });
  manager.DetachSession(*session);
  simulation.RunFor(200s);
  manager.AttachSession(*session, {.link = &link});
  simulation.RunFor(100s);
  EXPECT_TRUE(IsFileOpen());
}

TEST_F(SessionManagerTest, StopsTimeoutWhileQuiesced) {
  manager.DetachSession(*session);
  simulation.RunFor(4s);
  SessionTransfer(manager).SetQuiesced(*session, true);
  simulation.RunFor(30s);
  SessionTransfer(manager).SetQuiesced(*session, false);
  ExpectReleaseAfter(6s);
}

TEST_F(SessionManagerTest, ResumeThatWaitsForAnAbortedMoveKeepsTheSession) {
  manager.DetachSession(*session);
  SessionTransfer(manager).SetQuiesced(*session, true);
  simulation::Future resume(manager.FindResumableSession(session->GetResumeToken(), 0));
  simulation.RunFor(30s);
  SessionTransfer(manager).SetQuiesced(*session, false);
  RunUntilIdle();
  EXPECT_EQ(resume.GetResult(), session);
  EXPECT_TRUE(IsFileOpen());
}

TEST_F(SessionManagerTest, StopsTimeoutAndRefusesLogonWhileSuspended) {
  ExpireLease();
  manager.DetachSession(*session);
  simulation.RunFor(30s);
  EXPECT_EQ(GetStatus(manager.CreateSession({}, {.link = &link})), Status::kRetry);
  RenewLease();
  ExpectReleaseAfter(10s);
}

TEST_F(SessionManagerTest, StopsTimeoutWhileAClockStepDelaysTheResume) {
  manager.DetachSession(*session);
  lease.ExtendTo(lease.GetExpiry(), /*wall_expiry=*/environment.scheduler.GetWallTime());
  simulation.RunFor(30s);
  RenewLease();
  ExpectReleaseAfter(10s);
}

TEST_F(SessionManagerTest, ResumeClosesPreviousConnection) {
  FakeLink new_link;
  manager.AttachSession(*session, {.link = &new_link});
  simulation.RunFor(30s);
  EXPECT_TRUE(link.is_detached);
  EXPECT_FALSE(new_link.is_detached);
  EXPECT_TRUE(IsFileOpen());
}

TEST_F(SessionManagerTest, RejectsEveryAlteredToken) {
  EXPECT_EQ(FindSession(manager, session->GetResumeToken()), Status::kSuccess);
  for (std::size_t index = 0; index < session->GetResumeToken().size(); ++index) {
    std::string token = session->GetResumeToken();
    token[index] ^= 1;
    EXPECT_EQ(FindSession(manager, token), Status::kSessionLost) << "index=" << index;
  }
  EXPECT_TRUE(IsFileOpen());
}

TEST_F(SessionManagerTest, OtherNodeReportsLossOnlyAfterDeathOfHost) {
  const Member host = environment.self;
  const Member other = second.process.GetEnvironment().self;
  SessionManager other_node({second.process.GetEnvironment(), lease, second.service, policy},
                            MakeDependencies());
  struct TestCase {
    const char* name;
    cluster_log::View view;
    Status expected;
  };
  const TestCase test_cases[] = {
      {"view predates the host", {.generation = Generation{4}, .members = {other}}, Status::kRetry},
      {"member", {.generation = Generation{5}, .members = {host, other}}, Status::kRetry},
      {"evicted",
       {.generation = Generation{6}, .members = {other}, .evicted = {host}},
       Status::kRetry},
      {"dead", {.generation = Generation{7}, .members = {other}}, Status::kSessionLost},
  };
  for (const auto& [name, view, expected] : test_cases) {
    other_node.HandleView(view);
    EXPECT_EQ(FindSession(other_node, session->GetResumeToken()), expected) << name;
  }
}

TEST_F(SessionManagerTest, EndsSessionThatCannotRepeatResponses) {
  session->GetReplayLog().RetainResponse(std::string(context.limits.max_replay_bytes, 'x'));
  EXPECT_EQ(FindSession(manager, session->GetResumeToken()), Status::kSessionLost);
  EXPECT_FALSE(IsFileOpen());
}

TEST_F(SessionManagerTest, EndsPreviousSessionOnlyForItsUser) {
  for (const char* other_sid : {"S-1-5-21-2", ""}) {
    simulation.RunTask(
        manager.GetMessenger().EndSessionOfUser(session->GetId(), {.sid = other_sid}));
    EXPECT_TRUE(IsFileOpen()) << "sid=" << other_sid;
  }
  simulation.RunTask(manager.GetMessenger().EndSessionOfUser(session->GetId(), session->GetUser()));
  EXPECT_FALSE(IsFileOpen());
  EXPECT_FALSE(link.is_detached);
}

TEST_F(SessionManagerTest, SilentMemberDoesNotPreventEndOfPreviousSession) {
  manager.HandleView({.generation = Generation{6},
                      .members = {environment.self, second.process.GetEnvironment().self}});
  const simulation::Future end(
      manager.GetMessenger().EndSessionOfUser(session->GetId(), session->GetUser()));
  simulation.RunFor(10s);
  EXPECT_FALSE(IsFileOpen());
  // The silent member could still run a request of that session.
  EXPECT_FALSE(end.IsReady());
  manager.HandleView({.generation = Generation{7},
                      .members = {environment.self},
                      .evicted = {second.process.GetEnvironment().self}});
  simulation.RunFor(1ms);
  EXPECT_TRUE(end.IsReady());
}

// A detached session stands for one that has moved to this node.
class MovedClientTest : public SessionManagerTest {
 protected:
  MovedClientTest() {
    lease.ExtendTo(Time::max());
    manager.DetachSession(*session);
    manager.GetMessenger().AddMovedClient(client);
  }

  SessionMessenger::MovedClient client{session->GetId(), session->GetAttachment().client_address};
};

TEST_F(MovedClientTest, KeepsSessionUntilClientDisconnects) {
  simulation.RunFor(2 * context.limits.paused_client_timeout);
  manager.GetMessenger().RemoveMovedClient(client, /*has_disconnected=*/true);
  ExpectReleaseAfter(context.limits.resume_timeout);
}

TEST_F(MovedClientTest, GivesClientThatFollowsTheMigrationTimeout) {
  manager.GetMessenger().RemoveMovedClient(client, /*has_disconnected=*/true);
  ExpectReleaseAfter(context.limits.migration_resume_timeout);
}

TEST_F(MovedClientTest, ExpiresSessionWhoseClientNoNodeCanObserve) {
  manager.GetMessenger().RemoveMovedClient(client, /*has_disconnected=*/false);
  ExpectReleaseAfter(context.limits.paused_client_timeout);
}

TEST_F(MovedClientTest, IgnoresReportsOfEarlierConnection) {
  manager.AttachSession(*session, {.link = &link, .client_address = "192.0.2.1:2"});
  manager.DetachSession(*session);
  ExpectReleaseAfter(context.limits.resume_timeout);
}

class ProbedClientTest : public SessionManagerTest {
 protected:
  ProbedClientTest() {
    lease.ExtendTo(Time::max());
    manager.GetResumeTimeouts().SetClientProbe(
        [this](std::string host, std::uint16_t port, bool awaits_end) -> Task<bool> {
          if (!awaits_end) co_return is_port_open;
          probes.push_back(fmt::format("{}:{}", host, port));
          if (is_port_open) co_await port_close.Wait();
          co_return is_port_open;
        });
    manager.AttachSession(*session,
                          {.link = &link, .client_address = "192.0.2.1:2", .probe_port = 3});
  }

  // Moves the session to this node again, and then stops to observe its client.
  void MoveSession(bool has_disconnected) {
    SessionTransfer transfer(manager);
    const auto state = transfer.ExportSession(*session).back();
    const SessionMessenger::MovedClient client{session->GetId(), state.client_address()};
    std::map<RootKey, files::TreePointer> roots;
    for (const auto& [key, root] : SessionTransfer::ExportRoots(*session))
      roots[key] = simulation.RunTask(transfer.OpenRoot(root));
    transfer.DiscardSession(*session, "192.0.2.2:4455");
    session = transfer.ImportSession(
        simulation.RunTask(transfer.PrepareImport(state, roots)).value(), {});
    transfer.SetQuiesced(*session, false);
    manager.GetMessenger().AddMovedClient(client);
    manager.GetMessenger().RemoveMovedClient(client, has_disconnected);
  }

  void ExpectEndAfter(Duration delay) {
    simulation.RunFor(delay - 300ms);
    EXPECT_FALSE(session->HasEnded());
    simulation.RunFor(900ms);
    EXPECT_TRUE(session->HasEnded());
  }

  bool is_port_open = true;
  WaitQueue port_close{context.environment.scheduler};
  std::vector<std::string> probes;
};

TEST_F(ProbedClientTest, KeepsSessionAcrossMovesUntilTheProbePortCloses) {
  for (int move = 0; move < 2; ++move) {
    MoveSession(/*has_disconnected=*/false);
    simulation.RunFor(3 * context.limits.paused_client_timeout);
  }
  EXPECT_THAT(probes, testing::ElementsAre("192.0.2.1:3"));
  port_close.NotifyAll();
  ExpectEndAfter(context.limits.resume_timeout);
}

TEST_F(ProbedClientTest, KeepsSessionWhoseProbePortWasNeverReachable) {
  is_port_open = false;
  simulation.RunFor(6s);
  MoveSession(/*has_disconnected=*/false);
  simulation.RunFor(5 * context.limits.paused_client_timeout);
  EXPECT_FALSE(session->HasEnded());
  EXPECT_THAT(probes, testing::SizeIs(4));
}

TEST_F(ProbedClientTest, ExpiresSessionIfTheProbeFails) {
  simulation.RunFor(6s);  // The port is reachable until then.
  is_port_open = false;
  MoveSession(/*has_disconnected=*/false);
  ExpectEndAfter(context.limits.paused_client_timeout);
  EXPECT_THAT(probes, testing::SizeIs(1));
}

TEST_F(ProbedClientTest, EndOfProbeDoesNotAffectResumedSession) {
  MoveSession(/*has_disconnected=*/false);
  simulation.RunFor(2 * context.limits.paused_client_timeout);
  manager.AttachSession(*session, {.link = &link, .client_address = "192.0.2.1:4"});
  port_close.NotifyAll();
  simulation.RunFor(2 * context.limits.resume_timeout);
  EXPECT_FALSE(session->HasEnded());
}

TEST_F(ProbedClientTest, DoesNotProbeClientThatHasDisconnected) {
  MoveSession(/*has_disconnected=*/true);
  ExpectEndAfter(context.limits.migration_resume_timeout);
  EXPECT_THAT(probes, testing::IsEmpty());
}

TEST_F(ProbedClientTest, DoesNotProbeAfterConnectionFailure) {
  manager.DetachSession(*session);
  ExpectEndAfter(context.limits.resume_timeout);
  EXPECT_THAT(probes, testing::IsEmpty());
}

TEST_F(SessionManagerTest, IncompleteAnswersOfTheDomainReachEveryNtlmUser) {
  lease.ExtendTo(Time::max());
  const auto groups = std::make_shared<const identity::DomainGroups>(std::vector<access::Sid>());
  std::vector<SessionPointer> sessions;
  for (const char* sid : {"unreadable", "user1", "user2"})
    sessions.push_back(manager.CreateSession({sid, sid, groups}, {.link = &link}).value());
  simulation.RunFor(50s);
  EXPECT_THAT(manager.ListSessions(), testing::UnorderedElementsAre(session, sessions.front()));
}

TEST_F(SessionManagerTest, ForceCloseReleasesHandlesAndClosesConnection) {
  EXPECT_THAT(manager.ListSessions(), testing::ElementsAre(session));
  EXPECT_EQ(simulation.RunTask(manager.ForceCloseSession(session->GetId())), Status::kSuccess);
  EXPECT_TRUE(link.is_detached);
  EXPECT_FALSE(IsFileOpen());
  EXPECT_THAT(manager.ListSessions(), testing::IsEmpty());
}

}  // namespace
}  // namespace godwit::sessions
