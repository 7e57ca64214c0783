#include "addresses/plan.h"

#include <algorithm>
#include <vector>

namespace godwit::addresses {

Placements PlanPlacements(Placements placements, const std::set<NodeId>& eligible_nodes) {
  if (eligible_nodes.empty()) return placements;
  using Loads = std::map<NodeId, int>;
  Loads loads;
  for (const NodeId node : eligible_nodes) loads[node] = 0;
  const auto find_least_loaded = [&] {
    return std::ranges::min_element(loads, {}, &Loads::value_type::second)->first;
  };
  const auto assign_to_least_loaded = [&](Placement& placement) {
    placement.holder = find_least_loaded();
    ++loads[*placement.holder];
  };

  std::vector<Placement*> unassigned;
  std::vector<Placement*> movable;
  for (auto& [address, placement] : placements) {
    const bool is_fixed = placement.is_pinned || eligible_nodes.contains(placement.home);
    if (is_fixed && !placement.is_pinned) placement.holder = placement.home;
    const bool has_eligible_holder = placement.holder && eligible_nodes.contains(*placement.holder);
    if (has_eligible_holder) ++loads[*placement.holder];
    if (!is_fixed) (has_eligible_holder ? movable : unassigned).push_back(&placement);
  }
  for (Placement* placement : unassigned) assign_to_least_loaded(*placement);

  const auto get_holder_load = [&](const Placement* placement) {
    return loads[*placement->holder];
  };
  while (!movable.empty()) {
    Placement* placement = std::ranges::max(movable, {}, get_holder_load);
    if (get_holder_load(placement) - loads[find_least_loaded()] < 2) break;
    --loads[*placement->holder];
    assign_to_least_loaded(*placement);
  }
  return placements;
}

}  // namespace godwit::addresses
