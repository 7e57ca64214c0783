#include "records/master/bound_table.h"

#include <algorithm>

namespace godwit::records {

std::vector<NodeId> BoundTable::HandleChange(const BucketMap::Change& change) {
  std::vector<NodeId> absent_nodes = UpdateAbsences(change);
  recent_members_.insert(buckets_.GetMembers().begin(), buckets_.GetMembers().end());
  for (auto& [node, bounds] : nodes_) {
    if (bounds.absence && MayHaveUnknownGrants(node)) bounds.absence->is_outdated = true;
  }
  return absent_nodes;
}

std::vector<NodeId> BoundTable::UpdateAbsences(const BucketMap::Change& change) {
  for (const NodeId node : change.dead_nodes) nodes_.erase(node);
  if (change.nodes.empty()) return {};
  for (auto& [node, bounds] : nodes_) {
    if (bounds.scopes.empty()) std::swap(bounds.scopes, bounds.registrations);
    for (const auto& [key, scope] : std::exchange(bounds.registrations, {})) {
      bounds.scopes[key].AddScope(scope);
    }
  }

  // A node whose counter has changed can have been a master in between, even if it is absent now.
  for (const NodeId node : change.nodes) {
    const bool is_lost =
        !buckets_.IsParticipant(node) || std::ranges::count(change.dead_nodes, node) != 0;
    if (is_lost) contribution_.holders.reset();
    if (contribution_.holders) contribution_.holders->insert(buckets_.GetIncarnation(node));
  }

  std::vector<NodeId> absent_nodes;
  for (const NodeId node : change.nodes) {
    if (!buckets_.IsParticipant(node) || node == self_) continue;
    std::optional<Absence>& absence = nodes_[node].absence;
    absence.reset();
    if (buckets_.IsPresent(node)) continue;
    absence = {{buckets_.GetIncarnation(self_), buckets_.GetIncarnation(node)}, {contribution_}};
    absent_nodes.push_back(node);
  }
  AddMastersToHolders();
  return absent_nodes;
}

void BoundTable::HandleCommit() {
  for (auto& [node, bounds] : nodes_) {
    if (!bounds.absence) bounds.scopes = Scopes();
  }
  contribution_ = {std::set<Incarnation>()};
  AddMastersToHolders();
}

void BoundTable::HandleRecovery() {
  recent_members_ = {buckets_.GetMembers().begin(), buckets_.GetMembers().end()};
  can_be_suspected_ = buckets_.GetMasters().size() > 2;
}

void BoundTable::AddScope(NodeId node, const RecordKey& key, const locking::Scope& scope) {
  if (node != self_ && buckets_.IsParticipant(node)) nodes_[node].scopes[key].AddScope(scope);
}

void BoundTable::SetRegistration(NodeId master, const RecordKey& key, locking::Scope scope) {
  Scopes& registrations = nodes_[master].registrations;
  if (scope.IsEmpty()) {
    registrations.erase(key);
  } else {
    registrations.insert_or_assign(key, std::move(scope));
  }
}

const locking::Scope* BoundTable::FindScope(NodeId node, const RecordKey& key) const {
  const Scopes& scopes = GetScopes(node);
  const auto entry = scopes.find(key);
  return entry == scopes.end() ? nullptr : &entry->second;
}

std::optional<BoundTable::Contribution> BoundTable::PrepareContribution(NodeId node,
                                                                        NodeId recipient) {
  Absence& absence = nodes_.at(node).absence.value();
  if (!absence.recipients.insert(buckets_.GetIncarnation(recipient)).second) return std::nullopt;
  return IsComplete(node) ? Contribution{std::set<Incarnation>()} : absence.contributions.front();
}

void BoundTable::AddContribution(NodeId node, NodeId sender, Contribution contribution) {
  Absence& absence = nodes_.at(node).absence.value();
  absence.contributors.insert(buckets_.GetIncarnation(sender));
  if (std::ranges::count(absence.contributions, contribution) == 0) {
    absence.contributions.push_back(std::move(contribution));
  }
}

bool BoundTable::IsComplete(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || !entry->second.absence) return false;
  const Absence& absence = *entry->second.absence;
  if (absence.is_outdated) return false;
  // One such contribution counts: a node that has just returned has missed the commit of the two.
  if (buckets_.IsMember(node) &&
      std::ranges::any_of(absence.contributions, &Contribution::needs_eviction)) {
    return false;
  }
  return std::ranges::any_of(absence.contributions, [&](const Contribution& contribution) {
    return contribution.holders &&
           std::ranges::includes(absence.contributors, *contribution.holders);
  });
}

bool BoundTable::MayHaveUnknownGrants(NodeId node) const {
  const Member member{node, buckets_.GetIncarnation(node)};
  const auto is_other_removed_member = [&](Member other) {
    return other != member && !std::ranges::binary_search(buckets_.GetMembers(), other);
  };
  const auto is_active = [this](NodeId master) { return buckets_.IsActive(master); };
  return can_be_suspected_ && recent_members_.contains(member) &&
         std::ranges::any_of(recent_members_, is_other_removed_member) &&
         std::ranges::count_if(buckets_.GetMasters(), is_active) < 2;
}

void BoundTable::AddMastersToHolders() {
  contribution_.needs_eviction |= buckets_.GetMasters().size() <= 2;
  if (!contribution_.holders) return;
  for (const NodeId node : buckets_.GetMasters()) {
    contribution_.holders->insert(buckets_.GetIncarnation(node));
  }
}

}  // namespace godwit::records
