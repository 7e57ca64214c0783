// Ends or revokes a session at each step of the move of its connection.

#include <tuple>

#include <gmock/gmock.h>

#include "sessions/continuity/durable_service.h"
#include "simulation/cluster/clients.h"
#include "simulation/cluster/handover_scenario.h"

namespace godwit::simulation {
namespace {

using files::AccessMask;
using files::LockElement;
using sessions::SessionPointer;

constexpr sessions::TreeId kMovedTreeId{1};
constexpr char kOwnerName[] = "owner";

// The parameter is the step. The session has a persistent handle with a lock, which another session
// on the third node has open too.
class MovedEndTest : public testing::TestWithParam<std::string_view>, sessions::ClientLink {
 protected:
  MovedEndTest() {
    StartWithFourthNodeAsMaster(simulation_);
    other_ = Connect(kThirdNode, kUserName, {.link = this, .is_transferable = false});
    proto::AdminRequest request;
    request.mutable_user_set()->set_name(kOwnerName);
    request.mutable_user_set()->set_create(true);
    request.mutable_user_set()->set_password(kPassword);
    request.mutable_user_set()->set_is_administrator(true);
    EXPECT_TRUE(simulation_.RunTask(other_->Administer(request)));
    request.mutable_share_access()->set_share(kShareName);
    request.mutable_share_access()->set_user(kOwnerName);
    request.mutable_share_access()->set_access(proto::ShareAccessRequest::WRITE);
    EXPECT_TRUE(simulation_.RunTask(other_->Administer(request)));
    connection_.address = "192.0.2.1";
    owner_ = Connect(kSource, kOwnerName, connection_.MakeAttachment());
    connection_.manager = &GetManager(kSource);
    connection_.session_id = owner_->GetId();
    GetDaemon(kSource).GetSockets().AddSocket(connection_);
    handle_id_ = simulation_.RunTask(OpenInstance(*owner_, "first client", "2")).value().handle_id;
    EXPECT_EQ(simulation_.RunTask(owner_->GetDurableOpener().MakeResilient(handle_id_, 60s)),
              Status::kSuccess);
    EXPECT_EQ(simulation_.RunTask(LockFile(*owner_, handle_id_)), Status::kSuccess);
    other_handle_id_ = simulation_.RunTask(other_->GetOpener().Open(kMovedTreeId, "file", kOptions))
                           .value()
                           .handle_id;
  }

  Daemon& GetDaemon(NodeId node) {
    const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
    return **std::ranges::find(daemons, node, &Daemon::GetId);
  }
  sessions::SessionManager& GetManager(NodeId node) {
    return GetDaemon(node).GetNode().GetSessionManager();
  }

  SessionPointer Connect(NodeId node, const std::string& name, sessions::Attachment attachment) {
    const auto user = simulation_.RunTask(GetManager(node).Authenticate({name}, kPassword));
    SessionPointer session =
        GetManager(node).CreateSession(user.value(), std::move(attachment)).value();
    EXPECT_EQ(simulation_.RunTask(session->GetTrees().Connect(kMovedTreeId, kShareName)),
              Status::kSuccess);
    return session;
  }

  static Task<Result<sessions::OpenedFile>> OpenInstance(sessions::Session& session,
                                                         std::string client, std::string version) {
    co_return co_await session.GetDurableOpener().Open(kMovedTreeId, "file", kOptions,
                                                       {.create_id = client,
                                                        .application_instance_id = "instance",
                                                        .application_instance_version = version,
                                                        .client_guid = client});
  }

  static Task<Status> LockFile(sessions::Session& session, sessions::HandleId id) {
    const LockElement element{{0, 1}, LockElement::kExclusive | LockElement::kFailImmediately};
    const auto version = co_await session.GetLocks().ChangeLocks(id, {&element, 1});
    co_return version ? Status::kSuccess : version.error();
  }

