#include "records/master/guard_validator.h"

#include <algorithm>
#include <vector>

#include "records/master/location_master.h"

namespace godwit::records {

bool GuardValidator::PrepareGuard(const RecordKey& key, OrphanGuard& guard,
                                  std::span<const Incarnation> anchors,
                                  std::span<const NodeId> dead_nodes) const {
  // Until this node is active, another master can have served the record after the death.
  if (!buckets_.IsActive(self_.id) || location_master_.FindUser(key)) return false;
  const NodeId master = buckets_.GetMaster(key);
  // A new master awaits this node's report, which will have the copy.
  const bool is_reported = buckets_.HasJustMoved(key) &&
                           (buckets_.GetPreviousMaster(key) == self_.id ||
                            std::ranges::count(dead_nodes, buckets_.GetPreviousMaster(key)) != 0);
  std::vector<NodeId> unaware_masters;
  if (master != self_.id && !is_reported) {
    // The nodes that have not learned of a master's return take its successor for the master.
    const bool has_returned = !buckets_.IsActive(master) &&
                              buckets_.ListSuccessors(key, master, 1) == std::vector{self_.id};
    if (!has_returned && !KnowsOwnBuckets(master)) return false;
    if (has_returned || std::ranges::count(anchors, buckets_.GetIncarnation(master)) == 0)
      unaware_masters.push_back(master);
  }
  // An absent member that takes itself for the master can grant all that the bounds cover.
  if (buckets_.HasAbsentNode() && HasConflictingBound(key, guard)) {
    for (const Member member : buckets_.GetMembers()) {
      if (!buckets_.IsPresent(member.id) && buckets_.MayActAsMaster(key, member.id))
        unaware_masters.push_back(member.id);
    }
  }
  if (unaware_masters.empty()) return true;
  if (unaware_masters.size() > 1 || !buckets_.CanValidateGuards()) return false;
  const NodeId validator = unaware_masters.front();
  guard.validation = {{validator, buckets_.GetIncarnation(validator)}, buckets_.GetGeneration()};
  guard.RemoveReadCaching();
  return true;
}

bool GuardValidator::ValidateGuard(const RecordKey& key, OrphanGuard& guard) const {
  if (!guard.validation) return true;
  const auto [validator, death_generation] = *guard.validation;
  if (validator != self_) {
    return buckets_.IsParticipant(validator.id) && !buckets_.IsPresent(validator.id) &&
           buckets_.GetIncarnation(validator.id) == validator.incarnation;
  }
  const OrphanGuard* const retained = retained_guards_.Find(key, guard.id);
  const bool was_guarded =
      retained != nullptr && retained->locks == guard.locks && retained->caching == guard.caching;
  if (active_generation_ >= death_generation && !was_guarded) return false;
  guard.validation.reset();
  return true;
}

void GuardValidator::RetainGuard(const RecordKey& key, OrphanGuard guard) {
  if (guard.validation) return;
  guard.RemoveReadCaching();
  retained_guards_.Add(key, std::move(guard));
}

void GuardValidator::HandleProgress() {
  if (!buckets_.IsActive(self_.id)) return;
  active_generation_ = buckets_.GetGeneration();
  retained_guards_.Clear();
}

bool GuardValidator::KnowsOwnBuckets(NodeId master) const {
  const Presence& presence = buckets_.GetPresence();
  const auto has_lost_buckets = [&](NodeId node) {
    return buckets_.IsMember(node) && (!presence.IsPresent(node) || presence.IsDegraded(node));
  };
  return buckets_.IsActive(master) &&
         std::ranges::none_of(presence.ListAdvancedNodes(buckets_.GetAnnouncedPresence(master)),
                              has_lost_buckets);
}

bool GuardValidator::HasConflictingBound(const RecordKey& key, const OrphanGuard& guard) const {
  return std::ranges::any_of(buckets_.GetMembers(), [&](Member member) {
    if (buckets_.IsPresent(member.id)) return false;
    if (!bounds_.IsComplete(member.id) &&
        (buckets_.HasJustMoved(key) || !location_master_.IsServing(key))) {
      return true;
    }
    const locking::Scope* bound = bounds_.FindScope(member.id, key);
    return bound != nullptr &&
           (bound->has_link_state || OrphanExclusion{guard.mode, guard.locks}.HasConflict(*bound) ||
            OrphanExclusion::ForCaching(guard.caching).HasConflict(*bound));
  });
}

}  // namespace godwit::records
