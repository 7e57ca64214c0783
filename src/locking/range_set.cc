#include "locking/range_set.h"

namespace godwit::locking {

using enum RangeMode;

bool HasModeConflict(RangeMode requested, RangeMode held, bool is_same_owner) {
  if (IsReservation(held) && !IsReservation(requested)) std::swap(requested, held);
  switch (requested) {
    case kExclusive:
      return true;
    case kShared:
    case kRead:
      return held == kExclusive && !is_same_owner;
    case kWrite:  // A shared lock denies writes to its owner too.
      if (held == kExclusive) return !is_same_owner;
      return held == kShared || held == kWrite || held == kResize;
    case kLockedWrite:
      return held == kResize;
    case kResize:
      return held == kWrite || held == kLockedWrite || held == kResize;
  }
  return true;
}

bool CoversMode(RangeMode mode, RangeMode covered) {
  return mode == covered || (mode == kExclusive && covered == kShared) ||
         (covered == kRead && mode != kLockedWrite && mode != kResize);
}

void RangeSet::Insert(const RangeEntry& entry) {
  indexes_[ToInteger(entry.lock.mode)].Insert(
      {entry.lock.range, entry.id, entry.owner, entry.session, entry.grant_version});
  ++size_;
}

std::optional<RangeEntry> RangeSet::Erase(const RangeEntry& entry) {
  const auto erased = indexes_[ToInteger(entry.lock.mode)].Erase(entry.lock.range, entry.id);
  if (!erased) return std::nullopt;
  --size_;
  return erased->ToRangeEntry(entry.lock.mode);
}

bool RangeSet::Contains(const RangeEntry& entry) const {
  return GetIndex(entry.lock.mode).FindExact(entry.lock.range, entry.id) != nullptr;
}

void RangeSet::AppendEntries(std::vector<RangeEntry>& entries, std::size_t max_size) const {
  for (const RangeMode mode : kRangeModes) {
    GetIndex(mode).VisitEntries([&](const IndexEntry& entry) {
      if (entries.size() >= max_size) return false;
      entries.push_back(entry.ToRangeEntry(mode));
      return true;
    });
  }
}

void RangeSet::AppendEntriesOf(absl::FunctionRef<bool(EntryId owner)> is_selected,
                               std::vector<RangeEntry>& entries) const {
  const auto may_match = [&](EntryId owner) { return owner == EntryId{} || is_selected(owner); };
  for (const RangeMode mode : kRangeModes) {
    GetIndex(mode).VisitEntries(may_match, [&](const IndexEntry& entry) {
      if (is_selected(entry.owner)) entries.push_back(entry.ToRangeEntry(mode));
      return true;
    });
  }
}

std::optional<RangeEntry> RangeSet::FindLock(ByteRange range, bool prefers_shared) const {
  for (const RangeMode mode :
       {prefers_shared ? kShared : kExclusive, prefers_shared ? kExclusive : kShared}) {
    if (const IndexEntry* entry = GetIndex(mode).FindExact(range)) return entry->ToRangeEntry(mode);
  }
  return std::nullopt;
}

bool RangeSet::HasCoveringLock(ByteRange range) const {
  return GetIndex(kExclusive).HasContaining(range) || GetIndex(kShared).HasContaining(range);
}

bool RangeSet::HasCoveringExclusiveLock(EntryId owner, ByteRange range, Version version) const {
  // Exclusive locks do not overlap each other, so one that contains `range` is the only candidate.
  const IndexEntry* lock =
      GetIndex(kExclusive).Find({range}, [](const IndexEntry& /*entry*/) { return true; });
  return lock != nullptr && lock->owner == owner && lock->range.Contains(range) &&
         lock->grant_version < version;
}

std::optional<EntryId> RangeSet::FindConflictingLock(EntryId owner, RangeLock requested) const {
  return FindConflict(owner, requested, {kExclusive, kShared}, /*includes_own_ranges=*/true);
}

std::optional<EntryId> RangeSet::FindConflictingReservation(EntryId owner,
                                                            RangeLock requested) const {
  return FindConflict(owner, requested, {kRead, kWrite, kLockedWrite, kResize},
                      /*includes_own_ranges=*/true);
}

bool RangeSet::HasForeignConflict(const RangeEntry& entry) const {
  return FindConflict(entry.owner, entry.lock,
                      {kShared, kExclusive, kRead, kWrite, kLockedWrite, kResize},
                      /*includes_own_ranges=*/false)
      .has_value();
}

std::optional<EntryId> RangeSet::FindConflict(EntryId owner, RangeLock requested,
                                              std::initializer_list<RangeMode> held_modes,
                                              bool includes_own_ranges) const {
  for (const RangeMode held : held_modes) {
    if (!HasModeConflict(requested.mode, held, /*is_same_owner=*/false)) continue;
    const bool has_own_conflict =
        includes_own_ranges && HasModeConflict(requested.mode, held, /*is_same_owner=*/true);
    const IndexEntry* conflict = GetIndex(held).Find(
        {requested.range},
        [&](EntryId only_owner) {
          return has_own_conflict || only_owner != owner || only_owner == EntryId{};
        },
        [&](const IndexEntry& entry) { return has_own_conflict || entry.owner != owner; });
    if (conflict != nullptr) return conflict->id;
  }
  return std::nullopt;
}

}  // namespace godwit::locking