  void DrainUntilStep() {
    const std::string counter = fmt::format("handover.{}", GetParam());
    GetDaemon(kSource).GetNode().SetHealthy(false);
    ASSERT_TRUE(simulation_.RunUntil([&] { return cluster_.SumCounters().contains(counter); }));
  }

  bool IsSessionOnAnyNode() {
    return std::ranges::any_of(cluster_.GetRunningDaemons(), [this](Daemon* daemon) {
      const SessionPointer copy = GetManager(daemon->GetId()).FindSession(owner_->GetId());
      return copy && !copy->IsAbandoned();
    });
  }

  Status LockThroughOther() { return simulation_.RunTask(LockFile(*other_, other_handle_id_)); }

  static inline const files::OpenOptions kOptions{
      .access = AccessMask::kReadData | AccessMask::kWriteData | AccessMask::kBackupIntent,
      .share = locking::Access::kAll,
      .disposition = files::Disposition::kOpenIf};

  Simulation simulation_;
  Cluster cluster_{simulation_, CreateHandoverScenario()};
  MovedConnection connection_;
  SessionPointer owner_;
  SessionPointer other_;
  sessions::HandleId handle_id_{};
  sessions::HandleId other_handle_id_{};

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override {}
};

TEST_P(MovedEndTest, LogonEndsItsPreviousSession) {
  const SessionPointer next = Connect(kThirdNode, kOwnerName, other_->GetAttachment());
  DrainUntilStep();
  simulation_.RunTask(
      GetManager(kThirdNode).GetMessenger().EndSessionOfUser(owner_->GetId(), owner_->GetUser()));
  EXPECT_FALSE(IsSessionOnAnyNode());
  EXPECT_TRUE(simulation_.RunTask(
      next->GetDurableOpener().Reconnect(kMovedTreeId, "file", {.handle_id = handle_id_})));
  EXPECT_EQ(LockThroughOther(), Status::kLockNotGranted);
}

TEST_P(MovedEndTest, ForcedCloseEndsTheDurableHandle) {
  DrainUntilStep();
  proto::AdminRequest request;
  request.mutable_force_close()->set_session_id(ToInteger(owner_->GetId()));
  EXPECT_TRUE(simulation_.RunTask(other_->Administer(request)));
  EXPECT_FALSE(IsSessionOnAnyNode());
  simulation_.RunFor(1s);
  EXPECT_EQ(LockThroughOther(), Status::kSuccess);
}

TEST_P(MovedEndTest, DisabledUserLosesTheDurableHandle) {
  // The destination applies the change first, and the source last.
  DrainUntilStep();
  simulation_.GetNetwork().HoldLink(kSource, kDestination);
  proto::AdminRequest request;
  request.mutable_user_set()->set_name(kOwnerName);
  request.mutable_user_set()->set_is_disabled(true);
  TaskScope tasks;
  tasks.Spawn([](Task<sessions::AdminResult> change) -> Task<> {
    EXPECT_TRUE(co_await std::move(change));
  }(other_->Administer(request)));
  simulation_.RunFor(100ms);
  simulation_.GetNetwork().ReleaseLink(kSource, kDestination);
  simulation_.RunFor(2s);
  EXPECT_FALSE(IsSessionOnAnyNode());
  EXPECT_EQ(LockThroughOther(), Status::kSuccess);
}

TEST_P(MovedEndTest, NewApplicationInstanceClosesTheHandle) {
  DrainUntilStep();
  EXPECT_TRUE(simulation_.RunTask(OpenInstance(*other_, "second client", "3")));
  simulation_.RunFor(1s);
  EXPECT_EQ(LockThroughOther(), Status::kSuccess);
}

TEST_P(MovedEndTest, ApplicationInstanceWithoutAHigherVersionFails) {
  DrainUntilStep();
  for (const char* version : {"2", "1", ""}) {
    EXPECT_EQ(simulation_.RunTask(OpenInstance(*other_, "second client", version)),
              Fail(sessions::kLaterInstanceExists));
  }
  EXPECT_EQ(LockThroughOther(), Status::kLockNotGranted);
}

TEST_P(MovedEndTest, LostConnectionKeepsNoHandleThatDeletesItsFile) {
  files::OpenOptions options = kOptions;
  options.access |= AccessMask::kDelete;
  options.is_delete_on_close = true;
  const auto opened =
      simulation_.RunTask(owner_->GetOpener().Open(kMovedTreeId, "temporary", options));
  ASSERT_EQ(simulation_.RunTask(owner_->GetDurableOpener().MakeResilient(opened->handle_id, 60s)),
            Status::kSuccess);
  DrainUntilStep();
  connection_.Close();
  simulation_.RunFor(2s);
  EXPECT_EQ(simulation_.RunTask(other_->GetOpener().Open(kMovedTreeId, "temporary", {})).error(),
            Status::kObjectNameNotFound);
}

TEST_P(MovedEndTest, LostConnectionKeepsNoLockThatWasNotAnswered) {
  const LockElement element{{1, 1}, LockElement::kExclusive};
  const auto change_lock = [&](LockElement change) {
    return simulation_.RunTask(other_->GetLocks().ChangeLocks(other_handle_id_, {&change, 1}));
  };
  const LockElement attempt{element.range, element.flags | LockElement::kFailImmediately};
  ASSERT_TRUE(change_lock(attempt));
  TaskScope tasks;
  tasks.Spawn([](Task<Result<Version>> wait) -> Task<> {
    std::ignore = co_await std::move(wait);
  }(owner_->GetLocks().ChangeLocks(handle_id_, {&element, 1},
                                             {{.request_id = sessions::RequestId{1},
                                               .on_queued = [] {}}})));
  simulation_.RunFor(1s);
  DrainUntilStep();
  connection_.Close();
  ASSERT_TRUE(change_lock({element.range, LockElement::kUnlock}));
  simulation_.RunFor(2s);
  EXPECT_TRUE(change_lock(attempt));
}

// The destination applies the change before its import, and the source after its release.
TEST_F(MovedEndTest, DisabledUserLosesADisconnectedHandleThatIsHandedOver) {
  // These have no backup, whose node would be awaited, and their files have different masters.
  for (const char* path : {"a", "b", "c", "d"}) {
    ASSERT_TRUE(simulation_.RunTask(owner_->GetDurableOpener().Open(
        kMovedTreeId, path, kOptions, {.is_always_reconnected = true})));
  }
  connection_.Close();
  simulation_.RunFor(1s);
  const auto is_active = [&](NodeId node) {
    return GetManager(node).GetPolicy().IsUserActive(owner_->GetUser());
  };
  proto::AdminRequest request;
  request.mutable_user_set()->set_name(kOwnerName);
  request.mutable_user_set()->set_is_disabled(true);
  TaskScope tasks;
  tasks.Spawn([](Task<sessions::AdminResult> change) -> Task<> {
    EXPECT_TRUE(co_await std::move(change));
  }(other_->Administer(request)));
  ASSERT_TRUE(simulation_.RunUntil([&] { return !is_active(kFourthNode); }));
  simulation_.GetNetwork().HoldLink(kFourthNode, kSource);
  ASSERT_TRUE(simulation_.RunUntil([&] { return !is_active(kDestination); }));
  tasks.Spawn(GetManager(kSource).HandOverDurableHandles({kDestination}, /*is_stopping=*/false));
  simulation_.RunFor(100ms);
  ASSERT_TRUE(is_active(kSource));
  ASSERT_GT(cluster_.SumCounters()["durable.adopted"], 0);
  simulation_.GetNetwork().ReleaseLink(kFourthNode, kSource);
  simulation_.RunFor(2s);
  EXPECT_TRUE(GetManager(kDestination).GetDurableService().GetTable().IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(AllSteps, MovedEndTest,
                         testing::Values("connections_frozen", "prepared", "committed", "imported",
                                         "yielded", "adopted", "connections_exported",
                                         "connections_restored", "address_arrivals"));

}  // namespace
}  // namespace godwit::simulation
