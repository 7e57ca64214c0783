#include "base/progress.h"
#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_grants.h"
#include "records/origin/claim_mover.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::Access;
using simulation::Future;

constexpr int kOrigin = 1;
constexpr std::uint64_t kOrphanId = 77;
constexpr locking::ShareMode kDenyWrite{Access::kAll, Access::kRead};
constexpr locking::ShareMode kReadOnly{Access::kRead, Access::kAll};
constexpr locking::RangeLock kUnrelatedLock{{100, 10}, locking::RangeMode::kExclusive};

class OrphanGuardTest : public RecordCluster {
 protected:
  void SetUp() override {
    needs_versions = false;
    StartCluster({.delegation_threshold = 1, .recall_penalty = 0});
  }

  // Opens the file on kOrigin with `locks`, and keeps a backup on `holder`.
  void OpenDurable(locking::ShareMode mode, Duration enforcement = {},
                   int holder = kLocationMaster) {
    const Handle handle = Open(kOrigin, mode);
    for (const locking::RangeLock& lock : locks)
      ASSERT_TRUE(simulation.RunTask(handle.service.Lock(handle.claim, {&lock, 1})));
    mode_ = mode;
    durable.emplace(handle);
    backup_.Clear();
    handle.service.GetClaimMover().ExportClaim(handle.claim, backup_);
    StoreBackup(holder, enforcement);
  }

  void StoreBackup(int holder, Duration enforcement = {},
                   const records::OrphanGuards::BackupLinks& links = {}) {
    records::OrphanGuards& guards = GetRecords(holder).GetOrphanGuards();
    guards.SetChangeHandler([=, this, &guards](std::span<const NodeId> dead_nodes) {
      if (std::ranges::count(dead_nodes, NodeId{kOrigin}) == 0) return;
      const Time now = GetScheduler(holder).GetTime();
      guards.AddGuard(key,
                      {.id = kOrphanId,
                       .mode = mode_,
                       .caching = caching,
                       .locks = locks,
                       .enforcement_end = now + enforcement,
                       .expiry_time = now + 60s,
                       .backup = "backup"},
                      links);
    });
  }

  // Has the origin give the next two nodes further copies.
  void StoreFurtherBackups() {
    const std::vector<int> nodes = RankSurvivors();
    StoreBackup(nodes[0], {},
                {.holders = {static_cast<NodeId>(nodes[1]), static_cast<NodeId>(nodes[2])}});
    const Incarnation anchor =
        GetRecords(kOrigin).GetBuckets().GetIncarnation(static_cast<NodeId>(nodes[0]));
    for (const int node : {nodes[1], nodes[2]}) StoreBackup(node, {}, {.anchors = {anchor}});
  }

  // Returns the key's masters after the origin's death, and after their own.
  std::vector<int> RankSurvivors() {
    std::vector<int> nodes;
    for (const NodeId node :
         GetRecords(2).GetOrphanGuards().ListBackupNodes(key, NodeId{kOrigin}, kNodeCount))
      nodes.push_back(ToInteger(node));
    return nodes;
  }

  void HoldLinksFrom(int sender) {
    for (int node = 0; node < kNodeCount; ++node) {
      if (node != sender) HoldLink(sender, node);
    }
  }

  // Returns true if the master lets the orphan's lease keep `caching`.
  bool CanRestoreCaching(int master) {
    records::wire::Operation operation;
    auto& request = *operation.mutable_acquire_caching();
    request.set_id(ToInteger(Open(master, {}).claim.open.id) + 1000);
    request.set_caching(ToInteger(caching));
    request.set_is_adoption(true);
    request.add_orphan_ids(kOrphanId);
    std::optional<std::uint32_t> granted;
    GetRecords(master).GetLocationMaster().SubmitOperation(
        key, {operation, [&](const auto& result) { granted = result.caching(); }});
    RunUntilIdle();
    return granted.value() == ToInteger(caching);
  }

  void KillNode(int node) {
    CrashNode(node);
    Recover();
  }

