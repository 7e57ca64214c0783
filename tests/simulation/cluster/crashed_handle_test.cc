#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "godwit/proto/admin.pb.h"
#include "sessions/continuity/durable_service.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/clients.h"

namespace godwit::simulation {
namespace {

using files::AccessMask;
using files::LockElement;
using records::Caching;

constexpr sessions::TreeId kCrashedTreeId{1};
constexpr std::uint32_t kImmediateLock = LockElement::kExclusive | LockElement::kFailImmediately;
constexpr std::uint32_t kUnlock = LockElement::kUnlock;
constexpr int kNodeCount = 4;  // The last has the other client.

Scenario CreateCrashScenario(int node_count = kNodeCount) {
  Scenario scenario;
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  for (int node = 0; node < node_count; ++node)
    options.membership.node_ids.push_back(static_cast<NodeId>(node));
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  scenario.max_network_latency = 2ms;
  scenario.max_storage_latency = 100us;
  return scenario;
}

struct Parameters {
  bool is_persistent = false;
  Caching caching = Caching::kNone;
};

// A client takes and releases locks through nodes 0 and 1, while one node crashes. It repeats the
// request that the crash has interrupted.
class CrashRun : sessions::ClientLink {
 public:
  CrashRun(Parameters parameters, int index)
      : parameters_(parameters), path_(fmt::to_string(index)) {
    simulation_.RunFor(2s);
    daemons_ = cluster_.GetRunningDaemons();
    proto::AdminRequest request;
    request.mutable_share_set()->set_name(kShareName);
    request.mutable_share_set()->set_is_continuously_available(true);
    other_ = Connect(kNodeCount - 1);
    EXPECT_TRUE(simulation_.RunTask(other_->Administer(request)));
    // Files that precede it give it another inode number, and so another master.
    for (int count = 0; count <= index % 7; ++count)
      simulation_.GetVolume().WriteFile(GetStoragePath(fmt::to_string(index - count)), "");
    session_ = Connect(node_);
  }

  // Returns false if the client has finished before the crash.
  bool Run(int victim, Duration crash_delay) {
    if (!parameters_.is_persistent) {
      Open();
      simulation_.RunFor(5ms);  // Nothing awaits its first backup.
    }
    simulation_.Schedule(crash_delay, [this, victim] {
      has_crashed_ = true;
      daemons_[victim]->Kill();
    });
    if (parameters_.is_persistent) Open();
    EXPECT_EQ(ChangeLock(0, kImmediateLock, 1), Status::kSuccess);
    if (parameters_.is_persistent) BreakWriteCaching();
    EXPECT_EQ(ChangeLock(1, kImmediateLock, 1), Status::kSuccess);
    has_last_lock_ = true;
    if (IsConnected()) daemons_[node_]->GetNode().GetSessionManager().AbandonSession(*session_);
    Reconnect();
    EXPECT_EQ(ChangeLock(0, kUnlock, 2), Status::kSuccess);
    const bool has_crashed = has_crashed_;
    simulation_.RunFor(crash_delay + 100ms);
    EXPECT_EQ(ChangeLock(0, kUnlock, 3), Status::kRangeNotLocked);
    EXPECT_EQ(ChangeLock(1, kUnlock, 2), Status::kSuccess);
    EXPECT_EQ(ChangeLock(1, kUnlock, 3), Status::kRangeNotLocked);
    EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty());
    return has_crashed;
  }

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void SendLeaseBreak(SessionId /*session_id*/, sessions::HandleId /*handle_id*/,
                      const records::LeaseBreak& notification) override {
    if (notification.previous.is_breaking) retained_ = notification.retained;
  }
  void HandleDetached() override {}

  bool IsConnected() const { return daemons_[node_]->GetProcess().IsRunning(); }

  sessions::SessionPointer Connect(int node) {
    sessions::SessionManager& manager = daemons_[node]->GetNode().GetSessionManager();
    const auto user = Execute(manager.Authenticate({kUserName}, kPassword), node);
    if (!user) return nullptr;
    auto session = manager.CreateSession(user->value(), {.link = this, .is_transferable = false});
    std::ignore = Execute(session.value()->GetTrees().Connect(kCrashedTreeId, kShareName), node);
    return *session;
  }

  // Returns nullopt if `node` crashes first.
  template <typename Value>
  std::optional<Value> Execute(Task<Value> task, int node) {
    const Process& process = daemons_[node]->GetProcess();
    if (!process.IsRunning()) return std::nullopt;
    const auto future = std::make_shared<Future<Value>>(std::move(task));
    futures_.push_back(future);
    EXPECT_TRUE(
        simulation_.RunUntil([&] { return future->IsReady() || !process.IsRunning(); }, 9s));
    return future->IsReady() ? std::optional(future->GetResult()) : std::nullopt;
  }

  // Repeats the request that `start` returns until a node answers it.
  template <typename Start>
  auto ExecuteRequest(Start start) {
    while (true) {
      if (auto result = Execute(start(), node_)) return *std::move(result);
      if (IsConnected()) throw std::runtime_error("a request has timed out");
      Reconnect();
    }
  }

  void Reconnect() {
    do {
      if (has_crashed_ && parameters_.is_persistent) ExpectConflictsToFail();
      node_ = (node_ + 1) % (kNodeCount - 1);
      session_ = Connect(node_);
      if (!IsConnected() || !handle_id_) continue;
      const auto file =
          Execute(session_->GetDurableOpener().Reconnect(
                      kCrashedTreeId, path_, {.handle_id = *handle_id_, .lease_key = key_}),
                  node_);
      if (file && !*file) {
        auto counters = cluster_.SumCounters();
        std::erase_if(counters, [](auto& entry) { return !entry.first.starts_with("durable."); });
        ADD_FAILURE() << testing::PrintToString(counters);
        throw std::runtime_error(std::string(GetStatusName(file->error())));
      }
      retained_.reset();
    } while (!IsConnected());
  }

  void ExpectConflictsToFail() {
    simulation_.RunFor(500ms);
    if (!has_last_lock_) return;
    const LockElement element{{1, 1}, kImmediateLock};
    EXPECT_EQ(
        simulation_.RunTask(other_->GetLocks().ChangeLocks(reader_id_, {&element, 1}, {}, {})),
        Fail(Status::kLockNotGranted));
  }

  void Open() {
    const records::LeaseRequest lease{.key = key_, .caching = parameters_.caching};
    const files::OpenOptions options{.access = AccessMask::kReadData | AccessMask::kWriteData,
                                     .share = locking::Access::kRead,
                                     .disposition = files::Disposition::kOpen,
                                     .lease = &lease};
    const auto file = ExecuteRequest([&] {
      return session_->GetDurableOpener().Open(kCrashedTreeId, path_, options,
                                               {.create_id = "create",
                                                .is_replay = node_ != 0,
                                                .is_persistent = parameters_.is_persistent});
    });
    EXPECT_EQ(file.value().is_persistent, parameters_.is_persistent);
    handle_id_ = file->handle_id;
  }

  Status ChangeLock(std::uint32_t offset, std::uint32_t flags, std::uint32_t sequence_number) {
    const LockElement& element = elements_.emplace_back(locking::ByteRange{offset, 1}, flags);
    const auto version = ExecuteRequest([&] {
      return session_->GetLocks().ChangeLocks(*handle_id_, {&element, 1}, {},
                                              {offset + 1, sequence_number});
    });
    return version ? Status::kSuccess : version.error();
  }

  void BreakWriteCaching() {
    Future reader(other_->GetOpener().Open(kCrashedTreeId, path_,
                                           {.access = AccessMask::kReadData,
                                            .share = locking::Access::kAll,
                                            .disposition = files::Disposition::kOpen}));
    const auto acknowledge_break = [this](Caching retained) -> Task<bool> {
      co_await session_->GetClientCaches().PrepareAcknowledgement(key_, retained);
      co_return session_->GetClientCaches().AcknowledgeBreak(key_, retained).has_value();
    };
    while (!reader.IsReady()) {
      ASSERT_TRUE(simulation_.RunUntil(
          [&] { return reader.IsReady() || retained_ || !IsConnected(); }, 9s));
      if (retained_) Execute(acknowledge_break(*std::exchange(retained_, std::nullopt)), node_);
      if (!IsConnected()) Reconnect();
    }
    reader_id_ = reader.GetResult().value().handle_id;
  }

  Simulation simulation_;
  Cluster cluster_{simulation_, CreateCrashScenario()};
  Parameters parameters_;
  std::string path_;
  records::LeaseKey key_;
  std::vector<Daemon*> daemons_;
  int node_ = 0;
  sessions::SessionPointer session_;
  sessions::SessionPointer other_;
  std::optional<sessions::HandleId> handle_id_;
  sessions::HandleId reader_id_{};
  std::optional<Caching> retained_;  // Of a break that is not acknowledged.
  bool has_last_lock_ = false;
  bool has_crashed_ = false;
  std::deque<LockElement> elements_;
  std::vector<std::shared_ptr<void>> futures_;
};

class CrashTest : public testing::TestWithParam<Parameters> {};

TEST_P(CrashTest, HandleSurvivesACrashOfAnyNodeAtAnyStep) {
  int index = 10;
  for (int victim = 0; victim < kNodeCount - 1; ++victim) {
    for (Duration delay{};; delay += 700us) {
      SCOPED_TRACE(fmt::format("victim={} delay={}us", victim, delay / 1us));
      if (!CrashRun(GetParam(), ++index).Run(victim, delay) || HasFailure()) break;
    }
  }
  EXPECT_GT(index, 70);
}

INSTANTIATE_TEST_SUITE_P(Handles, CrashTest,
                         testing::Values(Parameters{true, Caching::kNone},
                                         Parameters{true, Caching::kAll},
                                         Parameters{false, Caching::kRead | Caching::kHandle},
                                         Parameters{false, Caching::kAll}));

// Persistent handles on a cluster whose nodes stay down.
class PersistentCluster : sessions::ClientLink {
 public:
  explicit PersistentCluster(Scenario scenario = CreateCrashScenario(5))
      : cluster_(simulation, std::move(scenario)) {
    WaitForStart(2s);
    proto::AdminRequest request;
    request.mutable_share_set()->set_name(kShareName);
    request.mutable_share_set()->set_is_continuously_available(true);
    EXPECT_TRUE(simulation.RunTask(Connect(0)->Administer(request)));
  }

