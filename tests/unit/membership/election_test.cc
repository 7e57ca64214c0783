#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

using enum FencingMethod;

constexpr Duration kSilentFailoverLimit = 4500ms;

// 24 running nodes under each fencing method.
class ElectionTest : public testing::TestWithParam<FencingMethod> {
 protected:
  ElectionTest() {
    cluster_.StartAllNodes();
    initial_view_ = cluster_.latest_view;
  }

  int GetMaster() const { return ToInteger(cluster_.latest_view.recovery_master); }

  NodeIndexes ListAllExcept(int index) const {
    NodeIndexes indexes = all_;
    std::erase(indexes, index);
    return indexes;
  }

  void ExpectStableView() {
    const cluster_log::View view = cluster_.latest_view;
    cluster_.RunFor(10s);
    EXPECT_EQ(cluster_.latest_view, view);
  }

  // Expects that exactly `survivors` remain, as their first incarnations, and stay the members.
  void ExpectSurvivors(const NodeIndexes& survivors, Duration timeout) {
    ASSERT_TRUE(cluster_.WaitForMembers(survivors, timeout));
    for (const Member member : cluster_.latest_view.members) {
      EXPECT_TRUE(initial_view_.HasMember(member));
    }
    ExpectStableView();
  }

  const NodeIndexes all_ = MakeRange(0, 24);
  TestCluster cluster_{24, GetParam()};
  cluster_log::View initial_view_;
};

INSTANTIATE_TEST_SUITE_P(, ElectionTest, testing::Values(kProcess, kCommand, kCephFs),
                         [](const auto& test) {
                           return std::string(GetFencingMethodName(test.param));
                         });

TEST(CrashTest, DeclaresCrashedNodeDeadInOneView) {
  TestCluster cluster(24);
  cluster.StartAllNodes();
  for (NodeIndexes survivors = MakeRange(0, 24); survivors.size() > 1;) {
    const cluster_log::View view = cluster.latest_view;
    const int failed_node =
        survivors.size() % 2 == 0 ? ToInteger(view.recovery_master) : survivors.back();
    std::erase(survivors, failed_node);
    cluster.CrashNode(failed_node);
    ASSERT_TRUE(cluster.WaitForMembers(survivors, 30ms));
    EXPECT_EQ(ToInteger(cluster.latest_view.generation), ToInteger(view.generation) + 1);
  }
}

TEST_P(ElectionTest, EvictsPausedMember) {
  cluster_.nodes[23].is_supervised = false;
  cluster_.GetDaemon(23).process.Pause();
  ExpectSurvivors(ListAllExcept(23), kSilentFailoverLimit);
}

TEST_P(ElectionTest, EvictsPausedMaster) {
  cluster_.nodes[GetMaster()].is_supervised = false;
  cluster_.GetDaemon(GetMaster()).process.Pause();
  ExpectSurvivors(ListAllExcept(GetMaster()), kSilentFailoverLimit);
}

TEST_P(ElectionTest, OneNodeSurvivesLossOfAllOthers) {
  for (const int index : ListAllExcept(23)) cluster_.PowerOffNode(index);
  ExpectSurvivors({23}, kSilentFailoverLimit);
}

TEST_P(ElectionTest, TwoSecondPauseEvictsNobody) {
  for (const NodeIndexes& paused : {NodeIndexes{23}, {GetMaster()}, MakeRange(0, 13), all_}) {
    for (const int index : paused) cluster_.GetDaemon(index).process.Pause();
    cluster_.RunFor(2s);
    for (const int index : paused) cluster_.GetDaemon(index).process.Resume();
    cluster_.RunFor(3s);
  }
  ExpectSurvivors(all_, 0s);
}

TEST_P(ElectionTest, SlowNetworkAndStorageEvictNobody) {
  cluster_.GetNetwork().SetLatency(100ms, 1500ms);
  cluster_.SetStorageLatency(10ms, 150ms);
  cluster_.RunFor(20s);
  ExpectSurvivors(all_, 0s);
}

