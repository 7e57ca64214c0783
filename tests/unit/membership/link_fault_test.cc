#include <algorithm>
#include <array>
#include <functional>

#include <gmock/gmock.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

// Emulates TCP under packet loss: each further loss of a segment doubles the link's stall.
void LosePackets(TestCluster& cluster, NodeId sender, NodeId recipient, double probability) {
  Duration stall{};
  for (Duration timeout = 200ms; timeout < 10s && cluster.GetRandom().DrawBool(probability);
       timeout *= 2) {
    stall += timeout;
  }
  cluster.GetNetwork().CutLink(sender, recipient);
  cluster.Schedule(stall, [=, &cluster] { cluster.GetNetwork().RestoreLink(sender, recipient); });
  cluster.Schedule(stall + 250ms,
                   [=, &cluster] { LosePackets(cluster, sender, recipient, probability); });
}

TEST(LinkFaultTest, PacketLossOnOneNodeEvictsNoOther) {
  int eviction_count = 0;
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    const int node_count = 3 + static_cast<int>(seed % 4);
    TestCluster cluster(node_count, FencingMethod::kCephFs, seed);
    cluster.StartAllNodes();
    std::vector<Member> healthy = cluster.latest_view.members;
    const Member lossy = cluster.GetRandom().DrawElement(healthy);
    std::erase(healthy, lossy);
    for (const Member peer : healthy) {
      if (seed % 3 != 0) LosePackets(cluster, lossy.id, peer.id, 0.45);
      if (seed % 3 != 1) LosePackets(cluster, peer.id, lossy.id, 0.45);
    }
    cluster.RunFor(60s);
    EXPECT_TRUE(std::ranges::includes(cluster.latest_view.members, healthy)) << "seed=" << seed;
    eviction_count += !cluster.latest_view.HasMember(lossy);
  }
  EXPECT_GT(eviction_count, 100);
}

// Runs `start_fault` in a cluster of `member_count`, once beside a join and once beside a short
// pause of each member, before and after the fault. Only one of `faulty_indexes` may be evicted.
void SweepDisturbances(int member_count, const NodeIndexes& faulty_indexes,
                       const std::function<void(TestCluster&)>& start_fault) {
  for (int disturbed = 0; disturbed <= member_count; ++disturbed) {
    for (const Duration start : {0ms, 1900ms, 2600ms, 4000ms, 4900ms}) {
      SCOPED_TRACE(fmt::format("member_count={} faulty={} disturbed={} start_ms={}", member_count,
                               fmt::join(faulty_indexes, ","), disturbed, start / 1ms));
      TestCluster cluster(member_count + 1, FencingMethod::kCommand, 1 + disturbed + start / 1ms);
      for (const int index : MakeRange(0, member_count)) cluster.StartNode(index);
      ASSERT_TRUE(cluster.WaitForMembers(MakeRange(0, member_count), 5s));
      cluster.RunFor(1s);
      std::vector<Member> members = cluster.latest_view.members;
      cluster.Schedule(2s, [&] { start_fault(cluster); });
      cluster.Schedule(start, [&] {
        if (disturbed == member_count) {
          cluster.StartNode(disturbed);
          return members.push_back(cluster.GetDaemon(disturbed).process.GetMember());
        }
        simulation::Process& process = cluster.GetDaemon(disturbed).process;
        process.Pause();
        cluster.Schedule(600ms, [&process] { process.Resume(); });
      });
      cluster.RunFor(15s);
      std::erase_if(members,
                    [&](Member member) { return cluster.FindDaemon(member).process.IsRunning(); });
      EXPECT_LE(members.size(), 1);
      for (const Member member : members)
        EXPECT_THAT(faulty_indexes, testing::Contains(ToInteger(member.id)));
    }
  }
}

class EvictionSweepTest : public testing::TestWithParam<int> {};

TEST_P(EvictionSweepTest, FailedLinkEvictsAtMostOneOfItsEnds) {
  for (const int sender : MakeRange(0, GetParam())) {
    for (const int recipient : MakeRange(0, GetParam())) {
      if (sender == recipient) continue;
      SweepDisturbances(GetParam(), {sender, recipient},
                        [=](TestCluster& cluster) { cluster.CutLinks({sender}, {recipient}); });
      if (sender > recipient) continue;
      SweepDisturbances(GetParam(), {sender, recipient},
                        [=](TestCluster& cluster) { cluster.Partition({sender}, {recipient}); });
    }
  }
}

