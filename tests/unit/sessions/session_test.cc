#include "unit/sessions/session_fixture.h"

// file_cluster.cc instantiates this suite of the file tests.
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(SemanticsTest);

namespace godwit::sessions {
namespace {

using files::FileService;
using simulation::Future;
using SessionTest = SessionFixture;

constexpr LockElement kSharedLock{{0, 10}, LockElement::kShared | LockElement::kFailImmediately};
constexpr LockElement kUnlock{{0, 10}, LockElement::kUnlock};

TEST_F(SessionTest, RejectsUnknownTreesAndHandles) {
  EXPECT_EQ(GetStatus(TryOpen("r", TreeId{9})), Status::kNetworkNameDeleted);
  const HandleId handle_id = OpenHandle();
  EXPECT_EQ(simulation.RunTask(StartSession()->GetCloser().Close(handle_id)), Status::kFileClosed);
  EXPECT_EQ(simulation.RunTask(session->GetCloser().Close(handle_id)), Status::kSuccess);
  EXPECT_NE(OpenHandle(), handle_id);
  EXPECT_EQ(ChangeLocks(handle_id, {kSharedLock}), Status::kFileClosed);
  EXPECT_EQ(
      simulation.RunTask(session->GetOperations().CallOnHandle(handle_id, &FileService::Flush)),
      Status::kFileClosed);
}

TEST_F(SessionTest, HandleIdOfEndedSessionNamesNoHandleOfLaterSession) {
  const HandleId old_handle_id = OpenHandle();
  ASSERT_EQ(simulation.RunTask(manager.EndSession(session)), Status::kSuccess);
  session = StartSession();
  OpenHandle();
  EXPECT_EQ(simulation.RunTask(session->GetCloser().Close(old_handle_id)), Status::kFileClosed);
  EXPECT_TRUE(IsFileOpen());
}

TEST_F(SessionTest, DrainAwaitsTheAnswerToTheLastUnlock) {
  // The record stays at the other node, so an unlock takes a round trip.
  second.Open("file", MakeOptions("rw"));
  const HandleId handle_id = OpenHandle();
  ASSERT_EQ(ChangeLocks(handle_id, {kSharedLock}), Status::kSuccess);
  manager.AttachSession(*session, {.link = &link, .is_transferable = false});
  Future unlock(session->GetLocks().ChangeLocks(handle_id, {&kUnlock, 1}));
  ASSERT_FALSE(unlock.IsReady());
  while (!unlock.IsReady()) {
    ASSERT_FALSE(manager.GetDrainer().PrepareDisconnections(SessionDrainer::Awaited::kNothing));
    simulation.RunFor(10us);
  }
  EXPECT_TRUE(manager.GetDrainer().PrepareDisconnections(SessionDrainer::Awaited::kNothing));
}

TEST_F(SessionTest, RequestWaitsForEarlierConnectOfItsTree) {
  Future connect(session->GetTrees().Connect(TreeId{2}, "share"));
  ASSERT_FALSE(connect.IsReady());
  EXPECT_EQ(GetStatus(TryOpen("rw", TreeId{2})), Status::kSuccess);
}

TEST_F(SessionTest, AnswersNothingWithoutLease) {
  const HandleId handle_id = OpenHandle();
  ExpireLease();
  Future open(session->GetOpener().Open(kTree, "file", MakeOptions("r")));
  Future lock(session->GetLocks().ChangeLocks(handle_id, {&kSharedLock, 1}));
  Future query(session->GetOperations().CallOnHandle(handle_id, &FileService::QueryInfo));
  Future stat(session->GetOperations().CallOnTree(kTree, &FileService::StatPath, "file"));
  Future echo(session->GetLeaseConfirmer().Confirm());
  const auto get_readiness = [&] {
    RunUntilIdle();
    return std::array{open.IsReady(), lock.IsReady(), query.IsReady(), stat.IsReady(),
                      echo.IsReady()};
  };
  EXPECT_THAT(get_readiness(), testing::Each(false));
  RenewLease();
  EXPECT_THAT(get_readiness(), testing::Each(true));
}

TEST_F(SessionTest, AuthorizesTreeAgainOnlyAfterPolicyChange) {
  const HandleId handle_id = OpenHandle();
  EXPECT_EQ(policy.authorization_count, 1);

  policy.SetAccess(files::TreeOptions{.root_path = "/share", .is_read_only = true});
  EXPECT_EQ(GetStatus(TryOpen("w")), Status::kAccessDenied);
  EXPECT_EQ(GetStatus(TryOpen("r")), Status::kSuccess);
  EXPECT_EQ(policy.authorization_count, 2);

  policy.SetAccess(Fail(Status::kAccessDenied));
  EXPECT_EQ(GetStatus(TryOpen("r")), Status::kAccessDenied);
  EXPECT_EQ(GetStatus(TryOpen("r")), Status::kAccessDenied);
  EXPECT_EQ(simulation.RunTask(
                session->GetOperations().CallOnHandle(handle_id, &FileService::Write, 0, "new")),
            Status::kSuccess);
}

TEST_F(SessionTest, LimitsTrees) {
  EXPECT_EQ(simulation.RunTask(session->GetTrees().Connect(TreeId{2}, "share")), Status::kSuccess);
  EXPECT_EQ(simulation.RunTask(session->GetTrees().Connect(TreeId{2}, "share")), Status::kSuccess);
  EXPECT_EQ(simulation.RunTask(session->GetTrees().Connect(TreeId{2}, "other")),
            Status::kInvalidParameter);
  EXPECT_EQ(simulation.RunTask(session->GetTrees().Connect(TreeId{3}, "share")),
            Status::kInsufficientResources);
}

TEST_F(SessionTest, LimitsHandlesAndReleasesAllOfThem) {
  for (std::size_t index = 0; index < context.limits.max_handle_count; ++index) OpenHandle();
  EXPECT_EQ(GetStatus(TryOpen()), Status::kInsufficientResources);
  EXPECT_EQ(simulation.RunTask(manager.EndSession(session)), Status::kSuccess);
  EXPECT_FALSE(IsFileOpen());
}

TEST_F(SessionTest, CountsOnlyHeldLocksAgainstLimit) {
  const HandleId handle_id = OpenHandle();
  EXPECT_EQ(ChangeLocks(handle_id, std::vector(4, kSharedLock)), Status::kSuccess);
  EXPECT_EQ(ChangeLocks(handle_id, {kSharedLock}), Status::kInsufficientResources);
  EXPECT_EQ(ChangeLocks(handle_id, {kUnlock, {{50, 1}, LockElement::kUnlock}, kUnlock}),
            Status::kRangeNotLocked);
  EXPECT_EQ(ChangeLocks(handle_id, {kExclusiveLock}), Status::kLockNotGranted);
  EXPECT_EQ(session->GetLockCount(), 3);
  EXPECT_EQ(simulation.RunTask(session->GetCloser().Close(handle_id)), Status::kSuccess);
  EXPECT_EQ(session->GetLockCount(), 0);
}

TEST_F(SessionTest, LimitsLocksOfAllSessionsTogether) {
  ASSERT_EQ(ChangeLocks(OpenHandle(), std::vector(4, kSharedLock)), Status::kSuccess);
  const SessionPointer first_session = std::exchange(session, StartSession());
  const HandleId handle_id = OpenHandle();
  EXPECT_EQ(ChangeLocks(handle_id, std::vector(2, kSharedLock)), Status::kSuccess);
  EXPECT_EQ(ChangeLocks(handle_id, {kSharedLock}), Status::kInsufficientResources);
  EXPECT_EQ(simulation.RunTask(manager.EndSession(first_session)), Status::kSuccess);
  EXPECT_EQ(ChangeLocks(handle_id, {kSharedLock}), Status::kSuccess);
}

TEST_F(SessionTest, LimitsAndCancelsWaiters) {
  ASSERT_EQ(second.Open("file", "rw").ChangeLocks({kExclusiveLock}), Status::kSuccess);
  const HandleId handle_id = OpenHandle();
  Future cancelled(WaitForLock(handle_id, 1));
  Future remaining(WaitForLock(handle_id, 2));
  EXPECT_EQ(GetStatus(simulation.RunTask(WaitForLock(handle_id, 3))),
            Status::kInsufficientResources);

  session->GetLocks().Cancel(RequestId{1});
  RunUntilIdle();
  EXPECT_EQ(GetStatus(cancelled.GetResult()), Status::kCancelled);
  EXPECT_THAT(session->GetLocks().GetQueuedRequests(), testing::ElementsAre(RequestId{2}));

  EXPECT_EQ(simulation.RunTask(session->GetCloser().Close(handle_id)), Status::kSuccess);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(remaining.GetResult()), Status::kRangeNotLocked);
  EXPECT_EQ(session->GetLockCount(), 0);
}

TEST_F(SessionTest, DisconnectRemovesWaitersBeforeLocksAndKeepsOtherTrees) {
  ASSERT_EQ(simulation.RunTask(session->GetTrees().Connect(TreeId{2}, "share")), Status::kSuccess);
  const HandleId other_tree_handle = OpenHandle(TreeId{2});
  const std::array handle_ids = {OpenHandle(), OpenHandle(), OpenHandle()};
  ASSERT_EQ(ChangeLocks(handle_ids[1], {kExclusiveLock}), Status::kSuccess);
  Future first_waiter(WaitForLock(handle_ids[0], 1));
  Future second_waiter(WaitForLock(handle_ids[2], 2));
  RunUntilIdle();

  EXPECT_EQ(simulation.RunTask(session->DisconnectTree(kTree)), Status::kSuccess);
  EXPECT_EQ(GetStatus(first_waiter.GetResult()), Status::kRangeNotLocked);
  EXPECT_EQ(GetStatus(second_waiter.GetResult()), Status::kRangeNotLocked);
  EXPECT_EQ(ChangeLocks(other_tree_handle, {kExclusiveLock}), Status::kSuccess);
}

TEST_F(SessionTest, ClosesHandleWhoseOpenOutlivesSession) {
  Future open(session->GetOpener().Open(kTree, "file", MakeOptions("r")));
  manager.AbandonSession(*session);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(open.GetResult()), Status::kNetworkNameDeleted);
  EXPECT_EQ(first.GetCount("sessions.opens_after_disconnect"), 1);
  EXPECT_FALSE(IsFileOpen());
}

