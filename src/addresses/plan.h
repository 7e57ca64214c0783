#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace godwit::addresses {

struct Placement {
  NodeId home{};
  std::optional<NodeId> holder;
  bool is_pinned = false;  // It must stay with `holder`.
};

using Placements = std::map<std::string, Placement>;

// Returns `placements` with new holders. An address that is not pinned goes to its home node if
// that is eligible; the others are spread evenly over the eligible nodes with the fewest moves.
Placements PlanPlacements(Placements placements, const std::set<NodeId>& eligible_nodes);

}  // namespace godwit::addresses
