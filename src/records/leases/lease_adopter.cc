#include "records/leases/lease_adopter.h"

#include "records/master/caching_rules.h"

namespace godwit::records {

std::optional<NodeId> LeaseAdopter::FindBackupNode(const RecordKey& key) const {
  if (const NodeId master = buckets_.GetMaster(key); master != self_) return master;
  const std::vector<NodeId> successors = buckets_.ListSuccessors(key, self_, 1);
  return successors.empty() ? std::nullopt : std::optional(successors.front());
}

Task<bool> LeaseAdopter::AdoptFromDeadNode(RecordKey key, Caching caching, locking::ShareMode mode,
                                           Task<HandleClaim*> import) {
  // Until this node is active, another master can have served the record after the holder's death.
  if (buckets_.GetMaster(key) != self_ || !buckets_.IsActive(self_)) co_return false;
  const auto move_epoch = buckets_.GetMoveEpoch(key);
  const auto watch = watches_.emplace(key, Watch{caching, mode});
  HandleClaim* const placeholder = co_await std::move(import);
  const bool is_granted = placeholder != nullptr && co_await table_.AdoptCaching(*placeholder);
  const bool has_conflict = watches_.extract(watch).mapped().has_conflict;
  co_return is_granted && !has_conflict && buckets_.GetMoveEpoch(key) == move_epoch;
}

void LeaseAdopter::HandleDeadNodes(std::span<const NodeId> dead_nodes) {
  // Their entries are erased without an operation, so ObserveRecord could miss them.
  for (auto& [key, watch] : watches_) watch.has_conflict |= !dead_nodes.empty();
  if (handle_change_) handle_change_(dead_nodes);
}

// A conflicting entry is in the record before the operation that removes it, or before the
// adoption's own.
void LeaseAdopter::UpdateWatches(const RecordKey& key, Record* record) {
  for (auto [entry, end] = watches_.equal_range(key); entry != end; ++entry) {
    Watch& watch = entry->second;
    watch.has_conflict |= record == nullptr || has_bound_(key) ||
                          ConflictsWithOrphanedLease(*record, self_, watch.caching, watch.mode);
  }
}

}  // namespace godwit::records
