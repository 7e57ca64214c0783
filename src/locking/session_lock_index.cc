#include "locking/session_lock_index.h"

namespace godwit::locking {

void SessionLockIndex::Insert(const RangeEntry& entry) {
  if (entry.session == SessionId{}) return;
  indexes_[entry.session][ToInteger(entry.lock.mode)].Insert(
      {entry.lock.range, entry.id, entry.owner, entry.grant_version});
}

void SessionLockIndex::Erase(const RangeEntry& entry) {
  if (entry.session == SessionId{}) return;
  const auto session = indexes_.find(entry.session);
  session->second[ToInteger(entry.lock.mode)].Erase(entry.lock.range, entry.id);
  if (std::ranges::all_of(session->second, &RangeIndex<IndexEntry>::IsEmpty)) {
    indexes_.erase(session);
  }
}

bool SessionLockIndex::HasBlockingLock(SessionId session, const RangeRequest& waiter,
                                       Version version) const {
  const auto entry = indexes_.find(session);
  if (entry == indexes_.end()) return false;
  const RangeLock requested = waiter.locks.front();
  const auto is_earlier = [&](Version grant_version) { return grant_version < version; };
  return std::ranges::any_of(
      std::array{RangeMode::kShared, RangeMode::kExclusive}, [&](RangeMode held) {
        const auto is_blocking = [&](const IndexEntry& lock) {
          return is_earlier(lock.grant_version) &&
                 HasModeConflict(requested.mode, held, lock.owner == waiter.owner);
        };
        return HasModeConflict(requested.mode, held, /*is_same_owner=*/false) &&
               entry->second[ToInteger(held)].Find({requested.range}, is_earlier, is_blocking);
      });
}

}  // namespace godwit::locking
