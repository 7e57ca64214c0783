#pragma once

#include <cstdint>

#include <boost/container/small_vector.hpp>

#include "locking/byte_range.h"
#include "locking/caching.h"
#include "locking/open_table.h"

namespace godwit::locking {

// An upper bound on what one node holds or awaits in one file's LockTable. Its size is limited, so
// adding to it can make it cover more than was added.
struct Scope {
  // Returns the scope that covers every other.
  static Scope MakeUnlimited();

  void AddOpen(ShareMode added);
  void AddEntry(const OpenEntry& entry);
  // Beyond a few ranges, those of one mode are replaced by an aligned block that contains them.
  void AddRange(RangeLock lock);
  void AddUnlimitedRange(RangeMode range_mode) { unlimited_modes |= 1U << ToInteger(range_mode); }
  void AddAllRanges() { unlimited_modes = (1U << kRangeModes.size()) - 1; }
  void AddScope(const Scope& other);

  bool IsEmpty() const { return *this == Scope(); }
  // Returns true if whatever conflicts with `other` conflicts with this scope.
  bool Covers(const Scope& other) const;
  // Returns true if another handle's request for `lock` can conflict with a range of this scope.
  bool HasRangeConflict(RangeLock lock) const;

  ShareMode mode;  // All access, and the least sharing, of its opens.
  bool has_open = false;
  bool has_link_state = false;  // The node may know, or be making, a rename or a deletion.
  Caching caching = Caching::kNone;
  std::uint8_t unlimited_modes = 0;  // One bit for each RangeMode that covers the whole file.
  boost::container::small_vector<RangeLock, 1> ranges;

  friend bool operator==(const Scope&, const Scope&) = default;
};

}  // namespace godwit::locking
