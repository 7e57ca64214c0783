#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_moves.h"
#include "records/origin/claim_mover.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using records::Caching;
using simulation::Future;

constexpr locking::RangeLock kResizeRange{locking::MakeUnboundedRange(0),
                                          locking::RangeMode::kResize};
constexpr locking::RangeLock kWriteRange{{0, 10}, locking::RangeMode::kWrite};

// Node 0 is the location master, and no client answers a break by itself.
class LeaseTest : public RecordCluster {
 protected:
  void SetUp() override {
    StartCluster({});
    for (int node = 0; node < kNodeCount; ++node) {
      GetLeases(node).SetHandlers({.send_break = [this](auto, const records::LeaseBreak& sent) {
        retained_states.push_back(sent.retained);
      }});
    }
  }

  records::LeaseTable& GetLeases(int node) { return GetRecords(node).GetLockService().GetLeases(); }

  // Repeats the open after each break, and grants an oplock with `requested`.
  Task<records::HandleClaim*> StartOpen(int node, Caching requested) {
    records::LockService& service = GetRecords(node).GetLockService();
    const records::LeaseRequest request{.caching = requested};
    for (records::BreakWait wait;; std::ignore = co_await service.WaitForLeaseBreak(wait)) {
      const auto grant = co_await service.Open(
          key, {.mode = kShareAll, .lease = {records::OpenIntent::kData, &request, &wait}});
      if (!grant) continue;
      records::GrantLease(GetLeases(node), {grant->claim}, request);
      co_return grant->claim;
    }
  }

  Handle OpenLeased(int node, Caching requested) {
    return {GetRecords(node).GetLockService(), *simulation.RunTask(StartOpen(node, requested))};
  }
  static Caching GetCaching(Handle handle) {
    return records::LeaseTable::GetState(handle.claim)->caching;
  }

  std::vector<Caching> retained_states;
};

TEST_F(LeaseTest, LeaseTakesNoFurtherMessage) {
  needs_versions = false;
  RunUntilIdle();
  record_message_count = 0;
  Open(1);
  const int plain_message_count = std::exchange(record_message_count, 0);
  ++key.inode;
  SelectKeyOf(kLocationMaster);
  EXPECT_EQ(GetCaching(OpenLeased(1, Caching::kAll)), Caching::kAll);
  EXPECT_EQ(record_message_count, plain_message_count);
}

TEST_F(LeaseTest, HandleThatMovedToTheNodePreventsWriteCaching) {
  const Handle moving = OpenLeased(1, Caching::kNone);
  proto::handover::Claim state;
  GetRecords(1).GetLockService().GetClaimMover().ExportClaim(moving.claim, state);
  records::LockService& destination = GetRecords(2).GetLockService();
  records::HandleClaim& imported = destination.GetClaimMover().ImportClaim(state);
  records::ClaimMover::YieldClaim(moving.claim, NodeId{2});
  ASSERT_EQ(simulation.RunTask(destination.GetClaimMover().Adopt(imported)), Status::kSuccess);
  EXPECT_EQ(GetCaching(OpenLeased(2, Caching::kAll)), Caching::kRead);
}

TEST_F(LeaseTest, HandleThatLeftTheNodeDuringAnOpenPreventsWriteCaching) {
  const Handle moving = OpenLeased(1, Caching::kNone);
  const records::LeaseRequest request{.caching = Caching::kAll};
  const auto grant = simulation.RunTask(moving.service.Open(
      key, {.mode = kShareAll, .lease = {records::OpenIntent::kData, &request}}));
  proto::handover::Claim state;
  moving.service.GetClaimMover().ExportClaim(moving.claim, state);
  records::LockService& destination = GetRecords(2).GetLockService();
  records::HandleClaim& imported = destination.GetClaimMover().ImportClaim(state);
  records::ClaimMover::YieldClaim(moving.claim, NodeId{2});
  ASSERT_EQ(simulation.RunTask(destination.GetClaimMover().Adopt(imported)), Status::kSuccess);
  moving.service.GetClaimMover().DiscardClaim(moving.claim);
  RunUntilIdle();
  EXPECT_FALSE(
      HasAny(records::GrantLease(GetLeases(1), {grant->claim}, request)->caching, Caching::kWrite));
}

TEST_F(LeaseTest, BreakExaminesNoLeaseThatEarlierBreaksHaveEnded) {
  constexpr std::size_t kRoundCount = 20;
  const Handle writer = OpenLeased(2, Caching::kNone);
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    const Handle reader = OpenLeased(1, Caching::kRead);
    ASSERT_EQ(GetCaching(reader), Caching::kRead);
    ASSERT_TRUE(simulation.RunTask(writer.service.ReserveRange(writer.claim, kWriteRange)));
    EXPECT_EQ(GetCaching(reader), Caching::kNone);
    simulation.RunFor(60s);  // Frequent breaks would suspend the file's leases.
  }
  EXPECT_EQ(GetLeases(1).GetEnvironment().counters.GetCount("leases.examined_for_breaks"),
            kRoundCount);
}