  void WaitForStart(Duration duration) {
    simulation.RunFor(duration);
    daemons = cluster_.GetRunningDaemons();
    std::ranges::sort(daemons, {}, &Daemon::GetId);
  }

  sessions::SessionPointer Connect(int node) {
    sessions::SessionManager& manager = daemons[node]->GetNode().GetSessionManager();
    const auto user = simulation.RunTask(manager.Authenticate({kUserName}, kPassword));
    auto session = manager.CreateSession(user.value(), {.link = this, .is_transferable = false});
    EXPECT_EQ(simulation.RunTask(session.value()->GetTrees().Connect(kCrashedTreeId, kShareName)),
              Status::kSuccess);
    return *session;
  }

  static Task<Result<sessions::OpenedFile>> Open(sessions::Session& session, std::string path,
                                                 const records::LeaseRequest* lease = nullptr) {
    co_return co_await session.GetDurableOpener().Open(
        kCrashedTreeId, path,
        {.access = AccessMask::kReadData | AccessMask::kWriteData,
         .share = locking::Access::kAll,
         .disposition = files::Disposition::kOpenIf,
         .lease = lease},
        {.create_id = fmt::format("{}{}", path, lease != nullptr), .is_persistent = true});
  }

  Status ChangeLock(sessions::Session& session, sessions::HandleId id, std::uint32_t flags,
                    std::uint64_t offset = 0) {
    const LockElement element{{offset, 1}, flags};
    const auto version =
        simulation.RunTask(session.GetLocks().ChangeLocks(id, {&element, 1}, {}, {}));
    return version ? Status::kSuccess : version.error();
  }

  void DelayRestart(int node, Duration delay = 60s) {
    cluster_.DelayRestart(static_cast<NodeId>(node), delay);
  }
  void Kill(int node) {
    DelayRestart(node);
    daemons[node]->Kill();
  }
  bool HasAdmitted(int node) {
    return std::ranges::any_of(cluster_.GetRunningDaemons(), [node](Daemon* daemon) {
      return ToInteger(daemon->GetId()) == node && daemon->GetHistory().admission_time != kNever;
    });
  }
  std::uint64_t GetCount(const std::string& name) { return cluster_.SumCounters()[name]; }
  auto GetCounts() { return cluster_.SumCounters(); }
  void FailFenceAgentFor(Duration duration) { cluster_.FailFenceAgentFor(duration); }
  void WaitForDeath(int node) {
    ASSERT_TRUE(
        simulation.RunUntil([&] { return daemons[node]->GetHistory().death_time != kNever; }, 9s));
  }

  Simulation simulation;
  std::vector<Daemon*> daemons;
  Callback on_break;

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void SendLeaseBreak(SessionId /*session_id*/, sessions::HandleId /*handle_id*/,
                      const records::LeaseBreak& /*notification*/) override {
    if (on_break) on_break();
  }
  void HandleDetached() override {}

  Cluster cluster_;
};

// Node 1 has the handles. The other victims stop at once, but each is declared dead in its own
// view.
TEST(SeveralCrashesTest, IdleHandlesSurviveCrashesOfThreeNodesInAnyOrderOfViews) {
  std::array victims{1, 2, 3};
  do {
    SCOPED_TRACE(testing::PrintToString(victims));
    PersistentCluster cluster;
    // In half of the runs, the backups are sent while the cluster has only the victims.
    const bool has_late_nodes = victims[1] < victims[2];
    if (has_late_nodes) {
      for (const int node : {0, 4}) cluster.Kill(node);
      cluster.simulation.RunFor(1s);
    }
    sessions::SessionPointer session = cluster.Connect(1);
    std::vector<sessions::HandleId> ids;
    for (int index = 0; index < 60; ++index) {
      const auto file = cluster.simulation.RunTask(cluster.Open(*session, fmt::to_string(index)));
      ids.push_back(file.value().handle_id);
    }
    cluster.simulation.RunFor(3100ms);
    for (const sessions::HandleId id : ids)
      ASSERT_EQ(cluster.ChangeLock(*session, id, kImmediateLock), Status::kSuccess);
    cluster.WaitForStart(has_late_nodes ? 70s : 3100ms);
    for (const int node : victims) cluster.daemons[node]->GetProcess().Pause();
    for (const int node : victims) {
      cluster.Kill(node);
      cluster.WaitForDeath(node);
      cluster.simulation.RunFor(30ms);
    }
    session = cluster.Connect(4);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ASSERT_TRUE(cluster.simulation.RunTask(session->GetDurableOpener().Reconnect(
          kCrashedTreeId, fmt::to_string(index), {.handle_id = ids[index]})))
          << index;
      EXPECT_EQ(cluster.ChangeLock(*session, ids[index], kUnlock), Status::kSuccess);
    }
  } while (std::ranges::next_permutation(victims).found);
}

// An expected failure; see journal/bugs/silent-node-leaves-one-backup.md.
TEST(SeveralCrashesTest, IdleHandlesSurviveTwoCrashesBesideASilentNode) {
  // Of four nodes, 3 becomes silent, and 1 and 2 fail `delay` later. Node 1 has the handles.
  const auto count_lost_handles = [](Duration delay) {
    PersistentCluster cluster(CreateCrashScenario());
    sessions::SessionPointer session = cluster.Connect(1);
    std::vector<sessions::HandleId> ids;
    for (int index = 0; index < 60; ++index) {
      const auto file = cluster.simulation.RunTask(cluster.Open(*session, fmt::to_string(index)));
      ids.push_back(file.value().handle_id);
    }
    cluster.simulation.RunFor(4s);
    cluster.daemons[3]->GetProcess().Pause();
    cluster.simulation.RunFor(delay);
    for (const int node : {1, 2}) cluster.daemons[node]->GetProcess().Pause();
    for (const int node : {3, 2, 1}) {
      cluster.Kill(node);
      cluster.WaitForDeath(node);
      cluster.simulation.RunFor(30ms);
    }
    session = cluster.Connect(0);
    int lost_count = 0;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      lost_count += !cluster.simulation.RunTask(session->GetDurableOpener().Reconnect(
          kCrashedTreeId, fmt::to_string(index), {.handle_id = ids[index]}));
    }
    return lost_count;
  };
  ASSERT_EQ(count_lost_handles(0s), 0);
  const int lost_count = count_lost_handles(2s);
  RecordProperty("lost_count", lost_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

TEST(SeveralCrashesTest, NewHandlesSurviveOnlyWithTheirFirstBackup) {
  PersistentCluster cluster;
  sessions::SessionPointer session = cluster.Connect(1);
  auto& table = cluster.daemons[1]->GetNode().GetSessionManager().GetDurableService().GetTable();
  std::vector<std::pair<sessions::HandleId, NodeId>> backups;
  for (int index = 0; index < 20; ++index) {
    const auto file = cluster.simulation.RunTask(cluster.Open(*session, fmt::to_string(index)));
    backups.emplace_back(file.value().handle_id, table.Find(file->handle_id)->backup_nodes.at(0));
  }
  const NodeId victim = backups.front().second;
  cluster.Kill(1);
  cluster.Kill(ToInteger(victim));
  cluster.simulation.RunFor(1s);
  session = cluster.Connect(victim == NodeId{4} ? 3 : 4);
  for (std::size_t index = 0; index < backups.size(); ++index) {
    const auto file = cluster.simulation.RunTask(session->GetDurableOpener().Reconnect(
        kCrashedTreeId, fmt::to_string(index), {.handle_id = backups[index].first}));
    EXPECT_EQ(file ? Status::kSuccess : file.error(),
              backups[index].second == victim ? Status::kObjectNameNotFound : Status::kSuccess);
  }
}

// The rejoin takes some buckets back from the nodes with the orphans, which then cannot know that
// the other client's opens have ended the guards.
TEST(CrashedHandleTest, ReconnectionBesideAConflictingOpenFailsAtOnce) {
  PersistentCluster cluster(CreateCrashScenario(3));
  sessions::SessionPointer session = cluster.Connect(1);
  std::vector<sessions::ReconnectRequest> requests;
  for (char index = 0; index < 20; ++index) {
    const records::LeaseRequest lease{.key = records::LeaseKey{.client = {index}},
                                      .caching = Caching::kAll};
    const auto file = cluster.simulation.RunTask(
        session->GetDurableOpener().Open(kCrashedTreeId, fmt::to_string(requests.size()),
                                         {.access = AccessMask::kReadData,
                                          .share = locking::Access::kAll,
                                          .disposition = files::Disposition::kOpenIf,
                                          .lease = &lease},
                                         {}));
    ASSERT_EQ(file.value().lease.value().caching, Caching::kAll);
    requests.push_back({.handle_id = file->handle_id, .lease_key = lease.key});
  }
  cluster.simulation.RunFor(1s);
  cluster.daemons[1]->Kill();
  cluster.simulation.RunFor(10s);
  session = cluster.Connect(2);
  const sessions::SessionPointer other = cluster.Connect(2);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const std::string path = fmt::to_string(index);
    ASSERT_TRUE(cluster.simulation.RunTask(cluster.Open(*other, path)));
    Future file(session->GetDurableOpener().Reconnect(kCrashedTreeId, path, requests[index]));
    EXPECT_TRUE(cluster.simulation.RunUntil([&] { return file.IsReady(); }, 1s)) << index;
    ASSERT_TRUE(cluster.simulation.RunUntil([&] { return file.IsReady(); }, 40s));
    EXPECT_EQ(file.GetResult().error(), Status::kObjectNameNotFound);
  }
}

constexpr AccessMask kDocumentAccess =
    AccessMask::kReadData | AccessMask::kWriteData | AccessMask::kDelete;
constexpr int kDocumentCount = 20;  // So that each node is the master of some.

// Node 1 has the owner's handles, and crashes. The owner reconnects them through node 2.
class RestorationTest : public testing::Test {
 protected:
  struct Document {
    std::string path;
    sessions::ReconnectRequest request;
  };

  void StartCluster(Scenario scenario = CreateCrashScenario(6)) {
    cluster.emplace(std::move(scenario));
    owner = cluster->Connect(1);
  }

  template <typename Value>
  Value RunTask(Task<Value> task) {
    return cluster->simulation.RunTask(std::move(task));
  }

  Document OpenDocument(int index, Parameters parameters,
                        locking::Access share = locking::Access::kAll) {
    return OpenFile(fmt::to_string(index), index, parameters, kDocumentAccess, share);
  }

