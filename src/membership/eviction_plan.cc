#include "membership/eviction_plan.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <optional>
#include <tuple>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

constexpr Duration kRankDelay = 100ms;
constexpr Duration kMaxRankDelay = 300ms;
constexpr Duration kMinMinorityDelay = 400ms;
constexpr Duration kMaxMinorityDelay = 1200ms;
// For a node that the best side excludes: it proposes only if that side fails to.
constexpr Duration kExcludedDelay = 2s;
// Of two equal sides, for the one without the master.
constexpr Duration kTieDelay = 400ms;
// For a node whose side omits more renewing members than it has, or that is excluded and omits
// any. Packet loss delays its reports, but within kEvictionTimeout the others have either received
// one or find it evictable, and they evict it first.
constexpr Duration kOutnumberedDelay = kEvictionTimeout + 1500ms;
// Longer than a fence agent usually takes, so that two sides do not fence each other.
constexpr Duration kMinorityFenceDelay = 2s;
constexpr Duration kLinkDownDelay = 2s;
static_assert(kMaxRankDelay < kMinMinorityDelay);
static_assert(kMaxMinorityDelay + kMaxRankDelay < kExcludedDelay);

using NodeSet = std::bitset<kMaxNodeCount>;

// For each node, the nodes with which a link has failed in either direction.
using FailedLinks = std::map<NodeId, NodeSet>;

FailedLinks CollectLinks(const std::vector<MemberHealth>& members,
                         std::vector<NodeId> MemberHealth::* peer_ids) {
  FailedLinks links;
  for (const MemberHealth& member : members) {
    NodeSet& peers = links[member.id];
    for (const NodeId peer : member.*peer_ids) {
      peers.set(ToInteger(peer));
      links[peer].set(ToInteger(member.id));
    }
  }
  return links;
}

// Returns the members that have not failed and that at least one reporting member hears.
NodeSet FindCandidates(const std::vector<MemberHealth>& members) {
  NodeSet heard;
  NodeSet usable;
  for (const MemberHealth& member : members) {
    if (member.is_dead || member.has_failed) continue;
    usable.set(ToInteger(member.id));
    if (!member.has_report) continue;
    NodeSet silent;
    for (const NodeId peer : member.silent_ids) silent.set(ToInteger(peer));
    heard |= ~silent;
  }
  return usable & heard;
}

// The greedy approximation of a maximum independent set. It is exact when the failed links isolate
// single nodes or separate groups. Of the two ends of one failed link, it keeps the one that is not
// `degraded`, and then the one with fewer `late_links`, because a node that loses packets loses
// them on all its links. Further ties favor the master, then low IDs.
NodeSet SelectConnectedSubset(const FailedLinks& links, const FailedLinks& late_links,
                              const NodeSet& degraded, NodeSet candidates, NodeId master,
                              std::optional<NodeId> first) {
  NodeSet side;
  while (candidates.any()) {
    std::optional<std::tuple<bool, std::size_t, bool, std::size_t, bool, NodeId>> best;
    for (const auto& [id, peers] : links) {
      if (!candidates.test(ToInteger(id))) continue;
      const std::tuple cost(id != first, (peers & candidates).count(), degraded.test(ToInteger(id)),
                            late_links.at(id).count(), id != master, id);
      if (!best || cost < *best) best = cost;
    }
    const auto chosen = std::get<NodeId>(*best);
    side.set(ToInteger(chosen));
    candidates &= ~(side | links.at(chosen));
  }
  return side;
}