  std::optional<Handle> Restore(int node) {
    records::LockService& service = GetRecords(node).GetLockService();
    records::HandleClaim& claim = service.GetClaimMover().ImportClaim(backup_);
    claim.transfer->orphan_id = kOrphanId;
    if (simulation.RunTask(service.GetClaimMover().Adopt(claim)) != Status::kSuccess) {
      service.GetClaimMover().DiscardClaim(claim);
      return std::nullopt;
    }
    records::ClaimMover::CompleteAdoption(claim);
    return Handle{service, claim};
  }

  std::optional<Handle> durable;
  std::vector<locking::RangeLock> locks{kLock};
  locking::Caching caching = locking::Caching::kNone;

 private:
  locking::ShareMode mode_;
  proto::handover::Claim backup_;
};

TEST_F(OrphanGuardTest, RestoresShareModeAndLockOnce) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Close(Open(3, kReadOnly));
  const std::optional<Handle> restored = Restore(2);
  ASSERT_TRUE(restored);
  EXPECT_EQ(Probe(3, kShareAll), Status::kSharingViolation);
  const Handle reader = Open(3, kReadOnly);
  EXPECT_FALSE(TryLock(reader));
  Unlock(*restored);
  EXPECT_TRUE(TryLock(reader));
  Close(reader);
  Close(*restored);
  EXPECT_FALSE(Restore(4));
}

TEST_F(OrphanGuardTest, ConflictingOpenThatHasEndedPreventsRestoration) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Close(Open(3));
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, OnlyAConflictingLockPreventsRestoration) {
  for (const bool has_conflict : {false, true}) {
    SelectKeyOf(kLocationMaster);
    OpenDurable(kShareAll);
    KillNode(kOrigin);
    // Without the guard, so many requests would get the record, or a delegation.
    const Handle other = Open(3);
    for (int count = 0; count < 20; ++count) {
      const locking::RangeLock lock = has_conflict && count == 19 ? kLock : kUnrelatedLock;
      ASSERT_TRUE(simulation.RunTask(other.service.Lock(other.claim, {&lock, 1})));
      ASSERT_EQ(simulation.RunTask(other.service.Unlock(other.claim, lock.range)),
                Status::kSuccess);
    }
    EXPECT_EQ(Restore(2).has_value(), !has_conflict);
    StartNode(kOrigin);
    Recover();
  }
}

// The client's close has overtaken the removal of its backup.
TEST_F(OrphanGuardTest, HandleIsNotRestoredBesideWriteCaching) {
  OpenDurable(kShareAll);
  Close(*durable);
  records::LockService& service = GetRecords(3).GetLockService();
  const records::LeaseRequest request{.caching = locking::Caching::kAll};
  const auto grant = simulation.RunTask(
      service.Open(key, {.mode = kShareAll, .lease = {records::OpenIntent::kData, &request}}));
  ASSERT_EQ(records::GrantLease(service.GetLeases(), {grant->claim}, request)->caching,
            locking::Caching::kAll);
  KillNode(kOrigin);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, WaiterIsGrantedAtOnceAndPreventsRestoration) {
  OpenDurable(kShareAll);
  Waiter& waiter = StartWaiter(Open(3));
  KillNode(kOrigin);
  ASSERT_EQ(waiter.GetStatus(), Status::kSuccess);
  Unlock(waiter.handle);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, FurtherDeathPreventsRestorationOnlyAfterAConflict) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Open(3, kReadOnly);
  KillNode(3);
  EXPECT_TRUE(Restore(2));
}

TEST_F(OrphanGuardTest, ConflictOfANodeThatHasDiedPreventsRestoration) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Open(3);
  KillNode(3);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, GuardFollowsItsBucketToTheRestartedNode) {
  for (const bool is_death_separate : {true, false}) {
    SelectKeyOf(kOrigin);
    const NodeId holder =
        GetRecords(kOrigin).GetOrphanGuards().ListBackupNodes(key, NodeId{kOrigin}, 1).front();
    OpenDurable(kDenyWrite, 10s, ToInteger(holder));
    is_death_separate ? KillNode(kOrigin) : CrashNode(kOrigin);
    StartNode(kOrigin);
    Recover();
    ASSERT_EQ(GetLocationMaster(2), kOrigin);
    EXPECT_EQ(Probe(3, kShareAll), Status::kRetry);
    EXPECT_FALSE(TryLock(Open(3, kReadOnly)));
    EXPECT_TRUE(Restore(2));
  }
}

