#include "locking/range_set.h"

#include <algorithm>

#include "base/ids.h"

namespace godwit::locking {

using enum RangeMode;

bool HasModeConflict(RangeMode requested, RangeMode held, bool is_same_owner) {
  if (IsReservation(held)) {
    if (IsReservation(requested)) return false;
    std::swap(requested, held);
  }
  if (requested == kExclusive) return true;
  // A shared lock denies writes to its owner too.
  return held == kExclusive ? !is_same_owner : requested == kWrite;
}

void RangeSet::Insert(const RangeEntry& entry) {
  indexes_[ToInteger(entry.lock.mode)].Insert({entry.lock.range, entry.id, entry.owner});
  ++size_;
}

bool RangeSet::Erase(const RangeEntry& entry) {
  if (!indexes_[ToInteger(entry.lock.mode)].Erase(entry.lock.range, entry.id)) return false;
  --size_;
  return true;
}

bool RangeSet::Contains(const RangeEntry& entry) const {
  return GetIndex(entry.lock.mode).Contains(entry.lock.range, entry.id);
}

void RangeSet::AppendEntries(std::vector<RangeEntry>& entries) const {
  for (const RangeMode mode : kRangeModes) {
    GetIndex(mode).VisitEntries([&](const RangeIndex::Entry& entry) {
      entries.push_back({entry.id, entry.owner, {entry.range, mode}});
    });
  }
}

std::optional<RangeEntry> RangeSet::FindLock(ByteRange range) const {
  for (const RangeMode mode : {kExclusive, kShared}) {
    if (const RangeIndex::Entry* entry = GetIndex(mode).FindExact(range)) {
      return RangeEntry{entry->id, entry->owner, {range, mode}};
    }
  }
  return std::nullopt;
}

bool RangeSet::HasCoveringLock(ByteRange range) const {
  const auto is_covering = [&](const RangeIndex::Entry& entry) {
    return entry.range.Contains(range);
  };
  return GetIndex(kExclusive).HasOverlapping(range, is_covering) ||
         GetIndex(kShared).HasOverlapping(range, is_covering);
}

template <typename Filter>
bool RangeSet::HasConflict(EntryId owner, RangeLock requested,
                           std::initializer_list<RangeMode> held_modes,
                           const Filter& is_included) const {
  return std::ranges::any_of(held_modes, [&](RangeMode held) {
    return HasModeConflict(requested.mode, held, /*is_same_owner=*/false) &&
           GetIndex(held).HasOverlapping(requested.range, [&](const RangeIndex::Entry& entry) {
             return HasModeConflict(requested.mode, held, entry.owner == owner) &&
                    is_included(entry);
           });
  });
}

bool RangeSet::HasLockConflict(EntryId owner, RangeLock requested,
                               std::optional<EntryId> holder) const {
  return HasConflict(owner, requested, {kExclusive, kShared}, [&](const RangeIndex::Entry& held) {
    return !holder || held.owner == holder;
  });
}

std::optional<EntryId> RangeSet::FindConflictingLock(EntryId owner, RangeLock requested) const {
  std::optional<EntryId> id;
  HasConflict(owner, requested, {kExclusive, kShared}, [&](const RangeIndex::Entry& held) {
    id = held.id;
    return true;
  });
  return id;
}

bool RangeSet::HasReservationConflict(EntryId owner, RangeLock requested) const {
  return HasConflict(owner, requested, {kRead, kWrite},
                     [](const RangeIndex::Entry& /*held*/) { return true; });
}

bool RangeSet::HasForeignConflict(const RangeEntry& entry) const {
  return HasConflict(entry.owner, entry.lock, {kShared, kExclusive, kRead, kWrite},
                     [&](const RangeIndex::Entry& held) { return held.owner != entry.owner; });
}

const RangeIndex& RangeSet::GetIndex(RangeMode mode) const { return indexes_[ToInteger(mode)]; }

}  // namespace godwit::locking
