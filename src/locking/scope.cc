#include "locking/scope.h"

#include <algorithm>
#include <bit>

#include "locking/range_set.h"

namespace godwit::locking {
namespace {

// SQLite's and Office's lock protocols need about five.
constexpr std::size_t kMaxRangeCount = 8;

bool IsUnlimited(const Scope& scope, RangeMode mode) {
  return (scope.unlimited_modes >> ToInteger(mode) & 1U) != 0;
}

bool CoversWholeFile(const Scope& scope, RangeMode covered) {
  return std::ranges::any_of(kRangeModes, [&](RangeMode mode) {
    return IsUnlimited(scope, mode) && CoversMode(mode, covered);
  });
}

bool CoversRange(const Scope& scope, RangeLock covered) {
  return CoversWholeFile(scope, covered.mode) ||
         std::ranges::any_of(scope.ranges, [&](RangeLock lock) {
           return CoversMode(lock.mode, covered.mode) && lock.range.Contains(covered.range);
         });
}

// The block's size is a power of two, so ever new ranges enlarge it at most 64 times.
void CoalesceRanges(Scope& scope, RangeMode mode) {
  std::uint64_t first_offset = UINT64_MAX;
  std::uint64_t last_offset = 0;
  for (const auto& [range, range_mode] : scope.ranges) {
    if (range_mode != mode) continue;
    first_offset = std::min(first_offset, range.offset);
    last_offset = std::max(last_offset, range.offset + (std::max(range.length, 1UL) - 1));
  }
  const auto removed = std::ranges::remove(scope.ranges, mode, &RangeLock::mode);
  scope.ranges.erase(removed.begin(), removed.end());
  const auto shift = std::bit_width(first_offset ^ last_offset);
  if (shift == 64) return scope.AddUnlimitedRange(mode);
  scope.ranges.push_back({{first_offset >> shift << shift, std::uint64_t{1} << shift}, mode});
}

}  // namespace

Scope Scope::MakeUnlimited() {
  Scope scope{.has_link_state = true, .caching = Caching::kAll};
  scope.AddOpen({Access::kAll | Access::kStream, Access::kNone});
  scope.AddAllRanges();
  return scope;
}

void Scope::AddOpen(ShareMode added) {
  has_open = true;
  if (added.access != Access::kNone) mode = {mode.access | added.access, mode.share & added.share};
}

void Scope::AddEntry(const OpenEntry& entry) {
  caching = caching | entry.caching;
  if (entry.link == kCachingLink) return;
  AddOpen(entry.mode);
  has_link_state |= entry.state == OpenState::kReplacing || entry.state == OpenState::kUnlinking;
}

void Scope::AddRange(RangeLock lock) {
  // These would otherwise displace the exact ranges of their locks.
  if (lock.mode == RangeMode::kLockedWrite) return AddUnlimitedRange(lock.mode);
  if (CoversRange(*this, lock)) return;
  ranges.push_back(lock);
  if (ranges.size() > kMaxRangeCount) CoalesceRanges(*this, lock.mode);
}

void Scope::AddScope(const Scope& other) {
  if (other.has_open) AddOpen(other.mode);
  has_link_state |= other.has_link_state;
  caching = caching | other.caching;
  unlimited_modes |= other.unlimited_modes;
  for (const RangeLock lock : other.ranges) AddRange(lock);
}

bool Scope::Covers(const Scope& other) const {
  const auto covers_unlimited_mode = [&](RangeMode range_mode) {
    return !IsUnlimited(other, range_mode) || CoversWholeFile(*this, range_mode);
  };
  return HasAll(mode.access, other.mode.access) && HasAll(other.mode.share, mode.share) &&
         (has_open || !other.has_open) && (has_link_state || !other.has_link_state) &&
         HasAll(caching, other.caching) &&
         (other.unlimited_modes == 0 || std::ranges::all_of(kRangeModes, covers_unlimited_mode)) &&
         std::ranges::all_of(other.ranges,
                             [this](RangeLock lock) { return CoversRange(*this, lock); });
}

bool Scope::HasRangeConflict(RangeLock lock) const {
  const auto has_conflict = [&](RangeMode held) {
    return HasModeConflict(lock.mode, held, /*is_same_owner=*/false);
  };
  return std::ranges::any_of(
             kRangeModes,
             [&](RangeMode held) { return IsUnlimited(*this, held) && has_conflict(held); }) ||
         std::ranges::any_of(ranges, [&](RangeLock held) {
           return has_conflict(held.mode) && HasOverlap(held.range, lock.range);
         });
}

}  // namespace godwit::locking
