#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

constexpr Duration kMaxSuspicionDelay = 310ms;

int GetMasterIndex(const TestCluster& cluster) {
  return ToInteger(cluster.latest_view.recovery_master);
}

NodeIndexes ListOtherNodes(const TestCluster& cluster, int index) {
  NodeIndexes indexes = MakeRange(0, static_cast<int>(cluster.nodes.size()));
  std::erase(indexes, index);
  return indexes;
}

bool IsOnlySuspect(TestCluster& cluster, int index) {
  const std::vector expected{cluster.GetDaemon(index).process.GetMember()};
  return std::ranges::all_of(ListOtherNodes(cluster, index), [&](int observer) {
    return cluster.GetDaemon(observer).suspects == expected;
  });
}

bool HasNoSuspect(TestCluster& cluster) {
  return std::ranges::all_of(
      cluster.nodes, [](const TestCluster::Node& node) { return node.daemon->suspects.empty(); });
}

void PauseNode(TestCluster& cluster, int index, Duration duration) {
  cluster.GetDaemon(index).process.Pause();
  cluster.RunFor(duration);
  cluster.GetDaemon(index).process.Resume();
}

// An isolated node ends its directory leases.
TEST(SuspicionTest, BothSidesOfAPartitionAreIsolatedWithinTwoSeconds) {
  TestCluster cluster(5, FencingMethod::kCommand, /*seed=*/1);
  cluster.StartAllNodes();
  const auto count_isolated_nodes = [&] {
    return std::ranges::count_if(
        cluster.nodes, [](const TestCluster::Node& node) { return node.daemon->is_isolated; });
  };
  cluster.RunFor(2s);
  EXPECT_EQ(count_isolated_nodes(), 0);
  cluster.Partition({0, 1, 2}, {3, 4});
  cluster.RunFor(1900ms);
  EXPECT_EQ(count_isolated_nodes(), 5);
}

TEST(SuspicionTest, EveryMemberSuspectsASilentOneWithin300Milliseconds) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    const int node_count = 3 + static_cast<int>(seed % 4);
    TestCluster cluster(node_count, FencingMethod::kCommand, seed);
    cluster.StartAllNodes();
    const Generation generation = cluster.latest_view.generation;
    const int index = ToInteger(cluster.GetRandom().DrawElement(cluster.latest_view.members).id);
    if (seed % 3 != 0) cluster.CutLinks({index}, ListOtherNodes(cluster, index));
    if (seed % 3 != 1) cluster.CutLinks(ListOtherNodes(cluster, index), {index});

    cluster.RunFor(200ms);
    EXPECT_TRUE(HasNoSuspect(cluster));
    cluster.RunFor(kMaxSuspicionDelay - 200ms);
    EXPECT_TRUE(IsOnlySuspect(cluster, index));
    cluster.RunFor(2s);
    EXPECT_TRUE(IsOnlySuspect(cluster, index));
    EXPECT_TRUE(cluster.GetDaemon(index).suspects.empty());

    cluster.RestoreLinks();
    EXPECT_TRUE(cluster.RunUntil([&] { return HasNoSuspect(cluster); }, 2 * kProbeInterval));
    EXPECT_EQ(cluster.GetCount("membership.suspicion"), 1);
    EXPECT_EQ(cluster.latest_view.generation, generation);
  }
}

TEST(SuspicionTest, EvictionEndsTheSuspicion) {
  TestCluster cluster(4, FencingMethod::kCommand);
  cluster.StartAllNodes();
  const int index = GetMasterIndex(cluster);
  cluster.PowerOffNode(index);
  ASSERT_TRUE(cluster.RunUntil([&] { return IsOnlySuspect(cluster, index); }, kMaxSuspicionDelay));
  ASSERT_TRUE(cluster.WaitForMembers(ListOtherNodes(cluster, index), 5s));
  EXPECT_TRUE(HasNoSuspect(cluster));
}

TEST(SuspicionTest, SuspicionContinuesInTheNextView) {
  TestCluster cluster(4);
  cluster.StartAllNodes();
  const int index = ListOtherNodes(cluster, GetMasterIndex(cluster)).back();
  cluster.GetDaemon(index).process.Pause();
  cluster.RunFor(kMaxSuspicionDelay);
  const Generation generation = cluster.latest_view.generation;
  cluster.GetDaemon(GetMasterIndex(cluster)).membership->RequestNewView(generation);
  EXPECT_FALSE(cluster.RunUntil([&] { return !IsOnlySuspect(cluster, index); }, 2s));
  EXPECT_GT(cluster.latest_view.generation, generation);
}

TEST(SuspicionTest, OneFailedLinkRaisesNoSuspicion) {
  for (const int left : MakeRange(0, 4)) {
    for (const int right : MakeRange(0, left)) {
      TestCluster cluster(4);
      cluster.StartAllNodes();
      cluster.Partition({left}, {right});
      cluster.RunFor(2500ms);
      EXPECT_EQ(cluster.GetCount("membership.suspicion"), 0) << left << " to " << right;
    }
  }
}

TEST(SuspicionTest, OfTwoSilentMembersOneIsSuspectedOnceTheOtherReturns) {
  TestCluster cluster(7);
  cluster.StartAllNodes();
  const NodeIndexes indexes = ListOtherNodes(cluster, GetMasterIndex(cluster));
  cluster.GetDaemon(indexes[1]).process.Pause();
  PauseNode(cluster, indexes[2], 1s);
  EXPECT_EQ(cluster.GetCount("membership.suspicion"), 0);
  EXPECT_TRUE(
      cluster.RunUntil([&] { return IsOnlySuspect(cluster, indexes[1]); }, kMaxSuspicionDelay));
}