TEST_F(LeaseTest, BreakFindsEachLeaseAmongThoseWithoutCaching) {
  const Handle writer = OpenLeased(2, Caching::kNone);
  std::vector<Handle> readers;
  for (int index = 0; index < 5; ++index) {
    readers.push_back(OpenLeased(1, Caching::kRead));
    ASSERT_EQ(GetCaching(readers.back()), Caching::kRead);
    OpenLeased(1, Caching::kNone);
  }
  EXPECT_TRUE(simulation.RunTask(writer.service.ReserveRange(writer.claim, kWriteRange)));
  for (const Handle reader : readers) EXPECT_EQ(GetCaching(reader), Caching::kNone);
}

TEST_F(LeaseTest, OriginTimesOutItsClient) {
  const Handle holder = OpenLeased(1, Caching::kAll);
  const Future opening(StartOpen(2, Caching::kRead));
  simulation.RunFor(34s);
  EXPECT_FALSE(opening.IsReady());
  simulation.RunFor(2s);
  EXPECT_TRUE(opening.IsReady());
  EXPECT_EQ(GetCaching(holder), Caching::kNone);
  EXPECT_EQ(retained_states, std::vector{Caching::kRead});
}

TEST_F(LeaseTest, DelayOfABreakEndsUnlessItsClientWrites) {
  GetLeases(1).SetHandlers({.send_break = [](auto, const records::LeaseBreak&) {},
                            .is_break_delayed = [](auto, const auto&) { return true; }});
  const Handle holder = OpenLeased(1, Caching::kAll);
  const Future opening(StartOpen(2, Caching::kRead));
  simulation.RunFor(330s);
  EXPECT_TRUE(simulation.RunTask(holder.service.ReserveRange(holder.claim, kWriteRange)));
  simulation.RunFor(330s);
  EXPECT_FALSE(opening.IsReady());
  simulation.RunFor(10s);
  EXPECT_TRUE(opening.IsReady());
}

TEST_F(LeaseTest, CachedWriteFailsAfterATimeoutAndAnotherClientsWrite) {
  const auto write = [this](Handle handle) {
    return simulation.RunTask(handle.service.ReserveRange(handle.claim, kWriteRange)).has_value();
  };
  const Handle holder = OpenLeased(1, Caching::kAll);
  const Handle other = OpenLeased(2, Caching::kNone);  // It waits for the timeout.
  EXPECT_TRUE(write(holder));
  EXPECT_TRUE(write(other));
  EXPECT_EQ(retained_states, (std::vector{Caching::kRead, Caching::kNone}));
  EXPECT_FALSE(write(holder));
  EXPECT_FALSE(GetLeases(1).Acknowledge(holder.claim, Caching::kRead));
  EXPECT_TRUE(write(holder));
}

TEST_F(LeaseTest, SizeChangeBetweenAnOpenAndItsAnswerPreventsTheLease) {
  const Handle writer = OpenLeased(1, Caching::kNone);
  const records::LeaseRequest request{.caching = Caching::kRead};
  const auto grant = simulation.RunTask(writer.service.Open(
      key, {.mode = kShareAll, .lease = {records::OpenIntent::kData, &request}}));
  std::ignore = simulation.RunTask(writer.service.ReserveRange(writer.claim, kResizeRange));
  RunUntilIdle();
  EXPECT_EQ(records::GrantLease(GetLeases(1), {grant->claim}, request)->caching, Caching::kNone);
}

TEST_F(LeaseTest, LockFollowsTheBreakOfReadCaching) {
  OpenLeased(1, Caching::kRead);
  const Handle locker = OpenLeased(2, Caching::kNone);
  HoldLink(2, 1);
  const locking::RangeLock lock{{0, 1}, locking::RangeMode::kExclusive};
  const Future locking(locker.service.Lock(locker.claim, {&lock, 1}));
  RunUntilIdle();
  EXPECT_FALSE(locking.IsReady());
  ReleaseLink(2, 1);
  RunUntilIdle();
  EXPECT_TRUE(locking.IsReady());
  EXPECT_EQ(retained_states, std::vector{Caching::kNone});
}

TEST_F(LeaseTest, BreakSurvivesTheDeathOfTheMaster) {
  const Handle holder = OpenLeased(1, Caching::kAll);
  const Future opening(StartOpen(2, Caching::kRead));
  RunUntilIdle();
  CrashNode(kLocationMaster);
  Recover();
  const Future later_opening(StartOpen(3, Caching::kRead));
  RunUntilIdle();
  EXPECT_FALSE(opening.IsReady() || later_opening.IsReady());
  EXPECT_EQ(GetLeases(1).Acknowledge(holder.claim, Caching::kRead), Caching::kRead);
  RunUntilIdle();
  EXPECT_TRUE(opening.IsReady() && later_opening.IsReady());
}