TEST_P(EvictionSweepTest, LossyNodeGetsNoOtherEvicted) {
  for (const int lossy : MakeRange(0, GetParam())) {
    for (const std::string_view direction : {"in", "out", "both"}) {
      SCOPED_TRACE(direction);
      SweepDisturbances(GetParam(), {lossy}, [=](TestCluster& cluster) {
        const auto lossy_id = static_cast<NodeId>(lossy);
        for (const NodeId id : cluster.nodes[0].options.node_ids) {
          if (id != lossy_id && direction != "in") LosePackets(cluster, lossy_id, id, 0.45);
          if (id != lossy_id && direction != "out") LosePackets(cluster, id, lossy_id, 0.45);
        }
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(MemberCounts, EvictionSweepTest, testing::Values(3, 4, 5));

TEST(LinkFaultTest, LossyMasterEvictsNoNodeThatHasPausedBefore) {
  for (const int pause_offset : {1, 2}) {
    TestCluster cluster(3);
    cluster.StartAllNodes();
    const int master = ToInteger(cluster.latest_view.recovery_master);
    std::vector<Member> healthy = cluster.latest_view.members;
    healthy.erase(healthy.begin() + master);
    cluster.GetDaemon((master + pause_offset) % 3).process.Pause();
    cluster.RunFor(600ms);
    cluster.GetDaemon((master + pause_offset) % 3).process.Resume();
    cluster.RunFor(2s);
    cluster.CutLinks({(master + 1) % 3, (master + 2) % 3}, {master});
    cluster.RunFor(700ms);
    cluster.GetNetwork().RestoreLink(static_cast<NodeId>((master + 2) % 3),
                                     static_cast<NodeId>(master));
    cluster.RunFor(10s);
    EXPECT_EQ(cluster.latest_view.members, healthy) << "pause_offset=" << pause_offset;
  }
}

TEST(LinkFaultTest, TieBetweenTheEndsOfAFailedLinkFavorsTheMaster) {
  TestCluster cluster(5);
  cluster.StartAllNodes();
  const int master = ToInteger(cluster.latest_view.recovery_master);
  const int unheard = (master + 1) % 5;
  std::vector<Member> expected = cluster.latest_view.members;
  expected.erase(expected.begin() + unheard);
  cluster.CutLinks({unheard}, {master});
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view.members, expected);
}

TEST(LinkFaultTest, FailedLinkOfADegradedMasterEvictsThatMaster) {
  TestCluster cluster(5);
  cluster.StartAllNodes();
  const int master = ToInteger(cluster.latest_view.recovery_master);
  std::vector<Member> healthy = cluster.latest_view.members;
  healthy.erase(healthy.begin() + master);
  cluster.GetDaemon(master).membership->SetDegradationCause("its messages are slow");
  cluster.CutLinks({(master + 1) % 5}, {master});
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.latest_view.members, healthy);
}

TEST(LinkFaultTest, StalledRecoveryEvictsARepeatedlyLateMemberInsteadOfTheOneThatWaits) {
  for (const int delay_count : {1, 3}) {
    TestCluster cluster(4);
    cluster.StartAllNodes();
    const cluster_log::View view = cluster.latest_view;
    ASSERT_LT(view.recovery_master, NodeId{2});
    for (int count = 0; count < delay_count; ++count) {
      cluster.CutLinks({3}, {0, 1, 2});
      cluster.RunFor(600ms);
      cluster.RestoreLinks();
      cluster.RunFor(600ms);
    }
    cluster.GetDaemon(ToInteger(view.recovery_master))
        .membership->RequestEviction(view.generation, NodeId{2});
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.latest_view.HasMember(view.members[2]), delay_count == 3);
    EXPECT_EQ(cluster.latest_view.HasMember(view.members[3]), delay_count == 1);
  }
}

TEST(LinkFaultTest, OfTwoNodesTheOneWithoutALinkIsEvicted) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    TestCluster cluster(2, FencingMethod::kCommand, seed);
    cluster.StartAllNodes();
    const int index = static_cast<int>(seed % 2);
    const Member survivor = cluster.GetDaemon(1 - index).process.GetMember();
    cluster.GetDaemon(index).is_link_up = false;
    cluster.Partition({0}, {1});
    cluster.RunFor(4500ms);
    EXPECT_EQ(cluster.latest_view.members, std::vector{survivor}) << "seed=" << seed;
  }
}

TEST(LinkFaultTest, OneNodeServesIfNoNodeReachesAnother) {
  TestCluster cluster(3, FencingMethod::kCommand);
  cluster.StartAllNodes();
  cluster.Partition({0, 1, 2}, {0, 1, 2});
  EXPECT_TRUE(cluster.RunUntil(
      [&] {
        return cluster.latest_view.members.size() == 1 && cluster.latest_view.evicted.empty();
      },
      10s));
}