// `side` contains `self`, and is the best side.
void SetDelays(const std::vector<MemberHealth>& members, const NodeSet& side, NodeId self,
               NodeId master, absl::FunctionRef<bool()> is_link_up, EvictionPlan& plan) {
  const auto rank = std::ranges::count_if(members, [&](const MemberHealth& member) {
    return self != master && member.id < self && side.test(ToInteger(member.id));
  });
  plan.delay = std::min(rank * kRankDelay, kMaxRankDelay);
  Duration fence_delay{};
  const auto voter_count = std::ranges::count(members, false, &MemberHealth::is_dead);
  const auto deficit = voter_count - 2 * static_cast<std::ptrdiff_t>(side.count());
  if (deficit >= 0) {
    const bool wins_tie = deficit == 0 && self == master;
    const Duration link_delay = is_link_up() ? Duration{} : kLinkDownDelay;
    plan.delay += link_delay + kMinMinorityDelay +
                  (kMaxMinorityDelay - kMinMinorityDelay) * deficit / voter_count;
    if (deficit == 0 && !wins_tie) plan.delay += kTieDelay;
    fence_delay = 2 * link_delay + (wins_tie ? Duration{} : kMinorityFenceDelay);
  }
  if (rank == 0) plan.fence_delay = fence_delay;
}

// Returns whether the master has the same reasons to evict each of `evicted_ids`.
bool IsEvictionUndisputed(const std::vector<MemberHealth>& members,
                          const std::vector<NodeId>& evicted_ids, NodeId master) {
  const MemberHealth& master_health = *std::ranges::find(members, master, &MemberHealth::id);
  return std::ranges::all_of(members, [&](const MemberHealth& member) {
    return !std::ranges::binary_search(evicted_ids, member.id) || member.is_dead ||
           member.has_failed ||
           (!member.has_report && std::ranges::count(master_health.evictable_ids, member.id) > 0);
  });
}

}  // namespace

EvictionPlan PlanEvictions(const std::vector<MemberHealth>& members, NodeId self, NodeId master,
                           absl::FunctionRef<bool()> is_link_up) {
  if (std::ranges::none_of(members, [](const MemberHealth& member) {
        return member.is_dead || member.has_failed || !member.evictable_ids.empty();
      })) {
    return {};
  }
  // The links of one fault become evictable one by one, but by then all of them are silent.
  const FailedLinks silent_links = CollectLinks(members, &MemberHealth::silent_ids);
  const FailedLinks evictable_links = CollectLinks(members, &MemberHealth::evictable_ids);
  const FailedLinks late_links = CollectLinks(members, &MemberHealth::late_ids);
  const NodeSet candidates = FindCandidates(members);
  NodeSet degraded;
  for (const MemberHealth& member : members) degraded.set(ToInteger(member.id), member.is_degraded);
  const NodeSet side =
      SelectConnectedSubset(silent_links, late_links, degraded, candidates, master, self);

  EvictionPlan plan;
  std::size_t renewing_count = 0;  // Outside `side`.
  for (const MemberHealth& member : members) {
    if (member.is_dead || member.has_failed || (evictable_links.at(member.id) & side).any()) {
      plan.evicted_ids.push_back(member.id);
    }
    if (member.is_renewing && !member.is_dead && !member.has_failed &&
        !side.test(ToInteger(member.id))) {
      ++renewing_count;
    }
  }
  plan.is_master_task = self != master && !std::ranges::binary_search(plan.evicted_ids, master);
  if (plan.is_master_task && !IsEvictionUndisputed(members, plan.evicted_ids, master)) return {};
  const bool is_excluded =
      !SelectConnectedSubset(silent_links, late_links, degraded, candidates, master, std::nullopt)
           .test(ToInteger(self));
  if (is_excluded) {
    plan.delay = kExcludedDelay;
  } else {
    SetDelays(members, side, self, master, is_link_up, plan);
  }
  if (renewing_count > (is_excluded ? 0 : side.count())) plan.delay += kOutnumberedDelay;
  if (plan.is_master_task) {
    plan.delay += kMasterTimeout;
    plan.fence_delay.reset();
  }
  return plan;
}

std::optional<NodeId> FindLossyMember(const std::vector<MemberHealth>& members) {
  std::vector<NodeId> ids;
  for (const auto& [id, peers] : CollectLinks(members, &MemberHealth::lossy_ids)) {
    if (2 * peers.count() >= members.size()) ids.push_back(id);
  }
  return ids.size() == 1 ? std::optional(ids.front()) : std::nullopt;
}

}  // namespace godwit::membership
