#include "unit/records/directories/name_cluster.h"

namespace godwit::names {
namespace {

using TakeoverTest = NameClusterTest;

TEST_F(TakeoverTest, RestoresClaimsAtTheNewMaster) {
  Claim claim = ClaimEntry(1, "a");
  DeclareNodeDead(0);
  CacheValue(2, "a", "old");
  EXPECT_EQ(GetState(2, "a"), "unknown");
  claim = {};
  RunUntilIdle();
  CacheValue(2, "a", "new");
  EXPECT_EQ(GetState(3, "a"), "new");
}

TEST_F(TakeoverTest, CachesNothingWhileASilentNodeMayHaveClaims) {
  const Claim unknown_claim = ClaimEntry(0, "a");
  IsolateNode(0);
  EvictNode(0, /*has_lease_ended=*/true);
  ClaimEntry(1, "b").SetValue(MakeValue(1, "new"));
  CacheValue(1, "a", "old");
  EXPECT_EQ(GetState(2, "a"), "unknown");
  EXPECT_EQ(GetState(2, "b"), "unknown");
  EXPECT_FALSE(LookUp(2, "a", {}, /*requests_hold=*/true).is_held);
  const Stamp stamp = simulation.RunTask(StartListing(1)).stamp;

  DeclareNodeDead(0);
  StoreNames(1, stamp, {});
  EXPECT_EQ(GetState(2, "a"), "unknown");
  CacheValue(1, "a", "new");
  EXPECT_EQ(GetState(2, "a"), "new");
}

class BoundedUseTest : public NameClusterTest {
 protected:
  BoundedUseTest() {
    view.cluster_version = cluster_log::kRelease05Version;
    PublishView();
  }

  void SilenceNode(int node) {
    IsolateNode(node);
    SuspectNode(node);
  }

  bool CanRecallHolds() {
    Future claim(StartClaim(2, "a", /*recalls_holds=*/true));
    simulation.RunFor(1s);
    return claim.IsReady();
  }

