#include "effects/interruption.h"
#include "unit/records/directories/name_cluster.h"

namespace godwit::names {
namespace {

using Grants = Result<std::vector<Grant>>;
using enum LockMode;

class LockTest : public NameClusterTest {
 protected:
  Task<Grants> StartLock(int node, const std::vector<std::string>& keys,
                         LockMode mode = kExclusive) {
    std::vector<LockRequest> requests;
    requests.reserve(keys.size());
    for (const std::string& key : keys) requests.push_back({key, {key}, mode});
    return nodes[node].names.LockEntries(directory, std::move(requests), kMaxAge);
  }

  Grant LockEntry(int node, const std::string& key, LockMode mode = kExclusive) {
    return std::move(simulation.RunTask(StartLock(node, {key}, mode)).value().front());
  }

  // Returns true if the lock is granted within a second. It is then released.
  bool CanLock(int node, const std::string& key, LockMode mode = kExclusive) {
    Future request(StartLock(node, {key}, mode));
    simulation.RunFor(1s);
    return request.IsReady();
  }

  bool IsGranted(Future<Grants>& request) {
    simulation.RunFor(1s);
    return request.IsReady();
  }

  static void Release(Grant& grant) { const Grant released = std::move(grant); }
  static void Release(Future<Grants>& request) { request.GetResult()->clear(); }

