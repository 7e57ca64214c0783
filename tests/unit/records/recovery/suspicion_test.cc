// A silent node's buckets move at its suspicion, and only what conflicts with its bounds waits.

#include "godwit/proto/handover.pb.h"
#include "records/origin/claim_mover.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::Access;
using locking::RangeLock;
using locking::RangeMode;
using simulation::Future;

constexpr locking::ShareMode kReader{Access::kRead, Access::kRead};
constexpr RangeLock kOtherLock{{100, 10}, RangeMode::kExclusive};

// Node 0, the key's master, is also the recovery master. Node 1 is its witness.
class SuspicionTest : public RecordCluster {
 protected:
  void SetUp() override { StartCluster({}); }

  Task<Result<records::OpenGrant>> StartOpen(int node, locking::ShareMode mode) {
    return GetRecords(node).GetLockService().Open(key, {mode});
  }

  bool CanRead(Handle handle) {
    Future read(handle.service.ReserveRange(handle.claim, {kLock.range, RangeMode::kRead}));
    RunUntilIdle();
    return read.IsReady() && read.GetResult();
  }

  void DeclareDead(int node) {
    CrashNode(node);
    StartRecovery();
    RunUntilIdle();
  }
};

TEST_F(SuspicionTest, SilentMastersBucketIsServedAndReturnsWithIt) {
  const Handle holder = Open(2);
  const Handle other = Open(3);
  ASSERT_TRUE(TryLock(holder));
  Waiter& first = StartWaiter(other);
  SilenceNode(0);
  ASSERT_NE(GetLocationMaster(2), 0);
  EXPECT_GT(Open(4).version, other.version);
  Waiter& second = StartWaiter(Open(4));

  ResumeNode(0);
  RunUntilIdle();
  EXPECT_EQ(GetLocationMaster(2), 0);
  Waiter& third = StartWaiter(Open(0));
  Unlock(holder);
  ExpectGrantOrder({&first, &second, &third});
}

TEST_F(SuspicionTest, SilentMastersLockDelaysOnlyWhatOverlapsIt) {
  const Handle silent = Open(0);
  ASSERT_TRUE(TryLock(silent));
  const Handle handle = Open(2);
  SilenceNode(0);
  EXPECT_TRUE(simulation.RunTask(handle.service.Lock(handle.claim, {&kOtherLock, 1})));
  const Handle other = Open(3);
  Future lock(other.service.Lock(other.claim, {&kLock, 1}));
  RunUntilIdle();
  EXPECT_FALSE(lock.IsReady());
  ResumeNode(0);
  RunUntilIdle();
  EXPECT_EQ(lock.GetResult().error(), Status::kLockNotGranted);
}

// The parameters are the reader's node and the number of other failed nodes. Node 0 reads as the
// master, and node 2 has the record migrate.
class SilentReaderTest : public SuspicionTest,
                         public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, SilentReaderTest,
                         testing::Combine(testing::Values(0, 2), testing::Range(0, 3)));

TEST_P(SilentReaderTest, DelaysAWriterButNoReader) {
  const auto [silent_node, further_failure_count] = GetParam();
  ASSERT_TRUE(CanRead(Open(silent_node, kReader)));
  SilenceNode(silent_node);
  std::set<int> running_nodes = {0, 1, 2, 3, 4};
  running_nodes.erase(silent_node);
  for (int count = 0; count < further_failure_count; ++count) {
    const int master = GetLocationMaster(*running_nodes.begin());
    running_nodes.erase(master);
    count == 0 ? SilenceNode(master) : DeclareDead(master);
  }

  const Handle reader = Open(*running_nodes.begin(), kReader);
  EXPECT_TRUE(CanRead(reader));
  Close(reader);
  Future writer(StartOpen(*running_nodes.rbegin(), kShareAll));
  RunUntilIdle();
  EXPECT_FALSE(writer.IsReady());
  DeclareDead(silent_node);
  EXPECT_TRUE(writer.GetResult());
}

TEST_F(SuspicionTest, IdleWriterDelaysNoReader) {
  for (const int node : {0, 2}) {
    SCOPED_TRACE(node);
    SelectKeyOf(0);
    Close(Open(node, kDenyAll));
    Open(node, kReader);
    simulation.RunFor(11s);
    SilenceNode(node);
    EXPECT_TRUE(CanRead(Open(3, kReader)));
    ResumeNode(node);
    RunUntilIdle();
  }
}

