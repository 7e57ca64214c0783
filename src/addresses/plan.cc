#include "addresses/plan.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

namespace godwit::addresses {
namespace {

constexpr double kTolerance = 0.15;
// The *margin* is this part of the mean number of clients per node, or the minimum. A move away
// from home must gain that much, and a move home may lose half of it.
constexpr double kMarginFraction = 0.05;
constexpr double kMinMargin = 8;

struct Load {
  std::int64_t client_count = 0;
  int address_count = 0;
};

// The loads of the eligible nodes.
class Loads {
 public:
  Loads(const Placements& placements, const std::set<NodeId>& nodes) {
    for (const NodeId node : nodes) loads_[node] = {};
    for (const auto& [address, placement] : placements) {
      CountAddress(placement, 1);
      if (HasNode(placement.holder) || !placement.is_pinned)
        mean_ += static_cast<double>(placement.client_count) / static_cast<double>(nodes.size());
    }
    margin_ = static_cast<std::int64_t>(std::max(kMinMargin, kMarginFraction * mean_));
  }

  bool HasNode(std::optional<NodeId> node) const { return node && loads_.contains(*node); }
  const Load& Get(NodeId node) const { return loads_.at(node); }
  std::int64_t GetMargin() const { return margin_; }
  bool IsTolerable(NodeId node) const {
    return std::abs(static_cast<double>(Get(node).client_count) - mean_) <= kTolerance * mean_;
  }

  NodeId FindMinimum(auto get_key) const {
    return std::ranges::min(loads_ | std::views::keys, {},
                            [&](NodeId node) { return std::invoke(get_key, Get(node)); });
  }

  // Returns by how many clients `node` would stay below the present load of the address's holder.
  std::int64_t GetGain(const Placement& placement, NodeId node) const {
    return Get(*placement.holder).client_count - Get(node).client_count - placement.client_count;
  }

  void MoveAddress(Placement& placement, NodeId node) {
    CountAddress(placement, -1);
    placement.holder = node;
    CountAddress(placement, 1);
  }

 private:
  void CountAddress(const Placement& placement, int amount) {
    if (!HasNode(placement.holder)) return;
    loads_[*placement.holder].client_count += amount * placement.client_count;
    loads_[*placement.holder].address_count += amount;
  }

  std::map<NodeId, Load> loads_;
  double mean_ = 0;
  std::int64_t margin_ = 0;
};

using Addresses = std::vector<Placement*>;

void PlaceUnusedAddresses(Addresses addresses, bool can_spread, Loads& loads) {
  std::erase_if(addresses, [&](Placement* placement) {
    if (loads.HasNode(placement->home)) loads.MoveAddress(*placement, placement->home);
    return loads.HasNode(placement->home);
  });
  for (Placement* placement : addresses) {
    if (!loads.HasNode(placement->holder))
      loads.MoveAddress(*placement, loads.FindMinimum(&Load::address_count));
  }
  const auto get_holder_count = [&](const Placement* placement) {
    return loads.Get(*placement->holder).address_count;
  };
  while (can_spread && !addresses.empty()) {
    Placement* placement = std::ranges::max(addresses, {}, get_holder_count);
    const NodeId node = loads.FindMinimum(&Load::address_count);
    if (get_holder_count(placement) - loads.Get(node).address_count < 2) break;
    loads.MoveAddress(*placement, node);
  }
}

void PlaceOrphanedAddresses(Addresses addresses, Loads& loads) {
  std::ranges::sort(addresses, std::greater(), &Placement::client_count);
  for (Placement* placement : addresses) {
    const std::int64_t max_count =
        loads.Get(loads.FindMinimum(&Load::client_count)).client_count + loads.GetMargin() / 2;
    const auto get_rank = [max_count](const Load& load) {
      return std::pair(load.client_count > max_count, load.address_count);
    };
    const bool can_return =
        loads.HasNode(placement->home) && loads.Get(placement->home).client_count <= max_count;
    loads.MoveAddress(*placement, can_return ? placement->home : loads.FindMinimum(get_rank));
  }
}

// Each move lowers the sum of the squared loads plus 1.5 margins for each client away from home.
void MoveOneAddress(const Addresses& addresses, Balancing balancing, Loads& loads) {
  if (addresses.empty()) return;
  const auto get_return_gain = [&](const Placement* placement) {
    const bool can_return = placement->holder != placement->home && loads.HasNode(placement->home);
    return can_return ? loads.GetGain(*placement, placement->home) : -loads.GetMargin();
  };
  Placement* const returning = std::ranges::max(addresses, {}, get_return_gain);
  if (get_return_gain(returning) >= -loads.GetMargin() / 2)
    return loads.MoveAddress(*returning, returning->home);
  if (balancing == Balancing::kHomeOnly) return;
  const NodeId node = loads.FindMinimum(&Load::client_count);
  const auto get_benefit = [&](const Placement* placement) -> std::int64_t {
    const std::int64_t gain = loads.GetGain(*placement, node);
    const bool is_needed = balancing == Balancing::kExact || !loads.IsTolerable(node) ||
                           !loads.IsTolerable(*placement->holder);
    const bool is_worthwhile =
        gain >= loads.GetMargin() && placement->client_count >= loads.GetMargin() / 2;
    return is_needed && is_worthwhile ? gain * placement->client_count : 0;
  };
  Placement* const best = std::ranges::max(addresses, {}, get_benefit);
  if (get_benefit(best) > 0) loads.MoveAddress(*best, node);
}

}  // namespace

Placements PlanPlacements(Placements placements, const std::set<NodeId>& eligible_nodes,
                          Balancing balancing) {
  if (eligible_nodes.empty()) return placements;
  Loads loads(placements, eligible_nodes);
  Addresses unused;
  Addresses orphaned;
  Addresses held;
  for (auto& [address, placement] : placements) {
    if (placement.is_pinned) continue;
    Addresses& used = loads.HasNode(placement.holder) ? held : orphaned;
    (placement.client_count == 0 ? unused : used).push_back(&placement);
  }
  PlaceOrphanedAddresses(orphaned, loads);
  if (orphaned.empty() && balancing != Balancing::kPaused) MoveOneAddress(held, balancing, loads);
  const bool can_spread =
      std::ranges::none_of(placements | std::views::values, &Placement::may_be_leaving);
  PlaceUnusedAddresses(std::move(unused), can_spread, loads);
  return placements;
}

}  // namespace godwit::addresses
