#include <gmock/gmock.h>

#include "sessions/continuity/durable_service.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/clients.h"

namespace godwit::simulation {
namespace {

using files::LockElement;

constexpr sessions::TreeId kDurableTreeId{1};
constexpr std::uint32_t kLock = LockElement::kExclusive | LockElement::kFailImmediately;

Scenario CreateScenario() {
  Scenario scenario;
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  options.membership.node_ids = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  options.records.max_migration_size = 0;  // So that an unlock waits for another node.
  options.records.has_delegations = false;
  scenario.max_network_latency = 2ms;
  scenario.max_storage_latency = 500us;
  return scenario;
}

class DurableHandleTest : public testing::Test, private sessions::ClientLink {
 protected:
  struct File {
    std::string path;
    records::LeaseRequest lease{.key = records::LeaseKey(), .caching = records::Caching::kAll};
    sessions::HandleId handle_id{};
    std::vector<Status> statuses;
  };

  sessions::SessionPointer Connect(Daemon& daemon) {
    sessions::SessionManager& manager = daemon.GetNode().GetSessionManager();
    const auto user = simulation_.RunTask(manager.Authenticate({kUserName}, kPassword));
    auto session = manager.CreateSession(user.value(), {.link = this, .is_transferable = false});
    EXPECT_EQ(simulation_.RunTask(session.value()->GetTrees().Connect(kDurableTreeId, kShareName)),
              Status::kSuccess);
    return *session;
  }

  static Task<> ChangeLock(sessions::Session& session, File& file, std::uint32_t flags,
                           std::uint32_t sequence_number) {
    const LockElement element{{0, 1}, flags};
    const auto version = co_await session.GetLocks().ChangeLocks(file.handle_id, {&element, 1}, {},
                                                                 {1, sequence_number});
    file.statuses.push_back(version ? Status::kSuccess : version.error());
  }

  Result<sessions::OpenedFile> OpenDurable(sessions::Session& session, const File& file,
                                           bool is_replay = false) {
    const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                     .share = locking::Access::kAll,
                                     .disposition = files::Disposition::kOpenIf,
                                     .lease = &file.lease};
    return simulation_.RunTask(session.GetDurableOpener().Open(
        kDurableTreeId, file.path, options, {.create_id = file.path, .is_replay = is_replay}));
  }

  bool Reconnect(sessions::Session& session, const File& file) {
    const sessions::ReconnectRequest request{.handle_id = file.handle_id,
                                             .lease_key = file.lease.key};
    return simulation_
        .RunTask(session.GetDurableOpener().Reconnect(kDurableTreeId, file.path, request))
        .has_value();
  }

  Simulation simulation_;
  Cluster cluster_{simulation_, CreateScenario()};

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override {}
};

// A backup that is stored during an unlock must have both its effect and its sequence number, or
// neither.
TEST_F(DurableHandleTest, RestoredHandleCanReplayAnUnlockThatOverlappedABackup) {
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  std::array<File, 8> files;  // Each node is the master of some.
  {
    const sessions::SessionPointer session = Connect(*daemons[0]);
    for (char name = 'a'; File & file : files) {
      file.path = file.lease.key->key[0] = name++;
      const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                       .share = locking::Access::kAll,
                                       .disposition = files::Disposition::kOpenIf,
                                       .lease = &file.lease};
      file.handle_id = simulation_
                           .RunTask(session->GetDurableOpener().Open(kDurableTreeId, file.path,
                                                                     options, {file.path}))
                           .value()
                           .handle_id;
      simulation_.RunTask(ChangeLock(*session, file, kLock, 1));
    }
    TaskScope tasks;
    for (const Daemon* peer : std::span(daemons).subspan(1))
      simulation_.GetNetwork().HoldLink(peer->GetId(), daemons[0]->GetId());
    sessions::DurableTable& table =
        daemons[0]->GetNode().GetSessionManager().GetDurableService().GetTable();
    for (File& file : files) {
      tasks.Spawn(ChangeLock(*session, file, LockElement::kUnlock, 2));
      table.GetBackups().Store(*table.Find(file.handle_id));
    }
    simulation_.RunFor(50ms);
    daemons[0]->Kill();
  }
  simulation_.RunFor(15s);