TEST_F(SuspicionTest, DeletedFilesKeyIsFreeForANewFile) {
  const Handle handle = Open(2, kDenyAll);
  ASSERT_EQ(simulation.RunTask(handle.service.UpdateLink(handle.claim, {true})), Status::kSuccess);
  Close(handle);
  RunUntilIdle();
  SilenceNode(2);
  EXPECT_EQ(Probe(3), Status::kSuccess);
}

TEST_F(SuspicionTest, MigratedReaderNeedsARoundTripToWrite) {
  Close(Open(2, kReader));
  Close(Open(2, kDenyAll));
  EXPECT_EQ(GetCounters(2).GetCount("records.scope_exceeded"), 1U);
  record_message_count = 0;
  Close(Open(2, kReader));
  Open(2, kDenyAll);
  EXPECT_EQ(record_message_count, 0);
  SilenceNode(2);
  Future reader(StartOpen(3, kReader));
  RunUntilIdle();
  EXPECT_FALSE(reader.IsReady());
}

TEST_F(SuspicionTest, SilentMastersWaiterKeepsItsPosition) {
  const Handle holder = Open(2);
  ASSERT_TRUE(TryLock(holder));
  std::vector<Waiter*> waiters = {&StartWaiter(Open(0)), &StartWaiter(Open(3))};
  const Handle last = Open(4);
  SilenceNode(0);
  waiters.push_back(&StartWaiter(last));
  Unlock(holder);
  RunUntilIdle();
  EXPECT_EQ(waiters[1]->GetStatus(), Status::kPending);
  ResumeNode(0);
  ExpectGrantOrder(waiters);
}

// The returning node's report reaches a bucket that another master's failure has moved.
TEST_F(SuspicionTest, LateReportMergesByPosition) {
  const Handle holder = Open(0);
  ASSERT_TRUE(TryLock(holder));
  const int successor = ToInteger(GetRecords(0).GetBuckets().ListSuccessors(key, NodeId{0}, 1)[0]);
  const int silent_node = successor == 4 ? 3 : 4;
  std::vector<Waiter*> waiters = {&StartWaiter(Open(silent_node)), &StartWaiter(Open(successor))};
  SilenceNode(silent_node);
  DeclareDead(0);
  EXPECT_EQ(waiters[1]->GetStatus(), Status::kPending);
  ResumeNode(silent_node);
  ExpectGrantOrder(waiters);
}

TEST_F(SuspicionTest, OutdatedMasterNeitherGrantsNorRefusesItsOwnClient) {
  const Handle holder = Open(2);
  const Handle own = Open(0);
  ASSERT_TRUE(TryLock(holder));
  ASSERT_FALSE(TryLock(own));
  for (int node = 1; node < kNodeCount; ++node) HoldLink(node, 0);
  SilenceNode(0);
  Unlock(holder);
  ASSERT_TRUE(simulation.RunTask(holder.service.Lock(holder.claim, {&kOtherLock, 1})));

  ResumeNode(0);
  Future released(own.service.Lock(own.claim, {&kLock, 1}));
  Future taken(own.service.Lock(own.claim, {&kOtherLock, 1}));
  RunUntilIdle();
  EXPECT_FALSE(released.IsReady());
  EXPECT_FALSE(taken.IsReady());
  for (int node = 1; node < kNodeCount; ++node) ReleaseLink(node, 0);
  RunUntilIdle();
  EXPECT_TRUE(released.GetResult());
  EXPECT_FALSE(taken.GetResult());
}

TEST_F(SuspicionTest, MasterReplacesItsSilentWitness) {
  SilenceNode(1);
  Open(0, kDenyAll);
  SilenceNode(0);
  Future open(StartOpen(2, kDenyAll));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  DeclareDead(0);
  EXPECT_TRUE(open.GetResult());
}

