#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "locking/range_index.h"

namespace godwit::locking {

// One granted lock or reservation.
struct RangeEntry {
  EntryId id{};
  EntryId owner{};  // The handle.
  RangeLock lock;

  friend bool operator==(const RangeEntry&, const RangeEntry&) = default;
};

// Returns true if `requested` cannot be granted while an overlapping range is `held`.
bool HasModeConflict(RangeMode requested, RangeMode held, bool is_same_owner);

// A multiset of granted ranges, which are never merged or split.
class RangeSet {
 public:
  void Insert(const RangeEntry& entry);

  // Returns false if the set does not contain `entry`.
  bool Erase(const RangeEntry& entry);

  std::size_t GetSize() const { return size_; }
  bool Contains(const RangeEntry& entry) const;
  void AppendEntries(std::vector<RangeEntry>& entries) const;

  // Returns a lock on exactly `range`, an exclusive one if there is one.
  std::optional<RangeEntry> FindLock(ByteRange range) const;

  // Returns true if a single lock contains `range`.
  bool HasCoveringLock(ByteRange range) const;

  // If `holder` is given, considers only the locks of that handle.
  bool HasLockConflict(EntryId owner, RangeLock requested,
                       std::optional<EntryId> holder = std::nullopt) const;
  std::optional<EntryId> FindConflictingLock(EntryId owner, RangeLock requested) const;
  bool HasReservationConflict(EntryId owner, RangeLock requested) const;

  // Returns true if a range of another handle conflicts with `entry`.
  bool HasForeignConflict(const RangeEntry& entry) const;

 private:
  const RangeIndex& GetIndex(RangeMode mode) const;
  template <typename Filter>
  bool HasConflict(EntryId owner, RangeLock requested, std::initializer_list<RangeMode> held_modes,
                   const Filter& is_included) const;

  // One index per mode, so that a query never iterates over compatible ranges.
  std::array<RangeIndex, 4> indexes_;
  std::size_t size_ = 0;
};

}  // namespace godwit::locking
