#include "membership/degradation_detector.h"

#include <deque>

#include <gmock/gmock.h>

#include "godwit/proto/membership.pb.h"
#include "simulation/process.h"
#include "simulation/simulation.h"

namespace godwit::membership {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DegradationDetectorTest : public testing::Test {
 protected:
  struct Node {
    Node(DegradationDetectorTest& test, NodeId id)
        : process(test.simulation, id),
          detector(process.GetEnvironment(),
                   std::bind_front(&DegradationDetectorTest::Send, &test, id),
                   {.can_degrade = [&test] { return test.can_degrade; },
                    .handle_change = [this](const std::string& text) { cause = text; }}) {}

    simulation::Process process;
    DegradationDetector detector;
    Duration renewal_time = 1ms;
    std::string cause;
  };

  void StartNodes(int node_count) {
    cluster_log::View view;
    for (int index = 0; index < node_count; ++index) {
      view.members.push_back(
          nodes.emplace_back(*this, static_cast<NodeId>(index)).process.GetMember());
    }
    for (Node& node : nodes) node.detector.HandleView(view);
    RunFor(10s);
  }

  void Send(NodeId sender, NodeId recipient, const proto::LatencyProbe& message) {
    simulation.Schedule(get_delay(ToInteger(sender), ToInteger(recipient)), [=, this] {
      Node& node = nodes[ToInteger(recipient)];
      node.process.GetEventLoop().Post(
          [=, &node] { node.detector.HandleMessage(sender, message); });
    });
  }

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      for (Node& node : nodes) node.detector.HandleRenewal(node.renewal_time);
      simulation.RunFor(250ms);
    }
  }

  // A lost packet is retransmitted after 200 ms.
  void LosePacketsOf(int node, double probability) {
    get_delay = [=, this](int sender, int recipient) -> Duration {
      const bool is_affected = sender == node || recipient == node;
      return is_affected && simulation.GetRandom().DrawBool(probability) ? 200ms : 1ms;
    };
  }

  std::vector<int> ListDegradedNodes() const {
    std::vector<int> indexes;
    for (int index = 0; index < std::ssize(nodes); ++index) {
      if (!nodes[index].cause.empty()) indexes.push_back(index);
    }
    return indexes;
  }

  simulation::Simulation simulation;
  std::deque<Node> nodes;
  std::function<Duration(int sender, int recipient)> get_delay = [](int, int) { return 1ms; };
  bool can_degrade = true;
};

class ClusterSizeTest : public DegradationDetectorTest, public testing::WithParamInterface<int> {};

TEST_P(ClusterSizeTest, OnlyTheLossyNodeIsDegraded) {
  StartNodes(GetParam());
  LosePacketsOf(1, 0.3);
  RunFor(9s);
  for (int second = 0; second < 300; ++second) {
    ASSERT_THAT(ListDegradedNodes(), ElementsAre(1));
    RunFor(1s);
  }
  EXPECT_THAT(nodes[1].cause, HasSubstr("messages"));
}

// As under a processor quota. Its own probes are answered within the time for which it runs.
TEST_P(ClusterSizeTest, OnlyTheThrottledNodeIsDegraded) {
  StartNodes(GetParam());
  for (int count = 0; count < 150; ++count) {
    nodes[1].process.Pause();
    simulation.RunFor(130ms);
    nodes[1].process.Resume();
    simulation.RunFor(10ms);
  }
  EXPECT_THAT(ListDegradedNodes(), ElementsAre(1));
}

// As on busy hosts, every link has late answers.
TEST_P(ClusterSizeTest, OnlyTheVerySlowNodeIsDegradedAmongBusyNodes) {
  const auto draw_delay = [this](int, int) -> Duration {
    return simulation.GetRandom().DrawBool(0.2) ? 100ms : 1ms;
  };
  get_delay = draw_delay;
  StartNodes(GetParam());
  RunFor(60s);
  ASSERT_THAT(ListDegradedNodes(), IsEmpty());
  get_delay = [&](int sender, int recipient) -> Duration {
    return sender == 1 || recipient == 1 ? 1s : draw_delay(sender, recipient);
  };
  RunFor(9s);
  EXPECT_THAT(ListDegradedNodes(), ElementsAre(1));
}

TEST_P(ClusterSizeTest, CommonSlownessAndOneSlowLinkDegradeNobody) {
  StartNodes(GetParam());
  get_delay = [](int sender, int recipient) { return sender + recipient == 1 ? 500ms : 1ms; };
  RunFor(30s);
  EXPECT_THAT(ListDegradedNodes(), IsEmpty());
  get_delay = [](int, int) { return 500ms; };
  for (Node& node : nodes) node.renewal_time = 500ms;
  RunFor(20s);
  EXPECT_THAT(ListDegradedNodes(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClusterSizeTest, testing::Values(3, 4, 24));

TEST_F(DegradationDetectorTest, NeitherOfTwoNodesIsDegraded) {
  StartNodes(2);
  LosePacketsOf(1, 1);
  RunFor(20s);
  EXPECT_THAT(ListDegradedNodes(), IsEmpty());
}

TEST_F(DegradationDetectorTest, RepeatedShortOutagesDegradeNobody) {
  StartNodes(5);
  for (int round = 0; round < 20; ++round) {
    LosePacketsOf(1, 1);
    RunFor(2s);
    LosePacketsOf(1, 0);
    RunFor(4s);
    ASSERT_THAT(ListDegradedNodes(), IsEmpty());
  }
}

TEST_F(DegradationDetectorTest, SlowStorageDegradesItsNodeOnceThatIsPermitted) {
  StartNodes(5);
  can_degrade = false;
  nodes[3].renewal_time = 300ms;
  RunFor(20s);
  EXPECT_THAT(ListDegradedNodes(), IsEmpty());
  can_degrade = true;
  RunFor(1s);
  ASSERT_THAT(ListDegradedNodes(), ElementsAre(3));
  EXPECT_THAT(nodes[3].cause, HasSubstr("storage"));
}

TEST_F(DegradationDetectorTest, EachRelapseDoublesTheProbation) {
  StartNodes(5);
  for (const Duration probation : {30s, 60s, 120s}) {
    LosePacketsOf(1, 1);
    RunFor(7s);
    LosePacketsOf(1, 0);
    RunFor(probation - 2s);
    EXPECT_THAT(ListDegradedNodes(), ElementsAre(1));
    RunFor(4s);
    EXPECT_THAT(ListDegradedNodes(), IsEmpty());
  }
}

}  // namespace
}  // namespace godwit::membership
