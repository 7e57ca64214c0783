#include "locking/delegation_set.h"

#include "locking/range_set.h"

namespace godwit::locking {

void DelegationSet::Insert(EntryId id, NodeId holder, const DelegationScope& scope) {
  if (const auto* lock = std::get_if<RangeLock>(&scope)) {
    ranges_[id] = {holder, *lock};
    range_indexes_[ToInteger(lock->mode)].Insert({lock->range, id, holder});
  } else {
    opens_[id] = {holder, std::get<OpenScope>(scope)};
  }
}

void DelegationSet::Erase(EntryId id) {
  if (opens_.erase(id) > 0) return;
  const RangeLock lock = ranges_.at(id).scope;
  range_indexes_[ToInteger(lock.mode)].Erase(lock.range, id);
  ranges_.erase(id);
}

NodeId DelegationSet::GetHolder(EntryId id) const {
  const auto open = opens_.find(id);
  return open != opens_.end() ? open->second.holder : ranges_.at(id).holder;
}

std::vector<EntryId> DelegationSet::ListIds() const {
  std::vector<EntryId> ids;
  AppendOpenDelegations(ids);
  for (const auto& [id, delegation] : ranges_) ids.push_back(id);
  return ids;
}

std::vector<EntryId> DelegationSet::FindHeldBy(NodeId holder) const {
  std::vector<EntryId> ids;
  const auto append_ids = [&](const auto& delegations) {
    for (const auto& [id, delegation] : delegations) {
      if (delegation.holder == holder) ids.push_back(id);
    }
  };
  append_ids(opens_);
  append_ids(ranges_);
  return ids;
}

std::vector<EntryId> DelegationSet::FindHeldByOthers(NodeId node, RangeMode mode) const {
  std::vector<EntryId> ids;
  range_indexes_[ToInteger(mode)].VisitEntries([&](const IndexEntry& entry) {
    if (entry.holder != node) ids.push_back(entry.id);
    return true;
  });
  return ids;
}

void DelegationSet::VisitScopes(
    absl::FunctionRef<void(NodeId holder, const DelegationScope&)> visitor) const {
  for (const auto& [id, delegation] : opens_) visitor(delegation.holder, delegation.scope);
  for (const auto& [id, delegation] : ranges_) visitor(delegation.holder, delegation.scope);
}

std::optional<EntryId> DelegationSet::FindCovering(NodeId holder,
                                                   const DelegationScope& requested) const {
  const auto* lock = std::get_if<RangeLock>(&requested);
  return lock != nullptr ? FindCoveringRange(holder, *lock)
                         : FindCoveringOpen(holder, std::get<OpenScope>(requested));
}

void DelegationSet::AppendConflicts(ShareMode requested, std::vector<EntryId>& ids) const {
  for (const auto& [id, delegation] : opens_) {
    if (HasModeConflict(requested, delegation.scope.mode)) ids.push_back(id);
  }
}

void DelegationSet::AppendConflicts(std::span<const RangeLock> requested,
                                    std::vector<EntryId>& ids) const {
  if (ranges_.empty()) return;
  for (const LockQuery& lock : MakeLockQueries(requested)) {
    for (const RangeMode mode : kRangeModes) {
      if (!HasModeConflict(lock.mode, mode, /*is_same_owner=*/false)) continue;
      range_indexes_[ToInteger(mode)].Find(lock.query, [&](const IndexEntry& entry) {
        ids.push_back(entry.id);
        return false;
      });
    }
  }
}

void DelegationSet::AppendOpenDelegations(std::vector<EntryId>& ids) const {
  for (const auto& [id, delegation] : opens_) ids.push_back(id);
}

std::optional<EntryId> DelegationSet::FindCoveringOpen(NodeId holder,
                                                       const OpenScope& requested) const {
  for (const auto& [id, delegation] : opens_) {
    const auto& [name, mode] = delegation.scope;
    if (delegation.holder == holder && name == requested.name &&
        HasAll(mode.access, requested.mode.access) &&
        (requested.mode.access == Access::kNone || HasAll(requested.mode.share, mode.share))) {
      return id;
    }
  }
  return std::nullopt;
}

std::optional<EntryId> DelegationSet::FindCoveringRange(NodeId holder, RangeLock requested) const {
  const auto may_match = [&](std::optional<NodeId> only_holder) {
    return only_holder.value_or(holder) == holder;
  };
  const auto is_covering = [&](const IndexEntry& entry) {
    return entry.holder == holder && entry.range.Contains(requested.range);
  };
  for (const RangeMode mode : kRangeModes) {
    if (!CoversMode(mode, requested.mode)) continue;
    const auto& index = range_indexes_[ToInteger(mode)];
    if (!index.HasContaining(requested.range)) continue;
    if (const IndexEntry* entry = index.Find({requested.range}, may_match, is_covering)) {
      return entry->id;
    }
  }
  return std::nullopt;
}

}  // namespace godwit::locking
