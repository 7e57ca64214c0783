#include "sessions/continuity/handover/placement.h"

#include <algorithm>
#include <vector>

namespace godwit::handover {
namespace {

// Afterwards the recovery master asks for the address again, if it is still to move.
constexpr Duration kLeavingTimeout = 5s;

}  // namespace

void Placement::HandleView() {
  std::set<NodeId> serving_nodes = view_.GetServingNodes();
  if (serving_nodes != serving_nodes_) leaving_deadlines_.clear();
  serving_nodes_ = std::move(serving_nodes);
  planned_addresses_ = addresses_.PredictPlacements(serving_nodes_);
}

void Placement::MarkLeaving(const std::string& address) {
  leaving_deadlines_[address] = environment_.serving_clock.GetTime() + kLeavingTimeout;
}

bool Placement::IsLeaving(const std::string& address) const {
  const auto entry = leaving_deadlines_.find(address);
  return entry != leaving_deadlines_.end() && environment_.serving_clock.GetTime() < entry->second;
}

bool Placement::HasLeavingAddress(const std::set<std::string>& ignored_addresses) const {
  return std::ranges::any_of(leaving_deadlines_, [&](const auto& entry) {
    return IsLeaving(entry.first) && !ignored_addresses.contains(entry.first);
  });
}

NodeId Placement::GetHomeNode(std::string_view server_address) const {
  const auto entry = planned_addresses_.find(sessions::GetHost(server_address));
  return entry == planned_addresses_.end() ? environment_.self.id : entry->second.home;
}

std::optional<NodeId> Placement::FindDestination(NodeId home, std::string_view server_address,
                                                 std::uint64_t hash) const {
  const std::string host = sessions::GetHost(server_address);
  const bool is_public = planned_addresses_.contains(host);
  const bool can_return = home != environment_.self.id && serving_nodes_.contains(home);
  if (IsServing() && !(is_public ? IsLeaving(host) : can_return)) return std::nullopt;
  if (can_return) return home;

  // A session goes where its address goes, as after a failure.
  std::vector<NodeId> candidates;
  for (const auto& [address, plan] : planned_addresses_) {
    if (is_public ? address == host : plan.home == home) candidates.push_back(*plan.holder);
  }
  std::erase(candidates, environment_.self.id);
  if (candidates.empty()) return SelectServingPeer(hash);
  return candidates[hash % candidates.size()];
}

std::optional<NodeId> Placement::SelectServingPeer(std::uint64_t hash) const {
  const std::vector<NodeId> peers = ListServingPeers();
  if (peers.empty()) return std::nullopt;
  return peers[hash % peers.size()];
}

std::vector<NodeId> Placement::ListServingPeers() const {
  std::vector<NodeId> peers;
  std::ranges::remove_copy(serving_nodes_, std::back_inserter(peers), environment_.self.id);
  return peers;
}

}  // namespace godwit::handover
