#include "addresses/plan.h"

#include <algorithm>
#include <limits>

#include <gtest/gtest.h>

#include "simulation/random.h"

namespace godwit::addresses {
namespace {

constexpr NodeId kAbsentNode{9};
constexpr int kPlannedNodeCount = 3;
const std::set<NodeId> kNodes{NodeId{0}, NodeId{1}, NodeId{2}};

// The sum of the squared loads, which is lowest when they are even; then the number of moves.
std::pair<int, int> ComputeCost(const Placements& before, const Placements& after) {
  std::map<NodeId, int> loads;
  std::pair cost(0, 0);
  for (const auto& [address, placement] : after) {
    ++loads[placement.holder.value()];
    cost.second += placement.holder != before.at(address).holder;
  }
  for (const auto& [node, load] : loads) cost.first += load * load;
  return cost;
}

std::pair<int, int> FindLowestCost(const Placements& before, Placements& after,
                                   Placements::iterator next) {
  if (next == after.end()) return ComputeCost(before, after);
  std::pair lowest(std::numeric_limits<int>::max(), 0);
  for (const NodeId node : kNodes) {
    if (!next->second.is_pinned) next->second.holder = node;
    lowest = std::min(lowest, FindLowestCost(before, after, std::next(next)));
  }
  return lowest;
}

TEST(PlanTest, MatchesExhaustiveSearchInEvennessAndMoveCount) {
  simulation::Random random(1);
  for (int trial = 0; trial < 500; ++trial) {
    Placements before;
    for (std::uint64_t count = random.DrawBetween(1, 7); count > 0; --count) {
      Placement& placement = before[std::to_string(count)] = {kAbsentNode};
      if (random.DrawBool(0.2)) continue;
      placement.holder = static_cast<NodeId>(random.DrawBelow(kPlannedNodeCount));
      placement.is_pinned = random.DrawBool(0.3);
    }
    Placements candidate = before;
    ASSERT_EQ(ComputeCost(before, PlanPlacements(before, kNodes)),
              FindLowestCost(before, candidate, candidate.begin()))
        << "trial=" << trial;
  }
}

TEST(PlanTest, ChoosesHolderOfSingleAddress) {
  struct TestCase {
    const char* name;
    Placement placement;
    NodeId expected;
  };
  const TestCase test_cases[] = {
      {"unassigned", {NodeId{2}}, NodeId{2}},
      {"failback", {NodeId{2}, NodeId{1}}, NodeId{2}},
      {"pinned", {NodeId{2}, NodeId{1}, true}, NodeId{1}},
      {"ineligible holder", {kAbsentNode, kAbsentNode}, NodeId{0}},
      {"pinned to ineligible holder", {NodeId{2}, kAbsentNode, true}, kAbsentNode},
  };
  for (const auto& [name, placement, expected] : test_cases) {
    EXPECT_EQ(PlanPlacements({{"a", placement}}, kNodes).at("a").holder, expected) << name;
  }
}

using ClientCounts = std::map<NodeId, std::int64_t>;

std::set<NodeId> MakeNodes(int count) {
  std::set<NodeId> nodes;
  for (int index = 0; index < count; ++index) nodes.insert(static_cast<NodeId>(index));
  return nodes;
}

// Each node has `address_count` addresses at home, with `client_count` clients each.
Placements MakeOffice(int node_count, int address_count, std::int64_t client_count) {
  Placements placements;
  for (int index = 0; index < node_count * address_count; ++index) {
    const auto home = static_cast<NodeId>(index % node_count);
    placements[std::to_string(index)] = {home, home, false, client_count};
  }
  return placements;
}

ClientCounts CountClients(const Placements& placements) {
  ClientCounts counts;
  for (const auto& [address, placement] : placements)
    counts[placement.holder.value()] += placement.client_count;
  return counts;
}

// Applies plans until one changes nothing, and returns the number of moves.
int ApplyPlans(Placements& placements, const std::set<NodeId>& nodes,
               Balancing balancing = Balancing::kTolerant) {
  constexpr int kMaxMoveCount = 1000;
  int total_count = 0;
  while (total_count < kMaxMoveCount) {
    int move_count = 0;
    int voluntary_count = 0;
    for (const auto& [address, placement] : PlanPlacements(placements, nodes, balancing)) {
      const std::optional<NodeId> holder = std::exchange(placements[address], placement).holder;
      if (holder == placement.holder) continue;
      EXPECT_FALSE(placement.is_pinned);
      ++move_count;
      voluntary_count += placement.client_count > 0 && nodes.contains(*holder) ? 1 : 0;
    }
    EXPECT_LE(voluntary_count, 1);
    if (move_count == 0) return total_count;
    total_count += move_count;
  }
  ADD_FAILURE() << "the plans do not converge";
  return total_count;
}

TEST(PlanTest, AddedNodeGetsItsShareOfTheClients) {
  for (const int node_count : {1, 3, 7, 24}) {
    Placements placements = MakeOffice(node_count, 4, 300);
    ApplyPlans(placements, MakeNodes(node_count + 1));
    const ClientCounts counts = CountClients(placements);
    ASSERT_EQ(counts.size(), node_count + 1);
    const double mean = 1200.0 * node_count / (node_count + 1);
    for (const auto& [node, count] : counts)
      EXPECT_NEAR(static_cast<double>(count), mean, mean / 4) << node_count;
  }
}

TEST(PlanTest, DrainedNodesAddressesSpreadAndReturn) {
  const Placements office = MakeOffice(6, 4, 300);
  Placements placements = office;
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(5)), 4);
  for (const auto& [node, count] : CountClients(placements)) EXPECT_LE(count, 1500);
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(6)), 4);
  for (const auto& [address, placement] : placements) EXPECT_EQ(placement.holder, placement.home);
}

TEST(PlanTest, BalancingDecidesOnASmallDifference) {
  Placements placements = MakeOffice(2, 10, 100);
  placements["0"].client_count = 350;
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(2)), 0);
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(3), Balancing::kPaused), 0);
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(2), Balancing::kExact), 1);
  EXPECT_EQ(ApplyPlans(placements, MakeNodes(2)), 0);
}

TEST(PlanTest, PlansConvergeAndNeverUndoTheLastMoveForOneClient) {
  simulation::Random random(2);
  for (int trial = 0; trial < 500; ++trial) {
    SCOPED_TRACE(trial);
    const auto node_count = static_cast<int>(random.DrawBetween(2, 8));
    Placements placements = MakeOffice(node_count, static_cast<int>(random.DrawBetween(1, 6)), 0);
    const auto max_count = random.DrawOneOf<std::uint64_t>({3, 30, 1000});
    for (auto& [address, placement] : placements) {
      placement.holder = static_cast<NodeId>(random.DrawBelow(node_count));
      placement.is_pinned = random.DrawBool(0.1);
      placement.client_count = static_cast<std::int64_t>(random.DrawBetween(1, max_count));
    }
    const std::set<NodeId> nodes = MakeNodes(node_count - 1 + static_cast<int>(trial % 3));
    ApplyPlans(placements, nodes);
    // One client that comes and goes can cause moves, but only at first.
    const auto toggle_client = [&] {
      ++placements["0"].client_count;
      const int move_count = ApplyPlans(placements, nodes);
      --placements["0"].client_count;
      return move_count + ApplyPlans(placements, nodes);
    };
    for (int count = 0; count < 5; ++count) toggle_client();
    EXPECT_EQ(toggle_client(), 0);
  }
}

}  // namespace
}  // namespace godwit::addresses