TEST_F(SuspicionTest, DegradedNodeKeepsItsLocksAndDelaysNobody) {
  const Handle holder = Open(0);
  ASSERT_TRUE(TryLock(holder));
  Waiter& waiter = StartWaiter(Open(2));
  GetRecovery(0).SetDegraded(true);
  RunUntilIdle();
  for (int node = 0; node < kNodeCount; ++node) {
    const records::BucketMap& buckets = GetRecords(node).GetBuckets();
    EXPECT_NE(buckets.GetMaster(key), NodeId{0});
    EXPECT_EQ(buckets.ListSuccessors(key, NodeId{kNodeCount}, kNodeCount).back(), NodeId{0});
    EXPECT_NE(buckets.FindWitness(static_cast<NodeId>(node)), NodeId{0});
    EXPECT_FALSE(buckets.CanDegradeNode());
  }

  for (int node = 1; node < kNodeCount; ++node) HoldLink(0, node);
  SuspectNode(1, 0);
  for (int node = 1; node < kNodeCount; ++node) Close(Open(node));
  EXPECT_FALSE(GetRecords(1).GetBuckets().HasAbsentNode());
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  for (int node = 1; node < kNodeCount; ++node) ReleaseLink(0, node);

  GetRecovery(0).SetDegraded(false);
  RunUntilIdle();
  EXPECT_EQ(GetLocationMaster(2), 0);
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  Unlock(holder);
  RunUntilIdle();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(SuspicionTest, ReaderDoesNotWaitForAReaderOfADegradedNode) {
  const Handle reader = Open(3, kReader);
  ASSERT_TRUE(IsDataMaster(3));
  GetRecovery(3).SetDegraded(true);
  RunUntilIdle();
  EXPECT_FALSE(IsDataMaster(3));
  Close(reader);
  for (int count = 0; count < 10; ++count) Close(Open(3, kReader));
  Open(3, kReader);
  for (int node = 0; node < kNodeCount; ++node) {
    if (node != 3) HoldLink(3, node);
  }
  Future open(StartOpen(2, kReader));
  RunUntilIdle();
  EXPECT_TRUE(open.IsReady());
}

TEST_F(SuspicionTest, DegradedNodesHaveBucketsOnlyWithoutAnyOther) {
  ASSERT_TRUE(TryLock(Open(2)));
  for (int node = 0; node < kNodeCount; ++node) GetRecovery(node).SetDegraded(true);
  RunUntilIdle();
  EXPECT_EQ(GetLocationMaster(1), 0);
  GetRecovery(3).SetDegraded(false);
  RunUntilIdle();
  for (int node = 0; node < kNodeCount; ++node) EXPECT_EQ(GetLocationMaster(node), 3);
  EXPECT_FALSE(TryLock(Open(4)));
}

// Each node stops before its predecessor is declared dead, and takes the bucket's new master along.
TEST_F(SuspicionTest, EachDeadNodesLockIsReleasedAtItsOwnDeath) {
  const std::vector<NodeId> masters =
      GetRecords(0).GetBuckets().ListSuccessors(key, NodeId{kNodeCount}, kNodeCount);
  const auto get_node = [&](int index) { return int{ToInteger(masters[index])}; };
  ASSERT_TRUE(TryLock(Open(get_node(0))));
  Waiter& waiter = StartWaiter(Open(get_node(4)));
  SilenceNode(get_node(0));
  SilenceNode(get_node(1));
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  DeclareDead(get_node(0));
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(SuspicionTest, TwoNodesThatStopTogetherKeepTheirBucketsUntilOneReturns) {
  Open(2, kDenyAll);
  for (int node = 0; node < kNodeCount; ++node) HoldLink(2, node);
  SilenceNode(0);
  SilenceNode(2);
  Future open(StartOpen(3, kDenyAll));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  for (int node = 0; node < kNodeCount; ++node) ReleaseLink(2, node);
  ResumeNode(2);
  RunUntilIdle();
  EXPECT_EQ(open.GetResult().error(), Status::kSharingViolation);
}

TEST_F(SuspicionTest, JoinerServesItsBucketsWithinAnUnfencedNodesBounds) {
  DeclareDead(0);
  Open(2, kReader);
  EvictNode(2);
  StartRecovery();
  RunUntilIdle();
  StartNode(0);
  StartRecovery();
  RunUntilIdle();
  ASSERT_EQ(GetLocationMaster(0), 0);
  Close(Open(0, kReader));
  Future writer(StartOpen(0, kShareAll));
  RunUntilIdle();
  EXPECT_FALSE(writer.IsReady());
}

// Node 0 learns of its absence before the view that admits node 4, and the others afterwards.
TEST_F(SuspicionTest, ReturningNodeAwaitsTheReportOfALaterJoiner) {
  DeclareDead(4);
  SilenceNode(0);
  for (int node = 1; node < kNodeCount; ++node) HoldLink(0, node);
  ResumeNode(0);
  RunUntilIdle();
  StartNode(4);
  StartRecovery();
  RunUntilIdle();
  ASSERT_NE(GetLocationMaster(4), 0);
  Open(4, kDenyAll);
  HoldLink(4, 0);
  for (int node = 1; node < kNodeCount; ++node) ReleaseLink(0, node);
  RunUntilIdle();
  ASSERT_EQ(GetLocationMaster(1), 0);
  Future open(StartOpen(1, kShareAll));
  RunUntilIdle();
  ASSERT_FALSE(open.IsReady());
  ReleaseLink(4, 0);
  RunUntilIdle();
  EXPECT_EQ(open.GetResult().error(), Status::kSharingViolation);
}

// Node 3 does not hear of the return, and relies on the old bounds when node 0 is suspected.
TEST_F(SuspicionTest, ReturningNodeObtainsNothingUntilAllHaveAnnouncedIt) {
  SilenceNode(2);
  for (int node = 0; node < kNodeCount; ++node) HoldLink(node, 3);
  ResumeNode(2);
  Future open(StartOpen(2, kDenyAll));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  for (int node = 0; node < kNodeCount; ++node) ReleaseLink(node, 3);
  RunUntilIdle();
  EXPECT_TRUE(open.GetResult());
}

// Node 0 does not hear of node 2's return, so it believes that it has witnessed all of node 1's
// grants, and relies on that once it has evicted node 1.
TEST_F(SuspicionTest, ReturningNodeDoesNotLetOneOfTwoNodesProceedWithoutTheOther) {
  DeclareDead(4);
  DeclareDead(3);
  SilenceNode(2);
  SelectKeyOf(1);
  HoldLink(1, 0);
  HoldLink(2, 0);
  ResumeNode(2);
  RunUntilIdle();
  SuspectNode(1, 0);
  Future first_open(StartOpen(1, kDenyAll));
  RunUntilIdle();

  CrashNode(2);
  EvictNode(1);
  StartRecovery();
  Future second_open(StartOpen(0, kDenyAll));
  RunUntilIdle();
  EXPECT_FALSE(first_open.IsReady());
  ASSERT_TRUE(second_open.IsReady());
  EXPECT_TRUE(second_open.GetResult());
}

TEST_F(SuspicionTest, LastCloseOfAMovedHandleUnlinksAlthoughTheSourcesDiscardIsUnanswered) {
  const Handle moving = Open(2);
  ASSERT_EQ(simulation.RunTask(moving.service.UpdateLink(moving.claim, {true})), Status::kSuccess);
  proto::handover::Claim state;
  moving.service.GetClaimMover().ExportClaim(moving.claim, state);
  records::LockService& destination = GetRecords(3).GetLockService();
  records::HandleClaim& imported = destination.GetClaimMover().ImportClaim(state);
  records::ClaimMover::YieldClaim(moving.claim, NodeId{3});
  ASSERT_EQ(simulation.RunTask(destination.GetClaimMover().Adopt(imported)), Status::kSuccess);
  HoldLink(2, 0);
  HoldLink(3, 0);
  moving.service.GetClaimMover().DiscardClaim(moving.claim);
  RunUntilIdle();

  records::ClaimMover::CompleteAdoption(imported);
  bool has_client_unlinked = false;
  const auto unlink = [&](const locking::LinkState& /*link*/) -> Task<Status> {
    has_client_unlinked = true;
    co_return Status::kSuccess;
  };
  Future close(destination.Close(imported, unlink));
  RunUntilIdle();
  DeclareDead(0);
  ASSERT_TRUE(close.IsReady());
  EXPECT_TRUE(has_client_unlinked);
}

TEST_F(SuspicionTest, DelayedRequestPrecedesTheMastersLaterOneThatAwaitsItsRegistration) {
  const Handle remote = Open(2);
  Open(3);
  const Handle own = Open(0);
  HoldLink(2, 0);
  Waiter& first = StartWaiter(remote);
  HoldLink(1, 0);
  Waiter& second = StartWaiter(own);
  ReleaseLink(2, 0);
  RunUntilIdle();
  ReleaseLink(1, 0);
  RunUntilIdle();
  ExpectGrantOrder({&first, &second});
}

TEST_F(SuspicionTest, NeitherDeletionNorUndeletionWaitsForASilentNodeWithoutAHandle) {
  const Handle handle = Open(2);
  ASSERT_EQ(simulation.RunTask(handle.service.UpdateLink(handle.claim, {true})), Status::kSuccess);
  SilenceNode(4);
  Future undeletion(handle.service.UpdateLink(handle.claim, {false}));
  RunUntilIdle();
  EXPECT_EQ(undeletion.GetResult(), Status::kSuccess);

  SelectKeyOf(0);
  const Handle other = Open(2);
  ASSERT_EQ(simulation.RunTask(other.service.UpdateLink(other.claim, {true})), Status::kSuccess);
  Close(other);
  EXPECT_EQ(unlink_count, 1);
}

TEST_F(SuspicionTest, RecoveryMasterEvictsASuspectThatDoesNotReturn) {
  SilenceNode(3);
  simulation.RunFor(7s);
  EXPECT_EQ(eviction_requests, std::vector{NodeId{3}});
}

}  // namespace
}  // namespace godwit::recovery