TEST_F(LeaseTest, SilentReaderDelaysOnlyWritesAndOnlyUntilItIsDead) {
  OpenLeased(1, Caching::kRead);
  const Handle writer = OpenLeased(2, Caching::kNone);
  SilenceNode(1);
  OpenLeased(3, Caching::kNone);
  const Future write(writer.service.ReserveRange(writer.claim, kWriteRange));
  simulation.RunFor(60s);
  EXPECT_FALSE(write.IsReady());
  CrashNode(1);
  Recover();
  EXPECT_TRUE(write.IsReady());
}

TEST_F(LeaseTest, ChangeInProgressPreventsALeaseOnEveryNode) {
  const Handle writer = OpenLeased(1, Caching::kRead);
  for (const bool is_resize : {false, true}) {
    std::optional change =
        is_resize ? simulation.RunTask(writer.service.ReserveRange(writer.claim, kResizeRange))
                  : *simulation.RunTask(writer.service.ReserveRange(writer.claim, kWriteRange));
    EXPECT_EQ(GetCaching(OpenLeased(1, Caching::kRead)), Caching::kNone);
    EXPECT_EQ(GetCaching(OpenLeased(2, Caching::kRead)), Caching::kNone);
    change.reset();
    RunUntilIdle();
    EXPECT_EQ(GetCaching(OpenLeased(3, Caching::kRead)), Caching::kRead);
  }
}

TEST_F(LeaseTest, BreakThatOvertakesTheGrantPreventsTheLease) {
  const Handle writer = OpenLeased(2, Caching::kNone);
  OpenLeased(3, Caching::kNone);
  HoldLink(kLocationMaster, 1);
  Future opening(StartOpen(1, Caching::kRead));
  RunUntilIdle();
  std::ignore = simulation.RunTask(writer.service.ReserveRange(writer.claim, kWriteRange));
  ReleaseLink(kLocationMaster, 1);
  RunUntilIdle();
  EXPECT_EQ(records::LeaseTable::GetState(*opening.GetResult())->caching, Caching::kNone);
}

// Returns the copy of a handle whose lease has `caching`.
records::HandleClaim& ImportLease(records::LockService& service, const records::RecordKey& key,
                                  records::Caching caching) {
  proto::handover::Claim state;
  records::Encode(key, *state.mutable_key());
  records::HandleClaim& claim = service.GetClaimMover().ImportClaim(state);
  records::ImportLease(service.GetLeases(), {&claim}, {.caching = caching}, /*sibling=*/nullptr);
  return claim;
}

TEST_F(LeaseTest, OpenInProgressGetsNoWriteCachingBesideAnAdoptedLease) {
  const Handle holder = OpenLeased(1, Caching::kRead);
  // Its lease keeps write caching from node 1's clients, and its open is no longer in the record.
  records::HandleClaim& moving = ImportLease(holder.service, key, Caching::kRead);
  Close(holder);
  const records::LeaseRequest request{.caching = Caching::kAll};
  const auto grant = simulation.RunTask(holder.service.Open(
      key, {.mode = kShareAll, .lease = {records::OpenIntent::kData, &request}}));
  records::HandleClaim& adopted = ImportLease(GetRecords(2).GetLockService(), key, Caching::kRead);
  EXPECT_TRUE(simulation.RunTask(records::AdoptCaching(GetLeases(2), adopted)));
  records::RemoveMovedHandle(GetLeases(1), moving);
  EXPECT_FALSE(
      HasAny(records::GrantLease(GetLeases(1), {grant->claim}, request)->caching, Caching::kWrite));
}

class LeaseDelegationTest : public LeaseTest {
 protected:
  void SetUp() override {
    needs_versions = false;
    StartCluster({.delegation_threshold = 1, .recall_penalty = 0});
  }
};

// The Spin model of adoptions has no delegations.
TEST_F(LeaseDelegationTest, AdoptionOfWriteCachingRecallsAnotherNodesOpenDelegation) {
  Open(kLocationMaster, {});
  Close(Open(1));
  const records::Record& record = *GetRecords(kLocationMaster).GetStore().Find(key);
  ASSERT_NE(record.delegations, nullptr);
  records::HandleClaim& adopted = ImportLease(GetRecords(2).GetLockService(), key, Caching::kAll);
  EXPECT_TRUE(simulation.RunTask(records::AdoptCaching(GetLeases(2), adopted)));
  EXPECT_EQ(record.delegations, nullptr);
}

}  // namespace
}  // namespace godwit::recovery