  void SilenceNode(int node) {
    IsolateNode(node);
    SuspectNode(node);
  }
};

TEST_F(LockTest, GrantsTheValueThatThePreviousHolderReturned) {
  EXPECT_EQ(DescribeAnswer(LockEntry(1, "a").answer), "unknown");
  CacheNames(1, {});
  Grant creator = LockEntry(1, "a");
  EXPECT_EQ(DescribeAnswer(creator.answer), "absent");
  EXPECT_EQ(GetState(3, "a"), "unknown");
  Future remover(StartLock(2, {"a"}));
  EXPECT_FALSE(IsGranted(remover));
  creator.claim.SetValue(MakeValue(1, "new"));
  Release(creator);
  ASSERT_TRUE(IsGranted(remover));
  EXPECT_EQ(DescribeAnswer(remover.GetResult()->front().answer), "new");
  EXPECT_EQ(GetState(3, "a"), "unknown");
  remover.GetResult()->front().claim.SetAbsent();
  Release(remover);
  EXPECT_EQ(DescribeAnswer(LockEntry(0, "a", kShared).answer), "absent");
}

TEST_F(LockTest, GivesNoValueWhileTheEntryHasAWriter) {
  CacheValue(1, "a", "old");
  EXPECT_EQ(DescribeAnswer(LockEntry(2, "a", kShared).answer), "old");
  Grant holder = LockEntry(2, "a");
  Claim writer = ClaimEntry(1, "a");
  holder.claim.SetValue(MakeValue(2, "old"));
  Release(holder);
  EXPECT_EQ(DescribeAnswer(LockEntry(3, "a", kShared).answer), "unknown");
  writer = {};
  EXPECT_EQ(GetState(3, "a"), "unknown");
}

TEST_F(LockTest, RemovesOnlyTheSpellingsThatItsHolderKnew) {
  CacheNames(1, {"a"});
  Grants grants = simulation.RunTask(
      nodes[1].names.LockEntries(directory, {{.key = "a", .spellings = {"A"}}}, kMaxAge));
  EXPECT_TRUE(grants->front().answer.has_all_spellings);
  EXPECT_THAT(grants->front().answer.entries.at(0).spellings, ElementsAre("a"));
  EXPECT_THAT(LookUp(2, "a").entries.at(0).spellings, ElementsAre("a", "A"));
  grants->front().claim.SetSpellings({"A"});
  grants->front().claim.SetValue(MakeValue(1, "renamed"));
  grants->clear();
  EXPECT_EQ(GetState(2, "a"), "renamed");
  EXPECT_THAT(LookUp(2, "a").entries.at(0).spellings, ElementsAre("A"));
}

TEST_F(LockTest, GrantsInOrderOfArrivalAndAllEntriesAtOnce) {
  Grant first_reader = LockEntry(1, "a", kShared);
  Grant second_reader = LockEntry(2, "a", kShared);
  Future renamer(StartLock(3, {"a", "b"}));
  EXPECT_FALSE(IsGranted(renamer));
  Future reader(StartLock(0, {"a"}, kShared));
  Future creator(StartLock(1, {"b"}));
  EXPECT_TRUE(CanLock(1, "c"));
  Release(first_reader);
  EXPECT_FALSE(IsGranted(renamer) || reader.IsReady() || creator.IsReady());
  Release(second_reader);
  ASSERT_TRUE(IsGranted(renamer));
  EXPECT_FALSE(reader.IsReady() || creator.IsReady());
  Release(renamer);
  EXPECT_TRUE(IsGranted(reader) && creator.IsReady());
}

TEST_F(LockTest, WithdrawsAnInterruptedRequest) {
  TaskScope tasks;
  Interruption interruption{nodes[2].process.GetEnvironment().scheduler, tasks,
                            [] { return true; }};
  Grant reader = LockEntry(1, "a", kShared);
  Future request(StartLock(2, {"a", "b"}).WithInterruption(&interruption));
  ASSERT_TRUE(IsGranted(request));
  EXPECT_EQ(request.GetResult().error(), Status::kWithdrawn);
  EXPECT_TRUE(CanLock(3, "a", kShared));
  EXPECT_TRUE(CanLock(3, "b"));
}

TEST_F(LockTest, EndsTheClaimOfAGrantThatCrossesItsWithdrawal) {
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{1});
  EXPECT_FALSE(CanLock(1, "a"));
  simulation.GetNetwork().ReleaseLink(NodeId{0}, NodeId{1});
  RunUntilIdle();
  CacheValue(2, "a", "old");
  EXPECT_EQ(DescribeAnswer(LockEntry(3, "a").answer), "old");
}

TEST_F(LockTest, RestoresLocksAndRepeatsRequestsAtTheNewMaster) {
  Grant holder = LockEntry(1, "a");
  Future waiter(StartLock(2, {"a"}));
  RunUntilIdle();
  DeclareNodeDead(0);
  CacheValue(3, "a", "old");
  EXPECT_EQ(GetState(3, "a"), "unknown");
  EXPECT_FALSE(IsGranted(waiter));
  Release(holder);
  EXPECT_TRUE(IsGranted(waiter));
}

TEST_F(LockTest, WaitsForASilentNodeOnlyWithTheEntriesThatItHolds) {
  const Grant changed = LockEntry(1, "a");
  const Grant opened = LockEntry(1, "b", kShared);
  SilenceNode(1);
  Future renamer(StartLock(2, {"b", "c"}));
  EXPECT_FALSE(CanLock(3, "a", kShared));
  EXPECT_TRUE(CanLock(3, "b", kShared));
  EXPECT_TRUE(CanLock(3, "c"));
  EvictNode(1, /*has_lease_ended=*/true);
  EXPECT_FALSE(IsGranted(renamer));
  DeclareNodeDead(1);
  EXPECT_TRUE(IsGranted(renamer));
  EXPECT_TRUE(CanLock(3, "a"));
}

TEST_F(LockTest, BoundsASilentMasterByItsRegistrations) {
  const Grant changed = LockEntry(0, "a");
  const Grant opened = LockEntry(0, "b", kShared);
  std::ignore = LockEntry(0, "c");
  RunUntilIdle();
  SilenceNode(0);
  EXPECT_FALSE(CanLock(2, "a", kShared));
  EXPECT_FALSE(CanLock(2, "b"));
  EXPECT_TRUE(CanLock(2, "b", kShared));
  EXPECT_TRUE(CanLock(2, "c"));
  DeclareNodeDead(0);
  EXPECT_TRUE(CanLock(2, "a"));
}

TEST_F(LockTest, KeepsARegistrationWhenTheWitnessChanges) {
  const Grant changed = LockEntry(0, "a");
  DeclareNodeDead(1);
  simulation.RunFor(30s);
  SilenceNode(0);
  EXPECT_FALSE(CanLock(2, "a"));
  EXPECT_TRUE(CanLock(2, "b"));
}

TEST_F(LockTest, BoundsASilentHolderWhenTheBucketMoves) {
  const Grant changed = LockEntry(1, "a");
  SilenceNode(1);
  DeclareNodeDead(0);
  EXPECT_FALSE(CanLock(2, "a"));
  EXPECT_TRUE(CanLock(2, "b"));
}

TEST_F(LockTest, RestoresTheLockOfAMasterThatReturns) {
  Grant changed = LockEntry(0, "a");
  SilenceNode(0);
  const Grant other = LockEntry(2, "b");
  Future waiter(StartLock(3, {"a"}));
  ReconnectNode(0);
  EXPECT_FALSE(IsGranted(waiter));
  EXPECT_FALSE(CanLock(0, "b"));
  Release(changed);
  EXPECT_TRUE(IsGranted(waiter));
}

TEST_F(LockTest, GrantsNothingToAnOutdatedMasterOrAnAbsentNode) {
  Grant holder = LockEntry(2, "b");
  Future absent_waiter(StartLock(1, {"b"}));
  RunUntilIdle();
  SilenceNode(1);
  Release(holder);
  EXPECT_TRUE(CanLock(3, "b"));
  ReconnectNode(1);
  EXPECT_TRUE(IsGranted(absent_waiter));

  SilenceNode(0);
  holder = LockEntry(2, "a");
  Future outdated(StartLock(0, {"a"}));
  EXPECT_FALSE(IsGranted(outdated));
  ReconnectNode(0);
  EXPECT_FALSE(IsGranted(outdated));
  Release(holder);
  EXPECT_TRUE(IsGranted(outdated));
}

TEST_F(LockTest, RepeatsTheRequestOfAMasterThatEvictsAllWhoSuspectedIt) {
  CacheNames(1, {});
  SilenceNode(0);
  LockEntry(1, "a").claim.SetValue(MakeValue(1, "created"));
  Future outdated(StartLock(0, {"a"}));
  RunUntilIdle();
  view.evicted.assign(view.members.begin() + 1, view.members.end());
  view.members.resize(1);
  PublishView();
  for (int node = 1; node < kNodeCount; ++node) DeclareNodeDead(node);
  ASSERT_TRUE(IsGranted(outdated));
  EXPECT_EQ(DescribeAnswer(outdated.GetResult()->front().answer), "unknown");
}

TEST_F(LockTest, KnowsAnAnnouncedLockWhoseHolderAndMasterFailTogether) {
  const auto try_lock = [this](int node, const std::string& key, LockMode mode) {
    const LockRequest request{.key = key, .mode = mode, .ignores_unbounded_nodes = mode == kShared};
    return simulation.RunTask(nodes[node].names.TryLock(directory, request)).value();
  };
  Grant released = try_lock(1, "released", kExclusive);
  const Grant held = try_lock(1, "held", kExclusive);
  simulation.RunTask(nodes[1].names.AnnounceLock(released.lock));
  simulation.RunTask(nodes[1].names.AnnounceLock(held.lock));
  EXPECT_THAT(try_lock(2, "held", kShared).answer.holders, ElementsAre(NodeId{1}));
  Release(released);
  RunUntilIdle();
  IsolateNode(0);
  IsolateNode(1);
  std::erase(view.members, nodes[1].process.GetMember());
  view.evicted.push_back(nodes[1].process.GetMember());
  EvictNode(0, /*has_lease_ended=*/true);
  EXPECT_FALSE(try_lock(2, "held", kShared).lock.IsHeld());
  EXPECT_TRUE(try_lock(2, "released", kShared).lock.IsHeld());
  EXPECT_FALSE(try_lock(2, "other", kExclusive).lock.IsHeld());
  DeclareNodeDead(1);
  EXPECT_TRUE(try_lock(2, "held", kShared).lock.IsHeld());
}

TEST_F(LockTest, AnnouncementAwaitsAbsentMembersThatHaveNoCompleteBounds) {
  const Grant holder = LockEntry(1, "a");
  IsolateNode(2);
  IsolateNode(3);
  for (const int suspect : {2, 3})
    nodes[0].recovery.HandleSuspicion({nodes[suspect].process.GetMember()});
  Future announcement(nodes[1].names.AnnounceLock(holder.lock));
  simulation.RunFor(1s);
  EXPECT_FALSE(announcement.IsReady());
  EvictNode(2);
  EvictNode(3);
  EXPECT_TRUE(announcement.IsReady());
}

TEST_F(LockTest, GrantsNothingWhileTwoFailedNodesHaveNoBounds) {
  IsolateNode(0);
  IsolateNode(1);
  std::erase(view.members, nodes[1].process.GetMember());
  view.evicted.push_back(nodes[1].process.GetMember());
  EvictNode(0, /*has_lease_ended=*/true);
  EXPECT_FALSE(CanLock(2, "a", kShared));
  DeclareNodeDead(0);
  DeclareNodeDead(1);
  EXPECT_TRUE(CanLock(2, "a"));
}

}  // namespace
}  // namespace godwit::names