TEST_F(SessionTest, DisconnectReleasesAWrittenFileWithoutWaitingForASync) {
  ASSERT_EQ(simulation.RunTask(session->GetOperations().CallOnHandle(
                OpenHandle(), &files::FileService::Write, 0, "new")),
            Status::kSuccess);
  StallCalls(0, files::FileOperation::kSync);
  manager.AbandonSession(*session);
  RunUntilIdle();
  EXPECT_FALSE(IsFileOpen());
  EXPECT_EQ(second.Open("file", "r").Read(), "new");
}

TEST_F(SessionTest, HandlesOfAllSessionsCountTowardTheNodesLimit) {
  // The user may hold three of the four.
  Context limited_context{environment, lease, first.service, policy, {.max_node_handle_count = 4}};
  limited_context.durable_service = context.durable_service;
  std::vector<SessionPointer> sessions;
  for (const Status expected :
       {Status::kSuccess, Status::kSuccess, Status::kSuccess, Status::kInsufficientResources}) {
    Session& other = *sessions.emplace_back(new Session(limited_context, SessionId{1}, {}, "", 0));
    ASSERT_EQ(simulation.RunTask(other.GetTrees().Connect(kTree, "share")), Status::kSuccess);
    EXPECT_EQ(
        GetStatus(simulation.RunTask(other.GetOpener().Open(kTree, "file", MakeOptions("r")))),
        expected);
  }
}