TEST(LinkFaultTest, RepeatedShortPausesEvictNobody) {
  for (const int index : {0, 3}) {
    TestCluster cluster(4);
    cluster.StartAllNodes();
    const std::vector<Member> members = cluster.latest_view.members;
    simulation::Process& process = cluster.GetDaemon(index).process;
    for (int count = 0; count < 6; ++count) {
      process.Pause();
      cluster.RunFor(1s);
      process.Resume();
      cluster.RunFor(300ms);
    }
    for (const Member member : members) EXPECT_TRUE(cluster.latest_view.HasMember(member));
  }
}

TEST(LinkFaultTest, OverlappingPausesOfTwoNodesDoNotEvictTheThird) {
  int eviction_count = 0;
  std::array indexes{0, 1, 2};
  do {
    const auto [first, second, third] = indexes;
    for (Duration delay = 1s; delay < 1600ms; delay += 50ms) {
      TestCluster cluster(3, FencingMethod::kCommand);
      cluster.has_kill_timer = false;
      cluster.StartAllNodes();
      const Member healthy = cluster.latest_view.members.at(third);
      cluster.GetDaemon(first).process.Pause();
      cluster.RunFor(1s);
      cluster.GetDaemon(second).process.Pause();
      cluster.RunFor(2240ms);
      // The clock of a virtual machine can omit its pause.
      cluster.GetHostClock(static_cast<NodeId>(first)).boot_offset -= 3240ms;
      cluster.GetDaemon(first).process.Resume();
      cluster.RunFor(delay);
      cluster.GetDaemon(second).process.Resume();
      cluster.RunFor(3s);
      eviction_count += int{!cluster.latest_view.HasMember(healthy)};
    }
  } while (std::ranges::next_permutation(indexes).found);
  EXPECT_EQ(eviction_count, 0);
}

TEST(LinkFaultTest, OfTwoNodesTheOneWithTheShorterPauseIsNotEvicted) {
  for (const int first : {0, 1}) {
    for (Duration start = 2800ms; start < 3300ms; start += 20ms) {
      TestCluster cluster(2, FencingMethod::kCommand, start / 1ms);
      cluster.has_kill_timer = false;
      cluster.StartAllNodes();
      simulation::Process& second = cluster.GetDaemon(1 - first).process;
      cluster.GetDaemon(first).process.Pause();
      cluster.Schedule(start, [&] { second.Pause(); });
      cluster.Schedule(start + 1200ms, [&] { second.Resume(); });
      cluster.RunFor(3300ms);
      cluster.GetDaemon(first).process.Resume();
      cluster.RunFor(6s);
      EXPECT_TRUE(cluster.latest_view.HasMember(second.GetMember())) << "start_ms=" << start / 1ms;
    }
  }
}

TEST(LinkFaultTest, RandomPausesEvictOnlyNodesThatPauseForLong) {
  for (std::uint64_t seed = 1; seed <= 600; ++seed) {
    const int node_count = 3 + static_cast<int>(seed % 3);
    TestCluster cluster(node_count, FencingMethod::kCommand, seed);
    cluster.has_kill_timer = false;
    cluster.StartAllNodes();
    std::vector<Member> healthy = cluster.latest_view.members;
    auto& random = cluster.GetRandom();
    const auto schedule_pause = [&](Member member, Duration start, Duration duration) {
      simulation::Process& process = cluster.FindDaemon(member).process;
      const Duration omitted_time = random.DrawBool(0.7) ? duration : Duration{};
      cluster.Schedule(start, [&process] { process.Pause(); });
      cluster.Schedule(start + duration, [&cluster, &process, member, omitted_time] {
        cluster.GetHostClock(member.id).boot_offset -= omitted_time;
        process.Resume();
      });
    };
    for (const Duration max_start : {0ms, 2000ms}) {
      const Member member = random.DrawElement(healthy);
      std::erase(healthy, member);
      schedule_pause(member, random.DrawDuration(0ms, max_start), random.DrawDuration(2500ms, 4s));
    }
    if (seed % 2 == 0) {
      schedule_pause(random.DrawElement(healthy), random.DrawDuration(2500ms, 4500ms),
                     random.DrawDuration(0ms, 1s));
    }
    cluster.RunFor(9s);
    EXPECT_TRUE(std::ranges::includes(cluster.latest_view.members, healthy)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace godwit::membership