  // Each `index` is another client.
  Document OpenFile(const std::string& path, int index, Parameters parameters, AccessMask access,
                    locking::Access share = locking::Access::kAll) {
    const records::LeaseRequest lease{
        .key = records::LeaseKey{.client = {static_cast<char>(index)}},
        .caching = parameters.caching};
    const bool has_lease = parameters.caching != Caching::kNone;
    const auto file =
        RunTask(owner->GetDurableOpener().Open(kCrashedTreeId, path,
                                               {.access = access,
                                                .share = share,
                                                .disposition = files::Disposition::kOpenIf,
                                                .lease = has_lease ? &lease : nullptr},
                                               {.is_persistent = parameters.is_persistent}));
    return {
        path,
        {.handle_id = file.value().handle_id, .lease_key = has_lease ? lease.key : std::nullopt}};
  }

  sessions::HandleId OpenPlainHandle(sessions::Session& session, const std::string& path) {
    return RunTask(session.GetOpener().Open(
                       kCrashedTreeId, path,
                       {.access = kDocumentAccess, .disposition = files::Disposition::kOpenIf}))
        .value()
        .handle_id;
  }

  void CrashOwnersNode() {
    cluster->Kill(1);
    cluster->WaitForDeath(1);
    owner = cluster->Connect(2);
  }

  Status Reconnect(const Document& document) {
    const auto file = RunTask(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    return file ? Status::kSuccess : file.error();
  }

  std::optional<PersistentCluster> cluster;
  sessions::SessionPointer owner;
  std::vector<Document> documents;
};

TEST_F(RestorationTest, RefusedLockInProgressIsNotInTheBackup) {
  StartCluster();
  const sessions::SessionPointer colleague = cluster->Connect(0);
  for (int index = 0; index < kDocumentCount; ++index) {
    const sessions::HandleId id = OpenPlainHandle(*colleague, fmt::to_string(index));
    documents.push_back(OpenDocument(index, {false, Caching::kRead | Caching::kHandle}));
    ASSERT_EQ(cluster->ChangeLock(*colleague, id, kImmediateLock), Status::kSuccess);
  }
  const LockElement element{{0, 1}, kImmediateLock};
  const auto poll_lock = [](sessions::Session& session, sessions::HandleId id,
                            const LockElement& lock) -> Task<bool> {
    while (!co_await session.GetLocks().ChangeLocks(id, {&lock, 1}, {}, {})) {
    }
    co_return true;
  };
  const sessions::SessionPointer poller = owner;
  std::deque<Future<bool>> polls;
  for (const Document& document : documents)
    polls.emplace_back(poll_lock(*poller, document.request.handle_id, element));
  cluster->simulation.RunFor(50ms);
  CrashOwnersNode();
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, RefusalsThatWrapTheSequenceNumberMakeNoReplay) {
  constexpr std::uint32_t kNumberCount = 16;
  StartCluster();
  const Document document = OpenDocument(0, {.is_persistent = true});
  std::uint32_t request_count = 0;
  const auto change_lock = [&](std::uint32_t flags) {
    const LockElement element{{0, 1}, flags};
    const auto version = RunTask(owner->GetLocks().ChangeLocks(
        document.request.handle_id, {&element, 1}, {}, {1, request_count++ % kNumberCount}));
    return version ? Status::kSuccess : version.error();
  };
  ASSERT_EQ(change_lock(kImmediateLock), Status::kSuccess);
  ASSERT_EQ(change_lock(kUnlock), Status::kSuccess);
  const sessions::SessionPointer colleague = cluster->Connect(0);
  const sessions::HandleId id = OpenPlainHandle(*colleague, document.path);
  ASSERT_EQ(cluster->ChangeLock(*colleague, id, kImmediateLock), Status::kSuccess);
  const std::uint64_t backup_count = cluster->GetCount("durable.backups");
  for (std::uint32_t count = 1; count < kNumberCount; ++count)
    ASSERT_EQ(change_lock(kImmediateLock), Status::kLockNotGranted);
  EXPECT_LE(cluster->GetCount("durable.backups"), backup_count + 1);
  CrashOwnersNode();
  ASSERT_EQ(Reconnect(document), Status::kSuccess);
  EXPECT_EQ(change_lock(kImmediateLock), Status::kLockNotGranted);
}

TEST_F(RestorationTest, FlushLetsAnExclusiveHandleSurviveOnNetworkStorage) {
  Scenario scenario = CreateCrashScenario();
  scenario.has_network_storage = true;
  scenario.node_options.membership.fencing_method = membership::FencingMethod::kCommand;
  StartCluster(scenario);
  for (const bool is_flushed : {false, true}) {
    documents.push_back(OpenDocument(is_flushed, {false, Caching::kAll}, locking::Access::kNone));
    const sessions::HandleId id = documents.back().request.handle_id;
    sessions::FileOperations& operations = owner->GetOperations();
    ASSERT_EQ(RunTask(operations.CallOnHandle(id, &files::FileService::SetSize, 10)),
              Status::kSuccess);
    if (is_flushed) {
      ASSERT_EQ(RunTask(operations.CallOnHandle(id, &files::FileService::Flush)), Status::kSuccess);
    }
  }
  CrashOwnersNode();
  EXPECT_EQ(Reconnect(documents[0]), Status::kObjectNameNotFound);
  EXPECT_EQ(Reconnect(documents[1]), Status::kSuccess);
}

TEST_F(RestorationTest, HandleSurvivesACrashDuringARenameThroughAnotherHandle) {
  for (Duration delay{}; delay < 40ms; delay += 2ms) {
    SCOPED_TRACE(fmt::format("delay={}ms", delay / 1ms));
    StartCluster(CreateCrashScenario());
    const Document document = OpenDocument(0, {.is_persistent = true});
    {
      const sessions::SessionPointer renamer = owner;
      const Future rename(renamer->GetOperations().AddName(OpenPlainHandle(*renamer, document.path),
                                                           {.path = "renamed"}));
      cluster->simulation.RunFor(delay);
      CrashOwnersNode();
      EXPECT_EQ(Reconnect(document), Status::kSuccess);
    }
    owner = nullptr;
  }
}

TEST_F(RestorationTest, HandleSurvivesACrashAtAnyStepOfAnotherClientsRename) {
  // The last delay lets the rename end, and the first lets it start after the death.
  for (Duration delay{}; delay < 60ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("delay={}ms", delay / 1ms));
    owner = nullptr;
    documents.clear();
    StartCluster(CreateCrashScenario());
    for (int index = 0; index < 24; ++index)
      documents.push_back(OpenDocument(index, {.is_persistent = true}));
    const sessions::SessionPointer renamer = cluster->Connect(delay / 1ms % 2 == 0 ? 0 : 3);
    std::deque<std::string> paths;
    std::deque<Future<Status>> renames;
    for (const Document& document : documents) {
      renames.emplace_back(renamer->GetOperations().AddName(
          kCrashedTreeId, document.path, {.path = paths.emplace_back(document.path + ".new")}));
    }
    cluster->simulation.RunFor(delay);
    CrashOwnersNode();
    cluster->simulation.RunFor(1s);
    for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
    cluster->simulation.RunFor(1s);  // An enforced guard delays a rename.
    for (Future<Status>& rename : renames) EXPECT_EQ(rename.GetResult(), Status::kSuccess);
  }
}