  bool CanCacheValue() {
    CacheValue(2, "a", "old");
    return GetState(2, "a") == "old";
  }
};

TEST_F(BoundedUseTest, CachesADirectoryInWhichTheSilentMasterHasNoClaim) {
  std::ignore = ClaimEntry(0, "a");
  simulation.RunFor(1s);
  SilenceNode(0);
  EXPECT_TRUE(CanCacheValue());
  EXPECT_TRUE(LookUp(2, "a", {}, /*requests_hold=*/true).is_held);
  DeclareNodeDead(0);
  EXPECT_EQ(GetState(2, "a"), "old");
}

TEST_F(BoundedUseTest, CachesNothingBesideAClaimOfTheSilentMaster) {
  const Claim claim = ClaimEntry(0, "a");
  std::ignore = ClaimEntry(0, "b");
  simulation.RunFor(1s);
  SilenceNode(0);
  EXPECT_FALSE(CanCacheValue());
}

TEST_F(BoundedUseTest, CachesNothingBesideAnEntryLockOfTheSilentMaster) {
  const auto grants = simulation.RunTask(
      nodes[0].names.LockEntries(directory, {{.key = "a", .spellings = {"a"}}}, kMaxAge));
  simulation.RunFor(1s);
  SilenceNode(0);
  EXPECT_FALSE(CanCacheValue());
}

TEST_F(BoundedUseTest, CachesNothingBesideASilentNodesClaimAtAMasterThatFailsNext) {
  const Claim claim = ClaimEntry(1, "a");
  SilenceNode(1);
  SilenceNode(0);
  EXPECT_FALSE(CanCacheValue());
}

TEST_F(BoundedUseTest, GrantsNoClaimToANodeThatHasNotLearnedOfItsAbsence) {
  for (const int peer : {0, 2, 3})
    simulation.GetNetwork().HoldLink(static_cast<NodeId>(peer), NodeId{1});
  SuspectNode(1);
  Future claim(StartClaim(1, "a"));
  EXPECT_TRUE(CanCacheValue());
  for (const int peer : {0, 2, 3})
    simulation.GetNetwork().ReleaseLink(static_cast<NodeId>(peer), NodeId{1});
  RunUntilIdle();
  EXPECT_TRUE(claim.IsReady());
  EXPECT_FALSE(CanCacheValue());
}

TEST_F(BoundedUseTest, ChangesADirectoryInWhoseParentTheSilentMasterHoldsNothing) {
  ASSERT_TRUE(LookUp(0, "a", {}, /*requests_hold=*/true).is_held);
  nodes[0].names.ReleaseHold(directory, "a");
  simulation.RunFor(1s);
  SilenceNode(0);
  EXPECT_TRUE(CanRecallHolds());
}

TEST_F(BoundedUseTest, ChangesNoDirectoryThatTheSilentMasterHolds) {
  for (const char* name : {"a", "b"})
    ASSERT_TRUE(LookUp(0, name, {}, /*requests_hold=*/true).is_held);
  nodes[0].names.ReleaseHold(directory, "b");
  simulation.RunFor(1s);
  SilenceNode(0);
  EXPECT_FALSE(CanRecallHolds());
}

TEST_F(BoundedUseTest, ChangesNoDirectoryThatASilentNodeHoldsFromAMasterThatHasDied) {
  ASSERT_TRUE(LookUp(1, "a", {}, /*requests_hold=*/true).is_held);
  SilenceNode(1);
  DeclareNodeDead(0);
  EXPECT_FALSE(CanRecallHolds());
}

TEST_F(BoundedUseTest, GivesNoHoldToANodeThatHasNotLearnedOfItsAbsence) {
  for (const int peer : {0, 2, 3})
    simulation.GetNetwork().HoldLink(static_cast<NodeId>(peer), NodeId{1});
  SuspectNode(1);
  const Future lookup(StartLookUp(1, "a", {}, /*requests_hold=*/true));
  RunUntilIdle();
  EXPECT_TRUE(CanRecallHolds());
}

TEST_F(TakeoverTest, KeepsAnOutdatedMasterFromAnsweringItsOwnClient) {
  CacheValue(1, "a", "old");
  IsolateNode(0);
  SuspectNode(0);
  std::ignore = ClaimEntry(1, "a");
  Future lookup(StartLookUp(0, "a"));
  simulation.RunFor(1s);
  EXPECT_FALSE(lookup.IsReady());
  ReconnectNode(0);
  EXPECT_EQ(DescribeAnswer(lookup.GetResult()), "unknown");
}

TEST_F(TakeoverTest, DiscardsItsValuesWhenItEvictsAllWhoSuspectedIt) {
  CacheValue(1, "a", "old");
  IsolateNode(0);
  SuspectNode(0);
  std::ignore = ClaimEntry(1, "a");
  Future lookup(StartLookUp(0, "a"));
  RunUntilIdle();

  view.evicted.assign(view.members.begin() + 1, view.members.end());
  view.members.resize(1);
  PublishView();
  EXPECT_EQ(DescribeAnswer(lookup.GetResult()), "unknown");
  CacheValue(0, "a", "old");
  EXPECT_EQ(GetState(0, "a"), "unknown");
  for (int node = 1; node < kNodeCount; ++node) DeclareNodeDead(node);
  CacheValue(0, "a", "new");
  EXPECT_EQ(GetState(0, "a"), "new");
}

TEST_F(TakeoverTest, AsksAnotherPeerOnceTheWitnessIsSuspected) {
  CacheValue(1, "a", "old");
  IsolateNode(1);
  Future lookup(StartLookUp(0, "a"));
  RunUntilIdle();
  SuspectNode(1);
  ASSERT_TRUE(lookup.IsReady());
  EXPECT_EQ(DescribeAnswer(lookup.GetResult()), "old");
}

TEST_F(TakeoverTest, AllowsNoChangeWhileAWitnessWithoutALeaseCanConfirmTheOldMap) {
  for (const int node : {2, 3}) {
    for (const int peer : {0, 1}) {
      simulation.GetNetwork().HoldLink(static_cast<NodeId>(node), static_cast<NodeId>(peer));
    }
  }
  nodes[2].recovery.HandleSuspicion({nodes[0].process.GetMember()});
  std::erase(view.members, nodes[1].process.GetMember());
  view.evicted.push_back(nodes[1].process.GetMember());
  view.have_evicted_leases_ended = true;
  view.generation = Generation{ToInteger(view.generation) + 1};
  for (const int node : {2, 3}) {
    nodes[node].recovery.HandleView(view);
    nodes[node].recovery.ReportClaims();
  }
  Future claim(StartClaim(2, "a"));
  simulation.RunFor(1s);
  EXPECT_EQ(GetState(0, "a"), "unknown");
  EXPECT_FALSE(claim.IsReady());
}

TEST_F(TakeoverTest, AllowsNoChangeWhileTwoNodesCanAgreeOnTheOldMap) {
  IsolateNode(0);
  IsolateNode(1);
  std::erase(view.members, nodes[1].process.GetMember());
  view.evicted.push_back(nodes[1].process.GetMember());
  EvictNode(0);
  Future claim(StartClaim(2, "a"));
  simulation.RunFor(1s);
  EXPECT_FALSE(claim.IsReady());
  EvictNode(0, /*has_lease_ended=*/true);
  EXPECT_TRUE(claim.IsReady());
}

TEST_F(TakeoverTest, ChangesADirectoryOnlyOnceUnknownHoldersCannotAnswer) {
  IsolateNode(0);
  EvictNode(0);
  Future claim(StartClaim(2, "a", /*recalls_holds=*/true));
  simulation.RunFor(1s);
  EXPECT_FALSE(claim.IsReady());
  EvictNode(0, /*has_lease_ended=*/true);
  EXPECT_TRUE(claim.IsReady());
}

TEST_F(TakeoverTest, EndsAHoldWithItsLeaseAndAClaimWithItsNode) {
  EXPECT_TRUE(LookUp(1, "directory", {}, /*requests_hold=*/true).is_held);
  const Claim silent_claim = ClaimEntry(1, "a");
  IsolateNode(1);
  Future claim(StartClaim(2, "directory", /*recalls_holds=*/true));
  EvictNode(1);
  EXPECT_FALSE(claim.IsReady());
  EvictNode(1, /*has_lease_ended=*/true);
  EXPECT_TRUE(claim.IsReady());
  const Stamp stamp = LookUp(2, "a").stamp;
  StoreValue(2, "a", stamp, "old");
  EXPECT_EQ(GetState(2, "a"), "unknown");

  DeclareNodeDead(1);
  StoreValue(2, "a", stamp, "old");
  EXPECT_EQ(GetState(2, "a"), "unknown");
  CacheValue(2, "a", "new");
  EXPECT_EQ(GetState(3, "a"), "new");
}

TEST_F(TakeoverTest, DiscardsWhatADeadNodeSupplied) {
  CacheNames(2, {"a", "b"});
  CacheValue(1, "a", "unsynced");
  CacheValue(2, "b", "kept");
  DeclareNodeDead(1);
  EXPECT_EQ(GetState(2, "a"), "unknown");
  EXPECT_EQ(GetState(2, "b"), "kept");

  ClaimEntry(3, "a").SetAbsent();
  EXPECT_EQ(GetState(2, "a"), "absent");
  DeclareNodeDead(3);
  EXPECT_EQ(GetState(2, "a"), "unknown");
}

}  // namespace
}  // namespace godwit::names