TEST_F(SessionTest, DisconnectOfManyHandlesYieldsToAClose) {
  Context default_context{environment, lease, first.service, policy};
  default_context.durable_service = context.durable_service;
  session = new Session(default_context, SessionId{1}, {}, "", 0);
  ASSERT_EQ(simulation.RunTask(session->GetTrees().Connect(kTree, "share")), Status::kSuccess);
  for (int index = 0; index < 5000; ++index) OpenHandle();
  Future disconnect(session->DisconnectTree(kTree));
  ASSERT_GT(session->GetHandleCount(), 0);
  const HandleId remaining_id = session->GetHandles().ListIds().front();
  EXPECT_EQ(session->GetShareName(remaining_id), "");
  EXPECT_EQ(simulation.RunTask(session->GetCloser().Close(remaining_id)), Status::kSuccess);
  ASSERT_TRUE(simulation.RunUntil([&] { return disconnect.IsReady(); }));
  EXPECT_EQ(first.service.GetHandleCount(), 0);
  session = nullptr;
}

TEST_F(SessionTest, HandleOfADisconnectedClientRefusesNoOpen) {
  const auto stall = simulation.StallStorage([](const files::FileCall& call) {
    return call.operation == files::FileOperation::kWrite && call.path == "/share/file";
  });
  const Future write(
      session->GetOperations().CallOnHandle(OpenHandle(), &files::FileService::Write, 0, "new"));
  RunUntilIdle();
  manager.AbandonSession(*session);
  EXPECT_EQ(first.Delete("file"), Status::kSuccess);
  Future creation(first.StartOpen("file", MakeOptions("w", "", files::Disposition::kCreate)));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(creation.GetResult()), Status::kSuccess);
}

