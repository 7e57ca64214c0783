#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "cluster_log/cluster_version.h"

namespace godwit::cluster_log {

// What an administrator, a health check or a stop signal has decided for a node.
enum class NodeMode : std::uint8_t {
  kEnabled,
  kUnhealthy,       // As kDrained, until it is healthy or this incarnation leaves the view.
  kDrained,         // It hands its sessions and addresses over, and remains a member.
  kDrainedByForce,  // It also closes the sessions that cannot be handed over.
  kStopping,        // As kDrainedByForce, until this incarnation leaves the view.
  kBanned,          // It is evicted and not admitted.
  kRemoved,         // As kBanned, and it is not listed.
};

struct ModeChange {
  NodeId id{};
  NodeMode mode{};
  std::optional<bool> has_client_link;  // Only a member's own request states it.
};

// Omits the enabled nodes.
using NodeModes = std::map<NodeId, NodeMode>;

// One incarnation's clients of the storage, as the fence agent names them.
using MountNames = std::set<std::string>;

// The cluster's membership, as one log entry states it.
struct View {
  Generation generation{};
  std::vector<Member> members;  // Sorted by node ID.
  NodeId recovery_master{};
  std::vector<Member> evicted;  // Not yet declared dead: their locks are still in force.
  NodeModes modes;
  // The members whose `public_interface` has no carrier, or that stop while they are drained.
  std::set<NodeId> unlinked_ids;
  std::map<Member, MountNames> mounts;     // Of members and evicted nodes; omits empty sets.
  bool have_evicted_leases_ended = false;  // Those of all of `evicted`.
  ClusterVersion cluster_version{};        // Every member implements it.

  bool HasMember(Member member) const { return std::ranges::binary_search(members, member); }
  bool HasNode(NodeId id) const { return std::ranges::binary_search(members, id, {}, &Member::id); }

  MountNames GetMounts(Member member) const {
    const auto entry = mounts.find(member);
    return entry == mounts.end() ? MountNames() : entry->second;
  }

  NodeMode GetMode(NodeId id) const {
    const auto entry = modes.find(id);
    return entry == modes.end() ? NodeMode::kEnabled : entry->second;
  }
  bool IsExcluded(NodeId id) const { return GetMode(id) >= NodeMode::kBanned; }

  // Returns the members that take sessions and addresses. If none is enabled, those with the first
  // other mode do, so that a failure during maintenance is no outage. A member that clients cannot
  // reach precedes only those that are about to exit.
  std::set<NodeId> GetServingNodes() const {
    std::map<std::tuple<bool, bool, NodeMode>, std::set<NodeId>> nodes;
    for (const Member member : members) {
      const NodeMode mode = GetMode(member.id);
      nodes[{mode >= NodeMode::kStopping, unlinked_ids.contains(member.id), mode}].insert(
          member.id);
    }
    return nodes.empty() ? std::set<NodeId>() : std::move(nodes.begin()->second);
  }

  // A settled view starts a recovery; until then the members serve in the previous generation.
  bool AreEvictedNodesFenced() const { return evicted.empty(); }

  // Returns whether a node that is no member may still answer clients.
  bool CanEvictedNodeAnswer() const { return !evicted.empty() && !have_evicted_leases_ended; }

  friend bool operator==(const View&, const View&) = default;
};

}  // namespace godwit::cluster_log
