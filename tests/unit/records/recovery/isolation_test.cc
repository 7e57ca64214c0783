// A failed node affects only its own entries and buckets.

#include "godwit/proto/handover.pb.h"
#include "records/origin/claim_mover.h"
#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using simulation::Future;

class IsolationTest : public RecordCluster {
 protected:
  static constexpr int kSilentNode = 4;

  void SetUp() override {
    needs_versions = false;
    StartCluster(
        {.delegation_threshold = 1, .recall_penalty = 0, .min_consecutive_release_count = 1});
  }

  void PublishView() {
    StartRecovery();
    RunUntilIdle();
  }

  // Declares node 1 dead while another node is evicted and cannot be fenced.
  void CrashBesideUnfencedNode() {
    EvictNode(kSilentNode);
    PublishView();
    CrashNode(1);
    PublishView();
  }

  void EvictUntilLeaseEnd(const std::vector<int>& nodes) {
    for (const int node : nodes) EvictNode(node);
    have_evicted_leases_ended = false;
    PublishView();
    have_evicted_leases_ended = true;
    PublishView();
  }

  // Has `observer` suspect `suspect`, which receives no further message.
  void ReplaceNode(int observer, int suspect) {
    for (int node = 0; node < kNodeCount; ++node) {
      if (node != suspect) HoldLink(node, suspect);
    }
    SuspectNode(observer, suspect);
    RunUntilIdle();
  }

  // Expects that `handle` gets kLock only once all of `nodes` have died, in that order.
  void ExpectGrantAfterDeaths(Handle handle, const std::vector<int>& nodes) {
    Future lock(handle.service.Lock(handle.claim, {&kLock, 1}));
    for (const int node : nodes) {
      RunUntilIdle();
      EXPECT_FALSE(lock.IsReady()) << "before the death of node " << node;
      CrashNode(node);
      PublishView();
    }
    EXPECT_TRUE(lock.GetResult());
  }

  // Returns a handle of node 0. As the only user, that node would have a bound with all locks.
  Handle OpenSharedFile(int other_node) {
    Open(other_node);
    return Open(0);
  }
};

TEST_F(IsolationTest, DeadNodesLockIsReleasedWhileAnotherNodeIsUnfenced) {
  const std::array handles = {Open(1), Open(2), Open(3)};
  ASSERT_TRUE(TryLock(handles[0]));
  Waiter& first = StartWaiter(handles[2]);
  StartWaiter(handles[0]);
  Waiter& second = StartWaiter(handles[1]);
  CrashBesideUnfencedNode();
  ExpectGrantOrder({&first, &second});
}

TEST_F(IsolationTest, DeadNodesMigratedRecordIsReleasedWithAHigherVersion) {
  needs_versions = true;
  const Handle dead = Open(1, kDenyAll);
  ASSERT_TRUE(IsDataMaster(1));
  CrashBesideUnfencedNode();
  EXPECT_GT(Open(2, kDenyAll).version, dead.version);
}

TEST_F(IsolationTest, DeadNodesDelegationIsReleased) {
  const Handle other = Open(2);
  const Handle dead = Open(1);
  ASSERT_TRUE(TryLock(dead));
  Unlock(dead);
  record_message_count = 0;
  ASSERT_TRUE(TryLock(dead));
  ASSERT_EQ(record_message_count, 0);
  CrashBesideUnfencedNode();
  EXPECT_TRUE(TryLock(other));
}