TEST_F(SessionTest, DisconnectReleasesNoHandleWhileAnotherFileIsBeingWritten) {
  OpenHandle();
  const auto journal = simulation.RunTask(session->GetOpener().Open(
      kTree, "journal", MakeOptions("w", "", files::Disposition::kCreate)));
  const auto stall = StallCalls(0, files::FileOperation::kWrite);
  const Future write(session->GetOperations().CallOnHandle(journal.value().handle_id,
                                                           &files::FileService::Write, 0, "new"));
  RunUntilIdle();
  manager.AbandonSession(*session);
  RunUntilIdle();
  EXPECT_TRUE(IsFileOpen());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_FALSE(IsFileOpen());
}

TEST_F(SessionTest, DisconnectReleasesNoHandleWhileAnotherFileIsBeingCreated) {
  OpenHandle();
  const auto stall = StallCalls(0, files::FileOperation::kCreate);
  const Future creation(session->GetOpener().Open(
      kTree, "journal", MakeOptions("w", "", files::Disposition::kCreate)));
  RunUntilIdle();
  manager.AbandonSession(*session);
  RunUntilIdle();
  EXPECT_TRUE(IsFileOpen());
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_FALSE(IsFileOpen());
}

TEST_F(SessionTest, LogoffWaitsForAConcurrentClose) {
  const HandleId handle_id = OpenHandle();
  ASSERT_EQ(simulation.RunTask(session->GetOperations().CallOnHandle(
                handle_id, &files::FileService::Write, 0, "new")),
            Status::kSuccess);
  const auto stall = StallCalls(0, files::FileOperation::kSync);
  const Future close(session->GetCloser().Close(handle_id));
  const Future logoff(manager.EndSession(session));
  RunUntilIdle();
  EXPECT_FALSE(logoff.IsReady());
  simulation.EndStall(stall);
  ASSERT_TRUE(simulation.RunUntil([&] { return logoff.IsReady(); }));
  EXPECT_TRUE(close.IsReady());
}

TEST_F(SessionTest, LogoffWaitsForAConcurrentOpen) {
  const Future open(session->GetOpener().Open(kTree, "file", MakeOptions("r")));
  EXPECT_EQ(simulation.RunTask(manager.EndSession(session)), Status::kSuccess);
  EXPECT_TRUE(open.IsReady());
  EXPECT_FALSE(IsFileOpen());
}

}  // namespace
}  // namespace godwit::sessions
