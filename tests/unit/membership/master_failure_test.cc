#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using enum FencingMethod;

// Returns the node indexes, with the master's first.
NodeIndexes ListNodesByRole(const TestCluster& cluster) {
  NodeIndexes indexes = MakeRange(0, static_cast<int>(cluster.nodes.size()));
  const auto master = indexes.begin() + ToInteger(cluster.latest_view.recovery_master);
  std::rotate(indexes.begin(), master, master + 1);
  return indexes;
}

bool IsListed(const cluster_log::View& view, Member member) {
  return view.HasMember(member) || std::ranges::count(view.evicted, member) > 0;
}

TEST(MasterFailureTest, AnotherMemberReplacesAMasterThatCannotAppend) {
  for (const Duration stall_delay : {Duration{}, Duration{4s}}) {
    TestCluster cluster(3, kCommand);
    cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
      cluster.Schedule(2s, std::bind_front(std::move(completion), Result<void, std::string>()));
    };
    cluster.StartAllNodes();
    const NodeIndexes indexes = ListNodesByRole(cluster);
    const Member master = cluster.GetDaemon(indexes[0]).process.GetMember();
    const Member victim = cluster.GetDaemon(indexes[2]).process.GetMember();
    cluster.PowerOffNode(indexes[2]);
    cluster.RunFor(stall_delay);
    cluster.StallStorage([&](const simulation::FileCall& call) {
      return call.caller == master && call.operation == simulation::FileOperation::kLink;
    });
    EXPECT_TRUE(cluster.RunUntil([&] { return !IsListed(cluster.latest_view, victim); }, 10s));
    EXPECT_TRUE(cluster.latest_view.HasMember(master));
  }
}

TEST(MasterFailureTest, ReleaseIsInTimeIfOnlyTheLastSurvivorCanAppend) {
  for (const int victim_rank : {0, 23}) {
    // The second stall begins after the eviction, and blocks the declaration of death.
    for (const bool is_eviction_blocked : {true, false}) {
      SCOPED_TRACE(
          fmt::format("victim_rank={} is_eviction_blocked={}", victim_rank, is_eviction_blocked));
      TestCluster cluster(24, kCommand);
      cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
        cluster.Schedule(2s, std::bind_front(std::move(completion), Result<void, std::string>()));
      };
      cluster.StartAllNodes();
      NodeIndexes indexes = ListNodesByRole(cluster);
      const Member victim = cluster.GetDaemon(indexes[victim_rank]).process.GetMember();
      cluster.PowerOffNode(indexes[victim_rank]);
      indexes.erase(indexes.begin() + victim_rank);
      const Member appender = cluster.GetDaemon(indexes.back()).process.GetMember();
      cluster.StallStorage([&](const simulation::FileCall& call) {
        return call.operation == simulation::FileOperation::kLink && call.caller != appender &&
               (is_eviction_blocked || !cluster.latest_view.HasMember(victim));
      });
      EXPECT_TRUE(cluster.RunUntil([&] { return !IsListed(cluster.latest_view, victim); }, 15s));
    }
  }
}

TEST(MasterFailureTest, SlowFenceSurvivesTheMastersFailureAtAnyTime) {
  for (Duration failure_delay = 4s; failure_delay <= 11s; failure_delay += 1s) {
    TestCluster cluster(5, kCommand);
    cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
      cluster.Schedule(8s, std::bind_front(std::move(completion), Result<void, std::string>()));
    };
    cluster.StartAllNodes();
    const NodeIndexes indexes = ListNodesByRole(cluster);
    const Member victim = cluster.GetDaemon(indexes[4]).process.GetMember();
    cluster.PowerOffNode(indexes[4]);
    cluster.RunFor(failure_delay);
    cluster.PowerOffNode(indexes[0]);
    EXPECT_TRUE(cluster.RunUntil([&] { return !IsListed(cluster.latest_view, victim); },
                                 15s - failure_delay))
        << "failure_delay_ms=" << ToMilliseconds(failure_delay);
  }
}

TEST(MasterFailureTest, SlowCephFsFenceSurvivesTheFailureOfBothMembersThatBeganIt) {
  for (Duration failure_delay = 4s; failure_delay <= 11s; failure_delay += 1s) {
    TestCluster cluster(7, FencingMethod::kCephFs);
    cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
      cluster.Schedule(8s, std::bind_front(std::move(completion), Result<void, std::string>()));
    };
    cluster.StartAllNodes();
    const NodeIndexes indexes = ListNodesByRole(cluster);
    const Member victim = cluster.GetDaemon(indexes[6]).process.GetMember();
    cluster.PowerOffNode(indexes[6]);
    cluster.RunFor(failure_delay);
    cluster.PowerOffNode(indexes[0]);
    cluster.PowerOffNode(indexes[1]);
    EXPECT_TRUE(cluster.RunUntil([&] { return !IsListed(cluster.latest_view, victim); },
                                 15s - failure_delay))
        << "failure_delay_ms=" << ToMilliseconds(failure_delay);
  }
}

