#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_grants.h"
#include "records/origin/claim_mover.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::Access;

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

  // Opens the file on kOrigin with kLock, and keeps a backup on `holder`.
  void OpenDurable(locking::ShareMode mode, Duration enforcement = {},
                   int holder = kLocationMaster) {
    const Handle handle = Open(kOrigin, mode);
    ASSERT_TRUE(TryLock(handle));
    durable.emplace(handle);
    backup_.Clear();
    handle.service.GetClaimMover().ExportClaim(handle.claim, backup_);
    records::OrphanGuards& guards = GetRecords(holder).GetOrphanGuards();
    guards.SetChangeHandler([=, this, &guards](std::span<const NodeId> dead_nodes) {
      if (std::ranges::count(dead_nodes, NodeId{kOrigin}) == 0) return;
      const Time now = GetScheduler(holder).GetTime();
      guards.AddGuard(key, {.id = kOrphanId,
                            .mode = mode,
                            .locks = {kLock},
                            .enforcement_end = now + enforcement,
                            .expiry_time = now + 60s});
    });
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

 private:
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

TEST_F(OrphanGuardTest, GuardEndsIfItsMasterWasAbsent) {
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

}  // namespace
}  // namespace godwit::recovery
