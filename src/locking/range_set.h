#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "locking/range_index.h"

namespace godwit::locking {

// One granted lock or reservation.
struct RangeEntry {
  EntryId id{};
  EntryId owner{};  // The handle.
  RangeLock lock;
  SessionId session{};  // Zero for a reservation or a name lock.
  // The end of the queue at the grant: exactly the waiters with higher versions were queued later.
  Version grant_version;

  friend bool operator==(const RangeEntry&, const RangeEntry&) = default;
};

// Returns true if `requested` cannot be granted while an overlapping range is `held`.
bool HasModeConflict(RangeMode requested, RangeMode held, bool is_same_owner);

// Returns true if whatever conflicts with `covered` conflicts with `mode`.
bool CoversMode(RangeMode mode, RangeMode covered);

// A multiset of granted ranges, which are never merged or split. A query takes O(log n) time.
class RangeSet {
 public:
  void Insert(const RangeEntry& entry);

  // Returns the stored entry that had the ID and lock of `entry`, if there was one.
  std::optional<RangeEntry> Erase(const RangeEntry& entry);

  std::size_t GetSize() const { return size_; }
  // Ignores reservations.
  bool HasLocks() const { return HasMode(RangeMode::kShared) || HasMode(RangeMode::kExclusive); }
  bool HasMode(RangeMode mode) const { return !GetIndex(mode).IsEmpty(); }
  bool Contains(const RangeEntry& entry) const;
  // Appends entries until `entries` has `max_size`.
  void AppendEntries(std::vector<RangeEntry>& entries,
                     std::size_t max_size = std::numeric_limits<std::size_t>::max()) const;
  // Skips a run of ranges of one other owner in constant time.
  void AppendEntriesOf(absl::FunctionRef<bool(EntryId owner)> is_selected,
                       std::vector<RangeEntry>& entries) const;

  // Returns a lock on exactly `range`, an exclusive one first unless `prefers_shared` is set.
  std::optional<RangeEntry> FindLock(ByteRange range, bool prefers_shared = false) const;

  // Returns true if a single lock contains `range`.
  bool HasCoveringLock(ByteRange range) const;

  // Returns true if one exclusive lock of `owner`, granted before `version`, contains `range`.
  bool HasCoveringExclusiveLock(EntryId owner, ByteRange range, Version version) const;

  std::optional<EntryId> FindConflictingLock(EntryId owner, RangeLock requested) const;
  std::optional<EntryId> FindConflictingReservation(EntryId owner, RangeLock requested) const;
  bool HasLockConflict(EntryId owner, RangeLock requested) const {
    return FindConflictingLock(owner, requested).has_value();
  }

  // Returns true if a range of another handle conflicts with `entry`.
  bool HasForeignConflict(const RangeEntry& entry) const;

 private:
  struct IndexEntry {
    // The summary of a subtree is its only owner, or zero.
    EntryId GetSummary() const { return owner; }
    static EntryId MergeSummaries(EntryId left, EntryId right) {
      return left == right ? left : EntryId{};
    }
    RangeEntry ToRangeEntry(RangeMode mode) const {
      return {id, owner, {range, mode}, session, grant_version};
    }

    ByteRange range;
    EntryId id{};
    EntryId owner{};
    SessionId session{};
    Version grant_version;
  };

  const RangeIndex<IndexEntry>& GetIndex(RangeMode mode) const { return indexes_[ToInteger(mode)]; }
  std::optional<EntryId> FindConflict(EntryId owner, RangeLock requested,
                                      std::initializer_list<RangeMode> held_modes,
                                      bool includes_own_ranges) const;

  // One index per mode, so that a query never iterates over compatible ranges.
  std::array<RangeIndex<IndexEntry>, kRangeModes.size()> indexes_;
  std::size_t size_ = 0;
};

}  // namespace godwit::locking