// Each failure hits the node that would append the next eviction.
TEST(MasterFailureTest, SuccessiveMasterFailuresPostponeNoDeathBeyond15Seconds) {
  for (Duration interval = 1s; interval <= 4s; interval += 200ms) {
    SCOPED_TRACE(ToMilliseconds(interval));
    TestCluster cluster(9, kCommand);
    cluster.StartAllNodes();
    const Duration start_time = cluster.GetTime();
    std::vector<Member> victims;
    std::set<int> running_indexes;
    for (const int index : ListNodesByRole(cluster)) running_indexes.insert(index);
    for (int index = ListNodesByRole(cluster).back(); running_indexes.size() > 1;) {
      victims.push_back(cluster.GetDaemon(index).process.GetMember());
      cluster.Schedule(15s, [&, victim = victims.back()] {
        EXPECT_FALSE(IsListed(cluster.latest_view, victim))
            << "node=" << ToInteger(victim.id)
            << " time_ms=" << ToMilliseconds(cluster.GetTime() - start_time);
      });
      cluster.PowerOffNode(index);
      running_indexes.erase(index);
      cluster.RunFor(interval);
      const int master = ToInteger(cluster.latest_view.recovery_master);
      index = running_indexes.contains(master) ? master : *running_indexes.begin();
    }
    cluster.RunFor(15s);
  }
}

TEST(MasterFailureTest, TargetIsNotReadmittedWhileAFormerMembersAgentCanRun) {
  TestCluster cluster(4, kCommand);
  cluster.has_kill_timer = false;
  cluster.StartAllNodes();
  const NodeIndexes indexes = ListNodesByRole(cluster);
  const Member victim = cluster.GetDaemon(indexes[3]).process.GetMember();
  bool has_started = false;
  // Only the first agent, the master's, does not end.
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    if (std::exchange(has_started, true)) completion({});
  };
  cluster.PowerOffNode(indexes[3]);
  ASSERT_TRUE(cluster.RunUntil([&] { return has_started; }, 5s));
  cluster.RunFor(500ms);
  cluster.GetDaemon(indexes[0]).process.Pause();
  cluster.StartNode(indexes[3]);
  const auto is_readmitted = [&] {
    return std::ranges::count(cluster.latest_view.members, victim.id, &Member::id) > 0;
  };
  EXPECT_FALSE(cluster.RunUntil(is_readmitted, 9500ms));
  EXPECT_TRUE(cluster.RunUntil(is_readmitted, 5s));
}

// The first process after the fault asks to join, and the agent then powers its host off.
TEST(MasterFailureTest, JoinRequestFromBeforeTheAgentsEndAdmitsNobody) {
  TestCluster cluster(3, kCommand);
  cluster.has_kill_timer = false;
  cluster.StartAllNodes();
  const int victim = ListNodesByRole(cluster)[2];
  std::vector<Host::FenceCompletion> completions;
  cluster.fence_agent = [&](Member, Host::FenceCompletion completion) {
    completions.push_back(std::move(completion));
  };
  cluster.PowerOffNode(victim);
  ASSERT_TRUE(cluster.RunUntil([&] { return completions.size() == 2; }, 10s));
  completions[1]({});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.evicted.empty(); }, 5s));
  cluster.StartNode(victim);
  cluster.RunFor(2s);
  const Member successor = cluster.GetDaemon(victim).process.GetMember();
  cluster.PowerOffNode(victim);
  completions[0]({});
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.latest_view.HasMember(successor); }, 5s));
}

// The master hears the dying node once more than the healthy one does.
TEST(MasterFailureTest, LastHeartbeatOfADeadNodeEvictsNoHealthyOne) {
  TestCluster cluster(3, kCommand);
  cluster.StartAllNodes();
  const NodeIndexes indexes = ListNodesByRole(cluster);
  const Member healthy = cluster.GetDaemon(indexes[2]).process.GetMember();
  cluster.Partition({indexes[1]}, {indexes[2]});
  cluster.RunFor(2700ms);
  cluster.PowerOffNode(indexes[1]);
  cluster.RunFor(10s);
  EXPECT_TRUE(cluster.latest_view.HasMember(healthy));
}

}  // namespace
}  // namespace godwit::membership