TEST_F(IsolationTest, DeadNodesLockIsReleasedWhileAMemberIsSilent) {
  ASSERT_TRUE(TryLock(Open(1)));
  Waiter& waiter = StartWaiter(Open(2));
  for (int node = 0; node < kSilentNode; ++node) HoldLink(kSilentNode, node);
  CrashNode(1);
  PublishView();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(IsolationTest, UnfencedNodeKeepsItsLockUntilItIsDead) {
  ASSERT_TRUE(TryLock(Open(kSilentNode)));
  Waiter& waiter = StartWaiter(Open(2));
  CrashBesideUnfencedNode();
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);
  CrashNode(kSilentNode);
  Recover();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(IsolationTest, TakeoverThatHasANodesReportDoesNotWaitForItsLaterFailure) {
  SelectKeyOf(1);
  ASSERT_TRUE(TryLock(Open(1)));
  const Handle handle = Open(2);
  Waiter& waiter = StartWaiter(handle);
  EvictNode(1);
  PublishView();
  EXPECT_EQ(waiter.GetStatus(), Status::kPending);

  EvictNode(GetLocationMaster(2) == kSilentNode ? 3 : kSilentNode);
  PublishView();
  CrashNode(1);
  PublishView();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

TEST_F(IsolationTest, TakeoverWaitsForAnUnfencedNodeWhoseClaimsNobodyKnows) {
  SelectKeyOf(1);
  Open(kSilentNode, kDenyAll);
  CrashBesideUnfencedNode();
  Future open(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  CrashNode(kSilentNode);
  Recover();
  EXPECT_TRUE(open.GetResult());
}

// The master and its witness fail together, so no survivor knows the master's own locks.
TEST_F(IsolationTest, TakeoverWithoutBoundsReleasesAfterTheLeasesEndAndGrantsNothing) {
  constexpr locking::RangeLock kOtherLock{{100, 1}, locking::RangeMode::kExclusive};
  SelectKeyOf(3);
  const Handle holder = Open(1);
  ASSERT_TRUE(TryLock(holder));
  Waiter& waiter = StartWaiter(Open(2));
  const Handle silent = Open(3);
  ASSERT_TRUE(simulation.RunTask(silent.service.Lock(silent.claim, {&kOtherLock, 1})));
  EvictNode(3);
  EvictNode(kSilentNode);
  Future unlock(holder.service.Unlock(holder.claim, kLock.range));
  Future lock(holder.service.Lock(holder.claim, {&kOtherLock, 1}));
  PublishView();
  EXPECT_FALSE(unlock.IsReady());

  const auto commit_count = GetCounters(0).GetCount("recovery.commits");
  have_evicted_leases_ended = true;
  PublishView();
  EXPECT_TRUE(unlock.IsReady());
  EXPECT_EQ(GetCounters(0).GetCount("recovery.commits"), commit_count);
  for (const int node : {kSilentNode, 3}) {
    EXPECT_FALSE(lock.IsReady());
    EXPECT_EQ(waiter.GetStatus(), Status::kPending);
    CrashNode(node);
    PublishView();
  }
  EXPECT_TRUE(lock.GetResult());
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

// The evicted nodes can have suspected node 0, and granted this lock without its knowledge.
TEST_F(IsolationTest, SoleMemberServesNoneOfItsOwnRecordsBesideUnfencedNodes) {
  SelectKeyOf(0);
  const Handle handle = OpenSharedFile(1);
  EvictUntilLeaseEnd({1, 2, 3, kSilentNode});
  ExpectGrantAfterDeaths(handle, {1, 2, 3, kSilentNode});
}

TEST_F(IsolationTest, SoleMemberExecutesReleasesBesideUnfencedNodes) {
  SelectKeyOf(2);
  const Handle handle = OpenSharedFile(1);
  ASSERT_TRUE(TryLock(handle));
  EvictUntilLeaseEnd({1, 2, 3, kSilentNode});
  Future unlock(handle.service.Unlock(handle.claim, kLock.range));
  RunUntilIdle();
  EXPECT_TRUE(unlock.IsReady());
  ExpectGrantAfterDeaths(handle, {1, 2, 3, kSilentNode});
}

// Nodes 2 and 3 replace both others. Node 0 knows only of the absence of node 1.
TEST_F(IsolationTest, HalfOfTheMembersServeNoRecordThatTheOtherHalfHasTakenOver) {
  CrashNode(kSilentNode);
  Recover();
  SelectKeyOf(0);
  const Handle handle = OpenSharedFile(2);
  ReplaceNode(2, 1);
  ReplaceNode(2, 0);
  ASSERT_TRUE(TryLock(Open(2)));
  ReleaseLink(0, 1);
  ReleaseLink(1, 0);
  EvictUntilLeaseEnd({2, 3});
  ExpectGrantAfterDeaths(handle, {3, 2});
}

// No recovery without an evicted node has included nodes 1 and 2.
TEST_F(IsolationTest, NodesThatJoinedBesideAnUnfencedOneCanHaveTakenARecordOver) {
  for (const int node : {1, 2, 3}) CrashNode(node);
  Recover();
  EvictUntilLeaseEnd({kSilentNode});
  for (const int node : {1, 2}) StartNode(node);
  PublishView();
  SelectKeyOf(0);
  const Handle handle = OpenSharedFile(1);
  ReplaceNode(1, 0);
  ASSERT_TRUE(TryLock(Open(1)));
  EvictUntilLeaseEnd({1, 2});
  ExpectGrantAfterDeaths(handle, {2, 1});
}

class OutdatedBoundsTest : public IsolationTest {
 protected:
  // The silent node returns during the absence of node 0, and all nodes that know of that die.
  void OutdateBoundsOfSilentNode() {
    HoldLink(kSilentNode, 0);
    SilenceNode(kSilentNode);
    ReplaceNode(1, 0);
    ResumeNode(kSilentNode);
    RunUntilIdle();
    ASSERT_TRUE(TryLock(Open(kSilentNode)));
    for (const int node : {1, 2, 3}) CrashNode(node);
    EvictUntilLeaseEnd({kSilentNode});
  }
};

TEST_F(OutdatedBoundsTest, SoleMemberDoesNotUseThem) {
  const Handle handle = OpenSharedFile(1);
  OutdateBoundsOfSilentNode();
  ExpectGrantAfterDeaths(handle, {kSilentNode});
}

TEST_F(OutdatedBoundsTest, RestartedNodeDoesNotReceiveThemAsComplete) {
  SelectKeyOf(1);
  OutdateBoundsOfSilentNode();
  StartNode(1);
  ReleaseLink(1, 0);
  PublishView();
  Future open(GetRecords(1).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  CrashNode(kSilentNode);
  Recover();
  EXPECT_TRUE(open.GetResult());
}

// Of two active nodes, one would know of a takeover of the other's buckets.
TEST_F(IsolationTest, TwoActiveNodesAndThenEitherServeTheirRecordsBesideAnUnfencedMajority) {
  const Handle handle = OpenSharedFile(1);
  EvictUntilLeaseEnd({2, 3, kSilentNode});
  EXPECT_TRUE(GetRecords(0).GetBuckets().IsActivated());
  CrashNode(1);
  PublishView();
  Future lock(handle.service.Lock(handle.claim, {&kLock, 1}));
  RunUntilIdle();
  EXPECT_TRUE(lock.IsReady() && lock.GetResult());
}

// The replaced master reads each view, and erases a dead source's lock from its outdated record.
class AdoptionBesideReplacedMasterTest : public IsolationTest {
 protected:
  void SetUp() override {
    IsolationTest::SetUp();
    const Handle holder = Open(1);
    ASSERT_TRUE(TryLock(holder));
    waiter = &StartWaiter(Open(kLocationMaster));
    ReplaceNode(1, kLocationMaster);
    proto::handover::Claim state;
    holder.service.GetClaimMover().ExportClaim(holder.claim, state);
    records::LockService& destination = GetRecords(2).GetLockService();
    records::HandleClaim& imported = destination.GetClaimMover().ImportClaim(state);
    records::ClaimMover::YieldClaim(holder.claim, NodeId{2});
    adoption.emplace(destination.GetClaimMover().Adopt(imported));
    RunUntilIdle();
  }

  Waiter* waiter = nullptr;
  std::optional<Future<Status>> adoption;
};

TEST_F(AdoptionBesideReplacedMasterTest, DeathOfTheSourceLeavesOneHolder) {
  CrashNode(1);
  PublishView();
  EXPECT_EQ(waiter->GetStatus(), Status::kSuccess);
  EvictUntilLeaseEnd({kLocationMaster});
  EXPECT_EQ(adoption->GetResult(), Status::kFileClosed);
}

TEST_F(AdoptionBesideReplacedMasterTest, CompletesAtTheEndOfTheMastersLease) {
  EvictNode(kLocationMaster);
  PublishView();
  EXPECT_FALSE(adoption->IsReady());
  have_evicted_leases_ended = true;
  PublishView();
  EXPECT_EQ(adoption->GetResult(), Status::kSuccess);
}

TEST_F(AdoptionBesideReplacedMasterTest, CompletesAtTheMastersReturn) {
  for (int node = 1; node < kNodeCount; ++node) ReleaseLink(node, kLocationMaster);
  RunUntilIdle();
  EXPECT_EQ(adoption->GetResult(), Status::kSuccess);
  CrashNode(1);
  PublishView();
  EXPECT_EQ(waiter->GetStatus(), Status::kPending);
}

TEST_F(IsolationTest, UnfencedMasterDelaysOnlyTheKeysThatItHasUsed) {
  SelectKeyOf(kSilentNode);
  const records::RecordKey used_key = key;
  ASSERT_TRUE(TryLock(Open(kSilentNode)));
  Waiter& blocked = StartWaiter(Open(2));
  SelectKeyOf(kSilentNode);
  const Handle holder = Open(1);
  ASSERT_TRUE(TryLock(holder));
  Waiter& waiter = StartWaiter(Open(2));
  EvictNode(kSilentNode);
  PublishView();

  EXPECT_FALSE(TryLock(Open(3)));
  Unlock(holder);
  ExpectGrantOrder({&waiter});
  Future probe(GetRecords(3).GetLockService().ProbeOpen(used_key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(probe.IsReady());
  EXPECT_EQ(blocked.GetStatus(), Status::kPending);
  CrashNode(kSilentNode);
  Recover();
  EXPECT_EQ(blocked.GetStatus(), Status::kSuccess);
}

TEST_F(IsolationTest, MasterGrantsToItselfOnlyAfterItsWitnessKnowsTheKey) {
  HoldLink(0, 1);
  Future open(GetRecords(0).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  ReleaseLink(0, 1);
  RunUntilIdle();
  EXPECT_TRUE(open.GetResult());
}

TEST_F(IsolationTest, MastersOwnProbeBoundsNothingAndIsNotAnsweredAfterItsEviction) {
  SelectKeyOf(kSilentNode);
  EXPECT_EQ(Probe(kSilentNode), Status::kSuccess);
  EvictNode(kSilentNode);
  PublishView();
  Open(2, kDenyAll);

  ResumeNode(kSilentNode);
  Future probe(GetRecords(kSilentNode).GetLockService().ProbeOpen(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(probe.IsReady());
}

TEST_F(IsolationTest, RegistrationEndsOnlyWhenTheKeyIsIdleAndUnclaimed) {
  SelectKeyOf(kSilentNode);
  const records::RecordKey held_key = key;
  Open(kSilentNode, kDenyAll);
  SelectKeyOf(kSilentNode);
  Close(Open(kSilentNode, kDenyAll));
  simulation.RunFor(11s);
  EvictNode(kSilentNode);
  PublishView();
  EXPECT_EQ(Probe(2), Status::kSuccess);
  Future probe(GetRecords(2).GetLockService().ProbeOpen(held_key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(probe.IsReady());
}

TEST_F(IsolationTest, RequestThatWaitsForOneNodeDoesNotWaitForTheUnusedScopeOfTheNext) {
  SelectKeyOf(3);
  Close(Open(3));
  Open(kSilentNode);
  Close(Open(3));
  const records::RecordKey registered_key = key;
  SelectKeyOf(1);
  Close(Open(3, kDenyAll));
  const records::RecordKey migrated_key = key;
  SelectKeyOf(3);
  Close(Open(3, kDenyAll));
  EvictNode(kSilentNode);
  PublishView();
  simulation.RunFor(3s);
  EvictNode(3);
  PublishView();
  CrashNode(kSilentNode);
  PublishView();
  for (const records::RecordKey& used_key : {key, registered_key, migrated_key}) {
    key = used_key;
    EXPECT_EQ(Probe(2), Status::kSuccess);
  }
}

// The parameter is the second failing node's rank among the bucket's next masters.
class SecondFailureTest : public IsolationTest, public testing::WithParamInterface<int> {};

TEST_P(SecondFailureTest, EvictedNodesUnqueuedRequestDelaysNoOther) {
  SelectKeyOf(kSilentNode);
  const auto nodes = GetRecords(0).GetBuckets().ListSuccessors(key, NodeId{kSilentNode}, 3);
  const int second_node = ToInteger(nodes[GetParam()]);
  const std::array handles = {Open(second_node), Open(ToInteger(nodes[2]))};
  ASSERT_TRUE(TryLock(Open(kSilentNode)));
  EvictNode(kSilentNode);
  StartWaiter(handles[0]);
  PublishView();
  Waiter& waiter = StartWaiter(handles[1]);
  simulation.RunFor(1s);
  EvictNode(second_node);
  PublishView();
  CrashNode(kSilentNode);
  PublishView();
  EXPECT_EQ(waiter.GetStatus(), Status::kSuccess);
}

INSTANTIATE_TEST_SUITE_P(, SecondFailureTest, testing::Values(0, 1));

TEST_F(IsolationTest, RefusalNeedsNoConfirmationByAnEvictedNode) {
  const Handle holder = Open(1);
  ASSERT_TRUE(TryLock(holder));
  StartWaiter(Open(kSilentNode));
  EvictNode(kSilentNode);
  Unlock(holder);
  Future refusal(holder.service.Lock(holder.claim, {&kLock, 1}, nullptr));
  PublishView();
  ASSERT_TRUE(refusal.IsReady());
  EXPECT_EQ(refusal.GetResult().error(), Status::kLockNotGranted);
}

TEST_F(IsolationTest, OpenThatALiveHandleRefusesDoesNotWaitForABound) {
  SelectKeyOf(kSilentNode);
  Open(kSilentNode);
  Open(1);
  EvictNode(kSilentNode);
  PublishView();
  Future open(GetRecords(2).GetLockService().Open(key, {kDenyAll}));
  RunUntilIdle();
  ASSERT_TRUE(open.IsReady());
  EXPECT_EQ(open.GetResult().error(), Status::kSharingViolation);
}

// The storage can give the inode number to a new file.
TEST_F(IsolationTest, RemovedFileLeavesNoBound) {
  std::vector<records::RecordKey> keys;
  for (const auto& [master, remover] :
       {std::pair(kSilentNode, kSilentNode), {kSilentNode, 1}, {1, kSilentNode}}) {
    for (const bool is_replacing : {false, true}) {
      SelectKeyOf(master);
      keys.push_back(key);
      Close(Open(kSilentNode));
      records::LockService& service = GetRecords(remover).GetLockService();
      Future open(service.Open(key, {.mode = kDenyAll, .is_replacing = is_replacing}));
      RunUntilIdle();
      const Handle handle{service, *open.GetResult()->claim};
      if (!is_replacing) {
        const Future update(service.UpdateLink(handle.claim, {.is_delete_pending = true}));
        RunUntilIdle();
      }
      Close(handle);
    }
  }
  RunUntilIdle();
  EvictNode(kSilentNode);
  PublishView();
  for (const records::RecordKey& removed_key : keys) {
    Future probe(GetRecords(2).GetLockService().ProbeOpen(removed_key, {kDenyAll}));
    RunUntilIdle();
    EXPECT_TRUE(probe.IsReady()) << "key_index=" << &removed_key - keys.data();
  }
}

TEST_F(IsolationTest, WitnessWithoutTheMastersLastMarkerReportsNoBounds) {
  SelectKeyOf(kSilentNode);
  Open(kSilentNode, kDenyAll);
  HoldLink(kSilentNode, 0);  // Node 0 is its witness.
  PublishView();
  EvictNode(kSilentNode);
  PublishView();
  Future probe(GetRecords(2).GetLockService().ProbeOpen(key, {kDenyAll}));
  RunUntilIdle();
  EXPECT_FALSE(probe.IsReady());
}

TEST_F(IsolationTest, JoinPausesOnlyTheBucketsThatItMoves) {
  CrashNode(3);
  Recover();
  const std::array handles = {Open(1), Open(2)};
  StartNode(3);
  for (int node = 0; node < kSilentNode; ++node) HoldLink(kSilentNode, node);
  PublishView();
  ASSERT_TRUE(GetRecovery(0).IsRecovering());
  EXPECT_TRUE(TryLock(handles[0]));
  EXPECT_FALSE(TryLock(handles[1]));
}

TEST_F(IsolationTest, MigratedRecordIsServedWhileItsLocationMasterIsUnfenced) {
  const Handle handle = Open(2);
  EvictNode(kLocationMaster);
  PublishView();
  ASSERT_NE(GetLocationMaster(2), 2);
  EXPECT_TRUE(TryLock(handle));
  CrashNode(kLocationMaster);
  Recover();
  EXPECT_FALSE(TryLock(Open(3)));
}

// The parameter is the file's master.
class EvictedOpenerTest : public IsolationTest, public testing::WithParamInterface<int> {};

TEST_P(EvictedOpenerTest, DeletionIsAcknowledgedAtTheLeasesEndAndSurvivesUntilTheDeath) {
  SelectKeyOf(GetParam());
  Open(kSilentNode);
  const int node = ToInteger(GetRecords(0).GetBuckets().ListSuccessors(key, NodeId{4}, 4).back());
  const Handle handle = Open(node);
  EvictNode(kSilentNode);
  bool is_only_open = true;
  Future update(handle.service.UpdateLinkBeforeClose(handle.claim, {.is_delete_pending = true},
                                                     &is_only_open));
  PublishView();
  EXPECT_FALSE(update.IsReady());
  have_evicted_leases_ended = true;
  PublishView();
  ASSERT_TRUE(update.IsReady());
  EXPECT_FALSE(is_only_open);

  const Future close(StartClose(handle));
  RunUntilIdle();
  CrashNode(GetLocationMaster(node));  // With the record, which has the deletion.
  PublishView();
  EXPECT_EQ(unlink_count, 0);
  CrashNode(kSilentNode);
  Recover();
  EXPECT_EQ(unlink_count, 1);
}

INSTANTIATE_TEST_SUITE_P(, EvictedOpenerTest, testing::Values(0, 4));

TEST_F(IsolationTest, RecordInALateReportIsRecalledForTheOperationsThatWaitedForItsBound) {
  const auto ranks_silent_node_second = [this] {
    return GetRecords(0).GetBuckets().ListSuccessors(key, NodeId{0}, 1)[0] == NodeId{kSilentNode};
  };
  while (ranks_silent_node_second()) SelectKeyOf(kLocationMaster);
  Open(kSilentNode, kDenyAll);
  ASSERT_TRUE(IsDataMaster(kSilentNode));
  SilenceNode(kSilentNode);
  SilenceNode(kLocationMaster);
  Future probe(GetRecords(2).GetLockService().ProbeOpen(key, {kDenyAll}));
  RunUntilIdle();
  ASSERT_FALSE(probe.IsReady());
  ResumeNode(kSilentNode);
  RunUntilIdle();
  ASSERT_TRUE(probe.IsReady());
  EXPECT_EQ(probe.GetResult(), Status::kSharingViolation);
}

TEST_F(IsolationTest, LinkUpdateDoesNotWaitForADeadOpener) {
  Open(1);
  const Handle handle = Open(2);
  CrashNode(1);
  Future update(handle.service.UpdateLink(handle.claim, {.is_delete_pending = true}));
  CrashBesideUnfencedNode();
  EXPECT_EQ(update.GetResult(), Status::kSuccess);
}

}  // namespace
}  // namespace godwit::recovery