  const sessions::SessionPointer session = Connect(*daemons[1]);
  int restored_count = 0;
  for (File& file : files) {
    const sessions::ReconnectRequest request{.handle_id = file.handle_id,
                                             .lease_key = file.lease.key};
    if (!simulation_.RunTask(
            session->GetDurableOpener().Reconnect(kDurableTreeId, file.path, request)))
      continue;
    ++restored_count;
    simulation_.RunTask(ChangeLock(*session, file, LockElement::kUnlock, 2));
    simulation_.RunTask(ChangeLock(*session, file, LockElement::kUnlock, 3));
    EXPECT_THAT(file.statuses,
                testing::ElementsAre(Status::kSuccess, Status::kSuccess, Status::kRangeNotLocked));
  }
  EXPECT_EQ(restored_count, files.size());
}

// The backup shows a lock request as granted before its outcome is known.
TEST_F(DurableHandleTest, HandleWithoutWriteCachingIsRestoredWithExactlyItsLocks) {
  enum Outcome : std::uint8_t { kGranted, kRefused, kUnlocked, kOutcomeCount };
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  const sessions::SessionPointer other = Connect(*daemons[1]);
  std::array<File, 15> files;  // Each node is the master of some.
  {
    const sessions::SessionPointer session = Connect(*daemons[0]);
    for (int index = 0; File & file : files) {
      const int outcome = index % kOutcomeCount;
      file.path = file.lease.key->key[0] = static_cast<char>('a' + index++);
      file.lease.caching = records::Caching::kRead | records::Caching::kHandle;
      file.handle_id = OpenDurable(*session, file).value().handle_id;
      // A lock of the same session breaks no lease.
      File holder = file;
      if (outcome == kRefused) {
        const files::OpenOptions options{.access = files::AccessMask::kReadData,
                                         .share = locking::Access::kAll,
                                         .lease = &file.lease};
        holder.handle_id =
            simulation_.RunTask(session->GetOpener().Open(kDurableTreeId, file.path, options))
                .value()
                .handle_id;
        simulation_.RunTask(ChangeLock(*session, holder, kLock, 1));
      }
      simulation_.RunTask(ChangeLock(*session, file, kLock, 1));
      EXPECT_EQ(file.statuses.back() == Status::kLockNotGranted, outcome == kRefused);
      if (outcome != kGranted)
        simulation_.RunTask(ChangeLock(*session, holder, LockElement::kUnlock, 2));
      if (outcome == kRefused)
        EXPECT_EQ(simulation_.RunTask(session->GetCloser().Close(holder.handle_id)),
                  Status::kSuccess);
    }
    simulation_.RunFor(50ms);
    daemons[0]->Kill();
  }
  simulation_.RunFor(15s);

  for (int index = 0; File & file : files) {
    ASSERT_TRUE(Reconnect(*other, file)) << file.path;
    simulation_.RunTask(ChangeLock(*other, file, LockElement::kUnlock, 3));
    EXPECT_EQ(file.statuses.back(),
              index++ % kOutcomeCount == kGranted ? Status::kSuccess : Status::kRangeNotLocked);
  }
}

