#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.h"

namespace godwit::cluster_log {

// What an administrator, or a stop signal, has decided for a node.
enum class NodeMode : std::uint8_t {
  kEnabled,
  kDrained,         // It hands its sessions and addresses over, and remains a member.
  kDrainedByForce,  // It also closes the sessions that cannot be handed over.
  kStopping,        // As kDrainedByForce, until this incarnation leaves the view.
  kBanned,          // It is evicted and not admitted.
  kRemoved,         // As kBanned, and it is not listed.
};

// Omits the enabled nodes.
using NodeModes = std::map<NodeId, NodeMode>;

// The cluster's membership, as one log entry states it.
struct View {
  Generation generation{};
  std::vector<Member> members;  // Sorted by node ID.
  NodeId recovery_master{};
  std::vector<Member> evicted;  // Not yet declared dead: their locks are still in force.
  NodeModes modes;

  bool HasMember(Member member) const { return std::ranges::binary_search(members, member); }
  bool HasNode(NodeId id) const { return std::ranges::binary_search(members, id, {}, &Member::id); }

  NodeMode GetMode(NodeId id) const {
    const auto entry = modes.find(id);
    return entry == modes.end() ? NodeMode::kEnabled : entry->second;
  }
  bool IsExcluded(NodeId id) const { return GetMode(id) >= NodeMode::kBanned; }

  // A settled view starts a recovery; until then the members serve in the previous generation.
  bool IsSettled() const { return evicted.empty(); }

  friend bool operator==(const View&, const View&) = default;
};

}  // namespace godwit::cluster_log