TEST_P(ElectionTest, ShortPauseDuringAnotherEvictionIsTolerated) {
  cluster_.PowerOffNode(23);
  cluster_.RunFor(1200ms);
  cluster_.GetDaemon(22).process.Pause();
  cluster_.RunFor(2s);
  cluster_.GetDaemon(22).process.Resume();
  ExpectSurvivors(ListAllExcept(23), 1300ms);
}

// The master is node 0.
void StartThreeNodesAndPauseMaster(TestCluster& cluster) {
  cluster.StartNode(0);
  ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
  for (const int index : {1, 2}) cluster.StartNode(index);
  cluster.RunFor(2s);
  cluster.GetDaemon(0).process.Pause();
  cluster.RunFor(300ms);
}

TEST(PauseTest, ResumedMasterDoesNotPreferDeadNodeToItsAccuser) {
  TestCluster cluster(3, kCephFs);
  StartThreeNodesAndPauseMaster(cluster);
  const Member accuser = cluster.GetDaemon(2).process.GetMember();
  cluster.PowerOffNode(1);
  cluster.RunFor(2s);
  cluster.GetDaemon(0).process.Resume();
  EXPECT_TRUE(cluster.WaitForMembers({0, 2}, 10s));
  EXPECT_TRUE(cluster.latest_view.HasMember(accuser));
}

TEST(PauseTest, ResumedMasterKeepsTheAccuserOfANodeThatResumesLater) {
  for (Duration delay = 1300ms; delay <= 1600ms; delay += 20ms) {
    TestCluster cluster(3, kCephFs);
    cluster.has_kill_timer = false;
    StartThreeNodesAndPauseMaster(cluster);
    const Member accuser = cluster.GetDaemon(2).process.GetMember();
    cluster.GetDaemon(1).process.Pause();
    cluster.RunFor(2500ms);
    cluster.GetDaemon(0).process.Resume();
    cluster.RunFor(delay);
    cluster.GetDaemon(1).process.Resume();
    cluster.RunFor(5s);
    EXPECT_TRUE(cluster.latest_view.HasMember(accuser)) << "delay_ms=" << delay / 1ms;
  }
}

TEST_P(ElectionTest, OutdatedReportEvictsNobody) {
  cluster_.GetNetwork().SetLatency(1ms, 100ms);
  for (Duration outage = 2700ms; outage <= 3s; outage += 10ms) {
    cluster_.CutLinks({22}, {23});
    cluster_.RunFor(outage);
    cluster_.RestoreLinks();
    cluster_.RunFor(1s);
  }
  ExpectSurvivors(all_, 0s);
}

// Simulator seed 178697.
TEST_P(ElectionTest, ConfirmedReportDoesNotConfirmOutdatedOne) {
  for (Duration offset = 0ms; offset < 800ms; offset += 50ms) {
    TestCluster cluster(5, GetParam());
    cluster.StartNode(0);
    ASSERT_TRUE(cluster.WaitForMembers({0}, 1s));
    for (const int index : MakeRange(1, 5)) cluster.StartNode(index);
    cluster.RunFor(2s);
    const std::vector<Member> members = cluster.latest_view.members;
    cluster.CutLinks({1}, {2});
    cluster.RunFor(offset);
    cluster.CutLinks({3}, {4});
    cluster.RunFor(2900ms);
    cluster.RestoreLinks();
    cluster.CutLinks({1}, {2});
    cluster.RunFor(3s);
    EXPECT_EQ(cluster.latest_view.members,
              (std::vector{members[0], members[1], members[3], members[4]}))
        << "offset_ms=" << offset / 1ms;
  }
}

TEST_P(ElectionTest, MajorityWinsPartitionAndLosersRejoinAfterIt) {
  ASSERT_LT(GetMaster(), 11);
  cluster_.Partition(MakeRange(0, 11), MakeRange(11, 24));
  ExpectSurvivors(MakeRange(11, 24), kSilentFailoverLimit);
  cluster_.RestoreLinks();
  EXPECT_TRUE(cluster_.WaitForMembers(all_, 1s));
}