TEST_F(DurableHandleTest, HandlesSurviveTheCrashOfThreeNodesAtOnce) {
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  std::array<File, 26> files;  // Each node is the master of some.
  for (char name = 'a'; File & file : files) file.path = file.lease.key->key[0] = name++;
  for (const sessions::SessionPointer session = Connect(*daemons[0]); File & file : files) {
    file.handle_id = OpenDurable(*session, file).value().handle_id;
    simulation_.RunTask(ChangeLock(*session, file, kLock, 1));
  }
  simulation_.RunFor(4s);
  for (Daemon* daemon : std::span(daemons).first(3)) daemon->Kill();
  simulation_.RunFor(15s);

  for (const sessions::SessionPointer session = Connect(*daemons[4]); File & file : files) {
    ASSERT_TRUE(Reconnect(*session, file)) << file.path;
    simulation_.RunTask(ChangeLock(*session, file, LockElement::kUnlock, 2));
    EXPECT_EQ(file.statuses.back(), Status::kSuccess);
  }
}

TEST_F(DurableHandleTest, CreateIsReplayedAfterACrashOnlyIfItsHandleWasNotUsed) {
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  File used{.path = "used"};
  File unused{.path = "unused"};
  unused.lease.key->key[0] = 1;
  {
    const sessions::SessionPointer session = Connect(*daemons[0]);
    for (File* file : {&used, &unused}) {
      file->lease.caching = records::Caching::kRead | records::Caching::kHandle;
      file->handle_id = OpenDurable(*session, *file).value().handle_id;
    }
    simulation_.RunFor(50ms);
    session->GetDurableOpener().EndReplay(used.handle_id);
    simulation_.RunFor(50ms);
    daemons[0]->Kill();
  }
  simulation_.RunFor(15s);

  const sessions::SessionPointer session = Connect(*daemons[1]);
  EXPECT_EQ(OpenDurable(*session, unused, /*is_replay=*/true).value().handle_id, unused.handle_id);
  EXPECT_TRUE(Reconnect(*session, used));
  EXPECT_NE(OpenDurable(*session, used, /*is_replay=*/true).value().handle_id, used.handle_id);
}

TEST_F(DurableHandleTest, DrainKeepsTheLockOfAHandleWhoseHandleBreakHasTimedOut) {
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  const sessions::SessionPointer session = Connect(*daemons[0]);
  const sessions::SessionPointer other = Connect(*daemons[1]);
  File file{.path = "file"};
  file.lease.caching = records::Caching::kRead | records::Caching::kHandle;
  files::OpenOptions options{.access = files::AccessMask::kReadData,
                             .share = locking::Access::kNone,
                             .disposition = files::Disposition::kOpenIf,
                             .lease = &file.lease};
  file.handle_id =
      simulation_.RunTask(session->GetDurableOpener().Open(kDurableTreeId, file.path, options, {}))
          .value()
          .handle_id;
  simulation_.RunTask(ChangeLock(*session, file, kLock, 1));
  options.lease = nullptr;
  ASSERT_FALSE(simulation_.RunTask(other->GetOpener().Open(kDurableTreeId, file.path, options)));
  ASSERT_EQ(cluster_.SumCounters()["leases.break_timeouts"], 1);

  sessions::SessionManager& manager = daemons[0]->GetNode().GetSessionManager();
  manager.GetDrainer().DisconnectSessions();
  std::ignore = simulation_.RunTask(
      manager.ForceCloseSession(session->GetId(), sessions::DurableHandles::kKeep));
  const sessions::ReconnectRequest request{.handle_id = file.handle_id,
                                           .lease_key = file.lease.key};
  ASSERT_TRUE(
      simulation_.RunTask(other->GetDurableOpener().Reconnect(kDurableTreeId, file.path, request)));
  simulation_.RunTask(ChangeLock(*other, file, LockElement::kUnlock, 2));
  EXPECT_THAT(file.statuses, testing::ElementsAre(Status::kSuccess, Status::kSuccess));
}

