#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace godwit::addresses {

struct Placement {
  NodeId home{};
  std::optional<NodeId> holder;
  bool is_pinned = false;         // It must stay with `holder`.
  std::int64_t client_count = 0;  // Of the clients that would move with it.
  // It may be pinned by its own move, so that `holder` seems to have too many addresses.
  bool may_be_leaving = false;
};

using Placements = std::map<std::string, Placement>;

// When an address with clients leaves an eligible holder.
enum class Balancing : std::uint8_t {
  kPaused,    // Never, because another address is moving.
  kHomeOnly,  // For its home.
  kTolerant,  // Also if a node's clients differ from the mean by more than 15%.
  kExact,     // Whenever that makes two nodes more even.
};

// Returns `placements` with new holders, none of them for a pinned address.
//
// An address without clients goes to its home if that is eligible, and the others are spread evenly
// with the fewest moves, unless an address may be leaving. One with clients and without an eligible
// holder goes to a node with the fewest clients. Otherwise at most one address with clients moves.
// Repeated plans converge, and none undoes an earlier move unless two nodes' difference has changed
// by 2.5% of the mean and by 4.
Placements PlanPlacements(Placements placements, const std::set<NodeId>& eligible_nodes,
                          Balancing balancing = Balancing::kTolerant);

}  // namespace godwit::addresses