TEST(SuspicionTest, MembersThatGoSilentInTurnAreAllSuspected) {
  for (const int first_index : MakeRange(0, 5)) {
    for (const int second_index : MakeRange(0, 5)) {
      if (first_index == second_index) continue;
      SCOPED_TRACE(fmt::format("{} then {}", first_index, second_index));
      TestCluster cluster(5);
      cluster.StartAllNodes();
      std::vector<Member> expected;
      NodeIndexes observers = MakeRange(0, 5);
      for (const int index : {first_index, second_index}) {
        cluster.GetDaemon(index).process.Pause();
        expected.push_back(cluster.GetDaemon(index).process.GetMember());
        std::erase(observers, index);
        cluster.RunFor(kMaxSuspicionDelay);
      }
      std::ranges::sort(expected);
      const auto is_unexpected = [&](int index) {
        return cluster.GetDaemon(index).suspects != expected;
      };
      EXPECT_FALSE(
          cluster.RunUntil([&] { return std::ranges::any_of(observers, is_unexpected); }, 1800ms));
    }
  }
}

TEST(SuspicionTest, TwoMembersNeverSuspectEachOther) {
  TestCluster cluster(2);
  cluster.StartAllNodes();
  PauseNode(cluster, 1, 2s);
  EXPECT_EQ(cluster.GetCount("membership.probe"), 0);
  EXPECT_TRUE(HasNoSuspect(cluster));
}

TEST(SuspicionTest, PauseOfTheWholeHostRaisesNoSuspicion) {
  TestCluster cluster(6);
  cluster.StartAllNodes();
  for (int round = 0; round < 50; ++round) {
    const Duration duration = cluster.GetRandom().DrawDuration(100ms, 1s);
    for (const TestCluster::Node& node : cluster.nodes) {
      simulation::Process& process = node.daemon->process;
      process.Pause();
      cluster.Schedule(duration + cluster.GetRandom().DrawDuration(0ms, 100ms),
                       [&process] { process.Resume(); });
    }
    cluster.RunFor(duration + cluster.GetRandom().DrawDuration(200ms, 500ms));
  }
  EXPECT_EQ(cluster.GetCount("membership.suspicion"), 0);
}

TEST(SuspicionTest, EachLongSilenceOfAMemberIsSuspectedAsFastAsTheFirst) {
  TestCluster cluster(5);
  cluster.StartAllNodes();
  for (int round = 0; round < 10; ++round) {
    cluster.GetDaemon(3).process.Pause();
    cluster.RunFor(kMaxSuspicionDelay);
    EXPECT_TRUE(IsOnlySuspect(cluster, 3));
    cluster.RunFor(1s);
    cluster.GetDaemon(3).process.Resume();
    cluster.RunFor(10ms);
    EXPECT_TRUE(HasNoSuspect(cluster));
    cluster.RunFor(1s);
  }
}

TEST(SuspicionTest, ShortStallsOfManyMembersRaiseTheDelayUntilTheyStop) {
  TestCluster cluster(8);
  cluster.StartAllNodes();
  const Generation generation = cluster.latest_view.generation;
  const NodeIndexes indexes = ListOtherNodes(cluster, GetMasterIndex(cluster));
  for (std::size_t round = 0; round < 50; ++round) {
    PauseNode(cluster, indexes[round % indexes.size()], 500ms);
    cluster.RunFor(500ms);
  }
  EXPECT_EQ(cluster.GetCount("membership.suspicion"), 4);
  EXPECT_EQ(cluster.GetCount("membership.false_suspicion"), 4);
  EXPECT_EQ(cluster.latest_view.generation, generation);

  cluster.RunFor(15s);
  cluster.GetDaemon(indexes[0]).process.Pause();
  cluster.RunFor(kMaxSuspicionDelay);
  EXPECT_TRUE(IsOnlySuspect(cluster, indexes[0]));
}

TEST(SuspicionTest, OverloadOfAnotherMemberLengthensTheDelay) {
  TestCluster cluster(5);
  cluster.StartAllNodes();
  cluster.GetDaemon(2).record_thread.is_runnable = true;
  cluster.GetDaemon(2).process.GetEventLoop().Pause();
  cluster.RunFor(1500ms);
  cluster.GetDaemon(3).process.Pause();
  cluster.RunFor(900ms);
  EXPECT_TRUE(HasNoSuspect(cluster));
  cluster.RunFor(200ms);
  EXPECT_TRUE(IsOnlySuspect(cluster, 3));
}

TEST(SuspicionTest, ProbeCountIsLinearInTheMemberCount) {
  for (const int node_count : {24, 128}) {
    TestCluster cluster(node_count);
    for (const int index : MakeRange(0, node_count)) cluster.StartNode(index);
    ASSERT_TRUE(cluster.WaitForMembers(MakeRange(0, node_count), 5s));
    const std::uint64_t initial_count = cluster.GetCount("membership.probe");
    cluster.RunFor(10 * kProbeInterval);
    EXPECT_EQ(cluster.GetCount("membership.probe") - initial_count, 10 * node_count);
    cluster.GetDaemon(GetMasterIndex(cluster)).process.Pause();
    cluster.RunFor(kMaxSuspicionDelay);
    EXPECT_TRUE(IsOnlySuspect(cluster, GetMasterIndex(cluster)));
  }
}

}  // namespace
}  // namespace godwit::membership
