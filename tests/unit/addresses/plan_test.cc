#include "addresses/plan.h"

#include <algorithm>
#include <limits>

#include <gtest/gtest.h>

#include "simulation/random.h"

namespace godwit::addresses {
namespace {

constexpr NodeId kAbsentNode{9};
constexpr int kNodeCount = 3;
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
      placement.holder = static_cast<NodeId>(random.DrawBelow(kNodeCount));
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

}  // namespace
}  // namespace godwit::addresses