TEST_F(OrphanGuardTest, ConflictDuringTheMastersAbsencePreventsRestoration) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  SilenceNode(kLocationMaster);
  Close(Open(3));
  ResumeNode(kLocationMaster);
  RunUntilIdle();
  ASSERT_EQ(GetLocationMaster(2), kLocationMaster);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, EnforcedGuardKeepsWaitersInOrderUntilItsEnd) {
  OpenDurable(kShareAll, 10s);
  Waiter& first = StartWaiter(Open(3));
  KillNode(kOrigin);
  Waiter& second = StartWaiter(Open(4));
  EXPECT_EQ(Probe(2), Status::kRetry);
  const Handle other = Open(2);
  EXPECT_TRUE(simulation.RunTask(other.service.Lock(other.claim, {&kUnrelatedLock, 1})));
  simulation.RunFor(9s);
  EXPECT_EQ(first.GetStatus(), Status::kPending);
  simulation.RunFor(1s);
  ExpectGrantOrder({&first, &second});
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, RestoredLockPrecedesTheWaiters) {
  OpenDurable(kShareAll, 10s);
  Waiter& waiter = StartWaiter(Open(3));
  KillNode(kOrigin);
  const std::optional<Handle> restored = Restore(2);
  ASSERT_TRUE(restored);
  simulation.RunFor(20s);
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  Unlock(*restored);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(OrphanGuardTest, GuardOutlastsItsEnforcementUntilItExpires) {
  for (const Duration delay : {30s, 61s}) {
    SelectKeyOf(kLocationMaster);
    OpenDurable(kDenyWrite, 10s);
    KillNode(kOrigin);
    simulation.RunFor(delay);
    EXPECT_EQ(Restore(2).has_value(), delay < 60s);
    StartNode(kOrigin);
    Recover();
  }
}

TEST_F(OrphanGuardTest, GuardSurvivesEachFurtherDeath) {
  OpenDurable(kDenyWrite, 10s);
  const std::vector<int> nodes = RankSurvivors();
  KillNode(kOrigin);
  for (const int node : std::span(nodes).first(3)) {
    KillNode(node);
    EXPECT_EQ(Probe(nodes[3], kShareAll), Status::kRetry);
  }
  EXPECT_TRUE(Restore(nodes[3]));
}

TEST_F(OrphanGuardTest, GuardSurvivesItsMastersAbsence) {
  OpenDurable(kDenyWrite, 10s);
  KillNode(kOrigin);
  SilenceNode(kLocationMaster);
  EXPECT_EQ(Probe(3, kShareAll), Status::kRetry);
  ResumeNode(kLocationMaster);
  RunUntilIdle();
  ASSERT_EQ(GetLocationMaster(2), kLocationMaster);
  EXPECT_TRUE(Restore(2));
}

TEST_F(OrphanGuardTest, FurtherBackupSurvivesAMasterThatDiesInTheNextView) {
  OpenDurable(kDenyWrite);
  StoreFurtherBackups();
  HoldLinksFrom(kLocationMaster);
  CrashNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  KillNode(kLocationMaster);
  EXPECT_TRUE(Restore(2));
}

TEST_F(OrphanGuardTest, RestoredOrphanHasNoCopy) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Close(Restore(2).value());
  KillNode(kLocationMaster);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, OnlyAConflictAwaitsTheWithdrawalOfTheCopies) {
  OpenDurable(kDenyWrite);
  const std::vector<int> nodes = RankSurvivors();
  KillNode(kOrigin);
  HoldLink(kLocationMaster, nodes[2]);
  Close(Open(nodes[3], kReadOnly));
  records::LockService& service = GetRecords(nodes[3]).GetLockService();
  Future writer(service.Open(key, {kShareAll}));
  RunUntilIdle();
  ASSERT_FALSE(writer.IsReady());
  ReleaseLink(kLocationMaster, nodes[2]);
  RunUntilIdle();
  Close({service, *writer.GetResult().value().claim});
  KillNode(kLocationMaster);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, WaiterAwaitsASilentHolderUntilItsEviction) {
  OpenDurable(kShareAll);
  StoreFurtherBackups();
  const std::vector<int> nodes = RankSurvivors();
  Waiter& waiter = StartWaiter(Open(nodes[3]));
  SilenceNode(nodes[2]);
  CrashNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  EvictNode(nodes[2]);
  StartRecovery();
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(OrphanGuardTest, WaiterOfATakeoverPreventsRestorationFromAnyCopy) {
  OpenDurable(kShareAll);
  StoreFurtherBackups();
  const std::vector<int> nodes = RankSurvivors();
  Waiter& waiter = StartWaiter(Open(nodes[3]));
  HoldLink(nodes[1], nodes[2]);
  CrashNode(kOrigin);
  CrashNode(kLocationMaster);
  StartRecovery();
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  ReleaseLink(nodes[1], nodes[2]);
  RunUntilIdle();
  ASSERT_EQ(waiter.GetStatus(), Status::kSuccess);
  Unlock(waiter.handle);
  KillNode(nodes[1]);
  EXPECT_FALSE(Restore(nodes[3]));
}

// The origin's client unlocks, and its node dies before the backup or the master knows.
TEST_F(OrphanGuardTest, WithdrawalDoesNotBlockAHandOff) {
  const std::vector<int> nodes = RankSurvivors();
  locks.clear();
  OpenDurable(kShareAll);
  locks = {kLock};
  StoreFurtherBackups();
  const Handle first = Open(nodes[2]);
  ASSERT_TRUE(TryLock(first));
  StartWaiter(*durable);
  Waiter& successor = StartWaiter(Open(nodes[3]));
  Unlock(first);
  RunUntilIdle();
  HoldLink(kOrigin, kLocationMaster);
  HoldLink(nodes[3], kLocationMaster);
  HoldLink(nodes[1], kLocationMaster);
  const Future unlock(durable->service.Unlock(durable->claim, kLock.range));
  RunUntilIdle();
  ASSERT_EQ(successor.GetStatus(), Status::kSuccess);
  CrashNode(kOrigin);
  StartRecovery();
  for (const int node : {nodes[3], nodes[1]}) {
    RunUntilIdle();
    ReleaseLink(node, kLocationMaster);
  }
  RunUntilIdle();
  EXPECT_FALSE(Restore(nodes[2]));
}

TEST_F(OrphanGuardTest, EnforcedGuardDoesNotBlockAHandOff) {
  const std::vector<int> nodes = RankSurvivors();
  locks.clear();
  OpenDurable(kShareAll, /*enforcement=*/30s);
  locks = {kLock};
  const Handle first = Open(nodes[2]);
  ASSERT_TRUE(TryLock(first));
  StartWaiter(*durable);
  Waiter& successor = StartWaiter(Open(nodes[3]));
  Unlock(first);
  RunUntilIdle();
  HoldLink(kOrigin, kLocationMaster);
  HoldLink(nodes[3], kLocationMaster);
  const Future unlock(durable->service.Unlock(durable->claim, kLock.range));
  RunUntilIdle();
  ASSERT_EQ(successor.GetStatus(), Status::kSuccess);
  CrashNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  ReleaseLink(nodes[3], kLocationMaster);
  RunUntilIdle();
  EXPECT_FALSE(Restore(nodes[2]));
  EXPECT_FALSE(TryLock(first));
}

// The record erases so many locks in the background.
TEST_F(OrphanGuardTest, OrphansOwnLocksAreNoConflict) {
  for (std::uint64_t offset = 100; offset < 2000; ++offset)
    locks.push_back({{offset, 1}, locking::RangeMode::kExclusive});
  Open(3, kReadOnly);
  OpenDurable(kShareAll, 10s);
  KillNode(kOrigin);
  EXPECT_TRUE(Restore(2));
}

// The new master's own client has a write in progress at the death, or had ended it before. The
// guard starts at that master, or arrives in a report after the write's end.
TEST_F(OrphanGuardTest, WriteThatEndsDuringTheTakeoverEndsReadCaching) {
  caching = locking::Caching::kRead;
  locks.clear();
  for (const int holder_rank : {0, 1}) {
    for (const bool has_write : {false, true}) {
      SCOPED_TRACE(fmt::format("holder_rank={} has_write={}", holder_rank, has_write));
      SelectKeyOf(kOrigin);
      const std::vector<int> nodes = RankSurvivors();
      OpenDurable(kShareAll, {}, nodes[holder_rank]);
      const Handle writer = Open(nodes[0]);
      std::optional<records::ScopedLock> write;
      if (has_write) {
        write = simulation
                    .RunTask(writer.service.ReserveRange(writer.claim,
                                                         {kLock.range, locking::RangeMode::kWrite}))
                    .value();
      }
      HoldLink(nodes[1], nodes[0]);
      CrashNode(kOrigin);
      StartRecovery();
      write.reset();
      RunUntilIdle();
      ReleaseLink(nodes[1], nodes[0]);
      RunUntilIdle();
      EXPECT_EQ(CanRestoreCaching(nodes[0]), !has_write);
      GetRecords(nodes[holder_rank]).GetOrphanGuards().SetChangeHandler({});
      StartNode(kOrigin);
      Recover();
    }
  }
}

TEST_F(OrphanGuardTest, GuardSurvivesARepeatedView) {
  OpenDurable(kDenyWrite, 10s);
  KillNode(kOrigin);
  Recover();
  EXPECT_EQ(Probe(3, kShareAll), Status::kRetry);
  EXPECT_TRUE(Restore(2));
}

TEST_F(OrphanGuardTest, SuspectedWaiterDoesNotPreventAGuard) {
  OpenDurable(kShareAll, 10s);
  Waiter& waiter = StartWaiter(Open(3));
  SilenceNode(3);
  CrashNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  ResumeNode(3);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  EXPECT_TRUE(Restore(2));
}

// The master handles the death before it learns of its absence. Without a backup of its own, it
// grants the lock to its waiter, which leaves no trace.
TEST_F(OrphanGuardTest, SuspectedMasterValidatesTheGuardOfItsSuccessor) {
  for (const bool has_own_backup : {false, true}) {
    SCOPED_TRACE(fmt::format("has_own_backup={}", has_own_backup));
    SelectKeyOf(kLocationMaster);
    const std::vector<int> nodes = RankSurvivors();
    OpenDurable(kShareAll, 10s, nodes[1]);
    if (has_own_backup) StoreBackup(kLocationMaster, 10s);
    Waiter& waiter = StartWaiter(Open(kLocationMaster));
    for (int node = 1; node < kNodeCount; ++node) HoldLink(node, kLocationMaster);
    SuspectNode(nodes[1], kLocationMaster);
    RunUntilIdle();
    CrashNode(kOrigin);
    StartRecovery();
    RunUntilIdle();
    ASSERT_EQ(GetCounters(nodes[1]).GetCount("durable.lost.unguarded"), 0);
    for (int node = 1; node < kNodeCount; ++node) ReleaseLink(node, kLocationMaster);
    RunUntilIdle();
    ASSERT_EQ(waiter.GetStatus(), has_own_backup ? Status::kPending : Status::kSuccess);
    if (!has_own_backup) Unlock(waiter.handle);
    EXPECT_EQ(Restore(nodes[2]).has_value(), has_own_backup);
    GetRecords(nodes[1]).GetOrphanGuards().SetChangeHandler({});
    StartNode(kOrigin);
    Recover();
  }
}

TEST_F(OrphanGuardTest, GuardReachesAMasterThatHasJoinedDuringTheFence) {
  const int holder = RankSurvivors()[1];
  KillNode(kLocationMaster);
  OpenDurable(kDenyWrite, 10s, holder);
  EvictNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  StartNode(kLocationMaster);
  StartRecovery();
  RunUntilIdle();
  ASSERT_EQ(GetLocationMaster(2), kLocationMaster);
  KillNode(kOrigin);
  EXPECT_EQ(Probe(3, kShareAll), Status::kRetry);
  KillNode(kLocationMaster);  // The copies no longer need its validation.
  EXPECT_TRUE(Restore(2));
}

// The master has no backup, so it grants a conflict that the holder of one cannot know.
TEST_F(OrphanGuardTest, MasterRejectsAGuardWithoutWhichItHasServed) {
  OpenDurable(kDenyWrite, {}, RankSurvivors()[1]);
  KillNode(kOrigin);
  Close(Open(3));
  Recover();
  EXPECT_FALSE(Restore(2));
  KillNode(kLocationMaster);
  EXPECT_FALSE(Restore(2));
}

TEST_F(OrphanGuardTest, OrphanIsNotRestoredWithTheLockOfAnEnforcedOne) {
  OpenDurable(kShareAll);
  records::OrphanGuards& guards = GetRecords(kLocationMaster).GetOrphanGuards();
  guards.SetChangeHandler([&](std::span<const NodeId> dead_nodes) {
    if (dead_nodes.empty()) return;
    const Time now = GetScheduler(kLocationMaster).GetTime();
    records::OrphanGuard guard{
        .id = kOrphanId, .mode = kShareAll, .locks = locks, .expiry_time = now + 60s};
    guards.AddGuard(key, guard);
    ++guard.id;
    guard.enforcement_end = now + 10s;
    guards.AddGuard(key, guard);
  });
  KillNode(kOrigin);
  EXPECT_FALSE(Restore(2));
  EXPECT_TRUE(guards.MayHaveGuard(key, kOrphanId + 1));
}

// Each guard once examined all earlier ones, which would be 5 billion examinations here.
TEST_F(OrphanGuardTest, ManyGuardsOfOneFileStartInLinearSteps) {
  constexpr std::uint64_t kGuardCount = 100'000;
  OpenDurable(kShareAll);
  Open(3);
  records::OrphanGuards& guards = GetRecords(kLocationMaster).GetOrphanGuards();
  std::uint64_t step_count = 0;
  guards.SetChangeHandler([&](std::span<const NodeId> dead_nodes) {
    if (dead_nodes.empty()) return;
    const Time expiry_time = GetScheduler(kLocationMaster).GetTime() + 60s;
    const std::uint64_t start_count = bulk_step_count;
    for (std::uint64_t id = 1; id <= kGuardCount; ++id)
      guards.AddGuard(key, {.id = id, .mode = kShareAll, .expiry_time = expiry_time});
    step_count = bulk_step_count - start_count;
  });
  KillNode(kOrigin);
  EXPECT_EQ(step_count, kGuardCount);
  EXPECT_TRUE(guards.MayHaveGuard(key, kGuardCount));
}

// A master of release 0.4.0 would take a guard that awaits its validation for a valid one.
class Version4OrphanGuardTest : public OrphanGuardTest {
 protected:
  Version4OrphanGuardTest() { cluster_version = cluster_log::kRelease04Version; }
};

TEST_F(Version4OrphanGuardTest, GuardSurvivesItsMastersCrash) {
  OpenDurable(kDenyWrite, 10s);
  KillNode(kOrigin);
  KillNode(kLocationMaster);
  EXPECT_EQ(Probe(3, kShareAll), Status::kRetry);
  EXPECT_TRUE(Restore(2));
}

TEST_F(Version4OrphanGuardTest, GuardThatNeedsAValidationDoesNotStart) {
  const int successor = RankSurvivors()[1];
  OpenDurable(kShareAll, 10s, successor);
  StartWaiter(Open(kLocationMaster));
  for (int node = 1; node < kNodeCount; ++node) HoldLink(node, kLocationMaster);
  SuspectNode(successor, kLocationMaster);
  RunUntilIdle();
  CrashNode(kOrigin);
  StartRecovery();
  RunUntilIdle();
  EXPECT_EQ(GetCounters(successor).GetCount("durable.lost.unguarded"), 1);
  EXPECT_FALSE(GetRecords(successor).GetOrphanGuards().MayHaveGuard(key, kOrphanId));
}

class ImpliedOrphanGuardTest : public OrphanGuardTest {
 protected:
  void SetUp() override { StartCluster({.recent_record_capacity = 0}); }
};

// An implied record is rebuilt from claims that lack a closing handle.
TEST_F(ImpliedOrphanGuardTest, ConflictingOpenOfTheMastersOwnClientPreventsRestoration) {
  OpenDurable(kDenyWrite);
  KillNode(kOrigin);
  Close(Open(kLocationMaster));
  EXPECT_FALSE(Restore(2));
}

}  // namespace
}  // namespace godwit::recovery