// Fails each storage call of a reconnection in turn, on the handle's own node and on another.
TEST_F(DurableHandleTest, ReconnectionSurvivesAStorageError) {
  simulation_.RunFor(10s);
  const std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  File file{.path = "file"};
  int call_count = 0;
  int failing_index = -1;
  simulation_.GetVolume().SetFaultInjector([&](const FileCall& call) -> std::optional<FileFault> {
    if (!call.path.starts_with(kShareDirectory) || call_count++ != failing_index)
      return std::nullopt;
    return FileFault();
  });
  for (Daemon* destination : {daemons[0], daemons[1]}) {
    int index = 0;
    do {
      const sessions::SessionPointer session = Connect(*destination);
      const sessions::SessionPointer holder = Connect(*daemons[0]);
      file.path += 'x';
      ++file.lease.key->key[0];
      simulation_.GetVolume().WriteFile(GetStoragePath(file.path), "");
      file.handle_id = OpenDurable(*holder, file).value().handle_id;
      daemons[0]->GetNode().GetSessionManager().AbandonSession(*holder);
      simulation_.RunFor(100ms);
      call_count = 0;
      failing_index = index;
      EXPECT_TRUE(Reconnect(*session, file))
          << "node=" << ToInteger(destination->GetId()) << " call=" << index;
      failing_index = -1;
    } while (++index < call_count);
    EXPECT_GT(index, 1);
  }
  simulation_.GetVolume().SetFaultInjector({});
}

// The paused node learns that its buckets return before it learns of the death.
TEST_F(DurableHandleTest, PausedMasterRestoresNoLeaseThatAnotherOpenHasPassed) {
  simulation_.RunFor(10s);
  std::vector<Daemon*> daemons = cluster_.GetRunningDaemons();
  const NodeId recovery_master = daemons[0]->GetNode().GetView().recovery_master;
  std::ranges::rotate(daemons, std::ranges::find(daemons, recovery_master, &Daemon::GetId));
  const sessions::SessionPointer survivor = Connect(*daemons[0]);
  std::array<File, 26> files;
  files::OpenOptions options{.access = files::AccessMask::kReadData,
                             .share = locking::Access::kAll,
                             .disposition = files::Disposition::kOpen};
  for (char name = 'a'; File & file : files) {
    file.path = file.lease.key->key[0] = name++;
    simulation_.GetVolume().WriteFile(GetStoragePath(file.path), "");
  }
  for (const sessions::SessionPointer holder = Connect(*daemons[1]); File & file : files) {
    options.lease = &file.lease;
    file.handle_id =
        simulation_.RunTask(holder->GetDurableOpener().Open(kDurableTreeId, file.path, options, {}))
            .value()
            .handle_id;
  }
  simulation_.RunFor(1s);

  for (Daemon* daemon : {daemons[1], daemons[2]}) {
    daemon->GetProcess().Pause();
    simulation_.RunFor(600ms);
  }
  daemons[1]->Kill();
  options.lease = nullptr;
  const auto open_and_close = [&](File& file) -> Task<> {
    const auto opened = co_await survivor->GetOpener().Open(kDurableTreeId, file.path, options);
    file.statuses.push_back(co_await survivor->GetCloser().Close(opened.value().handle_id));
  };
  TaskScope tasks;
  for (File& file : files) tasks.Spawn(open_and_close(file));
  simulation_.RunFor(1s);
  const auto was_opened = [](const File& file) { return !file.statuses.empty(); };
  std::vector<File> opened_files;
  std::ranges::copy_if(files, std::back_inserter(opened_files), was_opened);
  ASSERT_FALSE(opened_files.empty());
  daemons[2]->GetProcess().Resume();
  simulation_.RunFor(5s);
  ASSERT_TRUE(daemons[2]->GetProcess().IsRunning());
  for (const File& file : opened_files) {
    const sessions::ReconnectRequest request{.handle_id = file.handle_id,
                                             .lease_key = file.lease.key};
    EXPECT_FALSE(simulation_.RunTask(
        survivor->GetDurableOpener().Reconnect(kDurableTreeId, file.path, request)))
        << file.path;
  }
}

}  // namespace
}  // namespace godwit::simulation