TEST_P(ElectionTest, OneHalfWinsEvenPartition) {
  cluster_.Partition(MakeRange(0, 12), MakeRange(12, 24));
  cluster_.RunFor(kSilentFailoverLimit);
  ExpectSurvivors(GetMaster() < 12 ? MakeRange(0, 12) : MakeRange(12, 24), 0s);
}

TEST_P(ElectionTest, EvictsOnlyTheNodeThatCannotSend) {
  cluster_.CutLinks({23}, all_);
  ExpectSurvivors(ListAllExcept(23), kSilentFailoverLimit);
}

TEST_P(ElectionTest, EvictsOnlyTheMasterThatCannotReceive) {
  cluster_.CutLinks(all_, {GetMaster()});
  ExpectSurvivors(ListAllExcept(GetMaster()), kSilentFailoverLimit);
}

TEST_P(ElectionTest, PartialPartitionEvictsFewestNodes) {
  cluster_.Partition({GetMaster()}, {20, 21, 22});
  ExpectSurvivors(ListAllExcept(GetMaster()), kSilentFailoverLimit);
}

TEST_P(ElectionTest, OneFailedLinkEvictsOneOfItsEnds) {
  cluster_.CutLinks({20}, {21});
  ExpectSurvivors(ListAllExcept(21), kSilentFailoverLimit);
}

TEST_P(ElectionTest, OutageOfWholeStorageOnlySuspends) {
  const auto stall = cluster_.StallStorage();
  cluster_.RunFor(30s);
  for (const NodeStatus& node : cluster_.GetDaemon(5).membership->GetStatus().nodes) {
    EXPECT_EQ(node.state, NodeState::kSuspended);
    EXPECT_EQ(node.process_id, 1000 + ToInteger(node.id));
  }
  const auto last_stall = cluster_.StallStorage(NodeId{23});
  cluster_.EndStall(stall);
  cluster_.RunFor(2s);
  cluster_.EndStall(last_stall);
  ExpectSurvivors(all_, 100ms);
}

TEST(OutageTest, NodeMayReturnAsMuchLaterAsTheOutageHasLasted) {
  for (const Duration lateness : {20s, 26s}) {
    TestCluster cluster(3, kCommand);
    cluster.StartAllNodes();
    const Member member = cluster.GetDaemon(2).process.GetMember();
    const auto stall = cluster.StallStorage();
    const auto last_stall = cluster.StallStorage(member.id);
    cluster.RunFor(20s);
    cluster.EndStall(stall);
    cluster.RunFor(lateness);
    cluster.EndStall(last_stall);
    cluster.RunFor(5s);
    EXPECT_EQ(cluster.latest_view.HasMember(member), lateness == 20s);
  }
}

TEST(OutageTest, DelayedEvictionDoesNotHitMemberThatHasRecovered) {
  TestCluster cluster(3, kCommand);
  cluster.fence_agent = [](Member, Host::FenceCompletion completion) {
    completion(Fail("failed"));
  };
  cluster.StartAllNodes();
  const cluster_log::View view = cluster.latest_view;
  const auto append_stall = cluster.StallStorage([&](const simulation::FileCall& call) {
    return call.caller.id == view.recovery_master &&
           call.operation == simulation::FileOperation::kLink;
  });
  const auto stall = cluster.StallStorage(view.members.back().id);
  cluster.RunFor(8s);
  cluster.EndStall(stall);
  cluster.RunFor(2s);
  cluster.EndStall(append_stall);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.latest_view, view);
}

TEST_P(ElectionTest, EvictsMasterWhoseStorageStalls) {
  // A stalled write would keep its process from exiting.
  cluster_.StallStorage([master = cluster_.latest_view.recovery_master](const auto& call) {
    return call.caller.id == master && !call.IsModifying();
  });
  ExpectSurvivors(ListAllExcept(GetMaster()), 7s);
}

TEST_P(ElectionTest, EvictsNodeWhoseRecordLoopIsStuck) {
  cluster_.nodes[23].is_supervised = false;
  cluster_.GetDaemon(23).process.GetEventLoop(simulation::Loop::kRecord).Pause();
  ExpectSurvivors(ListAllExcept(23), 7s);
}