TEST_F(RestorationTest, OrphanFollowsRenamesAfterTheCrash) {
  StartCluster(CreateCrashScenario());
  for (int index = 0; index < kDocumentCount; ++index)
    documents.push_back(OpenDocument(index, {false, Caching::kRead | Caching::kHandle}));
  cluster->simulation.RunFor(100ms);
  cluster->DelayRestart(1, 20s);
  cluster->daemons[1]->Kill();
  cluster->WaitForDeath(1);
  owner = cluster->Connect(2);
  const sessions::SessionPointer renamer = cluster->Connect(0);
  for (const Document& document : documents) {
    for (std::string path = document.path; path.size() < 12; path += "x") {
      ASSERT_EQ(RunTask(renamer->GetOperations().AddName(kCrashedTreeId, path, {path + "x"})),
                Status::kSuccess);
    }
  }
  ASSERT_TRUE(cluster->simulation.RunUntil([this] { return cluster->HasAdmitted(1); }, 30s));
  cluster->simulation.RunFor(100ms);  // Some guards have moved to that node.
  for (const Document& document : documents) {
    const auto file = RunTask(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    ASSERT_TRUE(file);
    EXPECT_EQ(file->lease.value().caching, Caching::kNone);
  }
}

TEST_F(RestorationTest, HandleSurvivesACrashAfterAnotherClientsCancelledDeletion) {
  StartCluster();
  const Document document = OpenDocument(0, {true, Caching::kRead | Caching::kHandle});
  const sessions::SessionPointer colleague = cluster->Connect(0);
  const sessions::HandleId id = OpenPlainHandle(*colleague, document.path);
  Future deletion(colleague->GetOperations().SetDeletePending(id, true));
  cluster->simulation.RunFor(100ms);
  ASSERT_TRUE(
      owner->GetClientCaches().AcknowledgeBreak(*document.request.lease_key, Caching::kRead));
  cluster->simulation.RunFor(100ms);
  ASSERT_EQ(deletion.GetResult(), Status::kSuccess);
  ASSERT_EQ(RunTask(colleague->GetOperations().SetDeletePending(id, false)), Status::kSuccess);
  CrashOwnersNode();
  EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, OnlyTheDeletionOfItsOwnLinkEndsAnOrphan) {
  StartCluster();
  const sessions::SessionPointer colleague = cluster->Connect(0);
  sessions::FileOperations& operations = colleague->GetOperations();
  for (int index = 0; index < 2; ++index) {
    const Document& document = documents.emplace_back(OpenDocument(index, {.is_persistent = true}));
    ASSERT_EQ(RunTask(operations.AddName(kCrashedTreeId, document.path,
                                         {.path = document.path + ".link", .is_link = true})),
              Status::kSuccess);
  }
  CrashOwnersNode();
  ASSERT_EQ(RunTask(operations.DeletePath(kCrashedTreeId, "0.link")), Status::kSuccess);
  ASSERT_EQ(RunTask(operations.DeletePath(kCrashedTreeId, "1")), Status::kSuccess);
  EXPECT_EQ(cluster->GetCount("durable.lost.conflict"), 1);
  EXPECT_EQ(Reconnect(documents[0]), Status::kSuccess);
  EXPECT_EQ(Reconnect(documents[1]), Status::kObjectNameNotFound);
}

TEST_F(RestorationTest, HandleSurvivesACrashDuringAnOpenThatAsksForWriteCaching) {
  int answered_count = 0;
  for (Duration delay{}; delay < 16ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("delay={}ms", delay / 1ms));
    owner = nullptr;
    StartCluster(CreateCrashScenario());
    const Document document = OpenDocument(0, {false, Caching::kRead | Caching::kHandle});
    cluster->simulation.RunFor(100ms);
    const records::LeaseRequest lease{.key = document.request.lease_key, .caching = Caching::kAll};
    const sessions::SessionPointer session = owner;
    Future second(session->GetOpener().Open(kCrashedTreeId, document.path,
                                            {.access = kDocumentAccess, .lease = &lease}));
    cluster->simulation.RunFor(delay);
    cluster->daemons[1]->GetProcess().Pause();
    cluster->simulation.RunFor(10ms);
    CrashOwnersNode();
    const auto file = RunTask(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    ASSERT_TRUE(file);
    if (!second.IsReady()) continue;
    EXPECT_EQ(second.GetResult().value().lease.value().caching, Caching::kAll);
    EXPECT_EQ(file->lease.value().caching, Caching::kAll);
    ++answered_count;
  }
  EXPECT_GT(answered_count, 0);
}

TEST_F(RestorationTest, ReplayOfAPersistentOpenAwaitsItsBackup) {
  StartCluster();
  auto& table = cluster->daemons[1]->GetNode().GetSessionManager().GetDurableService().GetTable();
  Future original(cluster->Open(*owner, "file"));
  ASSERT_TRUE(cluster->simulation.RunUntil([&] { return !table.IsEmpty(); }, 1s));
  const NodeId backup_node = table.Find(table.ListHandleIds().front())->backup_nodes.at(0);
  cluster->simulation.GetNetwork().HoldLink(backup_node, NodeId{1});
  const auto replay_open = [this] {
    return RunTask(owner->GetDurableOpener().Open(
        kCrashedTreeId, "file", {},
        {.create_id = "filefalse", .is_replay = true, .is_persistent = true}));
  };
  EXPECT_EQ(replay_open(), Fail(Status::kRetry));
  cluster->simulation.GetNetwork().ReleaseLink(backup_node, NodeId{1});
  ASSERT_TRUE(cluster->simulation.RunUntil([&] { return original.IsReady(); }, 1s));
  EXPECT_EQ(replay_open().value().handle_id, original.GetResult().value().handle_id);
}

// Some moves await node 4, which is to keep a backup for their destination, when the breaks arrive.
TEST_F(RestorationTest, BreakDuringTheMoveOfADisconnectedHandleKeepsItsBackup) {
  StartCluster(CreateCrashScenario(5));
  const sessions::SessionPointer writer = cluster->Connect(0);
  std::vector<sessions::HandleId> writer_ids;
  for (int index = 0; index < 3 * kDocumentCount; ++index) {
    writer_ids.push_back(OpenPlainHandle(*writer, fmt::to_string(index)));
    documents.push_back(OpenDocument(index, {true, Caching::kRead | Caching::kHandle}));
  }
  cluster->daemons[1]->GetNode().GetSessionManager().AbandonSession(*owner);
  const sessions::SessionPointer session = cluster->Connect(2);
  cluster->simulation.RunFor(100ms);
  cluster->simulation.GetNetwork().HoldLink(NodeId{4}, NodeId{1});
  std::deque<Future<Result<sessions::OpenedFile>>> files;
  for (const Document& document : documents) {
    files.emplace_back(
        session->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
  }
  cluster->simulation.RunFor(150ms);
  std::deque<Future<Status>> changes;
  for (const sessions::HandleId id : writer_ids)
    changes.emplace_back(writer->GetOperations().CallOnHandle(id, &files::FileService::SetSize, 1));
  cluster->simulation.RunFor(50ms);
  CrashOwnersNode();
  cluster->simulation.RunFor(2s);
  for (auto& file : files) EXPECT_TRUE(file.GetResult());
}

TEST_F(RestorationTest, CloseOfARestoredHandleSyncsItsAttributes) {
  StartCluster();
  const Document document =
      OpenFile("file", 0, {.is_persistent = true}, AccessMask::kWriteAttributes);
  ASSERT_EQ(RunTask(owner->GetOperations().CallOnHandle(
                document.request.handle_id, &files::FileService::SetAttributes,
                files::AttributeUpdate{.modification_time = FileTime()})),
            Status::kSuccess);
  CrashOwnersNode();
  int sync_count = 0;
  const auto counter = cluster->simulation.StallStorage([&](const FileCall& call) {
    sync_count += int{call.path.ends_with("/file") && call.operation == FileOperation::kSync};
    return false;
  });
  ASSERT_EQ(Reconnect(document), Status::kSuccess);
  ASSERT_EQ(RunTask(owner->GetCloser().Close(document.request.handle_id)), Status::kSuccess);
  cluster->simulation.EndStall(counter);
  EXPECT_GT(sync_count, 0);
}

// Random requests cross kMaxResentLockCount in both directions, beside a request that waits.
TEST_F(RestorationTest, HandleWithManyLocksIsRestoredWithExactlyThose) {
  constexpr std::uint64_t kOffsetCount = 600;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    owner = nullptr;
    StartCluster(CreateCrashScenario());
    Random random(seed);
    const sessions::SessionPointer colleague = cluster->Connect(0);
    const sessions::HandleId colleague_id = OpenPlainHandle(*colleague, "0");
    const Document document = OpenDocument(0, {seed % 2 == 0, Caching::kRead | Caching::kHandle});
    const LockElement foreign{{kOffsetCount, 1}, LockElement::kExclusive};
    ASSERT_TRUE(RunTask(colleague->GetLocks().ChangeLocks(colleague_id, {&foreign, 1})));
    const sessions::SessionPointer session = owner;
    std::optional<Future<Result<Version>>> waiter;
    if (seed % 4 >= 2) {
      waiter.emplace(session->GetLocks().ChangeLocks(
          document.request.handle_id, {&foreign, 1},
          sessions::WaitOptions{sessions::RequestId{1}, std::nullopt, [] {}}));
    }
    std::uint32_t request_count = 0;
    const auto change_lock = [&](std::uint64_t offset, std::uint32_t flags) {
      const LockElement element{{offset, 1}, flags};
      ++request_count;
      return RunTask(owner->GetLocks().ChangeLocks(document.request.handle_id, {&element, 1}, {},
                                                   {1 + request_count % 3, request_count % 16}))
          .has_value();
    };
    constexpr std::uint32_t kSharedLock = LockElement::kShared | LockElement::kFailImmediately;
    std::vector<int> lock_counts(kOffsetCount);
    for (const double lock_probability : {0.9, 0.1, 0.1, 0.1, 0.9, 0.5}) {
      for (int count = 0; count < 500; ++count) {
        const std::uint64_t offset = random.DrawBelow(kOffsetCount);
        if (count % 50 == 0) {
          ASSERT_FALSE(change_lock(kOffsetCount, kImmediateLock));
        } else if (random.DrawBool(lock_probability)) {
          ASSERT_TRUE(change_lock(offset, kSharedLock));
          ++lock_counts[offset];
        } else if (lock_counts[offset] > 0 || count % 20 == 1) {
          ASSERT_EQ(change_lock(offset, kUnlock), lock_counts[offset] > 0);
          lock_counts[offset] -= int{lock_counts[offset] > 0};
        }
      }
      if (seed >= 4) cluster->simulation.RunFor(4s);  // It gets further backups.
    }
    ASSERT_TRUE(change_lock(0, kSharedLock));
    ++lock_counts[0];
    EXPECT_GT(cluster->GetCount("durable.appended_lock_changes"), 500);
    CrashOwnersNode();
    ASSERT_EQ(Reconnect(document), Status::kSuccess);
    --request_count;  // The next request is a replay.
    EXPECT_TRUE(change_lock(0, kSharedLock));
    for (std::uint64_t offset = 0; offset < kOffsetCount; ++offset) {
      int released_count = 0;
      while (cluster->ChangeLock(*owner, document.request.handle_id, kUnlock, offset) ==
             Status::kSuccess) {
        ++released_count;
      }
      ASSERT_EQ(released_count, lock_counts[offset]) << offset;
    }
  }
}

TEST_F(RestorationTest, StopBesideASilentNodeKeepsThatNodesHandles) {
  StartCluster();
  for (int index = 0; index < kDocumentCount; ++index)
    documents.push_back(OpenDocument(index, {.is_persistent = true}));
  const int master = ToInteger(cluster->daemons[0]->GetNode().GetView().recovery_master);
  const int stopped_node = master == 3 ? 4 : 3;
  cluster->DelayRestart(1);
  cluster->daemons[1]->GetProcess().Pause();
  sessions::SessionManager& manager = cluster->daemons[stopped_node]->GetNode().GetSessionManager();
  RunTask(manager.HandOverDurableHandles({NodeId{0}}, /*is_stopping=*/true));
  cluster->Kill(stopped_node);
  cluster->WaitForDeath(1);
  owner = cluster->Connect(2);
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, WriteBetweenTheReconnectionsOfOneLeaseEndsNoHandle) {
  StartCluster();
  for (int count = 0; count < 2; ++count)
    documents.push_back(OpenDocument(0, {false, Caching::kRead | Caching::kHandle}));
  cluster->simulation.RunFor(100ms);
  CrashOwnersNode();
  ASSERT_EQ(Reconnect(documents[0]), Status::kSuccess);
  const sessions::SessionPointer writer = cluster->Connect(0);
  ASSERT_EQ(RunTask(writer->GetOperations().CallOnHandle(OpenPlainHandle(*writer, "0"),
                                                         &files::FileService::SetSize, 1)),
            Status::kSuccess);
  ASSERT_TRUE(
      owner->GetClientCaches().AcknowledgeBreak(*documents[0].request.lease_key, Caching::kNone));
  cluster->simulation.RunFor(100ms);
  EXPECT_EQ(Reconnect(documents[1]), Status::kSuccess);
}

// Only about one random seed in 1,000 has a conflict between an orphan's fetch and its adoption.
TEST_F(RestorationTest, ConflictAtAnyStepOfARestorationHasOneWinner) {
  StartCluster();
  for (int index = 0; index < 200; ++index) {
    documents.push_back(
        OpenDocument(index, {false, Caching::kRead | Caching::kHandle}, locking::Access::kRead));
  }
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  const sessions::SessionPointer colleague = cluster->Connect(0);
  const files::OpenOptions options{.access = kDocumentAccess, .share = locking::Access::kAll};
  int restored_count = 0;
  for (Duration delay{}; const Document& document : documents) {
    SCOPED_TRACE(fmt::format("delay={}us", delay / 1us));
    Future reconnection(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    cluster->simulation.RunFor(std::exchange(delay, delay + 50us));
    Future open(colleague->GetOpener().Open(kCrashedTreeId, document.path, options));
    cluster->simulation.RunFor(100ms);
    const bool is_restored = reconnection.GetResult().has_value();
    if (is_restored) {
      ++restored_count;
      std::ignore =
          owner->GetClientCaches().AcknowledgeBreak(*document.request.lease_key, Caching::kRead);
      cluster->simulation.RunFor(100ms);
    }
    ASSERT_NE(open.GetResult().has_value(), is_restored);
    EXPECT_EQ((is_restored ? open : reconnection).GetResult().error(),
              is_restored ? Status::kSharingViolation : Status::kObjectNameNotFound);
  }
  EXPECT_GT(restored_count, 0);
  EXPECT_GT(cluster->GetCount("durable.not_restored"), 0);
}

// An expected failure; see journal/bugs/restoration-loses-guard.md.
TEST_F(RestorationTest, HandlesAreRestoredWhileTheirMasterIsSuspected) {
  StartCluster();
  for (int index = 0; index < 200; ++index)
    documents.push_back(OpenDocument(index, {.is_persistent = true}));
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  cluster->simulation.RunFor(100ms);
  std::deque<Future<Result<sessions::OpenedFile>>> files;
  for (const Document& document : documents) {
    files.emplace_back(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    cluster->simulation.RunFor(100us);
  }
  cluster->daemons[2]->GetNode().HandleSuspicion({cluster->daemons[3]->GetProcess().GetMember()});
  cluster->daemons[2]->GetNode().HandleSuspicion({});
  cluster->simulation.RunFor(2s);
  const auto lost_count =
      std::ranges::count_if(files, [](auto& file) { return !file.GetResult(); });
  RecordProperty("lost_count", static_cast<int>(lost_count));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// An expected failure; see journal/bugs/restoration-loses-guard.md.
TEST_F(RestorationTest, PersistentHandleSurvivesARenameOfItsDirectory) {
  StartCluster();
  const sessions::SessionPointer colleague = cluster->Connect(0);
  ASSERT_EQ(RunTask(colleague->GetOperations().CreateDirectory(kCrashedTreeId, "plans")),
            Status::kSuccess);
  const Document document = OpenFile("plans/file", 0, {.is_persistent = true}, kDocumentAccess);
  CrashOwnersNode();
  const Future rename(colleague->GetOperations().AddName(kCrashedTreeId, "plans", {"renamed"}));
  cluster->simulation.RunFor(1s);
  const Status status = Reconnect(document);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, Status::kSuccess), "status");
}

TEST_F(RestorationTest, OrphanOutlastsAStorageOutage) {
  StartCluster();
  const Document document = OpenDocument(0, {.is_persistent = true});
  CrashOwnersNode();
  const auto stall = cluster->simulation.StallStorage();
  cluster->simulation.RunFor(sessions::kDefaultDurableTimeout + 15s);
  cluster->simulation.EndStall(stall);
  cluster->simulation.RunFor(5s);
  EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, OrphansExpireOnlyAfterTheReconnectionsHaveEnded) {
  StartCluster(CreateCrashScenario(3));
  for (int index = 0; index < 200; ++index)
    documents.push_back(OpenDocument(index, {.is_persistent = true}));
  CrashOwnersNode();
  for (const Document& document : std::span(documents).subspan(1)) {
    ASSERT_EQ(Reconnect(document), Status::kSuccess);
    cluster->simulation.RunFor(500ms);
  }
  cluster->simulation.RunFor(11s);
  EXPECT_EQ(Reconnect(documents.front()), Status::kObjectNameNotFound);
  EXPECT_EQ(cluster->GetCount("durable.lost.timeout"), 1);
}

TEST_F(RestorationTest, EachEndIsCountedOnceWithItsCause) {
  StartCluster();
  sessions::SessionManager& manager = cluster->daemons[1]->GetNode().GetSessionManager();
  const auto open_document = [this](int index) {
    owner = cluster->Connect(1);
    return OpenDocument(index, {false, Caching::kAll}, locking::Access::kRead);
  };
  const auto open_writer = [this](int index) {
    const sessions::SessionPointer colleague = cluster->Connect(0);
    EXPECT_TRUE(RunTask(colleague->GetOpener().Open(kCrashedTreeId, fmt::to_string(index),
                                                    {.access = AccessMask::kWriteData})));
  };
  const sessions::HandleId id = open_document(0).request.handle_id;
  ASSERT_EQ(RunTask(owner->GetCloser().Close(id)), Status::kSuccess);
  open_document(1);
  ASSERT_EQ(RunTask(owner->GetCloser().CloseTree(kCrashedTreeId)), Status::kSuccess);
  open_document(2);
  ASSERT_EQ(RunTask(manager.ForceCloseSession(owner->GetId())), Status::kSuccess);
  open_document(3);
  manager.AbandonSession(*owner);
  open_writer(3);
  open_document(4);
  manager.AbandonSession(*owner);
  const sessions::HandleId deleting_id = open_document(5).request.handle_id;
  ASSERT_EQ(RunTask(owner->GetOperations().SetDeletePending(deleting_id, true)), Status::kSuccess);
  manager.AbandonSession(*owner);
  cluster->simulation.RunFor(sessions::kDefaultDurableTimeout + 1s);
  for (const int index : {6, 7}) open_document(index);
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  open_writer(6);
  cluster->simulation.RunFor(sessions::kDefaultDurableTimeout + 15s);
  auto counts = cluster->GetCounts();
  std::erase_if(counts, [](const auto& entry) {
    return entry.first != "durable.closed" && !entry.first.starts_with("durable.lost.");
  });
  EXPECT_EQ(counts, (decltype(counts){{"durable.closed", 2},
                                      {"durable.lost.administrator", 1},
                                      {"durable.lost.break", 1},
                                      {"durable.lost.conflict", 1},
                                      {"durable.lost.disconnection", 1},
                                      {"durable.lost.timeout", 2}}));
}

TEST_F(RestorationTest, IdleHandlesKeepThreeBackupsAfterAnotherNodesCrash) {
  StartCluster();
  for (int index = 0; index < 3 * kDocumentCount; ++index)
    documents.push_back(OpenDocument(index, {.is_persistent = true}));
  cluster->simulation.RunFor(4s);
  cluster->Kill(5);
  cluster->WaitForDeath(5);
  cluster->simulation.RunFor(500ms);
  for (const int node : {3, 4}) cluster->Kill(node);
  CrashOwnersNode();
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, LockThatWasGrantedInAMoveIsInTheBackupOnce) {
  StartCluster();
  const Document document = OpenDocument(0, {.is_persistent = true});
  const sessions::HandleId id = document.request.handle_id;
  const sessions::SessionPointer session = owner;
  sessions::LockRequests& locks = session->GetLocks();
  ASSERT_EQ(cluster->ChangeLock(*session, id, kImmediateLock), Status::kSuccess);
  // The move has left that grant without an answer, and the client first repeats another request.
  const sessions::RequestId granted_id{1};
  locks.ImportOutcome(granted_id, {.handle_id = id, .has_request = false, .outcome = Version()});
  const sessions::SessionPointer colleague = cluster->Connect(0);
  const sessions::HandleId colleague_id = OpenPlainHandle(*colleague, document.path);
  const LockElement held{{100, 1}, LockElement::kExclusive};
  ASSERT_TRUE(RunTask(colleague->GetLocks().ChangeLocks(colleague_id, {&held, 1})));
  const Future waiter(locks.ChangeLocks(
      id, {&held, 1}, sessions::WaitOptions{sessions::RequestId{2}, std::nullopt, [] {}}));
  const LockElement granted{{0, 1}, LockElement::kExclusive};
  ASSERT_TRUE(RunTask(locks.ChangeLocks(id, {&granted, 1}, sessions::WaitOptions{granted_id})));
  ASSERT_EQ(cluster->ChangeLock(*session, id, kUnlock), Status::kSuccess);
  CrashOwnersNode();
  EXPECT_EQ(Reconnect(document), Status::kSuccess);
  EXPECT_EQ(cluster->ChangeLock(*colleague, colleague_id, kImmediateLock), Status::kSuccess);
}

TEST_F(RestorationTest, SecondSharesHandleOfALeaseJoinsTheRestoredOne) {
  constexpr sessions::TreeId kSecondTreeId{2};
  Scenario scenario = CreateCrashScenario();
  scenario.node_options.bootstrap = {
      kUserName,
      kPassword,
      {{kShareName, std::string(kShareDirectory)}, {"second", std::string(kShareDirectory)}}};
  StartCluster(scenario);
  const Document first = OpenDocument(0, {false, Caching::kAll});
  ASSERT_EQ(RunTask(owner->GetTrees().Connect(kSecondTreeId, "second")), Status::kSuccess);
  const records::LeaseRequest lease{.key = first.request.lease_key, .caching = Caching::kAll};
  const auto second = RunTask(owner->GetDurableOpener().Open(
      kSecondTreeId, first.path, {.access = kDocumentAccess, .lease = &lease}, {}));
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  ASSERT_EQ(Reconnect(first), Status::kSuccess);
  ASSERT_EQ(RunTask(owner->GetTrees().Connect(kSecondTreeId, "second")), Status::kSuccess);
  const auto file = RunTask(owner->GetDurableOpener().Reconnect(
      kSecondTreeId, first.path, {.handle_id = second.value().handle_id, .lease_key = lease.key}));
  ASSERT_TRUE(file);
  EXPECT_EQ(file->lease.value().caching, Caching::kAll);
}

TEST_F(RestorationTest, ReconnectionWithAnUnknownOutcomeCanBeRepeated) {
  Scenario scenario = CreateCrashScenario();
  scenario.node_options.membership.fencing_method = membership::FencingMethod::kCommand;
  StartCluster(scenario);
  const Document document = OpenDocument(0, {.is_persistent = true});
  owner = cluster->Connect(2);
  cluster->FailFenceAgentFor(40s);
  cluster->Kill(1);
  EXPECT_EQ(Reconnect(document), Status::kRetry);
  EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, EnforcementCountsFromTheFailureOfTheLeaseRenewal) {
  StartCluster();
  const Document document = OpenDocument(0, {.is_persistent = true});
  ASSERT_EQ(cluster->ChangeLock(*owner, document.request.handle_id, kImmediateLock),
            Status::kSuccess);
  const sessions::SessionPointer standby = cluster->Connect(0);
  const sessions::HandleId id = OpenPlainHandle(*standby, document.path);
  const auto stall = cluster->simulation.StallStorage(NodeId{1});
  cluster->simulation.RunFor(10s);
  cluster->simulation.EndStall(stall);
  cluster->simulation.RunFor(2s);
  EXPECT_EQ(cluster->ChangeLock(*standby, id, kImmediateLock), Status::kLockNotGranted);
  cluster->simulation.RunFor(2900ms);
  EXPECT_EQ(cluster->ChangeLock(*standby, id, kImmediateLock), Status::kSuccess);
}

TEST_F(RestorationTest, EnforcementAfterAFailedLinkLastsAsLongAsTheReleaseTimeAllows) {
  StartCluster(CreateCrashScenario(3));
  const sessions::SessionPointer standby = cluster->Connect(0);
  std::vector<sessions::HandleId> standby_ids;
  for (int index = 0; index < kDocumentCount; ++index) {
    const Document document = OpenDocument(index, {.is_persistent = true});
    ASSERT_EQ(cluster->ChangeLock(*owner, document.request.handle_id, kImmediateLock),
              Status::kSuccess);
    standby_ids.push_back(OpenPlainHandle(*standby, document.path));
  }
  // Node 2 gets no heartbeat of the owner's node for 9 s before that node's eviction.
  const Duration failure_time = cluster->simulation.GetTime();
  cluster->simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{2});
  cluster->simulation.RunFor(6s);
  cluster->DelayRestart(1);
  cluster->daemons[1]->GetProcess().Pause();
  cluster->WaitForDeath(1);
  cluster->simulation.RunFor(failure_time + 14s - cluster->simulation.GetTime());
  for (const sessions::HandleId id : standby_ids)
    EXPECT_EQ(cluster->ChangeLock(*standby, id, kImmediateLock), Status::kLockNotGranted);
}

// The death follows the return at once, when the returned master is not yet active.
TEST_F(RestorationTest, IdleHandlesSurviveACrashBesideAPausedRecoveryMaster) {
  StartCluster(CreateCrashScenario());
  const int master = ToInteger(cluster->daemons[0]->GetNode().GetView().recovery_master);
  const int victim = (master + 1) % kNodeCount;
  owner = cluster->Connect(victim);
  for (int index = 0; index < kDocumentCount; ++index)
    documents.push_back(OpenDocument(index, {.is_persistent = true}));
  cluster->simulation.RunFor(4s);
  cluster->daemons[master]->GetProcess().Pause();
  cluster->simulation.RunFor(800ms);
  cluster->Kill(victim);
  cluster->simulation.RunFor(700ms);
  ASSERT_EQ(cluster->daemons[victim]->GetHistory().death_time, kNever);
  cluster->daemons[master]->GetProcess().Resume();
  cluster->WaitForDeath(victim);
  owner = cluster->Connect((master + 2) % kNodeCount);
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(RestorationTest, RestorationAsksOnlyTheFilesMaster) {
  StartCluster();
  for (int index = 0; index < kDocumentCount; ++index)
    documents.push_back(OpenDocument(index, {false, Caching::kAll}));
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  cluster->simulation.RunFor(100ms);
  // A wrong path costs only the request to all members.
  documents.front().path = documents.back().path;
  documents.front().request.lease_key.reset();
  EXPECT_EQ(Reconnect(documents.front()), Status::kObjectNameNotFound);
  EXPECT_EQ(cluster->GetCount("durable.locate_broadcasts"), 1);
  for (const Document& document : std::span(documents).subspan(1))
    EXPECT_EQ(Reconnect(document), Status::kSuccess);
  EXPECT_EQ(cluster->GetCount("durable.locate_broadcasts"), 1);
  EXPECT_EQ(cluster->GetCount("durable.restored"), kDocumentCount);
  // The masters were not told to remove their orphans.
  owner = cluster->Connect(3);
  for (const Document& document : std::span(documents).subspan(1))
    EXPECT_EQ(Reconnect(document), Status::kObjectNameNotFound);
  EXPECT_EQ(cluster->GetCount("durable.restored"), kDocumentCount);
}

TEST_F(RestorationTest, RestorationLooksItsFileUpOnce) {
  StartCluster();
  for (int index = 0; index < kDocumentCount; ++index) {
    const std::string path = fmt::format("{}.docx", index);
    cluster->simulation.GetVolume().WriteFile(GetStoragePath(path), "");
    documents.push_back(OpenFile(path, index, {false, Caching::kAll}, AccessMask::kReadData));
  }
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  cluster->simulation.RunFor(100ms);
  int call_count = 0;
  const auto counter = cluster->simulation.StallStorage([&](const FileCall& call) {
    call_count += int{call.path.ends_with(".docx") && call.operation != FileOperation::kClose};
    return false;
  });
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
  cluster->simulation.EndStall(counter);
  EXPECT_LE(call_count, 11 * kDocumentCount);
}

// The handles conflict with nothing, so their guards do not show that node 2 has adopted them.
TEST_F(RestorationTest, OrphanOfAnInterruptedMoveIsNotRestoredBesideItsCopy) {
  const auto start_reconnections = [this](sessions::Session& session, auto& files) {
    for (const Document& document : documents) {
      files.emplace_back(
          session.GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    }
  };
  for (Duration delay{}; delay < 24ms; delay += 1500us) {
    SCOPED_TRACE(fmt::format("delay={}us", delay / 1us));
    owner = nullptr;
    documents.clear();
    StartCluster();
    for (int index = 0; index < kDocumentCount; ++index) {
      documents.push_back(OpenDocument(index, {false, Caching::kRead | Caching::kHandle}));
    }
    cluster->daemons[1]->GetNode().GetSessionManager().AbandonSession(*owner);
    const std::array sessions{cluster->Connect(2), cluster->Connect(3)};
    cluster->simulation.RunFor(100ms);
    std::deque<Future<Result<sessions::OpenedFile>>> files;
    start_reconnections(*sessions[0], files);
    cluster->simulation.RunFor(delay);
    // Node 2 still answers heartbeats, but its removal of the orphans is late.
    const auto visit_links = [&](auto change) {
      for (const int node : {0, 3, 4, 5})
        (cluster->simulation.GetNetwork().*change)(NodeId{2}, static_cast<NodeId>(node));
    };
    visit_links(&Network::HoldLink);
    cluster->Kill(1);
    cluster->WaitForDeath(1);
    start_reconnections(*sessions[1], files);
    cluster->simulation.RunFor(1s);
    visit_links(&Network::ReleaseLink);
    cluster->simulation.RunFor(2s);
    for (std::size_t index = 0; index < documents.size(); ++index) {
      EXPECT_FALSE(files[index].GetResult() && files[documents.size() + index].GetResult())
          << index;
    }
  }
}

TEST_F(RestorationTest, HandlesOfOneFileShareRoundTripsAndVisitNoOtherGuard) {
  constexpr int kHandleCount = 200;
  constexpr int kMaxMessageDelayCount = 40;
  const Scenario scenario = CreateCrashScenario(6);
  StartCluster(scenario);
  for (int index = 0; index < kHandleCount; ++index) {
    documents.push_back(OpenFile("shared", index, {false, Caching::kRead | Caching::kHandle},
                                 AccessMask::kReadData));
  }
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  cluster->simulation.RunFor(100ms);
  const std::uint64_t visit_count = cluster->GetCount("durable.guard_visits");
  std::deque<Future<Result<sessions::OpenedFile>>> files;
  for (const Document& document : documents) {
    files.emplace_back(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
  }
  cluster->simulation.RunFor(kMaxMessageDelayCount * scenario.max_network_latency);
  for (auto& file : files) {
    ASSERT_TRUE(file.IsReady());
    EXPECT_EQ(file.GetResult().value().lease.value().caching, Caching::kRead | Caching::kHandle);
  }
  EXPECT_EQ(cluster->GetCount("durable.guard_visits"), visit_count);
}

// Each conflict concerns one guard of many, after others have been restored.
TEST_F(RestorationTest, ConflictsEndExactlyTheirGuardsOfASharedFile) {
  StartCluster();
  const auto open_reader = [this](int index, locking::Access share) {
    return OpenFile("shared", index, {false, Caching::kRead | Caching::kHandle},
                    AccessMask::kReadData, share);
  };
  for (int index = 0; index < kDocumentCount; ++index)
    documents.push_back(open_reader(index, locking::Access::kAll));
  const Document denying_reader = open_reader(kDocumentCount, locking::Access::kRead);
  cluster->simulation.RunFor(4s);
  CrashOwnersNode();
  ASSERT_EQ(Reconnect(documents.back()), Status::kSuccess);
  documents.pop_back();
  const sessions::SessionPointer writer = cluster->Connect(3);
  const sessions::HandleId id = OpenPlainHandle(*writer, "shared");
  ASSERT_EQ(cluster->ChangeLock(*writer, id, kImmediateLock), Status::kSuccess);
  ASSERT_EQ(RunTask(writer->GetCloser().Close(id)), Status::kSuccess);
  EXPECT_EQ(Reconnect(denying_reader), Status::kObjectNameNotFound);
  for (const Document& document : documents) {
    const auto file = RunTask(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
    EXPECT_EQ(file.value().lease.value().caching, Caching::kNone);
  }
}

// The join drops the answers to some steps of the restorations, which are then repeated.
TEST_F(RestorationTest, HandlesAreRestoredWhileTheirNodeRejoins) {
  const auto crash_node = [this] {
    owner = nullptr;
    documents.clear();
    StartCluster(CreateCrashScenario(3));
    for (int index = 0; index < 250; ++index)
      documents.push_back(OpenDocument(index, {false, Caching::kAll}));
    cluster->simulation.RunFor(100ms);
    cluster->daemons[1]->Kill();
  };
  crash_node();
  ASSERT_TRUE(cluster->simulation.RunUntil([this] { return cluster->HasAdmitted(1); }, 30s));
  const Duration join_time = cluster->simulation.GetTime();
  std::uint64_t lease_repetition_count = 0;
  std::uint64_t repetition_count = 0;
  for (int run = 0; run < 12; ++run) {
    SCOPED_TRACE(run);
    crash_node();  // It has the same schedule until its reconnections.
    owner = cluster->Connect(run % 2 * 2);
    cluster->simulation.RunFor(join_time - 30ms - run * 2ms - cluster->simulation.GetTime());
    std::deque<Future<Result<sessions::OpenedFile>>> files;
    for (const Document& document : documents) {
      files.emplace_back(
          owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
      cluster->simulation.RunFor(150us);
    }
    cluster->simulation.RunFor(1s);
    for (auto& file : files) {
      const auto restored = file.GetResult();
      ASSERT_TRUE(restored);
      EXPECT_EQ(restored->lease.value().caching, Caching::kAll);
    }
    lease_repetition_count += cluster->GetCount("durable.repeated_lease_adoptions");
    repetition_count += cluster->GetCount("durable.repeated_restorations");
    // The guards that have moved for a repetition restore nothing else.
    for (const Document& document : std::span(documents).first(50)) {
      ASSERT_EQ(RunTask(owner->GetCloser().Close(document.request.handle_id)), Status::kSuccess);
      EXPECT_EQ(Reconnect(document), Status::kObjectNameNotFound);
    }
  }
  EXPECT_GT(lease_repetition_count, 0);
  EXPECT_GT(repetition_count, 0);
}

// The join moves the guards that remain for a repetition, and each of those then ends.
TEST_F(RestorationTest, RestoredHandleIsNotCountedAsLostAfterAJoin) {
  StartCluster(CreateCrashScenario());
  for (int index = 0; index < kDocumentCount; ++index) {
    documents.push_back(
        OpenDocument(index, {false, Caching::kAll},
                     index % 2 == 0 ? locking::Access::kAll : locking::Access::kRead));
  }
  cluster->simulation.RunFor(100ms);
  cluster->daemons[1]->Kill();
  cluster->WaitForDeath(1);
  owner = cluster->Connect(2);
  std::deque<Future<Result<sessions::OpenedFile>>> files;
  for (const Document& document : documents) {
    files.emplace_back(
        owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
  }
  ASSERT_TRUE(cluster->simulation.RunUntil([this] { return cluster->HasAdmitted(1); }, 5s));
  cluster->simulation.RunFor(10s);
  for (auto& file : files) EXPECT_TRUE(file.GetResult());
  EXPECT_EQ(cluster->GetCount("durable.lost.timeout"), 0);
  EXPECT_EQ(cluster->GetCount("durable.lost.conflict"), 0);
}

TEST_F(RestorationTest, PersistentLocksPrecedeTheirWaitersWhileTheirNodeRejoins) {
  const LockElement waiting_lock{{0, 1}, LockElement::kExclusive};
  sessions::SessionPointer standby;
  std::deque<Future<Result<Version>>> waiters;
  const auto crash_node = [&] {
    waiters.clear();
    owner = standby = nullptr;
    documents.clear();
    StartCluster(CreateCrashScenario());
    standby = cluster->Connect(3);
    for (int index = 0; index < 250; ++index) {
      const Document& document =
          documents.emplace_back(OpenDocument(index, {.is_persistent = true}));
      ASSERT_EQ(cluster->ChangeLock(*owner, document.request.handle_id, kImmediateLock),
                Status::kSuccess);
      waiters.emplace_back(standby->GetLocks().ChangeLocks(
          OpenPlainHandle(*standby, document.path), {&waiting_lock, 1},
          sessions::WaitOptions{.request_id = static_cast<sessions::RequestId>(index + 1),
                                .on_queued = [] {}}));
    }
    cluster->simulation.RunFor(100ms);
    cluster->daemons[1]->Kill();
  };
  crash_node();
  ASSERT_TRUE(cluster->simulation.RunUntil([this] { return cluster->HasAdmitted(1); }, 30s));
  const Duration join_time = cluster->simulation.GetTime();
  std::ptrdiff_t granted_count = 0;
  for (int run = 0; run < 24; ++run) {
    crash_node();  // It has the same schedule until its reconnections.
    owner = cluster->Connect(run % 2 * 2);
    cluster->simulation.RunFor(join_time - 30ms - run * 1ms - cluster->simulation.GetTime());
    std::deque<Future<Result<sessions::OpenedFile>>> files;
    for (const Document& document : documents) {
      files.emplace_back(
          owner->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
      cluster->simulation.RunFor(100us);
    }
    cluster->simulation.RunFor(1s);
    granted_count += std::ranges::count_if(waiters, [](auto& waiter) { return waiter.IsReady(); });
    for (std::size_t index = 0; index < files.size(); ++index)
      EXPECT_NE(files[index].GetResult().has_value(), waiters[index].IsReady());
  }
  EXPECT_EQ(granted_count, 0);
}

// The owner locks its documents while kSilentNode has a backup without the lock of some.
class BackupBypassTest : public RestorationTest, public testing::WithParamInterface<Duration> {
 protected:
  static constexpr int kSilentNode = 4;

  // The parameter is the handles' age, which decides whether they have further backups.
  void SetUp() override {
    StartCluster(CreateCrashScenario(kSilentNode + 1));
    for (int index = 0; index < kDocumentCount; ++index)
      documents.push_back(OpenDocument(index, {false, Caching::kAll}));
    cluster->simulation.RunFor(GetParam());
  }

  void LockDocuments() {
    for (const Document& document : documents) {
      ASSERT_EQ(cluster->ChangeLock(*owner, document.request.handle_id, kImmediateLock),
                Status::kSuccess);
    }
    ASSERT_EQ(cluster->daemons[kSilentNode]->GetHistory().eviction_time, kNever);
  }

  void CutSilentNode() {
    for (std::uint16_t node = 0; node < kSilentNode; ++node) {
      cluster->simulation.GetNetwork().CutLink(NodeId{node}, NodeId{kSilentNode});
      cluster->simulation.GetNetwork().CutLink(NodeId{kSilentNode}, NodeId{node});
    }
  }

  // Expects that each of them has its lock.
  int CountRestoredHandles() {
    int restored_count = 0;
    for (const Document& document : documents) {
      if (Reconnect(document) != Status::kSuccess) continue;
      ++restored_count;
      EXPECT_EQ(cluster->ChangeLock(*owner, document.request.handle_id, kUnlock), Status::kSuccess);
    }
    return restored_count;
  }
};

TEST_P(BackupBypassTest, LocksPrecedeTheEvictionAndSurviveACrash) {
  cluster->DelayRestart(kSilentNode);
  cluster->daemons[kSilentNode]->GetProcess().Pause();
  LockDocuments();
  cluster->WaitForDeath(kSilentNode);
  CrashOwnersNode();
  EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
}

TEST_P(BackupBypassTest, ReturnedNodeHasTheChanges) {
  cluster->daemons[kSilentNode]->GetProcess().Pause();
  LockDocuments();
  cluster->daemons[kSilentNode]->GetProcess().Resume();
  cluster->simulation.RunFor(500ms);
  CrashOwnersNode();
  EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
}

TEST_P(BackupBypassTest, ReturnedNodeDiscardsBackupsWhoseChangesItHasMissed) {
  cluster->simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{kSilentNode});
  cluster->daemons[kSilentNode]->GetProcess().Pause();
  LockDocuments();
  cluster->DelayRestart(1);
  cluster->daemons[1]->GetProcess().Pause();
  cluster->daemons[kSilentNode]->GetProcess().Resume();
  cluster->WaitForDeath(1);
  owner = cluster->Connect(2);
  EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
}

TEST_P(BackupBypassTest, UnawareNodeHandsOutNoOrphan) {
  const sessions::SessionPointer session = cluster->Connect(kSilentNode);
  CutSilentNode();
  LockDocuments();
  CrashOwnersNode();
  node::Node& node = cluster->daemons[kSilentNode]->GetNode();
  ASSERT_TRUE(cluster->simulation.RunUntil([&] { return !node.GetView().HasNode(NodeId{1}); }, 1s));
  std::deque<Future<Result<sessions::OpenedFile>>> files;
  for (const Document& document : documents) {
    files.emplace_back(
        session->GetDurableOpener().Reconnect(kCrashedTreeId, document.path, document.request));
  }
  cluster->simulation.RunFor(500ms);
  EXPECT_FALSE(node.GetRecordManager().GetBackupBypass().IsConfirmed());
  for (const int other : {0, 2, 3}) cluster->Kill(other);
  for (auto& file : files) {
    ASSERT_TRUE(cluster->simulation.RunUntil([&] { return file.IsReady(); }, 9s));
    EXPECT_EQ(file.GetResult().error(), Status::kObjectNameNotFound);
  }
}

TEST_P(BackupBypassTest, SoleSurvivorRestoresNoOutdatedBackup) {
  CutSilentNode();
  LockDocuments();
  for (int node = 0; node < kSilentNode; ++node) cluster->Kill(node);
  for (int node = 0; node < kSilentNode; ++node) cluster->WaitForDeath(node);
  owner = cluster->Connect(kSilentNode);
  EXPECT_EQ(CountRestoredHandles(), 0);
}

INSTANTIATE_TEST_SUITE_P(Ages, BackupBypassTest, testing::Values(100ms, 4s));

// The owner's node crashes while the backups return to kSilentNode.
class RelocationTest : public BackupBypassTest {
 protected:
  void CrashAfterReturn(NodeId delayed_node) {
    StartReturn(delayed_node);
    CrashDuringReturn(delayed_node);
  }

  // kSilentNode hears nothing from `delayed_node` after its pause.
  void StartReturn(NodeId delayed_node) {
    cluster->daemons[kSilentNode]->GetProcess().Pause();
    LockDocuments();
    cluster->simulation.RunFor(500ms);
    cluster->simulation.GetNetwork().HoldLink(delayed_node, NodeId{kSilentNode});
    cluster->daemons[kSilentNode]->GetProcess().Resume();
    cluster->simulation.RunFor(200ms);
  }

  void CrashDuringReturn(NodeId delayed_node) {
    cluster->Kill(1);
    cluster->WaitForDeath(1);
    cluster->simulation.RunFor(300ms);
    cluster->simulation.GetNetwork().ReleaseLink(delayed_node, NodeId{kSilentNode});
    owner = cluster->Connect(2);
  }
};

TEST_P(RelocationTest, HandlesSurviveIfTheReturnedMasterLacksTheirBackups) {
  CrashAfterReturn(NodeId{1});
  EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
}

TEST_P(RelocationTest, HandlesSurviveIfTheReturnedMasterIsNotActive) {
  CrashAfterReturn(NodeId{3});
  EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
}

TEST_P(RelocationTest, HandlesSurviveAChangeAndACrashDuringAReturn) {
  StartReturn(NodeId{3});
  const sessions::SessionPointer session = owner;
  const LockElement element{{0, 1}, kUnlock};
  std::deque<Future<Result<Version>>> unlocks;
  for (const Document& document : documents) {
    unlocks.emplace_back(
        session->GetLocks().ChangeLocks(document.request.handle_id, {&element, 1}, {}, {}));
  }
  cluster->simulation.RunFor(20ms);
  CrashDuringReturn(NodeId{3});
  const auto lost_count = std::ranges::count_if(documents, [this](const Document& document) {
    return Reconnect(document) != Status::kSuccess;
  });
  EXPECT_EQ(lost_count, 0);
}

TEST_P(RelocationTest, HandlesSurviveACrashAtAnyTimeAfterAJoin) {
  for (Duration delay{}; delay < 40ms; delay += 2ms) {
    SCOPED_TRACE(delay.count());
    owner = nullptr;
    documents.clear();
    SetUp();
    LockDocuments();
    cluster->simulation.RunFor(GetParam());
    cluster->daemons[kSilentNode]->Kill();
    const auto has_member = [this] {
      return cluster->daemons[1]->GetNode().GetView().HasNode(NodeId{kSilentNode});
    };
    const Member previous = cluster->daemons[kSilentNode]->GetProcess().GetMember();
    ASSERT_TRUE(cluster->simulation.RunUntil(
        [&] {
          return has_member() && !cluster->daemons[1]->GetNode().GetView().HasMember(previous);
        },
        30s));
    cluster->simulation.RunFor(delay);
    CrashOwnersNode();
    EXPECT_EQ(CountRestoredHandles(), kDocumentCount);
  }
}

INSTANTIATE_TEST_SUITE_P(Ages, RelocationTest, testing::Values(100ms, 4s));

// The owner closes handles that deny writing, but its node crashes before it has the answers.
class UnansweredCloseTest : public RestorationTest {
 protected:
  void OpenDocuments(Duration idle_duration) {
    owner = nullptr;
    documents.clear();
    Scenario scenario = CreateCrashScenario();
    scenario.max_network_latency = 100us;  // So that the crash precedes any delayed batch.
    StartCluster(scenario);
    for (int index = 0; index < kDocumentCount; ++index) {
      cluster->simulation.GetVolume().WriteFile(GetStoragePath(fmt::to_string(index)), "");
      documents.push_back(
          OpenDocument(index, {false, Caching::kRead | Caching::kHandle}, locking::Access::kRead));
    }
    cluster->simulation.RunFor(idle_duration);
  }

  // Returns the number of handles that are restored although a writer on `writer_node` has opened
  // and closed their files.
  std::ptrdiff_t CountRestoredHandles(int writer_node) {
    const sessions::SessionPointer closer = owner;
    const sessions::SessionPointer writer = cluster->Connect(writer_node);
    std::deque<Future<Status>> closes;
    for (const Document& document : documents)
      closes.emplace_back(closer->GetCloser().Close(document.request.handle_id));
    cluster->simulation.RunFor(3ms);
    std::vector<Document> written_documents;
    const auto open_and_close = [&](Document document) -> Task<> {
      const auto file = co_await writer->GetOpener().Open(
          kCrashedTreeId, document.path,
          {.access = AccessMask::kWriteData, .disposition = files::Disposition::kOpen});
      if (file && co_await writer->GetCloser().Close(file->handle_id) == Status::kSuccess)
        written_documents.push_back(std::move(document));
    };
    std::deque<Future<void>> writes;
    for (const Document& document : documents) writes.emplace_back(open_and_close(document));
    cluster->simulation.RunFor(12ms);
    const std::vector<Document> conflicting_documents = written_documents;
    EXPECT_FALSE(conflicting_documents.empty());
    CrashOwnersNode();
    cluster->simulation.RunFor(1s);
    return std::ranges::count_if(conflicting_documents, [this](const Document& document) {
      return Reconnect(document) != Status::kObjectNameNotFound;
    });
  }
};

TEST_F(UnansweredCloseTest, HandleIsNotRestoredAfterAConflict) {
  for (const Duration idle_duration : {100ms, 4000ms}) {  // With one backup, and with three.
    OpenDocuments(idle_duration);
    EXPECT_EQ(CountRestoredHandles(/*writer_node=*/0), 0);
  }
}

// An expected failure; see journal/bugs/closed-handle-is-restored.md.
TEST_F(UnansweredCloseTest, HandleIsNotRestoredAfterAConflictBesideAFailedLink) {
  OpenDocuments(100ms);
  cluster->simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{3});
  cluster->simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{0});
  const auto restored_count = CountRestoredHandles(/*writer_node=*/1);
  RecordProperty("restored_count", static_cast<int>(restored_count));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restored_count, 0), "restored_count");
}

// Two handles of one directory lease, which have been disconnected for longer than a grace period.
class DisconnectedDirectoryTest : public RestorationTest {
 protected:
  void SetUp() override {
    StartCluster(CreateCrashScenario());
    const records::LeaseRequest lease{
        .key = records::LeaseKey(), .caching = Caching::kRead | Caching::kHandle, .epoch = 0};
    for (int count = 0; count < 2; ++count) {
      const auto file =
          RunTask(owner->GetDurableOpener().Open(kCrashedTreeId, kPath,
                                                 {.access = AccessMask::kReadData,
                                                  .share = locking::Access::kRead,
                                                  .disposition = files::Disposition::kOpenIf,
                                                  .kind = files::FileKind::kDirectory,
                                                  .lease = &lease},
                                                 {}));
      ASSERT_TRUE(file.value().durable_timeout);
      documents.push_back({kPath, {.handle_id = file->handle_id, .lease_key = lease.key}});
    }
    cluster->daemons[1]->GetNode().GetSessionManager().AbandonSession(*owner);
    cluster->simulation.RunFor(sessions::kGracePeriod + 1s);
    cluster->Kill(3);  // A change of the cluster leaves the lease only handle caching.
    cluster->WaitForDeath(3);
    cluster->simulation.RunFor(100ms);
  }

  void HandOverHandles() {
    sessions::SessionManager& manager = cluster->daemons[1]->GetNode().GetSessionManager();
    RunTask(manager.HandOverDurableHandles({NodeId{2}}, /*is_stopping=*/false));
    cluster->simulation.RunFor(1s);
    EXPECT_THAT(manager.GetDurableService().GetTable().ListHandleIds(), testing::IsEmpty());
  }

  bool OpenForDeletion() {
    const sessions::SessionPointer colleague = cluster->Connect(0);
    return RunTask(colleague->GetOpener().Open(
                       kCrashedTreeId, kPath,
                       {.access = AccessMask::kDelete, .disposition = files::Disposition::kOpen}))
        .has_value();
  }

  static constexpr const char* kPath = "directory";
};

TEST_F(DisconnectedDirectoryTest, SecondHandleReconnectsThroughAnotherNode) {
  owner = cluster->Connect(2);
  for (const Document& document : documents) {
    EXPECT_EQ(Reconnect(document), Status::kSuccess);
    cluster->simulation.RunFor(1s);
  }
}

TEST_F(DisconnectedDirectoryTest, HandlesOutlastADrain) {
  HandOverHandles();
  owner = cluster->Connect(0);
  for (const Document& document : documents) EXPECT_EQ(Reconnect(document), Status::kSuccess);
}

TEST_F(DisconnectedDirectoryTest, ConflictClosesTheHandlesAfterADrain) {
  HandOverHandles();
  EXPECT_TRUE(OpenForDeletion());
  owner = cluster->Connect(0);
  for (const Document& document : documents)
    EXPECT_EQ(Reconnect(document), Status::kObjectNameNotFound);
}

TEST_F(DisconnectedDirectoryTest, SecondHandleEndsAGracePeriodAfterTheFirstReconnection) {
  owner = cluster->Connect(1);
  ASSERT_EQ(Reconnect(documents[0]), Status::kSuccess);
  ASSERT_EQ(RunTask(owner->GetCloser().Close(documents[0].request.handle_id)), Status::kSuccess);
  cluster->simulation.RunFor(sessions::kGracePeriod - 1s);
  EXPECT_FALSE(OpenForDeletion());
  cluster->simulation.RunFor(2s);
  EXPECT_TRUE(OpenForDeletion());
}

// A client ignores a break that precedes the response to its create.
TEST(PersistentCreateTest, GrantsNoCachingThatWasBrokenBeforeItsResponse) {
  for (const int node_count : {1, 2}) {
    Scenario scenario = CreateCrashScenario(node_count);
    scenario.node_options.membership.needs_lease_confirmations = true;  // So the create waits.
    PersistentCluster cluster(scenario);
    const sessions::SessionPointer session = cluster.Connect(0);
    const auto writer = cluster.simulation.RunTask(cluster.Open(*session, "file")).value();
    const records::LeaseRequest lease{.key = records::LeaseKey(), .caching = Caching::kRead};
    Future reader(cluster.Open(*session, "file", &lease));
    bool is_break_delivered = false;
    cluster.on_break = [&] { is_break_delivered = reader.IsReady(); };
    auto& table = cluster.daemons[0]->GetNode().GetSessionManager().GetDurableService().GetTable();
    ASSERT_TRUE(cluster.simulation.RunUntil([&] { return table.ListHandleIds().size() == 2; }, 1s));
    const locking::RangeLock lock{{0, 1}, locking::RangeMode::kExclusive};
    records::LockService& locks = cluster.daemons[0]->GetNode().GetRecordManager().GetLockService();
    ASSERT_TRUE(
        cluster.simulation.RunTask(locks.Lock(*table.Find(writer.handle_id)->claim, {&lock, 1})));
    cluster.simulation.RunFor(1s);
    EXPECT_TRUE(is_break_delivered || reader.GetResult().value().lease->caching == Caching::kNone)
        << node_count;
  }
}

}  // namespace
}  // namespace godwit::simulation