TEST_P(ElectionTest, EvictsNodeWhoseRecordLoopSpins) {
  cluster_.nodes[23].is_supervised = false;
  TestDaemon& daemon = cluster_.GetDaemon(23);
  daemon.process.GetEventLoop(simulation::Loop::kRecord).Pause();
  for (Duration cpu_time{}; cpu_time < 2500ms; cpu_time += 10ms) {
    daemon.record_thread = {.is_runnable = true, .cpu_time = cpu_time};
    cluster_.RunFor(10ms);
  }
  ExpectSurvivors(ListAllExcept(23), 5s);
}

TEST_P(ElectionTest, KeepsNodeWhoseRecordLoopWorksThroughABacklog) {
  cluster_.nodes[23].is_supervised = false;
  TestDaemon& daemon = cluster_.GetDaemon(23);
  daemon.process.GetEventLoop(simulation::Loop::kRecord).Pause();
  for (Duration cpu_time{}; cpu_time < kStarvationTimeout + 5s; cpu_time += 100ms) {
    daemon.record_thread = {.is_runnable = true,
                            .cpu_time = cpu_time,
                            .step_count = static_cast<std::uint64_t>(cpu_time / 1s)};
    cluster_.RunFor(100ms);
  }
  daemon.process.GetEventLoop(simulation::Loop::kRecord).Resume();
  ExpectSurvivors(all_, 0s);
}

TEST_P(ElectionTest, KeepsNodeWhoseRecordLoopIsStarvedUntilTheStarvationTimeout) {
  cluster_.nodes[23].is_supervised = false;
  cluster_.GetDaemon(23).record_thread.is_runnable = true;
  cluster_.GetDaemon(23).process.GetEventLoop(simulation::Loop::kRecord).Pause();
  ExpectSurvivors(all_, 0s);
  EXPECT_TRUE(cluster_.GetDaemon(1).is_any_member_overloaded);
  ExpectSurvivors(ListAllExcept(23), kStarvationTimeout);
  EXPECT_FALSE(cluster_.GetDaemon(1).is_any_member_overloaded);
}

TEST_P(ElectionTest, HonorsRequestsOnlyForLatestGeneration) {
  Membership& master = *cluster_.GetDaemon(GetMaster()).membership;
  master.RequestNewView(initial_view_.generation);
  cluster_.RunFor(50ms);
  ASSERT_GT(cluster_.latest_view.generation, initial_view_.generation);
  master.RequestEviction(initial_view_.generation, NodeId{22});
  ExpectSurvivors(all_, 0s);
  cluster_.nodes[23].is_supervised = false;
  master.RequestEviction(cluster_.latest_view.generation, NodeId{23});
  ExpectSurvivors(ListAllExcept(23), kSilentFailoverLimit);
}

TEST_P(ElectionTest, CompletedRecoveryWithdrawsAnEvictionThatTheStorageHasDelayed) {
  Membership& master = *cluster_.GetDaemon(GetMaster()).membership;
  const auto stall = cluster_.StallStorage();
  cluster_.RunFor(5s);
  master.RequestEviction(initial_view_.generation, NodeId{23});
  master.HandleRecoveryCompletion(initial_view_.generation);
  cluster_.EndStall(stall);
  ExpectSurvivors(all_, 5s);
}

TEST(AnnouncementTest, MemberThatCannotReadTheLogReceivesALostAnnouncementAgain) {
  TestCluster cluster(3);
  cluster.StartAllNodes();
  const int master = ToInteger(cluster.latest_view.recovery_master);
  const int member = (master + 1) % 3;
  cluster.StallStorage(static_cast<NodeId>(member));
  cluster.CutLinks({master}, {member});
  cluster.CrashNode((master + 2) % 3);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.latest_view.members.size() == 2; }, 500ms));
  cluster.RunFor(50ms);
  cluster.RestoreLinks();
  EXPECT_TRUE(
      cluster.RunUntil([&] { return cluster.GetDaemon(member).view == cluster.latest_view; }, 1s));
}

}  // namespace
}  // namespace godwit::membership
